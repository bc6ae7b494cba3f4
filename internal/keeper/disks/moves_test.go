package disks

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

const moveAfter = time.Minute

// A ward is a cluster of six machines with a shard each, and one route. It has stewards, and the test stands in for the nodes.
type ward struct {
	birth
	disks memstore.Shards
	first group.Group // the route as it was created
	spare int         // the shard that it lacks
	ctx   context.Context

	partitions []string // that a gleaner is told of
}

func inWard(t *testing.T, test func(*ward)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &ward{birth: newBirth(t), disks: memstore.NewShards(6), spare: 5, ctx: ctx}
		w.shards = w.disks
		w.changeMembers(func(l *members.List) error {
			var specs []members.Spec
			for _, host := range "abcdef" {
				specs = append(specs, members.Spec{Host: string(host), Roles: members.Roles{Shards: 1}})
			}
			*l = members.First(specs, nil)
			return nil
		})
		var err error
		w.first, err = w.provision()
		w.check(err)
		for _, g := range []group.Group{w.first, group.Catalog} {
			w.save(g, 2, "sale", g.Nodes()...)
		}
		defer time.Sleep(time.Minute) // for the calls that are left
		defer stop()
		test(w)
	})
}

func (w *ward) changeMembers(change func(*members.List) error) {
	_, err := w.client.ChangeMembers(w.ctx, change)
	w.check(err)
}

func (w *ward) drain(shard int, on bool) {
	w.changeMembers(func(l *members.List) error { return l.DrainShard(shard, on) })
}

// A post is one keeper, and its links to the shards.
type post struct {
	idleKeeper
	catalog.Shards
	busy       bool // it has every bucket
	full       bool // the launchers are
	cut        []int
	holdSwitch atomic.Bool
}

func (p *post) Staffs(group.Crew) bool        { return p.busy }
func (p *post) KeepsOut(group.Slot) bool      { return p.full }
func (p *post) Reaches(group.Group, int) bool { return !p.holdSwitch.Load() }

func (p *post) Read(shard int, q store.Query, done func(store.Page, error)) {
	without{p.Shards, p.cut}.Read(shard, q, done)
}

func (w *ward) start(p *post) (stop func()) {
	ctx, stop := context.WithCancel(w.ctx)
	if p.Shards == nil {
		p.Shards = w.disks
	}
	go run(ctx, Options{Keeper: p, Shards: p, GroupClient: w.listing, MoveAfter: moveAfter})
	return stop
}

// after returns the route's entry once some time has passed.
func (w *ward) after(d time.Duration) catalog.Entry {
	time.Sleep(d)
	return w.entry("route")
}

// rejoin has the new records rejoin.
func (w *ward) rejoin() {
	for _, e := range []catalog.Entry{w.entry("route"), w.client.Own()} {
		if e.Joining != 0 {
			w.save(e.Group, 3, "sale", e.Joining)
		}
	}
}

func (w *ward) items(disk *memstore.Store, partition string) int {
	page, err := disk.Read(w.ctx, store.Query{Partition: partition})
	w.check(err)
	return len(page.Items)
}

func (w *ward) needed(shard int) int {
	return catalog.Needed([]catalog.Entry{w.entry("route"), w.client.Own()})[shard]
}

func TestASilentShardsRecordsAreRebuiltAndErasedWhenItReturns(t *testing.T) {
	inWard(t, func(w *ward) {
		dead := w.first.Shard(1)
		disk := w.disks[dead].Swap(nil)
		w.start(&post{busy: true})
		if e := w.after(moveAfter - time.Second); e.Planned != 0 {
			w.Fatalf("a record moves before its shard has had the time to restart")
		}
		if e := w.after(10 * time.Second); e.Shard(1) != w.spare || !slices.Contains(w.client.Group().Shards, w.spare) {
			w.Fatalf("the records are not rebuilt: %+v, %+v", e, w.client.Own())
		}
		w.rejoin()
		if e := w.after(5 * time.Second); e.Moving() || w.needed(dead) != 0 {
			w.Fatalf("the moves do not end: %+v", e)
		}

		disk = disk.Restart()
		w.disks[dead].Store(disk)
		if e := w.after(5 * time.Second); len(e.Leftovers) > 0 || w.items(disk, w.first.Partition(1)) > 0 {
			w.Errorf("the old record is not erased: %+v", e)
		}
		if len(w.client.Own().Leftovers) > 0 || w.items(disk, group.Catalog.Partition(group.Node(dead+1))) == 0 {
			w.Errorf("the catalog's old record is erased, or listed for that")
		}
	})
}

