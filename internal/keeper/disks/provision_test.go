package disks

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A listing is the catalog's state machine, run in place. It is its own group client and its own Tx.
type listing struct {
	state.Tx
	mu      sync.Mutex
	cluster string
	now     int64
	index   uint64
	scope   string
	values  map[string][]byte
}

func (l *listing) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	machine := catalog.Machine{Carried: state.Program{{Name: "m", Oldest: 1, Newest: 1}}}
	run := machine.Query
	if r.Verb == mail.Write {
		run = machine.Apply
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.values == nil {
		return state.Outcome{}, errors.New("the catalog has stopped")
	}
	l.scope = r.Scope
	o := state.Outcome{Status: state.Decided, Index: l.index, Answer: run(l, r.Body)}
	if r.Verb == mail.Write {
		o.At = l.now
	}
	return o, nil
}

func (l *listing) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values = nil
}

func (l *listing) Scope() string                 { return l.scope }
func (l *listing) Get(key string) ([]byte, bool) { v, ok := l.values[key]; return v, ok }
func (l *listing) Put(key string, v []byte)      { l.values[key] = v }

func (l *listing) Delete(key string) { delete(l.values, key) }
func (l *listing) Now() int64        { return l.now }
func (l *listing) Version() int      { return int(group.CatalogOf(l.cluster).Version) }

func (l *listing) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(l.values)) {
			if key >= from && !yield(key, l.values[key]) {
				return
			}
		}
	}
}

// A birth is a catalog with one pending group, and the disks for that.
type birth struct {
	*testing.T
	listing *listing
	client  *catalog.Client
	shards  store.Shards
	pending []group.Group
}

func newBirth(t *testing.T) birth {
	b := birth{T: t, listing: &listing{values: map[string][]byte{}}, shards: memstore.NewShards(5)}
	b.client = catalog.NewClient(b.listing, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}})
	b.check(b.client.Create(t.Context(), "", []string{"route"}, 5))
	b.check(b.client.Refresh(t.Context()))
	b.pending = b.client.Known(catalog.Pending)
	return b
}

func (b birth) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b birth) inspect(g group.Group) records.Inventory {
	inventories, err := records.Inspect(b.Context(), b.shards, g)
	b.check(err)
	return inventories[0]
}

// provision does the keeper's job for the pending groups, and returns the last as the catalog then has it.
func (b birth) provision() (group.Group, error) {
	b.check(b.client.Refresh(b.Context()))
	pending := withFloors(b.Context(), b.client, b.shards, 0, b.client.Known(catalog.Pending))
	_, err := provide(b.Context(), b.client, b.shards, pending)
	return b.entry(pending[len(pending)-1].Name).Group, err
}

func (b birth) entry(name string) catalog.Entry {
	b.check(b.client.Refresh(b.Context()))
	e, _ := b.client.Entry(name)
	return e
}

// A catalog has forgotten a group, and gives its name, number and shards to another.
func TestANewGroupSharesNoRecordWithAForgottenOne(t *testing.T) {
	forgotten, b := newBirth(t), newBirth(t)
	b.shards = forgotten.shards
	_, err := provide(t.Context(), forgotten.client, b.shards, forgotten.pending)
	b.check(err)
	if n := b.inspect(b.pending[0]).Count(records.Empty); n != 5 {
		t.Errorf("only %d of the new group's records are empty", n)
	}
}

// While this keeper was held up, another created the group, and its records were lost.
func TestAGroupThatIsNoLongerPendingIsNotCreated(t *testing.T) {
	b := newBirth(t)
	b.check(catalog.NewClient(b.listing, catalog.Config{}).Advance(t.Context(), catalog.Live, b.pending...))
	_, err := provide(t.Context(), b.client, b.shards, b.pending)
	b.check(err)
	if n := b.inspect(b.pending[0]).Count(records.Intact); n > 0 {
		t.Errorf("%d records were born again", n)
	}
}

// The floor is what lifts a group's indexes above those of any that had its name.
func TestAGroupThatMayHaveANamesakeHasAFloor(t *testing.T) {
	for past, want := range map[string]bool{"none": false, "it was deleted": true, "the catalog went back": true} {
		b := newBirth(t)
		switch past {
		case "it was deleted":
			b.check(b.client.Advance(t.Context(), catalog.Erased, b.pending...))
			b.check(b.client.Create(t.Context(), "", []string{"route"}, 5))
		case "the catalog went back":
			b.listing.index = state.Floor(1_800_000_000_000)
		}
		g, err := b.provision()
		b.check(err)
		if state.HasLeapt(g.Floor) != want {
			t.Errorf("%s: the group begins at index %d", past, g.Floor)
		}
	}
}

