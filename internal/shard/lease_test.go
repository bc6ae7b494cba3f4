package shard

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
