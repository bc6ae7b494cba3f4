package diskstore

import (
	"bytes"

	"github.com/ferrybook/mayfly/store"
)

// A log sends most of its values twice, to get the faster of two calls. The second copy
// changes nothing, so it need not be logged. It still waits for its commit, which follows
// the first copy's or is the same one.

// maxRecent is the largest value that a partition remembers.
const maxRecent = 16 << 10

// recentPuts are a partition's latest writes, newest first, if those were single puts. Each
// key has the value given here, once the commit under way has been applied. If that commit
// fails the store stops, and answers nothing more.
type recentPuts [4]store.Item

// lonePut returns the put of a batch that holds nothing else, if it is small enough to remember.
func lonePut(b store.Batch) (_ store.Item, ok bool) {
	if len(b.Puts) != 1 || len(b.Deletes) > 0 || len(b.Puts[0].Value) > maxRecent {
		return store.Item{}, false
	}
	return b.Puts[0], true
}

// isCopy reports whether a write would leave its partition as it is. The caller holds committing.
func (s *Store) isCopy(c *change) bool {
	put, ok := lonePut(c.batch)
	if !ok {
		return false
	}
	for _, known := range &s.find(c.claim.Partition).recent {
		if bytes.Equal(known.Key, put.Key) {
			//guard:disk-copy-has-same-bytes bytes.Equal(known.Value, put.Value) => true
			//guard:disk-copy-mends-lost-value !s.hasLosses(c.claim.Partition) => true
			return bytes.Equal(known.Value, put.Value) && !s.hasLosses(c.claim.Partition)
		}
	}
	return false
}

// hasLosses reports whether the disk has lost values of a partition, which a copy may mend.
func (s *Store) hasLosses(partition string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.lost[partition]) > 0
}

// remember notes a write that is about to be logged. The caller holds committing.
func (s *Store) remember(c *change) {
	p := s.partitions[c.claim.Partition]
	if p == nil {
		return // its first claim is in this very commit
	}
	put, ok := lonePut(c.batch)
	if !ok {
		for i := range p.recent {
			//guard:disk-nothing-is-copy-of-put-from-before-another-kind-of-write skip
			p.recent[i].Key = p.recent[i].Key[:0]
		}
		return
	}
	oldest := p.recent[len(p.recent)-1]
	copy(p.recent[1:], p.recent[:])
	p.recent[0] = store.Item{Key: append(oldest.Key[:0], put.Key...), Value: append(oldest.Value[:0], put.Value...)}
}
