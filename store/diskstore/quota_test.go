package diskstore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// Under a quota, a disk's count of its room does not show the limit.
type underQuota struct{ *disk }

func (underQuota) free() int64 { return math.MaxInt64 }

// Another program takes all the room, and again whenever there is any. Later it gives some back now and then.
func TestAStoreOutlastsAQuotaThatStaysFull(t *testing.T) {
	story := func(d *disk, f folder) error {
		z := tinySizes
		z.reserve = 64 << 10
		s, err := open(f, z)
		check(t, err)
		defer s.Close()
		s.keepReserve()
		claim := mustClaim(t, s, "p")
		var saved []string
		for i := range 1500 {
			d.leave(0)
			if i >= 1000 && i%7 < 3 { // so that frames are refused all over a log file, and at its end
				d.leave(1 << 20)
			}
			if err := s.Write(t.Context(), claim, putValue(fmt.Sprint(i), "term")); err == nil {
				saved = append(saved, fmt.Sprint(i))
			} else if !errors.Is(err, ErrFull) {
				break
			}
			s.tick()
		}
		if _, err := s.Read(t.Context(), store.Counter("p")); err != nil {
			return fmt.Errorf("it no longer reads: %w", err)
		}
		if !slices.Contains(saved, "1499") {
			return errors.New("it takes no write, though the room is back")
		}
		s.Close()
		s, err = open(f, z)
		check(t, err)
		defer s.Close()
		for _, key := range saved {
			if p, err := s.Read(t.Context(), store.Key("p", []byte(key))); len(p.Items) != 1 {
				return fmt.Errorf("%s is gone after a restart: %v", key, err)
			}
		}
		return nil
	}
	d := newDisk()
	check(t, story(d, d))
	d = newDisk()
	check(t, story(d, underQuota{d}))
}
