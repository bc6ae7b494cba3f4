package bucket

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// window is how far beyond the highest confirmed slot one may be sent, and so how many seals end a log. It is part of the format.
const window = 16

// Slots are half of a PUT's usual time apart, within these bounds. More would cost, and gain little. So a server that is overloaded gets fewer.
const leastGap, mostGap = 5 * time.Millisecond, 200 * time.Millisecond

// lateBeats is how many beats pass before a request is followed by one that brings nothing new: about twice a PUT's usual time.
// Each costs money, and CPU at both ends, so a server that is short of that would only get slower.
const lateBeats = 4

// Each slot repeats those that are under way. On a full link that would make them slower, and so longer, for good. So together
// they have an allowance of bytes. It grows while that is what holds them up, and falls to the least once one is not prompt.
const leastAllowance, prompt = 128 << 10, 250 * time.Millisecond

// A log is this run's.
type log struct {
	confirmed  mark
	tail       codec.Writer // the records after that
	sent       mark         // the last slot
	beat       int          // counts those of keepSending
	sentAt     int          // the beat of the last slot
	usual      time.Duration
	pace       pace
	savedBytes int   // that the last checkpoint wrote
	failure    error // of the last request, if it failed
}

func (l *log) end() uint64 { return l.confirmed.end + uint64(len(l.tail)) }

// took moves usual towards the median of the PUTs' times.
func (l *log) took(d time.Duration) {
	if step := l.usual/16 + 1; d > l.usual {
		l.usual += step
	} else {
		l.usual -= step
	}
	l.usual = min(max(l.usual, 2*leastGap), 2*mostGap)
}

// A pace bounds the bytes of the slots that are under way.
type pace struct {
	sizes    []int // of those after the last that is confirmed
	extra    int   // that they are allowed, beyond the least
	pinched  bool  // one has been held up for that, since the last was confirmed
	lastSent time.Time
	lastTook time.Duration
}

// admit reports whether a slot may be sent, and if so counts it. One always may, and a second if that seems to hang.
func (p *pace) admit(size int) bool {
	total := size
	for _, other := range p.sizes {
		total += other
	}
	hangs := len(p.sizes) == 1 && time.Since(p.lastSent) > max(2*p.lastTook, prompt)
	//guard:bucket-bounds-the-bytes-of-its-slots false
	if len(p.sizes) > 0 && !hangs && total > leastAllowance+p.extra {
		p.pinched = true
		return false
	}
	p.sizes, p.lastSent = append(p.sizes, size), time.Now()
	return true
}

// confirm notes that so many slots are confirmed, by one that has taken so long.
func (p *pace) confirm(slots int, took time.Duration) {
	if took > prompt {
		p.extra = 0
	} else if p.pinched {
		p.extra += (leastAllowance + p.extra) / 16
	}
	p.sizes, p.pinched, p.lastTook = slices.Delete(p.sizes, 0, slots), false, took
}

// keepSending sends a slot and a read of the head at each beat at which they are wanted. So one slow request delays nobody for long.
func (s *Store) keepSending() {
	defer s.answer(func() {})
	for s.toSend.await(s.life) {
		for busy := true; busy; {
			var gap time.Duration
			began := time.Now()
			s.answer(func() {
				s.log.beat++
				s.sendSlot()
				s.sendCheck()
				busy, gap = len(s.waiters) > 0 || len(s.log.tail) > 0, max(s.log.usual/2, leastGap)
			})
			if busy && !clock.Sleep(s.life, gap-time.Since(began)) {
				return
			}
		}
	}
}

// sendSlot sends the next, if any is due. The caller holds mu.
func (s *Store) sendSlot() {
	l := &s.log
	//guard:bucket-keeps-its-window l.sent.slot >= l.confirmed.slot+window => false
	if len(l.tail) == 0 || l.sent.slot >= l.confirmed.slot+window || l.sent.end == l.end() && l.beat < l.sentAt+lateBeats {
		return
	}
	if !l.pace.admit(len(l.tail)) {
		return
	}
	//guard:bucket-takes-a-step-in-each-slot skip
	s.logStep()
	l.sent, l.sentAt = mark{l.sent.slot + 1, l.end()}, l.beat
	end, name := l.sent, slotName(s.run, l.sent.slot)
	body := slot{l.confirmed, l.tail}.encode(s.heads.last.id, name)
	s.repeat(func() bool { return l.confirmed.slot < end.slot }, func() (func(), error) {
		began := time.Now()
		found, err := s.folder.write(s.life, name, body, "")
		return func() {
			//guard:bucket-stops-at-a-seal !bytes.Equal(found.body, body) => bytes.Equal(found.body, nil) && false
			//guard:storms-notice-an-ignored-seal false
			if !bytes.Equal(found.body, body) {
				s.stop(ErrTaken)
			} else if l.took(time.Since(began)); end.slot > l.confirmed.slot {
				l.pace.confirm(int(end.slot-l.confirmed.slot), time.Since(began))
				s.confirm(end)
			}
		}, err
	})
}

// repeat makes a request in the background until it succeeds or is no longer wanted. wanted, and the change that a success returns, run under mu.
func (s *Store) repeat(wanted func() bool, request func() (change func(), _ error)) {
	s.tasks.Go(func() {
		persist(s.life, s.folder, endlessTries, func() (_ any, err error) {
			change, err := request()
			s.answer(func() {
				if s.log.failure = err; err == nil {
					change()
				} else if !wanted() {
					err = nil
				}
			})
			return nil, err
		})
	})
}

// confirm applies the log up to a mark, just as a later run would. The caller holds mu.
func (s *Store) confirm(to mark) {
	l := &s.log
	n := to.end - l.confirmed.end
	if err := s.partitions.apply(l.tail[:n], ""); err != nil {
		s.stop(err)
	}
	l.confirmed, l.tail = to, l.tail[:copy(l.tail, l.tail[n:])]
	s.tellSteps()
	if s.isSaveDue() {
		s.toSave.ring()
	}
}

// isSaveDue weighs the slots that a takeover would fetch against the bytes that the last checkpoint took.
func (s *Store) isSaveDue() bool {
	const bytesPerSlot = 16 << 10
	now, saved := s.log.confirmed, s.heads.last.mark
	slots := min(max(s.log.savedBytes/bytesPerSlot, s.sizes.slots), 16*s.sizes.slots)
	return now.slot >= saved.slot+uint64(slots) || now.end >= saved.end+uint64(s.sizes.logBytes)
}

// markLoss sends one more slot to a bucket that has gone back, since all else that knows of that ends with this process.
// If the one that it builds on is lost, no later run opens the shard. The store's tasks have ended.
func (s *Store) markLoss() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	l, id := &s.log, s.heads.last.id
	if found, _, err := s.folder.readHead(ctx); err == nil && found.id == id {
		name := slotName(s.run, min(l.sent.slot+1, l.confirmed.slot+window))
		s.folder.save(ctx, name, slot{l.confirmed, l.tail}.encode(id, name), "")
	}
}
