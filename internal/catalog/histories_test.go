package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/keeper/provision"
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

func (f *fork) createRecords(shards memstore.Shards, groups ...group.Group) {
	inventories, err := provision.Inspect(f.Context(), shards, groups...)
	check(f.T, err)
	_, err = provision.Create(f.Context(), shards, inventories...)
	check(f.T, err)
}

// remembersAnother gives the disks groups with records, and returns a keeper that remembers others in their place.
func (f *fork) remembersAnother(names ...string) (keeper *Client, onDisk, remembered []group.Group) {
	c := f.client(f.shards)
	onDisk = establish(f.T, c, []string{"a", "b"})
	f.createRecords(f.shards, onDisk...)
	save(f.T, c)
	f.giveUp(func(*Client) {
		f.lose()
		remembered = establish(f.T, f.client(f.stray), names)
		keeper = f.client(f.shards)
		keeper.cfg.HaveRecords = provision.HaveRecords
	})
	return keeper, onDisk, remembered
}

// Bug Z48. The acceptance knew of no other history, and has ended as soon as the catalog served.
func TestAKeepersMemoryDisplacesNoGroupThatIsOnTheDisks(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a", "b"}, {"b", "a"}, {"x", "y"}, {"x", "y", "a"}} {
		for _, log := range []string{"whole", "lost", "with a deletion that no copy has"} {
			t.Run(fmt.Sprint(names, log), func(t *testing.T) {
				f := newFork(t)
				keeper, want, _ := f.remembersAnother(names...)
				var deleted group.Group
				switch log {
				case "lost":
					f.lose()
				case "with a deletion that no copy has":
					f.now -= 1500 // between the two histories
					check(t, f.client(f.shards).Advance(t.Context(), Erased, want[1]))
					f.now += 1500
					want, deleted = want[:1], want[1]
				}
				check(t, keeper.Reinstate(t.Context()))
				check(t, keeper.Settle(t.Context(), f.date))
				save(t, keeper)
				for _, got := range [][]group.Group{keeper.Known(Live), listing(t, f.direct, Live), f.keeperStarts().Known(Live)} {
					// What has a deleted group's number displaces nothing that is live: see Z31.
					got = slices.DeleteFunc(got, func(g group.Group) bool { return g.Number == deleted.Number && g.ID != deleted.ID })
					if !reflect.DeepEqual(got, want) {
						t.Errorf("the groups are %v, and not %v", got, want)
					}
				}
			})
		}
	}
}

func TestAKeeperForgetsNoGroupThatMayHaveARecord(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	keeper, _, want := f.remembersAnother("a", "b")
	f.createRecords(f.shards, want...)
	shard := want[0].Shard(1)
	disk := f.shards[shard].Swap(nil)
	if err := keeper.Reinstate(t.Context()); err == nil || keeper.Stage(want[0]) != Live {
		t.Errorf("it is decided without a shard: %v", err)
	}
	f.shards[shard].Store(disk)
	check(t, keeper.Reinstate(t.Context()))
	if got := listing(t, f.direct, Live); got[0].ID != want[0].ID {
		t.Errorf("the groups are %v, and not %v", got, want)
	}
}

// Bug Z49. The catalog serves the newer history throughout, so there is no loss to accept.
func TestRealDisksThatReturnOneAtATimeKeepTheirGroupListed(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	keeper, sold, _ := f.remembersAnother("a", "b")
	f.lose()
	check(t, f.client(f.stray).Reinstate(t.Context()))
	for shard := range f.shards {
		f.stray[shard].Store(f.shards[shard].Load())
		check(t, NewCopies(f.stray).Save(t.Context(), keeper.Entries()))
	}
	displaced, _, err := keeper.Displaced(t.Context())
	check(t, err)
	if keeper.Stage(sold[0]) != Live && len(displaced) == 0 {
		err = fmt.Errorf("nothing names the records of %v", sold[0])
	}
	knownissue.Expect(t, "Z49", "nothing names the records", err)
}
