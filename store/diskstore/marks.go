package diskstore

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/ferrybook/mayfly/store"
)

// keptMarks is how many of its last marks a store keeps at least, and it drops the rest so many at a time.
const keptMarks, droppedAtOnce = 4096, 256

// A Marker has each commit that changes a record store a mark in its own frame: a step that is one higher, and a tag.
// The step is the counter of Partition, and each mark is a key there. Keys lie in no file that the cleaner must move.
type Marker struct {
	Partition string
	Tag       func() uint16
	// Synced is told each mark once it is on the disk, before any call can see its commit. It must not block.
	Synced func(step uint64, tag uint16)
}

// MarkCommits has the store do so from now on.
func (s *Store) MarkCommits(m Marker) {
	s.committing.Lock()
	defer s.committing.Unlock()
	s.marker = &m
}

// Mark stores a mark that follows all which the store has confirmed.
func (s *Store) Mark(ctx context.Context) error {
	_, err := store.Await(ctx, func(done func(any, error)) {
		s.toCommit.add(change{isMark: true, done: func(err error) { done(nil, err) }})
	})
	return err
}

// needsMark reports whether a change that has been let in does. A shard's counts do not, so an idle disk stays at its step.
func (c *change) needsMark() bool {
	name := c.claim.Partition
	if c.bid != nil {
		name = c.bid.Partition
	}
	return c.verdict == nil && !strings.HasPrefix(name, CountPrefix)
}

type mark struct {
	step uint64 // zero for none
	tag  uint16
}

// writeMark adds the next to the frame. The caller holds committing.
func (s *Store) writeMark() mark {
	l, p := &s.log, s.find(s.marker.Partition)
	m := mark{max(uint64(p.fence.Incarnation), 1) + 1, s.marker.Tag()}
	writeFence(&l.body, s.marker.Partition, store.Fence{Incarnation: store.Incarnation(m.step), Token: uint64(m.tag)})
	l.ops = l.ops[:0]
	if m.step%droppedAtOnce == 0 {
		for key := range p.index.from(nil) {
			if len(key) >= 8 && binary.BigEndian.Uint64(key)+keptMarks > m.step {
				break
			}
			l.ops = append(l.ops, op{kind: deleteOp, key: key})
		}
	}
	l.ops = append(l.ops, op{kind: inlineOp, key: binary.BigEndian.AppendUint16(markKey(m.step), m.tag)})
	writeOps(&l.body, s.marker.Partition, l.ops)
	return m
}

func markKey(step uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 10), step) }

// TagOf returns the tag of a step, or zero if the store does not have it.
func TagOf(ctx context.Context, st store.Store, partition string, step uint64) (uint16, error) {
	page, err := st.Read(ctx, store.Query{Partition: partition, From: markKey(step), To: markKey(step + 1)})
	if err != nil || len(page.Items) == 0 || len(page.Items[0].Key) != 10 {
		return 0, err
	}
	return binary.BigEndian.Uint16(page.Items[0].Key[8:]), nil
}
