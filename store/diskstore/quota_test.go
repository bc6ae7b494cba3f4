package diskstore

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// Under a quota, a disk's count of its room does not show the limit.
type underQuota struct{ *disk }

func (underQuota) free() int64 { return math.MaxInt64 }

// Another program takes all the room, and again whenever there is any.
func TestAStoreOutlastsAQuotaThatStaysFull(t *testing.T) {
	story := func(d *disk, f folder) error {
		z := tinySizes
		z.reserve = 64 << 10
		s, err := open(f, z)
		check(t, err)
		defer s.Close()
		s.keepReserve()
		claim := mustClaim(t, s, "p")
		for i := range 1000 {
			d.leave(0)
			if err := s.Write(t.Context(), claim, putValue(fmt.Sprint(i), "term")); err != nil && !errors.Is(err, ErrFull) {
				break
			}
			s.tick()
		}
		if _, err := s.Read(t.Context(), store.Counter("p")); err != nil {
			return fmt.Errorf("it no longer reads: %w", err)
		}
		return nil
	}
	d := newDisk()
	check(t, story(d, d))
	d = newDisk()
	knownissue.Expect(t, "TD4", errRefused.Error(), story(d, underQuota{d}))
}
