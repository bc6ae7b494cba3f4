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

// moveLease replaces a booking's lease row. Either state may have none.
func (s *sailing) moveLease(tx mayfly.Tx, before, after *row) {
	if before.leasedByRow() {
		tx.Delete(before.leaseKey().String())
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
	tx.Put(key.String(), w)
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
	unseen, live, inRun := s.rows, false, false
	for name, value := range tx.Scan(s.first.String()) {
		key, ok := parseLeaseKey(name)
		if !ok {
			return false
		}
		if !live {
			s.first = key
		}
		if !tx.Reached(key.due) {
			return true
		}
		r := codec.NewReader(value)
		switch since, expiresAt := r.Int(), r.Int(); {
		//guard:unconfirmed-leap-frees-no-pool false
		case !tx.Reached(tx.DeadlineSince(since, expiresAt)):
			live, inRun = true, false // it is put off
		case !s.free(&r):
			return false
		case inRun:
			s.ended[len(s.ended)-1].to = name + "\x00"
		case live:
			s.ended, inRun = append(s.ended, keyRange{name, name + "\x00"}), true
		default:
			s.first.hold++
		}
		if unseen--; unseen == 0 {
			return true
		}
	}
	return false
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
	return r.Err() == nil
}
