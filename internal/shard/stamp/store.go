package stamp

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Partition holds the stamp of an outside store. No group can have its name.
const Partition = "$stamp"

var (
	key      = []byte("stamp")
	firstKey = []byte("first") // of the store's first stamp, once that has been replaced
)

// A Reading is what was found in a store.
type Reading struct {
	Stamp
	Boot        store.Boot // under which it was found
	incarnation store.Incarnation
}

// Read returns the stamp of a store, and changes nothing.
func Read(ctx context.Context, st store.Store) (Reading, error) {
	r, err := read(ctx, st, key)
	if err != nil || r.Stamp != (Stamp{}) {
		return r, err
	}
	used, err := hasCatalog(ctx, st)
	if err != nil || !used {
		return r, err
	}
	// The store may have been stamped, and then used, since the first look.
	r, err = read(ctx, st, key)
	if err == nil && r.Stamp == (Stamp{}) {
		err = ErrOlder
	}
	return r, err
}

// First returns the first stamp that a store had. A store and all its copies share that,
// whichever clusters they have been restored into.
func First(ctx context.Context, st store.Store) (Stamp, error) {
	now, err := read(ctx, st, key)
	if err != nil {
		return Stamp{}, err
	}
	first, err := read(ctx, st, firstKey)
	return cmp.Or(first.Stamp, now.Stamp), err
}

func read(ctx context.Context, st store.Store, key []byte) (Reading, error) {
	page, err := st.Read(ctx, store.Key(Partition, key))
	r := Reading{Boot: page.Boot, incarnation: page.Incarnation}
	if err == nil && len(page.Items) > 0 {
		r.Stamp, err = decode(page.Items[0].Value)
	}
	return r, err
}

// hasCatalog reports whether the store has ever held a copy of the catalog, or one of its records.
// That is the first thing to happen in every cluster.
func hasCatalog(ctx context.Context, st store.Store) (bool, error) {
	partitions := []string{"$groups"} // catalog.CopyPartition
	for _, n := range group.Catalog.Nodes() {
		partitions = append(partitions, group.Catalog.Partition(n))
	}
	for _, p := range partitions {
		page, err := st.Read(ctx, store.Query{Partition: p, Last: true, KeysOnly: true})
		if err != nil || page.Incarnation > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Apply stamps a store that [Stamp.Admit] admits, and refuses any other. It returns the boot under
// which the store had this stamp. Of any number of rivals, one stamps the store and the others find its stamp.
func (s Stamp) Apply(ctx context.Context, st store.Store, replaces ...Stamp) (store.Boot, error) {
	for {
		found, err := Read(ctx, st)
		if err != nil {
			return 0, err
		}
		if err := s.Admit(found.Stamp, replaces...); err != nil || found.Stamp == s {
			return found.Boot, err
		}
		err = s.write(ctx, st, found)
		switch {
		case errors.Is(err, store.ErrFenced), errors.Is(err, store.ErrRestarted):
			time.Sleep(rand.N(100 * time.Millisecond)) // so that a rival can finish
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil: // the store has given up on one call
		case err != nil:
			return 0, err
		}
	}
}

// write stamps the store unless its stamp has changed since a reading. It claims before
// it looks, so a rival's write has either landed and is seen, or never will.
func (s Stamp) write(ctx context.Context, st store.Store, was Reading) error {
	claim, err := st.Claim(ctx, store.Bid{Partition: Partition, Incarnation: was.incarnation + 1, Token: rand.Uint64()})
	if err != nil {
		return err
	}
	found, err := read(ctx, st, key)
	//guard:stamp-is-looked-for-again-after-claim found.Stamp != was.Stamp => false
	if err != nil || found.Stamp != was.Stamp {
		return err
	}
	puts := []store.Item{{Key: key, Value: s.encodeTwice()}}
	if was.Stamp != (Stamp{}) {
		first, err := First(ctx, st)
		if err != nil {
			return err
		}
		puts = append(puts, store.Item{Key: firstKey, Value: first.encodeTwice()})
	}
	return st.Write(ctx, claim, store.Batch{Puts: puts})
}
