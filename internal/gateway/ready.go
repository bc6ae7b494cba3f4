package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// readiness remembers the backend's last word for a moment, since anyone at all
// may ask for it.
type readiness struct {
	mu      sync.Mutex
	asking  chan struct{} // closed when the backend has answered
	waiting int           // callers
	checked time.Time
	err     error
}

const (
	readinessLasts = 200 * time.Millisecond
	readinessWait  = 2 * time.Second
	// Callers beyond so many get the last word, and do not wait for the next.
	readinessWaiters = 1024
)

func (g *Gateway) ready(out *Reply) error {
	r := &g.readiness
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking == nil && time.Since(r.checked) > readinessLasts {
		r.asking = make(chan struct{})
		go r.ask(g.backend.Ready)
	}
	if asking := r.asking; asking != nil && r.waiting < readinessWaiters {
		r.waiting++
		r.mu.Unlock()
		<-asking
		r.mu.Lock()
		r.waiting--
	}
	if r.err != nil || r.checked.IsZero() {
		return &Problem{Status: http.StatusServiceUnavailable, Code: "not_ready", Detail: "not every route can be served yet"}
	}
	out.Begin(http.StatusOK)
	out.Raw("ready", "true")
	out.End()
	return nil
}

func (r *readiness) ask(ready func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), readinessWait)
	defer cancel()
	err := ready(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.asking)
	r.asking, r.checked, r.err = nil, time.Now(), err
}
