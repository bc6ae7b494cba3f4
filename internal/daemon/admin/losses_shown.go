package admin

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

var errNotShown = errors.New("nothing has been changed, because more would be lost than this `mayfly up` has shown")

// mostUnshown bounds the routes that this refusal names. It counts the rest.
const mostUnshown = 20

// shownLosses remembers the losses that an admin port has described, and has yet to accept. Disks may come and go
// while an operator reads of them.
type shownLosses struct {
	mu   sync.Mutex
	logs map[group.ID]*BestLog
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
		s.logs = map[group.ID]*BestLog{}
	}
	s.logs[o.ends.ID] = o.log
}

// check refuses orders that give up more. It describes those, so they have then been shown.
func (s *shownLosses) check(orders []succession) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var news []string
	for _, o := range orders {
		if log, shown := s.logs[o.ends.ID]; !shown || compareLogs(o.log, log) < 0 {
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
	return fmt.Errorf("%w. %s See all of it with `mayfly accept-loss --all`", errNotShown, strings.Join(news, " "))
}

// forget is told that a group has ended.
func (s *shownLosses) forget(id group.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.logs, id)
}
