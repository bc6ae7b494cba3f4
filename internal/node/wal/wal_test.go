package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

const partition = "g.0/1"

// A disk holds writes until the test lands them, in any order, any number of times.
type disk struct {
	store.Shards
	items  map[string][]byte
	flight []*write
}

type write struct {
	store.Batch
	done func(error) // nil once answered
}

func (d *disk) Write(_ int, _ store.Claim, b store.Batch, done func(error)) {
	d.flight = append(d.flight, &write{b, done})
}

func (d *disk) land(w *write) {
	for _, it := range w.Puts {
		d.items[string(it.Key)] = it.Value
	}
	for _, key := range w.Deletes {
		delete(d.items, string(key))
	}
}

func (d *disk) list() (items []store.Item) {
	for _, key := range slices.Sorted(maps.Keys(d.items)) {
		items = append(items, store.Item{Key: []byte(key), Value: d.items[key]})
	}
	return items
}

// A rig is one incarnation on a disk.
type rig struct {
	*Log
	disk *disk
	loop *loop.Loop
}

func newRig(t testing.TB, d *disk, incarnation store.Incarnation) *rig {
	r, err := Assemble(partition, d.list())
	if err != nil {
		t.Fatal(err)
	}
	d.flight = nil // fenced
	l := loop.New(1)
	a := &record.Access{
		Loop: l, Shards: d, Group: group.Group{Name: "g", Shards: []int{0}}, Self: 1,
		Claim: store.Claim{Partition: partition, Boot: 1, Incarnation: incarnation}, Meter: new(mail.Meter),
	}
	return &rig{Open(a, r, func() {}), d, l}
}

func (r *rig) turn(f func()) { r.loop.Turn(r.loop.Now()+time.Millisecond, 0, f) }

func (r *rig) state() string {
	head := r.Head()
	return fmt.Sprint(head, r.entries[head.Root.LogIndex-r.start:])
}

// Whatever lands, in whatever order, recovery yields a state that the log really
// had, and none older than what was reported as stored.
func TestRecoveryAtEveryStep(t *testing.T) { recoverAtEveryStep(t, MaxTail) }

// Bug A48. The same holds if a value has room for only two entries.
func TestRecoveryAtEveryStepOfALogInParts(t *testing.T) { recoverAtEveryStep(t, 25) }

func recoverAtEveryStep(t *testing.T, room int) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		d := &disk{items: map[string][]byte{}}
		incarnation := store.Incarnation(1)
		r := newRig(t, d, incarnation)
		had := map[string]Version{r.state(): 0}
		for step := range 400 {
			if rng.IntN(100) == 0 {
				incarnation++
				r = newRig(t, d, incarnation)
				had = map[string]Version{r.state(): 0}
			}
			r.room = room
			r.turn(func() { r.act(rng, step) })
			had[r.state()] = r.Version()

			got, err := Assemble(partition, d.list())
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
			version, ok := had[fmt.Sprint(got.Head, got.Entries)]
			if stored, _ := r.Stored(); !ok || version < stored {
				t.Fatalf("seed %d, step %d: recovered version %d (known: %v), after %d was stored", seed, step, version, ok, stored)
			}
		}
	}
}

