package membership

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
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
	if err := play("xyz"); err != nil {
		t.Error(err)
	}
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
	if err := play("FG"); err != nil {
		t.Error(err)
	}
}

func TestAMachineGivesUpItsMailboxServerOnlyOnceOthersRunThem(t *testing.T) {
	for name, relieve := range map[string]func(*world){
		"an outside service": func(w *world) { w.Replaced = []members.Kind{members.Mailbox} },
		"a new machine": func(w *world) {
			golden.Must(w.client().ChangeMembers(t.Context(), func(l *members.List) error { return l.Admit(withMailboxes("F", "F")[0]) }))
		},
	} {
		w := newWorld(t, "ABCDE")
		w.Offer(members.First(withMailboxes("ABCDE", "A"), nil))
		if err := checkMail(w.step()); err != nil {
			t.Error(err)
		}
		if relieve(w); w.step().Machines[0].Roles.Mailboxes > 0 {
			t.Errorf("it keeps its server beside %s", name)
		}
	}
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
	if err != nil {
		t.Error(err)
	}
}
