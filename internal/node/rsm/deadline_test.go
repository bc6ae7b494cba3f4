package rsm_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// leases knows only Deadline. The command "k 100" takes the lease k for so long, and "k" or the query "k" says when it ends.
type leases struct{}

func (m leases) Apply(tx state.Tx, command []byte) []byte {
	var name string
	var length int64
	if _, err := fmt.Sscan(string(command), &name, &length); err == nil {
		tx.Put(name, fmt.Append(nil, tx.Deadline(tx.Now()+length)))
	}
	return m.Query(tx, []byte(name))
}

func (leases) Query(tx state.Tx, name []byte) []byte {
	stored, _ := tx.Get(string(name))
	ends, _ := strconv.ParseInt(string(stored), 10, 64)
	return fmt.Append(nil, tx.Deadline(ends)-epoch)
}

// Bug K102.
func TestALeapShortensNoLeaseWhoseStartIsNotGiven(t *testing.T) {
	t.Parallel()
	n := running(t, leases{})
	var log []state.Batch
	do := func(leapFrom, at int64, command string) {
		draft := n.state.Draft(epoch+at, 1)
		if leapFrom != 0 {
			draft.Anchor = state.Anchor{Boot: 1, Time: draft.Stamp}
			draft.ClockLeap = state.ClockLeap{From: epoch + leapFrom, To: draft.Stamp, Until: n.state.Timeline().Awaited}
		}
		draft.Add(state.Command{Scope: "s", ID: fmt.Sprint(len(log)), Body: []byte(command)})
		log = append(log, draft.Close(1))
	}
	do(0, 0, "long 400000")
	do(0, 0, "short 20000")
	do(10_000, 35_000, "later 3000")
	do(0, 36_000, "long")
	do(40_000, 42_000, "last 100000")
	check := func(when string) {
		for name, want := range map[string]string{"long": "427000", "short": "47000", "later": "38000", "last": "142000"} {
			if got := n.query("s", []byte(name)).Answer; string(got) != want {
				t.Errorf("%s, the lease %q ends at %s, not %s", when, name, got, want)
			}
		}
	}
	check("at first")
	n.restart()
	n.lead()
	for _, entry := range log {
		stored, _ := state.DecodeBatch(entry.Encode())
		if _, err := n.replay(stored); err != nil {
			t.Fatal(err)
		}
	}
	check("after a replay")
	n.reopen()
	check("from a snapshot")
}

func TestTheStartsOfLeasesThatHaveEndedTakeNoRoom(t *testing.T) {
	t.Parallel()
	size := func(command string) int {
		n := loneLeader(t, func(w *world) { w.machine, w.retention = leases{}, 10*time.Second })
		for i := range 5000 {
			c := state.Command{Scope: "s", ID: fmt.Sprint(i), Expires: n.loop.Wall() + 1000, Body: []byte(command)}
			draft := n.state.Draft(n.loop.Wall(), 1)
			n.retry("a command", func() bool { _, ok := draft.Add(c); return ok })
			draft.Close(1)
			n.state.Maintain(n.loop.Wall())
			n.sleep(100 * time.Millisecond)
		}
		n.idle(time.Minute)
		return n.size()
	}
	if with, without := size("k 1000"), size("k -100"); with > without+20_000 {
		t.Errorf("the record has %d bytes, and %d with no notes", with, without)
	}
}

