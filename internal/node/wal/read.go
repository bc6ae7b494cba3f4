package wal

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A View is the head of a record as one linearizable read found it. A missing
// record has the zero Head.
type View struct {
	Head
	Boot        store.Boot
	Incarnation store.Incarnation // the partition's counter
}

// Epoch returns the record's present epoch.
func (v View) Epoch() Epoch { return v.HardState.Epoch(v.Boot) }

// Trusted reports whether the record holds all that its node ever promised: it
// rejoined in this epoch, and within an epoch nothing is lost. A closed record is not trusted:
// its term stands still, and would prove to its last leader for ever that it still leads.
//
//guard:closed-record-proves-no-read !v.Closed() => true
func (v View) Trusted() bool { return v.Joined == v.Epoch() && !v.Closed() }

// Fresh reports whether the record has been given its log, and has never rejoined.
func (v View) Fresh() bool { return v.Joined == Provisioned }

// Closed reports whether the record's group has been deleted or succeeded, so that no node can claim it again.
func (v View) Closed() bool { return v.Incarnation == store.LastIncarnation }

var everyValue = []byte(prefix)

// Newest returns the query for the newest value of the record in a partition.
func Newest(partition string) store.Query {
	return store.Query{Partition: partition, From: everyValue, Last: true}
}

// Peek reads the head of n's record, once.
func Peek(a *record.Access, n group.Node, done func(View, error)) {
	partition := a.Group.Partition(n) // the record may have moved by the time of the answer
	a.TryRead(n, store.Query{From: everyValue, Last: true}, func(p store.Page, err error) {
		v := View{Boot: p.Boot, Incarnation: p.Incarnation}
		if err == nil && len(p.Items) > 0 {
			v.Head, err = DecodeHead(partition, p.Items[0])
		}
		done(v, err)
	})
}

// maxEnd bounds the bytes of a root and of the log's end, which follow a value's HardState.
const maxEnd = 8 * binary.MaxVarintLen64

// PeekHardState is Peek for the HardState, which spares the store the newest entries. It gives Last and LastTerm
// too, but no seal vouches for those, so they are good only for refusing something.
func PeekHardState(a *record.Access, n group.Node, done func(View, error)) {
	partition := a.Group.Partition(n)
	a.TryRead(n, store.Query{From: everyValue, Last: true, Prefix: maxHardState + maxEnd}, func(p store.Page, err error) {
		v := View{Boot: p.Boot, Incarnation: p.Incarnation}
		if err == nil && len(p.Items) > 0 {
			r := codec.NewReader(p.Items[0].Value)
			v.HardState, err = openHardState(&r, sealName(partition, p.Items[0].Key))
			_, v.Last, v.LastTerm = state.DecodeRoot(&r), r.Uint(), r.Uint()
		}
		done(v, err)
	})
}

// A Record is a node's head and the entries after its snapshot.
type Record struct {
	View
	Entries []Entry
	// Former is what an abandoned record held before, if that reads back now.
	Former *Record
	// Missing is the table for want of which it was abandoned, if it was.
	Missing    state.TableID
	SavedTails []SavedTail // of a lost record

	values []kept   // all that are in the store, oldest first
	strays [][]byte // of a damaged record
}

// Digest names the record's snapshot and entries. The catalog stores it: see [group.Source].
func (r Record) Digest() uint64 {
	var w codec.Writer
	r.Root.Encode(&w)
	for _, e := range r.Entries {
		w.Uint(e.Term)
		w.Bytes(e.Data)
	}
	sum := sha256.Sum256(w)
	return binary.BigEndian.Uint64(sum[:])
}

var errRestarted = errors.New("shard restarted during the read")

// Load reads n's record, once. An error that wraps codec.ErrDamaged comes with
// what could be read of the head; but a record that its node is writing
// meanwhile can look damaged too, if it takes more than one page.
func Load(a *record.Access, n group.Node, done func(Record, error)) {
	(&loader{job: a.Job(), node: n, done: done}).onwards(everyValue)
}

var errLong = errors.New("the record is too long for one short read")

