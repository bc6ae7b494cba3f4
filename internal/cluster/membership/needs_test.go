package membership

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// withMailboxes is file, with a mailbox server on each of some machines.
func withMailboxes(hosts, those string) []members.Spec {
	specs := file(hosts)
	for i, s := range specs {
		specs[i].Roles.Mailboxes = strings.Count(those, s.Host)
	}
	return specs
}

// mailboxHosts returns the machines whose mailbox servers A uses.
func mailboxHosts(l members.List) (hosts string) {
	for _, s := range topology.Of(l, "A").Servers[members.Mailbox] {
		hosts += s.Host
	}
	return hosts
}

func checkMail(l members.List) error {
	if mailboxHosts(l) == "" {
		return errors.New("no mailbox server is left")
	}
	return nil
}

func TestSeedsGoOnStandingInWhenDrainedNamesJoinAgain(t *testing.T) {
	play := func(newcomers string) error {
		l := members.First(withMailboxes("ABCDExyz", "xyz"), nil)
		for _, s := range file("xyz") {
			golden.Must(0, l.Drain(s.Host, true))
			l.Remove(s.Host)
		}
		for _, s := range file(newcomers) {
			golden.Must(0, l.Admit(s))
		}
		return checkMail(l)
	}
	if err := play("uvw"); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "MV9", "no mailbox server", play("xyz"))
}

// Machines with shards must ask the catalog to admit them, which takes mail.
func TestAnEditThatMovesTheMailboxesToNewMachinesLeavesOne(t *testing.T) {
	play := func(newcomers string) error {
		before := withMailboxes("ABCDE", "AB")
		edits, _ := Diff(before, withMailboxes("ABCDE"+newcomers, newcomers))
		return checkMail(edits.On(members.First(before, nil)))
	}
	if err := play("fg"); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "MV10", "no mailbox server", play("FG"))
}

// The list cannot change while there is no mail. So the map must have x's server already, for when x is back and the others are down.
func TestADeadMachinesMailboxIsALastResort(t *testing.T) {
	play := func(dead bool) error {
		l := members.First(withMailboxes("ABCDExy", "xy"), nil)
		if l.SetDead("x", dead); !strings.Contains(mailboxHosts(l), "x") {
			return errors.New("nobody would call its server")
		}
		return nil
	}
	if err := play(false); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "MV1", "nobody would call", play(true))
}

// The seed is off while x is added to the file, and until x has been drained.
func TestAnEditThatArrivesLateUndoesNoDrain(t *testing.T) {
	w := newWorld(t, "ABCDE")
	w.step()
	golden.Must(w.client().ChangeMembers(t.Context(), func(l *members.List) error { return l.Admit(file("x")[0]) }))
	w.silent = []string{"x"}
	w.drain("x", true)
	if w.step(); w.step().Has("x") {
		t.Fatal("the drain has not ended")
	}
	w.Store.Update(func(c *Cache) { c.Edits, _ = Diff(file("ABCDE"), file("ABCDEx")) })
	var err error
	if w.step().Has("x") {
		err = errors.New("the drained machine is back")
	}
	knownissue.Expect(t, "MV14", "is back", err)
}
