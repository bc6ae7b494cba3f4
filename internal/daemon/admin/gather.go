package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

const (
	// freshFor is how long after it was begun a view is handed out again.
	freshFor = 200 * time.Millisecond
	// patience is how long a view waits for anyone.
	patience = 2 * time.Second
	// mutePatience is how much longer than for the rest it waits for one that did not answer the last time.
	mutePatience = 50 * time.Millisecond
)

// A view is gathered once for all who ask for it at about the same time.
type view[T any] struct {
	gather func(context.Context) T

	mu     sync.Mutex
	latest *gathering[T]
}

type gathering[T any] struct {
	began time.Time
	done  chan struct{}
	value T
}

// get returns a value that the caller must not change.
func (v *view[T]) get(ctx context.Context) (value T, err error) {
	g := v.join()
	select {
	case <-g.done:
		return g.value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// join starts a new gathering even if an older one still waits for a paused
// machine, so that no caller is given what was true long before it asked.
func (v *view[T]) join() *gathering[T] {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.latest == nil || time.Since(v.latest.began) > freshFor {
		g := &gathering[T]{began: time.Now(), done: make(chan struct{})}
		v.latest = g
		go func() {
			defer close(g.done)
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			g.value = v.gather(ctx)
		}()
	}
	return v.latest
}

// forget makes the next caller see what has just been changed.
func (v *view[T]) forget() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.latest = nil
}

func (v *view[T]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if value, err := v.get(r.Context()); err == nil {
		httpjson.Answer(w, value)
	}
}

// A peer is a machine's agent, or a server's control port.
type peer struct{ name, addr string }

func (s *Server) machines() (peers []peer) {
	for _, m := range s.cluster.Load().Machines {
		peers = append(peers, peer{m.Host, m.Control})
	}
	return peers
}

func (s *Server) servers(kinds ...topology.Kind) (peers []peer) {
	for _, k := range kinds {
		for _, server := range s.cluster.Load().Servers[k] {
			if !server.Gone() {
				peers = append(peers, peer{server.ID(), server.Control})
			}
		}
	}
	return peers
}

type reply[T any] struct {
	from  string
	value T
}

// newRoll returns a roll that knows of no mute peer. It suits a call that changes something, or that safety rests on.
func newRoll() *rollcall.Roll { return &rollcall.Roll{Timeout: patience, Grace: mutePatience} }

// askAll asks every peer at once. It returns the replies, and the names of the
// peers that gave none, both in the order of peers.
func askAll[T any](ctx context.Context, roll *rollcall.Roll, peers []peer, ask func(ctx context.Context, addr string) (T, error)) (replies []reply[T], silent []string) {
	names := make([]string, len(peers))
	for i, p := range peers {
		names[i] = p.name
	}
	for i, r := range rollcall.Ask(ctx, roll, names, func(ctx context.Context, i int) (T, error) { return ask(ctx, peers[i].addr) }) {
		if r.Err == nil {
			replies = append(replies, reply[T]{names[i], r.Value})
		} else {
			silent = append(silent, names[i])
		}
	}
	return replies, silent
}

// call returns the question for askAll that makes one call with a JSON answer.
func call[T any](c *httpjson.Client, method, path string, body any) func(context.Context, string) (T, error) {
	if encoded, err := json.Marshal(body); body != nil && err == nil { // once, for all peers
		body = json.RawMessage(encoded)
	}
	return func(ctx context.Context, addr string) (answer T, err error) {
		err = c.Do(ctx, method, addr, path, body, &answer)
		return answer, err
	}
}
