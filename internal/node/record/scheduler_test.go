package record

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

const (
	bandwidth = 10e6
	block     = 16 << 10
)

// A rig is a store on simulated time, which answers a read with MaxBytes bytes.
type rig struct {
	*Access
	latency time.Duration
	fetched [priorities]int
}

func newRig() *rig {
	l, r := loop.New(1), &rig{latency: 10 * time.Millisecond}
	r.Access = &Access{
		Loop: l, Shards: shards{rig: r}, Group: group.Catalog, Self: 1, Meter: &mail.Meter{},
		Scheduler: NewScheduler(l, bandwidth),
	}
	return r
}

type shards struct {
	store.Shards
	rig *rig
}

func (s shards) Read(_ int, q store.Query, done func(store.Page, error)) {
	page := store.Page{Items: []store.Item{{Value: make([]byte, q.MaxBytes)}}}
	s.rig.Loop.After(s.rig.latency, func() { done(page, nil) })
}

func (s shards) Write(_ int, _ store.Claim, _ store.Batch, done func(error)) {
	s.rig.Loop.After(s.rig.latency, func() { done(nil) })
}

// fetch asks for so many reads, whose size is estimated as one block.
func (r *rig) fetch(a *Access, p Priority, count, size int) {
	for range count {
		a.Fetch(p, block, 1, store.Query{MaxBytes: size}, func() {}, func(store.Page, error) { r.fetched[p] += size })
	}
}

func (r *rig) pass(d time.Duration) {
	end := r.Loop.Now() + d
	for at, ok := r.Loop.Next(); ok && at <= end; at, ok = r.Loop.Next() {
		r.Loop.Turn(at, 0)
	}
	r.Loop.Turn(end, 0)
}

// write writes so many bytes a second, from now on.
func (r *rig) write(rate int) {
	r.TryWrite(store.Batch{Puts: []store.Item{{Value: make([]byte, rate/100)}}}, func(error) {})
	r.Loop.After(10*time.Millisecond, func() { r.write(rate) })
}

func near(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if float64(got) < 0.9*want || float64(got) > 1.1*want {
		t.Errorf("%s: %d bytes, want about %.0f", what, got, want)
	}
}

func TestReadsKeepToTheRateWhateverTheEstimate(t *testing.T) {
	for _, size := range []int{block / 4, block, 2 * block} {
		r := newRig()
		r.fetch(r.Access, Call, 10_000, size)
		r.pass(2 * time.Second)
		near(t, "fetched", r.fetched[Call], 2*utilization*bandwidth)
	}
}

func TestWritesNeverWaitAndReadsGetWhatIsLeft(t *testing.T) {
	r := newRig()
	r.fetch(r.Access, Recovery, 1000, block)
	r.write(bandwidth / 2)
	r.pass(2 * time.Second)
	near(t, "written", int(r.Meter.BytesWritten), bandwidth)
	near(t, "fetched", r.fetched[Recovery], (2*utilization-1)*bandwidth)
}

func TestWritesDoNotStopReadsAltogether(t *testing.T) {
	r := newRig()
	r.write(bandwidth)
	r.pass(time.Second)
	r.fetch(r.Access, Background, 10, block)
	r.pass(10 * r.latency)
	near(t, "fetched", r.fetched[Background], 10*block)
}

func TestRecoveryGoesFirstAndTheRestShare(t *testing.T) {
	r := newRig()
	r.fetch(r.Access, Background, 2000, block)
	r.fetch(r.Access, Call, 2000, block)
	r.fetch(r.Access, Recovery, 100, block)
	r.pass(250 * time.Millisecond)
	near(t, "for recovery", r.fetched[Recovery], 100*block)
	r.fetched = [priorities]int{}
	r.pass(2 * time.Second)
	near(t, "for calls", r.fetched[Call], utilization*bandwidth)
	near(t, "in the background", r.fetched[Background], utilization*bandwidth)
}

func TestACancelledJobTakesNoBandwidth(t *testing.T) {
	r := newRig()
	job := r.Job()
	r.fetch(job, Call, 10_000, block)
	r.fetch(r.Access, Call, 1, block)
	job.Loop.Close()
	r.pass(5 * r.latency)
	if r.fetched[Call] != block || !r.Scheduler.Spare() {
		t.Errorf("%d bytes were fetched; spare: %v", r.fetched[Call], r.Scheduler.Spare())
	}
}

func TestNothingIsSpareWhileReadsQueueOrPileUp(t *testing.T) {
	r := newRig()
	idle := r.Scheduler.Allowance()
	r.fetch(r.Access, Call, 500, block)
	if r.Scheduler.Spare() || r.Scheduler.Allowance() >= idle {
		t.Errorf("with a long queue, spare is %v and the allowance %d", r.Scheduler.Spare(), r.Scheduler.Allowance())
	}

	r = newRig()
	r.latency = time.Second // as on a network that is slower than was said
	r.fetch(r.Access, Call, 50, block)
	r.pass(time.Second / 2)
	if r.Scheduler.Spare() {
		t.Error("there is bandwidth to spare with 800 KB on its way")
	}
}

func TestACopyThatAQuorumNeedsPassesTheOthers(t *testing.T) {
	r := newRig()
	r.fetch(r.Access, Background, 2000, block)
	needed, done := r.Job(), 0
	needed.Needed = true
	for range 100 {
		needed.Fetch(Background, block, 1, store.Query{MaxBytes: block}, func() {}, func(store.Page, error) { done++ })
	}
	if r.pass(250 * time.Millisecond); done < 100 {
		t.Errorf("only %d reads have passed the copies that nothing waits for", done)
	}
}
