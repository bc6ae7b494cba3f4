package worker_test

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/worker"
	"github.com/ferrybook/mayfly/store"
)

// Its successor comes so late that only half of its nodes can leave in turn (QB1).
func TestAWorkerThatRetiresLateHandsOverItsLeadersFirst(t *testing.T) {
	t.Parallel()
	const life, left = 8 * time.Second, 500 * time.Millisecond
	var deadline time.Duration
	c := newCrewBy(t, 200, true, worker.Config{}, func(c *crew, cfg worker.Config) func([]byte) {
		if cfg.Slot.Node == 1 {
			cfg.Life, deadline = life, c.loop.Now()+life
		}
		return worker.Start(cfg).Deliver
	})
	c.listeners[c.groups[0].Crew.Keeper().Name] = c.countLeaders
	c.pass(deadline - left - c.loop.Now())
	led := len(c.ledBy(1))

	ask := &mail.HandoverRequest{Invocation: "a successor", Upto: map[group.ID]store.Incarnation{}}
	for _, g := range c.groups {
		ask.Upto[g.ID] = 11
	}
	c.loop.After(0, func() { mail.NewOutbox(c.loop, c).Send(c.groups[0].Slot(1).Address(), ask) })
	c.pass(left)
	c.lives[1].Close()
	c.pass(health.Doubt) // the others report, and have yet to miss it

	if kept := len(c.ledBy(1)); led == 0 || kept > 0 {
		t.Errorf("it has died with %d of its %d leaderships", kept, led)
	}
}
