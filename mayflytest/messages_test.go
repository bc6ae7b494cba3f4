package mayflytest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

// A post runs lines of verbs, and keeps a diary of all that it is told. A message's command has _ for a space, and + between lines.
type post struct{}

func newPost() mayfly.Machine { return post{} }

func (post) Name() string         { return "post" }
func (post) Versions() (int, int) { return 1, 2 }

func write(tx mayfly.Tx, format string, args ...any) {
	diary, _ := tx.Get("diary")
	tx.Put("diary", fmt.Appendf(diary, format+";", args...))
}

func (post) Apply(tx mayfly.Tx, command []byte) (answer []byte) {
	if from, ok := tx.Sender(); ok {
		write(tx, "%s/%s says %s", from.Group, from.Scope, command)
	}
	for line := range strings.SplitSeq(string(command), "\n") {
		var verb, name, body string
		var to mayfly.Address
		var within int64
		fmt.Sscan(line, &verb, &name, &to.Group, &to.Scope, &body, &within, &to.ID)
		body = strings.NewReplacer("_", " ", "+", "\n").Replace(body)
		switch _, open := tx.Get("open"); verb {
		case "send":
			tx.Send(name, to, []byte(body), time.Duration(within)*time.Millisecond)
		case "answer":
			answer = []byte(name)
		case "long":
			answer = make([]byte, 5000)
		case "await":
			if write(tx, "awaited"); !open {
				tx.Wait()
			}
		case "later":
			tx.SetTimer(name, tx.Now()+1, []byte(body))
		case "retire":
			tx.Retire()
		}
	}
	return answer
}

func (post) Query(tx mayfly.Tx, query []byte) []byte {
	if string(query) == "era" {
		return strconv.AppendUint(nil, tx.Era(), 10)
	}
	diary, _ := tx.Get("diary")
	return diary
}

func (post) Replied(tx mayfly.Tx, name string, _ []byte, r mayfly.Reply) {
	write(tx, "%s got %s%s", name, r.Answer, errorName(r.Err))
	tx.Put("open", nil)
}

func (post) Recheck(tx mayfly.Tx, group string) { write(tx, "recheck %q", group) }

func errorName(err error) string {
	for i, known := range []error{mayfly.ErrGone, mayfly.ErrRetired, mayfly.ErrExpired, mayfly.ErrOverLimit} {
		if errors.Is(err, known) {
			return []string{"gone", "retired", "expired", "over"}[i]
		}
	}
	return ""
}

func must(t *testing.T, g *mayflytest.Group, scope, id, command string) mayfly.Result {
	t.Helper()
	r, err := g.Write(scope, id, []byte(command))
	if err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	return r
}

func unanswered(t *testing.T, g *mayflytest.Group, scope, id, command string) {
	t.Helper()
	if _, err := g.Write(scope, id, []byte(command)); !errors.Is(err, mayflytest.ErrUnanswered) {
		t.Fatalf("%s: got %v, want no answer", command, err)
	}
}

func wantDiary(t *testing.T, g *mayflytest.Group, scope, want string) {
	t.Helper()
	if r, err := g.Read(scope, nil); err != nil || string(r.Answer) != want {
		t.Fatalf("%s has %q, %v; want %q", scope, r.Answer, err, want)
	}
}

func replies(r mayfly.Result) (all []string) {
	for _, p := range r.Replies {
		all = append(all, p.From.Group+"/"+p.From.Scope+" "+string(p.Answer)+errorName(p.Err))
	}
	return all
}

