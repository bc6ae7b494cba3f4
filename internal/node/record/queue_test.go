package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A counter is a shard that answers only when told. It lists each call's frames by their partitions.
type counter struct {
	store.MultiShards
	t     *testing.T
	loop  *loop.Loop
	queue *Queue
	calls []string
	done  []func([]store.Verdicts)
	told  []string
}

func newCounter(t *testing.T, piggybacks bool) *counter {
	c := &counter{t: t, loop: loop.New(1)}
	c.queue = NewQueue(QueueConfig{Loop: c.loop, Multi: c, Piggybacks: piggybacks})
	return c
}

func (c *counter) WriteFrames(_ int, frames []*store.Frame, done func([]store.Verdicts)) {
	names := make([]string, len(frames))
	for i, f := range frames {
		for _, w := range f.Writes {
			names[i] += w.Claim.Partition
		}
	}
	slices.Sort(names)
	c.calls, c.done = append(c.calls, strings.Join(names, " ")), append(c.done, done)
}

// A scribe is a log that has one write each time it is ready.
type scribe struct {
	*counter
	name     string
	size     int
	urgent   bool
	critical bool
	sequence uint64
	feed     *Feed
}

func (c *counter) log(name string) *scribe {
	s := &scribe{counter: c, name: name}
	a := &Access{Loop: c.loop.Child(), Claim: store.Claim{Partition: name}, Meter: new(mail.Meter), Queue: c.queue}
	a.Fenced = func(error) { c.told = append(c.told, name+" is fenced"); a.Loop.Close() }
	s.feed = a.Feed(s)
	return s
}

func (s *scribe) Next(Room) (Write, bool) {
	s.sequence++
	return Write{store.Batch{Puts: []store.Item{{Value: make([]byte, s.size)}}, Critical: s.critical}, Ticket{Sequence: s.sequence}, s.urgent}, true
}

func (s *scribe) Needs(t Ticket) bool { return t.Sequence == s.sequence }
func (s *scribe) HasRoom() bool       { return true }
func (s *scribe) Ended(t Ticket, err error) {
	s.told = append(s.told, fmt.Sprint(s.name, t.Sequence, ":", err))
}

// turn has some logs change at a time in milliseconds, and demands the calls that follow.
func (c *counter) turn(at time.Duration, logs []*scribe, calls ...string) {
	c.t.Helper()
	c.calls = nil
	c.loop.Turn(at*time.Millisecond, 0, func() {
		for _, s := range logs {
			s.feed.Ready()
		}
	})
	if !slices.Equal(c.calls, calls) {
		c.t.Errorf("at %d ms the calls are %q, and not %q", at, c.calls, calls)
	}
}

func (c *counter) answer(call int, verdicts []store.Verdicts, told ...string) {
	c.t.Helper()
	c.told = nil
	c.loop.Turn(c.loop.Now(), 0, func() { c.done[call](verdicts) })
	if !slices.Equal(c.told, told) {
		c.t.Errorf("after call %d the logs are told %q, and not %q", call, c.told, told)
	}
}

func logsOf(all ...*scribe) []*scribe { return all }

func TestAFrameRidesUntilItIsAnswered(t *testing.T) {
	c := newCounter(t, true)
	c.turn(0, logsOf(c.log("a"), c.log("b")), "ab")
	c.turn(1, nil) // a piggyback makes no call of its own
	c.turn(2, logsOf(c.log("c")), "ab c")
	c.answer(1, make([]store.Verdicts, 2), "a1:<nil>", "b1:<nil>", "c1:<nil>")
	c.answer(0, []store.Verdicts{{store.ErrFenced, nil}})

	want := []string{"d", "d e", "d e f", "d e f g", "e f g h"}
	for i, name := range "defgh" {
		c.turn(4+time.Duration(i), logsOf(c.log(string(name))), want[i])
	}
}

func TestOneFencedNodeDoesNotStopItsFrame(t *testing.T) {
	c := newCounter(t, true)
	c.turn(0, logsOf(c.log("a"), c.log("b"), c.log("c")), "abc")
	c.answer(0, []store.Verdicts{{nil, store.ErrFenced, nil}}, "a1:<nil>", "b is fenced", "c1:<nil>")
}

