package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/postgres"
)

const (
	// CountEvery is how often a shard counts, and how often its witnesses hear of that.
	CountEvery = time.Second
	// storePatience is how long a count waits for the store.
	storePatience = 10 * store.Timeout
	// refillPoll is the least time between two looks for records that have refilled.
	refillPoll = 100 * time.Millisecond
	// askAllEvery is how often a lapsed lease alone has every machine asked. That would otherwise feed the
	// overload from which it has lapsed. A pause that the shard has noticed always does.
	askAllEvery = 30 * time.Second
	// wholePoll is the most time between two questions of whether all have.
	wholePoll = 30 * time.Second
)

// An entry is what a shard keeps in its own store.
type entry struct {
	History History `json:"history"`
	// Location is where an outside store was when the entry was written, and Boot is the boot that it had.
	Location string     `json:"location,omitempty"`
	Boot     store.Boot `json:"boot,omitempty"`
	// ServerBoot is that of a database's server. Earlier releases had it for their Boot.
	ServerBoot store.Boot `json:"server_boot,omitempty"`
	// Cluster is the one that wrote it. After a restore it changes with the first count, when the witnesses know of the run.
	Cluster string `json:"cluster,omitempty"`
	Lineage string `json:"lineage,omitempty"` // see group.LineageOf
	// Panels save the marks that follow: see handover.
	Panels []rollback.Panel `json:"panels,omitempty"`
	// Database is the identity of the one that it was written to.
	Database string `json:"database,omitempty"`
	// Forked says that its last run ended on being shown a mark which it did not make. The store may keep no tag so old.
	Forked bool `json:"forked,omitempty"`
}

// nextRun returns the boot under which the store is to count. A table keeps its boot when
// its shard restarts, and the run goes on. But one that has been displaced meanwhile needs a run
// of its own: counting on in the old one would pass for work that its successor lacks. So does one
// that has been restored, so that its original's witnesses can tell.
func (e entry) nextRun(boot store.Boot, v Verdict) store.Boot {
	switch {
	case len(v.Missed) > 0, v.Restored:
		return store.NewBoot()
	case e.Boot == boot:
		return e.History.last().Boot
	}
	return boot
}

const version = 1

var entryKey = []byte("history")

// partitionOf has the shard's number in it, because shards may share a table.
func partitionOf(number int) string { return diskstore.CountPrefix + strconv.Itoa(number) }

func seal(v any, name string) []byte {
	body, _ := json.Marshal(v) // it holds only numbers and strings
	return codec.Seal(body, version, []byte(name))
}