// The first life was dated by a clock that was a year ahead. The one between was deleted before it had any record.
func TestALifeIsDatedAfterThoseThatWereErased(t *testing.T) {
	b := newBirth(t)
	first, shards := b.pending[0], b.shards.(memstore.Shards)
	given := state.Floor(b.createAYearAhead(first)) + aMonthOfIndexes

	for range 2 {
		g := b.client.Known(catalog.Pending)[0]
		b.check(b.client.Advance(t.Context(), catalog.Deleting, g))
		b.check(erase(t.Context(), b.client, shards, g))
		b.check(erase(t.Context(), b.client, shards, g)) // as another keeper may
		b.check(b.client.Create(t.Context(), "", []string{g.Name}, 5))
		b.check(b.client.Refresh(t.Context()))
	}
	next, err := b.provision()
	b.check(err)
	if floor := next.Floor; floor <= given {
		t.Errorf("it begins at index %d, and %d has been given out", floor, given)
	}
}

// Bug Y1. Five shards of eight are up, which is enough for a new name.
func TestAUsedNameIsCreatedWhileItsOldShardsAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, shards := newBirth(t), memstore.NewShards(8)
		b.shards = shards
		b.client = catalog.NewClient(b.listing, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e", "f", "g", "h"}, Shards: shards})
		first := b.pending[0]
		_, err := provide(t.Context(), b.client, b.shards, b.pending)
		b.check(err)
		b.check(b.client.Advance(t.Context(), catalog.Deleting, first))
		b.check(erase(t.Context(), b.client, shards, first))
		for _, shard := range first.Shards[2:] {
			shards[shard].Store(nil)
		}

		create := func(name string) error {
			b.check(b.client.Create(t.Context(), "", []string{name}, 5))
			_, err := b.provision()
			return err
		}
		b.check(create("new"))
		b.check(create(first.Name))
	})
}

// newWideBirth is newBirth with ten shards, of which the pending group has the first five.
func newWideBirth(t *testing.T) (birth, memstore.Shards) {
	b, shards := newBirth(t), memstore.NewShards(10)
	b.shards = shards
	b.client = catalog.NewClient(b.listing, catalog.Config{ShardHosts: strings.Split("abcdefghij", ""), Shards: shards})
	return b, shards
}

// createAgain makes the next life of a group's name, with all of that group's shards down.
func (b birth) createAgain(first group.Group) (group.Group, error) {
	for _, shard := range first.Shards {
		b.shards.(memstore.Shards)[shard].Store(nil)
	}
	b.check(b.client.Create(b.Context(), "", []string{first.Name}, 5))
	return b.provision()
}

// Bug Y1. Two of the three records that are erased had been lost, so only the third had the date.
func TestALifeIsDatedAfterOneWhoseShardsAreAllDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, shards := newWideBirth(t)
		first := b.pending[0]
		date := b.createAYearAhead(first)
		b.check(b.client.Advance(t.Context(), catalog.Deleting, first))
		b.check(b.client.Refresh(t.Context()))
		third := shards[first.Shard(3)].Load()
		for _, shard := range first.Shards {
			shards[shard].Store(nil)
		}
		shards[first.Shard(1)].Store(memstore.New())
		shards[first.Shard(2)].Store(memstore.New())
		erase(t.Context(), b.client, shards, first)
		shards[first.Shard(3)].Store(third)
		erase(t.Context(), b.client, shards, first)

		next, err := b.createAgain(first)
		b.check(err)
		if next.Floor <= state.Floor(date) {
			t.Errorf("it begins at index %d, and the one before at %d", next.Floor, state.Floor(date))
		}
	})
}

// Bug Y1, for a stored deletion whose entry has no floor.
func TestANameThatAnOlderProgramDeletedIsCreatedWhileItsOldShardsAreDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, _ := newWideBirth(t)
		b.check(b.client.Advance(t.Context(), catalog.Erased, b.pending...))
		if next, err := b.createAgain(b.pending[0]); err != nil || !state.HasLeapt(next.Floor) {
			t.Errorf("it begins at index %d: %v", next.Floor, err)
		}
	})
}

func TestALifeIsDatedAfterOneThatLeftItsDateInItsRecords(t *testing.T) {
	b := newBirth(t)
	date := b.createAYearAhead(b.pending[0])
	b.check(b.client.Advance(t.Context(), catalog.Erased, b.pending...))
	b.check(b.client.Create(t.Context(), "", []string{"route"}, 5))
	if next, err := b.provision(); err != nil || next.Floor <= state.Floor(date) {
		t.Errorf("it begins at index %d: %v", next.Floor, err)
	}
}

// noCopies takes no write to the copies on the shards below a number.
type noCopies struct {
	store.Shards
	below int
}

func (s noCopies) Write(shard int, claim store.Claim, b store.Batch, done func(error)) {
	if claim.Partition == catalog.CopyPartition && shard < s.below {
		go done(errors.New("no copy is taken"))
		return
	}
	s.Shards.Write(shard, claim, b, done)
}

func TestAGroupGoesLiveOnlyOnceMostOfItsShardsListIt(t *testing.T) {
	b := newBirth(t)
	shards := b.shards
	for _, without := range []int{3, 2} {
		b.shards = noCopies{shards, without}
		_, err := b.provision()
		if live := b.entry("route").Stage == catalog.Live; live != (without == 2) {
			t.Fatalf("without %d copies, live is %v: %v", without, live, err)
		}
	}
}
