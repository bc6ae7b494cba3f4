package record

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A sharedLink divides its bandwidth evenly among the writes that are under way. One
// that has not arrived within store.Timeout is given up, as its connection is.
type sharedLink struct {
	shards
	rate     float64 // bytes a second
	dead     bool
	hung     bool // the disk is, and reads are answered from memory
	underWay []*transfer
}

type transfer struct {
	left  float64
	began time.Duration
	done  func(error)
}

func newSharedLink(r *rig, rate float64) *sharedLink {
	l := &sharedLink{shards: shards{rig: r}, rate: rate}
	r.Shards = l
	l.carry()
	return l
}

func (l *sharedLink) Write(_ int, _ store.Claim, b store.Batch, done func(error)) {
	l.underWay = append(l.underWay, &transfer{float64(b.Size()), l.rig.Loop.Now(), done})
}

func (l *sharedLink) Read(shard int, q store.Query, done func(store.Page, error)) {
	if l.dead {
		l.rig.Loop.After(store.Timeout, func() { done(store.Page{}, os.ErrDeadlineExceeded) })
		return
	}
	l.shards.Read(shard, q, done)
}

func (l *sharedLink) carry() {
	const step = 20 * time.Millisecond
	loop, share := l.rig.Loop, l.rate*step.Seconds()/float64(len(l.underWay))
	l.underWay = slices.DeleteFunc(l.underWay, func(t *transfer) bool {
		if !l.dead && !l.hung {
			t.left -= share
		}
		switch {
		case t.left <= 0:
			loop.Defer(func() { t.done(nil) })
		case loop.Now() >= t.began+store.Timeout:
			loop.Defer(func() { t.done(os.ErrDeadlineExceeded) })
		default:
			return false
		}
		return true
	})
	loop.After(step, l.carry)
}

var tables = store.Batch{Puts: []store.Item{{Value: make([]byte, 2<<20)}}}

// Two thousand workers refill one shard, whose link carries ten gigabits a second.
func TestCopiersThatShareALinkGetThrough(t *testing.T) {
	const workers, rounds, rate = 2000, 10, 1.25e9
	r, written := newRig(), 0
	newSharedLink(r, rate)
	var round func(left int)
	round = func(left int) {
		if left > 0 {
			r.WriteYielding(tables, func() { written++; round(left - 1) })
		}
	}
	for range workers {
		round(rounds)
	}
	least := time.Duration(workers*rounds*tables.Size()/rate) * time.Second
	r.pass(4 * least)
	if written < workers*rounds {
		t.Errorf("%d writes of %d were made in %v, and the link needs %v for all", written, workers*rounds, 4*least, least)
	}
}

func TestACopierDoesNotYieldToAnOutage(t *testing.T) {
	t.Run("of the link", func(t *testing.T) { outlast(t, func(l *sharedLink, is bool) { l.dead = is }) })
	t.Run("of the disk", func(t *testing.T) { outlast(t, func(l *sharedLink, is bool) { l.hung = is }) })
}

func outlast(t *testing.T, setOut func(*sharedLink, bool)) {
	for outage := time.Minute; outage < time.Minute+longestYield; outage += time.Second {
		r, written := newRig(), false
		l := newSharedLink(r, 1e9)
		setOut(l, true)
		r.WriteYielding(tables, func() { written = true })
		r.pass(outage)
		setOut(l, false)
		r.pass(store.Timeout + 300*time.Millisecond)
		if !written {
			t.Errorf("the write has not followed an outage of %v", outage)
		}
	}
}
