package rsm

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A digest sums up the outcomes and the writes of an entry's commands. It guards
// against mistakes, not against an adversary. It is part of the log's format.
//
// The writes count as well as the answers, because a wrong write behind a right
// answer would change the answers of later reads, and of nothing in the log.
type digest uint64

// add folds x in, so that the order matters (one round of XXH64).
func (d *digest) add(x uint64) {
	*d = digest(bits.RotateLeft64(uint64(*d)+x*0xc2b2ae3d27d4eb4f, 31) * 0x9e3779b185ebca87)
}

func (d *digest) addOutcome(o state.Outcome) {
	d.add(uint64(o.Status))
	d.add(o.Index)
	d.add(uint64(o.At))
	d.add(xxhash.Sum64(o.Answer))
	d.add(o.Quote)
}

// addWrites does not depend on the order in which the keys were written, since the
// state does not.
func (d *digest) addWrites(txn *lsm.Txn, retiring, keeping bool) {
	var sum uint64
	for key, value := range txn.Writes() {
		row := digest(xxhash.Sum64(key))
		if value != nil {
			row.add(xxhash.Sum64(value))
		}
		sum += uint64(row)
	}
	txn.Cuts(func(from, to string) {
		d.add(xxhash.Sum64String(from))
		d.add(xxhash.Sum64String(to))
	})
	if retiring {
		sum++
	}
	if keeping {
		sum += 2
	}
	d.add(sum)
}
