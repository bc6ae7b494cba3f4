package rsm_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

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

// The leader dies before any snapshot can cover the command. Tables are 32 KB here.
func TestACommandThatLooksIntoManyTablesIsReplayedInTime(t *testing.T) {
	t.Parallel()
	story := func(lookUps int) error {
		return loneLeader(t, func(w *world) { w.scale = 4 }).replayLookUps(lookUps, recovery)
	}
	if err := story(20); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XE1", "the replay took", story(700))
}
