package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A journeyRow is a journey as its home stores it. Its customer and details have a row of their own, which is written once.
type journeyRow struct {
	Journey
	lines    []line // one for each leg
	since    int64  // when its ExpiresAt was set
	revision int64  // that the booking had which it replaces
	calls    []call // whose messages have yet to be answered
	hold     Optional[Verdict]

	was    Journey // as it was loaded, but for its legs
	broken bool    // likewise
	stored []byte  // the row then, which begins with
	shown  int     // so many bytes that a read shows
}

// A line is what a home knows of a leg that no read shows.
type line struct {
	keep  int    // the number that it has in the journey that this replaces, or 0
	count int    // the seats that it asks for, until it has said which they are
	first string // see Order.First
	turn  uint64

	routeID uint64 // from its first reply, if fixed. Any other route of its name is a stranger
	fixed   bool
	passed  bool // a change has kept it, and decides for it now
	foreign bool // it was to be kept, but was no longer the old journey's. Only a setback does that
	wasSold bool
	wasHeld bool // it had confirmed its hold in the era of its last message
	doomed  bool // its sailing is cancelled, and a timer has yet to make it lost

	sent      State  // in its last message
	era       uint64 // in which that was sent
	number    uint64 // the reply to any other message is out of date
	confirmed bool   // it has answered for the state that was sent
}

// noRoute is the ID of a leg's route, if its name had none.
const noRoute = 1<<64 - 1

// A call is a client's, on its way to a verdict.
type call struct {
	op   Op
	key  string
	left int // replies
	late bool
	Verdict
}

// ends returns when an open journey does expire.
func (j *journeyRow) ends(tx mayfly.Tx) int64 { return tx.DeadlineSince(j.since, j.ExpiresAt) }

// present returns the journey's state at logged time. Its timer may have yet to store that.
func (j *journeyRow) present(tx mayfly.Tx) State {
	if j.State.open() && tx.Reached(j.ends(tx)) {
		return Expired
	}
	return j.State
}

// wants returns the state that the journey calls for on a leg, or 0 if it does not decide for that leg.
func (j *journeyRow) wants(leg int) State {
	switch l := &j.lines[leg]; {
	case l.passed || l.foreign || l.keep != 0 && j.State.rank() < Sold.rank():
		return 0
	case j.State == Pending:
		return Held
	}
	return j.State
}

// confirmed reports whether every leg has answered for what the journey calls for.
func (j *journeyRow) confirmed() bool {
	for i, l := range j.lines {
		if want := j.wants(i); want != 0 && (!l.confirmed || l.sent != want) {
			return false
		}
	}
	return true
}

// leg returns the place of a booking among the legs, or -1.
func (j *journeyRow) leg(booking string) int {
	return slices.IndexFunc(j.Legs, func(l Leg) bool { return l.Booking == booking })
}

// These are stored in a line's first byte.
const (
	isFixed = 1 << iota
	isPassed
	isForeign
	wasSold
	isConfirmed
	wasHeld
	isDoomed
)

// encode returns the row, and how much of it a read shows.
func (j *journeyRow) encode() (row []byte, shown int) {
	w := make(codec.Writer, 0, len(j.stored)+256)
	j.Journey.write(&w)
	shown = len(w)
	for _, l := range j.lines {
		w.Byte(flag(l.fixed, isFixed) | flag(l.passed, isPassed) | flag(l.foreign, isForeign) | flag(l.wasSold, wasSold) | flag(l.confirmed, isConfirmed) |
			flag(l.wasHeld, wasHeld) | flag(l.doomed, isDoomed))
		w.Uint(uint64(l.keep))
		w.Uint(uint64(l.count))
		writeUnlessSame(&w, l.first, j.Name)
		w.Uint(l.turn)
		w.Uint(l.routeID)
		w.Byte(byte(l.sent))
		w.Uint(l.era)
		w.Uint(l.number)
	}
	w.Int(j.since)
	w.Int(j.revision)
	if w.Bool(j.hold.Given); j.hold.Given {
		j.hold.Value.write(&w)
	}
	for _, c := range j.calls {
		w.Byte(byte(c.op))
		w.String(c.key)
		w.Uint(uint64(c.left))
		w.Bool(c.late)
		c.Verdict.write(&w)
	}
	return w, shown
}

func decodeJourneyRow(value []byte) *journeyRow {
	r := codec.NewReader(value)
	j := &journeyRow{Journey: readJourney(&r), stored: value}
	j.was, j.broken, j.shown, j.lines = j.Journey, j.Broken(), len(value)-r.Len(), make([]line, len(j.Legs))
	for i := range j.lines {
		is := r.Byte()
		j.lines[i] = line{
			fixed: is&isFixed != 0, passed: is&isPassed != 0, foreign: is&isForeign != 0, wasSold: is&wasSold != 0, confirmed: is&isConfirmed != 0,
			wasHeld: is&wasHeld != 0, doomed: is&isDoomed != 0, keep: readAtMost(&r, MaxLegs), count: readAtMost(&r, MaxHeld), first: readUnlessSame(&r, j.Name), turn: r.Uint(),
			routeID: r.Uint(), sent: readAnyState(&r), era: r.Uint(), number: r.Uint(),
		}
	}
	if j.since, j.revision = r.Int(), r.Int(); r.Bool() {
		j.hold = Optional[Verdict]{readVerdict(&r), true}
	}
	for r.Len() > 0 {
		j.calls = append(j.calls, call{Op(r.Byte()), r.String(), int(r.Uint()), r.Bool(), readVerdict(&r)})
	}
	mustRead(r.Err() == nil)
	return j
}

func putText(tx mayfly.Tx, journey string, c *Command) {
	w := make(codec.Writer, 0, 4+len(c.Customer)+len(c.Details))
	w.String(c.Customer)
	w.String(c.Details)
	tx.Put(textPrefix+journey, w)
}

// getText returns a journey's customer and details. A write cannot have them from the command that was kept.
func getText(tx mayfly.Tx, journey string) (customer, details string, ok bool) {
	value, _ := tx.Get(textPrefix + journey)
	r := codec.NewReader(value)
	customer, details = r.String(), r.String()
	return customer, details, finish(&r) == nil
}

// A tally counts what a sailing has to do with journeys. It has no row until that is something.
type tally struct {
	open, broken int64 // journeys whose home it is
	held         int64 // legs
	legs         int64 // that are held or sold. Once it is cancelled, those whose homes have yet to reply to word of that
}

func loadTally(tx mayfly.Tx) (t tally) {
	if value, ok := tx.Get(tallyKey); ok {
		r := codec.NewReader(value)
		t = tally{r.Int(), r.Int(), r.Int(), r.Int()}
		mustRead(finish(&r) == nil)
	}
	return t
}

// add stores a change to the sailing's tally.
func (by tally) add(tx mayfly.Tx) {
	if by == (tally{}) {
		return
	}
	t, w := loadTally(tx), make(codec.Writer, 0, 12)
	w.Int(t.open + by.open)
	w.Int(t.broken + by.broken)
	w.Int(t.held + by.held)
	w.Int(t.legs + by.legs)
	if tx.Put(tallyKey, w); by.broken != 0 {
		tx.Alarm("broken journeys", int(t.broken+by.broken))
	}
}

// rise returns by how much a count changes when one thing does.
func rise(before, after bool) int64 { return int64(flag(after, 1)) - int64(flag(before, 1)) }
