package rollback

// A Tally says which step each answer waits for. It is not safe for concurrent use.
type Tally struct {
	changing int  // calls that may be changing the store
	covers   Step // the step that follows every change which has ended
	bidding  int  // those of the calls that are bids
	fences   Step // the step that follows every bid which has ended
	wanted   Step // the last that an answer waits for

	taken, cleared Step
	numbered       func() Numbered // nil unless the store numbers its own commits
}

// NewTally returns the tally of a disk that is at a step, and may have later writes which no witness has heard of.
func NewTally(at Step) *Tally {
	//guard:first-read-waits-for-writes-of-last-run covers: at + 1 => covers: 0
	return &Tally{taken: at, covers: at + 1, fences: at + 1}
}

// Numbered says how far a store has come that writes each step in the commit which it numbers.
type Numbered struct {
	Begun Step // no call can have seen a later commit
	Ended Step // nor has any returned that made one
	// Exact says that a commit has ended when its call has.
	Exact bool
}

// Follow is told that the store does so. It then needs no step to be taken, but for a run's first.
func (t *Tally) Follow(numbered func() Numbered) { t.numbered = numbered }

// IsExact reports whether each change that a call can see is under way, or has been told to End.
func (t *Tally) IsExact() bool { return t.numbered != nil && t.numbered().Exact }

// cover returns a step that follows every change which has ended, or else all that a call can have seen.
func (t *Tally) cover(ended bool) Step {
	if t.numbered != nil {
		n := t.numbered()
		if t.taken = max(t.taken, n.Begun); ended {
			return max(n.Ended, t.covers)
		}
		//guard:read-waits-for-transaction-that-has-begun n.Begun => n.Ended
		return max(n.Begun, t.covers)
	}
	// A step that is already on its way may have reached the disk first.
	//guard:write-waits-for-step-that-is-taken-after-it t.taken + 1 => t.taken
	return t.taken + 1
}

// Begin is told of a call that may change the store, before the store is.
func (t *Tally) Begin() { t.changing++ }

// End is told that such a call has returned, and whether it can have changed anything. It returns the step for its answer.
func (t *Tally) End(changed bool) Step {
	if t.changing--; changed {
		t.covers = t.cover(true)
	}
	if t.numbered == nil || t.bidding > 0 {
		return t.Read()
	}
	// Its verdict shows no other change but a bid.
	t.wanted = max(t.wanted, t.covers)
	return t.covers
}

// Read is told that any other call has returned, and returns the step for its answer.
// That may show a write whose own answer is still held, or which the store has yet to confirm.
func (t *Tally) Read() Step {
	s := t.covers
	//guard:read-waits-for-write-that-it-may-have-seen false
	if t.changing > 0 || t.numbered != nil {
		s = t.cover(false)
	}
	t.wanted = max(t.wanted, s)
	return s
}

// BeginBid is Begin for a call that may raise a partition's counter.
func (t *Tally) BeginBid() { t.bidding++; t.Begin() }

// EndBid is End for such a call.
func (t *Tally) EndBid(changed bool) Step {
	s := t.End(changed)
	if t.bidding--; changed {
		t.fences = s
	}
	return s
}

// ReadCounter is Read for a call that shows only a counter. So a probe is not held up by others' writes.
func (t *Tally) ReadCounter() Step {
	//guard:counter-waits-for-bid-that-it-may-have-seen false
	if t.bidding > 0 {
		return t.Read()
	}
	t.wanted = max(t.wanted, t.fences)
	return t.fences
}

// IsDue reports whether an answer waits for a step that has not been taken.
func (t *Tally) IsDue() bool {
	if t.numbered != nil {
		t.taken = max(t.taken, t.numbered().Begun)
	}
	return t.wanted > t.taken
}

// Take returns the next step, which the caller is to store now. Steps may overlap, if the store keeps the highest.
func (t *Tally) Take() Step {
	t.taken++
	return t.taken
}

// Failed is told that the disk may lack a step, unless that is zero. A later one will do in its place.
func (t *Tally) Failed(s Step) {
	if s != 0 {
		t.wanted = max(t.wanted, s+1)
	}
}

// Next returns a step that the store has yet to take, and has it taken.
func (t *Tally) Next() Step {
	t.IsDue()
	t.wanted = max(t.wanted, t.taken+1)
	return t.taken + 1
}

// Wanted returns the last step that an answer waits for.
func (t *Tally) Wanted() Step { return t.wanted }

// Clear is told that a step has been saved.
func (t *Tally) Clear(s Step) { t.cleared = max(t.cleared, s) }

// IsClear reports whether the answers that wait for a step may leave.
func (t *Tally) IsClear(s Step) bool { return s <= t.cleared }

// Awaited returns the first step that is not clear, or zero if no answer waits.
func (t *Tally) Awaited() Step {
	if t.IsClear(t.wanted) {
		return 0
	}
	return t.cleared + 1
}
