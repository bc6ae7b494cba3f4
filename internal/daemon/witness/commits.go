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

// A markingStore writes each step in the very commit that it numbers. Any other needs a call for that.
type markingStore interface {
	MarkCommits(diskstore.Marker)
	Mark(context.Context) error
}

// draw reads the clock too, since a snapshot has the generator's state.
func draw() uint64 { return rand.Uint64() ^ uint64(time.Now().UnixNano()) }

func drawTag() uint16 { return uint16(draw()%math.MaxUint16) + 1 }

// commits has the last mark of a markingStore. It is safe for concurrent use.
type commits struct {
	markingStore
	packed atomic.Uint64
}

// markCommits returns nil if the disk's store cannot.
func (d *disk) markCommits() *commits {
	st, can := d.Store.(markingStore)
	if !can {
		return nil
	}
	c := &commits{markingStore: st}
	synced := func(step uint64, tag uint16) { c.packed.Store(step<<16 | uint64(tag)) }
	synced(uint64(d.firstStep), 0)
	st.MarkCommits(diskstore.Marker{Partition: stepsOf(d.cfg.Number), Tag: drawTag, Synced: synced})
	return c
}

func (c *commits) last() rollback.Mark {
	packed := c.packed.Load()
	return rollback.Mark{Step: rollback.Step(packed >> 16), Tag: rollback.Tag(packed)}
}

// checkTags adds to a verdict the branch that a disk has lost, if a machine holds a mark of it. The disk
// has then gone back with its machine's memory, and taken as many steps again.
func (d *disk) checkTags(ctx context.Context, found History, v *Verdict) error {
	for _, m := range v.Marks {
		tag, err := diskstore.TagOf(ctx, d, stepsOf(d.cfg.Number), uint64(m.Step))
		if err != nil {
			return err
		}
		//guard:disk-is-judged-by-its-tags rollback.Tag(tag) != m.Tag => false
		if tag != 0 && rollback.Tag(tag) != m.Tag {
			v.Missed = merge(v.Missed, History{found.latest().lostBranch()})
		}
	}
	return nil
}
