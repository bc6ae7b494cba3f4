package httpclient

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// The largest body does not fit one write, so the connection's writer takes over from the flush.
func TestGatheredRequestsOfAnySizeArriveWhole(t *testing.T) {
	server := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}))
	defer server.Close()
	p := New([]string{server.Listener.Addr().String()}, auth.Security{}, 2, 1)
	defer p.Close()

	for _, sizes := range [][]int{{1}, {1, 100, 5000}, {10, 12 << 20, 20}} { // the first makes the connection
		var gathering Gathering
		var answers sync.WaitGroup
		gathering.Begin(p, 0)
		for i, size := range sizes {
			sent := bytes.Repeat([]byte{'a' + byte(i)}, size)
			answers.Add(1)
			p.Start(0, func() Request { return Request{Method: "POST", Path: "/", Body: sent} }, func(status int, body []byte, err error) {
				defer answers.Done()
				if status != http.StatusOK || !bytes.Equal(body, sent) {
					t.Errorf("%d bytes came back as %d, with status %d: %v", size, len(body), status, err)
				}
			})
		}
		gathering.Flush()
		answers.Wait()
	}
}
