package diskstore

import (
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/store"
)

// readAgainAfter is the time between the two failures to read that make a store damaged.
const readAgainAfter = 100 * time.Millisecond

// recoverStore brings a store back to its last commit, or creates it. It changes no file until
// it has found all in order, since a damaged store may hold the only copy of something.
// A frame that cannot be read is never taken for the log's end.
func recoverStore(f folder, sizes sizes) (*Store, error) {
	s := newStore(f, sizes)
	finish, err := s.survey()
	if isUnreadable(err) {
		s.closeSegments()
		time.Sleep(readAgainAfter)
		s = newStore(f, sizes)
		finish, err = s.survey()
	}
	if isUnreadable(err) {
		err = damagef("%v", err)
	}
	if err == nil {
		err = finish()
	}
	if err != nil {
		s.closeSegments()
		return nil, err
	}
	s.measureCheckpoint()
	return s, nil
}

// survey does the part of a recovery that only reads, and returns the part that writes.
func (s *Store) survey() (finish func() error, _ error) {
	names, err := s.openSegments()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, checkpointName) {
		return func() error { return s.create(uint64(store.NewBoot())) }, nil
	}
	last, err := s.load()
	return func() error { return s.resume(last, names) }, err
}

// openSegments opens the log files and blob files, and returns all the names in the folder.
func (s *Store) openSegments() ([]string, error) {
	names, err := s.folder.list()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		id, ok := parseName(name)
		if !ok {
			continue
		}
		seg := &segment{id: id, freedAt: time.Now()} // nothing says which files have freed values
		if seg.file, err = s.folder.open(name); err != nil {
			return nil, err
		}
		s.space.segments[id] = seg
		if seg.size, err = seg.file.size(); err != nil {
			return nil, err
		}
		if id.isBlob() {
			seg.pages = make([]int32, pagesFor(int(max(seg.size, s.sizes.blobFile))))
			s.nextBlob = max(s.nextBlob, id.next())
		}
	}
	return names, nil
}

// create makes the first log file, and then the checkpoint that names it.
func (s *Store) create(salt uint64) error {
	for id, seg := range s.space.segments {
		if id != firstLog || seg.size > 0 {
			return damagef("it has %v, and no %s", id, checkpointName)
		}
	}
	seg, err := s.space.segments[firstLog], error(nil)
	if seg == nil {
		if seg, err = s.newLogFile(firstLog); err != nil {
			return err
		}
	}
	if err := s.folder.sync(); err != nil {
		return err
	}
	s.log.frames = frames{file: seg.file, id: seg.id, salt: salt}
	return s.writeCheckpoint(nil, salt, firstLog)
}

// A span is some bytes of a segment.
type span struct {
	*segment
	offset, end int64
	unflipped   []byte // what they should be, if a bit has flipped
}

// load reads the checkpoint and the log after it, and returns the last frame of that log.
func (s *Store) load() (last span, _ error) {
	salt, err := s.loadCheckpoint()
	if err != nil {
		return last, err
	}
	for id, more := s.cleaner.replayFrom, true; more; id = id.next() {
		seg := s.space.segments[id]
		if seg == nil {
			return last, damagef("%v is missing", id)
		}
		s.log.frames = frames{file: seg.file, id: id, salt: salt, buffer: s.log.buffer}
		err := s.replay()
		if err != nil && !errors.Is(err, errBadFrame) {
			return last, err
		}
		if s.log.offset > 0 {
			last = span{seg, s.log.lastAt, s.log.offset, nil}
		}
		s.cleaner.toReplay += s.log.offset
		more = err == nil
	}
	if err := s.checkEnd(); err != nil {
		return last, err
	}
	//guard:disk-flipped-bit-is-not-taken-for-torn-write s.replayFlipped(&last) => error(nil)
	if err := s.replayFlipped(&last); err != nil {
		return last, err
	}
	return last, s.holdValues()
}

// replayFlipped applies the frame at which the log seems to end, if only a flipped bit has spoilt it. That is then the last.
func (s *Store) replayFlipped(last *span) error {
	in := &s.log
	frame, err := in.unflip()
	if errors.Is(err, errBadFrame) || err == nil && layoutOf(frame).final { // which has no records
		return nil
	}
	if err != nil {
		return err
	}
	slog.Error("a bit has flipped in the shard's last commit, which is read as it was written", "file", in.id, "frame", in.offset)
	body, _ := in.pass(frame)
	*last = span{s.space.segments[in.id], in.lastAt, in.offset, frame}
	in.records.begin(body, in.id, in.lastAt)
	return s.partitions.apply(&in.records, ignore, ignore)
}

