package diskstore

import (
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// recover brings the store back to its last commit, or creates it. It changes no file until
// it has found all in order, since a damaged store may hold the only copy of something.
func (s *Store) recover() error {
	names, err := s.openSegments()
	if err != nil {
		return err
	}
	if !slices.Contains(names, checkpointName) {
		return s.create(uint64(store.NewBoot()))
	}
	last, err := s.load()
	if err != nil {
		return err
	}
	return s.resume(last, names)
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
		seg := &segment{id: id}
		if seg.file, err = s.folder.open(name); err != nil {
			return nil, err
		}
		s.space.segments[id] = seg
		if seg.size, err = seg.file.size(); err != nil {
			return nil, err
		}
		if id.isBlob() {
			seg.pages = make([]int32, pagesFor(int(max(seg.size, s.sizes.blobFile))))
			seg.freed = len(seg.pages) // so that it is searched once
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
		err := s.replay(&s.log.frames)
		if err != nil && !errors.Is(err, errBadFrame) {
			return last, err
		}
		if s.log.offset > 0 {
			last = span{seg, s.log.lastAt, s.log.offset}
		}
		s.cleaner.toReplay += s.log.offset
		more = err == nil
	}
	if err := s.checkEnd(); err != nil {
		return last, err
	}
	return last, s.holdValues()
}

// replay applies frames up to a final one.
func (s *Store) replay(in *frames) error {
	ignore := func(location) {} // the files of values that have since died may be gone
	for {
		body, final, err := in.next()
		if err == nil {
			err = s.apply(body, in.id, in.lastAt, ignore, ignore)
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
		if begun {
			return s.log.asDamage(errBadFrame)
		}
	}
	return nil
}

// holdValues counts the values that the indexes hold, and demands that their files are there.
func (s *Store) holdValues() error {
	for _, p := range s.partitions {
		for _, at := range p.index.from(nil) {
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
			s.space.hold(at)
		}
	}
	return nil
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
		if _, err := last.file.WriteAt(frame, last.offset); err != nil {
			return err
		}
		if err := last.file.sync(); err != nil {
			return err
		}
		s.log.unvouched = true
	}
	if err := s.folder.sync(); err != nil {
		return err
	}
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
