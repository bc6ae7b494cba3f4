package witness

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

// goBack has a machine's shard run on after a snapshot of its disk and of some data folders. Those
// machines then stop, and their folders are reverted.
func goBack(own *machine, reverted ...*machine) (old, newest *volume) {
	newest = newVolume(own.t)
	r := own.run(newest)
	old, revert := newest.copy(), snapshot(reverted...)
	r.counts(3)
	revert()
	return old, newest.copy()
}

// isFoundOut checks that an old disk's record counts as lost, and that the newest loses nothing when it is back.
func (m *machine) isFoundOut(old, newest *volume) {
	m.t.Helper()
	m.run(old).mustBeLost()
	m.run(newest).mustBeIntact()
}

// A machine hangs, and its shard runs on a spare meanwhile. Nothing of its own knows that when it wakes.
func TestAShardThatWakesAfterItsReplacementDoesNotAnswer(t *testing.T) {
	for name, fails := range map[string]error{"with room": nil, "with a full disk": diskstore.ErrFull} {
		t.Run(name, func(t *testing.T) {
			site, disk := newSite(t, fiveAnd()...), newVolume(t)
			m := site[2]
			hung, memory := m.run(disk), m.mirror.Load()
			disk.before = func(store.Claim, store.Batch) error { return fails }
			hung.counts(1)

			powerOn(m)
			m.run(newVolume(t)).count(t.Context(), new(shard.Lease), []string{route.Partition(1)})
			m.mirror.Store(memory)
			if err := hung.step(); !errors.Is(err, store.ErrRestarted) {
				t.Fatalf("it goes on, with %v", err)
			}
			m.run(disk.copy()).mustBeLost()
		})
	}
}

const databaseURL = "postgres://db.invalid/ledger"

func TestADatabaseThatGoesBackUnderItsBootIsFoundOut(t *testing.T) {
	for _, when := range []string{"between two counts", "within a count"} {
		t.Run(when, func(t *testing.T) {
			m, db := newSite(t, withAll)[0], newVolume(t)
			m.shard.URL = databaseURL
			r := m.run(db)
			rows := db.data.Load().Restart()
			r.counts(3)
			if when == "within a count" {
				db.before = func(store.Claim, store.Batch) error { db.data.Store(rows); return nil }
			} else {
				db.data.Store(rows)
			}
			if err := r.step(); !errors.Is(err, store.ErrRestarted) && !errors.Is(err, store.ErrFenced) {
				t.Fatalf("the shard goes on, with %v", err)
			}
			m.run(db.copy()).mustBeLost()
		})
	}
}

// The database is overloaded. The shard gives up on a write, which lands after the next.
func TestACountThatLandsLateDoesNotPutItsStoreBehind(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	r := m.run(db)
	var land func()
	db.before = func(c store.Claim, b store.Batch) error {
		db.before, land = nil, func() { db.Write(t.Context(), c, b) }
		return context.DeadlineExceeded
	}
	says(t, r.step(), "its store does not take the count")
	r.counts(1)
	land()
	r.counts(1)
	m.run(db.copy()).mustBeIntact()
}

// The same while its lease holds, so that the next write has a later count.
func TestACountThatLandsLateUnderALeaseIsFenced(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	r := m.run(db)
	var land func() error
	db.before = func(c store.Claim, b store.Batch) error {
		db.before, land = nil, func() error { return db.Write(t.Context(), c, b) }
		return context.DeadlineExceeded
	}
	says(t, r.step(), "its store does not take the count")
	r.lease.Renew(time.Now().Add(time.Hour))
	if err := r.count(t.Context(), &r.lease, nil); err != nil {
		t.Fatal(err)
	}
	if err := land(); !errors.Is(err, store.ErrFenced) {
		t.Errorf("the late write got %v", err)
	}
}

// The rows go back between the read and the write of a count, on a database that is slow all along.
func TestASlowDatabaseThatGoesBackWithinACountIsFoundOut(t *testing.T) {
	t.Parallel()
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	db.before = func(store.Claim, store.Batch) error { time.Sleep(CountEvery / 2); return nil }
	r := m.run(db)
	rows := db.data.Load().Restart()
	r.counts(2)
	db.before = func(store.Claim, store.Batch) error { db.data.Store(rows); return nil }
	if err := r.step(); !errors.Is(err, store.ErrFenced) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	m.run(db.copy()).mustBeLost()
}

// claimed is a volume that does something before each claim.
type claimed struct {
	*volume
	first func()
}

func (c claimed) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	c.first()
	return c.volume.Claim(ctx, b)
}

func TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	r := m.run(db)
	rows := db.data.Load().Restart()
	r.counts(3)
	r = golden.Must(m.judge(claimed{db, func() { db.data.Store(rows) }}))
	if err := r.step(); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	m.run(db.copy()).mustBeLost()
}

func TestAFailoverURLDoesNotExcuseARestore(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL + "?failover=accept-loss"
	r := m.run(db)
	dump := db.copy()
	r.counts(3)
	m.isFoundOut(dump, db.copy())
}