// ignore is told of values while a store is loaded. The files of those that have since died may be gone.
func ignore(location) {}

// replay applies the log's frames up to a final one.
func (s *Store) replay() error {
	in := &s.log
	for {
		body, final, err := in.next()
		if err == nil {
			in.records.begin(body, in.id, in.lastAt)
			err = s.partitions.apply(&in.records, ignore, ignore)
		}
		if err != nil || final {
			return err
		}
	}
}

// checkEnd demands that no frame was begun after the one at which the log seems to end. That
// one may be torn, but if another follows it, then it was once whole, and callers were told so.
func (s *Store) checkEnd() error {
	for id, seg := range s.space.segments {
		if id.isBlob() || id < s.log.id {
			continue
		}
		from := int64(0)
		if id == s.log.id {
			from = s.log.offset + pageSize
		}
		in := frames{file: seg.file, id: id, salt: s.log.salt}
		begun, err := in.begunFrom(from)
		if err != nil {
			return err
		}
		//guard:disk-damage-is-not-taken-for-torn-write false
		if begun {
			return s.log.asDamage(errBadFrame)
		}
	}
	return nil
}

// holdValues counts the values that the indexes hold, and demands that their files are there.
func (s *Store) holdValues() error {
	counting := onEveryCore()
	for _, p := range s.partitions {
		counting.Go(func() error {
			for leaves := range p.index.stretches {
				if err := s.holdValuesOf(leaves); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := counting.Wait()
	for _, seg := range s.space.segments {
		seg.freed = len(seg.pages) - pagesFor(int(seg.held)) // so that one with gaps is searched once
	}
	return err
}

func (s *Store) holdValuesOf(x index) error {
	for _, at := range x.from(nil) {
		if at.size == 0 {
			continue
		}
		seg := s.space.segments[at.file]
		if seg == nil {
			return damagef("%v is missing", at.file)
		}
		if int64(at.offset)+int64(at.size) > seg.size {
			return damagef("%v is too short", at.file)
		}
		seg.loading.Lock()
		seg.count(at, +1)
		seg.loading.Unlock()
	}
	return nil
}

func onEveryCore() *errgroup.Group {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	return &g
}

// resume makes durable what has been loaded, and clears away what a crash left unfinished.
// It needs no new room, so that a store can be opened and read on a full disk.
//
// If only the process died, its last frame and its last names may be in the system's cache
// alone. They are about to be shown. The frame is written again, because after a sync that
// failed the system takes it for written, and would not sync it.
func (s *Store) resume(last span, names []string) error {
	if last.segment != nil {
		frame := make([]byte, last.end-last.offset)
		if _, err := last.file.ReadAt(frame, last.offset); err != nil {
			return err
		}
		copy(frame, last.unflipped)
		//guard:disk-restart-writes-its-last-frame-again last.file.WriteAt(frame, last.offset) => last.file.size()
		if _, err := last.file.WriteAt(frame, last.offset); err != nil {
			return err
		}
		if err := last.file.sync(); err != nil {
			return err
		}
		s.log.unvouched = true
	}
	//guard:disk-restart-syncs-names-that-it-found skip
	if err := s.folder.sync(); err != nil {
		return err
	}
	//guard:disk-restart-cuts-off-torn-frame skip
	if err := s.log.file.Truncate(s.log.offset); err != nil {
		return err
	}
	if err := s.log.file.sync(); err != nil {
		return err
	}
	s.space.segments[s.log.id].size = s.log.offset

	if slices.Contains(names, newCheckpoint) {
		if err := s.folder.remove(newCheckpoint); err != nil {
			return err
		}
	}
	for id, seg := range s.space.segments {
		if seg.held == 0 && (id.isBlob() || id < s.cleaner.replayFrom || id > s.log.id) {
			delete(s.space.segments, id)
			if err := s.removeFile(seg); err != nil {
				return err
			}
		}
	}
	return nil
}
