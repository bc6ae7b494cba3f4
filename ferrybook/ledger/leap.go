package ledger

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/ferrybook/mayfly"
)

// A leap of the clock that nothing confirms puts off the holds from before it, and no later one. So a
// later hold notes when it began, but only while that makes a difference. A note that is missing, or
// is left from an earlier hold of the seat, can only make a hold last longer.

// startKey holds the note of a seat.
func startKey(seat int) string { return seatsKey + strconv.Itoa(seat) }

// fromNow returns the end of a hold that begins now. Tx.Deadline would store a note for each.
func fromNow(tx mayfly.Tx, expiresAt int64) int64 { return tx.DeadlineSince(math.MaxInt64, expiresAt) }

func startMatters(tx mayfly.Tx, expiresAt int64) bool {
	return tx.DeadlineSince(0, expiresAt) != fromNow(tx, expiresAt)
}

// noteStart follows each setting of a plain booking's ExpiresAt. Any other stores its own start.
func noteStart(tx mayfly.Tx, b *Booking) {
	if startMatters(tx, b.ExpiresAt) {
		for _, seat := range b.Seats {
			tx.Put(startKey(seat), binary.AppendVarint(nil, tx.Now()))
		}
	}
}

// holdBegan returns when the plain hold of a seat began, or 0 if that makes no difference.
func holdBegan(tx mayfly.Tx, seat int, expiresAt int64) (since int64) {
	if startMatters(tx, expiresAt) {
		note, _ := tx.Get(startKey(seat))
		since, _ = binary.Varint(note)
	}
	return since
}

// holdEnds returns when the plain hold of a seat does end.
func holdEnds(tx mayfly.Tx, seat int, expiresAt int64) int64 {
	return tx.DeadlineSince(holdBegan(tx, seat, expiresAt), expiresAt)
}