func TestAShardAnswersOnlyWhileAWitnessCanSave(t *testing.T) {
	for name, roles := range map[string][]topology.Roles{"five machines": fiveAnd(), "a lone machine": {withAll}} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, roles...)
			r := site[0].run(newVolume(t))
			spare := func(m *machine) string { return filepath.Join(m.dir, datadir.ProgressFile+".new") }
			for _, m := range site {
				r.counts(1)
				os.Mkdir(spare(m), 0o700) // which stands for a folder that is read-only
				m.mirror.Load().Save()
			}
			says(t, r.step(), "its data folder cannot be written")

			last := site[len(site)-1]
			os.Remove(spare(last))
			last.mirror.Load().Save()
			r.counts(1)
		})
	}
}

func TestAWitnessWhoseDiskHangsKeepsNoLease(t *testing.T) {
	m := newSite(t, withAll)[0]
	r, mirror := m.run(newVolume(t)), m.mirror.Load()
	hasHung := func(d time.Duration) {
		mirror.mu.Lock()
		defer mirror.mu.Unlock()
		mirror.saveBegan = time.Now().Add(-d)
	}
	hasHung(-time.Hour)
	r.counts(1)
	hasHung(2 * saveTimeout)
	says(t, r.step(), "its disk hangs")
	mirror.Save()
	r.counts(1)
}

func TestAShardSaysWhyItsCountsAreNotNoted(t *testing.T) {
	site := newSite(t, fiveAnd()...)
	r := site[0].run(newVolume(t))
	cutOff(true, site[1:4]...)
	r.counts(1)
	cutOff(true, site[4])
	says(t, r.step(), "see that one of [m1 m2 m3 m4] is up")
	cutOff(false, site[2])
	r.counts(1)

	memory := site[0].mirror.Swap(nil)
	says(t, r.step(), "`up` does not answer")
	site[0].mirror.Store(memory)
	r.counts(1)
	r.mustBeIntact()
}

// One machine has most of every route's records, and the other has died.
func TestAMachineWithMostRecordsNeedsNoOtherWitness(t *testing.T) {
	for name, roles := range map[string][]topology.Roles{
		"a front machine": {{Shards: 5, Keepers: 1}, {Keepers: 1, Gateways: 1}},
		"a second seed":   {{Shards: 3, Keepers: 1}, {Shards: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, roles...)
			r := site[0].run(newVolume(t))
			powerOff(site[1])
			r.counts(1)
		})
	}
}

// freeze has a machine's `up` take no call until wake is called. Those that it has been sent are then lost.
func (m *machine) freeze() (wake func()) {
	awake := make(chan struct{})
	m.hold.Store(new(func() { <-awake; panic(http.ErrAbortHandler) }))
	m.frozen.Store(true)
	wake = sync.OnceFunc(func() { m.hold.Store(nil); m.frozen.Store(false); close(awake) })
	m.t.Cleanup(wake)
	return wake
}

func TestAShardNotesItsCountsWhileItsOnlyWitnessHangs(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"wakes", "is killed"} {
		t.Run("it "+how, func(t *testing.T) {
			t.Parallel()
			m, newest := newSite(t, withAll)[0], newVolume(t)
			r := m.run(newest)
			m.mirror.Load().Save()
			old, wake := newest.copy(), m.freeze()
			r.counts(1)
			if got := recalled(m.dir)[0].Count(); got != r.counted {
				t.Errorf("the shard has counted to %d, and the folder says %d", r.counted, got)
			}
			if wake(); how == "is killed" {
				powerOn(m)
			}
			m.isFoundOut(old, newest.copy())
			if m.mirror.Load().Save(); len(golden.Must(notes(m.dir))) > 0 {
				t.Error("the note is kept for good")
			}
		})
	}
}

func TestAShardWhoseUpHangsAnswersOnlyWhileItCanSave(t *testing.T) {
	t.Parallel()
	m := newSite(t, withAll)[0]
	r := m.run(newVolume(t))
	m.freeze()
	os.Mkdir(filepath.Join(m.dir, datadir.NotePrefix+"store-0.new"), 0o700)
	says(t, r.step(), "`up` does not answer", "its data folder cannot be written")
}

// An operator has set the file aside under another name, so that it is forgotten.
func TestAFileThatIsSetAsideIsNoNote(t *testing.T) {
	m, disk := newSite(t, withAll)[0], newVolume(t)
	r := m.run(disk)
	old := disk.copy()
	r.counts(3)
	powerOff(m)
	file := filepath.Join(m.dir, datadir.ProgressFile)
	os.Rename(file, file+".old")
	os.Remove(filepath.Join(m.dir, datadir.SpareProgressFile))
	powerOn(m)
	r = m.run(old)
	r.mustBeIntact()
	r.counts(5)
	powerOff(m)
	if _, err := os.Stat(file + ".old"); err != nil {
		t.Error(err)
	}
}

