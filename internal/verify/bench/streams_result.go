package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check/streamcheck"
)

// A StreamResult is what a load of streams measured, and the verdict on its history.
type StreamResult struct {
	Workload StreamWorkload `json:"workload"`
	Prepared float64        `json:"prepared_s"` // how long creating the streams took
	Seconds  float64        `json:"seconds"`
	Achieved float64        `json:"achieved"` // appends acknowledged a second
	// Each wait runs from when its append was due.
	Appends  Quantiles     `json:"appends"`  // to its acknowledgment
	Followed Quantiles     `json:"followed"` // to its reaching a follower
	Lag      series.Millis `json:"lag_p99"`  // to its being sent
	Cost     Cost          `json:"cost"`

	Check *streamcheck.Report `json:"check"`

	maxLag  time.Duration
	history *streamcheck.History
}

// Quantiles describe some waits.
type Quantiles struct {
	Count int           `json:"count"`
	P50   series.Millis `json:"p50"`
	P99   series.Millis `json:"p99"`
	P999  series.Millis `json:"p99.9"`
	Most  series.Millis `json:"max"`
}

func quantilesOf(h series.Histogram, count int) Quantiles {
	return Quantiles{count, h.Among(count, 0.5), h.Among(count, 0.99), h.Among(count, 0.999), h.Among(count, 1)}
}

func (q Quantiles) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v of %d", q.P50, q.P99, q.P999, q.Most, q.Count)
}

// StreamConfig describes a run.
type StreamConfig struct {
	StreamWorkload
	Warmup   time.Duration
	MaxLag   time.Duration
	Cores    int // for the generator; 0 leaves the runtime to whatever else is making load
	Progress io.Writer
}

// RunStreams keeps streams under load while something else runs, and measures them from the end of the warm-up to the end of that.
func RunStreams(ctx context.Context, t *Target, cfg StreamConfig, meanwhile func()) (*StreamResult, error) {
	fmt.Fprintf(cfg.Progress, "creating %d streams\n", cfg.Streams+cfg.Idle)
	began := time.Now()
	l, err := NewStreamLoad(ctx, t, cfg.StreamWorkload)
	if err != nil {
		return nil, err
	}
	r := &StreamResult{Workload: cfg.StreamWorkload, Prepared: time.Since(began).Seconds(), maxLag: cfg.MaxLag}
	untune := Config{Workload: Workload{Rate: cfg.Rate}, Cores: cfg.Cores}.tune()
	l.Begin()
	Sleep(ctx, cfg.Warmup)
	m := newMeter(t, Part{})
	first, from := m.read(ctx), l.Elapsed()
	meanwhile()
	to := l.Elapsed()
	r.Cost = m.read(ctx).since(first)
	l.stopArriving()
	l.flows.Wait()
	untune()
	fmt.Fprintln(cfg.Progress, "reading every stream, and checking")
	r.history = l.finish()
	r.Check = streamcheck.Check(r.history)
	l.measure(r, from, to)
	return r, ctx.Err()
}

// finish lets the calls end, reads every stream whole, and lets the followers get as far.
func (l *StreamLoad) finish() *streamcheck.History {
	defer l.pool.Close()
	limit := time.AfterFunc(streamPatience, l.stopCalling)
	l.calls.Wait()
	limit.Stop()
	var reading errgroup.Group
	var failed atomic.Bool // once one has, the others would each take as long to
	reading.SetLimit(64)
	for i := range l.streams {
		reading.Go(func() error {
			s := &l.streams[i]
			for page := (streamcheck.Read{Next: streamcheck.Beginning}); !page.UpToDate && !failed.Load() && l.run.Err() == nil; {
				var ok bool
				if page, ok = l.read(l.run, s, page.Next, false); !ok {
					failed.Store(true)
					break
				}
				s.seen.Final = append(s.seen.Final, page)
			}
			return nil
		})
	}
	reading.Wait()
	for until := time.Now().Add(streamPatience); l.followersBehind() && time.Now().Before(until) && l.calling.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
	}
	l.stopCalling()
	l.followers.Wait()

	h := &streamcheck.History{Streams: make([]streamcheck.Stream, len(l.streams))}
	for i := range l.streams {
		h.Streams[i] = l.streams[i].seen
	}
	l.eachAppend(func(serial uint64, a *appended) {
		if a.began == 0 {
			return
		}
		told := streamcheck.Append{Serial: serial, Began: a.began, Ended: a.ended, Accepted: int(a.accepted), Repeats: int(a.repeats)}
		if a.accepted > 0 {
			told.Next = string(a.next[:a.nextLength])
		}
		h.Streams[a.stream].Appends = append(h.Streams[a.stream].Appends, told)
	})
	return h
}

