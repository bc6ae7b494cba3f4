package pebblestore

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/store"
)

// maxCommit is the size at which a commit takes no more changes.
const maxCommit = 2 << 20

// A change is a bid, or else a write, on its way to the committer.
type change struct {
	bid     *store.Bid
	claim   store.Claim
	batch   store.Batch
	verdict error
	done    func(error)
}

// StartClaim is Claim without blocking.
func (s *Store) StartClaim(b store.Bid, done func(store.Claim, error)) {
	if err := b.Check(); err != nil {
		done(store.Claim{}, err)
		return
	}
	s.enqueue(change{bid: &b, done: func(err error) {
		if err != nil {
			done(store.Claim{}, err)
			return
		}
		done(store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}, nil)
	}})
}

// StartWrite is Write without blocking.
func (s *Store) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	if err := cmp.Or(c.Check(b), s.Err()); err != nil {
		done(err)
	} else if len(b.Puts)+len(b.Deletes) == 0 {
		_, v := s.find(c.Partition)
		done(v.fence.Admit(s.boot, c))
	} else {
		s.enqueue(change{claim: c, batch: b, done: done})
	}
}

func (s *Store) enqueue(c change) {
	s.mu.Lock()
	err := s.err
	if err == nil {
		s.queue = append(s.queue, c)
	}
	s.mu.Unlock()
	if err != nil {
		c.done(err)
		return
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Store) commitLoop() {
	var changes []change
	for running := true; running; {
		select {
		case <-s.wake:
		case <-s.stopped:
			running = false
		}
		s.mu.Lock()
		changes, s.queue = s.queue, changes[:0]
		s.mu.Unlock()
		for rest := changes; len(rest) > 0; {
			n, err := len(rest), s.Err()
			if err == nil {
				n, err = s.commit(rest)
			}
			// Refusals wait for the fsync too: the bid that they lost to may be
			// in this very commit.
			for _, c := range rest[:n] {
				c.done(cmp.Or(err, c.verdict))
			}
			rest = rest[n:]
		}
		clear(changes)
	}
}

// commit judges the first n changes, and makes the good ones durable.
func (s *Store) commit(changes []change) (n int, err error) {
	c := commit{store: s, batch: s.db.NewBatch()}
	defer c.batch.Close()
	for ; n < len(changes) && c.batch.Len() < maxCommit; n++ {
		if next := &changes[n]; next.bid != nil {
			next.verdict = c.claim(*next.bid)
		} else {
			next.verdict = c.write(next.claim, next.batch)
		}
	}
	if c.batch.Empty() {
		return n, nil
	}
	for _, p := range c.touched {
		p.synced.Lock()
	}
	// Unlike Commit, this pair returns a failed fsync instead of exiting.
	if err = s.db.ApplyNoSyncWait(c.batch, pebble.Sync); err == nil {
		err = c.batch.SyncWait()
	}
	if err != nil {
		err = fmt.Errorf("pebblestore: commit: %w", err)
		s.stop(err)
	}
	for _, p := range c.touched {
		if err == nil {
			p.view.Store(p.next)
		}
		p.next = nil
		p.synced.Unlock()
	}
	return n, err
}

// A commit gathers changes into one batch.
type commit struct {
	store   *Store
	batch   *pebble.Batch
	touched []*partition
}

// find returns a partition and its view after the changes so far.
func (c *commit) find(name string) (*partition, *view) {
	p, v := c.store.find(name)
	if p != nil && p.next != nil {
		v = p.next
	}
	return p, v
}

// touch returns a view that is the commit's to change.
func (c *commit) touch(p *partition) *view {
	if p.next == nil {
		p.next = new(*p.view.Load())
		c.touched = append(c.touched, p)
	}
	return p.next
}

func (c *commit) claim(b store.Bid) error {
	p, v := c.find(b.Partition)
	fence, err := v.fence.Raise(b)
	if err != nil {
		return err
	}
	if p == nil {
		p = c.store.add(b.Partition, unclaimed)
	}
	c.touch(p).fence = fence
	var w codec.Writer
	w.Uint(uint64(fence.Incarnation))
	w.Fixed(fence.Token)
	return c.batch.Set(fenceKey(b.Partition), w, nil)
}

func (c *commit) write(claim store.Claim, b store.Batch) error {
	p, v := c.find(claim.Partition)
	if err := v.fence.Admit(c.store.boot, claim); err != nil {
		return err
	}
	v = c.touch(p)
	var greatest store.Item
	for _, it := range b.Puts {
		op := c.batch.SetDeferred(len(p.prefix)+len(it.Key), len(it.Value))
		copy(op.Key[copy(op.Key, p.prefix):], it.Key)
		copy(op.Value, it.Value)
		op.Finish() // fails only in an indexed batch
		if bytes.Compare(it.Key, greatest.Key) >= 0 {
			greatest = it
		}
	}
	if v.known && greatest.Key != nil && bytes.Compare(greatest.Key, v.last.Key) >= 0 {
		v.setLast(greatest)
	}
	for _, key := range b.Deletes {
		op := c.batch.DeleteDeferred(len(p.prefix) + len(key))
		copy(op.Key[copy(op.Key, p.prefix):], key)
		op.Finish()
		if bytes.Equal(key, v.last.Key) {
			*v = view{fence: v.fence} // the next read finds the new last item
		}
	}
	return nil
}