func (r *rig) act(rng *rand.Rand, step int) {
	head := r.Head()
	entry := Entry{Term: head.Term, Data: fmt.Append(nil, step)}
	within := head.Root.LogIndex + rng.Uint64N(head.Last-head.Root.LogIndex+1)
	switch n := rng.IntN(40); {
	case n < 10:
		r.Append(head.Last+1, entry)
	case n < 12: // a new leader overwrites a suffix
		r.SetVote(head.Term+1, 2)
		r.Append(within+1, Entry{Term: head.Term + 1, Data: entry.Data})
	case n < 14 && within > 0:
		r.SetRoot(state.Root{LogIndex: within, Term: r.Term(within), Manifest: state.TableID{Maker: uint64(step)}})
		r.Forget(within - rng.Uint64N(2))
	case n < 15: // a rejoin may go back to an older snapshot
		r.Reset(state.Root{LogIndex: 1 + rng.Uint64N(head.Last+5), Term: head.Term}, []Entry{entry})
	case n < 16 && r.room < MaxTail:
		r.Rewrite()
	case len(r.disk.flight) > 0:
		i := rng.IntN(len(r.disk.flight))
		w := r.disk.flight[i]
		var err error
		if rng.IntN(8) > 0 {
			r.disk.land(w)
		} else {
			err = errors.New("not yet")
		}
		if err == nil && rng.IntN(20) == 0 {
			err = errors.New("reply lost")
		}
		if done := w.done; done != nil {
			w.done = nil
			done(err)
		}
		if rng.IntN(4) > 0 { // otherwise it lands again later
			r.disk.flight = slices.Delete(r.disk.flight, i, i+1)
		}
	}
}

func (r *rig) settle() {
	for len(r.disk.flight) > 0 {
		w := r.disk.flight[0]
		r.disk.flight = r.disk.flight[1:]
		r.turn(func() { r.disk.land(w); w.done(nil) })
	}
}

func filled(t testing.TB, entries uint64) *rig {
	r := newRig(t, &disk{items: map[string][]byte{}}, 1)
	for logIndex := range entries {
		r.turn(func() { r.Append(logIndex+1, Entry{Term: 1, Data: []byte("entry")}) })
		r.settle()
	}
	return r
}

func TestSlowCallHoldsUpNothing(t *testing.T) {
	r := filled(t, 0)
	r.turn(func() { r.Append(1, Entry{Term: 1, Data: []byte("slow")}) })
	r.turn(func() { r.Append(2, Entry{Term: 1, Data: []byte("fast")}) })
	r.disk.flight = r.disk.flight[1:] // the first never lands
	r.settle()
	if stored, head := r.Stored(); stored != r.Version() || head.Last != 2 {
		t.Fatalf("stored version %d of %d, up to position %d", stored, r.Version(), head.Last)
	}
}

func TestCallsInFlightAreBounded(t *testing.T) {
	r := filled(t, 0)
	for logIndex := range uint64(1000) {
		r.turn(func() { r.Append(logIndex+1, Entry{Term: 1}) })
	}
	if n := len(r.disk.flight); n != maxCalls {
		t.Fatalf("%d calls in flight, want %d", n, maxCalls)
	}
}

func TestSnapshotTrimsValues(t *testing.T) {
	r := filled(t, 500)
	r.turn(func() { r.SetRoot(state.Root{LogIndex: 498, Term: 1}) })
	r.settle()
	if n := len(r.disk.items); n != 3 {
		t.Fatalf("%d values left, want two entries and the root's", n)
	}
}

func TestElectionsDoNotPileUpValues(t *testing.T) {
	r := filled(t, 3)
	for term := range uint64(maxValues) {
		r.turn(func() { r.SetVote(term+2, 1) })
		r.settle()
	}
	if n := len(r.disk.items); n > 10 || newRig(t, r.disk, 2).state() != r.state() {
		t.Fatalf("%d values are left, or they do not read back", n)
	}
}

func TestDamageIsRefused(t *testing.T) {
	items := filled(t, 5).disk.list()
	for i, it := range items {
		flipped := slices.Clone(items)
		flipped[i].Value = slices.Clone(it.Value)
		flipped[i].Value[len(it.Value)/2] ^= 1
		if _, err := Assemble(partition, flipped); !errors.Is(err, codec.ErrDamaged) {
			t.Errorf("a bit flipped in value %d: %v", i, err)
		}
		if i < len(items)-1 {
			if _, err := Assemble(partition, slices.Delete(slices.Clone(items), i, i+1)); !errors.Is(err, codec.ErrDamaged) {
				t.Errorf("value %d missing: %v", i, err)
			}
		}
	}
	if _, err := Assemble("g/2", items); !errors.Is(err, codec.ErrDamaged) {
		t.Errorf("another node's values: %v", err)
	}
}

