package rsm

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The receipts of IDs that expire are one family, in the order of their expiry. So those
// that have expired are one range, which is deleted from time to time.
//
// The same logged time refuses an ID and lets its receipt go. It never runs backwards, and every
// snapshot has the time of its own deletions. So no clock, leader or restore can have a
// state that lacks the receipt and still takes the ID.

const (
	purgeEvery = 5000 // milliseconds of logged time
	// So many receipts are worth an entry and a snapshot, in a group that has gone quiet. It waits for the
	// last of them to expire. If that is far off, it also purges after purgeIdle, and then at doubling intervals.
	purgeCount = 1000
	purgeIdle  = 600_000
)

var expiring = lsm.AppendFamily(nil, expiringFamily, "")

func appendExpiry(key []byte, at int64) []byte {
	return binary.BigEndian.AppendUint64(append(key, expiring...), uint64(at))
}

// expiringKey has a digest for the scope and the ID, so that a retired scope leaves no ID there.
func (t *tx) expiringKey(id string, expires int64) []byte {
	t.archiveBuf = append(t.archive(), id...)
	sum := sha256.Sum256(t.archiveBuf)
	t.archiveBuf = append(appendExpiry(t.archiveBuf[:0], expires), sum[:digestSize]...)
	return t.archiveBuf
}

// farOff returns the refusal of an ID that expires too long after a logged time, if it does.
func farOff(c state.Command, at int64) (o state.Outcome, refused bool) {
	if c.Expires <= at+state.MaxLifetime.Milliseconds() {
		return o, false
	}
	reason := fmt.Appendf(nil, "the ID expires at %d, which is over 31 days after the group's time, %d", c.Expires, at)
	return state.Outcome{Status: state.Failed, At: at, Answer: reason}, true
}

// noteExpiring counts the receipt of the command that was last applied.
func (s *State) noteExpiring(expires int64) {
	e := &s.applied.Expiring
	e.Count, e.Made, e.Until = e.Count+1, s.applied.At, max(e.Until, expires)
}

// purgeDue returns when the receipts call for an entry of their own, or 0.
func (s *State) purgeDue() int64 {
	e := &s.applied.Expiring
	if e.Count < purgeCount {
		return 0
	}
	return min(e.Until, s.applied.At+max(s.applied.At-e.Made, purgeIdle))
}

// purge deletes the receipts that have expired, if it is time. It comes at the end of an entry.
func (s *State) purge() {
	e, at := &s.applied.Expiring, s.applied.At
	if e.Count == 0 || at < min(s.purged+purgeEvery, e.Until) {
		return
	}
	//guard:receipt-stays-until-its-id-expires at+1 => at+purgeEvery
	s.tree.Cut(expiring, appendExpiry(nil, at+1))
	if quiet := at-max(e.Made, s.purged) >= purgeIdle; e.Count >= purgeCount && (quiet || at >= e.Until) {
		s.Cover(s.applied.LogIndex) // only a snapshot frees their room
	}
	if s.purged = at; at >= e.Until {
		*e = lsm.Expiring{}
	}
}
