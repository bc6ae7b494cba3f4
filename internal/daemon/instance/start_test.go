package instance

import (
	"context"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug BJ1. A machine that had waited for the seeds went on waiting for up to a second, and every shard waited for it.
func TestTheSeedThatStartsTheClusterEndsEveryMachinesWait(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes)
	for _, b := range boxes {
		b.stop()
	}
	control := golden.Must(httpjson.NewClient(auth.Security{}))
	defer control.Close()
	last := boxes[len(boxes)-1]
	m := last.boot(boxes, control)
	last.member.Store(m)
	startAll(boxes[:len(boxes)-1], boxes)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if m.pause(ctx, time.Hour); ctx.Err() != nil {
		t.Fatal("it has not been told")
	}
}
