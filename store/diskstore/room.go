package diskstore

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/ferrybook/mayfly/store"
)

// It takes room to make room: a delete is a frame, and garbage goes only after a checkpoint or a
// drain. So as the disk fills, the store first refuses puts, and last of all claims and deletes.
// Reads need no room. Somebody else may fill the disk, so the store also keeps a file that it can
// give up. None of this bears on safety: a write that fails all the same stops the store.

// ErrFull means that a call was refused for want of room. It may be tried again.
var ErrFull = errors.New("disk full")

// CountPrefix begins the name of the partition in which a shard counts how far it has come.
const CountPrefix = store.CountPrefix

const reserveName = "RESERVE"

// room is what the store knows of its disk.
type room struct {
	full       atomic.Bool  // so puts are refused
	checkpoint atomic.Int64 // at most the size of one that was written now

	reserved int64 // the size of the reserve file; only the cleaner uses it
}

// needed returns the room that cleaning needs.
func (s *Store) needed() int64 { return s.room.checkpoint.Load() + s.sizes.reserve }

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
	free = s.folder.free()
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

// What is left in the end goes to frames, before that to checkpoints, and before that to drains.
func (s *Store) fitsFrame() bool      { return s.look() >= s.sizes.reserve/16 }
func (s *Store) fitsCheckpoint() bool { return s.look() >= s.needed()-s.sizes.reserve*3/4 }
func (s *Store) fitsMove() bool       { return s.look() >= s.needed()-s.sizes.reserve/2 }

// fitsTerm reports whether a full disk takes a batch all the same, because it is too small to be more
// than a term. After a cluster's restart no node rejoins until every record has stored a new one.
func (s *Store) fitsTerm(b store.Batch) bool {
	const maxTerm = 192
	return len(b.Puts) == 1 && len(b.Puts[0].Value) <= maxTerm && s.fitsMove()
}

// fitsCount reports whether a full disk takes a batch because it is the shard's count, whatever its size.
//
// This does bear on safety. A short command passes for a term, and a shard whose count is refused
// takes it that no put is confirmed. So the count goes on for longer than terms do, by a margin:
// terms bring the room down to their own limit, and there it comes and goes.
func (s *Store) fitsCount(partition string) bool {
	//guard:full-disk-takes-count-for-longer-than-any-put s.look() >= s.needed()-s.sizes.reserve*5/8 => s.fitsMove()
	return strings.HasPrefix(partition, CountPrefix) && s.look() >= s.needed()-s.sizes.reserve*5/8
}

// victimsOnAFullDisk returns those of the candidates that give room back, as far as their survivors
// fit: a drain that is left unfinished has only taken some. The caller holds mu.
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
		if seg.held < seg.size*3/4 && cost <= room {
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
	switch free, wanted := s.look(), s.needed(); {
	case free < wanted:
		s.folder.remove(reserveName)
		s.room.reserved = 0
	case free >= 4*wanted && s.room.reserved < wanted:
		size := wanted + wanted/8 // so that it is not made anew at every tick of a growing store
		if s.allocate(reserveName, size) == nil {
			s.room.reserved = size
		}
	}
}

func (s *Store) allocate(name string, size int64) error {
	f, err := s.folder.create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.allocate(size), f.Close())
}
