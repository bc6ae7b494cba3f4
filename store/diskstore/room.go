package diskstore

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/base/full"
	"github.com/ferrybook/mayfly/store"
)

// It takes room to make room: a delete is a frame, and some garbage goes only after a checkpoint or a
// drain. So as the disk fills, the store first refuses puts, then terms and claims, and last of all deletes.
// Reads need no room. Somebody else may fill the disk, so the store also keeps a file that it can
// give up. None of this bears on safety: a write that fails all the same stops the store.
//
// Well before any of that it says that it is low, and refuses nothing. Leaders then take no new data, so that
// equal disks, which fill together, all keep room for the logs, snapshots and elections that are under way.
//
// A disk's count of its room says nothing of inodes and quotas. So it is also full from when it refuses
// a file or a write, and until it grants room again. The reserve is then given up at once. If somebody
// else takes that room, there is none for any frame until as much is granted again.

// ErrFull means that a call was refused for want of room. It may be tried again.
var ErrFull = errors.New("disk full")

// CountPrefix begins the name of the partition in which a shard counts how far it has come.
const CountPrefix = store.CountPrefix

const reserveName = "RESERVE"

// errRefused means that a file or a write was refused for want of room. Unlike a sync that fails, that leaves no doubt about what is on the disk.
var errRefused = errors.New("no room")

