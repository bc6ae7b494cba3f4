package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// This file gets a shard's marks from its store, and saves them in its own machine's folder.

const (
	// A mark that needs a call of its own is storeGap from the last, or storeLate if that has yet to end.
	storeGap, storeLate = 4 * time.Millisecond, 25 * time.Millisecond
	// maxStoring bounds those calls.
	maxStoring = 8
	// stagePatience is how long a mark may be with the store, and then with the data folders, before the shard counts as stalled.
	stagePatience = 2 * (store.Timeout + store.Grace)
)

// stepsOf names the partition whose counter is a shard's step. A counter never goes back, however late a bid lands.
func stepsOf(number int) string { return partitionOf(number) + "/steps" }

// A stepper is the part of a lookout that does so.
type stepper struct {
	tally   *rollback.Tally  // nil if the shard takes no steps
	soon    func(job func()) // see [shard.Lease.Soon]
	commits commits          // nil unless the store marks its own
	ready   rollback.Step    // the last of which machines may be told

	lists    bool     // the disk stands in for another, so a mark waits until the records that it covers are listed
	unlisted []string // those of one that has failed

	storing int
	taken   time.Duration // when the last call began
	failed  rollback.Step // the last that the store may lack, until the tally has been told

	awaited rollback.Step // the oldest that is known to be held up,
	since   time.Duration // and from when
	stage   time.Duration // when it was first awaited, or else stored
	trouble error         // the last failure since
}

// takeSteps has the shard's answers wait for marks. It comes before the shard serves.
func (l *lookout) takeSteps(lease *shard.Lease) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stepper = stepper{tally: rollback.NewTally(l.d.firstStep), soon: lease.Soon, commits: l.d.markCommits(), lists: l.d.history.standsIn(), taken: uptime() - CountEvery}
	if l.commits != nil {
		l.tally.Follow(func() rollback.Numbered { return l.commits.progress().Numbered })
	}
	l.seatPanel(*l.given.Load())
	lease.Written.Follow(l.lists)
	lease.SetTally(l.tally)
}

func (l *lookout) tendSteps(now time.Duration, lease *shard.Lease) (again time.Duration) {
	if l.tally == nil {
		return CountEvery
	}
	var p progress
	if l.commits != nil {
		p = l.commits.progress()
	}
	//guard:shard-stops-once-its-database-lacks-a-mark false
	if p.wentBack {
		l.asker.FindBehind()
		l.Recount()
		return CountEvery
	}
	if !l.lists {
		l.commit(now, p.last)
	}
	l.tally.Failed(l.failed)
	l.handOver()
	// A run takes no step before its first count, which shows that the run has begun.
	//guard:run-takes-no-step-before-its-first-count l.told.Load().last().Count == 0 => false
	if l.watch(now, lease); l.awaited == 0 || lease.Err() != nil || l.told.Load().last().Count == 0 {
		return CountEvery
	}
	gap := storeGap
	if l.storing > 0 {
		gap = storeLate
	}
	gap = max(gap, min((now-l.since)/maxStoring, rollback.Late)) // which grows while the tries lead to nothing
	isDue := l.tally.IsDue() || p.isStuck && l.storing == 0
	if (isDue || p.last.Step > max(l.ready, l.d.firstStep)) && l.storing < maxStoring && !(l.lists && l.storing > 0) && now-l.taken >= gap {
		l.take(now, lease, p.last, isDue)
	}
	return storeLate // an answer that waits keeps the loop turning
}

func (l *lookout) commit(now time.Duration, m rollback.Mark) {
	if m.Step <= max(l.ready, l.d.firstStep) {
		return
	}
	if l.ready < l.awaited {
		l.stage = now
	}
	l.ready = m.Step
	l.asker.Committed(m)
}

