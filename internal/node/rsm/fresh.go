package rsm

import (
	"maps"
	"strings"

	"github.com/ferrybook/mayfly/internal/node/lsm"
)

// Calls on a group's past can take all its bandwidth, and push rows of a few seconds ago out of the cache.
// So once any is refused, the scopes that go on keeping new commands get more room to fetch. None of this decides an outcome.
const (
	freshFor  = 10_000 // ms
	mostFresh = 1024
)

// A squeeze is a time in which calls are refused for want of bandwidth.
type squeeze struct {
	refused int64            // when one last was
	fresh   map[string]int64 // when each scope last kept a command
}

func (s *State) noteSqueeze() {
	if s.squeeze == nil {
		s.squeeze = &squeeze{fresh: map[string]int64{}}
	}
	s.squeeze.refused = s.now
}

func (s *State) noteKept(scope string) {
	if q := s.squeeze; q != nil && len(q.fresh) < mostFresh {
		q.fresh[strings.Clone(scope)] = s.now
	}
}

func (s *State) favourIfFresh(txn *lsm.Txn, scope string) {
	if q := s.squeeze; q != nil {
		if _, fresh := q.fresh[scope]; fresh {
			txn.Favour()
		}
	}
}

// easeSqueeze forgets what is no longer fresh.
func (s *State) easeSqueeze(now int64) {
	switch q := s.squeeze; {
	case q == nil:
	case now-q.refused > freshFor:
		s.squeeze = nil
	default:
		maps.DeleteFunc(q.fresh, func(_ string, kept int64) bool { return now-kept > freshFor })
	}
}