// A note would be witnessed by none of the other machines.
func TestOnlyALoneMachinesShardDoesWithoutAnyUp(t *testing.T) {
	t.Parallel()
	site := newSite(t, withAll, withGateway)
	r := site[0].run(newVolume(t))
	site[0].freeze()
	site[1].freeze()
	says(t, r.step(), "`up` does not answer")
}

// A new run must be saved, which takes longer than its caller waits.
func TestARunThatIsSavedIsNotSavedAgain(t *testing.T) {
	mirror := newSite(t, withAll)[0].mirror.Load()
	begun := report{0: Verdict{}.Begin(nil, 1)}
	if err := mirror.remember(begun); err != nil {
		t.Fatal(err)
	}
	mirror.saving.Lock() // as a slow save does
	defer mirror.saving.Unlock()
	noted := make(chan error, 1)
	go func() { noted <- mirror.remember(begun) }()
	select {
	case err := <-noted:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the caller's next try waits for another save")
	}
}

// overloaded is a store that refuses every call which cannot wait its turn, as a limiter does.
type overloaded struct{ *volume }

func (o overloaded) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return errors.New("too many calls are under way")
	}
	return o.volume.Write(ctx, c, b)
}

func TestACountWaitsItsTurnAtAnOverloadedStore(t *testing.T) {
	newSite(t, withAll)[0].run(overloaded{newVolume(t)}).counts(2)
}

func TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow(t *testing.T) {
	t.Parallel()
	disk := newVolume(t)
	r := newSite(t, withAll)[0].run(disk)
	isRenewedWithin := func(wait time.Duration) (renewed bool) {
		disk.before = func(store.Claim, store.Batch) error {
			for end := time.Now().Add(wait); !renewed && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				renewed = r.lease.Err() == nil
			}
			return nil
		}
		r.counts(1)
		return renewed
	}
	r.storedAt = time.Now().Add(time.Hour)
	if !isRenewedWithin(20 * time.Second) {
		t.Error("its lease waits for the store")
	}
	r.storedAt = time.Now().Add(-storePatience)
	if isRenewedWithin(2 * CountEvery) {
		t.Error("it keeps its lease however long it does not count")
	}
}

// slowToList is a store with so many records that a look at them never ends.
type slowToList struct{ *memstore.Store }

func (slowToList) Partitions(ctx context.Context) ([]string, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAShardThatRefillsKeepsItsLeaseOnASlowStore(t *testing.T) {
	t.Parallel()
	m := newSite(t, withAll)[0]
	r := golden.Must(m.judge(slowToList{memstore.New()}))
	var counting sync.WaitGroup
	defer counting.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	counting.Go(func() { r.keepCounting(ctx, &r.lease) })
	for m.mirror.Load().recall(0).History.Count() < 2 || r.lease.Err() != nil {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("it does not count: %v", r.lease.Err())
		}
	}
}

// Every machine with a shard goes back to a snapshot, and one without stays up or restarts.
func TestAFrontMachineIsAWitnessOfEveryShard(t *testing.T) {
	for name, front := range map[string]topology.Roles{"a keeper": withKeeper, "a gateway": withGateway} {
		for _, how := range []string{"stays up", "restarts"} {
			t.Run(name+" that "+how, func(t *testing.T) {
				site := newSite(t, fiveAnd(withShard, front)...)
				old, newest := goBack(site[5], site[:6]...)
				if how == "restarts" {
					powerOff(site[6])
					powerOn(site[6])
				}
				powerOn(site[:6]...)
				site[5].isFoundOut(old, newest)
			})
		}
	}
}

// overhears has a machine that is no witness do what it does in the course of five seconds.
func (m *machine) overhears() {
	if m.shard.Admin != "" {
		m.run(newVolume(m.t))
		return
	}
	for turn := range 5 {
		m.mirror.Load().listen(m.t.Context(), turn)
	}
}

// Every witness goes back to a snapshot, and another machine stays up or restarts.
func TestAnyMachineKnowsThatTheSeedsAreBehind(t *testing.T) {
	for name, other := range map[string]topology.Roles{"a shard": withShard, "a launcher": withLauncher} {
		for _, how := range []string{"stays up", "restarts", "has yet to join"} {
			t.Run(name+" that "+how, func(t *testing.T) {
				site, newest := newSite(t, fiveAnd(other)...), newVolume(t)
				r := site[1].run(newest)
				old, revert := newest.copy(), snapshot(site[:5]...)
				r.counts(3)
				site[5].overhears()
				revert()
				if how != "stays up" {
					powerOff(site[5])
					powerOn(site[5])
				}
				powerOn(site[:5]...)
				if how == "has yet to join" {
					site[5].joining.Store(true)
					site[1].mirror.Load().started = time.Now().Add(time.Hour)
					site[1].staysDown(old, "it waits to hear from [m5]")
					site[5].joining.Store(false)
				}
				site[1].isFoundOut(old, newest.copy())
			})
		}
	}
}

