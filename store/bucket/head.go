package bucket

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// heads is what a run knows of its head.
type heads struct {
	last head // that the bucket has confirmed
	etag string
	// nonce is in every head of this run, and tried is the serial of the latest that has been sent.
	nonce, tried uint64

	begun, checked uint64 // the last read of it that has begun, and that has shown this run's
	begunAt        int    // the log's beat
}

// readHead returns the zero head if there is none.
func (f *folder) readHead(ctx context.Context) (h head, etag string, _ error) {
	found, err := f.load(ctx, headName, 0)
	if errors.Is(err, errMissing) {
		return h, "", nil
	} else if err != nil {
		return h, "", err
	}
	if h, err = decodeHead(found.body); errors.Is(err, codec.ErrDamaged) {
		err = fmt.Errorf("%w: %s: %w", ErrDamaged, headName, err)
	}
	return h, found.etag, err
}

// judge returns nil if a head is this run's, and no older than one that had been confirmed when it was asked for.
func (h *heads) judge(found head, confirmed uint64) error {
	switch {
	//guard:bucket-notices-an-older-head found.serial < confirmed => false
	case found.id != h.last.id || found.serial < confirmed:
		return ErrWentBack
	case found.nonce != h.nonce || found.serial > h.tried:
		return ErrTaken
	}
	return nil
}

// sendCheck reads the head, if a call waits for that. The caller holds mu.
func (s *Store) sendCheck() {
	h := &s.heads
	if len(s.waiters) == 0 || s.waiters[len(s.waiters)-1].check <= h.checked || h.begun >= h.checked+window {
		return
	}
	if s.waiters[len(s.waiters)-1].check <= h.begun && s.log.beat < h.begunAt+lateBeats {
		return
	}
	h.begun, h.begunAt = h.begun+1, s.log.beat
	number, confirmed := h.begun, h.last.serial
	s.repeat(func() bool { return h.checked < number }, func() (func(), error) {
		var found head
		stored, err := s.folder.read(s.life, headName, 0)
		if errors.Is(err, errMissing) {
			err = nil
		} else if err == nil {
			found, err = decodeHead(stored.body)
		}
		return func() {
			if err := h.judge(found, confirmed); err != nil {
				s.stop(err)
			} else {
				h.checked = max(h.checked, number)
			}
		}, err
	})
}

// checkHead returns nil if the shard is still this run's.
func (s *Store) checkHead(ctx context.Context) error {
	return await(ctx, func(done func(error)) { s.decide(func() (uint64, error) { return 0, nil }, done) })
}

// publish replaces the head, or creates it. After an error the store must stop, since the write may yet land.
func (s *Store) publish(ctx context.Context, tries int, next head) error {
	s.mu.Lock()
	h := &s.heads
	h.tried = h.last.serial + 1
	next.serial, next.nonce, next.run = h.tried, h.nonce, s.run
	etag := h.etag
	s.mu.Unlock()

	stored, err := persist(ctx, s.folder, tries, func() (object, error) { return s.folder.write(ctx, headName, next.encode(), etag) })
	if err != nil && !errors.Is(err, errMissing) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	//guard:bucket-publishes-only-over-its-own-head found != next => found != next && false
	if found, _ := decodeHead(stored.body); found != next {
		if etag != "" && (found.id != next.id || found.serial < h.last.serial) {
			return ErrWentBack
		}
		return ErrTaken
	}
	h.last, h.etag = next, stored.etag
	return nil
}
