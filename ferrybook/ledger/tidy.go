package ledger

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly"
)

// Each call walks the lease rows that have ended since its sailing was last stored. Two things keep those few, from version 4 on.
// A write that has freed many stores that, even if it is refused. And a few holds, picked by their names, have a timer
// that does so when they end. See journal/decisions/tidying-expired-holds.md.

// tidyEvery is about how many ended rows a call may have to walk. A sailing with no more live ones sets no timer.
const tidyEvery = 256

// loadToWrite is loadPresent for a write.
func loadToWrite(tx mayfly.Tx) (s sailing, code Code) {
	s, code = loadPresent(tx)
	//guard:long-sweep-is-stored-though-refused false
	if s.header != nil && s.swept.rows >= tidyEvery && tx.Version() >= 4 {
		s.put(tx, &Booking{}, &Booking{})
	}
	return s, code
}

func (b *row) tidies(tx mayfly.Tx) bool {
	return xxhash.Sum64String(b.Name)%tidyEvery == 0 && tx.Version() >= 4
}

func tidyTimer(b *row) string { return "$tidy " + b.Name }

// tidyAfter sets the timer of a held booking, if it is one of those that have one.
func tidyAfter(tx mayfly.Tx, b *row) {
	if b.tidies(tx) {
		tx.SetTimer(tidyTimer(b), b.ends(tx), Command{Op: Tidy, Booking: b.Name}.Encode())
	}
}

func stopTidying(tx mayfly.Tx, b *row) {
	if b.tidies(tx) {
		tx.StopTimer(tidyTimer(b))
	}
}

// tidy carries out a Tidy.
func tidy(tx mayfly.Tx, booking string) {
	s, b, code := loadBoth(tx, booking)
	if mustRead(code != Damaged); code != OK || s.header == nil {
		return
	}
	if s.swept.rows > 0 || s.swept.relist {
		s.put(tx, &Booking{}, &Booking{})
	}
	if b.leasedByRow() { // a leap of the clock has put it off
		tidyAfter(tx, &b)
	}
}
