package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func randomEntry(rng *rand.Rand, revision Revision) Entry {
	n := group.Number(1 + rng.IntN(3*copyItemSize))
	g := group.Group{ID: group.ID(n), Name: fmt.Sprint("r", n), Number: n, Shards: rng.Perm(6)[:3], Crew: group.Crew(rng.IntN(3)), Machine: "m", Version: 1}
	e := Entry{Group: g, Stage: []Stage{Pending, Live, Live, Live, Deleting, Deleted, Erased}[rng.IntN(7)], Revision: revision}
	switch rng.IntN(8) {
	case 0:
		e.Planned, e.Coming = 1, group.Record{Node: 1, Shard: 7, Born: 1}
	case 1:
		e.Planned, e.Joining, e.Leftovers = 1, 2, []Leftover{{e.ID, group.Record{Node: 2, Shard: 8}}}
	}
	return e
}

// All that a list says without a look at every entry is compared with such a look.
func TestAListAgreesWithItsEntries(t *testing.T) {
	rng, m, want := rand.New(rand.NewPCG(1, 2)), newMerger(), map[group.Number]Entry{}
	inOrder := func(entries map[group.Number]Entry) (all []Entry) {
		for _, n := range slices.Sorted(maps.Keys(entries)) {
			all = append(all, entries[n])
		}
		return all
	}
	same := func(what string, got, want any) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	revision := Revision(0)
	for round := range 40 {
		older, was, changed := m.list(), maps.Clone(want), map[group.Number]Entry{}
		for range []int{200, 1, 3, 0}[round%4] {
			revision++
			e := randomEntry(rng, revision)
			m.merge(e, want[e.Number]) // of which the second is stale
			want[e.Number], changed[e.Number] = e, e
		}
		l, all := m.list(), inOrder(want)
		same("all", slices.Collect(l.All()), all)
		same("the older list", slices.Collect(older.All()), inOrder(was))
		var changes []Entry
		for before, e := range l.Changes(older) {
			same("before a change", before, was[e.Number])
			changes = append(changes, e)
		}
		same("changes", changes, inOrder(changed))
		same("needed", l.Needed(Entry{}), Needed(all))
		same("count", l.Count(Pending, Live), len(Groups(all, Pending, Live)))
		same("groups", l.Groups(Pending, Erased), Groups(all, Pending, Erased))
		same("last", l.last(), all[len(all)-1].Number)
		same("highest", l.highest(), revision)
		same("unsettled", l.Unsettled(), slices.DeleteFunc(slices.Clone(all), func(e Entry) bool {
			return (e.Stage == Live || e.Stage == Erased) && !e.Moving() && e.Leftovers == nil
		}))
		text, err := json.Marshal(l)
		check(t, err)
		sent := new(List)
		check(t, json.Unmarshal(text, sent))
		same("sent", slices.Collect(sent.All()), all)
	}
}

// A meddler is a catalog that is changed before each read.
type meddler struct {
	*direct
	turn   sync.Mutex
	meddle func()
}

func (m *meddler) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.meddle()
	return m.direct.Do(ctx, g, r)
}

func TestALongListIsReadWholeWhileItChanges(t *testing.T) {
	d := newDirect()
	writer := NewClient(d, Config{ShardHosts: names("host-%d", 5)})
	var groups []group.Group
	for i, gap := range []int64{1, 1e10, 5} { // revisions lie in clumps
		d.now += gap
		groups = create(t, writer, names(fmt.Sprint(i, "-%060d"), 3000), 5)
	}
	reader := NewClient(&meddler{direct: d, meddle: func() {
		i := len(groups) * 61 / 100
		check(t, writer.Advance(t.Context(), Live, groups[i]))
		groups = slices.Concat(groups[i+1:], groups[:i])
	}}, Config{})
	check(t, errors.Join(reader.Refresh(t.Context()), writer.Refresh(t.Context())))
	if got := reader.Entries(); len(got) != 9000 || !reflect.DeepEqual(got, writer.Entries()) {
		t.Errorf("it has read %d entries, which are not those of the catalog", len(got))
	}
}

func TestNamesWithOneHashAreToldApart(t *testing.T) {
	seen := map[uint32]string{}
	for i := 0; ; i++ {
		name := fmt.Sprint("r", i)
		hash := uint32(xxhash.Sum64String(name))
		if seen[hash] == "" {
			seen[hash] = name
			continue
		}
		c := NewClient(newDirect(), Config{ShardHosts: names("host-%d", 5)})
		create(t, c, []string{seen[hash]}, 5)
		groups := create(t, c, []string{name}, 5)
		first, _ := c.Cached(seen[hash])
		second, _ := c.Cached(name)
		expectGroups(t, []group.Group{first, second}, groups)
		return
	}
}

func TestNoRouteIsCreatedPastTheLimit(t *testing.T) {
	c := NewClient(newDirect(), Config{ShardHosts: names("host-%d", 5)})
	create(t, c, []string{"a", "b"}, 5)
	if err := c.Create(t.Context(), "", names("r%d", MaxRoutes-1), 5); !errors.Is(err, ErrTooMany) || !errors.Is(err, ErrInvalid) {
		t.Errorf("one route too many: %v", err)
	}
	if groups := create(t, c, []string{"a"}, 5); len(groups) != 2 {
		t.Errorf("after the refusal there are %d routes", len(groups))
	}
}