func TestAnOldRecordIsNeededUntilTheNewOneHasRejoined(t *testing.T) {
	inWard(t, func(w *ward) {
		old := w.first.Shard(1)
		w.drain(old, true)
		w.start(&post{busy: true})
		if e := w.after(time.Minute); e.Shard(1) != w.spare {
			w.Fatalf("the record has not moved: %+v", e)
		}
		if w.items(w.disks[old].Load(), w.first.Partition(1)) == 0 {
			w.Errorf("the old record is erased too soon")
		}
		if w.needed(old) != 2 {
			w.Errorf("the shard is said to have %d records, and two moves need it", w.needed(old))
		}
	})
}

// Bug ZL4.
func TestADrainSaysThatItWaitsForAPlace(t *testing.T) {
	inWard(t, func(w *ward) {
		w.drain(w.first.Shard(1), true)
		waits := func(full bool) error {
			ctx, stop := context.WithCancel(w.ctx)
			defer stop()
			p, why := &post{Shards: w.disks, busy: true, full: full}, make(chan error, 1)
			go run(ctx, Options{Keeper: p, Shards: p, GroupClient: w.listing, MoveAfter: moveAfter}, func(s *Steward) {
				s.Tasks.Loop.After(time.Minute, func() { why <- s.Waiting() })
			})
			return <-why
		}
		if err := waits(false); err != nil {
			w.Errorf("where the launchers have room: %v", err)
		}
		if err := waits(true); err == nil || !strings.Contains(err.Error(), "the launchers are full") {
			w.Errorf("at full launchers: %v", err)
		}
		w.rejoin()
		if err := waits(true); err != nil {
			w.Errorf("once the records have rejoined: %v", err)
		}
	})
}

// Its `up` says once what room there is, and then hangs.
func TestAKeeperRemembersLowDisksButNotThatAShardWasDown(t *testing.T) {
	for room, moves := range map[int64]bool{0: false, NoWord: true} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			inWard(t, func(w *ward) {
				w.drain(w.first.Shard(1), true)
				said := map[int]int64{}
				for n := range w.disks {
					said[n] = room
				}
				p := &post{Shards: w.disks, busy: true}
				go run(w.ctx, Options{Keeper: p, Shards: p, GroupClient: w.listing, MoveAfter: moveAfter, Room: func(context.Context) (free map[int]int64) {
					free, said = said, nil
					return free
				}})
				if e := w.after(time.Minute); (e.Generation() > 0) != moves {
					w.Errorf("with a room of %d, the route is %+v", room, e)
				}
			})
		})
	}
}

func TestAKeeperThatIsCutOffMovesNothing(t *testing.T) {
	inWard(t, func(w *ward) {
		w.start(&post{busy: true, cut: []int{0, 1, 2}})
		time.Sleep(3 * moveAfter)
		if list, _ := w.client.Members(w.ctx); len(list.Silent) > 0 {
			w.Errorf("it gives up the shards %v", list.Silent)
		}
	})
}

func TestAShardThatAnotherKeeperReachesKeepsItsRecords(t *testing.T) {
	inWard(t, func(w *ward) {
		w.start(&post{busy: true, cut: w.first.Shards[:1]})
		w.start(&post{})
		if e := w.after(4 * moveAfter); e.Planned != 0 {
			w.Errorf("a record is moved off a shard that is well: %+v", e)
		}
	})
}

func TestAMoveIsCancelledIfItsCauseEndsBeforeTheSwitch(t *testing.T) {
	inWard(t, func(w *ward) {
		p, dead := &post{busy: true}, w.first.Shard(1)
		p.holdSwitch.Store(true)
		disk := w.disks[dead].Swap(nil)
		w.start(p)
		if e := w.after(2 * moveAfter); e.Coming.Node != 1 {
			w.Fatalf("no move has begun: %+v", e)
		}
		w.disks[dead].Store(disk)
		time.Sleep(2 * followEvery)
		p.holdSwitch.Store(false)
		if e := w.after(10 * time.Second); e.Generation() != 0 || e.Moving() || len(e.Leftovers) > 0 {
			w.Errorf("the move goes on, though its shard is back: %+v", e)
		}
	})
}

func TestAMoveWhoseNewShardDiesIsCancelled(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.BeginMove(w.ctx, catalog.Move{Entry: w.entry("route"), Node: 1, Shard: w.spare}))
		w.disks[w.spare].Store(nil)
		w.start(&post{busy: true})
		if e := w.after(giveUpAfter + 5*time.Second); e.Moving() {
			w.Errorf("the route can have no other move: %+v", e)
		}
	})
}

