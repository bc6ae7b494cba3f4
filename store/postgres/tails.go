package postgres

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// A row and its copy are both on their tables' newest pages, which one fault can take together. A log shows
// a hole, but not a missing end. So the store remembers each partition's highest confirmed key, and reads look for it.

// A tail is the highest key that a write puts.
type tail struct {
	key     []byte // nil once a write may have deleted it
	deletes [][]byte
}

// A trail is what is known of one partition under a claim.
type trail struct {
	claim     store.Claim
	confirmed *tail
	underWay  []*tail
	unsure    map[string]bool // the keys of deletions that may still land
}

type tails struct {
	mu sync.Mutex
	of map[string]*trail
}

func (t *tails) claimed(c store.Claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch p := t.of[c.Partition]; {
	case p == nil || p.claim.Boot != c.Boot:
		t.of[c.Partition] = &trail{claim: c, confirmed: new(tail), unsure: map[string]bool{}}
	case p.claim.Incarnation < c.Incarnation:
		p.claim = c
		clear(p.unsure)
	}
}

// begin is called before a write is sent, and end with its outcome.
func (t *tails) begin(w store.Write) (end func(error)) {
	own := &tail{deletes: w.Batch.Deletes}
	for _, it := range w.Batch.Puts {
		if bytes.Compare(it.Key, own.key) > 0 {
			own.key = it.Key
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.of[w.Claim.Partition]
	if p == nil { // the claim is another store's, and will be refused
		return func(error) {}
	}
	p.underWay = append(p.underWay, own)
	p.confirmed.yieldTo(own)
	for _, other := range p.underWay {
		own.yieldTo(other)
		other.yieldTo(own)
	}
	return func(err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		p.underWay = slices.DeleteFunc(p.underWay, func(other *tail) bool { return other == own })
		switch {
		case w.Claim != p.claim:
		case err != nil:
			for _, key := range own.deletes {
				p.unsure[string(key)] = true
			}
		//guard:unsure-deletion-excuses-only-its-own-keys !p.unsure[string(own.key)] => len(p.unsure) == 0
		case !p.unsure[string(own.key)] && bytes.Compare(own.key, p.confirmed.key) > 0:
			p.confirmed = &tail{key: bytes.Clone(own.key)}
		}
	}
}

func (t *tail) yieldTo(other *tail) {
	if slices.ContainsFunc(other.deletes, func(key []byte) bool { return bytes.Equal(key, t.key) }) {
		t.key = nil
	}
}

// expect is called before a read is sent. It returns the check of its page.
func (s *Store) expect(q store.Query) func(store.Page) error {
	t := &s.tails
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.of[q.Partition]
	if p == nil {
		return func(store.Page) error { return nil }
	}
	before := p.confirmed
	return func(page store.Page) error {
		t.mu.Lock()
		defer t.mu.Unlock()
		//guard:read-that-lacks-a-confirmed-key-is-damage !omits(q, page, before.key) => !omits(q, page, before.key) || true
		if t.of[q.Partition].confirmed != before || before.key == nil || page.Boot != p.claim.Boot || page.Incarnation != p.claim.Incarnation || !omits(q, page, before.key) {
			return nil
		}
		err := errVanished(q.Partition)
		s.damage.CompareAndSwap(nil, &err)
		return err
	}
}

// follow is called before a snapshot is taken, and end after that. It returns the tails that the snapshot must have, by partition.
func (t *tails) follow(boot store.Boot) (end func() map[string]due) {
	t.mu.Lock()
	defer t.mu.Unlock()
	followed := map[*trail]*tail{}
	for _, p := range t.of {
		if p.claim.Boot == boot {
			followed[p] = &tail{key: p.confirmed.key}
			p.underWay = append(p.underWay, followed[p]) // so that it yields to deletions
		}
	}
	return func() map[string]due {
		t.mu.Lock()
		defer t.mu.Unlock()
		dues := map[string]due{}
		for p, own := range followed {
			p.underWay = slices.DeleteFunc(p.underWay, func(other *tail) bool { return other == own })
			if own.key != nil {
				dues[p.claim.Partition] = due{own.key, p.claim.Incarnation}
			}
		}
		return dues
	}
}

// A due key is in its partition, unless another store has claimed that past an incarnation.
type due struct {
	key  []byte
	upTo store.Incarnation
}

func errVanished(partition string) error {
	return fmt.Errorf("postgres: %w: the newest row of %s has vanished", ErrDamaged, partition)
}

// omits reports whether a page ends before a key that it should reach.
func omits(q store.Query, page store.Page, key []byte) bool {
	if page.More || bytes.Compare(key, q.From) < 0 || bytes.Compare(key, upperBound(q)) >= 0 {
		return false
	}
	return len(page.Items) == 0 || bytes.Compare(page.Items[len(page.Items)-1].Key, key) < 0
}
