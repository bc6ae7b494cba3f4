package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// The checkpoint's first frame has no salt. It holds the version of the store's format, the
// salt, and the log file from which to go on. The other frames hold records, as the log's do.
const version = 1

// checkpoint makes the log so far needless, but for the values in it, or stops the store. One that is refused room is left for later.
func (s *Store) checkpoint() {
	asked := s.scrubs.asked.Load()
	s.committing.Lock()
	//guard:disk-nothing-is-committed-between-checkpoint-and-its-log insert early := s.freeze(); s.committing.Unlock(); s.committing.Lock()
	rotated := s.rotate()
	//guard:disk-nothing-is-committed-between-checkpoint-and-its-log s.freeze() => early
	all, salt, from := s.freeze(), s.log.salt, s.log.id
	s.committing.Unlock()
	if !rotated {
		s.room.owed = true
		return
	}
	switch err := s.writeCheckpoint(all, salt, from); {
	case err == nil:
		s.scrubs.checkpointed.Store(asked)
	case s.heedRefusal(err):
		s.folder.remove(newCheckpoint)
		s.room.owed = true
	default:
		s.fail(err)
	}
}

// writeCheckpoint replaces the checkpoint. A crash leaves the old one or the new.
func (s *Store) writeCheckpoint(all []frozen, salt uint64, from fileID) error {
	file, err := s.folder.create(newCheckpoint)
	if err != nil {
		return asRefusal(err)
	}
	out := &frames{file: file, id: checkpointID}
	if err := errors.Join(s.writeFrames(out, all, salt, from), file.Close()); err != nil {
		return err
	}
	if err := s.folder.rename(newCheckpoint, checkpointName); err != nil {
		return err
	}
	//guard:disk-checkpoints-name-is-synced-before-log-goes skip
	if err := s.folder.sync(); err != nil {
		return err
	}
	s.cleaner.checkpointed(from, out.offset)
	return nil
}

func (s *Store) writeFrames(out *frames, all []frozen, salt uint64, from fileID) error {
	var body codec.Writer
	body.Byte(version)
	body.Fixed(salt)
	body.Uint(uint64(from))
	if err := out.append(body, false); err != nil {
		return err
	}
	out.salt, body = salt, body[:0]

	slices.SortFunc(all, byName)
	var ops []op
	for _, p := range all {
		writeFence(&body, p.name, p.fence)
		for leaves := range p.index.stretches {
			ops = ops[:0]
			for key, at := range leaves.from(nil) {
				ops = append(ops, op{kind: referenceOp, key: key, at: at})
			}
			writeOps(&body, p.name, ops)
			if len(body) < s.sizes.checkpointFrame {
				continue
			}
			if err := errors.Join(out.append(body, false), s.Err()); err != nil {
				return err
			}
			body = body[:0]
		}
	}
	return out.append(body, true)
}

// loadCheckpoint applies the checkpoint, and returns the salt.
func (s *Store) loadCheckpoint() (salt uint64, _ error) {
	file, err := s.folder.open(checkpointName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	in := &frames{file: file, id: checkpointID}
	body, _, err := in.next()
	if err != nil {
		return 0, in.asDamage(err)
	}
	r := codec.NewReader(body)
	if found := r.Byte(); found != version {
		return 0, fmt.Errorf("%w %d: this program reads version %d", codec.ErrVersion, found, version)
	}
	in.salt = r.Fixed()
	from := fileID(r.Uint())
	if err := s.loadPartitions(in); err != nil {
		return 0, in.asDamage(err)
	}
	s.cleaner.checkpointed(from, in.offset)
	return in.salt, nil
}

// loadPartitions reads the rest of the checkpoint. That is most of a large store's restart, so the
// frames are decoded side by side. Their keys are in order, and so their leaves need only be joined.
func (s *Store) loadPartitions(in *frames) error {
	var parts []partitions
	decoding := onEveryCore()
	for more := true; more; {
		body, final, err := in.next()
		if err != nil {
			decoding.Wait()
			return err
		}
		part, records := partitions{}, &recordReader{}
		records.begin(bytes.Clone(body), in.id, in.lastAt)
		decoding.Go(func() error {
			err := part.apply(records, ignore, ignore)
			for _, p := range part {
				p.index.pack()
			}
			return err
		})
		parts, more = append(parts, part), !final
	}
	err := decoding.Wait()
	for _, part := range parts {
		for name, p := range part {
			begun := s.partitions[name]
			if begun == nil {
				s.partitions[name] = p
				continue
			}
			begun.index = append(begun.index, p.index...)
		}
	}
	return err
}
