package catalog

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A fork is a catalog whose history is given up for an earlier one. One disk from it turns up later.
type fork struct {
	*testing.T
	*direct
	date   uint64 // of the restore or the accepted loss
	shards memstore.Shards
	stray  memstore.Shards // the disks of the history that is given up
}

func newFork(t *testing.T) *fork {
	f := &fork{T: t, direct: newDirect(), shards: memstore.NewShards(7), stray: memstore.NewShards(7)}
	f.now = 1_800_000_000_000
	return f
}

func (f *fork) client(shards memstore.Shards) *Client {
	c := NewClient(f, Config{ShardHosts: names("host-%d", 7), Shards: shards})
	check(f.T, c.Refresh(f.Context()))
	return c
}

// giveUp plays a history on the stray disks, and then takes the catalog back.
func (f *fork) giveUp(history func(*Client)) {
	restore := f.backUp()
	f.now += 1000
	c := f.client(f.stray)
	history(c)
	save(f.T, c)
	restore()
	f.date = uint64(f.now)
	f.now += 1000
}

// keeperStarts does what the keeper of the catalog does.
func (f *fork) keeperStarts() *Client {
	c := f.client(f.shards)
	check(f.T, c.Reinstate(f.Context()))
	check(f.T, c.Settle(f.Context(), f.date))
	save(f.T, c)
	return c
}

// turnsUp starts a keeper beside one stray disk, and returns an error unless it and the catalog have just some groups.
func (f *fork) turnsUp(want []group.Group) error {
	f.shards[3].Store(f.stray[3].Load())
	for _, got := range [][]group.Group{f.keeperStarts().Known(Live), listing(f.T, f.direct, Live)} {
		if !reflect.DeepEqual(got, want) {
			return fmt.Errorf("the groups are %v, and not %v", got, want)
		}
	}
	return nil
}

// Bugs Z1 and Z30.
func TestADiskFromAHistoryThatWasGivenUpChangesNoGroup(t *testing.T) {
	t.Parallel()
	anew := func(names ...string) func(*fork, *Client, []group.Group) {
		return func(f *fork, _ *Client, _ []group.Group) {
			f.lose()
			establish(f.T, f.client(f.stray), names)
		}
	}
	histories := map[string]func(*fork, *Client, []group.Group){
		"a deletion":                  func(f *fork, c *Client, live []group.Group) { check(f.T, c.Advance(f.Context(), Erased, live[0])) },
		"other IDs":                   anew("a", "b"),
		"other numbers":               anew("b", "a"),
		"other names":                 anew("x", "y"),
		"a deleted group's number":    anew("a", "b", "z"),
		"a number beyond the highest": anew("x", "y", "z", "a"),
	}
	endings := map[string]func(*fork){
		"accepted":  func(f *fork) { check(f.T, f.client(f.shards).Reaffirm(f.Context())) },
		"cut short": func(f *fork) { f.keeperStarts() }, // or restored
	}
	for name, history := range histories {
		for ending, end := range endings {
			t.Run(name+", "+ending, func(t *testing.T) {
				f := newFork(t)
				c := f.client(f.shards)
				groups := establish(t, c, []string{"a", "b", "gone"})
				check(t, c.Advance(t.Context(), Erased, groups[2]))
				save(t, c)
				f.giveUp(func(c *Client) { history(f, c, groups) })
				end(f)
				check(t, f.turnsUp(groups[:2]))
			})
		}
	}
}

// Bug Z31.
func TestADiskFromAHistoryThatWasGivenUpAddsNoGroup(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	groups := establish(t, f.client(f.shards), []string{"a"})
	var added []group.Group
	f.giveUp(func(c *Client) { added = establish(t, c, []string{"b"})[1:] })
	f.keeperStarts()
	knownissue.Expect(t, "Z31", "the groups are", f.turnsUp(groups))

	// The way out.
	check(t, f.client(f.shards).Advance(t.Context(), Erased, added...))
	check(t, f.turnsUp(groups))
}

// The list is about to overwrite the copies, and the silent shard's is the only one that has some group.
func TestNothingIsSettledWithoutEveryCopy(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	groups := establish(t, f.client(f.shards), []string{"a"})
	f.giveUp(func(c *Client) { groups = establish(t, c, []string{"b"}) })
	f.shards[3].Store(nil)
	c := f.client(f.shards)
	if c.Settle(t.Context(), f.date) == nil {
		t.Error("it is settled")
	}
	f.shards[3].Store(f.stray[3].Load())
	save(t, c)
	check(t, c.Settle(t.Context(), f.date))
	if got := listing(t, f.direct, Live); !reflect.DeepEqual(got, groups) {
		t.Errorf("the groups are %v, and not %v", got, groups)
	}

	reads := f.reads
	check(t, c.Settle(t.Context(), f.date))
	if f.reads != reads {
		t.Error("it is settled twice")
	}
}

// Bug Z32.
func TestNobodyIsToldOfADeletionThatIsOverruled(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	groups := establish(t, f.client(f.shards), []string{"a"})
	f.giveUp(func(c *Client) { check(t, c.Advance(t.Context(), Erased, groups...)) })
	f.keeperStarts()
	c := NewClient(f, Config{Shards: f.stray, Deleted: func(group.ID) { t.Error("the group is said to be deleted") }})
	check(t, c.Refresh(t.Context()))
	check(t, c.Recall(t.Context()))
}

// Why Z31 is open. The bytes are those of its test, but this disk is the first of a real route's to be mounted again.
func TestARouteThatOnlyALateDiskListsKeepsItsName(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	establish(t, f.client(f.shards), []string{"a"})
	var sold group.Group
	f.giveUp(func(c *Client) { sold = establish(t, c, []string{"b"})[1] })
	f.keeperStarts()
	f.shards[3].Store(f.stray[3].Load())
	c := f.keeperStarts()
	check(t, c.Create(t.Context(), "", []string{"b"}, 5))
	if got, err := c.Lookup(t.Context(), "b"); got.ID != sold.ID {
		t.Errorf("the route starts afresh as %v, beside the records of %v (%v)", got.ID, sold.ID, err)
	}
}