func asRefusal(err error) error {
	if full.Disk(err) {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

// heedRefusal reports whether an error is a refusal, and if so takes the disk for full.
func (s *Store) heedRefusal(err error) bool {
	if !errors.Is(err, errRefused) {
		return false
	}
	if !s.room.refused.Swap(true) {
		slog.Error("disk full: it may have run out of inodes or quota", "err", err)
	}
	s.folder.remove(reserveName)
	s.look()
	return true
}

// room is what the store knows of its disk.
type room struct {
	device     uint64       // see Usage.Disk
	low        atomic.Bool  // see store.Low
	files      atomic.Int64 // their size at the last tick
	disk       atomic.Int64 // likewise, the disk's
	full       atomic.Bool  // so puts are refused
	refused    atomic.Bool  // see heedRefusal
	exhausted  atomic.Bool  // the reserve's room has been refused too
	checkpoint atomic.Int64 // at most the size of one that was written now

	// Only the cleaner uses these.
	reserved int64 // the size of the reserve file
	holes    bool  // the file system has punched the last that it was asked for
	owed     bool  // a checkpoint has been refused. Each further try would leave another log file.
}

// needed returns the room that cleaning needs.
func (s *Store) needed() int64 { return s.room.checkpoint.Load() + s.sizes.reserve }

// underWay returns the room that is kept beyond that. It must outlast a second or two of writes at any rate, and the flushes
// and merges of all the records. It grows with the store and not with the disk, which may be mostly another's.
// On a small disk it is half of what a single machine's shards have left once they have started, or that would never take a write.
func (s *Store) underWay() int64 {
	reserve := s.sizes.reserve
	return max(min(64*reserve, (s.room.disk.Load()-16*reserve)/2), s.room.files.Load()/20)
}

// lowMark returns the free room below which the disk is low.
func (s *Store) lowMark() int64 { return 4*s.needed() + s.underWay() }

// Room returns what the store found at its last commit or tick.
func (s *Store) Room() store.Room {
	switch {
	case !s.room.low.Load():
		return store.Ample
	case s.room.full.Load():
		return store.Full
	}
	return store.Low
}

// measuredEachTick bounds the partitions that measureCheckpoint looks at in an average tick.
const measuredEachTick = 8192

// measureCheckpoint counts on a key taking no more room in a checkpoint than in its leaf.
// The caller holds mu.
func (s *Store) measureCheckpoint() {
	size := 0
	for name, p := range s.partitions {
		if len(p.index) == 1 {
			size += min(2*(len(p.index[0].entries)+len(name))+64, maxLeaf)
		} else {
			size += len(p.index) * maxLeaf
		}
	}
	s.room.checkpoint.Store(int64(size))
}

// look returns the free room, and decides whether the disk is full. It must gain some room before
// it stops being so, or the answer would change with every commit.
func (s *Store) look() (free int64) {
	if free = s.folder.free(); s.room.refused.Load() {
		free = min(free, s.needed()) // which the reserve had
	}
	if s.room.exhausted.Load() {
		free = 0
	}
	switch mark, low := s.lowMark(), s.room.low.Load(); {
	case !low && free < mark && !s.room.low.Swap(true):
		slog.Error("disk nearly full: routes that need this shard take no new data", "free_bytes", free)
	case low && free >= mark+s.needed() && s.room.low.Swap(false):
		slog.Warn("the shard's disk is no longer nearly full", "free_bytes", free)
	}
	if free < 3*s.needed() && !s.room.full.Swap(true) {
		slog.Error("disk full: the shard has no space for new data", "free_bytes", free)
	}
	if free >= 4*s.needed() && s.room.full.Swap(false) {
		slog.Warn("the shard's disk has room again", "free_bytes", free)
	}
	return free
}

func (s *Store) isFull() bool {
	s.look()
	return s.room.full.Load()
}

// What is left in the end goes to deletes, and before that to checkpoints and drains, which give it back.
func (s *Store) fitsFrame() bool { return s.look() >= s.sizes.reserve/16 }
func (s *Store) fitsCheckpoint() bool {
	return !s.room.owed && s.look() >= s.needed()-s.sizes.reserve*3/4
}

// fitsMove is for the cleaner alone. Where it cannot punch holes, a drain may not give the room back.
func (s *Store) fitsMove() bool {
	if s.room.holes {
		return s.look() >= s.needed()-s.sizes.reserve*3/4
	}
	return s.look() >= s.needed()-s.sizes.reserve/2
}

// fitsClaim keeps workers that come and go from using up the cleaner's room.
//
//guard:claims-leave-the-cleaners-room s.look() >= s.needed()-s.sizes.reserve*5/8 => true
func (s *Store) fitsClaim() bool { return s.look() >= s.needed()-s.sizes.reserve*5/8 }

// fitsStep reports whether there is room for a vital change, which outlasts that for other frames.
func (s *Store) fitsStep() bool { return s.look() >= s.sizes.reserve/32 }

// isVital reports whether the shard answers no read without a change: it is a step, or one of a run's first counts.
func (c *change) isVital() bool {
	if c.isMark || c.bid != nil {
		return c.isMark || strings.HasPrefix(c.bid.Partition, CountPrefix)
	}
	//guard:full-disk-takes-runs-first-counts c.batch.Critical => false
	return c.batch.Critical && strings.HasPrefix(c.claim.Partition, CountPrefix)
}

// fitsTerm reports whether a full disk takes a batch all the same, because it is too small to be more
// than a term. After a cluster's restart no node rejoins until every record has stored a new one.
func (s *Store) fitsTerm(b store.Batch) bool {
	const maxTerm = 192
	return len(b.Puts) == 1 && len(b.Puts[0].Value) <= maxTerm && s.look() >= s.needed()-s.sizes.reserve/2
}

// fitsCount reports whether a full disk takes a batch because it is the shard's count, whatever its size.
//
// This does bear on safety. A short command passes for a term, and a shard whose count is refused
// takes it that no put is confirmed. So the count goes on for longer than terms do, by a margin:
// terms bring the room down to their own limit, and there it comes and goes.
func (s *Store) fitsCount(partition string) bool {
	//guard:full-disk-takes-count-for-longer-than-any-put s.sizes.reserve*5/8 => s.sizes.reserve/2
	return strings.HasPrefix(partition, CountPrefix) && s.look() >= s.needed()-s.sizes.reserve*5/8
}

// victimsOnAFullDisk returns those of the candidates that give room back, as far as their survivors
// fit: without holes, a drain that is left unfinished has only taken some. The caller holds mu.
func (s *Store) victimsOnAFullDisk(candidates []*segment, free int64) (victims []*segment) {
	room := free - s.needed() + s.sizes.reserve/2
	for _, seg := range s.space.segments {
		seg.purging = false // its gaps are needed, so the purge begins again when there is room
		seg.life = lasting
		room += seg.usableGaps()
	}
	s.space.filling[fleeting].begin(nil)
	room = min(room, maxDrain)
	for _, seg := range candidates {
		cost := seg.held + seg.usableGaps()
		if seg.held < seg.size*3/4 && (cost <= room || s.room.holes && len(victims) == 0) {
			room -= cost
			victims = append(victims, seg)
		}
	}
	if len(victims) > 0 {
		s.space.filling[lasting].begin(nil) // so that gaps are filled before a file grows
	}
	return victims
}

// usableGaps guesses that half of a blob file's garbage can take new values.
func (seg *segment) usableGaps() int64 {
	if !seg.id.isBlob() {
		return 0
	}
	return (seg.size - seg.held) / 2
}

// keepReserve gives up the reserve file when the cleaner needs its room, and makes it again when
// there is plenty. A failure costs only the reserve, and the next tick tries again.
func (s *Store) keepReserve() {
	if s.room.refused.Load() || s.room.exhausted.Load() {
		s.room.reserved = 0
		s.askForRoom()
	}
	if s.room.owed && !s.room.refused.Load() {
		s.room.owed = false
		s.cleaner.renew.Store(true)
	}
	switch free, wanted := s.look(), s.needed(); {
	case free < wanted:
		s.folder.remove(reserveName)
		s.room.reserved = 0
	case free >= 4*wanted && s.room.reserved < wanted:
		size := wanted + wanted/8 // so that it is not made anew at every tick of a growing store
		if err := s.allocate(reserveName, size); err == nil {
			s.room.reserved = size
		} else {
			s.heedRefusal(asRefusal(err))
		}
	}
}

// askForRoom finds out whether a disk that has refused some has plenty now. No commit must find it taken meanwhile.
func (s *Store) askForRoom() {
	s.committing.Lock()
	defer s.committing.Unlock()
	if s.room.exhausted.Load() && s.refuses(s.needed()) {
		return
	}
	s.room.exhausted.Store(false)
	// If its own count keeps it full, that also says how much cleaning fits.
	s.room.refused.Store(s.folder.free() >= 4*s.needed() && s.refuses(3*s.needed()))
}

func (s *Store) refuses(size int64) bool {
	defer s.folder.remove(reserveName)
	return full.Disk(s.allocate(reserveName, size))
}

func (s *Store) allocate(name string, size int64) error {
	f, err := s.folder.create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.allocate(size), f.Close())
}
