package admin

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

var errNotShown = errors.New("nothing has been changed, because this `mayfly up` has not shown that loss as it now is")

// mostUnshown bounds the routes that this refusal names. It counts the rest.
const mostUnshown = 20

// shownLosses remembers the losses that an admin port has described, and has yet to accept. Disks may come and go
// while an operator reads of them.
type shownLosses struct {
	mu   sync.Mutex
	logs map[group.ID]shownLoss
}

// A shownLoss is one loss of a group, which may be mended and have another.
type shownLoss struct {
	log   *BestLog
	boots map[group.Node]store.Boot // of the shards whose disks could mend it
}

func lossOf(o succession) shownLoss {
	l := shownLoss{o.log, map[group.Node]store.Boot{}}
	mostAreLost := len(o.from.Records)-o.from.Count(records.Intact, records.Unreachable) >= o.from.Group.Quorum()
	for _, r := range o.from.Records {
		if r.Condition != records.Unreachable || !mostAreLost { // the operator is told to start a silent one
			l.boots[r.Node] = r.Boot
		}
	}
	return l
}

// covers reports whether the route has stayed stopped since l was shown, and gives up no more. A disk comes or
// goes only with a new boot, and a route that has gone on has a new term. A log may still grow by what workers remembered.
func (l shownLoss) covers(now shownLoss) bool {
	for n, boot := range l.boots {
		//guard:mended-loss-covers-no-later-one now.boots[n] != boot => now.boots[n] != boot && false
		if now.boots[n] != boot {
			return false
		}
	}
	return l.log.end().Term == now.log.end().Term && compareLogs(now.log, l.log) >= 0
}

func (s *shownLosses) add(orders []succession) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range orders {
		s.note(o)
	}
}

func (s *shownLosses) note(o succession) {
	if s.logs == nil {
		s.logs = map[group.ID]shownLoss{}
	}
	s.logs[o.ends.ID] = lossOf(o)
}

// check refuses orders that have not been shown. It describes those, so they have then been shown.
func (s *shownLosses) check(orders []succession) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var news []string
	for _, o := range orders {
		if was, shown := s.logs[o.ends.ID]; !shown || !was.covers(lossOf(o)) {
			s.note(o)
			news = append(news, o.ends.Name+": "+consequence(o.log))
		}
	}
	if len(news) == 0 {
		return nil
	}
	if more := len(news) - mostUnshown; more > 0 {
		news = append(news[:mostUnshown], fmt.Sprintf("The same call would also accept the losses of %d more routes.", more))
	}
	return fmt.Errorf("%w. %s See all of it with `mayfly accept-loss --all`, and repeat the call to accept it", errNotShown, strings.Join(news, " "))
}

// forget is told that a group has ended.
func (s *shownLosses) forget(id group.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.logs, id)
}