// take has a mark stored if the store has none that will do, and its records listed if they need to be.
// A later mark than m may cover a record that is not listed.
func (l *lookout) take(now time.Duration, lease *shard.Lease, m rollback.Mark, isDue bool) {
	if l.commits == nil {
		m = rollback.Mark{Step: l.tally.Take(), Tag: rollback.Tag(drawTag())}
	}
	var written []string
	if l.lists {
		written = slices.Compact(slices.Sorted(slices.Values(append(lease.Written.Take(), l.unlisted...))))
		l.lists, l.unlisted = l.d.noted.Load().standsIn(), nil
		lease.Written.Follow(l.lists)
	}
	//guard:step-is-stored-before-it-is-told insert l.commit(now, m)
	l.storing, l.taken = l.storing+1, now
	l.start(func(ctx context.Context) func() {
		ctx, cancel := context.WithCancel(ctx) // with no deadline, as for a count
		defer cancel()
		defer time.AfterFunc(storePatience, cancel).Stop()
		//guard:write-to-refilled-record-waits-until-that-is-listed written => nil
		err := l.d.awaitListed(ctx, written)
		if err == nil && isDue {
			lease.Delay(ctx)
			err = l.store(ctx, m.Step)
		}
		return func() {
			//guard:step-that-store-refuses-is-not-told err == nil => true
			if l.storing--; err == nil {
				l.commit(uptime(), m)
				return
			}
			if l.unlisted, l.trouble = written, fmt.Errorf("its store does not take the step: %w", err); l.commits == nil {
				l.failed = max(l.failed, m.Step)
			}
		}
	})
}

func (l *lookout) store(ctx context.Context, step rollback.Step) error {
	if l.commits != nil {
		return l.commits.store(ctx)
	}
	return l.d.storeStep(ctx, step)
}

func (d *disk) storeStep(ctx context.Context, step rollback.Step) error {
	_, err := d.Claim(ctx, store.Bid{Partition: stepsOf(d.cfg.Number), Incarnation: store.Incarnation(step), Token: d.token, Boot: d.boot})
	return err
}

// SaveAtHome writes the data folder itself, so that an `up` which hangs holds up no answer.
func (l *lookout) SaveAtHome(s rollback.Standing) {
	folder, panels := l.given.Load().Home, l.owed
	l.startBy(l.soon, func(ctx context.Context) func() {
		err := l.d.saveAtHome(ctx, folder, standIn{s, panels})
		if err != nil {
			clock.Sleep(ctx, storeLate) // before the next try
		}
		return func() {
			//guard:step-that-own-folder-refuses-clears-nothing false
			if err != nil {
				s.Mark.Step, l.trouble = 0, fmt.Errorf("its machine's data folder cannot be written: %w", err)
			}
			l.asker.SavedAtHome(s.Mark.Step)
		}
	})
}

// saveAtHome must not overlap with itself.
func (d *disk) saveAtHome(ctx context.Context, folder string, s standIn) error {
	//guard:step-is-noted-in-memory d.memory.note(s.Mark.Step) => error(nil)
	if err := d.memory.note(s.Mark.Step); err != nil {
		return err
	}
	err := d.home.save(folder, mark{s.Shard, s.Run, s.Mark})
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stagePatience)
	defer cancel()
	if d.up.Do(ctx, http.MethodPost, d.cfg.Admin, homePath, s, nil) == nil {
		return nil
	}
	return err
}

// errUnsaved's caller holds mu.
func (l *lookout) errUnsaved() error {
	if hosts := l.asker.Lagging(); len(hosts) > 0 && l.ready >= l.awaited {
		return fmt.Errorf("too few other machines have saved it. Start one of %v, or an empty machine under its name. While the catalog serves, you can also drain one that is dead", hosts)
	}
	return errors.New("its store or its machine's data folder is very slow")
}

// watch tells the lease when a mark has stalled, as opposed to being slow.
func (l *lookout) watch(now time.Duration, lease *shard.Lease) {
	if l.tally.IsClear(l.awaited) {
		l.awaited, l.since, l.stage, l.trouble = l.tally.Awaited(), now, now, nil
	}
	switch {
	case now-l.stage <= stagePatience:
		lease.Stall(nil)
	case l.trouble != nil:
		lease.Stall(l.trouble)
	default:
		lease.Stall(l.errUnsaved())
	}
}
