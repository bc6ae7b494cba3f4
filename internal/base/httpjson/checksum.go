package httpjson

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/protocol"
)

// A [Client]'s requests, and the answers to them, have checksums, since TCP's own misses what bad hardware
// does. A message that fails one is a lost one.
//
// People's tools send none, and get none. Three headers each say that a message is not theirs: these two and
// the protocol's. So damage that takes a checksum away is noticed like any other.
const (
	// headSumHeader covers the first line and summedHeaders. It is checked before a stranger's body is read.
	headSumHeader = "Mayfly-Checksum"
	// bodySumHeader is missing only from an answer that is flushed before its body, which must then have its own.
	bodySumHeader = "Mayfly-Body-Checksum"
)

var summedHeaders = []string{bodySumHeader, protocolHeader, instanceHeader, "Authorization"}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func formatSum(sum uint32) string { return fmt.Sprintf("%08x", sum) }

func requestLine(r *http.Request) string { return r.Method + " " + r.URL.RequestURI() }
func statusLine(status int) string       { return strconv.Itoa(status) }

func headSum(h http.Header, line string) string {
	for _, name := range summedHeaders {
		line += "\n" + strings.TrimSpace(h.Get(name)) // as net/http sends it
	}
	return formatSum(crc32.Checksum([]byte(line), castagnoli))
}

func sumBody(h http.Header, body []byte) {
	h.Set(bodySumHeader, formatSum(crc32.Checksum(body, castagnoli)))
}

// sumHead is the last change to a message's headers.
func sumHead(h http.Header, line string) { h.Set(headSumHeader, headSum(h, line)) }

func hasSum(h http.Header) bool { return h.Get(headSumHeader) != "" || h.Get(bodySumHeader) != "" }

func checkHead(peer string, h http.Header, line string) error {
	needsSum := hasSum(h) || h.Get(protocolHeader) == strconv.Itoa(protocol.Number)
	//guard:control-calls-heads-have-a-checksum false
	if needsSum && h.Get(headSumHeader) != headSum(h, line) {
		return damaged(peer)
	}
	return nil
}

var damageComplaints = rate.Sometimes{Interval: 30 * time.Second}

func damaged(peer string) error {
	damageComplaints.Do(func() {
		slog.Warn("a message has failed its checksum, and is dropped: check the network", "from", peer)
	})
	return fmt.Errorf("%w: a message from %s was changed on its way", codec.ErrDamaged, peer)
}

// A checkedBody ends with an error in place of io.EOF if it fails its checksum.
type checkedBody struct {
	io.ReadCloser
	peer, want string
	sum        uint32
	failed     atomic.Bool // or has broken off
}

func newCheckedBody(peer string, h http.Header, body io.ReadCloser) *checkedBody {
	return &checkedBody{ReadCloser: body, peer: peer, want: h.Get(bodySumHeader)}
}

func (b *checkedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.sum = crc32.Update(b.sum, castagnoli, p[:n])
	//guard:control-calls-bodies-have-a-checksum false
	if err == io.EOF && b.want != "" && formatSum(b.sum) != b.want {
		n, err = 0, damaged(b.peer)
	}
	if err != nil && err != io.EOF {
		b.failed.Store(true)
	}
	return n, err
}

// checked hangs up on a request that has been damaged. A refusal would be taken for the server's opinion of what was sent.
func checked(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if checkHead(r.RemoteAddr, r.Header, requestLine(r)) != nil {
			panic(http.ErrAbortHandler)
		}
		if !hasSum(r.Header) {
			next.ServeHTTP(w, r)
			return
		}
		answer := &summedWriter{ResponseWriter: w, request: newCheckedBody(r.RemoteAddr, r.Header, r.Body)}
		r.Body = answer.request
		next.ServeHTTP(answer, r)
		answer.send(true)
	}
}

// A summedWriter holds an answer back until its checksums are known.
type summedWriter struct {
	http.ResponseWriter
	request *checkedBody
	status  int
	body    bytes.Buffer
	sent    bool
}

func (w *summedWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *summedWriter) Write(p []byte) (int, error) {
	if w.sent {
		return w.ResponseWriter.Write(p)
	}
	w.WriteHeader(http.StatusOK)
	return w.body.Write(p)
}

// send sends the head, and the body if that is whole.
func (w *summedWriter) send(whole bool) {
	if w.request.failed.Load() {
		panic(http.ErrAbortHandler)
	}
	if w.sent {
		return
	}
	w.sent = true
	w.WriteHeader(http.StatusOK)
	if whole {
		sumBody(w.Header(), w.body.Bytes())
		w.Header().Set("Content-Length", strconv.Itoa(w.body.Len()))
	}
	sumHead(w.Header(), statusLine(w.status))
	w.ResponseWriter.WriteHeader(w.status)
	w.body.WriteTo(w.ResponseWriter)
}

// FlushError is what a handler's [http.ResponseController] calls. It ends an answer whose body has begun.
func (w *summedWriter) FlushError() error {
	w.send(w.body.Len() > 0)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap lets an [http.ResponseController] reach the connection.
func (w *summedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
