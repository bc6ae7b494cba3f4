package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/sse"
)

// silentFor is how long a stream of events is waited on. A gateway sends something every 3 s while the route answers.
const silentFor = 5 * time.Second

var errNoEvents = errors.New("the answer is no stream of events, so it is not a gateway's")

// An event has data, or else is a comment.
type event[T any] struct {
	data             *T
	comment, lineage string
}

// events makes one try at a stream of server-sent events.
// It ends without an error, as a stream may at any time: the caller's next plain call finds out why.
func events[T any](ctx context.Context, c *Client, path string) iter.Seq[event[T]] {
	return func(yield func(event[T]) bool) {
		gateway, began := c.choose(0, 0), time.Now()
		try, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.balancer.Present(gateway), cancel)()
		patience := min(silentFor, c.cfg.Patience)
		silence := time.AfterFunc(patience, cancel)
		defer silence.Stop()

		resp, err := c.openEvents(try, c.cfg.Gateways[gateway]+path)
		if err == nil {
			defer resp.Body.Close()
			stream := bufio.NewScanner(resp.Body)
			stream.Split(sse.Split)
			stream.Buffer(nil, maxAnswer)
			for ; stream.Scan(); silence.Reset(patience) {
				silence.Stop() // the caller may take its time
				sent := sse.Parse(stream.Bytes())
				e := event[T]{comment: string(sent.Comment), lineage: resp.Header.Get("Mayfly-Lineage")}
				if sent.Data != nil && json.Unmarshal(sent.Data, &e.data) != nil {
					break
				}
				if !yield(e) {
					return
				}
				if !c.balancer.Keeps(gateway) {
					break
				}
			}
		}
		select { // a stream that keeps failing is not asked for in a tight loop
		case <-time.After(lastPause/4 - time.Since(began)):
		case <-ctx.Done():
		}
	}
}

func (c *Client) openEvents(ctx context.Context, url string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Accept", sse.MediaType)
	c.authorize(req)
	resp, err := c.cfg.HTTP.Do(req)
	if err == nil && (resp.StatusCode != http.StatusOK || !strings.HasPrefix(resp.Header.Get("Content-Type"), sse.MediaType)) {
		resp.Body.Close()
		return nil, errNoEvents
	}
	return resp, err
}
