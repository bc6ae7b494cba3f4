package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

const callArrives = time.Hour

// heardOnTwo returns a leader's clock, of a route that is heard on two machines.
func heardOnTwo(verdict func() vouch.Verdict) *clock {
	const wall = 1_800_000_000_000
	l := loop.New(1)
	l.Turn(callArrives, wall)
	c := &clock{loop: l, group: group.Catalog, self: 1, host: 1, verdict: verdict}
	c.hear(&mail.Peer{From: 2, Wall: wall, Echo: callArrives, Host: 1})
	c.hear(&mail.Peer{From: 3, Wall: wall, Echo: callArrives, Host: 2})
	return c
}

// Bug U40. A launcher checks only when it is asked, so an old verdict does not show that it is stalled.
func TestOnTwoMachinesACallWaitsForALauncherThatHasRested(t *testing.T) {
	for rest, want := range map[time.Duration]bool{vouch.MaxRest: true, vouch.MaxRest - verdictOverdue: false} {
		c := heardOnTwo(func() vouch.Verdict { return vouch.Verdict{Age: vouch.MaxRest, Rest: rest} })
		if got := c.awaitsVerdict(callArrives); got != want {
			t.Errorf("after a rest of %v, that it waits is %v", rest, got)
		}
	}
}

func TestACallThatWaitsForAWordAsksForOne(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "board"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	board, err := vouch.Create(f)
	if err != nil {
		t.Fatal(err)
	}
	asked := make(chan struct{})
	go board.Listen(t.Context(), func() {
		select {
		case asked <- struct{}{}:
		case <-t.Context().Done():
		}
	})
	for c, limit := heardOnTwo(board.Verdict), time.After(5*time.Second); ; {
		c.awaitsVerdict(callArrives)
		select {
		case <-asked:
			return
		case <-limit:
			t.Fatal("the launcher is not asked")
		case <-time.After(verdictPoll):
		}
	}
}
