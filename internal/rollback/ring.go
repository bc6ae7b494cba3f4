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
type Entry struct {
	Row
	After []Row
}

// A Ring numbers the transactions of a database, which commit in any order. Each stores its step in a row of its own, so
// none waits for another's lock. A step is ready once every one up to it is stored. One that has failed is made up for in Base.
// It is not safe for concurrent use.
type Ring struct {
	begun, ended Step // the last
	settled      Step // every one up to it has ended,
	hole         Step // and this is the last of those that has failed, or zero once that is made up for
	ready        Step
	floor        Step // no database without the run's first step is taken to have more
	outcomes     [RingSize]outcome
	latest       []Row // that are stored, and are not known to have been committed before another that is
}

type outcome byte

const (
	underWay outcome = iota
	stored
	failed
)

// NewRing returns that of a database which has some rows. It leaps past any step that an earlier process may yet store.
func NewRing(rows *Rows) *Ring {
	highest := slices.Max(rows[:])
	first := max(highest, First) + RingSize + 1
	latest := []Row{{slices.Index(rows[:], highest), highest}}
	return &Ring{begun: first, ended: first, settled: first, hole: first, ready: rows.Step(), floor: first - 1, latest: latest}
}

// Begun, Ended and Ready return the last step that is so.
func (r *Ring) Begun() Step { return r.begun }
func (r *Ring) Ended() Step { return r.ended }
func (r *Ring) Ready() Step { return r.ready }

// Begin numbers a transaction, unless too many wait for an earlier one.
func (r *Ring) Begin() (e Entry, ok bool) {
	//guard:ring-begins-no-step-whose-row-is-still-needed false
	if r.begun >= max(r.ready, r.floor)+RingSize {
		return e, false
	}
	r.begun++
	r.outcomes[r.begun%RingSize] = underWay
	return Entry{Row{int(r.begun % RingSize), r.begun}, r.latest}, true
}

// Fill returns what makes up for the steps that have failed, if any has.
func (r *Ring) Fill() (e Entry, ok bool) {
	//guard:base-covers-only-transactions-that-have-ended r.settled => r.begun
	return Entry{Row{Base, r.settled}, r.latest}, r.hole != 0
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
		if r.ready = max(r.ready, e.Step); r.hole <= e.Step {
			r.hole = 0
		}
	}
	for r.settled < r.begun && r.outcomes[(r.settled+1)%RingSize] != underWay {
		//guard:step-that-has-failed-is-not-ready == failed => == underWay
		if r.settled++; r.outcomes[r.settled%RingSize] == failed {
			r.hole = r.settled
		}
	}
	if r.hole == 0 {
		r.ready = r.settled
	}
}
