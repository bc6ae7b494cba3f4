package mayflytest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// A Group is one group of a machine, with no replication. Its clock starts at the
// real time, and then moves only by [Group.Advance]. It is safe for concurrent use.
type Group struct {
	*shared
	name string
}

// NewGroup returns an empty group, at its machine's newest version. It is named "test", and alone in its [Network].
func NewGroup(t testing.TB, newMachine func() mayfly.Machine) *Group {
	t.Helper()
	return NewGroupAt(t, 0, newMachine)
}

// NewGroupAt is NewGroup at one of the machine's versions, to test [Group.Upgrade] from. 0 is the newest.
func NewGroupAt(t testing.TB, version int, newMachine func() mayfly.Machine) *Group {
	t.Helper()
	return NewNetworkAt(t, version, newMachine).Create("test")
}

// lock returns the group, and what unlocks it. It fails the test if the group has been deleted.
func (g *Group) lock() (*solo.Group, func()) {
	g.mu.Lock()
	group := g.network.Group(g.name)
	if group == nil {
		g.mu.Unlock()
		g.t.Fatalf("mayflytest: the group %q has been deleted", g.name)
	}
	return group, g.mu.Unlock
}

// Write is [mayfly.Client.Write], and has its errors, or else [ErrUnanswered]. A panic's stack goes to the test's log.
func (g *Group) Write(scope, id string, command []byte) (mayfly.Result, error) {
	if err := result.Check(scope, id, command); err != nil {
		return mayfly.Result{}, err
	}
	group, unlock := g.lock()
	defer unlock()
	if id == "" {
		g.unnamed++
		id = fmt.Sprintf("until-%d-%d", group.Now+time.Minute.Milliseconds(), g.unnamed)
	}
	return resultOf(g.network.Write(g.name, state.NewCommand(scope, id, bytes.Clone(command))))
}

// Read is [mayfly.Client.Read], and has its errors.
func (g *Group) Read(scope string, query []byte) (mayfly.Result, error) {
	if err := result.Check(scope, "", query); err != nil {
		return mayfly.Result{}, err
	}
	group, unlock := g.lock()
	defer unlock()
	return resultOf(group.Read(scope, query))
}

// Now returns the group's time.
func (g *Group) Now() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.UnixMilli(g.network.Now)
}

// Advance is [Network.Advance].
func (g *Group) Advance(d time.Duration) {
	g.t.Helper()
	(&Network{g.shared}).Advance(d)
}

// Upgrade raises the group to its machine's newest version, as `mayfly upgrade` does.
func (g *Group) Upgrade() {
	group, unlock := g.lock()
	defer unlock()
	group.Raise(group.Release.Newest)
	g.network.Run()
}

func resultOf(o state.Outcome) (mayfly.Result, error) {
	if o.Status == state.Waiting {
		return mayfly.Result{}, ErrUnanswered
	}
	r, err := result.Of(o)
	return mayfly.Result(r), err
}
