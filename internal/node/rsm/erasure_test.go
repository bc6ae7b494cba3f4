package rsm_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// holds reports whether a text, which must not compress, is in the node's partition.
func (n *node) holds(text string) bool {
	return slices.ContainsFunc(n.items(), func(it store.Item) bool { return bytes.Contains(it.Value, []byte(text)) })
}

// passLives has one worker after another lead, with no commands.
func (n *node) passLives(d time.Duration) {
	for range d / n.life {
		n.restart()
		n.lead()
		for range n.life / time.Second {
			n.sleep(time.Second / 2)
			n.state.Maintain(n.loop.Wall())
			n.sleep(time.Second / 2)
		}
	}
}

func TestARetiredScopeIsErasedHoweverShortTheWorkersLives(t *testing.T) {
	t.Parallel()
	for _, life := range []time.Duration{2 * time.Second, 5 * time.Second, 10 * time.Second, 15 * time.Second, time.Minute} {
		n := newWorld(t, 1, 1, func(w *world) { w.retention, w.life = time.Minute, life }).nodes[0]
		secret, other := rand.Text(), rand.Text()
		n.lead()
		n.do("small", "1", "put k "+secret)
		n.do("large", "1", fmt.Sprintf("put k %s%5000s", other, "."))
		n.settle()
		n.do("small", "2", "retire")
		if n.settle(); !n.holds(secret) {
			t.Fatal("the search misses what is still kept")
		}
		if n.passLives(3 * time.Minute); n.holds(secret) || !n.holds(other) {
			t.Errorf("with lives of %v, the retired value is kept: %t; the other is: %t", life, n.holds(secret), n.holds(other))
		}
	}
}

// Such a history leaves no rows, whose size would otherwise bring a flush.
func TestAHistoryThatTakesLongerToReadThanAWorkerLivesIsTrimmed(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.retention, w.life = time.Hour, 3*time.Second }).nodes[0]
	n.lead()
	for i := range 500 {
		n.do("s", fmt.Sprint(i), "put k "+rand.Text())
		n.settle()
	}
	n.do("s", "last", "retire")
	n.settle()
	n.sleep(31 * time.Minute)
	n.sleep(31 * time.Minute)
	before := n.size()
	if n.passLives(time.Minute); n.size() > before/10 {
		t.Errorf("%d bytes of %d are left", n.size(), before)
	}
}
