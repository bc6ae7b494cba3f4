package records

import (
	"cmp"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A memory is the log that a worker had. Its first entries, up to start, are in a snapshot.
type memory struct {
	terms []uint64
	start int
}

func entriesOf(terms []uint64, size int) (all []wal.Entry) {
	for _, term := range terms {
		all = append(all, wal.Entry{Term: term, Data: make([]byte, size)})
	}
	return all
}

// A loss is a group of suspects in era 2 with the same log, but for the first few, whose disks are empty.
type loss struct {
	terms      []uint64
	size       int // of each entry
	wiped      int
	savedTails []memory            // of the first nodes
	erasAgo    wal.Era             // when the saved tails were made
	then       func(last *wal.Log) // befalls the last node, whose log is longer by extra
	extra      []uint64
}

func (s loss) stage(t *testing.T) bed {
	b := newBed(t, 5)
	had := make([]wal.Mark, len(s.savedTails))
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs {
			l.Join(2, 9) // the epoch of an earlier boot
			l.SetEra(2)
			l.Reset(state.Root{}, entriesOf(s.terms, s.size))
		}
		logs[4].Reset(state.Root{}, entriesOf(slices.Concat(s.terms, s.extra), s.size))
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for i, m := range s.savedTails {
			root := state.Root{LogIndex: uint64(m.start)}
			if m.start > 0 {
				root.Term = m.terms[m.start-1]
			}
			logs[i].SetEra(2 - s.erasAgo)
			logs[i].Reset(root, entriesOf(m.terms[m.start:], s.size))
			had[i] = logs[i].Mark(wal.Mark{})
		}
		if s.then != nil {
			s.then(logs[4])
		}
		done()
	})
	b.wipe(b.group.Nodes()[:s.wiped]...)
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for i := range had {
			logs[i].Remember(had[i], nil)
		}
		done()
	})
	return b
}

// goesOnFrom accepts the loss, and checks the terms of the log that every node then has.
func (b bed) goesOnFrom(terms []uint64) {
	b.Helper()
	if best, _ := b.survey().Best(); best.Last != uint64(len(terms)) {
		b.Errorf("an operator is told of a log up to entry %d, and not %d", best.Last, len(terms))
	}
	b.succeed().rejoinsWith(terms)
}

func (b bed) rejoinsWith(terms []uint64) {
	b.Helper()
	if trouble := b.rejoin(); trouble != "" {
		b.Fatal(trouble)
	}
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for i, l := range logs {
			var got []uint64
			for at := l.First(); at <= l.Head().Last; at++ {
				got = append(got, l.Term(at))
			}
			if head := l.Head(); !slices.Equal(got, terms) || head.Term <= head.LastTerm || head.Era != 0 {
				b.Errorf("node %d has entries of the terms %v, and not %v, and the head %+v", i+1, got, terms, head)
			}
		}
		done()
	})
}

func ones(n int) []uint64 { return slices.Repeat([]uint64{1}, n) }

