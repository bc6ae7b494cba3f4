package diskstore

import (
	"encoding/binary"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// diesAfter returns the disk of a store whose last frame holds a batch, and where in its first log file that frame begins and ends.
func diesAfter(t *testing.T, b store.Batch) (_ *disk, from, to int) {
	d, z := newDisk(), tinySizes
	z.bulk = 2 * b.Size()
	s, err := open(d, z)
	check(t, err)
	defer s.Close()
	check(t, s.Write(t.Context(), mustClaim(t, s, "p"), b))
	s.committing.Lock()
	defer s.committing.Unlock()
	return d.cut(nil), int(s.log.lastAt), int(s.log.offset)
}

// restartOn returns what a restart shows, and the disk after a power cut just then.
func restartOn(t *testing.T, d *disk) ([]store.Item, *disk) {
	s := mustOpen(t, d)
	defer s.Close()
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	check(t, err)
	return page.Items, d.cut(nil)
}

// Bug K116.
func TestAFlippedBitInTheLastCommitLosesNothing(t *testing.T) {
	b := table("t", 3, 1500)
	d, from, to := diesAfter(t, b)
	for at := from; at < to; at++ {
		if at > from+2*headerSize && at%7 != 0 && at != to-1 {
			continue
		}
		shown, cut := restartOn(t, d.with(firstLog.String(), flip(at)))
		if !sameItems(shown, b.Puts) {
			t.Fatalf("a confirmed write is gone after a flip in byte %d of its frame", at-from)
		}
		if shown, _ = restartOn(t, cut.with(firstLog.String(), flip(from+100))); !sameItems(shown, b.Puts) {
			t.Fatalf("the flip in byte %d has stayed on the disk, and met a second", at-from)
		}
	}
}

func TestATornFrameWhoseCRCPointsAtABitIsStillTorn(t *testing.T) {
	d, from, to := diesAfter(t, table("t", 3, 1500))
	shown, _ := restartOn(t, d.with(firstLog.String(), func(data []byte) []byte {
		clear(data[from+512 : from+1024])
		binary.BigEndian.PutUint32(data[from+4:], checksum(data[from+headerSize:to]))
		s := mustOpen(t, d.cut(nil))
		defer s.Close()
		binary.BigEndian.PutUint64(data[from+8:], s.log.headerSum(data[from:], int64(from)))
		return flip(from + 700)(data)
	}))
	if len(shown) > 0 {
		t.Error("a torn write has landed")
	}
}
