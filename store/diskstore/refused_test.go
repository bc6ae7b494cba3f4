package diskstore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// Bugs XB4 and PR2. The disk says that it has plenty of room.
func TestADiskIsFullWhateverItLacks(t *testing.T) {
	for _, c := range []struct {
		call   string
		err    error
		pieces int // so many go to a blob file, and one to the log
	}{{"create", syscall.ENOSPC, 1}, {"create", syscall.EDQUOT, 8}, {"write", syscall.EDQUOT, 1}, {"write", syscall.EDQUOT, 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var lacking, reserved atomic.Bool
			d := newDisk()
			d.before = func(call, name string) error {
				switch {
				case name == reserveName && call == "remove":
					reserved.Store(false)
				case lacking.Load() && (name == reserveName || call == c.call && (call == "create" || reserved.Load())):
					return c.err
				case name == reserveName:
					reserved.Store(true)
				}
				return nil
			}
			z := tinySizes
			z.reserve = 64 << 10
			s, err := open(d, z)
			check(t, err)
			defer s.Close()
			s.keepReserve()
			claim, saved := mustClaim(t, s, "p"), []store.Item(nil)
			write := func() error {
				b := table(fmt.Sprintf("%06d", len(saved)), c.pieces, 1500)
				err := s.Write(t.Context(), claim, b)
				if err == nil {
					saved = append(saved, b.Puts...)
				}
				return err
			}
			lacking.Store(true)
			for err == nil && len(saved) < 1000 {
				err = write()
			}
			if !errors.Is(err, ErrFull) {
				t.Fatal("the writes end with", err)
			}
			for i := range 40 { // which is more than a log file takes
				s.BeginScrub()
				s.clean()
				s.keepReserve()
				mustClaim(t, s, fmt.Sprint("other-", i))
			}
			if err := write(); !errors.Is(err, ErrFull) || !s.Usage().Full {
				t.Fatal("it is no longer full:", err)
			}

			lacking.Store(false)
			s.keepReserve()
			s.clean()
			check(t, write())
			checkHolds(t, s)
			if s.scrubs.checkpointed.Load() != s.scrubs.asked.Load() {
				t.Error("the checkpoint that was asked for has been forgotten")
			}
			if shown, _ := restartOn(t, d.cut(nil)); !sameItems(shown, saved) {
				t.Errorf("it has %d items, where %d were saved", len(shown), len(saved))
			}
		})
	}
}

// Another shard on the same disk may take the room between a look and a write. Only checkpoints clear the garbage.
func TestADiskThatIsShortOfBlocksTriesARefusedCheckpointAgain(t *testing.T) {
	d, z := newDisk(), tinySizes
	z.reserve = 64 << 10
	var lacking atomic.Bool
	d.before = func(call, name string) error {
		if call == "write" && name == newCheckpoint && lacking.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}
	s, err := open(d, z)
	check(t, err)
	defer s.Close()
	d.leave(2 * int(s.needed()))
	lacking.Store(true)
	s.BeginScrub()
	for range 2 {
		s.clean()
		s.keepReserve()
	}
	if lacking.Load() || s.scrubs.checkpointed.Load() == 0 {
		t.Error("it has made no checkpoint since:", s.Err())
	}
}