// LoadShort is Load in one read, whose answer has at most twice limit bytes. It fails unless the record is shorter than limit.
func LoadShort(a *record.Access, n group.Node, limit int, done func(Record, error)) {
	l := &loader{job: a.Job(), node: n, done: done}
	l.read(store.Query{From: everyValue, Prefix: limit, MaxBytes: limit}, func(p store.Page) {
		mayBeCut := func(it store.Item) bool { return len(it.Value) >= limit }
		//guard:short-read-that-may-have-missed-something-is-not-taken-for-record false
		if l.items = p.Items; p.More || slices.ContainsFunc(p.Items, mayBeCut) {
			l.end(Record{}, errLong)
			return
		}
		l.assemble(p)
	})
}

// abreast is how many incarnations are read at once, and how many pages of each, when one page does not hold the record.
const abreast = 32

// A loader is one Load. It always ends on a read of everything after the highest
// key that it has, so the newest value that it has was the record at that moment.
type loader struct {
	job     *record.Access
	node    group.Node
	done    func(Record, error)
	boot    store.Boot
	items   []store.Item
	pending int // parts that are being read
}

func (l *loader) end(r Record, err error) {
	l.job.Loop.Close()
	l.done(r, err)
}

// read keeps its page to what the link moves in a moment. Small transfers pass large ones, so on a
// thin link a long page would wait for as long as the groups that are already back have anything to write.
func (l *loader) read(q store.Query, done func(store.Page)) {
	if q.MaxBytes == 0 && !q.KeysOnly {
		q.MaxBytes = l.job.Scheduler.Allowance()
	}
	l.job.TryRead(l.node, q, func(p store.Page, err error) {
		switch {
		case err != nil:
			l.end(Record{}, err)
		//guard:load-does-not-span-restart false
		case l.boot != 0 && l.boot != p.Boot:
			l.end(Record{}, errRestarted)
		default:
			l.boot = p.Boot
			done(p)
		}
	})
}

func (l *loader) onwards(from []byte) {
	l.read(store.Query{From: from}, func(p store.Page) {
		if l.items = append(l.items, p.Items...); p.More {
			l.fan(p, nil)
			return
		}
		l.assemble(p)
	})
}

// assemble ends the load, given its last page.
func (l *loader) assemble(p store.Page) {
	r, err := Assemble(l.job.Group.Partition(l.node), l.items)
	r.Boot, r.Incarnation = p.Boot, p.Incarnation
	if errors.Is(err, codec.ErrDamaged) {
		r.strays = strays(l.job.Group.Partition(l.node), l.items, p.Incarnation)
	}
	if err == nil && r.Abandoned() {
		r.Former = former(l.job.Group.Partition(l.node), l.items)
	}
	if r.Lost() {
		r.SavedTails = savedTails(l.job.Group.Partition(l.node), l.items)
	}
	l.end(r, err)
}

// strays returns some of the keys that have been damaged so that no later value can make up for them: they are
// not a value's, or they name an incarnation that is yet to come. They would spoil the record for ever.
func strays(partition string, items []store.Item, present store.Incarnation) (keys [][]byte) {
	for _, it := range items {
		if at, err := parseKey(it.Key); err == nil && at.incarnation <= present {
			continue
		}
		if _, err := DecodeHead(partition, it); errors.Is(err, codec.ErrDamaged) && len(keys) < store.MaxOps/2 {
			keys = append(keys, bytes.Clone(it.Key))
		}
	}
	return keys
}

// former assembles the values that an abandoned record keeps until it has rejoined.
func former(partition string, items []store.Item) *Record {
	for i, it := range slices.Backward(items) {
		if head, err := DecodeHead(partition, it); err == nil && head.Abandoned() || isSavedTail(it) {
			continue
		}
		if r, err := Assemble(partition, items[:i+1]); err == nil {
			return &r
		}
		break
	}
	return nil
}

// after returns the first key after a page.
func after(p store.Page) []byte { return store.After(p.Items[len(p.Items)-1].Key) }

// lastID returns the name of a page's last value, or else the zero id.
func lastID(p store.Page) (last id) {
	if len(p.Items) > 0 {
		last, _ = parseKey(p.Items[len(p.Items)-1].Key)
	}
	return last
}

