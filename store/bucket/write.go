package bucket

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// This file judges claims and writes, and holds each answer until it is sure.

// patience is how long a call waits for the bucket: until well after its caller has given up.
const patience = 2 * (store.Timeout + store.Grace)

var (
	errBehind  = errors.New("bucket: too much awaits the bucket already")
	errTooSlow = errors.New("bucket: the bucket has not answered in time")
)

// A waiter is a call that has been judged.
type waiter struct {
	end     uint64 // so much of the log must be confirmed
	check   uint64 // and this read of the head must succeed, or a later one
	until   time.Time
	outcome error
	done    func(error)
}

// StartClaim is Claim.
func (s *Store) StartClaim(b store.Bid, done func(store.Claim, error)) {
	if err := b.Check(); err != nil {
		done(store.Claim{}, err)
		return
	}
	s.decide(func() (uint64, error) {
		fence, restsOn := s.partitions[b.Partition].latest()
		raised, err := fence.Raise(b)
		if raised == fence {
			return restsOn, err
		}
		if len(s.log.tail) > s.sizes.tail {
			return 0, errBehind
		}
		s.logFence(b.Partition, raised)
		s.steps.note(b.Partition)
		return s.log.end(), nil
	}, func(err error) {
		if err != nil {
			done(store.Claim{}, err)
		} else {
			done(store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}, nil)
		}
	})
}

// logFence needs mu.
func (s *Store) logFence(partition string, raised store.Fence) {
	writeFence(&s.log.tail, partition, raised)
	p := s.partitions.of(partition)
	p.raised, p.raisedAt = raised, s.log.end()
}

// StartWrite is Write.
func (s *Store) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	if err := c.Check(b); err != nil {
		done(err)
	} else if b.Size() < s.sizes.bulk || !s.stage(bulkyWrite{c, b, done, time.Now()}) {
		entries := entriesOf(b, nil)
		s.decide(func() (uint64, error) { return s.judge(c, entries) }, done)
	}
}

// judge logs a write, unless it is refused. The caller holds mu.
func (s *Store) judge(c store.Claim, entries []entry) (restsOn uint64, _ error) {
	fence, restsOn := s.partitions[c.Partition].latest()
	if err := fence.Admit(s.boot, c); err != nil || len(entries) == 0 {
		//guard:buckets-refusal-waits-for-its-fence restsOn => min(restsOn, 0)
		return restsOn, err
	}
	if len(s.log.tail) > s.sizes.tail {
		return 0, errBehind
	}
	writeEntries(&s.log.tail, c.Partition, entries)
	s.steps.note(c.Partition)
	return s.log.end(), nil
}

// decide judges a call under mu, and gives it its outcome once the log is confirmed as far as that rests on, and the head has been checked.
func (s *Store) decide(judge func() (restsOn uint64, outcome error), done func(error)) {
	s.mu.Lock()
	if err := s.Err(); err != nil {
		s.mu.Unlock()
		done(err)
		return
	}
	end, outcome := judge()
	if s.draft {
		s.confirm(mark{0, s.log.end()})
	}
	if s.draft || outcome == errBehind {
		s.mu.Unlock()
		done(outcome)
		return
	}
	//guard:buckets-answer-waits-for-the-head s.heads.begun + 1 => 0
	s.waiters = append(s.waiters, waiter{end, s.heads.begun + 1, time.Now().Add(patience), outcome, done})
	s.mu.Unlock()
	s.toSend.ring()
}

// answer makes a change under mu, and then ends the calls that need wait no longer.
func (s *Store) answer(change func()) {
	var ended []waiter
	s.mu.Lock()
	change()
	now, stopped := time.Now(), s.Err()
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		switch {
		case stopped != nil:
			w.outcome = stopped
		case w.end <= s.log.confirmed.end && w.check <= s.heads.checked:
		case now.After(w.until):
			w.outcome = errors.Join(errTooSlow, s.log.failure)
			s.oweStep()
		default:
			return false
		}
		ended = append(ended, w)
		return true
	})
	s.mu.Unlock()
	for _, w := range ended {
		w.done(w.outcome)
	}
}
