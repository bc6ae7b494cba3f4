package rsm_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func loneLeader(t *testing.T, configure func(*world)) *node {
	n := newWorld(t, 1, 1, configure).nodes[0]
	n.lead()
	return n
}

func (n *node) run(commands ...state.Command) []state.Outcome {
	n.Helper()
	_, outcomes := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: commands})
	return outcomes
}

func (n *node) reopen() {
	n.settle()
	n.restart()
	n.lead()
	n.history(1<<62, 1)
}

// unattended is a leader that nobody calls. It returns the outcomes of the timers that have run the machine.
func (n *node) unattended(d time.Duration) (fired []state.Outcome) {
	for end := n.loop.Now() + d; n.loop.Now() < end; {
		n.state.Maintain(n.loop.Wall())
		if !n.state.NeedsEntry(n.loop.Wall()) {
			n.sleep(50 * time.Millisecond)
			continue
		}
		draft := n.state.Draft(n.loop.Wall(), 1)
		draft.Fire(func() bool { return true }, func(o state.Outcome) {
			if o.Status != state.Expired {
				fired = append(fired, o)
			}
		})
		draft.Close(1)
		n.sleep(4 * time.Millisecond)
	}
	return fired
}

func heap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// It is not parallel, since it measures the heap.
func TestAValueThatIsOverwrittenStaysSmall(t *testing.T) {
	n := loneLeader(t, func(w *world) { w.retention = 10 * time.Second })
	const writes, perEntry = 300_000, 100
	before, largest := heap(), 0
	for i := 0; i < writes; i += perEntry {
		var commands []state.Command
		for j := i; j < i+perEntry; j++ {
			commands = append(commands, state.Command{Scope: "s", ID: state.RandomID(n.rand), Expires: n.loop.Wall() + 10_000, Body: fmt.Append(nil, "put k ", j)})
		}
		n.run(commands...)
		if n.sleep(100 * time.Millisecond); i%10_000 == 0 {
			largest = max(largest, n.size())
		}
	}
	busy := heap() - before - n.size() // the store is in this process
	n.unattended(time.Minute)
	idle := heap() - before
	t.Logf("stored: %d KB at most, and %d KB in the end; memory: %d KB while busy, and %d KB in the end", largest>>10, n.size()>>10, busy>>10, idle>>10)
	if largest > 6<<20 || n.size() > 16<<10 || busy > 8<<20 || idle > 2<<20 {
		t.Error("that is too much")
	}
	if got := string(n.query("s", []byte("get k")).Answer); !strings.HasSuffix(got, fmt.Sprint(" ", writes-1, ",true")) || n.state.Due() != 0 {
		t.Errorf("the value is %q, and more work is due at %d", got, n.state.Due())
	}
}

func TestOneLongLivedIDKeepsNoOtherReceipt(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.retention = 10 * time.Second })
	lasting := state.Command{Scope: "s", ID: "a", Expires: epoch + 86_400_000, Body: []byte("put k 1")}
	first := n.run(lasting)[0]
	for range 100 {
		var commands []state.Command
		for range 100 {
			commands = append(commands, state.Command{Scope: "s", ID: state.RandomID(n.rand), Expires: epoch + 60_000})
		}
		n.run(commands...)
	}
	n.reopen()
	n.unattended(11 * time.Minute)
	if again := n.run(lasting)[0]; n.size() > 40<<10 || fmt.Sprint(again) != fmt.Sprint(first) {
		t.Errorf("%d bytes are stored, and a retry got %+v after %+v", n.size(), again, first)
	}
}

