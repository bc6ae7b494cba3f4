package streams

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// exposed is the machine, but answers an empty query with all of its rows.
type exposed struct{ Machine }

func (m exposed) Query(tx state.Tx, query []byte) []byte {
	if len(query) > 0 {
		return m.Machine.Query(tx, query)
	}
	var rows golden.Table
	for key, value := range tx.Scan("") {
		rows.Add("stored", []byte(key), value)
	}
	return rows.Bytes()
}

type testGroup struct {
	*solo.Group
	commands int
}

func newGroup(t testing.TB) *testGroup { return newGroupAt(t, Version) }

func newGroupAt(t testing.TB, version uint32) *testGroup {
	release, _ := state.Describe(exposed{})
	return &testGroup{Group: solo.New(solo.Config{
		Release: release, Version: version, Now: 1_800_000_000_000,
		Panicked: func(p *state.Panic) { t.Errorf("%v\n%s", p, p.Stack) }, Stuck: func(err error) { t.Error(err) },
	})}
}

func (g *testGroup) apply(command []byte) state.Outcome {
	g.commands++
	return g.Write(state.Command{Scope: Scope, ID: fmt.Sprint(g.commands), Body: command})
}

func formatOf[T any](fields func(*T, *coder)) golden.Format[T] {
	return golden.Format[T]{
		Encode: func(v T) []byte { return encode(nil, &v, fields) },
		Decode: func(data []byte) (T, error) { return decode(data, fields) },
	}
}

var (
	source  = Segment{Group: 3, ID: 2 * MaxOps, From: Offset{3, 2}, To: Offset{7, 4}}
	lineage = Origin{Source: "a", Token: 77, At: Offset{6, 4}, Sub: 1, Segments: []Segment{source}}
)

// pinnedOps takes two streams through every verb. A second passes before each.
var pinnedOps = []Op{
	{Verb: Create, Path: "a", ContentType: "text/plain", Data: []byte("one"), Expiry: Expiry{Sliding, 60_000}},
	{Verb: Append, Path: "a", ContentType: "Text/Plain", Data: []byte("two!"), Seq: "s1", Producer: Producer{"p", 5, 0}, Key: "k", HasAt: true, At: Offset{3, 2}},
	{Verb: Append, Path: "a", ContentType: "text/plain", Data: []byte("late"), Producer: Producer{"p", 5, 9}},
	{Verb: Append, Path: "a", ContentType: "text/plain", Data: []byte("two!"), Key: "k"},
	{Verb: Stage, Upload: Upload{Token: 41}, Data: []byte("up")},
	{Verb: Stage, Upload: Upload{41, 1}, Data: []byte("load")},
	{Verb: Append, Path: "a", ContentType: "text/plain", Upload: Upload{41, 2}, Producer: Producer{"p", 5, 1}, Close: true},
	{Verb: Trim, Path: "a", ID: source.ID, At: source.From},
	{Verb: Renew, Path: "a"},
	{Verb: Claim, Path: "b", Origin: Origin{Source: "a", Token: 77}},
	{Verb: Pin, Path: "a", ID: source.ID, At: source.To, Origin: Origin{Token: 77}},
	{Verb: Create, Path: "b", ContentType: "text/plain", Data: []byte("own"), Expiry: Expiry{Fixed, 1_900_000_000_000}, At: source.To, First: source.From, Origin: lineage},
	{Verb: Expire, Path: "a"},
	{Verb: Delete, Path: "a"},
	{Verb: Delete, Path: "b"},
	{Verb: Unpin, Path: "a", Origin: Origin{Token: 77}},
	{Verb: Settle, Origin: Origin{Token: 77}},
	{Verb: Discard, Upload: Upload{Token: 42}},
	{Verb: Create, Path: "a", Data: []byte("again")},
	{Verb: Pin, Path: "a", ID: 20 * MaxOps, Origin: Origin{Token: 78}},
	{Verb: Claim, Path: "b", Origin: Origin{Source: "a", Token: 78}},
	{Verb: Create, Path: "b", Origin: Origin{Source: "a", Token: 78, SourceID: 20 * MaxOps}},
	{Verb: Doubt, Path: "a"},
	{Verb: Vouch, Path: "a"},
}

