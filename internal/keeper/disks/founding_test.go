package disks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// unfounded returns a new cluster on the same disks.
func (b birth) unfounded() birth {
	b.listing = &listing{cluster: group.NewClusterID(), now: time.Now().UnixMilli(), values: map[string][]byte{}}
	b.client = catalog.NewClient(b.listing, catalog.Config{Cluster: b.listing.cluster, ShardHosts: []string{"a", "b", "c", "d", "e"}})
	return b
}

func (b birth) found(from string, after uint64) ([]string, error) {
	return Found(b.Context(), b.shards.(memstore.Shards), b.listing, Founding{Cluster: b.listing.cluster, From: from, After: after})
}

// refound founds a new cluster on the same disks, and returns its stopped routes too.
func (b birth) refound() (birth, []string) {
	b = b.unfounded()
	stopped, err := b.found("origin", 0)
	b.check(err)
	return b, stopped
}

func (b birth) saveCopies() {
	s, err := b.client.Snapshot(b.Context())
	b.check(errors.Join(err, catalog.NewCopies(b.shards.(memstore.Shards)).Save(b.Context(), s)))
}

func TestOnlyAnEmptyClusterIsFoundedWithNoCopy(t *testing.T) {
	b := newBirth(t).unfounded()
	if _, err := b.found("origin", 0); !errors.Is(err, catalog.ErrNoCopy) || b.client.Refresh(t.Context()) == nil {
		t.Fatalf("a restore of empty disks is founded: %v", err)
	}
	_, err := b.found("", 0)
	b.check(err)
	b.check(b.client.Create(t.Context(), "", []string{"route"}, 5))
	if g, err := b.provision(); err != nil || g.Floor != 0 {
		t.Errorf("its first route begins at index %d: %v", g.Floor, err)
	}
}

func TestAFoundingReportsTheRoutesThatHaveStopped(t *testing.T) {
	l := newLateKeeper(t)
	for lost := range 3 {
		if _, stopped := l.refound(); len(stopped) > 0 {
			t.Errorf("with %d disks lost, %v have stopped", lost, stopped)
		}
		l.shards[lost].Store(memstore.New())
	}
	if next, stopped := l.refound(); !slices.Equal(stopped, []string{"route"}) || next.entry("route").Stage != catalog.Live {
		t.Errorf("%v have stopped, and the entry is %+v", stopped, next.entry("route"))
	}
}

// The route served before the copies had heard that it was live, and then most of its disks were lost.
func TestAGroupThatHasRunIsNotBornAgainFromALaggingCopy(t *testing.T) {
	b := newBirth(t)
	g, err := b.provision()
	b.check(err)
	b.save(g, 2, "sale", 1, 2, 5)
	for _, shard := range g.Shards[:4] {
		b.shards.(memstore.Shards)[shard].Store(memstore.New())
	}
	next, stopped := b.refound()
	_, err = next.provision()
	b.check(err)
	if len(stopped) != 1 || !b.inspect(g).Stopped() {
		t.Errorf("its loss is covered up: %v have stopped", stopped)
	}
}

// The clock is a year behind each event.
func TestAFoundingIsDatedAfterEarlierEvents(t *testing.T) {
	ahead := uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	for event, prepare := range map[string]func(birth) (after uint64){
		"the backup": func(birth) uint64 { return ahead },
		"a record's leap": func(b birth) uint64 {
			b.createAYearAhead(b.pending[0])
			return 0
		},
		"a change of the list": func(b birth) uint64 {
			b.listing.now = int64(ahead)
			b.check(b.client.Create(t.Context(), "", []string{"other"}, 5))
			b.saveCopies()
			return 0
		},
		"an earlier founding": func(b birth) uint64 {
			b = b.unfounded()
			_, err := b.found("origin", ahead)
			b.check(err)
			return 0
		},
	} {
		b := newLateKeeper(t).birth
		next := b.unfounded()
		_, err := next.found("origin", prepare(b))
		b.check(err)
		if floor := next.entry("route").Floor; floor <= state.Floor(ahead)+aMonthOfIndexes {
			t.Errorf("it begins at index %d, before %s", floor, event)
		}
	}
}

// The founder's card is an old one, and the catalog's records have been made afresh.
func TestAClusterIsFoundedOnce(t *testing.T) {
	b, _ := newLateKeeper(t).refound()
	b.listing.values = map[string][]byte{}
	for _, from := range []string{"origin", ""} {
		if _, err := b.found(from, 0); err != nil || !errors.Is(b.client.Refresh(t.Context()), catalog.ErrUnfounded) {
			t.Errorf("the cluster has a second catalog: %v", err)
		}
	}
}

// Bug Z73. A keeper has read the catalog of a cluster that was founded by mistake, and is paused. The real disks come back,
// as another cluster. Their shards would refuse that keeper, and here they do not even do that.
func TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks(t *testing.T) {
	t.Parallel()
	real, mistake := newLateKeeper(t), newBirth(t)
	mistake.listing.now = time.Now().UnixMilli() - 1000
	_, err := mistake.provision()
	real.check(err)
	next, _ := real.refound()
	mistake.shards = real.shards
	mistake.saveCopies()

	copied, _, err := catalog.NewCopies(real.shards).LoadAll(t.Context(), 0)
	real.check(err)
	if got := catalog.Groups(copied, catalog.Live); len(got) != 1 || got[0].ID != real.g.ID || next.entry("route").ID != real.g.ID {
		t.Errorf("the real route is orphaned: the copies have %v, and not %v", got, real.g)
	}
	next.saveCopies()
	if last, _ := next.refound(); last.entry("route").ID != real.g.ID {
		t.Errorf("the real route is orphaned by the next restore")
	}
}
