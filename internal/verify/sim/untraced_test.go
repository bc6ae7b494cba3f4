package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug Z75. A soak found these seeds. Any change of timing gives a seed another story, so if
// one passes, that shows no fix: look for another that is late, with `make soak`.
func TestSeedsThatASoakFoundLateAreInTime(t *testing.T) {
	for _, seed := range []uint64{3284156842308271} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var err error
			if f := Run(seed, options()).Failure; f != nil {
				err = errors.New(verdict(f))
			}
			knownissue.Expect(t, "Z75", "has no answer after 5s", err)
		})
	}
}