func unseal(sealed []byte, name string, v any) error {
	body, err := codec.Open(sealed, version, []byte(name))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

// readEntry returns a shard's entry, and the page that it was on. One that is damaged
// shows nothing, so the disk is judged as an empty one is.
func readEntry(ctx context.Context, st store.Store, number int) (e entry, page store.Page, err error) {
	page, err = st.Read(ctx, store.Key(partitionOf(number), entryKey))
	if err == nil && len(page.Items) > 0 {
		err = unseal(page.Items[0].Value, partitionOf(number), &e)
	}
	if errors.Is(err, codec.ErrDamaged) {
		return entry{}, page, nil
	}
	e.Boot = cmp.Or(e.Boot, e.History.last().Boot) // an older entry has only that of its run
	return e, page, err
}

// A disk is a shard's open store, whose boot never changes.
type disk struct {
	store.Store
	lister store.Lister // nil if the store is none
	cfg    shard.Config
	up     *httpjson.Client
	others *httpjson.Client // for the other machines

	boot     store.Boot
	rebooted bool        // the store has not counted under its boot, and so has not served
	claim    store.Claim // on its entry
	token    uint64      // of its bids
	reclaim  bool        // the next write needs a new claim
	history  History
	cluster  string  // see entry
	database string  // likewise
	stored   History // the latest that the store has confirmed, or else the one that the run began with
	storedAt time.Time
	counted  uint64         // the highest count that the store has confirmed
	unnoted  bool           // the last count has failed
	renewed  uint64         // how often a standby had attached before the count that ended the last run
	whole    atomic.Bool    // every group has been seen to have its record here
	warrant  quorum.Warrant // that the store has

	refills chan []string           // records for the next count to list
	noted   atomic.Pointer[History] // the last that the witnesses have
	life    uint32                  // see Run

	firstStep rollback.Step                  // that the store had when it was judged
	firstRows rollback.Rows                  // likewise, in a database
	unproved  *lateProof                     // nil unless the machines that were silent then may yet prove it whole, or behind
	proved    atomic.Pointer[quorum.Streaks] // for the next count to store, once they have
	memory    memory
	home      markFile
	lookout   *lookout
	askedAll  time.Time // when every machine last was

	telling          sync.Mutex  // is held for a round, so that none overtakes another
	disowned         error       // why the shard may not speak for its `up` until that answers again
	hangs            atomic.Bool // `up` has left the last count unanswered
	rebuffed         atomic.Bool // since `up` last answered, a machine has refused a count of the shard's own telling
	roll, deputyRoll *rollcall.Roll
}

func newDisk(st store.Store, cfg shard.Config, up *httpjson.Client) *disk {
	d := &disk{Store: st, cfg: cfg, up: up, others: up.Polling(askTimeout), token: rand.Uint64(), roll: newRoll(), deputyRoll: newRoll()}
	d.refills, d.life = make(chan []string), rand.Uint32()|1
	if !cfg.NeverGoesBack() { // such a store is refused if it is behind, and so never refills
		d.lister, _ = st.(store.Lister)
	}
	return d
}

// Gate returns the [shard.Gate] that has the shard's own `up` judge its disk.
func Gate(cfg shard.Config, up *httpjson.Client) shard.Gate {
	return func(ctx context.Context, st store.Store) (func(context.Context, *shard.Lease) error, error) {
		d := newDisk(st, cfg, up)
		return d.keepCounting, d.admit(ctx)
	}
}

// admit returns nil once the disk may serve. Until then it changes no record.
func (d *disk) admit(ctx context.Context) error {
	found, page, err := readEntry(ctx, d, d.cfg.Number)
	if err != nil {
		return err
	}
	if err := d.readSteps(ctx); err != nil {
		return err
	}
	//guard:disk-is-judged-by-its-step skip
	found.History = found.History.at(d.firstStep)
	d.lookout = newLookout(d)
	//guard:debt-to-old-panel-outlives-restart false
	if found.Cluster == d.cfg.Cluster {
		d.lookout.named = found.Panels
	}
	v, err := d.awaitVerdict(ctx, found, page.Boot)
	if err != nil {
		return err
	}
	d.boot, d.askedAll = page.Boot, time.Now()
	// A database's server keeps its boot when its shard restarts, so a damaged entry does not show that it has a new one.
	//guard:databases-damaged-entry-does-not-show-that-its-boot-is-new found.Boot != 0 => true
	d.rebooted = found.Boot != page.Boot && !d.serverRanOn(found) && (found.Boot != 0 || d.cfg.Location() == "")
	restored := v.Restored || d.cfg.Origin.Cluster != "" && found.Cluster != d.cfg.Cluster
	parted := !restored && !group.SameLineage(found.Lineage, group.LineageOf(d.cfg.Instance))
	//guard:stored-lineage-spares-originals-database parted => parted && false
	if parted && len(v.Missed) > 0 && d.cfg.IsAt(ctx, found.Location) {
		return errOtherLineage
	}
	if err := d.markLosses(ctx, found, v); err != nil {
		return err
	}
	// Functions write to a table while no shard counts, so a copy that has every count may yet lack
	// bookings. It is refused whether or not functions run now, since they may have before, until an
	// operator restores from it.
	//
	// A copy has another boot than its entry, until a trial serves it. That begins a run which these witnesses have
	// not heard of, as no restart on a table does. Only the table of the shard's first run is then known to be no copy.
	//guard:trial-does-not-make-copy-of-table-original false
	tried := v.Ahead && len(found.History) > 0 && found.History[0].Boot != page.Boot
	//guard:copy-of-table-needs-restore false
	if d.cfg.IsTable() && (d.rebooted || tried) && found.History.heldRecords() && !restored {
		return errAnotherTable
	}
	//guard:copy-of-bucket-needs-restore false
	if d.cfg.IsBucket() && d.rebooted && found.History.heldRecords() && !restored {
		return errAnotherBucket
	}
	if d.database, err = identityOf(ctx, d.Store); err != nil {
		return err
	}
	d.history = v.Begin(found.History, found.nextRun(page.Boot, v))
	if run := &d.history[len(d.history)-1]; run.Count == 0 {
		run.Format = datadir.Format
	}
	//guard:databases-first-count-is-read-back-too found.History.Count() => 0
	d.stored, d.counted = d.history, found.History.Count()
	if d.cluster = d.cfg.Cluster; restored {
		d.cluster = found.Cluster
	}
	d.whole.Store(d.lister == nil)
	d.claim, err = d.Claim(ctx, store.Bid{Partition: partitionOf(d.cfg.Number), Incarnation: page.Incarnation + 1, Token: d.token})
	if err != nil {
		return err
	}
	return d.storeStreak(ctx, found, v)
}

func (d *disk) redundancy(ctx context.Context) (r shard.Redundancy, err error) {
	err = d.up.Get(ctx, d.cfg.Admin, fmt.Sprint(shard.RedundancyPath, d.cfg.Number), &r)
	return r, err
}

// call tells the shard's `up` of a history.
func (d *disk) call(ctx context.Context, path string, h History, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 3*askTimeout)
	defer cancel()
	err := d.up.Do(ctx, http.MethodPost, d.cfg.Admin, path, report{d.cfg.Number: h}, answer)
	if isBehind(err) {
		return errRestart
	}
	if problem, ok := errors.AsType[*httpjson.Problem](err); ok {
		return errors.New(problem.Detail)
	}
	if err != nil {
		return fmt.Errorf("its machine's `up` does not answer, so see that it is not paused or starved: %w", err)
	}
	return nil
}

