package membership

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// file returns the machines of a cluster file. Those in capitals have a shard.
func file(hosts string) (specs []members.Spec) {
	for _, host := range strings.Split(hosts, "") {
		s := members.Spec{Host: host, Roles: members.Roles{Launchers: 1}}
		if host == strings.ToUpper(host) {
			s.Roles.Shards = 1
		}
		specs = append(specs, s)
	}
	return specs
}

func TestWhatAnEditOfTheFileDoes(t *testing.T) {
	for files, want := range map[string]string{
		"ABCDEFx BACDFEx":         "A0 B1 C2 D3 E4 F5 x",
		"ABCDEFx BCDEFx":          "A0 B1 C2 D3 E4 F5 x",
		"ABCDEFx GABCDEFx":        "A0 B1 C2 D3 E4 F5 x",
		"ABCDEFx ABGDEFx":         "A0 B1 G2 D3 E4 F5 x",
		"ABCDEFx ABGDEFx ABHDEFx": "A0 B1 H2 D3 E4 F5 x",
		"ABCDEFx ABGDEFx ABCDEFx": "A0 B1 C2 D3 E4 F5 x",
		"ABCDEFx GHIJKLy":         "G0 H1 I2 J3 K4 L5 x- y",
	} {
		versions := strings.Fields(files)
		var edits Edits
		for i, v := range versions[1:] {
			next, _ := Diff(file(versions[i]), file(v))
			edits = edits.Then(next)
		}
		var got []string
		for _, m := range edits.On(edits.On(members.First(file(versions[0]), nil))).Machines {
			got = append(got, m.Host+strings.Trim(fmt.Sprint(m.Servers[members.Store]), "[]")+map[bool]string{true: "-"}[m.Draining])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %v, want %s", files, got, want)
		}
	}
}

func TestAnEditOfItsRolesDoesNotBringADrainedMachineBack(t *testing.T) {
	l, edited := members.First(file("ABCDEx"), nil), file("ABCDEx")
	l.Drain("x", true)
	l.Remove("x")
	edited[5].Roles.Launchers++
	if edits, _ := Diff(file("ABCDEx"), edited); edits.On(l).Has("x") {
		t.Error("a file that was out of date has undone the drain")
	}
	if edits, _ := Diff(file("ABCDE"), edited); edits.On(l).Has("x") {
		t.Error("a file that came late has undone the drain")
	}
	if err := l.Admit(edited[5]); err != nil || !l.Has("x") {
		t.Errorf("it cannot join again: %v", err)
	}
}

// A world is a catalog, and the other machines as a seed sees them.
type world struct {
	state.Tx
	*Tender
	t      *testing.T
	scope  string
	values map[string][]byte

	agreed     bool
	up, silent []string
	meanwhile  func() // happens just after the seed has read the entries
}

func (w *world) Scope() string                 { return w.scope }
func (w *world) Version() int                  { return 1 }
func (w *world) Now() int64                    { return 0 }
func (w *world) Get(key string) ([]byte, bool) { v, ok := w.values[key]; return v, ok }
func (w *world) Put(key string, v []byte)      { w.values[key] = v }
func (w *world) Delete(key string)             { delete(w.values, key) }

func (w *world) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(w.values)) {
			if key >= from && !yield(key, w.values[key]) {
				return
			}
		}
	}
}

func (w *world) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	w.scope = r.Scope
	m := catalog.Machine{Carried: state.Program{{Name: "m", Oldest: 1, Newest: 1}}}
	if r.Verb == mail.Write {
		return state.Outcome{Status: state.Decided, Answer: m.Apply(w, r.Body)}, nil
	}
	answer := m.Query(w, r.Body)
	if f := w.meanwhile; f != nil && !strings.Contains(string(r.Body), "members") {
		w.meanwhile = nil
		f()
	}
	return state.Outcome{Status: state.Decided, Answer: answer}, nil
}

func (w *world) Offer(l members.List)                           { w.Store.Update(func(c *Cache) { c.List = l }) }
func (w *world) Redraw()                                        {}
func (w *world) Agreed(context.Context) bool                    { return w.agreed }
func (w *world) Answers(_ context.Context, host string) bool    { return slices.Contains(w.up, host) }
func (w *world) Silent(context.Context, time.Duration) []string { return w.silent }

