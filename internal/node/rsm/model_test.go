package rsm_test

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// script is a Machine that does as it is told: "put k v;get k;scan k".
type script struct{}

func (s script) Query(tx state.Tx, query []byte) []byte { return s.Apply(tx, query) }

func (script) Apply(tx state.Tx, command []byte) []byte {
	answer := fmt.Appendf(nil, "%s@%d@%d", tx.Scope(), tx.Index(), tx.Now()%1000)
	list := func(rows iter.Seq2[string, []byte]) {
		n := 0
		for k, v := range rows {
			if answer = fmt.Appendf(answer, " %s=%.4s", k, v); n == 8 {
				break
			}
			n++
		}
	}
	for op := range strings.SplitSeq(string(command), ";") {
		verb, rest, _ := strings.Cut(op, " ")
		key, value, _ := strings.Cut(rest, " ")
		switch verb {
		case "put":
			tx.Put(key, []byte(value))
		case "delete":
			tx.Delete(key)
		case "get":
			v, ok := tx.Get(key)
			answer = fmt.Appendf(answer, " %s,%t", v, ok)
		case "need":
			if _, ok := tx.Get(key); !ok {
				panic("no " + key)
			}
		case "scan":
			list(tx.Scan(key))
		case "list":
			tx.List([]byte(key))
		case "listed":
			list(tx.Listed(key))
		case "keep":
			tx.Keep()
		case "quote":
			index, _ := strconv.ParseUint(key, 10, 64)
			tx.Quote(index)
		case "kept":
			index, _ := strconv.ParseUint(key, 10, 64)
			answer = append(answer, tx.Kept(index)...)
		case "visit":
			tx.Visit(key, func() { answer = append(answer, script{}.Apply(tx, []byte(value))...) })
		case "retire":
			tx.Retire()
		default:
			timed(tx, verb, key, value)
		}
	}
	return answer
}

// A model is a State made of plain maps. It is its own Tx.
type model struct {
	state.Tx // nil: scripts send no message
	data     map[string]map[string][]byte
	listed   map[string][]byte
	retired  map[string]bool
	receipts map[[2]string]state.Decision
	history  []state.Decision
	index    uint64
	at       int64
	kept     map[uint64]state.Command
	timers   map[[2]string]modelTimer

	// These are of the call in progress.
	scope string
	body  []byte
	quote uint64
}

func newModel() *model {
	return &model{data: map[string]map[string][]byte{}, listed: map[string][]byte{},
		retired: map[string]bool{}, receipts: map[[2]string]state.Decision{}, kept: map[uint64]state.Command{},
		timers: map[[2]string]modelTimer{}}
}

func sorted(m map[string][]byte, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, k := range slices.Sorted(maps.Keys(m)) {
			if k >= from && !yield(k, m[k]) {
				return
			}
		}
	}
}

func (m *model) Scope() string                                { return m.scope }
func (m *model) Index() uint64                                { return m.index }
func (m *model) Version() int                                 { return 1 }
func (m *model) Now() int64                                   { return m.at }
func (m *model) DeadlineSince(_, t int64) int64               { return t }
func (m *model) Deadline(t int64) int64                       { return t }
func (m *model) Reached(t int64) bool                         { return t <= m.at }
func (m *model) Put(key string, value []byte)                 { m.data[m.scope][key] = value }
func (m *model) Delete(key string)                            { delete(m.data[m.scope], key) }
func (m *model) Scan(from string) iter.Seq2[string, []byte]   { return sorted(m.data[m.scope], from) }
func (m *model) List(label []byte)                            { m.listed[m.scope] = label }
func (m *model) Listed(from string) iter.Seq2[string, []byte] { return sorted(m.listed, from) }
func (m *model) Retire()                                      { m.retired[m.scope] = true }

func (m *model) Keep() { m.kept[m.index] = state.Command{Scope: m.scope, Body: m.body} }

func (m *model) Quote(index uint64) {
	m.quote = index
	if index > m.index {
		m.quote = 0
	}
}

func (m *model) Kept(index uint64) []byte {
	if c := m.kept[index]; c.Scope == m.scope {
		return c.Body
	}
	return nil
}

