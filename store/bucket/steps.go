package bucket

import (
	"context"
	"strings"

	"github.com/ferrybook/mayfly/store"
)

// This file numbers the slots that change records, so that other machines can tell a bucket which has lost the last of them.

// steps are the counter of one partition, which each such slot raises at its end.
type steps struct {
	partition string
	tell      func(confirmed, owed uint64) // nil until they are taken
	due       bool                         // a record has changed since the last
	owed      uint64
}

// TakeSteps has the store do so from now on. tell must not block. It is given the last step that is confirmed, before any
// call can see that slot, and one that covers every call which has ended, and may yet take effect.
func (s *Store) TakeSteps(partition string, tell func(confirmed, owed uint64)) {
	s.locked(func() { s.steps = steps{partition: partition, tell: tell} })
}

// Mark stores a step that follows all which the store has confirmed.
func (s *Store) Mark(ctx context.Context) error {
	return await(ctx, func(done func(error)) {
		s.decide(func() (uint64, error) {
			if len(s.log.tail) > s.sizes.tail {
				return 0, errBehind
			}
			s.steps.due = true
			s.logStep()
			return s.log.end(), nil
		}, done)
	})
}

// note is told of each change that is logged. A shard's counts need no step, so an idle one stays at its own.
func (x *steps) note(partition string) {
	x.due = x.due || !strings.HasPrefix(partition, store.CountPrefix)
}

// logStep logs one if that is due, and returns the last. The caller holds mu, as for all below.
func (s *Store) logStep() uint64 {
	last, _ := s.partitions[s.steps.partition].latest()
	if s.steps.due && s.steps.tell != nil {
		last.Incarnation = max(last.Incarnation, 1) + 1
		s.logFence(s.steps.partition, last)
		s.steps.due = false
	}
	return uint64(last.Incarnation)
}

// oweStep is for a call that ends before its part of the log is confirmed.
func (s *Store) oweStep() {
	s.steps.owed = s.logStep()
	s.tellSteps()
}

func (s *Store) tellSteps() {
	if p := s.partitions[s.steps.partition]; p != nil && s.steps.tell != nil {
		s.steps.tell(uint64(p.fence.Incarnation), s.steps.owed)
	}
}