// Many machines were last in a copy of the cluster, and one more is dead.
func TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut(t *testing.T) {
	site, disk := newSite(t, fiveAnd(slices.Repeat([]topology.Roles{withLauncher}, 7)...)...), newVolume(t)
	site[1].run(disk)
	powerOff(site...)
	powerOn(site[:11]...)
	for _, m := range site[5:11] {
		m.mirror.Store(NewMirror(m.cfg, report{1: {{Boot: store.NewBoot(), Count: 100}}}))
	}
	site[1].run(disk.copy()).mustBeIntact()
}

// The seeds have drawn a new instance, and the machine that knows better is on its way into it.
func TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin(t *testing.T) {
	site := newSite(t, fiveAnd(withKeeper)...)
	old, newest := goBack(site[1], site[:5]...)
	site[5].joining.Store(true)
	powerOn(site[:5]...)
	mirror := site[1].mirror.Load()
	mirror.started = time.Now().Add(time.Hour)
	site[1].staysDown(old, "it waits to hear from [m5]")

	t.Log("one that never joins stops nothing for long")
	mirror.started = time.Now().Add(-joinPatience)
	golden.Must(site[1].judge(newest.copy()))

	site[5].joining.Store(false)
	site[1].isFoundOut(old, newest)
}

// Four seeds go back to snapshots, or three do and one has been paused since. The fifth starts late.
func TestADiskWaitsForTheOneSeedThatKnowsBetter(t *testing.T) {
	for _, fourth := range []string{"reverted", "paused"} {
		t.Run(fourth, func(t *testing.T) {
			site := newSite(t, fiveAnd(withShard)...)
			newest := newVolume(t)
			r := site[0].run(newest)
			old, revert := newest.copy(), snapshot(site[:3]...)
			cutOff(true, site[3])
			r.counts(3)
			revert()
			powerOff(site[4])
			if cutOff(false, site[3]); fourth == "reverted" {
				powerOff(site[3])
				powerOn(site[3])
			}
			powerOn(site[:3]...)
			site[0].mirror.Load().started = time.Time{} // long ago
			site[0].staysDown(old, "it waits to hear from [m4]", "because a route needs it", "Start `up` there")
			powerOn(site[4])
			site[0].isFoundOut(old, newest.copy())
		})
	}
}

func TestADiskWaitsForOneKeepersMachineAndNoMore(t *testing.T) {
	site, disk := newSite(t, withShard, withShard, withShard, withShard, withShard, withKeeper, withKeeper, withGateway), newVolume(t)
	site[0].run(disk)
	powerOff(site...)
	powerOn(site[:5]...)
	site[0].staysDown(disk.copy(), "it waits to hear from [m5 m6]")
	powerOn(site[6])
	site[0].run(disk.copy()).mustBeIntact()
}

// A dead machine refuses no connections, so only a timeout ends a call to it.
func TestADeadWitnessIsWaitedForOnlyOnce(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd(withKeeper)...)
	dead, mirror := site[5], site[0].mirror.Load()
	round := func() []reply[recollection] {
		return ask[recollection](t.Context(), mirror, mirror.otherWitnesses(), recallPath, report{0: nil})
	}
	alive := make(chan struct{})
	revive := sync.OnceFunc(func() { close(alive) })
	defer revive()
	dead.hold.Store(new(func() { <-alive }))
	until := func(what string, is func() bool) {
		for limit := time.Now().Add(20 * time.Second); !is(); {
			if time.Now().After(limit) {
				t.Fatal(what)
			}
		}
	}
	until("every round waits for it", func() bool {
		began := time.Now()
		round()
		return time.Since(began) < askTimeout
	})

	dead.hold.Store(new(func() { time.Sleep(2 * rollback.Late) }))
	revive()
	until("it is back, if slow, and is not heard", func() bool { return round()[4].err == nil })
}

// The shard has restarted so often since the snapshots that the one good seed has forgotten the old run.
func TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts(t *testing.T) {
	site, newest := newSite(t, fiveAnd()...), newVolume(t)
	site[0].run(newest)
	old, revert := newest.copy(), snapshot(site[:4]...)
	cutOff(true, site[1:4]...) // which spares their disks
	for range maxRuns + 2 {
		newest = newest.copy()
		site[0].run(newest)
	}
	revert()
	powerOff(site[4])
	cutOff(false, site...)
	powerOn(site...)
	site[0].staysDown(old, "m4 saw the shard count to")
	site[0].run(newest.copy()).mustBeIntact()
}

// Two seeds can call the other three, and cannot be called. The three then go back to snapshots.
func TestASeedIsAWitnessOfThoseThatItCanCall(t *testing.T) {
	site, newest := newSite(t, fiveAnd()...), newVolume(t)
	r, caller := site[0].run(newest), site[4].run(newVolume(t))
	cutOff(true, site[3:]...)
	old, revert := newest.copy(), snapshot(site[:3]...)
	r.counts(3)
	caller.counts(1)
	revert()
	cutOff(false, site...)
	powerOn(site[:3]...)
	site[0].isFoundOut(old, newest.copy())
}