func TestAnIDIsRememberedUntilItExpiresAndThenRefused(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.retention = time.Second })
	c := state.Command{Scope: "s", ID: "a", Expires: epoch + 60_000, Body: []byte("put k 1")}
	first := n.run(c)[0]
	n.unattended(30 * time.Second) // the history gives it up
	at := func(stamp int64) state.Outcome {
		n.propose(state.Batch{Stamp: stamp})
		n.reopen()
		_, outcomes := n.propose(state.Batch{Stamp: stamp, Commands: []state.Command{c}})
		return outcomes[0]
	}
	if o := at(c.Expires - 1); fmt.Sprint(o) != fmt.Sprint(first) {
		t.Errorf("just before it expires a retry got %+v, after %+v", o, first)
	}
	for _, stamp := range []int64{c.Expires, epoch + 1} { // the second leader's clock is behind
		if o := at(stamp); o.Status != state.Expired {
			t.Errorf("once it has expired a retry got %+v", o)
		}
	}
	c.Expires = epoch + 32*86_400_000
	if o := n.run(c)[0]; o.Status != state.Failed || !strings.Contains(string(o.Answer), "over 31 days") {
		t.Errorf("an ID that expires in 32 days got %+v", o)
	}
}

func TestOthersAreNotToldToLookForAReceiptThatExpires(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	n.run(state.Command{Scope: "s", ID: "a", Expires: epoch + 60_000})
	if w := n.state.Written(); !w.Decided || w.ID != "" {
		t.Errorf("the last write is named %+v", w)
	}
}

func TestALargeRangeIsFreedUnread(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.retention, w.cache = time.Second, 1<<20 })
	for i := range 1000 {
		var value []byte
		for range 1500 {
			value = append(value, state.RandomID(n.rand)...)
		}
		n.run(state.Command{Scope: "s", ID: "i", Expires: n.loop.Wall() + 1000 + int64(i), Body: fmt.Appendf(nil, "put k%04d %s", i, value)})
		n.sleep(20 * time.Millisecond)
	}
	n.unattended(time.Minute)
	n.reopen()
	n.settle()
	full, read := n.size(), int(n.meter.BytesRead)
	n.do("s", "trim", "cut k0001 k0999")
	n.settle()
	n.unattended(time.Minute)
	read = int(n.meter.BytesRead) - read
	if t.Logf("%d KB became %d KB, for %d KB of reads", full>>10, n.size()>>10, read>>10); n.size() > full/20 || read > full/10 {
		t.Error("that is too much")
	}
	if got := strings.Fields(string(n.query("s", []byte("scan ")).Answer)); len(got) != 3 || got[1][:5] != "k0000" || got[2][:5] != "k0999" {
		t.Errorf("what is left is %q", got)
	}
}

func TestAKeyThatIsDeletedAndThenItsRangeStaysDeleted(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	n.do("s", "1", "put b 1")
	n.do("s", "2", "delete b;cut a c;put a 2")
	if got := string(n.query("s", []byte("scan ")).Answer); !strings.HasSuffix(got, " a=2") {
		t.Errorf("what is left is %q", got)
	}
}

func TestOneTimerAmongManyIsFoundAtOnce(t *testing.T) {
	t.Parallel()
	scopes := 200_000
	if testing.Short() {
		scopes = 20_000
	}
	n := loneLeader(t, func(*world) {})
	for i := 0; i < scopes; i += 500 {
		var commands []state.Command
		for j := i; j < i+500; j++ {
			commands = append(commands, state.Command{Scope: fmt.Sprint("scope-", j), ID: "i", Body: []byte("timer t 3600000 put_k_1")})
		}
		n.run(commands...)
		n.sleep(50 * time.Millisecond)
	}
	due := n.loop.Wall() + 600_000
	n.do("scope-7", "sooner", "timer t 600000 put_k_1")
	n.reopen()
	n.settle()
	if read := n.meter.BytesRead; n.state.Due() != due || len(n.unattended(9*time.Minute)) > 0 || n.meter.BytesRead > read+100_000 {
		t.Fatalf("the next timer is said to be due at %d, not %d, and waiting has read %d bytes", n.state.Due(), due, n.meter.BytesRead-read)
	}
	read := n.meter.BytesRead
	if fired := n.unattended(2 * time.Minute); len(fired) != 1 || fired[0].At < due || fired[0].At > due+1000 || n.meter.BytesRead > read+2<<20 {
		t.Fatalf("%+v fired, for %d bytes of reads", fired, n.meter.BytesRead-read)
	}
	if fired := n.unattended(time.Hour); len(fired) != scopes-1 || n.state.Due() != 0 {
		t.Errorf("%d of the other %d fired", len(fired), scopes-1)
	} else {
		t.Logf("the last fired %d ms after the first", fired[len(fired)-1].At-fired[0].At)
	}
}

