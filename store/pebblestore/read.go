package pebblestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrybook/mayfly/store"
)

// StartRead is Read without blocking.
func (s *Store) StartRead(q store.Query, done func(store.Page, error)) {
	if err := cmp.Or(q.Check(), s.Err()); err != nil {
		done(store.Page{}, err)
		return
	}
	p, v := s.find(q.Partition)
	if items, ok := v.answer(q); ok {
		done(store.Page{Boot: s.boot, Incarnation: v.fence.Incarnation, Items: items}, nil)
		return
	}
	s.startScan(p, q, done)
}

// answer returns the items that q asks for, if the view can tell.
func (v *view) answer(q store.Query) (items []store.Item, ok bool) {
	bounded := len(q.To) > 0
	switch {
	case bounded && bytes.Compare(q.From, q.To) >= 0:
		return nil, true
	case !v.known:
		return nil, false
	case len(v.last.Key) == 0 || bytes.Compare(v.last.Key, q.From) < 0:
		return nil, true
	case !q.Last || bounded && bytes.Compare(v.last.Key, q.To) >= 0:
		return nil, false
	case q.KeysOnly:
		return []store.Item{{Key: v.last.Key}}, true
	}
	return []store.Item{v.last}, !v.large
}

func (s *Store) startScan(p *partition, q store.Query, done func(store.Page, error)) {
	s.mu.Lock()
	err := s.err
	if err == nil {
		s.working.Go(func() { done(s.scan(p, q)) })
	}
	s.mu.Unlock()
	if err != nil {
		done(store.Page{}, err)
	}
}

func (s *Store) scan(p *partition, q store.Query) (store.Page, error) {
	if s.damage.failedLately(q) {
		return store.Page{}, s.Damage()
	}
	it, v, err := s.pin(p, q.From, q.To)
	if err != nil {
		return store.Page{}, err
	}
	s.scanners <- struct{}{}
	defer func() { <-s.scanners }()

	page := store.Page{Boot: s.boot, Incarnation: v.fence.Incarnation}
	if q.Last {
		if it.Last() {
			page.Items = append(page.Items, p.item(it, q.KeysOnly))
		}
	} else {
		size := 0
		for page.More = it.First(); page.More && size < q.Limit(); page.More = it.Next() {
			item := p.item(it, q.KeysOnly)
			page.Items = append(page.Items, item)
			size += len(item.Key) + len(item.Value)
		}
	}
	if !v.known && q.Last && it.Error() == nil {
		p.learnLast(it, v)
	}
	if err := errors.Join(it.Error(), it.Close()); err != nil {
		if pebble.IsCorruptionError(err) {
			s.damage.report(err)
			s.damage.noteFailure(q)
		}
		return store.Page{}, fmt.Errorf("pebblestore: read %q: %w", q.Partition, err)
	}
	return page, nil
}

// pin returns an iterator and a view of the same synced state. The iterator goes
// on showing that state, whatever is committed later.
func (s *Store) pin(p *partition, from, to []byte) (*pebble.Iterator, *view, error) {
	p.synced.RLock()
	defer p.synced.RUnlock()
	if err := s.Err(); err != nil {
		return nil, nil, err // Pebble may be showing a commit that failed
	}
	var opts pebble.IterOptions
	opts.LowerBound, opts.UpperBound = p.bounds(from, to)
	it, err := s.db.NewIter(&opts)
	return it, p.view.Load(), err
}

// aboveAll sorts after every key.
var aboveAll = bytes.Repeat([]byte{0xff}, store.MaxKey+1)

func (p *partition) bounds(from, to []byte) (lower, upper []byte) {
	if len(to) == 0 {
		to = aboveAll
	}
	return slices.Concat(p.prefix, from), slices.Concat(p.prefix, to)
}

// item copies the iterator's item. If the value cannot be read, the iterator
// keeps the error.
func (p *partition) item(it *pebble.Iterator, keyOnly bool) store.Item {
	item := store.Item{Key: bytes.Clone(it.Key()[len(p.prefix):])}
	if !keyOnly {
		item.Value = bytes.Clone(it.Value())
	}
	return item
}

// learnLast adds the last item to v, unless the partition has changed since.
func (p *partition) learnLast(it *pebble.Iterator, v *view) {
	learnt := &view{fence: v.fence, known: true}
	if it.SetBounds(p.bounds(nil, nil)); it.Last() {
		learnt.setLast(p.item(it, false))
	}
	if it.Error() == nil {
		p.view.CompareAndSwap(v, learnt)
	}
}