var errReplaced = errors.New("its disk was last used before the upgrade, and the older release went on with another. If a loss was accepted meanwhile, " +
	"it may hold bookings that no other has. To go on as now, put the other disk back, or an empty one. To go back, stop the cluster, " +
	"mount all the disks of that time, and run `mayfly restore --in-place` and then `mayfly accept-loss`")

// markLosses marks the records that a verdict finds lost. Their logs stay, for an operator
// who accepts the loss. A crash leaves the history as it was, so the rest are marked next time.
func (d *disk) markLosses(ctx context.Context, found entry, v Verdict) error {
	if len(v.Missed) == 0 {
		return nil
	}
	evidence := showBehind(found.History, v.Missed)
	//guard:empty-table-stands-in-for-no-other d.lister == nil && len(found.History) > 0
	if d.lister == nil {
		// An empty one is refused too. It could not say which records it had refilled, so
		// its first count would put the real store behind.
		return fmt.Errorf("%w: %s. Give the right one, or restore the data folders too", shard.ErrBehind, evidence)
	}
	// Before folder format 4 an entry named no cluster, and an accepted loss kept the old names. So such a disk
	// may hold the only copy of a history that was given up, under the names of records that would refill.
	//guard:replaced-disk-from-before-format-4-is-not-refilled false
	if found.Cluster != d.cfg.Cluster && d.cfg.Origin.Cluster == "" && found.History.wasReplacedInFormat3(v.Missed) {
		return errReplaced
	}
	partitions, err := d.partitions(ctx)
	if err != nil {
		return err
	}
	mark := records.MarkLost
	//guard:mark-on-disk-that-is-behind-ends-no-worker false
	//guard:mark-fences-worker-that-no-new-boot-has true
	if d.rebooted {
		mark = records.MarkLostInPlace
	}
	var marked atomic.Bool
	marks, marking := errgroup.WithContext(ctx)
	marks.SetLimit(32)
	// A record takes writes as soon as it has refilled, and its run lists it only later.
	//guard:disk-that-lacks-step-loses-records-that-its-run-has-yet-to-list false
	wentBack := found.History.lacksSteps(v.Missed)
	for _, p := range partitions {
		if wentBack || v.Loses(p) {
			marks.Go(func() error {
				wasIntact, err := mark(marking, d, p)
				if wasIntact {
					marked.Store(true)
				}
				return err
			})
		}
	}
	err = marks.Wait()
	if marked.Load() {
		slog.Error("the shard's disk is behind, so its records count as lost", "shard", d.cfg.Number, "evidence", evidence)
	}
	// The mark begins no epoch. Under its old boot, a record that had rejoined would pass for the one that cast a forgotten vote.
	//guard:database-that-is-behind-gets-new-boot ok && false
	if db, ok := d.Store.(bootEnder); ok && err == nil && !d.rebooted && (found.Boot != 0 || marked.Load()) {
		return cmp.Or(db.EndBoot(ctx, d.boot), errRestart)
	}
	return err
}

