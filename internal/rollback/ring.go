package rollback

import "slices"

// RingSize is how many transactions may be begun beyond the last step that is ready.
const RingSize = 128

// A Row is one of a database's counters, with a step. A step goes in the row of its remainder by RingSize, or else in Base.
type Row struct {
	Index int
	Step  Step
}

// Base is the row that stands for every step up to its own.
const Base = RingSize

// Rows are the steps that a database has in them all.
type Rows [RingSize + 1]Step

// Step returns the last up to which the database has every one.
func (r *Rows) Step() Step {
	s := max(r[Base], First, max(slices.Max(r[:]), RingSize)-RingSize)
	//guard:database-is-at-first-step-that-it-lacks r[(s+1)%RingSize] > s => slices.Max(r[:]) > s
	for r[(s+1)%RingSize] > s {
		s++
	}
	return s
}

// An Entry is what one transaction is to store. It must change nothing unless the database has the rows that it comes After.
// It stores its step's Tag too, so the database has that of every mark which can have been told.
type Entry struct {
	Row
	Tag   Tag
	After []Row
}

// A Ring numbers the transactions of a database, which commit in any order. Each stores its step in a row of its own, so
// none waits for another's lock. A step is ready once every one up to it is stored. One that has failed is made up for in Base.
// It is not safe for concurrent use.
type Ring struct {
	begun, ended Step // the last
	settled      Step // every one up to it has ended,
	hole         Step // and this is the last of those that has failed, or zero once that is made up for
	ready        Mark
	floor        Step // no database without the run's first step is taken to have more
	outcomes     [RingSize]outcome
	tags         [RingSize]Tag
	draw         func() Tag
	latest       []Row // that are stored, and are not known to have been committed before another that is
}

type outcome byte

const (
	underWay outcome = iota
	stored
	failed
)

// NewRing returns that of a database which has some rows. It leaps past any step that an earlier process may yet store.
func NewRing(rows *Rows, draw func() Tag) *Ring {
	highest := slices.Max(rows[:])
	first := max(highest, First) + RingSize + 1
	latest := []Row{{slices.Index(rows[:], highest), highest}}
	r := &Ring{begun: first, ended: first, settled: first, hole: first, ready: Mark{Step: rows.Step()}, floor: first - 1, latest: latest, draw: draw}
	r.tags[first%RingSize] = draw()
	return r
}

// Begun, Ended and Ready return the last step that is so.
func (r *Ring) Begun() Step { return r.begun }
func (r *Ring) Ended() Step { return r.ended }
func (r *Ring) Ready() Mark { return r.ready }

// Begin numbers a transaction, unless too many wait for an earlier one.
func (r *Ring) Begin() (e Entry, ok bool) {
	//guard:ring-begins-no-step-whose-row-is-still-needed false
	if r.begun >= max(r.ready.Step, r.floor)+RingSize {
		return e, false
	}
	r.begun++
	i := r.begun % RingSize
	r.outcomes[i], r.tags[i] = underWay, r.draw()
	return Entry{Row{int(i), r.begun}, r.tags[i], r.latest}, true
}

// Fill returns what makes up for the steps that have failed, if any has. It has the tag that its step
// was begun with, since that step's own transaction may yet land.
func (r *Ring) Fill() (e Entry, ok bool) {
	//guard:base-covers-only-transactions-that-have-ended Row{Base, r.settled} => Row{Base, r.begun}
	return Entry{Row{Base, r.settled}, r.tags[r.settled%RingSize], r.latest}, r.hole != 0
}

// End is told whether an entry is surely stored.
func (r *Ring) End(e Entry, isStored bool) {
	if isStored {
		r.latest = append(slices.DeleteFunc(slices.Clone(r.latest), func(row Row) bool { return slices.Contains(e.After, row) }), e.Row)
	}
	switch {
	case e.Index != Base:
		if r.ended, r.outcomes[e.Index] = max(r.ended, e.Step), failed; isStored {
			r.outcomes[e.Index] = stored
		}
	case isStored:
		if e.Step > r.ready.Step {
			r.ready = Mark{e.Step, e.Tag}
		}
		if r.hole <= e.Step {
			r.hole = 0
		}
	}
	for r.settled < r.begun && r.outcomes[(r.settled+1)%RingSize] != underWay {
		//guard:step-that-has-failed-is-not-ready == failed => == underWay
		if r.settled++; r.outcomes[r.settled%RingSize] == failed {
			r.hole = r.settled
		}
	}
	if r.hole == 0 && r.settled > r.ready.Step {
		r.ready = Mark{r.settled, r.tags[r.settled%RingSize]}
	}
}
