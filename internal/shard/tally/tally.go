// Package tally is the rule by which a shard answers a write only once its witnesses have saved that it came so far.
//
// After some changes have reached its disk, the shard stores a higher number there: a step. It then tells
// the step to its own machine's data folder and to other machines, and answers when enough have saved it. So a disk
// that lacks a confirmed write also lacks a step which they remember, and a whole disk never does.
//
// A Tally has no clock, goroutine or socket. Whoever drives it chooses when to take a step and whom to
// tell, and can only delay an answer by that.
package tally

// A Step numbers the states of one disk, across its restarts. Zero is none.
type Step uint64

// First is the step of a disk that has stored none.
const First Step = 1

// Lacks reports whether a disk at a step has gone back, given a step that a witness has saved.
func (s Step) Lacks(saved Step) bool {
	//guard:disk-that-lacks-saved-step-is-behind false
	return s != 0 && s < saved
}

// A Panel says who must save a step, besides the shard's own machine: any Need of the Witnesses.
type Panel struct {
	Witnesses []string
	Need      int
}

// A Tally says which step each answer waits for. It is not safe for concurrent use.
type Tally struct {
	changing int  // calls that may be changing the store
	covers   Step // the step that follows every change which has ended
	bidding  int  // those of the calls that are bids
	fences   Step // the step that follows every bid which has ended
	wanted   Step // the last that an answer waits for

	taken, stored, cleared Step
	// committed returns the last step of a store that writes each in the commit that it numbers. It is nil for any other.
	committed func() Step

	panel  *Panel
	atHome Step
	abroad map[string]Step
}

// New returns the tally of a disk that is at a step, and may have later writes which no witness has heard of.
// It clears nothing until it has a panel.
func New(at Step) *Tally {
	//guard:first-read-waits-for-writes-of-last-run covers: at + 1 => covers: 0
	return &Tally{taken: at, covers: at + 1, fences: at + 1, abroad: map[string]Step{}}
}

// Follow is told that the store numbers its own commits. It then needs no step to be taken, but for a run's first.
func (t *Tally) Follow(committed func() Step) { t.committed = committed }

// Follows reports whether it has been.
func (t *Tally) Follows() bool { return t.committed != nil }

// cover returns a step that follows all which the store has done.
func (t *Tally) cover() Step {
	if t.committed != nil {
		t.taken = max(t.taken, t.committed())
		return max(t.taken, t.covers)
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
		t.covers = t.cover()
	}
	return t.Read()
}

// Read is told that any other call has returned, and returns the step for its answer.
// That may show a write whose own answer is still held, or which the store has yet to confirm.
func (t *Tally) Read() Step {
	s := t.covers
	//guard:read-waits-for-write-that-it-may-have-seen false
	if t.changing > 0 {
		s = t.cover()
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
func (t *Tally) IsDue() bool { return t.wanted > t.taken }

// Take returns the next step, which the caller is to store now. Steps may overlap, if the store keeps the highest.
func (t *Tally) Take() Step {
	t.taken++
	return t.taken
}

// Stored is told that the disk has a step.
func (t *Tally) Stored(s Step) { t.taken, t.stored = max(t.taken, s), max(t.stored, s) }

// Failed is told that the disk may lack a step. A later one will do in its place.
func (t *Tally) Failed(s Step) { t.wanted = max(t.wanted, s+1) }

// ToTell returns the step of which witnesses may hear.
func (t *Tally) ToTell() Step {
	//guard:step-is-stored-before-it-is-told t.stored => t.taken
	return t.stored
}

// Seat names the panel. A step that has been cleared stays so.
func (t *Tally) Seat(p Panel) {
	t.panel = &p
	t.settle()
}

// SavedAtHome is told that the shard's own machine has saved a step.
func (t *Tally) SavedAtHome(s Step) {
	t.atHome = max(t.atHome, s)
	t.settle()
}

// Saved is told the highest step that a witness has saved. It reports whether the shard has gone back: it has taken no such step.
func (t *Tally) Saved(witness string, s Step) (behind bool) {
	if t.taken.Lacks(s) {
		return true
	}
	t.abroad[witness] = max(t.abroad[witness], s)
	t.settle()
	return false
}

func (t *Tally) settle() {
	if t.panel == nil {
		return
	}
	t.clear(t.atHome)
	for _, w := range t.panel.Witnesses {
		//guard:step-is-saved-at-home-too min(t.abroad[w], t.atHome) => t.abroad[w]
		t.clear(min(t.abroad[w], t.atHome))
	}
}

// clear clears a step if enough witnesses have saved it.
func (t *Tally) clear(s Step) {
	if s <= t.cleared {
		return
	}
	have := 0
	for _, w := range t.panel.Witnesses {
		if t.abroad[w] >= s {
			have++
		}
	}
	//guard:step-is-saved-by-another-machine have >= t.panel.Need => have >= 0
	if have >= t.panel.Need {
		t.cleared = s
	}
}

// IsClear reports whether the answers that wait for a step may leave.
func (t *Tally) IsClear(s Step) bool { return s <= t.cleared }

// Awaited returns the first step that is not clear, or zero if no answer waits.
func (t *Tally) Awaited() Step {
	if t.IsIdle() {
		return 0
	}
	return t.cleared + 1
}

// IsIdle reports whether every answer may leave.
func (t *Tally) IsIdle() bool { return t.IsClear(t.wanted) }