// fan reads what follows a short page, up to a key, with its incarnations side by side.
// A store may end its pages early, and a recovery cannot wait for them in turn.
func (l *loader) fan(p store.Page, to []byte) {
	from, first := after(p), lastID(p).incarnation
	for next := first + 1; first != 0 && next > first && next <= p.Incarnation && next-first <= abreast; next++ {
		if cut := (id{next, 0}).key(); to == nil || bytes.Compare(cut, to) < 0 {
			l.survey(from, cut)
			from = cut
		}
	}
	l.survey(from, to)
}

// survey reads a range. It asks for its last key beside its first page, and so for no page that is not there.
func (l *loader) survey(from, to []byte) {
	var first, last store.Page
	answers := 0
	goOn := func() {
		switch answers++; {
		case answers < 2 || !first.More:
		case lastID(first).incarnation != lastID(last).incarnation:
			l.fan(first, to)
		default:
			l.spread(first, lastID(last), to)
		}
	}
	l.part(store.Query{From: from, To: to}, func(p store.Page) { first = p; goOn() })
	l.part(store.Query{From: from, To: to, Last: true, KeysOnly: true}, func(p store.Page) { last = p; goOn() })
}

// spread reads what follows a short page, up to a key, in pages side by side. It guesses that those up to end are as long.
func (l *loader) spread(p store.Page, end id, to []byte) {
	from, next := after(p), lastID(p)
	next.sequence++
	for pages, last := 0, false; !last; pages++ {
		cut := to
		next.sequence += uint64(len(p.Items))
		last = pages == abreast || next.incarnation != end.incarnation || next.sequence > end.sequence || to != nil && bytes.Compare(next.key(), to) >= 0
		if !last {
			cut = next.key()
		}
		l.part(store.Query{From: from, To: cut}, func(p store.Page) {
			if p.More {
				l.spread(p, end, cut)
			}
		})
		from = cut
	}
}

// part makes one of the reads that go side by side. goOn may begin more of them.
func (l *loader) part(q store.Query, goOn func(store.Page)) {
	l.pending++
	l.read(q, func(p store.Page) {
		if !q.KeysOnly {
			l.items = append(l.items, p.Items...)
		}
		goOn(p)
		if l.pending--; l.pending == 0 {
			slices.SortFunc(l.items, func(a, b store.Item) int { return bytes.Compare(a.Key, b.Key) })
			l.onwards(store.After(l.items[len(l.items)-1].Key))
		}
	})
}

// Assemble rebuilds a record from its values, given in key order. It starts at
// the newest and follows bases until it has every entry after the snapshot.
// Values off that chain are garbage, and need not even be intact.
func Assemble(partition string, items []store.Item) (Record, error) {
	return assembleFrom(partition, items, 0)
}

// assembleFrom is Assemble without the entries before a log index.
func assembleFrom(partition string, items []store.Item, first uint64) (Record, error) {
	var r Record
	if len(items) == 0 {
		return r, nil
	}
	for _, it := range items {
		at, err := parseKey(it.Key)
		if err != nil {
			return r, err
		}
		r.values = append(r.values, kept{id: at})
	}

	i := len(items) - 1
	v, err := decode(partition, items[i])
	if err != nil {
		return r, err
	}
	r.Head, r.Missing, r.values[i].last = v.Head, v.missing, v.Last
	var (
		backward []Entry
		want     = v.Last // the highest log index still missing
	)
	for want > r.Root.LogIndex && want >= first {
		if want > v.Last {
			return r, fmt.Errorf("no entry at position %d: %w", want, codec.ErrDamaged)
		}
		if want >= v.from {
			e := v.entries[want-v.from]
			backward = append(backward, Entry{Term: e.Term, Data: bytes.Clone(e.Data)}) // let the page go
			want--
			continue
		}
		base, found := slices.BinarySearchFunc(items[:i], v.base.key(), func(it store.Item, key []byte) int {
			return bytes.Compare(it.Key, key)
		})
		if !found {
			return r, fmt.Errorf("value %x has lost its base: %w", items[i].Key, codec.ErrDamaged)
		}
		if v, err = decode(partition, items[base]); err != nil {
			return r, err
		}
		i, r.values[base].last = base, v.Last
	}
	slices.Reverse(backward)
	r.Entries = backward
	return r, nil
}
