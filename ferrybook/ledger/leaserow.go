package ledger

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A pool does not bound its holds as the seats do, so their leases cannot lie in the sailing's value. Each hold
// that is not plain has a row, which says what to free and when. The rows are in the order of their ends. Those
// that have ended are not deleted, since one write could not delete them all: the header says where the live ones begin.
//
// A leap of the clock can put a hold off, so that rows end behind a live one. Those are deleted, as many as a write can.
// The rest are spent: a list names them, so that they are not freed again before a later write deletes them.

// mostRuns is how many runs of ended rows one write deletes.
const mostRuns = 1000

// A leaseKey is the place of a lease row.
type leaseKey struct {
	due  int64  // not before the hold's ExpiresAt, and after that of every row that had ended when it was written
	hold uint64 // its index
}

func (b *row) leaseKey() leaseKey { return leaseKey{b.due, HoldIndex(b.Name)} }

func (k leaseKey) less(l leaseKey) bool { return k.due < l.due || k.due == l.due && k.hold < l.hold }

func (k leaseKey) String() string {
	w := append(make(codec.Writer, 0, len(leasePrefix)+16), leasePrefix...)
	w.Fixed(uint64(k.due))
	w.Fixed(k.hold)
	return string(w)
}

func parseLeaseKey(key string) (k leaseKey, ok bool) {
	rest, ok := strings.CutPrefix(key, leasePrefix)
	if !ok || len(rest) != 16 {
		return k, false
	}
	return leaseKey{int64(binary.BigEndian.Uint64([]byte(rest[:8]))), binary.BigEndian.Uint64([]byte(rest[8:]))}, true
}

// A keyRange is the keys from one up to, but not including, another.
type keyRange struct{ from, to string }

// swept is what a sweep has found, and the sailing's next write stores.
type swept struct {
	rows, bytes int        // that it has freed, and read
	ended       []keyRange // runs of rows beyond first that are to be deleted
	relist      bool       // the list of spent rows may have changed
}

// moveLease replaces a booking's lease row. Either state may have none.
func (s *sailing) moveLease(tx mayfly.Tx, before, after *row) {
	if before.leasedByRow() {
		tx.Delete(before.leaseKey().String())
		stopTidying(tx, before)
		s.rows--
	}
	if !after.leasedByRow() {
		return
	}
	//guard:lease-row-comes-after-those-that-have-ended after.ExpiresAt
	after.due = max(after.ExpiresAt, tx.Now()+1) // a leap of the clock may have passed its ExpiresAt
	key := after.leaseKey()
	if s.rows++; s.rows == 1 || key.less(s.first) {
		s.first = key
	}
	w := make(codec.Writer, 0, 32+after.size())
	w.Int(after.since)
	w.Int(after.ExpiresAt)
	writeSeats(&w, after.Seats)
	for _, a := range after.Take {
		w.Byte(byte(s.pool(a.Pool)))
		w.Uint(uint64(a.N))
	}
	if tx.Put(key.String(), w); s.rows > tidyEvery {
		//guard:ended-leases-are-tidied-unasked skip
		tidyAfter(tx, after)
	}
}

// expireRows frees what the holds had whose lease rows have ended by logged time.
func (s *sailing) expireRows(tx mayfly.Tx) (ok bool) {
	if s.header == nil || s.rows == 0 || !tx.Reached(s.first.due) {
		return true
	}
	s.held = slices.Clone(s.held)
	return s.sweep(tx)
}

// sweep takes its sailing by value, which keeps every caller's off the heap. What it changes, they share.
func (s sailing) sweep(tx mayfly.Tx) (ok bool) {
	spent, scope := s.spentHolds(tx), tx.Scope()
	unseen, live, inRun := s.rows+len(spent), false, false
	found, left := &s.swept, []uint64(nil)
	for name, value := range tx.Scan(s.first.String()) {
		key, isLease := parseLeaseKey(name)
		if !isLease {
			break
		}
		if !live {
			s.first = key
		}
		if ok = !tx.Reached(key.due); ok {
			break
		}
		found.bytes += rowBytes(scope, name, value)
		r := codec.NewReader(value)
		_, freed := slices.BinarySearch(spent, key.hold)
		switch since, expiresAt := r.Int(), r.Int(); {
		//guard:unconfirmed-leap-frees-no-pool false
		case !freed && !tx.Reached(tx.DeadlineSince(since, expiresAt)):
			live, inRun = true, false // it is put off
		//guard:spent-lease-is-freed-once !freed => true
		case !freed && !s.free(&r):
			return false
		case !live:
			s.first.hold++
		case inRun:
			found.ended[len(found.ended)-1].to = name + "\x00"
		case len(found.ended) < mostRuns || tx.Version() < 4:
			found.ended, inRun = append(found.ended, keyRange{name, name + "\x00"}), true
		default:
			left = append(left, key.hold)
		}
		if unseen--; unseen == 0 {
			ok = true
			break
		}
	}
	slices.Sort(left)
	s.spent, found.relist = left, s.hasSpent || left != nil
	return ok
}

// storeSweep comes before each write of the header.
func (h *header) storeSweep(tx mayfly.Tx) {
	for _, run := range h.swept.ended {
		//guard:ended-lease-is-freed-once skip
		tx.DeleteRange(run.from, run.to)
	}
	if h.swept.relist {
		h.putSpent(tx)
	}
	h.swept = swept{}
}

// spentHolds returns the indexes of the holds whose rows are spent, in order. They are stored as differences, so that MaxLeases fit in a value.
func (h *header) spentHolds(tx mayfly.Tx) []uint64 {
	if h.hasSpent && h.spent == nil {
		value, _ := tx.Get(spentKey)
		r, hold := codec.NewReader(value), uint64(0)
		for r.Len() > 0 {
			hold += r.Uint()
			h.spent = append(h.spent, hold)
		}
		mustRead(r.Err() == nil && h.spent != nil)
	}
	return h.spent
}

func (h *header) isSpent(tx mayfly.Tx, key leaseKey) bool {
	_, spent := slices.BinarySearch(h.spentHolds(tx), key.hold)
	return spent
}

func (h *header) putSpent(tx mayfly.Tx) {
	if h.hasSpent = len(h.spent) > 0; !h.hasSpent {
		tx.Delete(spentKey)
		return
	}
	var w codec.Writer
	var last uint64
	for _, hold := range h.spent {
		w.Uint(hold - last)
		last = hold
	}
	tx.Put(spentKey, w)
}

// free gives back what the rest of a lease row lists.
func (s *sailing) free(r *codec.Reader) (ok bool) {
	for _, seat := range readSeats(r, nil) {
		if !s.exists(seat) {
			return false
		}
		s.held.unset(seat)
	}
	for r.Len() > 0 {
		i, n := int(r.Byte()), r.Uint()
		if i >= len(s.pools) || n > uint64(s.pools[i].taken) {
			return false
		}
		s.pools[i].taken -= int64(n)
	}
	s.rows--
	s.swept.rows++
	return r.Err() == nil
}