func newWorld(t *testing.T, hosts string) *world {
	folder := golden.Must(datadir.Lock(t.TempDir()))
	t.Cleanup(folder.Unlock)
	w, specs := &world{t: t, values: map[string][]byte{}, agreed: true}, file(hosts)
	w.Tender = &Tender{
		Catalog: w.client(), Peers: w, HasWorkers: func(context.Context, string) bool { return false },
		CheckLastLogs: func(context.Context, []catalog.Entry, ...int) error { return nil },
		Store:         NewStore(folder, Cache{Self: specs[0], List: members.First(specs, nil), File: specs, Own: map[string]members.Word{members.MoveAfter: {Value: time.Minute, Source: members.FromFile}}}),
	}
	return w
}

func (w *world) client() *catalog.Client {
	return catalog.NewClient(w, catalog.Config{Cluster: "ours"})
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// step returns the catalog's list after one step of the seed.
func (w *world) step() members.List {
	w.t.Helper()
	w.check(w.Step(w.t.Context()))
	return golden.Must(w.client().Members(w.t.Context()))
}

// kill has a machine listed as dead, so that its drain does not linger.
func (w *world) kill(host string) {
	w.t.Helper()
	w.step() // the catalog gets its first list
	w.silent = []string{host}
	if m, _ := w.step().Machine(host); !m.Dead {
		w.t.Fatalf("%s is not dead", host)
	}
}

func (w *world) drain(host string, on bool) {
	golden.Must(w.client().ChangeMembers(w.t.Context(), func(l *members.List) error { return l.Drain(host, on) }))
}

// beginMove begins to move the catalog's last record.
func (w *world) beginMove(to int) *catalog.Client {
	c := w.client()
	w.check(c.BeginMove(w.t.Context(), catalog.Move{Entry: c.Own(), Node: 5, Shard: to}))
	return c
}

func TestTheFirstListIsThatOfMostSeeds(t *testing.T) {
	w := newWorld(t, "ABCDEF")
	w.agreed = false
	if err := w.Step(t.Context()); err == nil {
		t.Fatal("one seed's file has become the catalog's list")
	}
	w.agreed = true
	if first, second := w.step(), w.step(); first.Revision != 1 || second.Revision != 1 || len(first.Machines) != 6 {
		t.Errorf("the catalog has had %+v and %+v", first, second)
	}
}

func TestTheSeedsFollowTheCatalog(t *testing.T) {
	w := newWorld(t, "ABCDEF")
	w.step()
	c := w.beginMove(5)
	w.check(c.SwitchMove(t.Context(), c.Own()))
	w.step()
	l := golden.Must(Read(w.Store.folder.Path())).List
	if old, next := l.Machines[4], l.Machines[5]; l.IsSeed(old) || !l.IsSeed(next) || next.Runs().Keepers != 1 {
		t.Errorf("the folder does not have the new seed: %+v", l)
	}
}

func TestAMachineLeavesOnlyOnceItHasNoRecord(t *testing.T) {
	w := newWorld(t, "ABCDEF")
	w.kill("F")
	w.drain("F", true)
	var c *catalog.Client
	w.meanwhile = func() {
		w.drain("F", false)
		c = w.beginMove(5)
		w.drain("F", true)
	}
	for range 2 {
		if !w.step().Has("F") {
			t.Fatal("it has left with a record")
		}
	}
	w.check(c.CancelMove(t.Context(), c.Own()))
	if w.step().Has("F") {
		t.Error("it stays")
	}
}

// Bug TE3.
func TestAMachineThatMayHaveALastLogDoesNotLeave(t *testing.T) {
	w := newWorld(t, "ABCDEF")
	w.kill("F")
	w.drain("F", true)
	w.CheckLastLogs = func(context.Context, []catalog.Entry, ...int) error { return errors.New("it may") }
	if !w.step().Has("F") {
		t.Error("it has left")
	}
	w.CheckLastLogs = func(context.Context, []catalog.Entry, ...int) error { return nil }
	if w.step().Has("F") {
		t.Error("it stays")
	}
}

// Bugs TE2 and TI2.
func TestTrustInDisksGoesWithTheMachineWhoseFlagItWas(t *testing.T) {
	const trust, retention = members.TrustDisksAfter, members.LogRetention
	for _, inFile := range []time.Duration{0, time.Minute, time.Hour} {
		w := newWorld(t, "ABCDEF")
		w.silent = []string{"F"}
		w.step()
		flag := members.Word{Value: time.Hour, Source: members.FromFlag}
		golden.Must(w.client().ChangeMembers(t.Context(), func(l *members.List) error {
			err := l.Admit(members.Spec{Host: "F", Roles: members.Roles{Shards: 1, Launchers: 1, Keepers: 1}})
			l.Hear("B", map[string]members.Word{trust: {Value: inFile, Source: members.FromFile}, retention: {Value: time.Second, Source: members.FromFile}})
			l.Hear("F", map[string]members.Word{trust: flag, retention: flag})
			return err
		}))
		if w.step().Settings[trust].Value != time.Hour {
			t.Error("it has gone before its machine")
		}
		w.drain("F", true)
		if s := w.step().Settings; s[trust].Value != inFile || s[retention].Value != time.Hour {
			t.Errorf("the machine has left %+v behind", s)
		}
	}
}

func TestAShardGoesToAnotherHostOnlyOnceThatRunsIt(t *testing.T) {
	w := newWorld(t, "ABCDEF")
	w.step()
	edit := func() { w.Store.Update(func(c *Cache) { c.Edits, _ = Diff(file("ABCDEF"), file("ABCDEG")) }) }
	edit()
	if w.up = []string{"F", "G"}; !w.step().Has("F") {
		t.Fatal("a running machine has lost its shard")
	}
	edit()
	if w.up = nil; !w.step().Has("F") {
		t.Fatal("a machine that does not run has a shard")
	}
	if w.up = []string{"G"}; w.step().Shards()[5].Host != "G" || len(w.Store.Get().Edits) > 0 {
		t.Errorf("the edit has not been made: %+v", w.Store.Get())
	}
}

func TestADamagedCacheIsNoticed(t *testing.T) {
	dir := t.TempDir()
	for _, text := range []string{"", `{"list":`, `{"list":{"machines":[{"servers":{"store":[3]}}]}}`} {
		os.WriteFile(filepath.Join(dir, datadir.MachinesFile), []byte(text), 0o600)
		if _, err := Read(dir); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestFormatOfTheCache(t *testing.T) {
	spec := members.Spec{Host: "db1", Zone: "north", Roles: members.Roles{Shards: 1, Mailboxes: 2, Launchers: 3, Keepers: 4, Gateways: 5}, Exact: true}
	g := golden.Open(t, "cache")
	words := map[string]members.Word{"a": {Value: time.Hour, Source: members.FromContact}, "b": {Source: members.FromFile}, "c": {Source: members.FromFlag, Vote: true}}
	settings := members.Settings{members.MoveAfter: {Value: time.Hour, Words: words}}
	golden.JSON[Cache]().Pin(g, "one with the cluster's settings", Cache{Own: words, List: members.List{Settings: settings, NodesPerWorker: new(20)}})
	retention := members.Setting{Value: time.Hour, RaisedBy: "a", Next: time.Second, Words: map[string]members.Word{"b": {Value: time.Second, Source: members.FromFile, Vote: true, Informed: true}}}
	golden.JSON[Cache]().Pin(g, "one with a retention that may change", Cache{List: members.List{Settings: members.Settings{members.LogRetention: retention}}})
	golden.JSON[Cache]().Pin(g, "one with edits that may come late", Cache{Edits: Edits{{Drop: "w1", By: "a"}}, List: members.List{
		Machines: []members.Machine{{DroppedBy: "b"}}, Settings: members.Settings{members.MoveAfter: {Missed: map[string][]time.Duration{"a": {time.Hour}}}},
	}})
	golden.JSON[Cache]().Pin(g, "one with forgotten machines", Cache{List: members.List{Forgotten: map[members.Kind]int{members.Mailbox: 3}}})
	whole := Cache{
		Self: spec, File: []members.Spec{spec}, Settings: map[string][]string{"tls": {"true"}}, Contact: "db2:8081",
		Edits: Edits{{Rename: Rename{"db1", "db9"}}, {Set: spec}, {Drop: "w1"}},
		List: members.List{
			Cluster: "cluster", Revision: 7, Alone: true, Issued: map[members.Kind]int{members.Store: 2}, Draining: []int{1}, Silent: []int{0},
			Machines: []members.Machine{{Spec: spec, Servers: map[members.Kind][]int{members.Store: {1}}, Dead: true, Draining: true, Gone: true}},
			Catalog:  group.Placement{{Node: 1, Shard: 1, Born: 3}},
		},
	}
	golden.JSON[Cache]().Reads(g, datadir.MachinesFile, whole) // one of its edits has "stayed", which nothing reads
	golden.JSON[Cache]().Pin(g, "one with edits of each kind", whole)
	golden.JSON[Cache]().Pin(g, "one that has named itself", Cache{NamedAfter: "db6"})
}
