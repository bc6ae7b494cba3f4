package stamp

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// Its records have other names, and would pass for lost.
func TestAStoreFromBeforeGroupsHadIDsIsRefused(t *testing.T) {
	old := codec.Seal([]byte("\x07cluster\x02\x05"), 1, sealName)
	if _, err := decode(slices.Concat(old, old)); !errors.Is(err, ErrOlder) {
		t.Errorf("got %v", err)
	}
}
