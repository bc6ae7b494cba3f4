package mayflytest

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/rehearsal"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// A Group is one group of a machine, with no replication. Its clock starts at the
// real time, and then moves only by [Group.Advance]. It is safe for concurrent use.
type Group struct {
	t       testing.TB
	mu      sync.Mutex
	group   *solo.Group
	unnamed int // writes that came with no ID
}

// NewGroup returns an empty group, at its machine's newest version.
func NewGroup(t testing.TB, newMachine func() mayfly.Machine) *Group {
	t.Helper()
	return NewGroupAt(t, 0, newMachine)
}

// NewGroupAt is NewGroup at one of the machine's versions, to test [Group.Upgrade] from. 0 is the newest.
func NewGroupAt(t testing.TB, version int, newMachine func() mayfly.Machine) *Group {
	t.Helper()
	program, err := (&rehearsal.Judge{TB: t}).Program(newMachine)
	if err != nil {
		t.Fatal("mayflytest:", err)
	}
	cfg := solo.Config{Release: program[0], Version: uint32(version), Now: time.Now().UnixMilli()}
	if version == 0 {
		cfg.Version = cfg.Release.Newest
	}
	if err := cfg.Release.Supports(cfg.Version); err != nil {
		t.Fatal("mayflytest:", err)
	}
	cfg.Panicked = func(p *state.Panic) { t.Logf("%v\n%s", p, p.Stack) }
	cfg.Stuck = func(why error) { t.Errorf("mayflytest: %v", why) }
	return &Group{t: t, group: solo.New(cfg)}
}

// Write is [mayfly.Client.Write], and has its errors. A panic's stack goes to the test's log.
func (g *Group) Write(scope, id string, command []byte) (mayfly.Result, error) {
	if err := result.Check(scope, id, command); err != nil {
		return mayfly.Result{}, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if id == "" {
		g.unnamed++
		id = fmt.Sprintf("until-%d-%d", g.group.Now+time.Minute.Milliseconds(), g.unnamed)
	}
	return resultOf(g.group.Write(state.NewCommand(scope, id, bytes.Clone(command))))
}

// Read is [mayfly.Client.Read], and has its errors.
func (g *Group) Read(scope string, query []byte) (mayfly.Result, error) {
	if err := result.Check(scope, "", query); err != nil {
		return mayfly.Result{}, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return resultOf(g.group.Read(scope, query))
}

// Now returns the group's time.
func (g *Group) Now() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.UnixMilli(g.group.Now)
}

// Advance moves the clock on by whole milliseconds, and runs each timer that falls due, at its own time.
// A timer whose command panics fails the test.
func (g *Group) Advance(d time.Duration) {
	g.t.Helper()
	if d < 0 {
		g.t.Fatal("mayflytest: a group's time never runs backwards")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.group.Advance(d)
}

// Upgrade raises the group to its machine's newest version, as `mayfly upgrade` does.
func (g *Group) Upgrade() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.group.Raise(g.group.Release.Newest)
}

func resultOf(o state.Outcome) (mayfly.Result, error) {
	r, err := result.Of(o)
	return mayfly.Result(r), err
}
