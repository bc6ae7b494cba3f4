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
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

// silentFor is how long a stream is waited on. A gateway sends something every 3 s while the route answers.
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
		patience := min(silentFor, c.cfg.Patience)
		a := c.balancer.Attempt(ctx, gateway, patience)
		defer a.Close()
		resp, err := c.openEvents(a, gateway, path, patience)
		if err == nil {
			defer resp.Body.Close()
			stream := bufio.NewScanner(resp.Body)
			stream.Split(sse.Split)
			stream.Buffer(nil, maxAnswer)
			for stream.Scan() {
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

func (c *Client) openEvents(a *balancer.Attempt, gateway int, path string, silence time.Duration) (*http.Response, error) {
	req, err := c.request(a.Context, gateway, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Accept", sse.MediaType)
	resp, err := a.Send(c.cfg.HTTP.Do, req, silence, true)
	if err == nil && (resp.StatusCode != http.StatusOK || !strings.HasPrefix(resp.Header.Get("Content-Type"), sse.MediaType)) {
		resp.Body.Close()
		return nil, errNoEvents
	}
	return resp, err
}