// The only witness that knows better was out of reach when the old disk was let in.
func TestAWitnessThatComesLateIsNotOutvoted(t *testing.T) {
	for _, how := range []string{"has stayed up", "has restarted"} {
		t.Run("it "+how, func(t *testing.T) {
			site, disk := newSite(t, fiveAnd(withGateway)...), newVolume(t)
			r := site[1].run(disk)
			old, revert := disk.copy(), snapshot(site[:5]...)
			if how == "has stayed up" {
				r = site[1].run(disk.copy()) // so that its history might be a copy's
			}
			r.counts(3)
			revert()
			if how == "has restarted" {
				powerOff(site[5])
				powerOn(site[5])
			}

			cutOff(true, site[5])
			powerOn(site[:5]...)
			r = site[1].run(old)
			cutOff(false, site[5])
			if err := r.step(); !errors.Is(err, store.ErrRestarted) {
				t.Fatalf("the shard goes on, with %v", err)
			}
			site[1].run(old.copy()).mustBeLost()
		})
	}
}

// servesOldData returns an error if a shard answers, and its record passes for intact.
func (r *running) servesOldData() error {
	if r.step() == nil && r.isIntact() {
		return errors.New("an old disk serves")
	}
	return nil
}

// Each of these leaves the same bytes and processes as a power cut at the moment of the snapshot does.
func TestADiskGoesBackWithEveryWitnessThatAnswers(t *testing.T) {
	t.Run("two seeds were off", func(t *testing.T) {
		site := newSite(t, fiveAnd()...)
		powerOff(site[3:]...)
		old, _ := goBack(site[0], site[:3]...)
		powerOn(site...)
		knownissue.Expect(t, "N1", "an old disk serves", site[0].run(old).servesOldData())
	})
	// The price of bug L3's fix. With one machine fewer gone back, TestADiskThatLacksAWriteIsFoundOutThoughTwoMachinesGoBack holds.
	t.Run("three of six go back to when two were off, and the seed that knows is dead", func(t *testing.T) {
		site, disk := siteOf(t, 6), newVolume(t)
		s := site[0].serves(disk)
		powerOff(site[2:4]...)
		reverted := []*machine{site[0], site[1], site[5]}
		old, revert := disk.copy(), snapshot(reverted...)
		s.confirms()
		s.steps.close()
		revert()
		for _, m := range reverted {
			golden.Must(0, os.Remove(m.stepsFile()))
		}
		powerOff(site...)
		powerOn(slices.Concat(site[:4], site[5:])...)
		r := site[0].run(old)
		knownissue.Expect(t, "N1", "an old disk serves", r.servesOldData())
		if powerOn(site[4]); !errors.Is(r.step(), store.ErrRestarted) {
			t.Fatal("the shard goes on once the seed is back")
		}
		site[0].run(old.copy()).mustBeLost()
	})
	t.Run("the keeper's machine that knows is dead", func(t *testing.T) {
		site := newSite(t, fiveAnd(withKeeper)...)
		old, _ := goBack(site[0], site[:5]...)
		powerOff(site[5])
		powerOn(site[:5]...)
		knownissue.Expect(t, "N1", "an old disk serves", site[0].run(old).servesOldData())
	})
}

// The one machine that stays up has only a launcher.
func TestAShardBeyondTheSeedsGoesBackWithEveryWitness(t *testing.T) {
	site, disk := newSite(t, fiveAnd(withShard, withLauncher)...), newVolume(t)
	r := site[5].run(disk)
	old, revert := disk.copy(), snapshot(site[:6]...)
	r.counts(3)
	site[6].overhears()
	revert()
	powerOn(site[:6]...)
	if err := site[5].run(old).servesOldData(); err != nil {
		t.Error(err)
	}
}

// Every machine goes back but one that is no witness. It has called nobody since the snapshots.
func TestEveryMachineIsToldOfEveryShard(t *testing.T) {
	for name, n := range map[string]int{"a seed's": 1, "another": 5} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, fiveAnd(withShard, withLauncher)...)
			reverted := site[:max(5, n+1)]
			old, newest := goBack(site[n], reverted...)
			powerOn(reverted...)
			site[n].isFoundOut(old, newest)
		})
	}
}

// A launcher's machine can call the others, and cannot be called until they have gone back.
func TestAMachineWithoutAShardHearsOfThoseThatItCanCall(t *testing.T) {
	site, newest := newSite(t, fiveAnd(withShard, withLauncher)...), newVolume(t)
	r := site[5].run(newest)
	old, revert := newest.copy(), snapshot(site[:6]...)
	cutOff(true, site[6])
	r.counts(3)
	for turn := range 6 {
		site[6].mirror.Load().listen(t.Context(), turn)
	}
	revert()
	cutOff(false, site[6])
	powerOn(site[:6]...)
	site[5].isFoundOut(old, newest.copy())
}