// A machine that finds its lease alive sets its timer again, for the end that it had stored.
// Bugs TR1, TR3, TU1 and TU4. A lease or a date ends at second 20.
func TestATimerFiresAtItsDeadline(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		first, afterEach string
		leaps            [][2]int64
		want             int64
	}{
		{"lease", "lease", [][2]int64{{1, 11}}, 30},
		{"lease", "lease", [][2]int64{{15, 25}}, 30},
		{"lease", "lease", [][2]int64{{1, 11}, {12, 22}}, 40},
		{"lease", "", [][2]int64{{1, 11}, {12, 22}}, 40},
		{"lease", "", [][2]int64{{1, 11}, {12, 22}, {25, 35}}, 50},
		{"lease", "", [][2]int64{{1, 21}, {22, 32}}, 50},
		{"", "now", [][2]int64{{2, 12}}, 12},
		{"date", "", [][2]int64{{1, 11}}, 20},
		{"date", "", [][2]int64{{15, 25}}, 30},
		{"date", "date", [][2]int64{{15, 25}}, 30},
	} {
		n := running(t, reminder{})
		var log []state.Batch
		do := func(leap state.ClockLeap, command string) {
			draft := n.state.Draft(n.loop.Wall(), 1)
			draft.Anchor, draft.ClockLeap = state.Anchor{Boot: 1, Time: draft.Stamp}, leap
			draft.Add(state.Command{Scope: "s", ID: fmt.Sprint(len(log)), Body: []byte(command)})
			if n.state.NeedsEntry(draft.Stamp) {
				draft.Fire(func() bool { return true }, func(state.Outcome) {})
			}
			log = append(log, draft.Close(1))
		}
		do(state.ClockLeap{}, c.first)
		for _, leap := range c.leaps {
			from, to := epoch+1000*leap[0], epoch+1000*leap[1]
			n.sleep(time.Duration(to-n.loop.Wall()) * time.Millisecond)
			do(state.ClockLeap{From: from, To: to, Until: epoch + month}, c.afterEach)
		}
		n.restart()
		n.lead()
		for _, entry := range log {
			if _, err := n.replay(entry); err != nil {
				t.Fatal(err)
			}
		}
		if fired := n.unattended(time.Minute); len(fired) != 1 || (fired[0].At-epoch)/2000 != c.want/2 {
			t.Errorf("%+v: %+v fired", c, fired)
		}
	}
}

type reminder struct{ leases }

func (reminder) Apply(tx state.Tx, kind []byte) []byte {
	if string(kind) == "date" || string(kind) == "lease" && !tx.Reached(tx.Deadline(epoch+20_000)) {
		tx.SetTimer("t", epoch+20_000, nil)
	} else if string(kind) == "now" {
		tx.SetTimer("t", tx.Now(), nil)
	}
	return nil
}

// Bug UA3. The entries of earlier releases note no starts.
func TestALeapShortensNoLeaseFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		n := running(t, leases{})
		draft := n.state.Draft(epoch, 1)
		draft.Anchor = state.Anchor{Boot: 1, Time: epoch}
		draft.Add(state.Command{Scope: "s", ID: "1", Body: []byte("k 40000")})
		log := []state.Batch{draft.Close(1)}
		log[0].NotesStarts = !old
		replay := func() {
			n.restart()
			n.lead()
			for _, entry := range log {
				stored, _ := state.DecodeBatch(entry.Encode())
				if _, err := n.replay(stored); err != nil {
					t.Fatal(err)
				}
			}
		}
		replay()
		draft = n.state.Draft(epoch+30_000, 1)
		draft.Anchor, draft.Inherits = state.Anchor{Boot: 1, Time: draft.Stamp}, true
		draft.ClockLeap = state.ClockLeap{From: epoch + 10_000, To: draft.Stamp, Until: n.state.Timeline().Awaited}
		draft.Add(state.Command{Scope: "s", ID: "2", Body: []byte("new 15000")})
		log = append(log, draft.Close(1))
		for _, next := range []func(){func() {}, replay, n.reopen} {
			next()
			for name, want := range map[string]string{"k": "60000", "new": "45000"} {
				if got := n.query("s", []byte(name)).Answer; string(got) != want {
					t.Errorf("the lease %q ends at %s, not %s (with an upgrade: %v)", name, got, want, old)
				}
			}
		}
	}
}

