package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/streams"
)

// A batch has as many bytes as the last one's pace would send in batchTime, since a gateway gives a request only 10 s to arrive.
const (
	leastBatch, batchSize = 64 << 10, 1 << 20
	batchTime             = time.Second
)

func appendCommand() *cobra.Command {
	var contentType, expected string
	var closes bool
	cmd := &cobra.Command{
		Use:   "append STREAM [MESSAGE...]",
		Short: "Append to a stream, from the arguments or from standard input",
		Long: `Append each message as a line, or else standard input as it comes, and print the stream's last offset.
The stream is created if it is missing. Whatever fails and is retried, each byte is appended once, in order.

Text is appended in whole lines, so that several writers' lines are not mixed. For a JSON stream, the
input is any number of JSON values, and each becomes one message.`,
		Example: `  mayfly append logs/web "it works"
  journalctl -f | mayfly append logs/web
  echo '{"total":12}' | mayfly append orders --type application/json`,
		Args: takes(math.MaxInt),
	}
	cmd.Flags().StringVar(&contentType, "type", "", "the stream's content `type` (default: the one that it has, or else text/plain)")
	cmd.Flags().StringVar(&expected, "at", "", "append only if the stream ends at this `offset`")
	// --close tells readers that no more will come; there is no gain to measure. It is off because nothing reopens a stream.
	// Give it with the last input. See journal/decisions/streams.md.
	cmd.Flags().BoolVar(&closes, "close", false, "close the stream for good at the end of the input, which ends its readers")
	return connected(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		input := cmd.InOrStdin()
		if len(args) > 1 {
			input = strings.NewReader(strings.Join(args[1:], "\n") + "\n")
		}
		if _, err := streams.ParseOffset(expected); err != nil && cmd.Flags().Changed("at") {
			return fmt.Errorf("--at needs an offset: %w", err)
		}
		head, err := open(cmd.Context(), c, args[0], contentType)
		if err == nil {
			contentType = cmp.Or(contentType, head.Get("Content-Type"))
			p := c.Producer(args[0], contentType)
			p.Expected = expected
			head, err = pump(cmd.Context(), p, head, newSpool(input, contentType), closes)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), head.Next())
		return err
	})
}

// open describes a stream, which it creates if need be. For a token that may not read it, the type is only assumed, and the first append checks that.
func open(ctx context.Context, c *client.Client, stream, contentType string) (client.Answer, error) {
	head, err := c.Read(ctx, stream, client.Now, false)
	unreadable := client.StatusOf(err) == http.StatusForbidden
	if client.StatusOf(err) != http.StatusNotFound && !unreadable {
		return head, err
	}
	contentType = cmp.Or(contentType, "text/plain")
	switch head, err = c.Create(ctx, stream, contentType); {
	case client.StatusOf(err) != http.StatusConflict:
		return head, err
	case unreadable:
		return client.Answer{Header: http.Header{"Content-Type": {contentType}}}, nil
	}
	return c.Read(ctx, stream, client.Now, false) // someone else was first
}

// pump appends all of the input, and returns the last answer.
func pump(ctx context.Context, p *client.Producer, last client.Answer, s *spool, closes bool) (client.Answer, error) {
	defer context.AfterFunc(ctx, func() { s.end(errors.New("interrupted")) })()
	for sent := 0; ; {
		batch, end := s.take()
		if final := closes && end == io.EOF; len(batch) > 0 || final {
			var err error
			began := time.Now()
			last, err = p.Append(ctx, batch, final)
			s.pace(len(batch), time.Since(began))
			if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Code == "sequence_gap" {
				return last, errors.New("the stream has been deleted or restored meanwhile, and has lost input that had been appended")
			} else if err != nil {
				return last, afterSome(sent, err)
			}
			sent++
		}
		if end == io.EOF {
			return last, nil
		} else if end != nil {
			return last, afterSome(sent, end)
		}
	}
}

func afterSome(sent int, err error) error {
	if sent > 0 {
		return fmt.Errorf("%w; some earlier input has been appended", err)
	}
	return err
}

// A spool reads input ahead, and gives it out in batches of whole pieces.
type spool struct {
	json bool

	mu      sync.Mutex
	changed sync.Cond
	batch   []byte
	room    int // at which no more is read until the batch has been taken
	ended   error
}

func newSpool(input io.Reader, contentType string) *spool {
	s := &spool{json: isJSON(contentType), room: leastBatch}
	s.changed.L = &s.mu
	media := streams.MediaType(contentType)
	go func() {
		switch {
		case s.json:
			s.end(s.readValues(input))
		case strings.HasPrefix(media, "text/") || strings.HasSuffix(media, "ndjson") || strings.HasSuffix(media, "jsonl"):
			s.end(s.readPieces(input, splitLines))
		default:
			s.end(s.readPieces(input, func(data []byte, _ bool) (int, []byte, error) { return whole(data) }))
		}
	}()
	return s
}

func whole(piece []byte) (int, []byte, error) {
	if len(piece) == 0 {
		return 0, nil, nil
	}
	return len(piece), piece, nil
}

// splitLines yields all the lines that are whole. One that is longer than a batch is cut between two characters.
func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	n := bytes.LastIndexByte(data, '\n') + 1
	switch {
	case atEOF:
		n = len(data)
	case n == 0 && len(data) >= batchSize:
		for n = len(data) - 1; n > len(data)-utf8.UTFMax && !utf8.RuneStart(data[n]); {
			n--
		}
	}
	return whole(data[:n])
}

func (s *spool) readPieces(input io.Reader, split bufio.SplitFunc) error {
	pieces := bufio.NewScanner(input)
	pieces.Buffer(make([]byte, leastBatch), batchSize)
	for pieces.Split(split); pieces.Scan(); {
		s.add(pieces.Bytes())
	}
	return cmp.Or(pieces.Err(), io.EOF)
}

func (s *spool) readValues(input io.Reader) error {
	buffered := bufio.NewReader(input)
	if first, _, err := buffered.ReadRune(); err == nil && first != '\ufeff' {
		buffered.UnreadRune()
	}
	values := jsontext.NewDecoder(buffered, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for n := 1; ; n++ {
		value, err := values.ReadValue()
		if err == io.EOF {
			return err
		} else if err != nil {
			return fmt.Errorf("value %d of the input is not JSON: %w", n, err)
		}
		s.add(append([]byte{','}, value...))
	}
}

// add waits until there is room for a piece.
func (s *spool) add(piece []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.batch) > 0 && len(s.batch)+len(piece) > s.room {
		s.changed.Wait()
	}
	s.batch = append(s.batch, piece...)
	s.changed.Broadcast()
}

// pace is told how long a batch took.
func (s *spool) pace(size int, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = int(min(max(batchTime*time.Duration(size)/max(took, 1), leastBatch), batchSize))
	s.changed.Broadcast()
}

func (s *spool) end(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = cmp.Or(s.ended, why)
	s.changed.Broadcast()
}

// take waits for an append's body. end, unless nil, is why there will be no more.
func (s *spool) take() (body []byte, end error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.batch) == 0 && s.ended == nil {
		s.changed.Wait()
	}
	body, s.batch = s.batch, nil
	s.changed.Broadcast()
	if s.json && len(body) > 0 {
		body[0] = '['
		body = append(body, ']')
	}
	return body, s.ended
}