// The only machine that knows better is no witness, and was out of reach when the old disk was let in.
func TestAnyMachineThatComesLateIsHeard(t *testing.T) {
	for _, how := range []string{"has stayed up", "has restarted"} {
		t.Run("it "+how, func(t *testing.T) {
			site, disk := newSite(t, fiveAnd(withLauncher)...), newVolume(t)
			r, late := site[1].run(disk), site[5]
			old, revert := disk.copy(), snapshot(site[:5]...)
			if how == "has stayed up" {
				r = site[1].run(disk.copy()) // so that its history might be a copy's
			}
			r.counts(3)
			late.overhears()
			revert()
			if how == "has restarted" {
				powerOff(late)
				powerOn(late)
			}

			cutOff(true, late)
			powerOn(site[:5]...)
			r = site[1].run(old)
			cutOff(false, late)
			if err := r.step(); !errors.Is(err, store.ErrRestarted) {
				t.Fatalf("the shard goes on, with %v", err)
			}
			r = site[1].run(old.copy())
			r.mustBeLost()
			if got, want := late.mirror.Load().recall(1).History.last(), r.history.last(); got.Boot != want.Boot {
				t.Errorf("it knows of %v, and refuses %v", got, want)
			}
		})
	}
}

func TestAFrontMachinesWordKeepsALease(t *testing.T) {
	for name, front := range map[string]topology.Roles{"a keeper": withKeeper, "a gateway": withGateway} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, fiveAnd(front)...)
			r := site[0].run(newVolume(t))
			cutOff(true, site[1:5]...)
			r.counts(1)
		})
	}
}

// Its word keeps no lease, since no disk would wait for it.
func TestAShardThatOnlyALauncherHearsStopsAnswering(t *testing.T) {
	site := newSite(t, fiveAnd(withLauncher)...)
	r := site[0].run(newVolume(t))
	cutOff(true, site[1:5]...)
	says(t, r.step(), "see that one of [m1 m2 m3 m4] is up")
}

// snapshotMemory copies a machine while its shard runs. resume puts the copy in its place.
func (m *machine) snapshotMemory(r *running, v *volume) (resume func() *running) {
	data, remembered := v.data.Load().Restart(), report{m.shard.Number: slices.Clone(r.history)}
	again := &running{t: m.t, demand: r.demand, disk: &disk{
		Store: v, lister: v, cfg: r.cfg, up: r.up, claim: r.claim, history: r.history, stored: r.stored, counted: r.counted,
		life: r.life, others: r.others, roll: newRoll(), deputyRoll: newRoll(), lookout: r.lookout,
	}}
	// The copy keeps all that the lookout has learnt, and the shard runs on with another.
	r.lookout, again.lookout.d = newLookout(r.disk), again.disk
	r.lookout.given.Store(again.lookout.given.Load())
	m.connect(r.lookout)
	return func() *running {
		v.data.Store(data)
		mirror := NewMirror(m.cfg, report{})
		mirror.hear(remembered)
		m.mirror.Store(mirror)
		return again
	}
}

func TestAMachineGoesBackWithItsMemory(t *testing.T) {
	story := func(t *testing.T, outOfReach ...int) error {
		site, v := newSite(t, withShard, withShard, withShard, withShard, withShard), newVolume(t)
		r := site[0].run(v)
		resume := site[0].snapshotMemory(r, v)
		cutOff(true, site[3:]...)
		r.counts(3)
		cutOff(false, site[3:]...)
		for _, i := range outOfReach {
			cutOff(true, site[i])
		}
		return resume().servesOldData()
	}
	t.Run("and reaches one who knows", func(t *testing.T) {
		if err := story(t, 1); err != nil {
			t.Error(err)
		}
	})
	// It might have been paused at the snapshot.
	t.Run("and reaches none who knows", func(t *testing.T) {
		knownissue.Expect(t, "N4", "an old disk serves", story(t, 1, 2))
	})
}

// It is resumed with its network down, and stays so for longer than it went back.
func TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow(t *testing.T) {
	site, v := newSite(t, fiveAnd()...), newVolume(t)
	r := site[1].run(v)
	resume := site[1].snapshotMemory(r, v)
	r.counts(3)
	r = resume()
	cutOff(true, site...)
	for range 5 + trailLength { // so that the tags would show it only later
		says(t, r.step(), "see that one of")
	}
	cutOff(false, site...)
	if err := r.servesOldData(); err != nil {
		t.Error(err)
	}
}

// A second cluster must not take its database for one that is idle.
func TestAShardThatNobodyHearsIsStillSeenInItsStore(t *testing.T) {
	t.Parallel()
	site, db := newSite(t, fiveAnd()...), newVolume(t)
	r := site[1].run(db)
	cutOff(true, site...)
	r.step()
	var counting sync.WaitGroup
	defer counting.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	counting.Go(func() {
		for clock.Sleep(ctx, CountEvery/10) {
			r.step()
		}
	})
	if err := CheckIdle(ctx, db, site[1].shard, nil, true); !errors.Is(err, ErrInUse) {
		t.Error(err)
	}
}

