package rsm_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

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
	story := func(old bool) error {
		n := running(t, leases{})
		draft := n.state.Draft(epoch, 1)
		draft.Add(state.Command{Scope: "s", ID: "1", Body: []byte("k 40000")})
		entry := draft.Close(1)
		entry.NotesStarts = !old
		n.restart()
		n.lead()
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
		draft = n.state.Draft(epoch+30_000, 1)
		draft.Anchor = state.Anchor{Boot: 1, Time: draft.Stamp}
		draft.ClockLeap = state.ClockLeap{From: epoch + 10_000, To: draft.Stamp, Until: n.state.Timeline().Awaited}
		draft.Close(1)
		if got := n.query("s", []byte("k")).Answer; string(got) != "60000" {
			return fmt.Errorf("the lease ends at %s, not 60000", got)
		}
		return nil
	}
	if err := story(false); err != nil {
		t.Fatal("with no upgrade: ", err)
	}
	knownissue.Expect(t, "UA3", "ends at 40000", story(true))
}