func TestASlowFrameGoesAgainUntilALaterOneCarriesIt(t *testing.T) {
	c := newCounter(t, false)
	a := c.log("a")
	c.turn(0, logsOf(a), "a")
	c.turn(5, logsOf(c.log("b")), "b") // nothing rides
	c.turn(17, nil)
	c.turn(18, nil, "a")
	c.turn(23, nil, "b")
	c.turn(50, logsOf(a), "a")
	c.turn(60, nil, "b")
}

func TestAFrameHasFailedOnlyOnceAllItsCopiesHave(t *testing.T) {
	c, lost := newCounter(t, false), []store.Verdicts{{errors.New("lost")}}
	a := c.log("a")
	a.urgent = true
	c.turn(0, logsOf(a), "a", "a")
	c.answer(0, lost)
	c.answer(1, lost, "a1:lost")
	c.turn(1000, nil)
}

func TestALargeWriteGoesAlone(t *testing.T) {
	c := newCounter(t, true)
	large := c.log("L")
	large.size = maxCall
	c.turn(0, logsOf(c.log("a"), large, c.log("b")), "ab", "L")
	c.turn(2, logsOf(c.log("c")), "ab c")
}

// Bug QD1.
func TestAVoteSharesNoCallWithOtherWrites(t *testing.T) {
	c := newCounter(t, true)
	v, w, x := c.log("V"), c.log("W"), c.log("X")
	v.critical, w.critical, x.critical = true, true, true
	c.turn(0, logsOf(c.log("a"), v, c.log("b"), w), "ab", "VW")
	c.turn(2, logsOf(c.log("c")), "ab c")
	c.turn(4, logsOf(x), "VW X")
}

// A thousand turns, each with a change to another log, would make a thousand calls.
func TestASilentShardGetsFewCalls(t *testing.T) {
	c := newCounter(t, true)
	var logs []*scribe
	for ms := range time.Duration(1100) {
		c.loop.Turn(ms*time.Millisecond, 0, func() {
			if ms < 1000 {
				logs = append(logs, c.log("x"))
				logs[ms].feed.Ready()
			}
		})
	}
	if n := len(c.done); n > 160 || slices.ContainsFunc(logs, func(s *scribe) bool { return s.sequence != 1 }) {
		t.Errorf("there were %d calls, or some log did not write once", n)
	}
}

// An encoder keeps what each call has been given, as a client does while a call waits for bandwidth.
type encoder struct {
	*counter
	bodies [][]byte
}

func (e *encoder) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	f := frames[0]
	f.Encoded = append(f.Encoded[:0], f.Writes[0].Claim.Partition...)
	e.bodies = append(e.bodies, f.Encoded)
	e.counter.WriteFrames(shard, frames, done)
}

func TestAFramesMemoryIsUsedAgainOnlyAfterItsLastCall(t *testing.T) {
	c := newCounter(t, false)
	e := &encoder{counter: c}
	c.queue.cfg.Multi = e
	a := c.log("a")
	a.urgent = true
	c.turn(0, logsOf(a), "a", "a")
	c.answer(0, make([]store.Verdicts, 1), "a1:<nil>")

	if c.turn(2, logsOf(c.log("b")), "b"); string(e.bodies[1]) != "a" {
		t.Fatalf("a call under way now has %q", e.bodies[1])
	}
	c.answer(1, make([]store.Verdicts, 1))
	if c.turn(4, logsOf(c.log("c")), "c"); &e.bodies[3][0] != &e.bodies[0][0] {
		t.Error("the memory is not used again")
	}
}

// With three rides each, the larger frames would take all of the link.
func TestPiggybacksLeaveTheLinkRoomForFetches(t *testing.T) {
	for size, want := range map[int]int{2000: 1 + maxRides, 15_000: 2} {
		c := newCounter(t, true)
		scheduler := NewScheduler(c.loop, 0)
		c.queue.cfg.Scheduler = scheduler
		copies := 0
		for ms := range 1000 {
			log := c.log("x")
			log.size = size
			c.loop.Turn(time.Duration(ms)*time.Millisecond, 0, log.feed.Ready, func() {
				if ms >= 5 {
					c.done[ms-5](make([]store.Verdicts, 1+maxRides))
				}
			})
			copies += strings.Count(c.calls[ms], "x")
		}
		if (copies+10)/1000 != want || !scheduler.Spare() {
			t.Errorf("1,000 frames of %d bytes went %d times, and there is bandwidth to spare: %v", size, copies, scheduler.Spare())
		}
	}
}