func TestWriteAndItsRetryCarryEveryReply(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, b := n.Create("a"), n.Create("b")
	must(t, b, "old", "", "retire")
	const command = "send 1 b y answer_yes\nsend 2 nowhere y -\nsend 3 b old -\nsend 4 b z long\nsend 5 a x answer_me\nsend 6 b y - 0 77"
	want := []string{"b/y yes", "nowhere/y gone", "b/old retired", "b/z over", "a/x me", "b/y gone"}
	for _, id := range []string{"lasting", mayfly.NewID(time.Hour)} {
		for try := range 20 { // so that some are answered from the store
			if got := replies(must(t, a, "x", id, command)); !slices.Equal(got, want) {
				t.Fatalf("try %d of %s has the replies %q, want %q", try, id, got, want)
			}
		}
	}
	wantDiary(t, b, "y", strings.Repeat("a/x says answer yes;", 2))
	wantDiary(t, a, "x", strings.Repeat("1 got yes;2 got gone;3 got retired;4 got over;a/x says answer me;5 got me;6 got gone;", 2))
}

func TestMessagesOfOneNameGoInOrderAndOnce(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, b := n.Create("a"), n.Create("b")
	n.Pause()
	unanswered(t, a, "x", "", "send n b y first\nsend n b y second\nsend other b z third")
	steps := n.Steps()
	if len(steps) != 2 || steps[0].Name != "n" || steps[1].Name != "other" {
		t.Fatalf("the steps are %+v, want the first of each name", steps)
	}
	steps[0].LoseReply()
	steps[0].LoseReply()
	wantDiary(t, a, "x", "")
	n.Resume()
	wantDiary(t, b, "y", "a/x says first;a/x says second;")
	wantDiary(t, a, "x", "n got ;other got ;n got ;")
}

func TestMessageThatIsLateExpires(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, b := n.Create("a"), n.Create("b")
	n.Pause()
	unanswered(t, a, "x", "", "send late b y one 1000\nsend timely b y two 1001")
	n.Advance(time.Second)
	n.Resume()
	wantDiary(t, b, "y", "a/x says two;")
	wantDiary(t, a, "x", "late got expired;timely got ;")
}

func TestWaitChangesNothingUntilAReply(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, _ := n.Create("a"), n.Create("b")
	n.Pause()
	unanswered(t, a, "x", "", "send n b y -")
	unanswered(t, a, "x", "waits", "await\nsend never b y -")
	wantDiary(t, a, "x", "")
	n.Resume()
	must(t, a, "x", "waits", "await")
	wantDiary(t, a, "x", "n got ;awaited;")
}

func TestRetiringWaitsForTheOutbox(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, b := n.Create("a"), n.Create("b")
	n.Pause()
	unanswered(t, a, "client", "", "send n b y one")
	unanswered(t, a, "client", "", "retire")
	must(t, a, "timer", "", "later t - - retire")
	unanswered(t, a, "timer", "", "send n b y two")
	unanswered(t, a, "both", "", "send n b y three\nretire")
	n.Advance(time.Second)
	for _, scope := range []string{"client", "timer", "both"} {
		wantDiary(t, a, scope, "")
	}
	n.Resume()
	wantDiary(t, b, "y", "a/client says one;a/timer says two;a/both says three;")
	wantDiary(t, a, "client", "n got ;")
	must(t, a, "client", "", "retire")
	if got := replies(must(t, a, "last", "", "send n b y answer_bye\nretire")); !slices.Equal(got, []string{"b/y bye"}) {
		t.Errorf("a write that retires its scope has the replies %q", got)
	}
	for _, scope := range []string{"client", "timer", "both", "last"} {
		if _, err := a.Read(scope, nil); !errors.Is(err, mayfly.ErrRetired) {
			t.Errorf("%s is not retired: %v", scope, err)
		}
	}
}

func TestMessagesHaveLimits(t *testing.T) {
	g := mayflytest.NewGroup(t, newPost)
	long := strings.Repeat("x", 129)
	for _, command := range []string{
		"send", "send n test", "send " + long + " test y -", "send n " + long[:65] + " y -", "send n test " + long + " -",
		"send n test y - -1", "send n test y - 2678400001", strings.Repeat("send n test y -\n", 65),
	} {
		if _, err := g.Write("x", "", []byte("send first test y -\n"+command)); !errors.Is(err, mayfly.ErrOverLimit) {
			t.Errorf("%.40q: got %v", command, err)
		}
	}
	wantDiary(t, g, "y", "")
	if r := must(t, g, "x", "", strings.Repeat("send n test y - 2678400000\n", 64)); len(r.Replies) != 64 {
		t.Errorf("64 messages have %d replies", len(r.Replies))
	}
}

