package prefill

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

var (
	smallPast = sync.OnceValue(func() *Past { return mustInvent(4 << 20) })
	largePast = sync.OnceValue(func() *Past { return mustInvent(200 << 20) })
)

func mustInvent(size int) *Past {
	past, err := Invent(context.Background(), size, 1, time.Now())
	if err != nil {
		panic(err)
	}
	return past
}

// A reader is a new worker on simulated time, with the default store delay and
// bandwidth. Every partition that it reads is the same one.
type reader struct {
	instant
	partition string
	free      time.Duration // when its link is next idle
	access    *record.Access
	state     *rsm.State
}

func newReader(seed uint64, disk store.Store, partition string) *reader {
	r := &reader{instant: instant{loop.New(seed), disk}, partition: partition}
	r.access = &record.Access{Loop: r.loop, Shards: r, Logger: slog.Default(), Group: group.Catalog, Self: 1, Meter: &mail.Meter{}}
	return r
}

func (r *reader) Read(_ int, q store.Query, done func(store.Page, error)) {
	q.Partition = r.partition
	page, err := r.disk.Read(context.Background(), q)
	r.loop.After(delay.Latency{P50: 10 * time.Millisecond, P99: 80 * time.Millisecond}.Draw(r.loop.Rand()), func() {
		r.free = max(r.free, r.loop.Now()) + time.Duration(page.Size())*time.Second/75e6
		r.loop.After(r.free-r.loop.Now(), func() { done(page, err) })
	})
}

func (r *reader) open(root state.Root) {
	shelf := lsm.NewShelf(lsm.Config{Record: r.access, Cache: lsm.NewCache(32 << 20)}, root)
	r.state = rsm.Open(rsm.Config{Shelf: shelf, Release: ledgerRelease, Wake: func() {}}, root)
}

func (r *reader) until(ready func() bool) {
	for !ready() {
		at, ok := r.loop.Next()
		if !ok {
			panic("stuck")
		}
		r.loop.Turn(at, 0)
	}
}

func (r *reader) write(c state.Command) (o state.Outcome) {
	draft := r.state.Draft(time.Now().UnixMilli(), 1)
	r.until(func() (ok bool) {
		o, ok = draft.Add(c)
		return ok
	})
	draft.Close(2)
	return o
}

func holdOn(sailing int, id string) state.Command {
	c := ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.DefaultTTL}
	return state.Command{Scope: Sailing(sailing), ID: id, Body: c.Encode()}
}

// readsBack checks that a snapshot is the past: its history is whole, old keys
// get their first answers, and every sailing still takes bookings.
func readsBack(t *testing.T, r *reader, past *Past) {
	t.Helper()
	r.open(past.root)
	var all []state.Decision
	for from := uint64(1); len(all) < past.Commands; {
		var o state.Outcome
		r.until(func() (ok bool) {
			o, ok = r.state.History(from, 10_000)
			return ok
		})
		page, err := state.DecodePage(o.Answer)
		if err != nil || len(page.Decisions) == 0 {
			t.Fatalf("the history ends after %d of %d commands: %v", len(all), past.Commands, err)
		}
		all, from = append(all, page.Decisions...), page.Next
	}
	for i := 0; i < len(all); i += 97 {
		d := all[i]
		if o := r.write(d.Command); o.Index != d.Index || o.At != d.At || o.Quote != d.Quote || !slices.Equal(o.Answer, d.Answer) {
			t.Fatalf("a retry of %+v got %+v", d, o)
		}
	}
	for n := 1; n <= past.Sailings; n++ {
		if o := r.write(holdOn(n, "new")); ledger.Code(o.Answer[0]) != ledger.OK {
			t.Fatalf("a hold on %s got %v", Sailing(n), ledger.Code(o.Answer[0]))
		}
	}
}

func TestAPastHasItsSizeAndReadsBack(t *testing.T) {
	past := smallPast()
	if past.Stored < 4<<20 || past.Stored > 4<<20*11/10 {
		t.Errorf("%d bytes are stored", past.Stored)
	}
	readsBack(t, newReader(1, past.disk, scratch.Partition(1)), past)
}

// BenchmarkInvent grows a route to 200 MB, and reports the bytes of tables and
// manifests written for each byte of commands.
func BenchmarkInvent(b *testing.B) {
	for b.Loop() {
		past := mustInvent(200 << 20)
		b.ReportMetric(float64(past.written.BytesWritten)/float64(past.logged), "written/logged")
		b.ReportMetric(float64(past.written.BytesRead)/float64(past.logged), "read/logged")
		b.ReportMetric(1000*float64(past.written.Writes+past.written.Reads)/float64(past.Commands), "calls/1000commands")
	}
}

// BenchmarkFirstAnswer reports, in simulated time, what a new leader reads and
// waits before it has decided a write on a random old sailing.
func BenchmarkFirstAnswer(b *testing.B) {
	loadAll := func(r *reader) {
		over := false
		var next func(from []byte)
		next = func(from []byte) {
			r.access.Read(1, store.Query{From: from}, func(p store.Page) {
				if over = !p.More; !over {
					next(store.After(p.Items[len(p.Items)-1].Key))
				}
			})
		}
		next(nil)
		r.until(func() bool { return over })
	}
	for _, past := range []*Past{mustInvent(2 << 20), largePast()} {
		for _, way := range []string{"on-demand", "load-everything"} {
			b.Run(fmt.Sprintf("%dMB/%s", past.Stored>>20, way), func(b *testing.B) {
				var waits, reads []float64
				for seed := uint64(0); b.Loop(); seed++ {
					r := newReader(seed, past.disk, scratch.Partition(1))
					if way == "load-everything" {
						loadAll(r)
					} else {
						r.open(past.root)
						r.write(holdOn(1+rand.IntN(past.Sailings), "new"))
					}
					waits = append(waits, r.loop.Now().Seconds()*1000)
					reads = append(reads, float64(r.access.Meter.BytesRead)/1e6)
				}
				for unit, all := range map[string][]float64{"ms": waits, "MB": reads} {
					slices.Sort(all)
					b.ReportMetric(all[len(all)/2], "p50-"+unit)
					b.ReportMetric(all[len(all)*99/100], "p99-"+unit)
				}
			})
		}
	}
}

// BenchmarkCommand is what a warm leader's state spends on one write of a 200 MB
// route: the dry run, the real one, and its share of checkpoints and merges.
func BenchmarkCommand(b *testing.B) {
	m, err := newMaker(b.Context(), 1, time.Now(), time.Now().AddDate(1, 0, 0))
	if err != nil {
		b.Fatal(err)
	}
	for range 830_000 {
		m.command()
	}
	b.ReportAllocs()
	for b.Loop() {
		m.pass(pace)
		e := m.customers.next()
		c := m.customers.command(e)
		m.state.Prefetch(c)
		m.apply(e, c)
	}
}
