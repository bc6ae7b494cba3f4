// Package reach is a keeper's one table of which shards answer it, and the one place that asks them.
//
// Whoever wants news asks for it: the staffing while something is in doubt, the rounds of the sleepers, and the
// steward that looks for dead shards. Each answer serves them all. Nothing is asked otherwise, so a healthy
// cluster has no traffic from every keeper to every shard.
package reach

import (
	"errors"
	"iter"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Table has a row for each shard. Its methods must be called within a turn of its loop.
type Table struct {
	loop     *loop.Loop
	shards   store.Shards
	answered func()
	rows     []*Shard
}

// New returns an empty table. The shards must answer on the loop. answered is called whenever one has.
func New(l *loop.Loop, shards store.Shards, answered func()) *Table {
	return &Table{loop: l, shards: shards, answered: answered}
}

// A Shard is a row of the table.
type Shard struct {
	Boot     store.Boot    // the last that it has shown
	Since    time.Duration // when it first did so, after any failure
	Failures int           // reads that were asked after its last answer, and have failed

	table   *Table
	number  int
	records int  // of the groups that are listed
	gone    bool // it has left the cluster
	gauge   health.Gauge
	heard   time.Duration // when it last answered

	probes     *loop.Timer
	probeUntil time.Duration
	wellSince  time.Duration // when the first of an unbroken run of probes was asked, or never
}

const never = time.Duration(1<<63 - 1)

// Shard returns a row, which it adds if need be.
func (t *Table) Shard(number int) *Shard {
	for len(t.rows) <= number {
		s := &Shard{table: t, number: len(t.rows), wellSince: never}
		s.probes = t.loop.NewTimer(s.probe)
		t.rows = append(t.rows, s)
	}
	return t.rows[number]
}

// Len returns one more than the highest number that has a row. Those of shards that have left are not used again.
func (t *Table) Len() int { return len(t.rows) }

// Replace notes that a group's records are on other shards than they were. Either list may be empty.
func (t *Table) Replace(were, are []int) {
	for _, n := range were {
		t.Shard(n).records--
	}
	for _, n := range are {
		t.Shard(n).records++
	}
}

// InUse yields the shards that hold some record, and have not left the cluster.
func (t *Table) InUse() iter.Seq[*Shard] {
	return func(yield func(*Shard) bool) {
		for _, s := range t.rows {
			if s.records > 0 && !s.gone && !yield(s) {
				return
			}
		}
	}
}

// ProbeAll probes every shard that is in use.
func (t *Table) ProbeAll() {
	for s := range t.InUse() {
		s.Probe()
	}
}

// MostAreWell reports whether more than half of those are.
func (t *Table) MostAreWell() bool {
	lead := 0
	for s := range t.InUse() {
		if lead--; s.Well() {
			lead += 2
		}
	}
	return lead > 0
}

// Ask reads from the shard once, and calls done when the table has the outcome.
func (s *Shard) Ask(done func()) {
	t := s.table
	began := t.loop.Now()
	s.gauge.Ask(began)
	t.shards.Read(s.number, store.Counter(group.Catalog.Partition(1)), func(p store.Page, err error) {
		s.gone = errors.Is(err, store.ErrGone)
		switch now := t.loop.Now(); {
		case err == nil:
			if s.Boot != p.Boot || s.Failures > 0 {
				s.Since = now
			}
			if !s.Well() {
				s.wellSince = began
			}
			s.Boot, s.Failures, s.heard = p.Boot, 0, now
			s.gauge.Answered(now - began)
			t.answered()
		case began >= s.heard:
			s.Failures++
		}
		done()
	})
}

// Answers reports whether the latest news of the shard, however old, is an answer.
func (s *Shard) Answers() bool { return s.Boot != 0 && s.Failures == 0 }

// Probe has the shard asked again and again, until the next complaint about it would be overdue.
// The methods below say nothing of a shard that is not being probed.
func (s *Shard) Probe() {
	s.probeUntil = s.table.loop.Now() + health.Absence
	if !s.probes.Active() {
		s.wellSince = never // nothing is known of the time since the last probe
		s.probe()
	}
}

func (s *Shard) probe() {
	if s.table.loop.Now() < s.probeUntil {
		s.probes.Reset(health.Doubt)
		s.Ask(func() {})
	}
}

// Owed returns for how long the shard has been asked in vain.
func (s *Shard) Owed() time.Duration {
	if !s.probes.Active() {
		return 0
	}
	return s.gauge.Owed(s.table.loop.Now())
}

// Well reports whether the shard answers. One probe may be lost, but not two in a row.
func (s *Shard) Well() bool {
	return s.probes.Active() && s.wellSince != never && s.Owed() < 2*health.Doubt
}

// WellFor returns for how long it has been known to be well.
func (s *Shard) WellFor() time.Duration {
	if !s.Well() {
		return 0
	}
	return s.table.loop.Now() - s.wellSince
}

// Dead reports whether it has let several probes in a row go unanswered.
func (s *Shard) Dead() bool { return s.Owed() >= health.Stall }

// Stall returns how late its answers must be before they are given up.
func (s *Shard) Stall() time.Duration { return health.StallAfter(s.gauge.Typical()) }
