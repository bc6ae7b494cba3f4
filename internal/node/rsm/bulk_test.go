package rsm_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestABulkTreeAgreesWithModelThroughFaults(t *testing.T) {
	t.Parallel()
	seeds := uint64(32)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runTrialOf(t, seed, true, func(w *world) { w.bulk = true })
		})
	}
}

func bulkNode(t *testing.T, scale int) *node {
	n := newWorld(t, 1, 1, func(w *world) { w.bulk, w.scale, w.retention, w.life = true, scale, time.Minute, time.Minute }).nodes[0]
	n.lead()
	return n
}

func noise(size int) string {
	var b strings.Builder
	for b.Len() < size {
		b.WriteString(rand.Text())
	}
	return b.String()
}

// extend adds a row to a series, as a stream's append does, under an ID that expires.
func (n *node) extend(i int, value string) state.Command {
	c := state.Command{Scope: "s", ID: fmt.Sprint(i), Expires: n.loop.Wall() + 50_000, Body: fmt.Appendf(nil, "put series%08d %s;put tail %d", i, value, i)}
	n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{c}})
	n.sleep(4 * time.Millisecond)
	return c
}

func TestASeriesIsWrittenOnce(t *testing.T) {
	t.Parallel()
	const rows, size = 4000, 20_000 // enough for merges of two levels
	n, value := bulkNode(t, 1), noise(size)
	for i := range rows {
		n.extend(i, value)
	}
	n.settle()
	if times := float64(n.meter.BytesWritten) / (rows * size); times > 1.15 {
		t.Errorf("each byte was written %.2f times", times)
	}
	n.restart()
	n.lead()
	for i := 0; i < rows; i += 7 {
		if got := n.query("s", fmt.Appendf(nil, "get series%08d", i)).Answer; !strings.Contains(string(got), value) {
			t.Fatalf("row %d is %.60q", i, got)
		}
	}
}

func TestARepeatIsKnownThoughItsBodyIsGivenUp(t *testing.T) {
	t.Parallel()
	n := bulkNode(t, 1)
	c := n.extend(0, noise(100))
	n.settle()
	if page, _ := state.DecodePage(n.history(1, 1).Answer); string(page.Decisions[0].Body) != string(c.Body) {
		t.Error("a reader near the end is not given the body")
	}
	n.restart()
	n.lead()
	other := c
	other.Body = []byte(string(c.Body) + "0")
	_, got := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{c, other}})
	if got[0].Status != state.Decided || got[0].Index != 1 || got[1].Status != state.Reused {
		t.Errorf("the repeat and another body got %+v", got)
	}
	if page, _ := state.DecodePage(n.history(1, 1).Answer); len(page.Decisions[0].Body) != 0 {
		t.Errorf("the history has the body %q", page.Decisions[0].Body)
	}
}

func TestADeletedRangeIsErased(t *testing.T) {
	t.Parallel()
	n, secrets, other := bulkNode(t, 1), []string{rand.Text(), rand.Text(), rand.Text()}, rand.Text()
	for i := range 1200 { // so many that the first lie in a level which no merge is due for
		n.extend(i, map[int]string{5: secrets[0], 105: secrets[1], 150: secrets[2], 190: other}[i]+noise(10_000))
	}
	n.settle()
	n.do("s", "few", "cut series00000005 series00000006")
	n.do("s", "many", "cut series00000100 series00000110")
	n.settle()
	if !n.holds(secrets[0]) || !n.holds(secrets[1]) {
		t.Fatal("the search misses what is still kept")
	}
	// One more is flushed while the first step of the erasure is under way.
	n.sleep(time.Minute)
	n.do("s", "tick", "put k v")
	n.do("s", "late", "cut series00000150 series00000151")
	n.settle()
	n.passLives(3 * time.Minute)
	for i, secret := range secrets {
		if n.holds(secret) {
			t.Errorf("deleted value %d is kept", i)
		}
	}
	if !n.holds(other) {
		t.Error("a value that was not deleted has gone")
	}
	before := n.meter.BytesWritten
	if n.passLives(3 * time.Minute); n.meter.BytesWritten-before > 100_000 {
		t.Errorf("it wrote %d bytes more, with nothing to erase", n.meter.BytesWritten-before)
	}
}

// A group that sleeps does its upkeep only when it has said that some is due.
func TestADeletedRangeIsErasedAsSoonInAGroupThatSleeps(t *testing.T) {
	t.Parallel()
	n, secret := bulkNode(t, 1), rand.Text()
	n.retention = 168 * time.Hour
	n.passLives(time.Minute)
	for i := range 200 {
		n.extend(i, map[int]string{5: secret}[i]+noise(10_000))
	}
	for i := range 3 { // their receipts expire and are erased, so that nothing else is due
		n.turn(n.loop.Now() + 25*time.Hour)
		n.passLives(time.Minute)
		n.do("s", fmt.Sprint("tick", i), "put k v")
		n.settle()
	}
	n.do("s", "few", "cut series00000005 series00000006")
	deleted := n.state.At()
	for ; n.holds(secret); n.passLives(time.Minute) {
		due := n.state.WorkDue()
		if waits := time.Duration(due-deleted) * time.Millisecond; due == 0 || waits > 26*time.Hour {
			t.Fatalf("the deleted value is kept, and no work is due for %v", waits)
		}
		n.turn(n.loop.Now() + time.Duration(max(due-n.loop.Wall(), 0))*time.Millisecond)
		n.state.Maintain(n.loop.Wall()) // here a restart would lose what is not flushed
		n.sleep(time.Second)
	}
}