func TestManyStoppedTimersHideNoOther(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	for i := range 5000 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("timer t%d 60000 put_k_1;stop t%d", i, i-1))
	}
	if fired := n.unattended(2 * time.Minute); len(fired) != 1 {
		t.Errorf("%d fired", len(fired))
	}
}

func TestATimerThatPanicsIsTriedAgainAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	n.do("a", "1", "timer t 100 need_k")
	n.do("b", "1", "timer t 200 put_k_1")
	if fired := n.unattended(time.Minute); len(fired) != 1 || n.state.LogIndex() > 12 {
		t.Fatalf("%+v fired, in %d entries", fired, n.state.LogIndex())
	}
	n.reopen()
	n.do("a", "2", "put k 1")
	if fired := n.unattended(2 * time.Minute); len(fired) != 1 || n.state.Due() != 0 {
		t.Errorf("once it could, %+v fired", fired)
	}
}

func TestTimersAndLimits(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	for i, body := range []string{"timer  1 x", "timer " + strings.Repeat("n", 129) + " 1 x", "timer good 1 x;timer t 1 " + strings.Repeat("x", 1025)} {
		if o := n.do("s", fmt.Sprint(i), body); o.Status != state.OverLimit || state.Breached(o.Answer) != state.TimerLimit {
			t.Errorf("%.20q got %+v", body, o)
		}
	}
	n.do("s", "breaks", "timer t 1 timer_u_1_x+stop_")
	n.do("gone", "1", "timer t 1 put_k_1")
	n.do("gone", "2", "retire")
	if fired := n.unattended(time.Minute); len(fired) != 1 || fired[0].Status != state.OverLimit || n.state.Due() != 0 {
		t.Errorf("%+v fired, and more is due at %d", fired, n.state.Due())
	}
}

func TestALeapThatNothingConfirmsPutsOffATimer(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(*world) {})
	n.do("s", "1", "timer t 10000 put_k_1")
	n.sleep(time.Minute)
	now := n.loop.Wall()
	draft := n.state.Draft(0, 1)
	draft.Anchor, draft.ClockLeap = state.Anchor{Boot: 1, Time: now}, state.ClockLeap{From: epoch + 1000, To: now}
	draft.Close(1)
	if fired := n.unattended(time.Minute); len(fired) != 1 || fired[0].At < now+9000 {
		t.Errorf("%+v fired, after a leap to %d", fired, now)
	}
}

// Bug K102.
func TestALeapPutsOffOnlyTheTimersFromBeforeIt(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.bulk = true }) // as for the streams
	n.do("s", "1", "timer before 100000 put_k_1")
	n.sleep(time.Minute)
	now := n.loop.Wall()
	draft := n.state.Draft(0, 1)
	draft.Anchor, draft.ClockLeap = state.Anchor{Boot: 1, Time: now}, state.ClockLeap{From: epoch + 1000, To: now, Until: now + 3_600_000}
	draft.Close(1)
	n.do("s", "2", "timer after 20000 put_k_2")
	fired := n.unattended(2 * time.Minute)
	if len(fired) != 2 || fired[0].At > now+25_000 || fired[1].At < now+99_000 {
		t.Errorf("%+v fired, after a leap to %d", fired, now)
	}
}
