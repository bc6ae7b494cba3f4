package stamp

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Partition holds the stamp of an outside store. No group can have its name.
const Partition = "$stamp"

var key = []byte("stamp")

// A Reading is what was found in a store.
type Reading struct {
	Stamp
	Boot        store.Boot // under which it was found
	incarnation store.Incarnation
}

// Read returns the stamp of a store, and changes nothing.
func Read(ctx context.Context, st store.Store) (Reading, error) {
	r, err := read(ctx, st)
	if err != nil || r.Stamp != (Stamp{}) {
		return r, err
	}
	used, err := hasCatalog(ctx, st)
	if err != nil || !used {
		return r, err
	}
	// The store may have been stamped, and then used, since the first look.
	r, err = read(ctx, st)
	if err == nil && r.Stamp == (Stamp{}) {
		err = ErrOlder
	}
	return r, err
}

func read(ctx context.Context, st store.Store) (Reading, error) {
	page, err := st.Read(ctx, store.Key(Partition, key))
	r := Reading{Boot: page.Boot, incarnation: page.Incarnation}
	if err == nil && len(page.Items) > 0 {
		r.Stamp, err = decode(page.Items[0].Value)
	}
	return r, err
}

// hasCatalog reports whether a node of the catalog has ever run on the store.
// That is the first thing to happen in every cluster.
func hasCatalog(ctx context.Context, st store.Store) (bool, error) {
	for _, n := range group.Catalog.Nodes() {
		page, err := st.Read(ctx, store.Query{Partition: group.Catalog.Partition(n), Last: true, KeysOnly: true})
		if err != nil || page.Incarnation > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Apply stamps a store that is empty, and returns an error unless the store then
// has this stamp. It returns the boot under which that was so. Of any number of
// rivals, one stamps the store and the others find its stamp.
func (s Stamp) Apply(ctx context.Context, st store.Store) (store.Boot, error) {
	for {
		found, err := Read(ctx, st)
		if err != nil {
			return 0, err
		}
		if found.Stamp != (Stamp{}) {
			return found.Boot, s.Admit(found.Stamp)
		}
		err = s.write(ctx, st, found.incarnation+1)
		switch {
		case errors.Is(err, store.ErrFenced), errors.Is(err, store.ErrRestarted):
			time.Sleep(rand.N(100 * time.Millisecond)) // so that a rival can finish
		case err != nil:
			return 0, err
		}
	}
}

// write stamps the store unless it has a stamp. It claims before it looks, so a
// rival's write has either landed and is seen, or never will.
func (s Stamp) write(ctx context.Context, st store.Store, incarnation store.Incarnation) error {
	claim, err := st.Claim(ctx, store.Bid{Partition: Partition, Incarnation: incarnation, Token: rand.Uint64()})
	if err != nil {
		return err
	}
	found, err := read(ctx, st)
	//guard:stamp-is-looked-for-again-after-claim found.Stamp != (Stamp{}) => false
	if err != nil || found.Stamp != (Stamp{}) {
		return err
	}
	return st.Write(ctx, claim, store.Batch{Puts: []store.Item{{Key: key, Value: s.encodeTwice()}}})
}
