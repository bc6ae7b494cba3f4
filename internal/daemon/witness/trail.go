package witness

import (
	"context"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// This file finds out that a shard has taken a count twice, as one does that is resumed from a snapshot of its memory.
// It could otherwise count past a machine that knows better, before that is heard.
//
// Each count draws a tag, and carries those of the last few. A machine compares them with what it remembers, and if
// it has missed too many for that, with what the shard's own machine does. If they differ, it remembers a further run,
// which stands for the branch that was lost. The disk lacks that run, so the rule does the rest.

const (
	tagBits     = 16
	trailLength = 64 / tagBits
	// keptTrails is how many counts of each of its own shards a machine remembers.
	keptTrails = 4096
)

// tagged gives its tag to the count that Advance has just taken. It changes h.
func (h History) tagged(life uint32, tag uint16) History {
	for i := range len(h) - 2 {
		h[i].Life, h[i].Trail = 0, 0 // which keeps a long history short
	}
	run := &h[len(h)-1]
	run.Life, run.Trail = life, run.Trail|uint64(tag)
	return h
}

// follows compares a history with a count that was seen earlier. It is unsure if it has come too far since.
func (h History) follows(seen Run) (follows, sure bool) {
	now, _ := h.find(seen.Boot)
	if seen.Life == 0 || now.Life != seen.Life || now.Count < seen.Count {
		return true, true
	}
	if now.Count-seen.Count >= trailLength {
		return true, false
	}
	since := tagBits * (now.Count - seen.Count)
	return now.Trail>>since == seen.Trail<<since>>since, true
}

// A footprint is the trail that a process had at a count.
type footprint struct {
	count, trail uint64
	life         uint32
}

// A gap is the last count that a machine saw before it missed some.
type gap struct {
	seen Run
	due  bool // the shard has been heard of since its machine was last asked
}

// checkTrail is told of a history before the mirror weighs it. The caller holds mu.
func (m *Mirror) checkTrail(number int, h History) {
	seen := m.remembered[number].latest()
	follows, sure := h.follows(seen)
	if earlier, has := m.gaps[number]; has {
		m.gaps[number] = gap{earlier.seen, true}
	} else if !sure {
		m.gaps[number] = gap{seen, true}
	}
	//guard:count-that-was-taken-twice-puts-disk-behind !follows => !follows && false
	if !follows {
		m.noteBranch(number, seen)
	}
}

// lostBranch returns the run that stands for what a shard has forgotten of one. Every machine gives it the same boot, so the disk refills only once.
func (r Run) lostBranch() Run {
	return Run{Boot: ^r.Boot, Count: r.Count, Partial: r.Partial, Holds: r.Holds, Format: r.Format}
}

// noteBranch is told of a count that the shard has forgotten. The caller holds mu.
func (m *Mirror) noteBranch(number int, seen Run) {
	if h := m.remembered[number]; h.index(^seen.Boot) < 0 {
		h = append(slices.Clone(h), seen.lostBranch())
		m.remembered[number], m.unsaved = h[max(0, len(h)-maxRuns):], true
	}
}

// keepTrails is told the counts of the machine's own shards. The caller holds mu.
func (m *Mirror) keepTrails(r report) {
	for number, h := range r {
		if m.trails[number] == nil {
			m.trails[number] = new([keptTrails]footprint)
		}
		run := h.latest()
		m.trails[number][run.Count%keptTrails] = footprint{run.Count, run.Trail, run.Life}
	}
}

// disowns reports whether one of the machine's own shards took the one count in a report under another tag.
func (m *Mirror) disowns(r report) (bool, error) {
	number, err := r.onlyShard()
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil || m.trails[number] == nil {
		return false, err
	}
	seen := r[number].last()
	own := m.trails[number][seen.Count%keptTrails]
	return own.life == seen.Life && own.count == seen.Count && own.trail != seen.Trail, nil
}

// closeGap asks one shard's machine about a gap. So after an overload, each machine makes one more call a second.
func (m *Mirror) closeGap(ctx context.Context) {
	number, seen := m.nextGap()
	t := m.cfg.Topology()
	shards := t.Servers[topology.Store]
	if number < 0 || number >= len(shards) {
		return
	}
	host, listed := t.Machine(shards[number].Host)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var disowned bool
	if !listed || m.cfg.Control.Once().Do(ctx, http.MethodPost, host.Control, trailPath, report{number: {{Count: seen.Count, Life: seen.Life, Trail: seen.Trail}}}, &disowned) != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	//guard:machine-that-has-missed-counts-checks-its-last disowned => false
	if delete(m.gaps, number); disowned {
		m.noteBranch(number, seen)
	}
}

// nextGap returns a gap that is due, or else a negative number.
func (m *Mirror) nextGap() (number int, seen Run) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number, g := range m.gaps {
		if g.due {
			m.gaps[number] = gap{seen: g.seen}
			return number, g.seen
		}
	}
	return -1, Run{}
}
