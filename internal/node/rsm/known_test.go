package rsm_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

const recovery = 5 * time.Second

func failure(o state.Outcome) error {
	if o.Status != state.Decided {
		return fmt.Errorf("not decided: %s", o.Answer)
	}
	return nil
}

func TestAScanPassesDeletedValues(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	story := func(size int) error {
		n, value := running(t, script{}), strings.Repeat("v", size)
		var deletes []string
		for i := range 100 {
			n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%03d %s", i, value))
			n.settle()
			deletes = append(deletes, fmt.Sprintf("delete k%03d", i))
		}
		n.do("s", "last", strings.Join(deletes, ";")+";put left v")
		n.settle()
		n.idle(time.Minute)
		n.reopen()
		return failure(n.query("s", []byte("scan")))
	}
	if err := story(1); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "SM1", lsm.ErrTooMuch.Error(), story(400<<10))
}

func TestSmallValuesAreReadWithoutTheirLargeNeighbours(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	story := func(bodyKey string) error {
		n, body := running(t, script{}), strings.Repeat("v", 400<<10)
		var gets []string
		for i := range 100 {
			n.do("s", fmt.Sprint(i), fmt.Sprintf("put doc/%03d/author ann;put "+bodyKey+" %s", i, i, body))
			n.settle()
			gets = append(gets, fmt.Sprintf("need doc/%03d/author", i))
		}
		n.reopen()
		return failure(n.query("s", []byte(strings.Join(gets, ";"))))
	}
	if err := story("text/%03d"); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XE5", lsm.ErrTooMuch.Error(), story("doc/%03d/body"))
}

func TestDeletedRangesDoNotFillAGroup(t *testing.T) {
	t.Parallel()
	story := func(nameLength int) error {
		n := loneLeader(t, small)
		var folders, cuts []string
		for range 100 {
			folder := n.noise(nameLength)
			folders, cuts = append(folders, folder, n.noise(nameLength)), append(cuts, "cut "+folder+"/ "+folder+"0")
		}
		for file := range 5 {
			var puts []string
			for _, folder := range folders {
				puts = append(puts, fmt.Sprintf("put %s/%d v", folder, file))
			}
			n.do("s", fmt.Sprint(file), strings.Join(puts, ";"))
			n.settle()
		}
		if err := failure(n.do("s", "cuts", strings.Join(cuts, ";"))); err != nil {
			t.Fatal("before anything is deleted: ", err)
		}
		before := n.stored
		n.state.Flush()
		n.await("a checkpoint", func() bool { return n.stored != before })
		return failure(n.do("other", "1", "put k v"))
	}
	if err := story(18); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XB5", rsm.OutgrownReason, story(998))
}

func TestARetiredScopeLeavesNoTimerOrAnswer(t *testing.T) {
	t.Parallel()
	story := func(body string, expires int64) error {
		n := loneLeader(t, func(w *world) { w.retention = time.Minute })
		secret := rand.Text()
		n.run(state.Command{Scope: "s", ID: "1", Expires: expires, Body: fmt.Appendf(nil, body, secret)})
		if n.settle(); !n.holds(secret) {
			t.Fatal("the search misses what is still kept")
		}
		n.unattended(5 * time.Minute) // the history is trimmed
		n.do("s", "2", "retire")
		if n.unattended(15 * time.Minute); n.holds(secret) {
			return errors.New("the record still has the text")
		}
		return nil
	}
	const month = 30 * 86_400_000
	if err := story("put k %s;get k", 0); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XE7", "still has the text", story(fmt.Sprintf("timer %%s %d put_k_v", month), 0))
	knownissue.Expect(t, "XE7", "still has the text", story("put k %s;get k", epoch+month))
}

// fill puts so many keys in scope s, with a kilobyte each.
func (n *node) fill(keys int) {
	for from := 0; from < keys; from += 100 {
		var puts []string
		for i := range 100 {
			puts = append(puts, fmt.Sprintf("put k%05d %1000s", from+i, "v"))
		}
		n.do("s", fmt.Sprint("fill", from), strings.Join(puts, ";"))
	}
	n.settle()
}

func TestACommandThatWasQuickIsReplayedInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const keys = 12_000
	story := func(lookUps int) error {
		n := running(t, script{})
		n.fill(keys)
		var needs []string
		for i := range lookUps {
			needs = append(needs, fmt.Sprintf("need k%05d", i*keys/lookUps))
		}
		body := []byte(strings.Join(needs, ";"))
		n.query("s", body) // all is in the cache from now on
		before := n.stored.LogIndex
		entry, _ := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: "many", Body: body}}})
		if n.idle(5 * time.Second); n.stored.LogIndex > before {
			return nil // a snapshot covers it
		}
		n.restart()
		n.lead()
		began := n.loop.Now()
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
		if took := n.loop.Now() - began; took > recovery {
			return fmt.Errorf("the replay of one command took %v", took)
		}
		return nil
	}
	if err := story(20); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XE1", "the replay of one command took", story(700))
}

// A counter's query scans its whole scope.
type counter struct {
	script
	rows int // that it has been given, in all its runs
}

func (c *counter) Query(tx state.Tx, _ []byte) []byte {
	for range tx.Scan("") {
		c.rows++
	}
	return nil
}

// The world's time leaves out the processor's, so this counts rows.
func TestAColdScanIsNotBegunAgainAndAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const keys = 12_000
	c := new(counter)
	n := running(t, c)
	n.fill(keys)
	n.reopen()
	scan := func() error {
		c.rows = 0
		if err := failure(n.query("s", nil)); err != nil || c.rows <= 20*keys {
			return err
		}
		return fmt.Errorf("the scan passed each row %d times", c.rows/keys)
	}
	cold := scan()
	if err := scan(); err != nil {
		t.Fatal("with a warm cache, ", err)
	}
	knownissue.Expect(t, "SM12", "the scan passed each row", cold)
}