// restartTwo leaves only two of the other nodes' records trusted.
func (w *ward) restartTwo() {
	for _, shard := range w.first.Shards[1:3] {
		w.disks[shard].Store(w.disks[shard].Load().Restart())
	}
}

func TestNoMoveBeginsWithoutWitnesses(t *testing.T) {
	inWard(t, func(w *ward) {
		w.restartTwo()
		w.drain(w.first.Shard(1), true)
		w.start(&post{busy: true})
		if e := w.after(time.Minute); e.Planned != 0 {
			w.Fatalf("a move begins that could not end: %+v", e)
		}
		w.save(w.first, 3, "sale", 2)
		if e := w.after(2 * unreadyFor); e.Joining != 1 {
			w.Errorf("with three witnesses, the entry is %+v", e)
		}
	})
}

func TestNoMoveTakesARecordThatTheQuorumNeeds(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.BeginMove(w.ctx, catalog.Move{Entry: w.entry("route"), Node: 1, Shard: w.spare}))
		w.restartTwo()
		w.start(&post{busy: true})
		if e := w.after(time.Minute); e.Generation() != 0 {
			w.Errorf("the route is left with two trusted records: %+v", e)
		}
	})
}

// While one keeper is held up, another makes the move, and the new record's disk is then lost. A mark there would hide that loss.
func TestAKeeperThatIsHeldUpPreparesNoRecordThatHasRejoined(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.BeginMove(w.ctx, catalog.Move{Entry: w.entry("route"), Node: 1, Shard: w.spare}))
		late := &Steward{Options: Options{Keeper: &post{busy: true}, Shards: w.disks, Catalog: catalog.NewClient(w.listing, catalog.Config{})}}
		w.check(late.Catalog.Refresh(w.ctx))

		stop := w.start(&post{busy: true})
		time.Sleep(5 * time.Second)
		w.rejoin()
		moved := w.after(5 * time.Second)
		stop()
		w.disks[w.spare].Store(memstore.New())

		task.Run(w.ctx, func(ctx context.Context, tasks *task.Pool) {
			late.Tasks = tasks
			w.check(late.prepare(ctx))
			task.Sleep(ctx, 5*time.Second)
		})
		if moved.Shard(1) != w.spare || w.items(w.disks[w.spare].Load(), moved.Partition(1)) > 0 {
			w.Errorf("a lost record is marked as new: %+v", moved)
		}
	})
}

type counted struct {
	store.Shards
	count int
}

func (c counted) Count() int { return c.count }

func TestAnOldRecordStaysWhileARestoreWouldLookForIt(t *testing.T) {
	inWard(t, func(w *ward) {
		old := w.first.Shard(1)
		w.drain(old, true)
		w.start(&post{busy: true, Shards: counted{noCopies{w.disks, 4}, 6}})
		time.Sleep(10 * time.Second)
		w.rejoin()
		if e := w.after(10 * time.Second); e.Moving() || w.items(w.disks[old].Load(), w.first.Partition(1)) == 0 {
			w.Errorf("the copies name a record that has been erased: %+v", e)
		}
	})
}

func TestAMoveThatLacksWitnessesGivesWayToARebuild(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.BeginMove(w.ctx, catalog.Move{Entry: w.entry("route"), Node: 1, Shard: w.spare}))
		for _, shard := range w.first.Shards[1:3] {
			w.disks[shard].Store(nil)
		}
		w.start(&post{busy: true})
		if e := w.after(2 * moveAfter); e.Joining != 2 && e.Joining != 3 {
			w.Errorf("neither dead record is rebuilt: %+v", e)
		}
	})
}

func TestARouteIsDeletedInAMoveBesideTwoDeadShards(t *testing.T) {
	inWard(t, func(w *ward) {
		w.drain(w.first.Shard(1), true)
		w.start(&post{busy: true})
		e := w.after(time.Minute)
		if e.Joining != 1 {
			w.Fatalf("the record has not moved: %+v", e)
		}
		w.disks[e.Shard(2)].Store(nil)
		w.disks[e.Shard(3)].Store(nil)
		w.check(w.client.Advance(w.ctx, catalog.Deleting, e.Group))
		if e := w.after(time.Minute); e.Stage == catalog.Deleting {
			w.Errorf("the route holds its name for good: %+v", e)
		}
	})
}
