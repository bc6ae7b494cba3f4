package streams

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A slowGroup keeps its timers in a queue, for a test to fire at its own pace.
type slowGroup struct {
	state.Tx
	now   int64
	rows  map[string][]byte
	queue []Op
}

func (g *slowGroup) Now() int64                   { return g.now }
func (g *slowGroup) Version() int                 { return Version }
func (g *slowGroup) Deadline(at int64) int64      { return at }
func (g *slowGroup) Put(key string, value []byte) { g.rows[key] = slices.Clone(value) }
func (g *slowGroup) Delete(key string)            { delete(g.rows, key) }
func (g *slowGroup) StopTimer(string)             {}

func (g *slowGroup) Get(key string) ([]byte, bool) {
	value, ok := g.rows[key]
	return value, ok
}

func (g *slowGroup) SetTimer(_ string, _ int64, command []byte) {
	if ops, _ := DecodeOps(command); ops[0].Path != "" {
		g.queue = append(g.queue, ops[0])
		slices.SortStableFunc(g.queue, func(a, b Op) int { return int(a.Due - b.Due) })
	}
}

func TestAQueueOfTimersIsNoOutage(t *testing.T) {
	const streams, ttl, pace = 200, 2000, 20
	for _, outage := range []int64{0, 60_000} {
		g := &slowGroup{now: 1_800_000_000_000, rows: map[string][]byte{}}
		for i := range streams {
			// With a fork, a stream that ends is only marked.
			c := change{tx: g, Op: &Op{Path: fmt.Sprint(i)}, head: Head{ID: ID(i + 1), Forks: 1, Expiry: Expiry{Kind: Sliding, Millis: ttl}}}
			c.renew()
			c.setTimer()
			c.save()
		}
		g.now += outage
		for fired := 0; len(g.queue) > 0; fired++ {
			if fired == 5*streams {
				t.Fatalf("%d of %d streams are left after five checks of each, and an outage of %d ms", len(g.queue), streams, outage)
			}
			op := g.queue[0]
			g.queue, g.now = g.queue[1:], g.now+pace
			if fired%50 == 49 { // the next entry is slow to come
				g.now += 400
			}
			c := change{tx: g, Op: &op, head: headOf(g, op.Path)}
			if c.greet(); c.expire() == Gone && outage > 0 && fired < streams {
				t.Fatalf("stream %s was not given the outage back", op.Path)
			}
		}
	}
}

// A leaptGroup's clock has leapt by a minute, over every deadline.
type leaptGroup struct{ slowGroup }

func (g *leaptGroup) Deadline(at int64) int64 { return at + 60_000 }
func (g *leaptGroup) Reached(at int64) bool   { return g.now >= at }

// Bugs CB3 and CG1. The group cannot tell a reboot from a clock that is wrong.
func TestALeapThatNothingConfirmsPutsOffADate(t *testing.T) {
	h := Head{ID: 1, Expiry: Expiry{Fixed, 5000}, Deadline: 5000}
	if got := h.visible(&leaptGroup{slowGroup{now: 65_000}}); got != Missing {
		t.Errorf("once the leap's length has passed too, the verdict is %d", got)
	}
	var late error
	if h.visible(&leaptGroup{slowGroup{now: 5000}}) == Done {
		late = errors.New("the stream outlasts its date")
	}
	knownissue.Expect(t, "CB3", "outlasts its date", late)
}
