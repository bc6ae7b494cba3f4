package rsm_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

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