// A vote that was cast between two losses must not be confirmed after the second.
func TestOnlyAPrefixFromTheSameEpochIsMended(t *testing.T) {
	for name, c := range map[string]struct {
		since  func(*Log) // what happened after the old disk's moment
		mended bool
	}{
		"more entries": {func(*Log) {}, true},
		"a snapshot":   {func(l *Log) { l.SetRoot(state.Root{LogIndex: 2, Term: 1}); l.Forget(2) }, true},
		"a rejoin":     {func(l *Log) { l.Join(8, 2) }, false},
		"an era":       {func(l *Log) { l.SetEra(5) }, false},
		"a cut":        {func(l *Log) { l.Append(2, Entry{Term: 2}) }, false},
		"entries forgotten": {func(l *Log) {
			l.Append(3, Entry{Term: 2})
			l.SetRoot(state.Root{LogIndex: 3, Term: 2})
			l.Forget(3)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := &disk{items: map[string][]byte{}}
			r := newRig(t, d, 1)
			r.turn(func() {
				r.Join(7, 1)
				r.Append(1, Entry{Term: 1, Data: []byte("a")})
				r.Append(2, Entry{Term: 1, Data: []byte("b")})
			})
			r.settle()
			old := maps.Clone(d.items)
			r.turn(func() {
				r.SetVote(2, 1)
				c.since(r.Log)
				r.Append(r.Head().Last+1, Entry{Term: 2, Data: []byte("c")})
			})
			r.settle()
			mark := r.Mark(Mark{})

			d.items = old
			next := newRig(t, d, 2)
			next.turn(func() {
				if !next.Lacks(mark) || next.Mend(mark.WithoutLog()) || next.Mend(mark) != c.mended {
					t.Fatal("it is misjudged")
				}
			})
			next.settle()
			stored := newRig(t, d, 3)
			if h := stored.Head(); c.mended && (h.HardState != HardState{Term: 2, Joined: 7} || h.Root.LogIndex != 0 || h.Last != 3 || string(stored.Entry(3).Data) != "c") {
				t.Errorf("it is mended to %+v", h)
			}
		})
	}
}

// Every accepted loss leaves that in place of an epoch, so it does not show that two logs are of one life.
func TestAProvisionedRecordIsNotMended(t *testing.T) {
	before, after := filled(t, 3), filled(t, 0)
	for _, r := range []*rig{before, after} {
		r.turn(func() { r.Join(Provisioned, 9) })
		r.settle()
	}
	after.turn(func() {
		if after.Mend(before.Mark(Mark{})) {
			t.Error("a log that was given up is back")
		}
	})
}

func TestEachAbandonmentStartsANewEpoch(t *testing.T) {
	r := filled(t, 1)
	seen := []Epoch{r.Head().Epoch(1)}
	for term := range uint64(3) {
		r.turn(r.Abandon)
		epoch := r.Head().Epoch(1)
		if slices.Contains(seen, epoch) {
			t.Fatalf("epoch %d comes again, after %d", epoch, seen)
		}
		seen = append(seen, epoch)
		r.turn(func() { r.Join(epoch, term+2) })
		r.settle()
	}
}

// restarting is a disk whose pages hold one item, and whose shard restarts after
// the first page.
type restarting struct {
	*disk
	pages int
}

func (d *restarting) Read(_ int, q store.Query, done func(store.Page, error)) {
	q.MaxBytes = 1
	page := memstore.Items(d.list()).Page(q)
	page.Boot = store.Boot(1 + min(d.pages, 1))
	d.pages++
	done(page, nil)
}

// A rollback lets one key name two values, so pages from before a restart and
// after it could add up to a log that never was.
func TestLoadDoesNotSpanARestart(t *testing.T) {
	r := filled(t, 5)
	access := *r.access
	access.Shards = &restarting{disk: r.disk}
	var got error
	Load(&access, 1, func(_ Record, err error) { got = err })
	if !errors.Is(got, errRestarted) {
		t.Fatalf("the load ended with %v", got)
	}
}