func TestMessageWaitsForItsReceiversVersion(t *testing.T) {
	n := mayflytest.NewNetworkAt(t, 1, newPost)
	a, b := n.Create("a"), n.Create("b")
	a.Upgrade()
	unanswered(t, a, "x", "", "send n b y new")
	must(t, b, "z", "", "send n a w old")
	wantDiary(t, b, "y", "")
	b.Upgrade()
	wantDiary(t, b, "y", "a/x says new;")
}

func TestSetbackHasEveryPeerRechecked(t *testing.T) {
	n := mayflytest.NewNetwork(t, newPost)
	a, b, c, idle := n.Create("a"), n.Create("b"), n.Create("c"), n.Create("idle")
	const scopes = 150 // more than one sweep takes
	for i := range scopes {
		must(t, a, fmt.Sprint("x", i), "", "send n b y -")
	}
	must(t, a, "x7", "", "retire")
	must(t, a, "elsewhere", "", "send n c y -")
	must(t, b, "kept", "", "send n c z -\nsend n a z -")
	backup := b.Backup()
	must(t, b, "lost", "", "send n c told -")
	n.Restore(backup)
	for i := range scopes {
		if i != 7 {
			wantDiary(t, a, fmt.Sprint("x", i), `n got ;recheck "b";`)
		}
	}
	wantDiary(t, a, "elsewhere", "n got ;")
	wantDiary(t, b, "kept", `n got ;n got ;recheck "";`)
	wantDiary(t, b, "lost", "")
	wantDiary(t, c, "told", `b/lost says -;recheck "b";`)
	era := func(g *mayflytest.Group) string { r, _ := g.Read("any", []byte("era")); return string(r.Answer) }
	if era(a) == "0" || era(a) != era(b) || era(a) != era(c) || era(idle) != "0" {
		t.Errorf("the eras are %s, %s, %s and %s", era(a), era(b), era(c), era(idle))
	}
	must(t, a, "x0", "", "send n idle y -")
	wantDiary(t, idle, "y", "a/x0 says -;")
}

func TestMessageStaysInItsEra(t *testing.T) {
	for _, hasPeers := range []bool{false, true} {
		n := mayflytest.NewNetwork(t, newPost)
		a, b := n.Create("a"), n.Create("b")
		if hasPeers {
			must(t, b, "z", "", "send n a z -")
		}
		backup := b.Backup()
		n.Pause()
		unanswered(t, a, "x", "", "send n b y one")
		stale := n.Steps()[0]
		if n.Restore(backup); stale.Take() {
			t.Fatal("a message from before a setback was applied after it")
		}
		n.Resume()
		if r, _ := b.Read("y", nil); strings.Count(string(r.Answer), "says one") != 1 {
			t.Errorf("the receiver has %q", r.Answer)
		}
	}
}

func TestAClusterDeliversMessagesWhileItKillsWorkers(t *testing.T) {
	c := mayflytest.NewCluster(t, newPost)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Client.Create(ctx, "a", "b"); err != nil {
		t.Fatal(err)
	}
	for i := range 6 {
		r, err := c.Client.Write(ctx, "a", "x", "", []byte("send n b y answer_yes\nsend m nowhere y -"))
		if err != nil || !slices.Equal(replies(r), []string{"b/y yes", "nowhere/y gone"}) {
			t.Fatalf("the replies are %q, %v", replies(r), err)
		}
		if i%2 == 0 {
			c.KillWorkers()
		}
	}
	if r, err := c.Client.Read(ctx, "b", "y", nil); string(r.Answer) != strings.Repeat("a/x says answer yes;", 6) {
		t.Errorf("the receiver has %q, %v", r.Answer, err)
	}
}
