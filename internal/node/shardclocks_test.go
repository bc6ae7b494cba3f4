package node

import (
	"strconv"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/store"
)

// questions are those that the shards have been asked, in order.
type questions []func(store.Time, error)

func (q *questions) Time(_ int, done func(store.Time, error)) { *q = append(*q, done) }

const noon = 1_800_000_000_000

func machine(n int) string { return "m" + strconv.Itoa(n) }

// heardOnTwoMachines returns the clock wait of a leader on machine 1 that hears a node there, and one on machine 2.
func heardOnTwoMachines() (*clockWait, *questions) {
	l, asked := loop.New(1), new(questions)
	l.Turn(time.Hour, noon)
	b := new(Shared).clockWait(&Config{
		Loop: l, Group: group.Catalog, Self: 1, Host: mail.HostOf(machine(1)), Clocks: asked,
		Verdict: func() vouch.Verdict { return vouch.Verdict{Time: l.Wall()} },
	})
	for n := range 2 {
		b.clock.hear(&mail.Peer{From: group.Node(2 + n), Wall: noon, Echo: l.Now() + b.clock.origin, Host: mail.HostOf(machine(1 + n))})
	}
	return b, asked
}

func TestWhatTheShardsClocksDoToTheTime(t *testing.T) {
	const far, unknown = 30_000, -noon
	type told struct {
		machine int
		ahead   int64
	}
	for name, c := range map[string]struct {
		shards  []told
		ahead   int64
		doubted bool
	}{
		"none answers":              {nil, unknown, true},
		"they are on those two":     {[]told{{1, 0}, {2, 0}, {1, 0}, {2, 0}, {1, 0}}, 0, true},
		"a third machine agrees":    {[]told{{3, 0}}, 0, false},
		"a third does not":          {[]told{{1, 0}, {2, 0}, {3, far}}, unknown, true},
		"a third is behind":         {[]told{{1, 0}, {2, 0}, {3, -far}}, 0, true},
		"the two have most shards":  {[]told{{1, 0}, {2, 0}, {3, far}, {1, 0}}, 0, true},
		"it has three shards":       {[]told{{3, far}, {3, far}, {3, far}, {1, 0}, {2, 0}}, 0, true},
		"two do not":                {[]told{{1, 0}, {2, 0}, {3, far}, {4, far}}, unknown, true},
		"two do not, of four":       {[]told{{1, 0}, {2, 0}, {3, far}, {4, far}, {1, 0}}, 0, true},
		"three of five are later":   {[]told{{1, 0}, {2, 0}, {3, far}, {4, far}, {5, far}}, far, true},
		"three of five are earlier": {[]told{{3, -far}, {4, -far}, {5, -far}}, -far, true},
		"three of seven are later":  {[]told{{3, far}, {4, far}, {5, far}, {6, 0}, {7, 0}}, 0, true},
		"one of five is later":      {[]told{{3, 0}, {4, 0}, {5, far}}, 0, true},
	} {
		b, asked := heardOnTwoMachines()
		b.pollShards(group.Catalog)
		for i, s := range c.shards {
			(*asked)[i](store.Time{Wall: noon + s.ahead, Machine: machine(s.machine)}, nil)
		}
		if got, ok := b.clock.now(0); ok != (c.ahead != unknown) || got != noon+c.ahead {
			t.Errorf("%s: the time is %d ms ahead (known: %v), and should be %d", name, got-noon, ok, c.ahead)
		}
		if doubted := !b.clock.toldByQuorum(0); doubted != c.doubted {
			t.Errorf("%s: that it is in doubt is %v", name, doubted)
		}
	}
}

// The answers were on their way during a freeze, and the shards say no more.
func TestAShardsAnswerFromBeforeACallTellsNoTimeForIt(t *testing.T) {
	b, asked := heardOnTwoMachines()
	b.pollShards(group.Catalog)
	came := b.clock.moment()
	for i, answer := range *asked {
		answer(store.Time{Wall: noon, Machine: machine(1 + i)}, nil)
	}
	if !b.awaitsShards(group.Catalog, came) || len(*asked) != 10 {
		t.Errorf("the call waits for no new answers, after %d questions", len(*asked))
	}
	if b.clock.forgetShardsBefore(came); b.clock.toldByQuorum(0) {
		t.Error("old answers leave no doubt")
	}
}
