package record

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A refuser takes so many writes for invalid ones.
type refuser struct {
	store.Shards
	left int
}

func (r *refuser) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	r.Shards.Write(shard, c, b, func(err error) {
		if r.left--; r.left >= 0 {
			err = store.ErrInvalid
		}
		done(err)
	})
}

// Bug PR7.
func TestAWriteThatIsRefusedAsInvalidIsRepeated(t *testing.T) {
	var log strings.Builder
	r, landed := newRig(), false
	shard := &refuser{r.Shards, 3}
	r.Shards, r.Logger = shard, slog.New(slog.NewTextHandler(&log, nil))
	r.Write(smallWrite, func() { landed = true })
	r.pass(time.Minute)
	if !landed || shard.left != -1 || strings.Count(log.String(), store.ErrInvalid.Error()) != 1 {
		t.Errorf("landed: %v, after %d tries, with this log:\n%s", landed, 3-shard.left, &log)
	}
}