func (m *model) Visit(scope string, read func()) {
	defer func(was string) { m.scope = was }(m.scope)
	if m.scope = scope; !m.retired[scope] {
		read()
	}
}

func (m *model) complete(scope string, o state.Outcome) state.Outcome {
	if c := m.kept[o.Quote]; c.Scope == scope {
		o.Answer = slices.Concat(o.Answer, c.Body)
	}
	o.Quote = 0
	return o
}

func (m *model) Get(key string) ([]byte, bool) {
	v, ok := m.data[m.scope][key]
	return v, ok
}

func (m *model) query(scope string, body []byte) state.Outcome {
	return m.complete(scope, m.run(scope, body))
}

func (m *model) run(scope string, body []byte) state.Outcome {
	if m.retired[scope] {
		return state.Outcome{Status: state.Retired, Index: m.index, At: m.at}
	}
	if m.scope = scope; m.data[scope] == nil {
		m.data[scope] = map[string][]byte{}
	}
	m.body, m.quote = body, 0
	answer := script{}.Apply(m, body)
	return state.Outcome{Status: state.Decided, Index: m.index, At: m.at, Answer: answer, Quote: m.quote}
}

func (m *model) apply(b state.Batch) (outcomes []state.Outcome) {
	if m.at = max(m.at, b.Stamp); len(b.Commands) == 0 && b.Stamp != 0 {
		m.index++
	}
	for _, c := range b.Commands {
		m.index++
		first, seen := m.receipts[[2]string{c.Scope, c.Name()}]
		o := state.Outcome{Status: state.Decided, Index: first.Index, At: first.At, Answer: first.Answer, Quote: first.Quote}
		switch {
		case c.Due != 0:
			o = m.fire(c)
		case m.retired[c.Scope]:
			o = m.query(c.Scope, nil)
		case c.Expires != 0 && c.Expires <= m.at:
			o = state.Outcome{Status: state.Expired, Index: m.index, At: m.at}
		case seen && !bytes.Equal(first.Body, c.Body):
			o = state.Outcome{Status: state.Reused, Index: m.index, At: m.at}
		case !seen:
			o = m.run(c.Scope, c.Body)
			d := state.Decision{Index: o.Index, At: o.At, Command: c, Status: state.Decided, Answer: o.Answer, Quote: o.Quote}
			m.receipts[[2]string{c.Scope, c.Name()}], m.history = d, append(m.history, d)
			if m.retired[c.Scope] {
				delete(m.listed, c.Scope)
			}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes
}

// A trial runs a random log through a group whose workers come and go.
type trial struct {
	*world
	model    *model
	log      []state.Batch
	outcomes [][]state.Outcome
	sent     []state.Command
	timed    bool // see timed_model_test.go
	scopes   int  // the scopes in use are the next few
	leader   *node
	copying  map[*lsm.Shelf]func()
}

func (t *trial) scope() string { return fmt.Sprint("sailing-", t.scopes+t.rand.IntN(6)) }
func (t *trial) key() string   { return fmt.Sprint("k", t.rand.IntN(40)) }

func (t *trial) reading() string {
	if t.rand.IntN(3) == 0 { // of any scope, kept or not, and now and then of the future
		return fmt.Sprint("quote ", max(int(t.model.index)+4-t.rand.IntN(200), 0))
	}
	return []string{"get ", "get ", "scan ", "listed sailing-"}[t.rand.IntN(4)] + t.key()[t.rand.IntN(2):]
}

func (t *trial) command() state.Command {
	if len(t.sent) > 0 && t.rand.IntN(8) == 0 {
		c := t.sent[t.rand.IntN(len(t.sent))]
		if t.timed { // mostly one that has yet to expire
			c = t.sent[len(t.sent)-1-t.rand.IntN(min(len(t.sent), 200))]
		}
		if t.rand.IntN(3) == 0 {
			c.Body = append(slices.Clip(c.Body), ';')
		}
		return c
	}
	var ops []string
	for range 1 + t.rand.IntN(3) {
		switch n := t.rand.IntN(300); {
		case t.timed && t.rand.IntN(3) == 0:
			ops = append(ops, t.timedOp())
		case n < 130:
			ops = append(ops, "put "+t.key()+" "+strings.Repeat(t.key(), t.rand.IntN(8)))
		case n < 180:
			ops = append(ops, "delete "+t.key())
		case n < 190:
			ops = append(ops, "list "+t.key())
		case n < 192:
			ops = append(ops, "retire")
			t.scopes++
		default:
			ops = append(ops, t.reading())
		}
	}
	if t.rand.IntN(3) > 0 {
		ops = append(ops, "keep")
	}
	id := fmt.Sprintf("%0*d", 1+t.rand.IntN(24), len(t.sent))
	if t.rand.IntN(3) == 0 { // a UUID, unless it has capitals
		id = fmt.Sprintf([]string{"%08x", "%08X"}[t.rand.IntN(2)]+"-d9cb-469f-a165-70867728950e", len(t.sent))
	}
	t.sent = append(t.sent, state.Command{Scope: t.scope(), ID: id, Body: []byte(strings.Join(ops, ";"))})
	if t.timed && t.rand.IntN(3) > 0 {
		t.sent[len(t.sent)-1].Expires = t.loop.Wall() + t.rand.Int64N(20_000)
	}
	return t.sent[len(t.sent)-1]
}

func (t *trial) same(what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func (t *trial) write() {
	var b state.Batch
	if t.rand.IntN(20) > 0 {
		b.Stamp = t.loop.Wall() - t.rand.Int64N(50)
		for range t.rand.IntN(5) {
			b.Commands = append(b.Commands, t.command())
		}
	}
	for _, c := range b.Commands {
		if t.rand.IntN(2) == 0 {
			t.leader.state.Prefetch(c)
		}
	}
	want := t.model.apply(b)
	if b.Stamp != 0 {
		var got []state.Outcome
		b, got = t.leader.propose(b)
		for i, c := range b.Commands {
			if got[i].Status == state.Overloaded && t.model.retired[c.Scope] && want[i].Quote != 0 {
				continue // the quotation has gone with its scope
			}
			t.same("a new entry", got[i], t.model.complete(c.Scope, want[i]))
		}
		t.same("outcomes", len(got), len(want))
	}
	t.log, t.outcomes = append(t.log, b), append(t.outcomes, want)
	t.catchUp()
}

func (t *trial) catchUp() {
	for p := t.leader.state.LogIndex(); p < uint64(len(t.log)); p++ {
		got, err := t.leader.replay(t.log[p])
		t.same(fmt.Sprint("the replay of entry ", p+1), err, nil)
		t.same(fmt.Sprint("entry ", p+1), got, t.outcomes[p])
	}
}

func (t *trial) readHistory() {
	from, limit := uint64(t.rand.IntN(int(t.model.index)+3)), 1+t.rand.IntN(40)
	o := t.leader.history(from, limit)
	want := t.model.history
	for len(want) > 0 && want[0].Index < from {
		want = want[1:]
	}
	if o.Status == state.Trimmed {
		if len(want) == 0 || o.Index <= from {
			t.Fatalf("history from %d: trimmed to %d", from, o.Index)
		}
		for _, d := range want {
			if d.Index < o.Index && (t.retention == 0 || d.At > t.loop.Wall()-t.retention.Milliseconds()) {
				t.Fatalf("decision %d was trimmed before its time", d.Index)
			}
		}
		return
	}
	page, err := state.DecodePage(o.Answer)
	next := max(from, t.model.index+1)
	if len(want) >= limit {
		want, next = want[:limit], want[limit-1].Index+1
	}
	for i, d := range page.Decisions {
		if t.bulk && d.Expires != 0 && len(d.Body) == 0 && i < len(want) {
			page.Decisions[i].Body = want[i].Body // it may be abridged
		}
	}
	t.same("history", fmt.Sprint(page, err, o.Index), fmt.Sprint(state.Page{Decisions: want, Next: next}, nil, t.model.index))
}

// announce has most idle followers copy a root, and some busy ones start afresh.
func (t *trial) announce(root state.Root) {
	for _, n := range t.nodes {
		shelf := n.shelf
		if cancel := t.copying[shelf]; n == t.leader || t.rand.IntN(4) == 0 || cancel != nil && t.rand.IntN(10) > 0 {
			continue
		} else if cancel != nil {
			cancel()
		}
		t.copying[shelf] = shelf.Copy(root, t.leader.self, func(err error) {
			if delete(t.copying, shelf); err == nil {
				n.store(root)
			}
		})
	}
}

func (t *trial) elect(n *node) {
	if t.leader != nil && t.leader.state != nil {
		t.leader.state.Close()
	}
	if cancel := t.copying[n.shelf]; cancel != nil {
		cancel()
		delete(t.copying, n.shelf)
	}
	t.leader, n.made = n, t.announce
	n.lead()
	t.catchUp()
}

func (t *trial) run(steps int) {
	t.elect(t.nodes[0])
	for range steps {
		someone := t.nodes[t.rand.IntN(len(t.nodes))]
		if t.timed {
			t.fire()
		}
		switch n := t.rand.IntN(200); {
		case n < 110:
			t.write()
		case n < 135:
			scope, q := t.scope(), []byte(t.reading())
			t.same("query", t.leader.query(scope, q), t.model.query(scope, q))
		case n < 145:
			t.readHistory()
		case n < 194:
			t.sleep(time.Duration(t.rand.ExpFloat64() * 1e8))
			t.leader.state.Maintain(t.loop.Wall())
		case n < 197:
			if someone.restart(); someone == t.leader {
				t.elect(someone)
			}
		default:
			t.elect(someone)
		}
	}
}

func TestStateAgreesWithModelThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runTrial(t, seed)
		})
	}
}

