package gateway

import (
	"context"
	"math"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// NoneDeleted reports whether it is known, without asking anyone, that no route's deletion has been answered.
func (s *Steps) NoneDeleted() bool {
	if s.gateway.backend.Deleted == nil {
		return true
	}
	deleted, current := s.gateway.backend.Deleted()
	return current && len(deleted) == 0
}

// Deleted reports whether a route is being deleted, or has been. If not, no deletion of it had been answered when the call began.
// It is for when NoneDeleted is false.
func (s *Steps) Deleted(name string, id group.ID) (bool, error) {
	b := &s.gateway.backend
	//guard:gateway-that-is-behind-asks-before-a-sale true
	if deleted, current := b.Deleted(); current || deleted[id] {
		return deleted[id], nil
	}
	// The catalog may be down. A route that answers has not been deleted either.
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	answers, asked := make(chan error, 2), 1
	go func() { answers <- b.Refresh(ctx) }()
	if g, ok := b.Catalog.Cached(name); ok && g.RouteID() == id {
		asked++
		go func() {
			_, err := b.GroupClient.Do(ctx, g, mail.Request{Verb: mail.History, From: math.MaxInt64, Limit: 1})
			answers <- err
		}()
	}
	for range asked {
		err := <-answers
		if deleted, _ := b.Deleted(); err == nil || deleted[id] {
			return deleted[id], nil
		}
	}
	return false, errUnavailable
}
