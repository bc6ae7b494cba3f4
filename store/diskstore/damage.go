package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// ErrDamaged means that the store's checkpoint or log is not what it wrote, or cannot be read
// twice in a row, or that a file is missing. Nobody can then say which keys and fences there
// were, so the store does not open. A disk that is full or forbidden is not damage.
//
// Damage to a value costs only that value, which reads as [store.LostValue].
var ErrDamaged = errors.New("the store's files are damaged")

func damagef(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// isUnreadable reports whether a read's error is the disk's own. That is how a bad sector
// shows, and on a file system with checksums, a flipped bit too.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// losses are the values that have been found lost, by partition and key. They are guarded by
// Store.mu, and never stored: the files stay as they are until the owner puts or deletes the key.
// A value stays lost for the rest of the boot, so all who read it are told the same.
type losses map[string]map[string]location

// readOrLose is readValues for items of a partition, but gives LostValue for each that is lost.
func (s *Store) readOrLose(partition string, items []store.Item, locations []location) error {
	if s.readValues(items, locations) != nil {
		for i, at := range locations {
			if err := s.readAgain(items[i:i+1], at); err != nil {
				return err
			}
		}
	}
	s.noteLosses(partition, items, locations)
	return nil
}

// readAgain reads one value, which is lost if that fails twice, and the disk answers another read
// in between. Owners give up what is lost, so a disk that is away for a moment must lose nothing.
func (s *Store) readAgain(item []store.Item, at location) error {
	if s.readValues(item, []location{at}) == nil {
		return nil
	}
	if err := s.probeDisk(); err != nil {
		//guard:disk-in-doubt-all-of-it-if-its-probe-fails skip
		s.noteFailedProbe(err)
		return err
	}
	err := s.readValues(item, []location{at})
	if !errors.Is(err, ErrDamaged) && !isUnreadable(err) {
		return err
	}
	item[0].Value = []byte(store.LostValue)
	return nil
}

// probeDisk reads a byte from the disk itself.
func (s *Store) probeDisk() error {
	f, err := s.folder.open(checkpointName)
	if err != nil {
		return err
	}
	defer f.Close()
	f.uncache(0, 0)
	_, err = f.ReadAt(make([]byte, 1), 0)
	return err
}

// noteFailedProbe puts the whole disk in doubt: it may be away, or the damage may have taken the
// checkpoint too. No value is called lost, so a scrub that can read them all ends the doubt.
func (s *Store) noteFailedProbe(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failedProbes++
	s.doubtAll()
	if errors.Is(err, io.EOF) {
		s.cleaner.renew.Store(true) // the disk answers, but no probe can pass an empty checkpoint
	}
}

// isLost is also true of a value that was put as LostValue, as by the restore of a backup.
func isLost(it store.Item) bool { return string(it.Value) == store.LostValue }

// noteLosses notes the values that have just been found lost, and takes away those that were before.
func (s *Store) noteLosses(partition string, items []store.Item, locations []location) {
	s.mu.Lock()
	news := 0
	for i, at := range locations {
		key := items[i].Key
		known, ok := s.lost[partition][string(key)]
		switch {
		case ok && known == at:
			items[i].Value = []byte(store.LostValue)
		case isLost(items[i]):
			if s.lost[partition] == nil {
				s.lost[partition] = map[string]location{}
			}
			s.lost[partition][string(key)] = at
			news++
		}
	}
	s.lossesFound += int64(news)
	if news > 0 {
		//guard:disk-in-doubt-all-of-it-once-loss-is-found skip
		s.doubtAll() // whatever cost these values may have cost any others
	}
	s.mu.Unlock()
	if news > 0 {
		slog.Error("the shard's disk has lost values, which their owner must write again", "partition", partition, "values", news)
		s.cleaner.renew.Store(true) // they may lie in frames that a restart would need
	}
}

// doubtAll has every partition read through again. The caller holds mu, or is opening the store.
func (s *Store) doubtAll() {
	for name := range s.partitions {
		s.unchecked[name] = true
	}
}

// lostIn returns the losses of a partition, less those whose keys have since been put or
// deleted. The caller holds mu.
func (s *Store) lostIn(partition string) map[string]location {
	lost, index := s.lost[partition], s.find(partition).index
	maps.DeleteFunc(lost, func(key string, at location) bool { return !index.has([]byte(key), at) })
	return lost
}

// lossKeys returns the extra keys of [store.LossPrefix]. They vary, so that values which are
// never mended do not hide the rest. The caller holds mu.
func (s *Store) lossKeys(partition string) (items []store.Item) {
	for key := range s.lostIn(partition) {
		if items = append(items, store.Item{Key: []byte(store.LossPrefix + key)}); len(items) == store.MaxLosses {
			break
		}
	}
	slices.SortFunc(items, func(a, b store.Item) int { return bytes.Compare(a.Key, b.Key) })
	if s.unchecked[partition] {
		items = append(items, store.Item{Key: []byte(store.UncheckedKey)})
	}
	return items
}

// Doubts are the partitions that a disk cannot be relied on to hold.
type Doubts struct {
	Boot      store.Boot `json:"boot,omitempty"`
	Scrubbing bool       `json:"scrubbing,omitempty"` // a scrub that was asked for under this boot has not ended
	Unchecked []string   `json:"unchecked,omitempty"` // not read through since the store was opened, or last found a loss or failed to read
	Damaged   []string   `json:"damaged,omitempty"`   // with lost values that have not been put again or deleted
}

// Doubts returns the doubts as they stand. Every value of any other partition has been read or
// written since the store was opened, and since it last found a loss anywhere. Damage that has
// come since then, and that nothing has read, is in neither list: [Store.BeginScrub] finds it.
func (s *Store) Doubts() Doubts {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := Doubts{Boot: s.boot, Scrubbing: s.scrubs.pending(), Unchecked: slices.Collect(maps.Keys(s.unchecked))}
	for partition := range s.lost {
		if len(s.lostIn(partition)) > 0 {
			d.Damaged = append(d.Damaged, partition)
		}
	}
	return d
}

// Most of a store is never read while its groups are well. Damage there would lie in
// wait until the other copies had some too. So the store reads all its values
// when it has been opened or has found a loss and, more slowly, once a day.
const (
	scrubEvery = 24 * time.Hour
	// It rests for scrubRest after each scrubBytes, which makes 5 MB/s at most.
	scrubBytes = 256 << 10
	scrubRest  = 50 * time.Millisecond
	// Operators wait for partitions that are unchecked, so those may take 25 MB/s.
	urgentScrubRest = 10 * time.Millisecond
)

// scrubs counts the calls of BeginScrub, and how many of them came before the latest
// scrub and the latest checkpoint that have ended.
type scrubs struct{ asked, read, checkpointed atomic.Int64 }

func (c *scrubs) pending() bool { return min(c.read.Load(), c.checkpointed.Load()) < c.asked.Load() }

// BeginScrub has every value read from the disk after this call, and a new checkpoint written.
// The store's [Doubts] say that it is scrubbing until then.
func (s *Store) BeginScrub() {
	s.scrubs.asked.Add(1)
	s.cleaner.renew.Store(true)
}

func (s *Store) scrubIfAsked() {
	asked := s.scrubs.asked.Load()
	if asked == s.scrubs.read.Load() {
		return
	}
	for _, seg := range s.segmentsWhere(func(seg *segment) bool { return seg.held > 0 }) {
		if f, err := s.folder.open(seg.id.String()); err == nil { // the cleaner may close seg.file
			f.uncache(0, 0) // or memory would answer for the disk
			f.Close()
		}
	}
	s.scrub(urgentScrubRest)
	if s.Err() == nil {
		s.scrubs.read.Store(asked)
	}
}

func (s *Store) scrubLoop(every time.Duration) {
	s.scrub(urgentScrubRest)
	for last := time.Now(); s.rest(tick); {
		s.scrubPartitions(s.Doubts().Unchecked, urgentScrubRest) // also those whose read has failed
		s.scrubIfAsked()
		if time.Since(last) >= every {
			// The checkpoint and the log's frames are read only by a restart. Rather than
			// check them, make them needless.
			s.cleaner.renew.Store(true)
			s.scrub(scrubRest)
			last = time.Now()
		}
	}
}

// scrub reads every value, and so has those noted that are lost. If there are new ones, it
// reads again what came before the last of them.
func (s *Store) scrub(rest time.Duration) {
	found := s.countLossesFound()
	s.scrubPartitions(s.sortedNames(), rest)
	if s.countLossesFound() > found {
		s.scrubPartitions(s.Doubts().Unchecked, min(rest, urgentScrubRest))
	}
}

func (s *Store) countLossesFound() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lossesFound
}