func (l *StreamLoad) followersBehind() bool {
	for i := range l.streams {
		s := &l.streams[i]
		s.mu.Lock()
		behind := len(s.seen.Final) > 0 && slices.ContainsFunc(s.seen.Followers, func(at string) bool { return at < s.seen.Final[len(s.seen.Final)-1].Next })
		s.mu.Unlock()
		if behind {
			return true
		}
	}
	return false
}

func (l *StreamLoad) eachAppend(do func(serial uint64, a *appended)) {
	for lane, blocks := range l.lanes {
		for n := range len(blocks) * appendsAtOnce {
			if a := &blocks[n/appendsAtOnce][n%appendsAtOnce]; a.due != 0 {
				do(l.serial(lane, n), a)
			}
		}
	}
}

// dueAt returns when the append with a serial was due, or 0 if there was none.
func (l *StreamLoad) dueAt(serial uint64) time.Duration {
	blocks, n := l.lanes[(serial-1)%uint64(len(l.lanes))], (serial-1)/uint64(len(l.lanes))
	if serial == 0 || n/appendsAtOnce >= uint64(len(blocks)) {
		return 0
	}
	return blocks[n/appendsAtOnce][n%appendsAtOnce].due
}

// measure fills in the figures of the appends that were due between two times.
func (l *StreamLoad) measure(r *StreamResult, from, to time.Duration) {
	var waits, lags, followed series.Histogram
	due, acknowledged := 0, 0
	l.eachAppend(func(_ uint64, a *appended) {
		if from <= a.ended && a.ended < to && a.ended != 0 {
			acknowledged++
		}
		if a.due < from || to <= a.due {
			return
		}
		if due++; a.began != 0 {
			lags.Record(a.began - a.due)
		}
		if a.ended != 0 {
			waits.Record(a.ended - a.due)
		}
	})
	for _, s := range r.history.Streams {
		for _, page := range s.Reads {
			for _, serial := range page.Serials {
				if at := l.dueAt(serial); page.Followed && from <= at && at < to {
					followed.Record(page.Ended - at)
				}
			}
		}
	}
	r.Seconds = (to - from).Seconds()
	r.Achieved, r.Lag = float64(acknowledged)/r.Seconds, lags.Quantile(0.99)
	r.Appends, r.Followed = quantilesOf(waits, due), quantilesOf(followed, followed.Count())
}

// Save writes the history to a file, for `mayfly check`.
func (r *StreamResult) Save(path string) error { return r.history.Save(path) }

// Err returns nil if the run is valid, and every promise was kept.
func (r *StreamResult) Err() error {
	if r.Lag > series.In(r.maxLag) {
		return errors.Join(r.Check.Err(), fmt.Errorf("streams: the run is invalid, since the generator fell behind by %v", r.Lag))
	}
	return r.Check.Err()
}

// Compact does nothing, since the result is small.
func (r *StreamResult) Compact() {}

// Print writes the result for a person.
func (r *StreamResult) Print(w io.Writer) {
	c, load := &r.Cost, r.Workload
	fmt.Fprintf(w, "\n%d streams and %d idle ones, created in %.1f s; %.0f appends/s of %d bytes for %.0f s\n", load.Streams, load.Idle, r.Prepared, load.Rate, load.Size, r.Seconds)
	r.Check.Print(w)
	fmt.Fprintf(w, "cores: cluster %.1f (%s), generator %.1f, machine %.1f, stolen %.1f; generator's lag %v\n",
		c.Cluster.Cores, c.coresByKind(", "), c.Generator.Cores, c.Machine.Busy, c.Machine.Stolen, r.Lag)
	fmt.Fprintf(w, "memory %d MB; disks hold %d MB, and took %.0f MB/s\n", c.Cluster.MemoryBytes/1e6, c.Disk.UsedBytes/1e6, float64(c.Disk.WrittenBytes)/1e6/r.Seconds)
	if r.Followed.Count > 0 {
		fmt.Fprintf(w, "to a follower: %v\n", r.Followed)
	}
	fmt.Fprintf(w, "streams: %.0f appends/s: %v\n", r.Achieved, r.Appends)
}