// The fuzzer's bytes are sealed, so that it gets past the checksum.
func FuzzValue(f *testing.F) {
	items := filled(f, 3).disk.list()
	last := &items[len(items)-1]
	f.Add(last.Value[:len(last.Value)-5])
	f.Fuzz(func(t *testing.T, body []byte) {
		last.Value = codec.Seal(slices.Clip(body), version, sealName(partition, last.Key))
		r, err := Assemble(partition, items)
		if err != nil {
			return
		}
		if head, err := DecodeHead(partition, *last); err != nil || !reflect.DeepEqual(head, r.Head) {
			t.Fatalf("heads differ: %v and %v (%v)", head, r.Head, err)
		}
		if uint64(len(r.Entries)) != r.Last-r.Root.LogIndex {
			t.Fatalf("%d entries in (%d, %d]", len(r.Entries), r.Root.LogIndex, r.Last)
		}
	})
}

// Memory reaches back behind the snapshot, and the old disk's snapshot is older still. Between them
// they may have more entries than one write takes, and a peer that rejoins must store them in one.
func TestAMendedLogFitsOneWrite(t *testing.T) {
	const size = store.MaxBatch / 32
	for _, c := range []struct {
		kept, lost int
		mended     bool
	}{{8, 8, true}, {1, 40, false}, {15, 20, false}} {
		d := &disk{items: map[string][]byte{}}
		r := newRig(t, d, 1)
		grow := func(entries int) {
			for range entries {
				r.turn(func() { r.Append(r.Head().Last+1, Entry{Term: 1, Data: make([]byte, size)}) })
				r.settle()
			}
		}
		r.turn(func() { r.Join(7, 1) })
		grow(c.kept)
		old := maps.Clone(d.items)
		for range c.lost {
			r.turn(func() { r.SetRoot(state.Root{LogIndex: r.Head().Last, Term: 1}) })
			grow(1)
		}
		mark := r.Mark(Mark{})

		d.items = old
		next, mended := newRig(t, d, 2), false
		next.turn(func() { mended = next.Mend(mark); next.Rewrite() })
		if err := d.flight[0].Check(); err != nil || mended != c.mended {
			t.Errorf("%d entries after %d: mended is %v, and the log's write gets %v", c.lost, c.kept, mended, err)
		}
	}
}

// Each log here is its entries' terms, with a bar where its snapshot ends.
func TestALogFollowsOnlyOneThatItMeets(t *testing.T) {
	parse := func(terms string) (r Record) {
		for _, c := range terms {
			if c == '|' {
				r.Root, r.Entries = state.Root{LogIndex: r.Last, Term: r.LastTerm}, nil
				continue
			}
			r.Last, r.LastTerm = r.Last+1, uint64(c-'0')
			r.Entries = append(r.Entries, Entry{Term: r.LastTerm, Data: fmt.Append(nil, r.Last, r.LastTerm)})
		}
		return r
	}
	for _, c := range []struct{ own, other, want string }{
		{"1|12", "1|133", "1|133"},
		{"1|124", "112|33", "1|1233"},
		{"112|2", "1|1233", "112|33"},
		{"|1", "1|2", "|12"},
		{"1|12", "113|3", ""},  // it has another entry where the other's snapshot ends
		{"112|", "1|133", ""},  // the other has, where its own does
		{"1|1", "112|3", ""},   // it ends before the other's snapshot
		{"1111|", "1|2", ""},   // the other ends before its own
		{"lost", "1|133", ""},  // its terms may be from before an accepted loss
		{"later", "1|133", ""}, // it is of another era
	} {
		r := newRig(t, &disk{items: map[string][]byte{}}, 1)
		own, followed := parse("1|12"), false
		r.turn(func() {
			if c.own == "later" {
				r.Join(Provisioned, 9)
				r.SetEra(1)
			} else if c.own != "lost" {
				own = parse(c.own)
				r.Join(Provisioned, 9)
			}
			r.Reset(own.Root, own.Entries)
			followed = r.Follow(parse(c.other))
		})
		want := own
		if c.want != "" {
			want = parse(c.want)
		}
		if followed != (c.want != "") || r.Head().Root != want.Root || fmt.Sprint(r.entries) != fmt.Sprint(want.Entries) {
			t.Errorf("%s after %s: %v, with %+v and %v", c.own, c.other, followed, r.Head().Root, r.entries)
		}
	}
}

