package progress

import (
	"context"
	"errors"
	"fmt"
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
