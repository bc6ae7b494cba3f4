package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// This file is a witness's part in the steps of other machines' shards.

// maxPending bounds the marks that wait for a disk which hangs.
const maxPending = 1 << 14

var errUnknownRun = errors.New("it has saved no count of the shard's present run")

// A pendingMark waits to be saved.
type pendingMark struct {
	mark
	done func(mark, error)
}

// attest saves a mark, and then calls done with the highest step that it has saved in that run. It does not block.
// The marks that come during one save share the next.
func (m *Mirror) attest(k mark, done func(mark, error)) {
	if err := m.enqueue(k, done); err != nil {
		done(mark{}, err)
	}
}

func (m *Mirror) enqueue(k mark, done func(mark, error)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	// A step says nothing without its run, and one from a shard that has been replaced would take its successor's slot.
	//guard:witness-saves-steps-only-of-run-that-it-has-saved m.saved[k.Shard].index(k.Boot) < 0 => false
	//guard:witness-saves-no-step-of-earlier-run m.remembered[k.Shard].latest().Boot != k.Boot => false
	case m.saved[k.Shard].index(k.Boot) < 0, m.remembered[k.Shard].latest().Boot != k.Boot:
		return errUnknownRun
	case len(m.pending) >= maxPending:
		return errors.New("its disk hangs")
	}
	m.remembered.takeMarks(k)
	//guard:late-step-sets-no-witness-back skip
	k.Step = m.remembered[k.Shard].latest().Step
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
			//guard:witness-that-cannot-save-attests-no-step p.mark, err => p.mark, nil
			p.done(p.mark, err)
		}
	}
}

// awaitAttest is attest for a call.
func (m *Mirror) awaitAttest(ctx context.Context, k mark) (mark, error) {
	outcome := make(chan reply[mark], 1)
	m.attest(k, func(saved mark, err error) { outcome <- reply[mark]{answer: saved, err: err} })
	select {
	case <-ctx.Done():
		return mark{}, ctx.Err()
	case r := <-outcome:
		return r.answer, r.err
	}
}

// standIn returns nil once a step of one of the machine's own shards is as sure to be heard of as if the shard had
// saved it at home. While this `up` runs, it remembers. Once it has restarted, the disk waits for every seed, and
// enough of those have the step that there are as many copies as ever. Failing that, the report must take it.
func (m *Mirror) standIn(ctx context.Context, k mark) error {
	m.mu.Lock()
	isPresent := m.remembered[k.Shard].last().Boot == k.Boot
	//guard:up-remembers-step-that-its-folder-refuses skip
	m.remembered.takeMarks(k)
	m.unsaved = true
	m.mu.Unlock()
	if !isPresent {
		return errUnknownRun
	}
	seeds := slices.DeleteFunc(slices.Clone(m.cfg.Topology().Seeds()), func(s topology.Machine) bool { return s.Host == m.cfg.Self })
	outcomes := make(chan error, len(seeds))
	for _, seed := range seeds {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout) // so that the slower keep their connections
			defer cancel()
			outcomes <- m.cfg.Control.Do(ctx, http.MethodPost, seed.Control, stepPath, k, nil)
		}()
	}
	//guard:seed-that-stands-in-for-folder-is-one-more m.panel().Need + 1 => 1
	need := m.panel().Need + 1
	for range seeds {
		if <-outcomes == nil {
			if need--; need == 0 {
				return nil
			}
		}
	}
	return m.Save()
}
