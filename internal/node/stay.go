package node

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A stay is a request's time with the leader. It tells the caller why an answer was slow.
type stay struct {
	arrived time.Duration
	missed  bool // it has had to wait for the state
	poll    bool // see mail.Request
}

type requestID struct {
	serial, tag uint64
	groupClient string
}

func idOf(r *mail.Request) requestID { return requestID{r.Serial, r.Tag, r.GroupClient} }

// stays holds one for each request that waits. Most leaders have so few that they need no map, which would be cold memory.
type stays struct {
	few   int
	ids   [4]requestID
	stays [4]stay
	more  map[requestID]stay
}

func (ss *stays) len() int { return ss.few + len(ss.more) }

func (ss *stays) has(id requestID) bool {
	_, ok := ss.more[id]
	return ok || slices.Contains(ss.ids[:ss.few], id)
}

// add takes a request that is not among them.
func (ss *stays) add(id requestID, s stay) {
	switch {
	case ss.few < len(ss.ids):
		ss.ids[ss.few], ss.stays[ss.few] = id, s
		ss.few++
	case ss.more == nil:
		ss.more = map[requestID]stay{id: s}
	default:
		ss.more[id] = s
	}
}

func (ss *stays) take(id requestID) (s stay, ok bool) {
	if i := slices.Index(ss.ids[:ss.few], id); i >= 0 {
		ss.few--
		s, ok, ss.ids[i], ss.stays[i] = ss.stays[i], true, ss.ids[ss.few], ss.stays[ss.few]
	} else if s, ok = ss.more[id]; ok {
		delete(ss.more, id)
	}
	if ss.len() == 0 {
		ss.more = nil
	}
	return s, ok
}

// group clients lists those that have sent the requests, in order.
func (ss *stays) groupClients() (names []string) {
	for _, id := range append(slices.Collect(maps.Keys(ss.more)), ss.ids[:ss.few]...) {
		names = append(names, id.groupClient)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// missed notes that a request waits for a fetch, or for the state to catch up.
func (l *leader) missed(request *mail.Request) {
	if s, ok := l.requests.take(idOf(request)); ok {
		s.missed = true
		l.requests.add(idOf(request), s)
	}
}

// dismiss forgets a request that is being answered, and returns what it has waited for.
func (l *leader) dismiss(request *mail.Request) mail.Stay {
	s, _ := l.requests.take(idOf(request))
	if s.poll {
		l.polls--
	}
	now := l.now()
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