func runTrial(t *testing.T, seed uint64) *trial { return runTrialOf(t, seed, false) }

func runTrialOf(t *testing.T, seed uint64, timed bool, more ...func(*world)) *trial {
	w := newWorld(t, seed, []int{3, 5, 1, 3}[seed%4], func(w *world) {
		w.scale = []int{64, 256, 1024}[w.rand.IntN(3)]
		w.cache = []int{0, 8 << 10, 1 << 20}[w.rand.IntN(3)]
		w.flaky = []float64{0, 0.02, 0.1}[w.rand.IntN(3)]
		w.retention = []time.Duration{0, 8 * time.Second}[w.rand.IntN(2)]
		for _, configure := range more {
			configure(w)
		}
	})
	tr := &trial{world: w, model: newModel(), copying: map[*lsm.Shelf]func(){}, timed: timed}
	if tr.run(1000); timed {
		tr.drain()
	}

	// Once all is quiet, every partition holds the same snapshot and no garbage,
	// and each is enough on its own.
	w.flaky, tr.leader.made = 0, nil
	for !tr.leader.trySettle() {
		tr.elect(tr.leader) // it has deleted so many tables that it claimed again
		tr.leader.made = nil
	}
	w.sleep(5 * time.Second)
	for _, n := range w.nodes {
		if n.restart(); n != tr.leader {
			if err := n.copy(tr.leader); err != nil {
				t.Fatal(err)
			}
		}
	}
	w.sleep(10 * time.Second)
	for _, n := range w.nodes {
		tr.same("partition", n.items(), tr.leader.items())
	}
	last := w.nodes[len(w.nodes)-1]
	for shard := range len(w.nodes) - 1 {
		w.hung[shard] = true
	}
	tr.elect(last)
	for scope := range tr.scopes + 6 {
		for _, q := range []string{"scan ", "scan k2", "scan k3", "listed "} {
			name := fmt.Sprint("sailing-", scope)
			tr.same("query", last.query(name, []byte(q)), tr.model.query(name, []byte(q)))
		}
	}
	return tr
}

func TestASeedReplays(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	a, b := runTrial(t, 1), runTrial(t, 1)
	a.same("store calls", a.leader.meter, b.leader.meter)
	a.same("partition", a.leader.items(), b.leader.items())
}