// 0.3.0 logged a leap, and then showed the lease as ended.
func TestTheUpgradeBringsBackNoLeaseThatHasEnded(t *testing.T) {
	t.Parallel()
	n := running(t, leases{})
	draft := n.state.Draft(epoch, 1)
	draft.Add(state.Command{Scope: "s", ID: "1", Body: []byte("k 40000")})
	draft.Add(state.Command{Scope: "s", ID: "2", Body: []byte("long 100000")})
	first := draft.Close(1)
	first.NotesStarts = false
	n.restart()
	n.lead()
	for _, entry := range []state.Batch{
		first,
		{Stamp: epoch + 45_000, Version: 1, Anchor: state.Anchor{Boot: 1}, ClockLeap: state.ClockLeap{From: epoch + 10_000, To: epoch + 30_000, Until: epoch + 100_000}},
		{Stamp: epoch + 46_000, Version: 1, Anchor: state.Anchor{Boot: 1}, Inherits: true},
	} {
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
		if got := n.query("s", []byte("k")).Answer; string(got) != "40000" {
			t.Errorf("the lease ends at %s, not 40000", got)
		}
	}
}

// The lease ends at second 20, and the clock leaps from 1 to 11. A timer for now is set just after that.
func TestTimersBesideALeaseFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	n := running(t, reminder{})
	draft := n.state.Draft(epoch, 1)
	draft.Anchor = state.Anchor{Boot: 1, Time: epoch}
	draft.Add(state.Command{Scope: "old", ID: "1", Body: []byte("lease")})
	first := draft.Close(1)
	first.NotesStarts = false
	n.restart()
	n.lead()
	if _, err := n.replay(first); err != nil {
		t.Fatal(err)
	}
	n.sleep(time.Duration(epoch+12_000-n.loop.Wall()) * time.Millisecond)
	draft = n.state.Draft(n.loop.Wall(), 1)
	draft.Anchor, draft.Inherits = state.Anchor{Boot: 1, Time: draft.Stamp}, true
	draft.ClockLeap = state.ClockLeap{From: epoch + 1000, To: epoch + 11_000, Until: epoch + 20_000}
	draft.Add(state.Command{Scope: "new", ID: "1", Body: []byte("now")})
	draft.Close(1)
	if fired := n.unattended(time.Minute); len(fired) != 2 || (fired[0].At-epoch)/2000 != 12/2 || (fired[1].At-epoch)/2000 != 30/2 {
		t.Errorf("%+v fired, and should have at seconds 12 and 30", fired)
	}
}

// afterAnUpgradeAndALeap has 0.3.0 give a lease of a month. After the upgrade, the clock leaps from second 1 to 11, and it is 12.
func afterAnUpgradeAndALeap(t *testing.T, m state.Machine, command string) *node {
	n := running(t, m)
	draft := n.state.Draft(epoch, 1)
	draft.Anchor = state.Anchor{Boot: 1, Time: epoch}
	draft.Add(state.Command{Scope: "s", ID: "1", Body: []byte("long 2592000000")})
	draft.Close(1)
	n.sleep(time.Duration(epoch+12_000-n.loop.Wall()) * time.Millisecond)
	draft = n.state.Draft(n.loop.Wall(), 1)
	draft.Anchor, draft.Inherits = state.Anchor{Boot: 1, Time: draft.Stamp}, true
	draft.ClockLeap = state.ClockLeap{From: epoch + 1000, To: epoch + 11_000, Until: n.state.Timeline().Awaited}
	draft.Add(state.Command{Scope: "s", ID: "2", Body: []byte(command)})
	draft.Close(1)
	return n
}

// remindedLeases takes the commands of both.
type remindedLeases struct{ leases }

func (m remindedLeases) Apply(tx state.Tx, command []byte) []byte {
	reminder{}.Apply(tx, command)
	return m.leases.Apply(tx, command)
}