// Bug V10.
func TestAnAcceptedLossKeepsWhatSavedTailsHold(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for name, c := range map[string]struct {
		loss
		want []uint64
	}{
		"after an intact log":           {loss{terms: ones(2), wiped: 3, savedTails: []memory{{ones(4), 1}}}, ones(4)},
		"in the place of its end":       {loss{terms: ones(3), wiped: 3, savedTails: []memory{{[]uint64{1, 2}, 0}}}, []uint64{1, 2}},
		"after a log that is behind":    {loss{terms: ones(2), wiped: 4, savedTails: []memory{{ones(4), 2}}, then: (*wal.Log).Lose}, ones(4)},
		"after a log that was given up": {loss{terms: ones(2), wiped: 4, savedTails: []memory{{ones(4), 2}}, then: (*wal.Log).Abandon}, ones(4)},
		"with no log left":              {loss{terms: ones(2), wiped: 5, savedTails: []memory{{ones(3), 0}, {ones(4), 0}}}, ones(4)},
		"too much for one write":        {loss{terms: ones(5), size: largeEntry, wiped: 3, savedTails: []memory{{ones(10), 5}}}, ones(10)},
		"after a log that is not the best": {
			loss{terms: ones(2), extra: []uint64{2}, wiped: 3, savedTails: []memory{{[]uint64{1, 1, 3}, 2}}}, []uint64{1, 1, 3}},
		"one leads up to the next, past a third": {
			loss{terms: ones(1), wiped: 3, savedTails: []memory{{[]uint64{1, 1, 1, 3}, 3}, {[]uint64{1, 2}, 0}, {ones(3), 1}}}, []uint64{1, 1, 1, 3}},
		"up to a gap": {loss{terms: ones(1), wiped: 2, savedTails: []memory{{ones(6), 5}, {ones(3), 1}}}, ones(3)},
		"across a gap, from a log that is behind": {
			loss{terms: ones(1), extra: ones(2), wiped: 1, savedTails: []memory{{ones(5), 3}}, then: (*wal.Log).Lose}, ones(5)},
		"but not a shorter log":   {loss{terms: ones(2), extra: ones(2), wiped: 3, savedTails: []memory{{ones(3), 0}}}, ones(4)},
		"nor what was given up":   {loss{terms: ones(2), wiped: 3, savedTails: []memory{{[]uint64{1, 5}, 0}}, erasAgo: 1}, ones(2)},
		"nor what follows a hole": {loss{terms: ones(2), wiped: 3, savedTails: []memory{{ones(5), 3}}}, ones(2)},
	} {
		t.Run(name, func(t *testing.T) { c.stage(t).goesOnFrom(c.want) })
	}
}

// Bugs V10 and V20. Someone takes one of the new records after the inspection, so the copy does not get to that one.
func TestAnAcceptanceThatIsRepeatedKeepsWhatSavedTailsHold(t *testing.T) {
	for name, then := range map[string]func(*wal.Log){"intact": nil, "behind": (*wal.Log).Lose} {
		for _, taken := range []group.Node{1, 4, 5} {
			t.Run(name, func(t *testing.T) {
				b := loss{terms: ones(1), extra: ones(1), wiped: 3, savedTails: []memory{{ones(4), 2}}, then: then}.stage(t)
				b.choose(b)
				b.succeedInTwoTries(taken).rejoinsWith(ones(4))
			})
		}
	}
}

// busyShards count the bytes of the reads of whole records that are under way. Each takes a while, and no record is short.
type busyShards struct {
	store.Shards
	under [5]atomic.Int32
}

func (s *busyShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	if q.Last || q.To != nil {
		s.Shards.Read(shard, q, done)
		return
	}
	size := int32(store.MaxBatch)
	if q.Prefix > 0 && q.MaxBytes > 0 {
		size = int32(q.Prefix + q.MaxBytes)
	}
	tooMany := s.under[shard].Add(size) > 32<<20 // a shard hangs up on a caller that leaves so much unread
	s.Shards.Read(shard, q, func(p store.Page, err error) {
		if size < store.MaxBatch {
			p.Items, p.More = nil, true
		}
		time.AfterFunc(100*time.Millisecond, func() {
			if s.under[shard].Add(-size); tooMany {
				err = io.EOF
			}
			done(p, err)
		})
	})
}

// Bug V21.
func TestTheLossOfManyLongLogsIsAccepted(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	b := loss{terms: ones(2), wiped: 3, savedTails: []memory{{ones(4), 2}}}.stage(t)
	shards := &busyShards{Shards: b.shards}
	losses, _ := Survey(t.Context(), shards, slices.Repeat([]group.Group{b.group}, 50)...)
	for _, inv := range losses {
		if best, _ := inv.Best(); best.Last != 4 || inv.Count(Unreachable) > 0 {
			t.Fatalf("the best log ends at %d, and %d records are unreachable", best.Last, inv.Count(Unreachable))
		}
	}

	choices, _ := Choose(t.Context(), shards, slices.Repeat([]Succession{{Ended: b.group, From: b.group}}, 50)...)
	var successors []Inventory
	for i, choice := range choices {
		if choice.Err != nil {
			t.Fatal("no log is chosen:", choice.Err)
		}
		next := b
		next.group.ID += group.ID(i + 1)
		inv := next.inspect()
		inv.From, inv.Source = b.group, choice.Source
		successors = append(successors, inv)
	}
	if errs, _ := Create(t.Context(), shards, successors...); cmp.Or(errs...) != nil {
		t.Error("a log is not copied:", cmp.Or(errs...))
	}
}