// laterOps go on from those under version 2.
var laterOps = []Op{
	{Verb: Create, Path: "c", ContentType: "text/plain", Data: []byte("one"), Expiry: Expiry{Sliding, 60_000}},
	{Verb: Append, Path: "c", ContentType: "text/plain", Data: []byte("two"), Producer: Producer{"p", 1, 0}, Key: "k"},
	{Verb: Append, Path: "c", Close: true},
	{Verb: Append, Path: "c", ContentType: "text/plain", Data: []byte("two"), Producer: Producer{"p", 2, 0}, Key: "k"},
	{Verb: Append, Path: "c", Close: true, HasAt: true, At: Offset{3, 2}, Life: 7},
	{Verb: Expire, Path: "c", Due: 1_800_000_028_000},
	{Verb: Pause, Origin: Origin{Token: 90}},
	{Verb: Pin, Path: "c", Origin: Origin{Token: 79}},
	{Verb: Resume, Origin: Origin{Token: 90}},
	{Verb: Claim, Path: "d", Origin: Origin{Source: "a", Token: 80}},
	{Verb: Pin, Path: "a", Origin: Origin{Token: 80}},
	{Verb: Create, Path: "d", Origin: Origin{Source: "a", Token: 80, SourceID: 20 * MaxOps, AtFirst: true, Ancestors: []Ancestor{{4, 5}}}},
	{Verb: Delete, Path: "d", Key: "k"},
	{Verb: Unpin, Path: "a", Origin: Origin{Token: 80}},
	{Verb: Settle, Origin: Origin{Token: 80}},
	{Verb: Trim, Path: "a", At: Offset{5, 38}},
	{Verb: Keep},
	{Verb: Delete, Path: "a"},
	{Verb: Remind},
	{Verb: Free},
	{Verb: Free},
	{Verb: Delete, Path: "c"},
	{Verb: Trace, Trail: Trail{7, []Link{{1, 10}, {2, 20}}}},
	{Verb: Trace, Trail: Trail{7, []Link{{2, 21}}}},
	{Verb: Create, Path: "e", Key: "k"},
	{Verb: Delete, Path: "e"},
	{Verb: Create, Path: "e", Key: "k"},
}

// latestOps go on from those under version 3.
var latestOps = []Op{
	{Verb: Create, Path: "f", ContentType: "text/plain", Data: []byte("one"), Expiry: Expiry{Sliding, 60_000}},
	{Verb: Claim, Path: "g", Origin: Origin{Source: "f", Token: 81}},
	{Verb: Create, Path: "g", At: source.To, Expiry: Expiry{Sliding, 60_000}, Origin: Origin{Source: "f", Token: 81, Ancestors: []Ancestor{{4, 3}, {5, 3}, {6, 7}}}},
	{Verb: Append, Path: "g", Close: true, HasAt: true, At: source.To, Life: 9, Kin: kinOf(6, "h")},
	{Verb: Beat},
	{Verb: Expire, Path: "f"},
	{Verb: Delete, Path: "f"},
	{Verb: Delete, Path: "g"},
}

func (g *testGroup) ask(q Query) Answer {
	return golden.Must(DecodeAnswer(g.Read(Scope, q.Encode()).Answer))
}

// complete adds to an op what its sender would have read first.
func (g *testGroup) complete(op Op) Op {
	switch op.Verb {
	case Pin, Trim:
		op.ID = g.ask(Query{Kind: Stat, Path: op.Path}).Head.ID
	case Free, Keep:
		if len(g.ask(Query{Kind: DueRemains}).Remains) == 0 {
			g.Advance(backupSpread * time.Millisecond)
		}
		op.Remains = g.ask(Query{Kind: DueRemains}).Remains[0]
	}
	return op
}

var pinnedQueries = []Query{
	{Kind: Stat, Path: "a"},
	{Kind: Read, Path: "b", HasFrom: true, From: source.From, One: true},
	{Kind: Fetch, Segment: source, From: source.From, Within: true},
	{Kind: List, After: "a", Limit: 9},
	{Kind: Lapses},
	{Kind: Doubts},
	{Kind: Heirs, Path: "a", Segment: source},
	{Kind: Read, Path: "b", HasFrom: true, From: source.From, Life: 5},
	{Kind: DueRemains},
	{Kind: Inherited, Segment: Segment{Group: 3}, Remains: []Remains{{source.ID, 6, 7}}},
	{Kind: Chores},
	{Kind: Peek, Path: "a", From: Offset{Position: 4}, Limit: 3},
	{Kind: Fetch, Segment: source, From: Offset{5, 4}, Text: true},
	{Kind: Read, Path: "g", HasFrom: true, From: source.From, Life: 5, Kin: 6},
	{Kind: Unheard},
	{Kind: Fetch, Cut: betweenBytes},
	{Kind: Fetch, Segment: source, From: Offset{5, 4}, Cut: betweenMessages},
}