// Every two logs of up to five entries in three terms that Raft could make, with every snapshot of each, and
// whatever memory keeps behind that. This is the step join of package model: the other's log, entry for entry.
func TestEveryLogThatFollowsAnotherBecomesIt(t *testing.T) {
	path := func(log []Entry) (terms []byte) {
		for _, e := range log {
			terms = append(terms, byte(e.Term))
		}
		return terms
	}
	logs := [][]Entry{nil}
	for i := 0; len(logs[i]) < 5; i++ {
		for term := uint64(1); term <= 3; term++ {
			if n := len(logs[i]); n == 0 || logs[i][n-1].Term <= term {
				logs = append(logs, append(slices.Clone(logs[i]), Entry{Term: term, Data: append(path(logs[i]), byte(term))}))
			}
		}
	}
	same := func(a, b Entry) bool { return bytes.Equal(a.Data, b.Data) } // and so is all before them
	r, followed := newRig(t, &disk{items: map[string][]byte{}}, 1), 0
	try := func(own, other []Entry, forgotten, ownEnd, otherEnd int) {
		r.Join(Provisioned, 9)
		r.Reset(cut(own, forgotten).Root, slices.Clone(own[forgotten:]))
		r.SetRoot(cut(own, ownEnd).Root)
		seam, want := max(ownEnd, otherEnd), own
		meets := seam <= min(len(own), len(other)) && slices.EqualFunc(own[:seam], other[:seam], same)
		if meets {
			want, followed = other, followed+1
		}
		did, head := r.Follow(cut(other, otherEnd)), cut(want, ownEnd).Head
		got := slices.Concat(own[:r.start], r.entries)
		if did != meets || !slices.EqualFunc(got, want, same) || r.Tail() != weigh(want[ownEnd:]...) ||
			r.head.Root != cut(own, ownEnd).Root || r.head.Last != head.Last || r.head.LastTerm != head.LastTerm {
			t.Fatalf("%v, with a snapshot of %d, after %v, with one of %d: %v, %v", own, ownEnd, other, otherEnd, did, got)
		}
	}
	r.turn(func() {
		for _, own := range logs {
			for _, other := range logs {
				if !obeyLogMatching(own, other) {
					continue
				}
				for ownEnd := range len(own) + 1 {
					for otherEnd := range len(other) + 1 {
						for forgotten := range ownEnd + 1 {
							try(own, other, forgotten, ownEnd, otherEnd)
						}
					}
				}
			}
		}
	})
	t.Log(followed, "followed")
}

// cut returns the record of a log whose snapshot covers so many entries.
func cut(log []Entry, covered int) (r Record) {
	if r.Last, r.Entries = uint64(len(log)), log[covered:]; r.Last > 0 {
		r.LastTerm = log[r.Last-1].Term
	}
	if covered > 0 {
		r.Root = state.Root{LogIndex: uint64(covered), Term: log[covered-1].Term}
	}
	return r
}

// obeyLogMatching reports whether two logs have one term at a position only if they agree before it.
func obeyLogMatching(a, b []Entry) bool {
	for i := range min(len(a), len(b)) {
		if a[i].Term == b[i].Term && !bytes.Equal(a[i].Data, b[i].Data) {
			return false
		}
	}
	return true
}
