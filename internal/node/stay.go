package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A stay is a request's time with the leader. It only tells the caller why an answer was slow.
type stay struct {
	arrived time.Duration
	missed  bool // it has had to wait for the state
}

// missed notes that a request waits for a fetch, or for the state to catch up.
func (l *leader) missed(request *mail.Request) {
	if s, ok := l.requests[idOf(request)]; ok {
		l.requests[idOf(request)] = stay{s.arrived, true}
	}
}

// dismiss forgets a request that is being answered, and returns what it has waited for.
func (l *leader) dismiss(request *mail.Request) mail.Stay {
	s, now := l.requests[idOf(request)], l.now()
	delete(l.requests, idOf(request))
	switch write := request.Verb == mail.Write; {
	case write && l.acknowledged >= s.arrived && (s.missed || l.stateBehind > s.arrived):
		return mail.Stay{State: l.acknowledged - s.arrived, Store: now - l.acknowledged}
	case write && l.acknowledged >= s.arrived:
		return mail.Stay{Entry: l.acknowledged - s.arrived, Store: now - l.acknowledged}
	case s.missed:
		return mail.Stay{State: now - s.arrived}
	}
	return mail.Stay{Store: now - s.arrived}
}