// The log has a digest of what each command answered and wrote. So what the machine does
// is as much a format as its bytes are, and can change only under a new version.
func TestFormatOfTheStreams(t *testing.T) {
	g := golden.Open(t, "streams")
	names := golden.Table{{Name, Scope, strings.Join(GroupNames(), " "), Offset{12, 345}.String()}}
	for _, path := range []string{"a", "b", "orders/1", "orders/2", "orders/3", "é"} {
		names.Add("the group of", path, GroupOf(path))
	}
	g.Pin("names", names.Bytes())

	group := newGroupAt(t, 1)
	pin := func(name string, op Op) {
		formatOf((*Op).fields).Pin(g, name, op)
		group.Advance(time.Second)
		var effect golden.Table
		effect.Add("answer", group.apply(op.AppendTo(nil)).Answer)
		g.Pin(name+": what it does", append(effect.Bytes(), group.Read(Scope, nil).Answer...))
	}
	for i, op := range pinnedOps {
		pin(fmt.Sprintf("op %d", i+1), op)
	}
	group.Raise(2)
	for i, op := range laterOps {
		pin(fmt.Sprintf("version 2, op %d", i+1), group.complete(op))
	}
	group.Raise(3)
	for i, op := range latestOps {
		pin(fmt.Sprintf("version 3, op %d", i+1), op)
	}
	group.Raise(4)
	for i, op := range []Op{latestOps[0], {Verb: Beat}, {Verb: Greet}, {Verb: Beat}, {Verb: Beat}, {Verb: Greet}, {Verb: Delete, Path: "f"}} {
		pin(fmt.Sprintf("version 4, op %d", i+1), op)
	}
	g.Pin("an inherited offset", []byte(Place{Offset{12, 345}, 6, kinOf(7, "a")}.String()))
	for i, q := range pinnedQueries {
		formatOf((*Query).fields).Pin(g, fmt.Sprintf("query %d", i+1), q)
	}
	for v := Done; v <= Ended; v++ {
		formatOf((*Result).fields).Pin(g, fmt.Sprintf("verdict %d", v), Result{Verdict: v})
	}
	formatOf((*Result).fields).Pin(g, "a result", Result{Gap, 2, "a/b", Offset{3, 4}, Offset{5, 6}, true, 7, 8, []Segment{source}, true, 0, nil, 0})
	formatOf((*Result).fields).Pin(g, "a result with a life", Result{Verdict: Done, Life: 9, Ancestors: []Ancestor{{10, 11}}})
	head := Head{1, "a/b", Offset{2, 3}, Offset{4, 5}, true, Expiry{Fixed, -6}, 7, "s", true, Offset{8, 9}, 10, true, 0, false, nil, false, 0}
	formatOf((*Answer).fields).Pin(g, "an answer", Answer{Done, head, true, Offset{11, 12}, Offset{13, 14}, []byte("data"), source, true, []Entry{{"p", head, 15}}, "q", nil})
	head.Life, head.Unshared = 16, true
	formatOf((*Answer).fields).Pin(g, "an answer with a life", Answer{Verdict: Done, Head: head, Entries: []Entry{{"p", head, 15}}, Remains: []Remains{{17, 18, 19}}})
	head.Inherited, head.Watched, head.Outages = []Stretch{{20, 21}}, true, 22
	formatOf((*Answer).fields).Pin(g, "an answer with kin and outages", Answer{Verdict: Done, Head: head})
	formatOf((*Result).fields).Pin(g, "a result with kin", Result{Verdict: Done, Kin: 23})
	formatOf((*watch).fields).Pin(g, "a watch", watch{24, 25, 26})
	formatOf((*greeting).fields).Pin(g, "a greeting", greeting{27, true})
}