// Bug YC1. The timer is for second 20. A command that tests that deadline may have had it from 0.2.0.
func TestALeapPutsOffNoLaterTimerButThatOfALease(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]int64{"date": 20, "lease": 30} {
		n := afterAnUpgradeAndALeap(t, remindedLeases{}, command)
		if fired := n.unattended(time.Minute); len(fired) != 1 || (fired[0].At-epoch)/2000 != want/2 {
			t.Errorf("for a %s, %+v fired, and should have at second %d", command, fired, want)
		}
	}
}

// Bug YC1.
func TestALeapLengthensNoLaterLeaseBesideOneFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	if got := afterAnUpgradeAndALeap(t, leases{}, "short 2000").query("s", []byte("short")).Answer; string(got) != "14000" {
		t.Errorf("the lease ends at %s, not 14000", got)
	}
}

// restored is leases, but the command "again" stores the ends of a and b anew, and answers with their lengths from now.
type restored struct{ leases }

func (m restored) Apply(tx state.Tx, command []byte) (answer []byte) {
	if string(command) != "again" {
		return m.leases.Apply(tx, command)
	}
	for _, name := range []string{"a", "b"} {
		stored, _ := tx.Get(name)
		ends, _ := strconv.ParseInt(string(stored), 10, 64)
		ends = tx.Deadline(tx.Now() + (ends - tx.Now()))
		tx.Put(name, fmt.Append(nil, ends))
		answer = fmt.Append(answer, ends-tx.Now(), " ")
	}
	return answer
}

// besideOldLeases has 0.2.0 give a, b and c, which end at 40, 40.001 and 100 s. After the upgrade the clock leaps from
// second 1 to 11, and some commands come at 12. It returns their last answer, and then replays it all.
func besideOldLeases(t *testing.T, commands ...string) (n *node, answer string) {
	n = running(t, restored{})
	var log []state.Batch
	add := func(draft rsm.Draft, commands ...string) {
		for _, command := range commands {
			o, _ := draft.Add(state.Command{Scope: "s", ID: command, Body: []byte(command)})
			answer = string(o.Answer)
		}
		log = append(log, draft.Close(1))
		log[0].NotesStarts = false
		n.restart()
		n.lead()
		for _, entry := range log {
			if _, err := n.replay(entry); err != nil {
				t.Fatal(err)
			}
		}
	}
	draft := n.state.Draft(epoch, 1)
	draft.Anchor = state.Anchor{Boot: 1, Time: epoch}
	add(draft, "a 40000", "b 40001", "c 100000")
	draft = n.state.Draft(epoch+12_000, 1)
	draft.Anchor, draft.Inherits = state.Anchor{Boot: 1, Time: draft.Stamp}, true
	draft.ClockLeap = state.ClockLeap{From: epoch + 1000, To: epoch + 11_000, Until: n.state.Timeline().Awaited}
	add(draft, commands...)
	return n, answer
}

func TestAnOldLeaseThatIsStoredAgainIsNotTakenForANewOne(t *testing.T) {
	t.Parallel()
	n, answer := besideOldLeases(t, "new 2000", "a", "again")
	for name, want := range map[string]string{"a": "50000", "b": "50001", "c": "110000", "new": "14000"} {
		if got := n.query("s", []byte(name)).Answer; string(got) != want {
			t.Errorf("the lease %q ends at %s, not %s", name, got, want)
		}
	}
	if answer != "38000 38001 " {
		t.Errorf("the answer is %q, which is not by the logged time", answer)
	}
}

// Deadline is given the same time for both, and must answer alike.
func TestANewLeaseShortensNoOldOneThatEndsInTheSameMillisecond(t *testing.T) {
	t.Parallel()
	var err error
	n, _ := besideOldLeases(t, "new 28000")
	if got := n.query("s", []byte("a")).Answer; string(got) != "50000" {
		err = fmt.Errorf("the old lease ends at %s, not 50000", got)
	}
	knownissue.Expect(t, "ZB1", "ends at 40000", err)
}
