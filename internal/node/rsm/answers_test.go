package rsm_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// function is a Machine whose commands and queries both run one function.
type function func(tx state.Tx) []byte

func (f function) Apply(tx state.Tx, _ []byte) []byte { return f(tx) }
func (f function) Query(tx state.Tx, _ []byte) []byte { return f(tx) }

// running returns a lone leader with an empty state.
func running(t *testing.T, m state.Machine) *node {
	n := newWorld(t, 1, 1, func(w *world) { w.machine = m }).nodes[0]
	n.lead()
	return n
}

func oneCommand() state.Batch {
	return state.Batch{Stamp: epoch, Commands: []state.Command{{Scope: "s", ID: "order-7"}}}
}

func put(tx state.Tx, pairs ...string) []byte {
	for i := 0; i < len(pairs); i += 2 {
		tx.Put(pairs[i], []byte(pairs[i+1]))
	}
	return []byte("done")
}

func TestReplayNoticesAnyOtherResult(t *testing.T) {
	t.Parallel()
	entry, _ := running(t, function(func(tx state.Tx) []byte { return put(tx, "a", "1", "b", "") })).propose(oneCommand())
	for name, c := range map[string]struct {
		other function
		same  bool
	}{
		"the same writes in another order": {func(tx state.Tx) []byte { return put(tx, "b", "", "a", "0", "a", "1") }, true},

		"another answer":   {func(tx state.Tx) []byte { return put(tx, "a", "1", "b", "")[1:] }, false},
		"another value":    {func(tx state.Tx) []byte { return put(tx, "a", "2", "b", "") }, false},
		"another key":      {func(tx state.Tx) []byte { return put(tx, "c", "1", "b", "") }, false},
		"swapped values":   {func(tx state.Tx) []byte { return put(tx, "b", "1", "a", "") }, false},
		"a write fewer":    {func(tx state.Tx) []byte { return put(tx, "a", "1") }, false},
		"a delete instead": {func(tx state.Tx) []byte { tx.Delete("b"); return put(tx, "a", "1") }, false},
		"a listing":        {func(tx state.Tx) []byte { tx.List(nil); return put(tx, "a", "1", "b", "") }, false},
		"a retirement":     {func(tx state.Tx) []byte { tx.Retire(); return put(tx, "a", "1", "b", "") }, false},
		"a panic":          {func(state.Tx) []byte { panic("no") }, false},
	} {
		_, err := running(t, c.other).replay(entry)
		switch {
		case c.same && err != nil:
			t.Errorf("%s: %v", name, err)
		case !c.same && (!errors.Is(err, rsm.ErrDiverged) || !strings.Contains(err.Error(), `"order-7"`) || !strings.Contains(err.Error(), "index 1")):
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWaiverCoversOnlyItsEntries(t *testing.T) {
	t.Parallel()
	n := running(t, function(func(tx state.Tx) []byte { return nil }))
	first, _ := n.propose(oneCommand())
	second, _ := n.propose(state.Batch{Stamp: epoch, Commands: []state.Command{{Scope: "s", ID: "next"}}})

	n = running(t, function(func(tx state.Tx) []byte { panic("no") }))
	n.state.AcceptDivergence(1)
	if _, err := n.replay(first); err != nil {
		t.Fatal(err)
	}
	n.await("a snapshot of what was waived", func() bool { return n.stored.LogIndex == 1 })
	if _, err := n.replay(second); !errors.Is(err, rsm.ErrDiverged) {
		t.Errorf("past the waiver: %v", err)
	}
}

// Another program may yet run the log, and make no decision where this one has.
func TestASnapshotsLastDecisionIsNamedUnlessItDiverged(t *testing.T) {
	t.Parallel()
	answering := func(answer string) *node {
		return running(t, function(func(state.Tx) []byte { return []byte(answer) }))
	}
	first := answering("same")
	command, _ := first.propose(oneCommand())
	tick, _ := first.propose(state.Batch{Stamp: epoch + 5})
	for answer, want := range map[string]rsm.Written{
		"same":  {Index: 1, At: epoch, Decided: true, Scope: "s", ID: "order-7"},
		"other": {Index: 2, At: epoch + 5},
	} {
		n := answering(answer)
		n.state.AcceptDivergence(2)
		for _, entry := range []state.Batch{command, tick} {
			if _, err := n.replay(entry); err != nil {
				t.Fatal(err)
			}
		}
		n.settle()
		n.restart()
		n.lead()
		n.history(1, 1) // by which time the snapshot is open
		var got rsm.Written
		n.retry("the name", func() (ok bool) {
			got, ok = n.state.Name(n.state.Written())
			return ok
		})
		want.LogIndex, want.Term = 2, got.Term
		if !reflect.DeepEqual(got, want) {
			t.Errorf("with the %s answer, %+v is named, not %+v", answer, got, want)
		}
	}
}

func TestEntriesRunUnderTheirOwnVersion(t *testing.T) {
	t.Parallel()
	version := function(func(tx state.Tx) []byte { return fmt.Append(nil, tx.Version()) })
	leader := func(newest uint32) *node {
		n := newWorld(t, 1, 1, func(w *world) { w.machine, w.newest = version, newest }).nodes[0]
		n.lead()
		return n
	}
	n := leader(2)
	old, before := n.propose(oneCommand())
	raised, _ := n.propose(state.Batch{Stamp: epoch, Version: 2})
	if got := string(before[0].Answer) + string(n.query("s", nil).Answer); got != "12" {
		t.Errorf("the machine ran as versions %s", got)
	}
	n.await("a snapshot that frees the log of version 1", func() bool { return n.stored.Version == 2 })

	n = leader(1)
	if _, err := n.replay(old); err != nil {
		t.Fatal(err)
	}
	if _, err := n.replay(raised); err == nil {
		t.Error("version 1 replayed an entry of version 2")
	}
}

func TestABrokenLimitIsARememberedRefusal(t *testing.T) {
	t.Parallel()
	long := func(n int) []byte { return make([]byte, n) }
	for want, breach := range map[state.Limit]function{
		state.AnswerLimit: func(state.Tx) []byte { return long(state.MaxAnswer + 1) },
		state.KeyLimit:    func(tx state.Tx) []byte { return put(tx, string(long(state.MaxKey+1)), "") },
		state.ValueLimit: func(tx state.Tx) []byte {
			defer func() { _ = recover() }() // which does not help
			tx.List(long(state.MaxValue + 1))
			return nil
		},
		state.WrittenLimit: func(tx state.Tx) []byte {
			for i := 0; ; i++ {
				put(tx, fmt.Sprint(i), "")
			}
		},
	} {
		n := running(t, function(func(tx state.Tx) []byte {
			put(tx, "kept", "no")
			tx.Retire()
			return breach(tx)
		}))
		first := n.do("s", "id", "")
		if first.Status != state.OverLimit || state.Breached(first.Answer) != want || first.Index != 1 {
			t.Fatalf("%v: %+v", want, first)
		}
		n.settle()
		n.machine = script{}
		n.restart()
		n.lead()
		if again := n.do("s", "id", ""); !reflect.DeepEqual(again, first) {
			t.Errorf("%v: a retry got %+v", want, again)
		}
		if o := n.query("s", []byte("get kept")); !bytes.HasSuffix(o.Answer, []byte("false")) {
			t.Errorf("%v: the refused command left a mark: %+v", want, o)
		}
		if page, _ := state.DecodePage(n.history(1, 10).Answer); len(page.Decisions) != 1 || page.Decisions[0].Status != state.OverLimit {
			t.Errorf("%v: the history is %+v", want, page)
		}
	}
}

func TestACallAtEveryLimitIsDecided(t *testing.T) {
	t.Parallel()
	n := running(t, function(func(tx state.Tx) []byte {
		tx.Put(strings.Repeat("k", state.MaxKey), make([]byte, state.MaxValue))
		return make([]byte, state.MaxAnswer)
	}))
	if o := n.do(strings.Repeat("s", state.MaxScope), strings.Repeat("i", state.MaxID), strings.Repeat("b", state.MaxBody)); o.Status != state.Decided {
		t.Errorf("status %d", o.Status)
	}
	n.settle()
}

func TestAPanicFailsOneCallAndIsNotLogged(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	entry, outcomes := n.propose(state.Batch{Stamp: epoch, Commands: []state.Command{
		{Scope: "s", ID: "bad", Body: []byte("put k v;need nothing")},
		{Scope: "s", ID: "good", Body: []byte("get k")},
	}})
	if bad := outcomes[0]; bad.Status != state.Failed || !strings.Contains(string(bad.Answer), `"bad"`) {
		t.Errorf("the command that panicked got %+v", bad)
	}
	if good := outcomes[1]; len(entry.Commands) != 1 || good.Index != 1 || !bytes.HasSuffix(good.Answer, []byte("false")) {
		t.Errorf("the entry holds %d commands, and the other got %+v", len(entry.Commands), good)
	}
	for _, query := range []string{"need nothing", "put k v"} {
		if o := n.query("s", []byte(query)); o.Status != state.Failed {
			t.Errorf("the query %q got %+v", query, o)
		}
	}
	if o := n.do("s", "bad", "get k"); o.Status != state.Decided {
		t.Errorf("the ID is remembered: %+v", o)
	}
}

func TestAMachineMayReuseItsBuffer(t *testing.T) {
	t.Parallel()
	var buffer [1]byte
	n := running(t, function(func(state.Tx) []byte { buffer[0]++; return buffer[:] }))
	outcomes := []state.Outcome{n.do("s", "1", ""), n.query("s", nil), n.do("s", "2", "")}
	for i, o := range outcomes {
		if int(o.Answer[0]) != i+1 {
			t.Errorf("call %d has come to answer %d", i+1, o.Answer[0])
		}
	}
}

// An unmasker decodes its input in place, and answers with it.
type unmasker struct{}

func (m unmasker) Apply(tx state.Tx, command []byte) []byte { return m.Query(tx, command) }

func (unmasker) Query(_ state.Tx, query []byte) []byte {
	for i := range query {
		query[i] ^= ' '
	}
	return query
}

func TestAMachineMayChangeItsInput(t *testing.T) {
	t.Parallel()
	n := running(t, unmasker{})
	entry, first := n.propose(state.Batch{Stamp: epoch, Commands: []state.Command{{Scope: "s", ID: "id", Body: []byte("sell")}}})
	retry := n.do("s", "id", "sell")
	if !reflect.DeepEqual(retry, first[0]) {
		t.Errorf("a retry got %+v after %+v", retry, first[0])
	}
	if _, err := running(t, unmasker{}).replay(entry); err != nil {
		t.Errorf("the next leader stops: %v", err)
	}

	query := []byte("seats")
	n.state.PrefetchQuery("s", query)
	o := n.query("s", query)
	if string(o.Answer) != "SEATS" {
		t.Errorf("a query that is run twice got %q", o.Answer)
	}
}

func TestAMachineMayChangeItsValues(t *testing.T) {
	t.Parallel()
	n := running(t, function(func(tx state.Tx) []byte {
		if tx.Index() == 1 {
			put := []byte("sold")
			tx.Put("seat", put)
			clear(put)
			got, _ := tx.Get("seat")
			clear(got)
			for _, scanned := range tx.Scan("") {
				clear(scanned)
			}
		}
		value, _ := tx.Get("seat")
		return value
	}))
	n.do("s", "1", "")
	o := n.do("s", "2", "")
	if string(o.Answer) != "sold" {
		t.Errorf("the value has become %q", o.Answer)
	}
}

func TestSnapshotsFollowMemoryNotTheLog(t *testing.T) {
	t.Parallel()
	const answer = 100 << 10
	n := running(t, function(func(state.Tx) []byte { return make([]byte, answer) }))
	for i := range 10 {
		n.do("s", fmt.Sprint(i), "")
	}
	n.await("a snapshot of a few hundred bytes of log", func() bool { return n.stored.LogIndex > 0 })

	n.settle()
	n.hung[0] = true
	for i := 0; !n.state.Full(); i++ {
		if i*answer > 16<<20 {
			t.Fatal("the state takes ever more while nothing can be flushed")
		}
		n.do("t", fmt.Sprint(i), "")
	}
	n.hung[0] = false
	n.await("room", func() bool { return !n.state.Full() })
}

type (
	plain     struct{ script }
	versioned struct {
		script
		name           string
		oldest, newest int
	}
)

func (v versioned) Name() string         { return v.name }
func (v versioned) Versions() (int, int) { return v.oldest, v.newest }

func TestAProgramKnowsItsMachines(t *testing.T) {
	t.Parallel()
	p, err := state.NewProgram(&plain{}, versioned{name: "v", oldest: 2, newest: 3})
	if err != nil || p[0].Name != "github.com/ferrybook/mayfly/internal/node/rsm_test.plain" || p[0].Supports(1) != nil {
		t.Fatalf("%+v, %v", p, err)
	}
	v, _ := p.Find("v")
	if v.Supports(1) == nil || v.Supports(2) != nil || v.Supports(3) != nil || v.Supports(4) == nil {
		t.Errorf("%+v supports the wrong versions", v)
	}
	if _, err := p.Find("w"); err == nil {
		t.Error("it has a machine that it was not given")
	}
	for _, machines := range [][]state.Machine{
		{}, {nil}, {plain{}, plain{}}, {versioned{oldest: 1, newest: 1}}, {versioned{name: "v"}}, {versioned{name: "v", oldest: 2, newest: 1}},
	} {
		if _, err := state.NewProgram(machines...); err == nil {
			t.Errorf("%+v is accepted", machines)
		}
	}
}