// scrubPartitions calls a partition checked only if nobody has found a loss, and no probe has
// failed, while it was read: the damage may be newer than the first pages.
func (s *Store) scrubPartitions(names []string, rest time.Duration) {
	read := 0
	for _, name := range names {
		s.mu.Lock()
		found, failed := s.lossesFound, s.failedProbes
		s.mu.Unlock()
		for q, more := (store.Query{Partition: name, MaxBytes: scrubBytes}), true; more && s.Err() == nil; {
			page, err := s.scan(q)
			more = page.More
			switch {
			case err != nil:
				slog.Error("the scrub leaves out the rest of a partition", "err", err)
				s.mu.Lock()
				//guard:disk-in-doubt-partition-whose-scrub-fails skip
				s.unchecked[name] = true // until a scrub gets through it
				s.mu.Unlock()
			case more:
				q.From = store.After(page.Items[len(page.Items)-1].Key)
			default:
				s.mu.Lock()
				//guard:disk-in-doubt-still-if-loss-is-found-during-its-scrub s.lossesFound == found => s.lossesFound >= found
				if s.lossesFound == found && s.failedProbes == failed {
					delete(s.unchecked, name)
				}
				s.mu.Unlock()
			}
			for read += page.Size(); read >= scrubBytes; read -= scrubBytes {
				s.rest(rest)
			}
		}
	}
}
