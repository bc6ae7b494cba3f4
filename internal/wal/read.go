package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/record"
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
func (v View) Epoch() Epoch { return v.Standing.Epoch(v.Boot) }

// Trusted reports whether the record holds all that its node ever promised: it
// rejoined in this epoch, and within an epoch nothing is lost.
func (v View) Trusted() bool { return v.Joined == v.Epoch() }

var everyValue = []byte(prefix)

// Peek reads the head of n's record, once.
func Peek(a *record.Access, n group.Node, done func(View, error)) {
	a.TryRead(n, store.Query{From: everyValue, Last: true}, func(p store.Page, err error) {
		v := View{Boot: p.Boot, Incarnation: p.Incarnation}
		if err == nil && len(p.Items) > 0 {
			v.Head, err = DecodeHead(a.Group.Partition(n), p.Items[0])
		}
		done(v, err)
	})
}

// A Record is a node's head and the entries after its snapshot.
type Record struct {
	View
	Entries []Entry

	values []kept // all that are in the store, oldest first
}

var errRestarted = errors.New("shard restarted during the read")

// Load reads n's record, once. An error that wraps codec.ErrDamaged comes with
// what could be read of the head; but a record that its node is trimming
// meanwhile can look damaged too, if it takes more than one page.
func Load(a *record.Access, n group.Node, done func(Record, error)) {
	var (
		items []store.Item
		boot  store.Boot
		next  func(from []byte)
	)
	next = func(from []byte) {
		a.TryRead(n, store.Query{From: from}, func(p store.Page, err error) {
			if err == nil && boot != 0 && boot != p.Boot {
				err = errRestarted
			}
			if err != nil {
				done(Record{}, err)
				return
			}
			boot, items = p.Boot, append(items, p.Items...)
			if p.More {
				next(store.After(items[len(items)-1].Key))
				return
			}
			r, err := Assemble(a.Group.Partition(n), items)
			r.Boot, r.Incarnation = p.Boot, p.Incarnation
			done(r, err)
		})
	}
	next(everyValue)
}

// Assemble rebuilds a record from its values, given in key order. It starts at
// the newest and follows bases until it has every entry after the snapshot.
// Values off that chain are garbage, and need not even be intact.
func Assemble(partition string, items []store.Item) (Record, error) {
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
	r.Head, r.values[i].last = v.Head, v.Last
	var (
		backward []Entry
		want     = v.Last // the highest position still missing
	)
	for want > r.Root.Position {
		if want > v.Last {
			return r, fmt.Errorf("no entry at position %d: %w", want, codec.ErrDamaged)
		}
		if want >= v.from {
			e := v.entries[want-v.from]
			backward = append(backward, Entry{e.Term, bytes.Clone(e.Data)}) // let the page go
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
