package shard

import (
	"errors"
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store/wire"
)

func TestAShardAnswersOnlyUnderItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		r.lease = new(Lease)
		c := r.connect()
		if c.do(bid(1)).Err == nil {
			t.Error("it answers before its first count")
		}
		r.lease.Renew(time.Now())
		time.Sleep(leaseTime - ms)
		r.lease.Miss(errors.New("start m1"))
		if err, trouble := c.do(bid(2)).Err, r.Counters().Trouble; err != nil || trouble != "" {
			t.Errorf("within its lease: %v, %q", err, trouble)
		}
		time.Sleep(ms)
		if err, trouble := c.do(bid(4)).Err, r.Counters().Trouble; err == nil || !strings.Contains(trouble, "start m1") {
			t.Errorf("after its lease: %v, %q", err, trouble)
		}
		r.lease.Renew(time.Now())
		if err := c.do(bid(3)).Err; err != nil {
			t.Errorf("under a new lease: %v", err)
		}
	})
}

// witnessed gives the shard a lease, and witnesses that grant what they are told to.
func (r *rig) witnessed() *rollback.Grant {
	g := new(rollback.Grant)
	r.lease = new(Lease)
	r.lease.SetWitnesses(func(rollback.Demand) (rollback.Grant, time.Duration) { return *g, 0 })
	r.lease.Renew(time.Now())
	return g
}

func TestAnAnswerWaitsUntilItsCallIsCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		granted := r.witnessed()
		granted.Critical = math.MaxUint64
		c := r.connect()
		waits := func(call wire.Call) {
			t.Helper()
			before := r.lease.demand.Calls
			c.send(call)
			r.pass(ms)
			granted.Calls = before
			if r.pass(time.Second); c.heard.Len() > 0 {
				t.Fatal("it is answered on a word that was asked for before it came")
			}
		}
		waits(bid(1))
		granted.Calls = r.lease.demand.Calls
		if err := c.await().Err; err != nil {
			t.Errorf("once it is cleared: %v", err)
		}

		waits(read)
		time.Sleep(leaseTime)
		if a := c.await(); a.Err == nil || a.Page.Incarnation != 0 {
			t.Errorf("after its lease: %+v", a)
		}
	})
}

func TestALeaseIsLoggedWhenItLapsesAndWhenItIsBack(t *testing.T) {
	for _, lapse := range []time.Duration{ms, 3 * leaseTime} {
		var log strings.Builder
		synctest.Test(t, func(t *testing.T) {
			var l Lease
			go l.watch(t.Context(), slog.New(slog.NewTextHandler(&log, nil)))
			time.Sleep(ms)
			l.Renew(time.Now())
			l.Miss(errors.New("start m1"))
			time.Sleep(leaseTime + lapse)
			l.Renew(time.Now())
			time.Sleep(3 * time.Second)
		})
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		if len(lines) != 2 || !strings.Contains(lines[0], "start m1") || !strings.Contains(lines[1], "holds again") {
			t.Errorf("after a lapse of %v, it has logged %q", lapse, lines)
		}
	}
}

func TestAnAnswerWaitsUntilANewStandbyIsCovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		r.lease = &Lease{attachments: func() uint64 { return 2 }}
		r.lease.Renew(time.Now())
		r.lease.Cover(1)
		c := r.connect()
		c.send(bid(1))
		if r.pass(time.Second); c.heard.Len() > 0 {
			t.Fatal("it is answered, and the standby before could be promoted unnoticed")
		}
		r.lease.Cover(2)
		if err := c.await().Err; err != nil {
			t.Errorf("once it is covered: %v", err)
		}
	})
}

func TestWhichCallsWaitForEveryMachine(t *testing.T) {
	sent := func(ahead time.Duration, call wire.Call) wire.Call {
		call.Clock = time.Now().Add(ahead).UnixMilli()
		return call
	}
	vote := read
	vote.Critical = true
	type step struct {
		ahead time.Duration // the caller's clock
		call  wire.Call
		waits bool
	}
	for name, steps := range map[string][]step{
		"a claim":                    {{0, bid(1), true}, {0, read, false}},
		"a critical call":            {{0, vote, true}, {0, read, false}},
		"a caller that was paused":   {{0, read, false}, {time.Minute, read, true}, {time.Minute, read, true}},
		"one whose clock is behind":  {{-time.Hour, read, false}, {time.Minute - time.Hour, read, true}},
		"one that has just come":     {{time.Minute, read, true}},
		"one whose call was held up": {{-time.Second, read, false}, {0, read, false}, {-time.Minute, read, false}, {0, read, false}},
	} {
		story := func(t *testing.T) {
			r := newRig(t, 0)
			granted := r.witnessed()
			granted.Calls = math.MaxUint64
			c := r.connect()
			for i, s := range steps {
				c.heard.Reset()
				c.send(sent(s.ahead, s.call))
				if r.pass(10 * ms); (c.heard.Len() == 0) != s.waits {
					t.Errorf("%s: that call %d waits is %v", name, i, !s.waits)
				}
			}
			granted.Critical = r.lease.demand.Critical
			r.pass(10 * ms)
			c.heard.Reset()
			if err := c.do(sent(steps[len(steps)-1].ahead, read)).Err; err != nil {
				t.Errorf("%s: afterwards: %v", name, err)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, story) })
	}
}
