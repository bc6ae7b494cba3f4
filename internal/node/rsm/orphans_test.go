package rsm_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

const month = 30 * 86_400_000

// Bug XE7.
func TestARetiredScopeLeavesNoTimerOrAnswer(t *testing.T) {
	t.Parallel()
	story := func(body string, expires int64) error {
		n := loneLeader(t, func(w *world) { w.retention = time.Minute })
		secret := rand.Text()
		for i := range 300 { // so that no merge erases it by chance
			n.do(fmt.Sprint(i), "1", "list "+n.noise(200))
		}
		n.run(state.Command{Scope: "s", ID: secret, Expires: expires, Body: fmt.Appendf(nil, body, secret)})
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
	for body, expires := range map[string]int64{
		"put k %s;get k": 0,
		"put j %s;get j": epoch + month,
		"list %s":        0, // bug TR4
		fmt.Sprintf("timer %%s %d put_k_v", month): 0,
		"timer %s 600000 put_k_v":                  0, // due after the retirement
		"timer %s 1000 put_k_v":                    0,
	} {
		if err := story(body, expires); err != nil {
			t.Errorf("%s: %v", body, err)
		}
	}
}

// Leaders change meanwhile, and have no cache.
func TestOnlyRetiredScopesLoseTheirTimersAndAnswers(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.retention, w.scale, w.cache = time.Minute, 256, 1 })
	var commands []state.Command
	var secrets []string
	for i := range 60 {
		secrets = append(secrets, n.noise(24))
		body := fmt.Appendf(nil, "timer %s 1500000 put_k_v;list %[1]s;put k %[1]s;get k", secrets[i])
		commands = append(commands, state.Command{Scope: fmt.Sprint(i), ID: "1", Expires: epoch + month, Body: body})
	}
	first := n.run(commands...)
	n.unattended(3 * time.Minute)
	for i := 0; i < len(commands); i += 2 {
		n.do(fmt.Sprint(i), "2", "retire")
		n.unattended(10 * time.Second)
		n.reopen()
	}
	n.unattended(4 * time.Minute)
	for i, c := range commands {
		if i%2 == 0 && n.holds(secrets[i]) {
			t.Errorf("the record still has the text of scope %d", i)
		} else if i%2 == 1 && !reflect.DeepEqual(n.run(c)[0], first[i]) {
			t.Errorf("scope %d has lost its answer", i)
		}
	}
	if listed := n.query("1", []byte("listed 0")).Answer; !regexp.MustCompile(` 1=\w+ 11=\w+ 13=`).Match(listed) {
		t.Errorf("the directory has %s", listed)
	}
	if fired := n.unattended(20 * time.Minute); len(fired) != len(commands)/2 {
		t.Errorf("%d timers have fired", len(fired))
	}
}

func TestATimerThatIsFoundDueDoesNotFireOnceItsScopeIsRetired(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	n.do("s", "1", "timer t 1000 put_k_v")
	if n.sleep(2 * time.Second); !n.state.NeedsEntry(n.loop.Wall()) {
		t.Fatal("the timer is not due")
	}
	n.do("s", "2", "retire")
	if fired := n.unattended(time.Second); len(fired) > 0 {
		t.Errorf("%+v fired", fired)
	}
}
