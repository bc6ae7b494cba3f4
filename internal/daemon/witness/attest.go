package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file is a witness's part in the steps of other machines' shards.

// maxPending bounds the marks that wait for a disk which hangs.
const maxPending = 1 << 14

var errUnknownRun = errors.New("it has saved no count of the shard's present run")

// A pendingMark waits to be saved.
type pendingMark struct {
	mark
	done func(error)
}

// attest has a mark saved that the mirror holds, and done told of that, unless it returns an error.
// The marks that come during one save share the next. The caller holds mu.
func (m *Mirror) attest(k mark, done func(error)) error {
	switch {
	// A mark says nothing without its run, and one from a shard that has been replaced would take its successor's slot.
	//guard:witness-saves-steps-only-of-run-that-it-has-saved m.saved[k.Shard].index(k.Boot) < 0 => false
	//guard:witness-saves-no-step-of-earlier-run m.remembered[k.Shard].last().Boot != k.Boot => false
	case m.saved[k.Shard].index(k.Boot) < 0, m.remembered[k.Shard].last().Boot != k.Boot:
		return errUnknownRun
	case len(m.pending) >= maxPending:
		return errors.New("its disk hangs")
	}
	if m.pending = append(m.pending, pendingMark{k, done}); !m.attesting {
		m.attesting = true
		go m.savePending()
	}
	return nil
}

// savePending saves marks until none waits.
func (m *Mirror) savePending() {
	for {
		m.mu.Lock()
		batch := m.pending
		m.pending, m.attesting = nil, len(batch) > 0
		m.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		marks := make([]mark, len(batch))
		for i, p := range batch {
			marks[i] = p.mark
		}
		err := m.marks.save(m.cfg.Folder.Path(), marks...)
		if err != nil {
			err = fmt.Errorf("its data folder cannot be written: %w", err)
		}
		for _, p := range batch {
			//guard:witness-that-cannot-save-attests-no-step p.done(err) => p.done(nil)
			p.done(err)
		}
	}
}

// A standIn asks a shard's `up` to make up for their folder, which has refused a mark.
type standIn struct {
	rollback.Standing
	Panels []rollback.Panel
}

// standIn returns nil once the mark is as sure to be heard of as if the shard had saved it at home. While this `up` runs,
// it remembers. For the time after, so many other machines save it that there are as many copies as ever.
// Failing that, the report must take it.
func (m *Mirror) standIn(ctx context.Context, s standIn) error {
	m.mu.Lock()
	isPresent := m.remembered[s.Shard].last().Boot == s.Run
	//guard:up-remembers-step-that-its-folder-refuses skip
	m.remembered.takeMarks(mark{s.Shard, s.Run, s.Mark})
	m.unsaved = true
	m.mu.Unlock()
	if !isPresent {
		return errUnknownRun
	}
	t := m.cfg.Topology()
	var seeds []string
	for _, seed := range t.Seeds() {
		seeds = append(seeds, seed.Host)
	}
	for _, p := range standInsFor(s.Panels, seeds) {
		machines := slices.DeleteFunc(slices.Clone(t.Machines), func(w topology.Machine) bool { return w.Host == m.cfg.Self || !slices.Contains(p.Witnesses, w.Host) })
		if !m.areSavedBy(ctx, s.Standing, machines, p.Need) {
			return m.Save()
		}
	}
	return nil
}

// standInsFor returns who must save a mark that a shard's own folder has refused. A disk waits for the seeds, and is proved whole by its panel.
func standInsFor(panels []rollback.Panel, seeds []string) (standIns []rollback.Panel) {
	for _, p := range panels {
		//guard:seed-that-stands-in-for-folder-is-one-more min(p.Need, 1) + 1 => 1
		standIns = append(standIns, rollback.Panel{Witnesses: seeds, Need: min(p.Need, 1) + 1})
		if p.Spare() > 0 {
			standIns = append(standIns, rollback.Panel{Witnesses: p.Witnesses, Need: p.Need + 1})
		}
	}
	return standIns
}

// areSavedBy reports whether so many of some machines have saved a standing's mark.
func (m *Mirror) areSavedBy(ctx context.Context, s rollback.Standing, machines []topology.Machine, need int) bool {
	outcomes := make(chan bool, len(machines))
	for _, to := range machines {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout) // so that the slower keep their connections
			defer cancel()
			a, err := call(ctx, m.cfg.Control, to.Control, rollback.Question{Duty: rollback.ToSave, Standings: []rollback.Standing{s}})
			outcomes <- err == nil && a.Saved.Step >= s.Mark.Step
		}()
	}
	for range machines {
		if <-outcomes {
			if need--; need == 0 {
				return true
			}
		}
	}
	return false
}
