package mayflytest

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/rehearsal"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// ErrUnanswered stands for a write that would time out: it waits for a reply that a paused [Network] holds back, or
// that will never come. It has taken effect unless the machine called Wait. Repeat it with the same ID.
var ErrUnanswered = errors.New("mayflytest: the write waits for a message's reply")

// A Network is some groups of one machine, which share a clock and send each other messages. Unless it is paused,
// all messages have been answered by the time that any call returns. One whose command or reply panics fails the test.
// It is safe for concurrent use.
type Network struct{ *shared }

type shared struct {
	t       testing.TB
	mu      sync.Mutex
	network *solo.Network
	unnamed int // writes that came with no ID
}

// NewNetwork returns a network with no group. Its groups begin at the machine's newest version.
func NewNetwork(t testing.TB, newMachine func() mayfly.Machine) *Network {
	t.Helper()
	return NewNetworkAt(t, 0, newMachine)
}

// NewNetworkAt is NewNetwork for groups that begin at one of the machine's versions. 0 is the newest.
func NewNetworkAt(t testing.TB, version int, newMachine func() mayfly.Machine) *Network {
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
	return &Network{&shared{t: t, network: solo.NewNetwork(cfg)}}
}

// Create returns an empty group. Any that had its name is deleted.
func (n *Network) Create(name string) *Group {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.network.Create(name)
	return &Group{n.shared, name}
}

// Delete deletes a group. Messages to it get [mayfly.ErrGone], and its own are never sent.
func (n *Network) Delete(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.network.Delete(name)
}

// Advance moves the clock of all its groups on by whole milliseconds, and runs each timer that falls due, at its own time.
// A timer whose command panics fails the test.
func (n *Network) Advance(d time.Duration) {
	n.t.Helper()
	if d < 0 {
		n.t.Fatal("mayflytest: a group's time never runs backwards")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.network.Advance(d)
}

// Pause holds back every message and every Recheck, but for the steps that the test takes: see [Network.Steps].
func (n *Network) Pause() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.network.Paused = true
}

// Resume undoes Pause, and delivers all that waits.
func (n *Network) Resume() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.network.Paused = false
	n.network.Run()
}

// A Step is something that a group of a paused [Network] is about to do.
type Step struct {
	From mayfly.Address
	// To and Name are a message's. To is empty if the step is towards a Recheck.
	To   mayfly.Address
	Name string

	*shared
	step solo.Step
}

// Steps lists all that may happen next, in any order. Take one of them, and then ask again.
func (n *Network) Steps() (steps []Step) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range n.network.Steps() {
		steps = append(steps, Step{mayfly.Address{Group: s.Group, ID: n.network.RouteID(s.Group), Scope: s.Scope}, s.To, s.Name, n.shared, s})
	}
	return steps
}

// Take delivers the message and its reply. It reports false if the receiver
// turns it away for now, because the two are in different eras or it has yet to be upgraded.
func (s Step) Take() bool { return s.take(false) }

// LoseReply is Take, but the sender hears nothing and will send the message again.
func (s Step) LoseReply() bool { return s.take(true) }

func (s Step) take(loseReply bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.network.Take(s.step, loseReply)
}

// A Backup is one group as it was at one moment.
type Backup struct{ backup solo.Backup }

// Backup returns the group as it is now.
func (g *Group) Backup() Backup {
	_, unlock := g.lock()
	defer unlock()
	return Backup{g.network.Backup(g.name)}
}

// Restore sets some groups back, each to its own moment, as a restore or an accepted loss does. That begins an era.
func (n *Network) Restore(backups ...Backup) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var all []solo.Backup
	for _, b := range backups {
		all = append(all, b.backup)
	}
	n.network.Restore(all...)
}
