package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// newGroup creates the records of one more group for the crew.
func (c *crew) newGroup() group.Group {
	g := c.groups[0]
	g.ID, g.Name, g.Number = group.ID(len(c.groups)+1), "new", group.Number(len(c.groups)+1)
	p := records.Provisioner{Loop: c.loop, Shards: c}
	p.Inspect(g, func(inv records.Inventory) { p.Create(inv, func(error) {}) })
	c.pass(health.Tick)
	return g
}

// tell sends messages to every worker, and returns what each then says of its nodes.
func (c *crew) tell(messages ...mail.Message) (nodes [group.MaxNodes][]mail.NodeReport) {
	c.listeners[c.groups[0].Crew.Keeper().Name] = func(letter []byte) {
		received, _ := mail.Decode(letter)
		for _, m := range received {
			if r, ok := m.(*mail.Report); ok {
				nodes[r.Slot.Node-1] = r.Nodes
			}
		}
	}
	for _, n := range c.groups[0].Nodes() {
		c.Send(c.groups[0].Slot(n).Address(), mail.Encode(messages...))
	}
	c.pass(2 * health.Tick)
	return nodes
}

func offer(g group.Group, bid store.Incarnation) *mail.TakeOn {
	return &mail.TakeOn{Assignments: []invocation.Assignment{{Group: g, Incarnation: bid}}}
}

func TestWorkersTakeOnAndGiveUpAGroupAndTheOthersNoticeNothing(t *testing.T) {
	for _, groups := range []int{1, 3} {
		c := newCrew(t, groups)
		before, g := c.tell(&mail.RollCall{}), c.newGroup()
		check := func(nodes [group.MaxNodes][]mail.NodeReport, want int) {
			t.Helper()
			same := func(a, b mail.NodeReport) bool {
				return a.Incarnation == b.Incarnation && a.Term == b.Term && a.Role == b.Role
			}
			for i := range nodes {
				if len(nodes[i]) != want || !slices.EqualFunc(nodes[i][:groups], before[i], same) {
					t.Fatalf("worker %d has %+v, and had %+v", i+1, nodes[i], before[i])
				}
			}
		}
		check(c.tell(offer(g, 10), offer(g, 10)), groups+1)
		c.groups = append(c.groups, g)
		c.trade(t, 200)
		check(c.tell(&mail.GiveUp{Moves: map[group.ID]uint32{g.ID: 1}}), groups)

		g.Moves = 2
		check(c.tell(offer(g, 11)), groups+1)
		if nodes := c.tell(&mail.GiveUp{Moves: map[group.ID]uint32{g.ID: 1}}); len(nodes[0]) == groups {
			t.Error("a late letter has evicted a group that has come back")
		}
	}
}

func TestAWorkerDeclinesWhatOnlyALaunchMayStart(t *testing.T) {
	for name, spoil := range map[string]func(*crew, *mail.TakeOn){
		"an offer to another":  func(_ *crew, o *mail.TakeOn) { o.Worker = "its twin" },
		"another crew's group": func(_ *crew, o *mail.TakeOn) { o.Assignments[0].Group.Crew++ },
		"other shards":         func(_ *crew, o *mail.TakeOn) { o.Assignments[0].Group.Shards = []int{0, 1, 2, 5, 6} },
		"another machine":      func(_ *crew, o *mail.TakeOn) { o.Assignments[0].Group.Machine = "locks" },
		"a newer version":      func(_ *crew, o *mail.TakeOn) { o.Assignments[0].Group.Version = 1000 },
		"a leap of the clock":  func(c *crew, _ *mail.TakeOn) { c.leap = time.Hour },
		"a node that has left": func(c *crew, o *mail.TakeOn) {
			c.tell(o)
			c.tell(&mail.HandoverRequest{Invocation: "a successor", Upto: map[group.ID]store.Incarnation{o.Assignments[0].Group.ID: 11}})
			o.Assignments[0].Incarnation = 12
		},
	} {
		c := newCrew(t, 1)
		o := offer(c.newGroup(), 10)
		spoil(c, o)
		if nodes := c.tell(o); len(nodes[0]) != 1 {
			t.Errorf("a worker has %d nodes, in spite of %s", len(nodes[0]), name)
		}
	}
}
