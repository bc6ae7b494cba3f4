package mayflytest_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

// A caller is a Group, or one group of a Cluster.
type caller interface {
	Write(scope, id string, command []byte) (mayfly.Result, error)
	Read(scope string, query []byte) (mayfly.Result, error)
}

type inCluster struct {
	*mayflytest.Cluster
	ctx context.Context
}

func newCluster(t testing.TB, newMachine func() mayfly.Machine) inCluster {
	if testing.Short() {
		t.Skip("it waits in real time")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := inCluster{mayflytest.NewCluster(t, newMachine), ctx}
	if err := c.Client.Create(ctx, "g"); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c inCluster) Write(scope, id string, command []byte) (mayfly.Result, error) {
	return c.Client.Write(c.ctx, "g", scope, id, command)
}

func (c inCluster) Read(scope string, query []byte) (mayfly.Result, error) {
	return c.Client.Read(c.ctx, "g", scope, query)
}

var kits = map[string]func(testing.TB, func() mayfly.Machine) caller{
	"group":   func(t testing.TB, m func() mayfly.Machine) caller { return mayflytest.NewGroup(t, m) },
	"cluster": func(t testing.TB, m func() mayfly.Machine) caller { return newCluster(t, m) },
}

func TestAGroupAnswersAsAClusterDoes(t *testing.T) {
	const query = "a query"
	for kit, start := range kits {
		t.Run(kit, func(t *testing.T) {
			c := start(&spy{TB: t}, newScript) // which keeps the panics' stacks out of the log
			for _, step := range []struct {
				scope, id, body, answer string
				err                     error
			}{
				{"s", "kept", "keep", "", nil},
				{"s", "", "quote 1", "keep", nil},
				{"s", "a", "add 2", "2", nil},
				{"s", "", "add 3", "5", nil},
				{"s", "", "add 3", "8", nil},
				{"s", "a", "add 2", "2", nil},
				{"s", "a", "add 1", "", mayfly.ErrIDReused},
				{"s", "until-1700000000000-x", "add 1", "", mayfly.ErrExpired},
				{"s", "", "key 1024", "", nil},
				{"s", "", "key 1025", "", mayfly.ErrOverLimit},
				{"s", "", "value 524288", "", nil},
				{"s", "", "value 524289", "", mayfly.ErrOverLimit},
				{"s", "", "values 3", "", nil},
				{"s", "", "values 4", "", mayfly.ErrOverLimit},
				{"s", "", "answer 262145", "", mayfly.ErrOverLimit},
				{"s", query, "value", "", mayfly.ErrOverLimit},
				{"s", "", "panic", "", mayfly.ErrPanicked},
				{"s", query, "write", "", mayfly.ErrPanicked},
				{"", "", "add 1", "", mayfly.ErrInvalid},
				{strings.Repeat("s", mayfly.MaxScope+1), "", "add 1", "", mayfly.ErrInvalid},
				{"s", strings.Repeat("i", mayfly.MaxID+1), "add 1", "", mayfly.ErrInvalid},
				{"s", "", strings.Repeat("c", mayfly.MaxCommand+1), "", mayfly.ErrInvalid},
				{"s", query, "sum", "8", nil},
				{"other", query, "sum", "", nil},
				{"s", "", "version", "2", nil},
			} {
				call := func() (mayfly.Result, error) { return c.Write(step.scope, step.id, []byte(step.body)) }
				if step.id == query {
					call = func() (mayfly.Result, error) { return c.Read(step.scope, []byte(step.body)) }
				}
				if r, err := call(); !errors.Is(err, step.err) || string(r.Answer) != step.answer {
					t.Errorf("%.20q in %.9q: got %.20q and %v, want %q and %v", step.body, step.scope, r.Answer, err, step.answer, step.err)
				}
			}
			c.Write("s", "", []byte("retire"))
			if _, err := c.Read("s", nil); !errors.Is(err, mayfly.ErrRetired) {
				t.Errorf("a retired scope: %v", err)
			}
		})
	}
}

var global atomic.Int64

func TestAMachineThatIsNotDeterministicFailsItsTest(t *testing.T) {
	same := func(f funcs) func() mayfly.Machine { return func() mayfly.Machine { return f } }
	for name, tc := range map[string]struct {
		newMachine func() mayfly.Machine
		says       string
	}{
		"the order of a map": {same(func(tx mayfly.Tx, _ string) (answer []byte) {
			for key := range map[byte]bool{'a': true, 'b': true, 'c': true, 'd': true} {
				answer = append(answer, key)
			}
			return answer
		}), "it answered"},
		"chance behind a right answer": {same(func(tx mayfly.Tx, _ string) []byte {
			tx.Put("token", fmt.Append(nil, rand.Uint64()))
			return []byte("ok")
		}), `it set the key "token"`},
		"chance in a timer": {same(func(tx mayfly.Tx, _ string) []byte {
			tx.SetTimer("t", tx.Now()+1e9+rand.Int64N(1e9), nil)
			return nil
		}), "a timer"},
		"a deadline on the clock": {same(func(tx mayfly.Tx, _ string) []byte {
			return fmt.Append(nil, time.Now().UnixMilli() > tx.Now()+3_600_000)
		}), "under another clock"},
		"the date":             {same(func(mayfly.Tx, string) []byte { return fmt.Append(nil, time.Now().Year()) }), "under another clock"},
		"a package's variable": {same(func(mayfly.Tx, string) []byte { return fmt.Append(nil, global.Add(1)) }), "outlives the call"},
		"state in a field": {func() mayfly.Machine {
			field := map[string]bool{}
			return funcs(func(_ mayfly.Tx, input string) []byte {
				field[input] = true
				return fmt.Append(nil, len(field))
			})
		}, "none in fields"},
	} {
		for kit, start := range kits {
			t.Run(name+" in a "+kit, func(t *testing.T) {
				t.Parallel()
				s := &spy{TB: t}
				c := start(s, tc.newMachine)
				var err error
				for n := 0; n < 10 && err == nil; n++ {
					_, err = c.Write("s", "", fmt.Append(nil, n))
				}
				if !errors.Is(err, mayfly.ErrPanicked) || !strings.Contains(s.said(), "not deterministic") || !strings.Contains(s.said(), tc.says) {
					t.Errorf("the call got %v, and the test was told: %s", err, s.said())
				}
			})
		}
	}
}

func TestAGroupWorksInABubbleAndInACleanup(t *testing.T) {
	add := func(t *testing.T) {
		if r, err := mayflytest.NewGroup(t, newScript).Write("s", "", []byte("add 1")); err != nil || string(r.Answer) != "1" {
			t.Errorf("got %q and %v", r.Answer, err)
		}
	}
	synctest.Test(t, add)
	t.Cleanup(func() { add(t) })
}

func TestAMachineMayReuseItsBuffer(t *testing.T) {
	g := mayflytest.NewGroup(t, func() mayfly.Machine {
		var buffer []byte
		return funcs(func(_ mayfly.Tx, input string) []byte {
			buffer = append(buffer[:0], input...)
			return buffer
		})
	})
	first, _ := g.Write("s", "", []byte("first"))
	if second, _ := g.Write("s", "", []byte("other")); string(first.Answer) != "first" || string(second.Answer) != "other" {
		t.Errorf("got %q and %q", first.Answer, second.Answer)
	}
}

func TestAGroupShowsItsMachineKeysThatAreNotYetFetched(t *testing.T) {
	var absent int
	g := mayflytest.NewGroup(t, func() mayfly.Machine {
		return funcs(func(tx mayfly.Tx, input string) []byte {
			n, _ := strconv.Atoi(input)
			if _, ok := tx.Get(fmt.Sprint(n / 2)); !ok && n > 0 {
				absent++
			}
			tx.Put(input, make([]byte, 40<<10))
			return nil
		})
	})
	for n := range 300 {
		if _, err := g.Write("s", "", fmt.Append(nil, n)); err != nil {
			t.Fatal(err)
		}
	}
	if absent == 0 {
		t.Error("every key was always in memory")
	}
}

// A call's rehearsals must not count against what it may fetch.
func TestAGroupHasTheLimitOnWhatACallReads(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	g := mayflytest.NewGroup(t, func() mayfly.Machine {
		return funcs(func(tx mayfly.Tx, input string) []byte {
			verb, number, _ := strings.Cut(input, " ")
			n, _ := strconv.Atoi(number)
			if verb == "put" {
				value := make([]byte, 500_000)
				rand.NewChaCha8([32]byte{byte(n)}).Read(value) // which does not compress
				tx.Put(number, value)
				return nil
			}
			size := 0
			for i := range n {
				value, _ := tx.Get(fmt.Sprint(i))
				size += len(value)
			}
			return fmt.Append(nil, size)
		})
	})
	for n := range 96 {
		g.Write("s", "", fmt.Append(nil, "put ", n))
	}
	if r, err := g.Read("s", []byte("read 96")); !errors.Is(err, mayfly.ErrPanicked) { // none of which is in memory
		t.Errorf("a read of 48 MB got %q and %v", r.Answer, err)
	}
	if r, err := g.Read("s", []byte("read 40")); err != nil || string(r.Answer) != "20000000" {
		t.Errorf("a read of 20 MB got %q and %v", r.Answer, err)
	}
}

func TestAdvanceRunsEachTimerAtItsOwnTime(t *testing.T) {
	g := mayflytest.NewGroup(t, newScript)
	const day = 24 * 3600_000
	began := g.Now().UnixMilli()
	g.Write("s", "", fmt.Append(nil, "every ", day))
	stamps := func(days ...int64) {
		t.Helper()
		var want []byte
		for _, d := range days {
			want = fmt.Appendln(want, began+d*day)
		}
		if r, err := g.Read("s", []byte("stamps")); err != nil || string(r.Answer) != string(want) || !r.At.Equal(g.Now()) {
			t.Errorf("at %v: got %q at %v and %v, want %q", g.Now(), r.Answer, r.At, err, want)
		}
	}
	g.Advance(24*time.Hour - time.Millisecond)
	stamps(0)
	g.Advance(time.Millisecond)
	stamps(0, 1)
	g.Advance(365 * 24 * time.Hour)
	stamps(0, 1, 2, 3)
}

func TestATimerThatPanicsOrNeverEndsFailsItsTest(t *testing.T) {
	for command, says := range map[string]string{"doom 1000": "as told", "spin": "again and again"} {
		s := &spy{TB: t}
		g := mayflytest.NewGroup(s, newScript)
		g.Write("s", "", []byte(command))
		if g.Advance(time.Hour); !strings.Contains(s.said(), says) {
			t.Errorf("after %q the test was told: %s", command, s.said())
		}
	}
}

func TestARehearsalLeavesNothingBehind(t *testing.T) {
	g := mayflytest.NewGroup(t, func() mayfly.Machine {
		return funcs(func(tx mayfly.Tx, input string) []byte {
			keys := 0
			for range tx.Scan("") {
				keys++
			}
			switch input {
			case "fill":
				for n := range 200 {
					tx.Put(fmt.Sprintf("%03d", n), nil)
				}
			case "cut":
				tx.DeleteRange("000", "003")
				tx.DeleteRange("100", "")
			}
			return fmt.Append(nil, keys)
		})
	})
	var counts string
	for _, command := range []string{"fill", "cut", "count"} {
		r, _ := g.Write("s", "", []byte(command))
		counts += string(r.Answer) + " "
	}
	if counts != "0 200 97 " {
		t.Errorf("the commands found %skeys", counts)
	}
}

func TestAGroupIsUpgradedFromAnOldVersion(t *testing.T) {
	g := mayflytest.NewGroupAt(t, 1, newScript)
	before, _ := g.Write("s", "", []byte("version"))
	g.Upgrade()
	if after, _ := g.Write("s", "", []byte("version")); string(before.Answer) != "1" || string(after.Answer) != "2" {
		t.Errorf("version %s became %s", before.Answer, after.Answer)
	}
}

func TestAClusterKillsItsLeadersAndLosesNothing(t *testing.T) {
	var mu sync.Mutex
	leaders := map[*int]bool{} // the machines that have run more than one command, as only a worker's own does
	c := newCluster(t, func() mayfly.Machine {
		self, first := new(int), ""
		return funcs(func(tx mayfly.Tx, input string) []byte {
			if input == "sum" {
				return script{}.Query(tx, []byte(input))
			}
			mu.Lock()
			if first == "" {
				first = input
			} else if first != input {
				leaders[self] = true
			}
			mu.Unlock()
			return script{}.Apply(tx, []byte("add 1"))
		})
	})
	enough := func() bool { mu.Lock(); defer mu.Unlock(); return len(leaders) >= 3 }
	var writes atomic.Int64
	var answers sync.Map
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for !enough() {
				id := fmt.Sprint(writes.Add(1))
				r, err := c.Write("s", id, []byte(id))
				if _, twice := answers.LoadOrStore(string(r.Answer), id); err != nil || twice {
					t.Errorf("write %s got %q and %v", id, r.Answer, err)
					return
				}
			}
		})
	}
	writers.Wait()
	c.KillWorkers()
	if r, err := c.Read("s", []byte("sum")); err != nil || string(r.Answer) != fmt.Sprint(writes.Load()) {
		t.Errorf("after %d writes the sum is %q, and %v", writes.Load(), r.Answer, err)
	}
}

func BenchmarkAGroupsWrite(b *testing.B) {
	g := mayflytest.NewGroup(b, newScript)
	for b.Loop() {
		g.Write("s", "", []byte("add 1"))
	}
}