// A bootEnder is a store whose server keeps its boot when its shard restarts, unless it is told otherwise.
type bootEnder interface {
	EndBoot(context.Context, store.Boot) error
}

func (d *disk) partitions(ctx context.Context) ([]string, error) {
	if d.lister == nil {
		return nil, nil
	}
	all, err := d.lister.Partitions(ctx)
	return slices.DeleteFunc(all, func(p string) bool { return strings.HasPrefix(p, store.CountPrefix) }), err
}

// keepCounting counts until ctx is done, or the store is no longer the one that was judged. It
// rides out any other failure, but the shard answers only while its counts are being noted.
func (d *disk) keepCounting(ctx context.Context, lease *shard.Lease) error {
	defer d.others.Close()
	defer d.lookout.close()
	var looking sync.WaitGroup
	defer looking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A look at every record can take longer than the lease lasts, so no count waits for one.
	first := d.history
	looking.Go(func() { d.watchRefills(ctx, first, d.refills) })
	if d.unproved != nil {
		looking.Go(func() { d.seekProof(ctx, *d.unproved, first) })
	}
	// A table cannot go back, and any copy of one is refused.
	//guard:shard-takes-steps false
	if !d.cfg.IsTable() {
		d.lookout.takeSteps(lease)
		looking.Go(func() { d.lookout.pulse.run(ctx) })
	}
	d.lookout.tended = d.askedAll
	lease.SetDeputy(d.deputy())
	lease.SetWitnesses(func(wanted rollback.Demand) (rollback.Grant, time.Duration) {
		return d.lookout.tend(ctx, lease, wanted)
	})
	looking.Go(func() { d.lookout.settleDoubts(ctx, func() error { return d.repeat(ctx, lease) }) })

	var refilled []string
	for {
		due := time.After(CountEvery)
		switch err := d.countAndCover(ctx, lease, refilled); {
		case err == nil && !lease.IsCovered(): // a standby has attached meanwhile, and answers wait
			continue
		case err == nil:
			refilled = nil
		case errors.Is(err, store.ErrFenced):
			//guard:shard-gives-up-store-that-another-has-taken nil
			return ErrInUse
		case errors.Is(err, errAbsent):
			return err
		case errors.Is(err, store.ErrRestarted):
			d.memory.forget()
			if d.lookout.hasForked() {
				d.store(ctx) // the last count may have come just before that
			}
			return err
		default:
			lease.Miss(err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-due:
		case more := <-d.refills:
			refilled = append(refilled, more...)
		}
	}
}

// countAndCover counts. If a standby has attached, it then begins another run and counts again, since
// witnesses save a new run before they answer, and other counts only later. The store keeps its boot,
// for it has lost nothing: a new one would have every route rejoin, which one dead shard prevents.
//
// A save may take longer than the shard waits, so the next try goes on with the same run.
func (d *disk) countAndCover(ctx context.Context, lease *shard.Lease, refilled []string) error {
	covered, attachments := lease.IsCovered(), lease.Attachments()
	if err := d.count(ctx, lease, refilled); err != nil || covered {
		return err
	}
	//guard:count-that-covers-new-standby-is-saved-at-once false
	if d.renewed != attachments {
		d.history, d.renewed = d.history.Renew(store.NewBoot()), attachments
	}
	err := d.count(ctx, lease, nil)
	if err == nil {
		lease.Cover(attachments)
	}
	return err
}

// count takes the history one step on, and tells the witnesses of it once it is on the disk.
func (d *disk) count(ctx context.Context, lease *shard.Lease, refilled []string) error {
	// A shard that has gone back with its memory could otherwise count past those who know that,
	// while they are out of its reach. It serves nothing meanwhile, so it has nothing to count.
	//guard:shard-that-nobody-hears-does-not-count-on false
	stalled := d.unnoted && lease.Err() != nil
	if d.history.last().Count == 0 || stalled {
		d.reclaim = d.reclaim || stalled && d.cfg.Dir == "" // which shows that an outside store is in use
		if err := d.publish(ctx, lease); err != nil {
			return err
		}
	}
	d.history = d.history.Advance(refilled, d.whole.Load()).tagged(d.life, drawTag())
	err := d.publish(ctx, lease)
	d.unnoted = err != nil
	return err
}

func (d *disk) publish(ctx context.Context, lease *shard.Lease) error {
	// A full disk takes no puts, so it has nothing to count. It still answers reads, so it must
	// still hear whether it has been replaced.
	unstored := d.storeUnderLease(ctx, lease)
	if unstored != nil && !errors.Is(unstored, diskstore.ErrFull) {
		return fmt.Errorf("its store does not take the count: %w", unstored)
	}
	//guard:full-disks-lease-needs-witness-too insert if unstored != nil { lease.Renew(time.Now()); return unstored }
	return cmp.Or(d.tell(ctx, lease, d.stored), unstored)
}

// tell renews the lease if the witnesses note a history, and no machine knows better.
func (d *disk) tell(ctx context.Context, lease *shard.Lease, h History) error {
	d.telling.Lock()
	defer d.telling.Unlock()
	began := time.Now()
	err := d.round(ctx, lease, h)
	if err == nil {
		lease.Renew(began)
	}
	return err
}

// repeat has the last history noted again, for the calls that wait. It renews no lease, since the store may be stuck.
func (d *disk) repeat(ctx context.Context, lease *shard.Lease) error {
	d.telling.Lock()
	defer d.telling.Unlock()
	if err := lease.Err(); err != nil {
		return err
	}
	return d.round(ctx, lease, *d.lookout.told.Load())
}

// round has a history noted, and the lookout told of that. The caller holds telling.
func (d *disk) round(ctx context.Context, lease *shard.Lease, h History) error {
	inDoubt, err := d.lookout.announce(h)
	if err != nil {
		return err
	}
	began := time.Now()
	// A shard that has been paused may have gone back, and any machine may know.
	//guard:lapsed-lease-has-every-machine-asked lease.Err() != nil => false
	//guard:leap-has-every-machine-asked || inDoubt => || inDoubt && false
	wary := lease.Err() != nil && !isWithin(askAllEvery, d.askedAll) || inDoubt
	given, err := d.announce(ctx, h)
	if err == nil && wary {
		d.askedAll, err = began, d.askTheRest(ctx, h, given.Rest)
	}
	if errors.Is(err, errBehind) {
		d.lookout.findBehind()
	}
	if err != nil {
		return err
	}
	d.noted.Store(&h)
	d.lookout.follow(began, given)
	return nil
}

// announce has a history noted, through `up` as a rule.
func (d *disk) announce(ctx context.Context, h History) (given receipt, err error) {
	last, brief := *d.lookout.given.Load(), ctx
	if last.Steady = 0; last.Folder != "" || last.Proxy != nil {
		var cancel func()
		brief, cancel = context.WithTimeout(ctx, notePatience)
		defer cancel()
	}
	err = d.call(brief, countPath+"?"+digestParameter+"="+last.Digest, h, &given)
	hangs := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
	if d.hangs.Store(hangs); !hangs {
		d.lookout.forsaken.Store(nil)
	}
	switch {
	case err == nil:
		d.rebuffed.Store(false)
		if d.disowned = nil; given.Digest == last.Digest {
			given.Rest = last.Rest
		}
	case hangs && last.Folder != "":
		return last, d.note(last.Folder, h)
	case hangs && last.Proxy != nil:
		return last, d.tellDirectly(ctx, h, last)
	}
	return given, err
}

// storeUnderLease is store. If that is slow, it repeats the last count to the witnesses meanwhile, so
// that an overloaded store is not made a dead one. That ends storePatience after a count was last stored.
func (d *disk) storeUnderLease(ctx context.Context, lease *shard.Lease) error {
	waiting, stop := context.WithCancel(ctx)
	var repeating sync.WaitGroup
	defer repeating.Wait()
	defer stop()
	last, until := d.stored, d.storedAt.Add(storePatience)
	repeating.Go(func() {
		//guard:shard-that-cannot-count-loses-its-lease-in-end time.Now().Before(until) => !until.IsZero()
		for clock.Sleep(waiting, CountEvery) && time.Now().Before(until) {
			d.tell(waiting, lease, last) // a refusal is repeated to the count that follows
		}
	})
	lease.Delay(ctx)
	return d.store(ctx)
}

// store writes the history to the shard's own store.
func (d *disk) store(ctx context.Context) error {
	// An overloaded store refuses the calls that have a deadline, and lets the others wait their turn.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(storePatience, cancel).Stop()
	if err := d.renewClaim(ctx); err != nil {
		return err
	}
	// A database can go back under a shard that runs on. The next count would cover that up.
	isDatabase := d.cfg.Location() != ""
	if isDatabase {
		found, _, err := readEntry(ctx, d, d.cfg.Number)
		if err != nil {
			return err
		}
		//guard:databases-count-is-read-back false
		if found.History.Count() < d.counted {
			return errRestart
		}
	}
	//guard:store-stays-restored-until-it-has-counted true
	if d.history.last().Count > 0 {
		d.cluster = d.cfg.Cluster
	}
	panels := d.lookout.panels()
	value := seal(entry{d.history, d.cfg.Location(), d.claim.Boot, d.serverBoot(), d.cluster, group.LineageOf(d.cfg.Instance), panels, d.database, d.lookout.hasForked()}, d.claim.Partition)
	batch := store.Batch{Puts: []store.Item{{Key: entryKey, Value: value}}}
	// A run takes no step before its first count, and so answers no read. Later counts leave a full disk's room to deletes.
	//guard:runs-first-counts-ask-for-last-room skip
	batch.Critical = d.storedAt.IsZero() || d.stored.last().Count == 0 && d.history.last().Count > 0
	warrant, isNew := d.nextWarrant()
	if isNew {
		batch.Puts = append(batch.Puts, warrant.Item())
	}
	streaks := d.proved.Load()
	if streaks != nil {
		batch.Puts = append(batch.Puts, streaks.Items()...)
	}
	if err := d.Write(ctx, d.claim, batch); err != nil {
		//guard:count-that-may-land-late-is-fenced skip
		d.reclaim = !errors.Is(err, diskstore.ErrFull)
		return err
	}
	d.stored, d.storedAt, d.counted = d.history, time.Now(), d.history.Count()
	d.reclaim, d.warrant = isDatabase, warrant
	d.lookout.hasStored(panels)
	d.proved.CompareAndSwap(streaks, nil)
	return nil
}

// renewClaim raises the claim on the entry, if that is due. It fences a write that has failed and may
// yet land, which would put the count back, so that a whole disk would pass for an old one. And if a
// database goes back between the read and the write that follow, it fences that write.
//
// It takes the entry from nobody: another shard that has claimed it has this incarnation, or a later one.
func (d *disk) renewClaim(ctx context.Context) error {
	//guard:count-is-fenced-once-its-database-has-gone-back true
	if !d.reclaim {
		return nil
	}
	claim, err := d.Claim(ctx, store.Bid{Partition: d.claim.Partition, Incarnation: d.claim.Incarnation + 1, Token: d.token})
	switch {
	case err != nil:
		return err
	case claim.Boot != d.claim.Boot:
		return store.ErrRestarted
	}
	d.claim, d.reclaim = claim, false
	return nil
}

var errAnotherTable = errors.New("its --store is not the table that it last served, but a copy, which may lack bookings. Give the right one, or restore the data folders too: see \"A shard stays down\" in the runbook")

var errAnotherBucket = errors.New("its --store is not the bucket and prefix that it last served, but a copy, which may lack bookings. Give the right one, or restore: see \"A shard stays down\" in the runbook")

var errOtherLineage = errors.New("its --store was last used by another copy of this cluster, on the other side of a restore. Give the right one, or an empty one")

// errAbsent has the shard start again, and keep its streak. Whole records speak only in pairs, so one machine that has been resumed does no harm.
var errAbsent = fmt.Errorf("its machine has been paused or resumed, and too few witnesses answer: %w", store.ErrRestarted)

// errRestart has the shard start again, and be judged.
var errRestart = fmt.Errorf("%w: %w", errBehind, store.ErrRestarted)

var (
	// ErrInUse means that another process is serving a shard from the same outside store.
	ErrInUse = errors.New("another cluster is running on it, from a copy of this one's data folder or on another machine")
	// ErrOriginal means that an outside store is not a copy, but the very one that a shard last ran on.
	ErrOriginal = errors.New("it is the very store that the cluster last ran on, and not a copy")
	// ErrStoreBehind means that a shard has counted further than a store shows.
	ErrStoreBehind = errors.New("it is behind")
)

// CheckIdle returns ErrInUse if a shard is counting in an outside store. With wantCopy it returns
// ErrOriginal if the store has the boot, the location or the identity under which one last did. A copy has none of them.
//
// Two sets of workers on one store would fence each other. That gives no wrong answer, but
// it stalls bookings, and makes a trial's real.
func CheckIdle(ctx context.Context, st store.Store, cfg shard.Config, remembered History, wantCopy bool) error {
	first, page, err := readEntry(ctx, st, cfg.Number)
	if err != nil || len(first.History) == 0 || !wantCopy && len(remembered) > 0 && first.History.Count() <= remembered.Count()+maxLag {
		return err
	}
	clock.Sleep(ctx, 5*CountEvery/2)
	second, later, err := readEntry(ctx, st, cfg.Number)
	switch {
	case err != nil:
		return err
	//guard:store-in-which-shard-counts-is-refused second.History.Count() < first.History.Count()
	case second.History.Count() != first.History.Count():
		return ErrInUse
	case later.Incarnation != page.Incarnation: // it waits for a witness
		return ErrInUse
	case wantCopy && (first.serverBoot() == page.Boot || cfg.IsAt(ctx, first.Location)):
		return ErrOriginal
	//guard:database-is-known-however-it-is-reached true
	case !wantCopy || first.Database == "":
		return nil
	}
	id, err := identityOf(ctx, st)
	if id == first.Database {
		return errSameDatabase
	}
	return err
}

var errSameDatabase = fmt.Errorf("%w (a copy of its server's files must first be given a new name, with ALTER DATABASE)", ErrOriginal)

// identityOf returns that of a store's database, if it is in one.
func identityOf(ctx context.Context, st store.Store) (string, error) {
	if db, ok := st.(postgres.Identified); ok {
		return db.Identity(ctx)
	}
	return "", nil
}

// CheckNotBehind returns an error if a store lacks something that a machine remembers of its shard.
func CheckNotBehind(ctx context.Context, st store.Store, number int, remembered History) error {
	found, _, err := readEntry(ctx, st, number)
	//guard:table-that-is-behind-is-not-restored-in-place err == nil => false
	if missed := found.History.lacks(remembered); err == nil && len(missed) > 0 {
		return fmt.Errorf("%w: %s", ErrStoreBehind, showBehind(found.History, missed))
	}
	return err
}

func showBehind(found, missed History) string {
	if found.Count() >= missed.Count() && found.lacksSteps(missed) {
		return fmt.Sprintf("it has counted to %d, but lacks writes that the shard has been seen to make", found.Count())
	}
	return fmt.Sprintf("it has counted to %d, and the shard has been seen to count to %d", found.Count(), missed.Count())
}