// Whatever it is sent, the machine does not panic, and what it has read is written back the same.
func FuzzCommandsAndQueries(f *testing.F) {
	var all []byte
	for i, op := range pinnedOps {
		all = op.AppendTo(all)
		f.Add(uint8(i), op.AppendTo(nil), pinnedQueries[i%len(pinnedQueries)].Encode())
		f.Add(uint8(0), all, pinnedQueries[i%len(pinnedQueries)].Encode())
	}
	f.Fuzz(func(t *testing.T, prepared uint8, command, query []byte) {
		DecodeResults(command)
		DecodeAnswer(query)
		group := newGroup(t)
		for _, op := range pinnedOps[:int(prepared)%len(pinnedOps)] {
			group.Advance(time.Second)
			group.apply(op.AppendTo(nil))
		}
		before := group.Read(Scope, nil).Answer
		o := group.apply(command[:min(len(command), state.MaxBody)])
		ops, err := DecodeOps(command)
		if err != nil && !bytes.Equal(before, group.Read(Scope, nil).Answer) {
			t.Error("a command that cannot be read has changed the state")
		}
		if results, _ := DecodeResults(o.Answer); err == nil && len(results) != len(ops) {
			t.Errorf("%d ops have %d results", len(ops), len(results))
		}
		var lent []Op
		if wrong := EachOp(command, o.Answer, func(op *Op, _ *Result) { lent = append(lent, *op) }); (wrong == nil) != (err == nil) || err == nil && !reflect.DeepEqual(lent, ops) {
			t.Errorf("the ops %+v are lent as %+v, %v", ops, lent, wrong)
		}
		for _, op := range ops {
			once := op.AppendTo(nil)
			if again, err := DecodeOps(once); err != nil || !bytes.Equal(again[0].AppendTo(nil), once) {
				t.Errorf("%+v is read back as %+v, %v", op, again, err)
			}
		}
		if _, err := DecodeAnswer(group.Read(Scope, query).Answer); err != nil && len(query) > 0 {
			t.Error(err)
		}
	})
}

func FuzzOffsets(f *testing.F) {
	f.Add(Offset{12, 1<<53 - 1}.String())
	f.Add(Place{Offset{12, 345}, 6, kinOf(7, "a")}.String())
	f.Add("+000000000000001_0000000000000001")
	f.Fuzz(func(t *testing.T, text string) {
		if o, err := ParseOffset(text); err == nil && o.String() != text {
			t.Errorf("%q is read as %v", text, o)
		}
	})
}

func TestPathsSpreadEvenlyOverTheGroups(t *testing.T) {
	var counts [Groups]int
	for i := range 1000 * Groups {
		counts[GroupOf(fmt.Sprint("orders/", i))]++
	}
	for _, n := range counts {
		if n < 900 || n > 1100 {
			t.Fatalf("the groups have %v", counts)
		}
	}
}

func TestALateForkIsNotMade(t *testing.T) {
	group := newGroup(t)
	verdict := func(op Op) Verdict {
		return golden.Must(DecodeResults(group.apply(op.AppendTo(nil)).Answer))[0].Verdict
	}
	if v := verdict(Op{Verb: Claim, Path: "b", Origin: lineage}); v != Claimed {
		t.Fatalf("the claim got verdict %d", v)
	}
	group.Advance(claimLasts * time.Millisecond)
	lapsed := golden.Must(DecodeAnswer(group.Read(Scope, Query{Kind: Lapses}.Encode()).Answer)).Entries
	if !reflect.DeepEqual(lapsed, []Entry{{Path: "a", Token: 77}}) {
		t.Errorf("lapsed: %+v", lapsed)
	}
	if v := verdict(Op{Verb: Create, Path: "b", Origin: lineage}); v != Lapsed {
		t.Errorf("a fork whose source may have been unpinned got verdict %d", v)
	}
}

func TestAForkThatIsBeingMadeIsAnHeir(t *testing.T) {
	group := newGroup(t)
	heirs := func() Verdict {
		return golden.Must(DecodeAnswer(group.Read(Scope, Query{Kind: Heirs, Path: "a", Segment: source}.Encode()).Answer)).Verdict
	}
	if v := heirs(); v != Missing {
		t.Errorf("an empty group answers %d", v)
	}
	if group.apply((&Op{Verb: Claim, Path: "b", Origin: lineage}).AppendTo(nil)); heirs() != Done {
		t.Error("a claim does not keep its source")
	}
}