// goBackUnseen has a shard's machine go back with its memory and its clocks, and some others with it.
func goBackUnseen(own *machine, with ...*machine) *running {
	return goBackAfter(func(*running) {}, own, with...)
}

func goBackAfter(before func(*running), own *machine, with ...*machine) *running {
	v := newVolume(own.t)
	r := own.run(v)
	r.eventuallyAnswers("before the snapshot")
	before(r)
	resume, remembered := own.snapshotMemory(r, v), report{own.shard.Number: r.history}
	r.counts(3)
	for _, m := range with {
		mirror := NewMirror(m.cfg, report{})
		mirror.hear(remembered)
		m.mirror.Store(mirror)
	}
	r = resume()
	r.lease.Renew(time.Now())
	return r
}

// Bug A19. Some machine knows better and can be reached. But to the shard's clocks, no time has passed since its last count.
func TestAMachineGoesBackWithItsMemoryAndItsClocks(t *testing.T) {
	story := func(t *testing.T, r *running) {
		for range 2 {
			if r.answers() && r.isIntact() {
				t.Fatal("an old disk serves until its next count")
			}
		}
		if r.servesOldData() != nil {
			t.Fatal("it serves after that")
		}
	}
	nine := fiveAnd(withLauncher, withLauncher, withLauncher, withLauncher)
	t.Run("alone", func(t *testing.T) {
		story(t, goBackUnseen(newSite(t, fiveAnd()...)[1]))
	})
	t.Run("and the machines without shards are out of reach", func(t *testing.T) {
		site := newSite(t, nine...)
		r := goBackUnseen(site[1])
		cutOff(true, site[5:]...)
		story(t, r)
	})
	// Bug A81. They were cut off while it ran on, so only their clocks tell.
	t.Run("and reaches only machines that know no better, and are no witnesses", func(t *testing.T) {
		site := newSite(t, nine...)
		r := goBackAfter((*running).hearsALeap, site[1], site[5:]...)
		cutOff(true, site[:5]...)
		story(t, r)
	})
	t.Run("and every machine is out of reach", func(t *testing.T) {
		site := newSite(t, fiveAnd()...)
		r := goBackUnseen(site[1])
		cutOff(true, site...)
		story(t, r)
	})
	// Bug A54. Its connections to the others are stale, and those within the snapshot are not.
	t.Run("with every shard's machine, and the others are slow to answer", func(t *testing.T) {
		site := newSite(t, nine...)
		r := goBackUnseen(site[1], site[:5]...)
		slowDown(site[5:]...)
		story(t, r)
	})
	t.Run("with all but one seed, while the machine without shards hangs", func(t *testing.T) {
		site := newSite(t, fiveAnd(withLauncher)...)
		r := goBackUnseen(site[1], site[:4]...)
		site[5].freeze()
		story(t, r)
	})
	t.Run("with all but any one machine", func(t *testing.T) {
		for _, knows := range []int{0, 2, 3, 4, 5, 6, 7, 8} {
			site := newSite(t, nine...)
			story(t, goBackUnseen(site[1], slices.Concat(site[:knows], site[knows+1:])...))
		}
	})
	t.Run("with all but one, whose firewall drops datagrams", func(t *testing.T) {
		site := newSite(t, fiveAnd(withLauncher)...)
		site[5].deaf.Store(true)
		r := goBackUnseen(site[1], site[:5]...)
		story(t, r)
	})
	t.Run("with all but one, whose connection is broken", func(t *testing.T) {
		site := newSite(t, fiveAnd(withLauncher)...)
		r := goBackUnseen(site[1], site[:5]...)
		if err := Probe(t.Context(), r.others, site[5].address); err != nil {
			t.Fatal(err)
		}
		site[5].deaf.Store(true)
		site[5].hold.Store(new(func() { site[5].hold.Store(nil); panic(http.ErrAbortHandler) }))
		story(t, r)
	})
}

func TestAShardThatHasNotGoneBackAnswersWhateverBefallsTheOthers(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd(withGateway)...)
	r := site[1].run(newVolume(t))
	r.eventuallyAnswers("at first")
	powerOff(site[0])
	r.counts(2)
	powerOn(site[0])
	r.eventuallyAnswers("once a machine is back that has missed some counts")
	site[5].freeze()
	r.eventuallyAnswers("while one hangs")
	powerOff(site[0], site[2], site[3])
	r.eventuallyAnswers("by the last")
}

// slowDown has machines answer late, and not so late that they count as silent.
func slowDown(machines ...*machine) {
	delay := func() { time.Sleep(3 * rollback.Late / 2) }
	for _, m := range machines {
		m.hold.Store(&delay)
	}
}

