package reach

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/store"
)

// shards answer in a millisecond, or fail as a timeout would.
type shards struct {
	store.Shards
	*loop.Loop
	fail  map[int]error
	reads int
}

var errTimeout = errors.New("timed out")

func (s *shards) Read(shard int, _ store.Query, done func(store.Page, error)) {
	err, wait := s.fail[shard], time.Millisecond
	if s.reads++; err == errTimeout {
		wait = store.Timeout
	}
	s.After(wait, func() { done(store.Page{Boot: 7}, err) })
}

func (s *shards) run(d time.Duration) {
	end := s.Now() + d
	for at, ok := s.Next(); ok && at <= end; at, ok = s.Next() {
		s.Turn(at, 0)
	}
	s.Turn(end, 0)
}

func start(fail map[int]error) (*shards, *Table) {
	s := &shards{Loop: loop.New(1), fail: fail}
	return s, New(s.Loop, s, func() {})
}

func TestOnlyShardsInUseCount(t *testing.T) {
	for name, c := range map[string]struct {
		err     error
		emptied bool
		well    bool
	}{
		"they are silent":           {errTimeout, false, false},
		"they have been emptied":    {errTimeout, true, true},
		"they have left, not empty": {store.ErrGone, false, true},
	} {
		s, table := start(map[int]error{0: c.err, 1: c.err, 2: c.err})
		table.Replace(nil, []int{0, 1, 2})
		table.Replace(nil, []int{3, 4, 5})
		if c.emptied {
			table.Replace([]int{0, 1, 2}, []int{3, 4, 5})
		}
		table.ProbeAll()
		if s.run(time.Second); table.MostAreWell() != c.well {
			t.Errorf("%s: most are well: %v", name, !c.well)
		}
	}
}

func TestAnOldReadThatFailsDoesNotOutweighANewAnswer(t *testing.T) {
	s, table := start(map[int]error{0: errTimeout})
	shard := table.Shard(0)
	shard.Probe()
	if s.run(store.Timeout + health.Retry); !shard.Dead() || shard.Failures == 0 {
		t.Fatalf("a silent shard is %+v", shard)
	}
	clear(s.fail)
	s.run(health.Doubt)
	for range 20 {
		if s.run(health.Retry); !shard.Answers() || shard.Dead() {
			t.Fatalf("at %v, one that is back is %+v", s.Now(), shard)
		}
	}
	reads := s.reads
	if s.run(time.Minute); s.reads > reads || shard.Well() {
		t.Error("the probes do not end")
	}
}
