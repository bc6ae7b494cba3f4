package witness

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// A markingStore writes each step in the very commit that it numbers.
type markingStore interface {
	MarkCommits(diskstore.Marker)
	Mark(context.Context) error
}

// draw reads the clock too, since a snapshot has the generator's state.
func draw() uint64 { return rand.Uint64() ^ uint64(time.Now().UnixNano()) }

func drawTag() uint16 { return uint16(draw()%math.MaxUint16) + 1 }

// commits are those of a store that marks them itself. They are safe for concurrent use.
type commits interface {
	progress() progress
	// store has it store a mark that follows all which has ended.
	store(context.Context) error
}

type progress struct {
	last rollback.Mark // up to which every commit is durable
	rollback.Numbered
	isStuck  bool // last goes no further without a call of store
	wentBack bool
}

// markCommits returns nil if the disk's store cannot.
func (d *disk) markCommits() commits {
	switch st := d.Store.(type) {
	case markingDatabase:
		return d.markTransactions(st)
	case markingStore:
		f := &frames{markingStore: st}
		synced := func(step uint64, tag uint16) { f.packed.Store(step<<16 | uint64(tag)) }
		synced(uint64(d.firstStep), 0)
		st.MarkCommits(diskstore.Marker{Partition: stepsOf(d.cfg.Number), Tag: drawTag, Synced: synced})
		return f
	case steppingStore:
		s := &slots{steppingStore: st}
		s.last.Store(&progress{last: rollback.Mark{Step: d.firstStep}, Numbered: rollback.Numbered{Begun: d.firstStep, Ended: d.firstStep}})
		st.TakeSteps(stepsOf(d.cfg.Number), s.follow)
		return s
	}
	return nil
}

// A steppingStore is a bucket. It stores no tags, since two branches of a run cannot both have a slot.
type steppingStore interface {
	TakeSteps(partition string, tell func(confirmed, owed uint64))
	Mark(context.Context) error
}

// slots are the commits of a bucket.
type slots struct {
	steppingStore
	last atomic.Pointer[progress]
}

func (s *slots) store(ctx context.Context) error { return s.Mark(ctx) }
func (s *slots) progress() progress              { return *s.last.Load() }

func (s *slots) follow(confirmed, owed uint64) {
	p := s.progress()
	if step := rollback.Step(confirmed); step > p.last.Step {
		p.last = rollback.Mark{Step: step, Tag: rollback.Tag(drawTag())}
	}
	p.Ended = max(p.last.Step, rollback.Step(owed))
	p.Begun = p.Ended
	s.last.Store(&p)
}

// frames are the commits of a shard's own disk.
type frames struct {
	markingStore
	packed atomic.Uint64
}

func (f *frames) store(ctx context.Context) error { return f.Mark(ctx) }

func (f *frames) progress() progress {
	packed := f.packed.Load()
	m := rollback.Mark{Step: rollback.Step(packed >> 16), Tag: rollback.Tag(packed)}
	return progress{last: m, Numbered: rollback.Numbered{Begun: m.Step, Ended: m.Step, Exact: true}}
}

// checkTags adds to a verdict the branch that a disk has lost, if a machine holds a mark of it. The disk
// has then gone back with its machine's memory, and taken as many steps again.
func (d *disk) checkTags(ctx context.Context, found entry, v *Verdict) error {
	//guard:shard-notes-that-it-has-forked found.Forked => false
	forked := found.Forked
	// A disk that has not counted since it was found behind knows of a run whose marks are not its own.
	//guard:disk-is-not-judged-by-another-disks-tags false
	if found.History.last().Count == 0 && !found.History.latest().Ended {
		v.Marks = nil
	}
	for _, m := range v.Marks {
		disowned, err := d.disowns(ctx, m)
		if err != nil {
			return err
		}
		//guard:disk-is-judged-by-its-tags forked || disowned && false
		forked = forked || disowned
	}
	if forked {
		v.Missed = merge(v.Missed, History{found.History.latest().lostBranch()})
	}
	return nil
}

// disowns reports whether the store has surely taken a mark's step under another tag.
func (d *disk) disowns(ctx context.Context, m rollback.Mark) (bool, error) {
	//guard:database-is-judged-by-its-tags is && false
	if _, is := d.Store.(markingDatabase); is {
		return d.databaseDisowns(ctx, m)
	}
	tag, err := diskstore.TagOf(ctx, d, stepsOf(d.cfg.Number), uint64(m.Step))
	return tag != 0 && rollback.Tag(tag) != m.Tag, err
}