// The first start of this program overrules nobody whom the last would have heard.
func TestAnOlderProgramsDiskIsFoundOutByAnyMachine(t *testing.T) {
	site, disk := newSite(t, fiveAnd(withLauncher)...), newVolume(t)
	site[1].run(disk)
	disk = disk.copy()
	r := site[1].run(disk)
	old, revert := disk.copy(), snapshot(site[:5]...)
	value := seal(map[string]any{"history": r.history}, r.claim.Partition)
	claim := golden.Must(old.Claim(t.Context(), store.Bid{Partition: r.claim.Partition, Incarnation: r.claim.Incarnation + 1}))
	if err := old.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: value}}}); err != nil {
		t.Fatal(err)
	}
	r.counts(3)
	revert()
	powerOn(site[:5]...)
	site[1].isFoundOut(old, disk.copy())
}

// Bug A38. The other machines are well, and note the count.
func TestAShardOfSeveralMachinesServesWhileItsUpHangs(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd(withLauncher)...)
	r := site[1].run(newVolume(t))
	site[1].freeze()
	r.counts(1)
	for _, i := range []int{0, 5} {
		if told := site[i].mirror.Load().recall(1).History.Count(); told < r.counted {
			t.Errorf("it serves, and m%d does not hear of that", i)
		}
	}
}

// A machine whose `up` has stayed up waits for no silent seed, so it must have missed no count.
func TestAnUpThatWakesKnowsWhatItsShardToldTheOthers(t *testing.T) {
	t.Parallel()
	site, newest := newSite(t, fiveAnd()...), newVolume(t)
	r := site[1].run(newest)
	old, wake := newest.copy(), site[1].freeze()
	cutOff(true, site[2:]...)
	r.counts(1)
	wake()
	cutOff(false, site...)
	powerOff(site[0])
	site[1].isFoundOut(old, newest.copy())
}

func TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		befall func(site []*machine)
		want   string
	}{
		"only a launcher hears it": {func(site []*machine) { cutOff(true, site[:5]...) }, "none of [m0 m2 m3 m4] notes its counts"},
		"another has its address":  {func(site []*machine) { site[0].successor.Store(new("m1")) }, "m0 takes no count"},
		"a file gives it to another": {func(site []*machine) {
			cfg, machines := site[0].cfg, slices.Clone(site[0].cfg.Topology().Machines)
			machines[1].Host = "spare"
			cfg.Topology = func() topology.Topology { return topology.New(machines) }
			site[0].mirror.Store(NewMirror(cfg, report{}))
		}, "m0 takes no count"},
		"a machine knows better": {func(site []*machine) {
			mirror := site[5].mirror.Load()
			mirror.hear(report{1: mirror.recall(1).History.Advance(nil, true).Advance(nil, true)})
		}, errBehind.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := newSite(t, fiveAnd(withLauncher)...)
			r := site[1].run(newVolume(t))
			site[1].freeze()
			story.befall(site)
			says(t, r.step(), story.want)
		})
	}
}

// Its counts would have the machines that have yet to hear of its successor refuse that.
func TestAShardThatIsDisownedCountsNoMoreUntilItsUpIsBack(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd()...)
	r := site[1].run(newVolume(t))
	wake := site[1].freeze()
	site[0].successor.Store(new("m1"))
	says(t, r.step(), "m0 takes no count")
	powerOff(site[0])
	says(t, r.step(), "m0 takes no count")
	wake()
	r.counts(1)
}

// A replicated is a volume to which a standby has attached once.
type replicated struct{ *volume }

func (replicated) Attachments() uint64 { return 1 }

// A standby takes another's place between two counts. The shard answers, every machine loses power
// before its next save, and the first standby is promoted.
func TestAStandbyThatHasBeenReplacedIsFoundBehind(t *testing.T) {
	for name, roles := range map[string][]topology.Roles{"one machine": {withAll}, "five": fiveAnd()} {
		t.Run(name, func(t *testing.T) {
			site, primary := newSite(t, roles...), newVolume(t)
			r := site[0].run(primary)
			snapshot(site...)
			first, lease := primary.copy(), shard.NewLease(replicated{primary})
			if err := r.countAndCover(t.Context(), lease, nil); err != nil || !lease.IsCovered() {
				t.Fatalf("the shard does not answer: %v", err)
			}
			second := primary.copy()
			powerOn(site...) // with only what they have saved
			site[0].isFoundOut(first, second)
		})
	}
}

// Bug M20. Each witness takes longer to save a new run than the shard waits.
func TestAStandbyIsCoveredThoughSavesAreSlow(t *testing.T) {
	t.Parallel()
	site, primary := newSite(t, fiveAnd()...), newVolume(t)
	r, lease := site[0].run(primary), shard.NewLease(replicated{primary})
	tryWhileSavesWait := func() error {
		for _, m := range site[1:] {
			mirror := m.mirror.Load()
			mirror.saving.Lock()
			defer mirror.Save()
			defer mirror.saving.Unlock()
		}
		return r.countAndCover(t.Context(), lease, nil)
	}
	if tryWhileSavesWait() == nil || lease.IsCovered() {
		t.Fatal("the shard answers, and no other witness has saved its count")
	}
	if err := tryWhileSavesWait(); err != nil || !lease.IsCovered() {
		t.Fatalf("the next try waits for another save: %v", err)
	}
}
