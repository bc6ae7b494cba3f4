package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox"
)

type noMail struct{}

func (noMail) Send(mailbox.Address, []byte) {}

// The group is in another keeper's bucket, and that one may be cut off from its shards.
func TestAnyKeeperTakesOnAGroupThatHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &process{runner: loop.NewRunner(time.Millisecond)}
		p.runner.Post(func() {
			p.keeper = keeper.Start(keeper.Options{
				Name: "a", Loop: p.runner.Loop, Mail: noMail{}, Logger: slog.New(slog.DiscardHandler),
				Listen: func(mailbox.Address) func() { return func() {} },
			})
		})
		go p.runner.Run(t.Context())
		j := &catalogJobs{process: p}
		old, young := group.Group{ID: 1, Crew: 1}, group.Group{ID: 2, Crew: 2}
		if due, err := j.due(t.Context(), &j.provisioning, standInAfter, []group.Group{old}); err != nil || len(due) > 0 {
			t.Fatalf("at once, it takes on %v (%v)", due, err)
		}
		time.Sleep(6 * time.Second)
		if due, err := j.due(t.Context(), &j.provisioning, standInAfter, []group.Group{old, young}); err != nil || len(due) != 1 || due[0].ID != old.ID {
			t.Fatalf("after six seconds, it takes on %v (%v)", due, err)
		}
	})
}
