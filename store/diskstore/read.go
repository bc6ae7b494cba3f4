package diskstore

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// StartRead is Read without blocking.
func (s *Store) StartRead(q store.Query, done func(store.Page, error)) {
	if err := cmp.Or(q.Check(), s.Err()); err != nil {
		done(store.Page{}, err)
		return
	}
	if page, ok := s.readFromMemory(q); ok {
		done(page, nil)
		return
	}
	if err := s.enter(); err != nil {
		done(store.Page{}, err)
		return
	}
	if page, ok := s.readFromCache(q); ok {
		s.working.Done()
		done(page, nil)
		return
	}
	go func() {
		defer s.working.Done()
		done(s.scanInTurn(q))
	}()
}

// readFromMemory answers a query for the last item, unless that takes a read of a file.
func (s *Store) readFromMemory(q store.Query) (_ store.Page, ok bool) {
	if !q.Last {
		return store.Page{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.find(q.Partition)
	page := store.Page{Boot: s.boot, Incarnation: p.fence.Incarnation}
	key, at := p.index.last()
	if key != nil {
		p.keeps = keptFor
	}
	switch {
	case key == nil || bytes.Compare(key, q.From) < 0:
	case len(q.To) > 0 && bytes.Compare(key, q.To) >= 0:
		return store.Page{}, false
	case q.KeysOnly || at.size == 0:
		page.Items = []store.Item{{Key: key}}
	case p.last != nil:
		page.Items = []store.Item{{Key: key, Value: p.last[:at.size:at.size]}}
	default:
		return store.Page{}, false
	}
	return page, true
}

// A read of up to so many items and bytes costs less than waking a thread for it.
const quickItems, quickBytes = 24, 128 << 10

// readFromCache answers a short query if the system has all of its values in memory, and they are good.
// Anything else is left to scan, which starts afresh.
func (s *Store) readFromCache(q store.Query) (_ store.Page, ok bool) {
	if q.Last || q.AsksForLoss() {
		return store.Page{}, false
	}
	l := s.lookUpTo(q, quickItems)
	defer s.release(l.locations)
	if l.page.More || bytesAt(l.locations) > quickBytes || s.readValuesBy(file.readCached, l.page.Items, l.locations) != nil {
		return store.Page{}, false
	}
	s.noteLosses(l.partition, l.page.Items, l.locations)
	return l.page, true
}

func bytesAt(locations []location) (size int) {
	for _, at := range locations {
		size += int(at.size)
	}
	return size
}

// A lookup is a page without its values, and where those lie. They are held until it is finished.
type lookup struct {
	partition string
	page      store.Page
	locations []location // none if only keys are wanted
	// If the page has just the partition's last item, this is the partition and its version.
	lastOf  *partition
	version uint64
}

// scanInTurn is scan for a caller who will not wait long.
func (s *Store) scanInTurn(q store.Query) (store.Page, error) {
	select {
	case s.scanners <- struct{}{}:
	default: // with a timer from the start, a pause of the process could refuse a read that has room
		select {
		case s.scanners <- struct{}{}:
		case <-time.After(maxWait):
			return store.Page{}, ErrBehind
		}
	}
	defer func() { <-s.scanners }()
	return s.scan(q)
}

func (s *Store) scan(q store.Query) (store.Page, error) {
	page, err := s.finish(s.lookUp(q))
	if err != nil {
		return store.Page{}, fmt.Errorf("diskstore: read %q: %w", q.Partition, err)
	}
	return page, nil
}

// lookUp is the moment at which a read takes effect.
func (s *Store) lookUp(q store.Query) lookup { return s.lookUpTo(q, math.MaxInt) }

// lookUpTo ends the page after so many items.
func (s *Store) lookUpTo(q store.Query, items int) (l lookup) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.find(q.Partition)
	l.partition = q.Partition
	l.page = store.Page{Boot: s.boot, Incarnation: p.fence.Incarnation}
	size := 0
	add := func(key []byte, at location) {
		l.page.Items = append(l.page.Items, store.Item{Key: key})
		size += len(key)
		if !q.KeysOnly {
			s.space.hold(at)
			l.locations = append(l.locations, at)
			size += int(at.size)
		}
	}
	if q.Last {
		key, at := p.index.lastBelow(q.To)
		if key == nil || bytes.Compare(key, q.From) < 0 {
			return l
		}
		add(key, at)
		if lastKey, _ := p.index.last(); bytes.Equal(key, lastKey) && !q.KeysOnly && at.size <= maxKept {
			l.lastOf, l.version = p, p.version
		}
		return l
	}
	if q.AsksForLoss() {
		l.page.Items = s.lossKeys(q.Partition)
	}
	for key, at := range p.index.from(q.From) {
		if len(q.To) > 0 && bytes.Compare(key, q.To) >= 0 {
			break
		}
		if size >= q.Limit() || len(l.page.Items) == items {
			l.page.More = true
			break
		}
		add(key, at)
	}
	return l
}

// finish reads a lookup's values.
func (s *Store) finish(l lookup) (store.Page, error) {
	defer s.release(l.locations)
	if err := s.readOrLose(l.partition, l.page.Items, l.locations); err != nil {
		return store.Page{}, err
	}
	if p := l.lastOf; p != nil && !isLost(l.page.Items[0]) {
		s.mu.Lock()
		//guard:disk-slow-scan-keeps-what-is-newer true
		if p.version == l.version {
			p.last = l.page.Items[0].Value
		}
		s.mu.Unlock()
	}
	//guard:disk-lost-value-keeps-its-key insert $1
	return l.page, nil
}

// readValues gives items the values at their locations, and checks them. Those that lie end to
// end take one read. The caller sees to it that they are not overwritten or removed meanwhile.
func (s *Store) readValues(items []store.Item, locations []location) error {
	return s.readValuesBy(file.ReadAt, items, locations)
}

func (s *Store) readValuesBy(read func(file, []byte, int64) (int, error), items []store.Item, locations []location) error {
	files := make([]file, len(locations))
	s.mu.Lock()
	for i, at := range locations {
		if at.size > 0 {
			files[i] = s.space.segments[at.file].file
		}
	}
	s.mu.Unlock()

	buffer := make([]byte, bytesAt(locations))
	unchecked := 0 // bytes at the start of buffer that have been read
	for i, at := range locations {
		if at.size == 0 {
			continue
		}
		if unchecked == 0 {
			unchecked = adjoining(locations[i:])
			_, err := read(files[i], buffer[:unchecked], int64(at.offset))
			if err == io.EOF {
				return damagef("%v is too short", at.file)
			}
			if err != nil {
				return err
			}
		}
		value := buffer[:at.size:at.size]
		//guard:disk-every-value-that-is-read-is-checked false
		if checksum(value) != at.sum {
			return damagef("%v has a bad value at byte %d", at.file, at.offset)
		}
		items[i].Value = value
		buffer, unchecked = buffer[at.size:], unchecked-int(at.size)
	}
	return nil
}

// adjoining returns the bytes of the first value, and of those that follow on from it in its file.
func adjoining(locations []location) int {
	first, size := locations[0], uint32(0)
	for _, at := range locations {
		if at.size > 0 && (at.file != first.file || at.offset != first.offset+size) {
			break
		}
		size += at.size
	}
	return int(size)
}
