package wal

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// shortPages is a disk whose pages hold one item, and which holds its answers.
type shortPages struct {
	*disk
	incarnation store.Incarnation
	answers     []func()
}

func (d *shortPages) Read(_ int, q store.Query, done func(store.Page, error)) {
	q.MaxBytes = 1
	page := memstore.Items(d.list()).Page(q)
	page.Boot, page.Incarnation = 1, d.incarnation
	d.answers = append(d.answers, func() { done(page, nil) })
}

// loadInShortPages has each incarnation store so many values, and returns what it takes to load them.
func loadInShortPages(t *testing.T, values []int) (reads, rounds int) {
	t.Helper()
	d := &shortPages{disk: &disk{items: map[string][]byte{}}}
	var r *rig
	for _, n := range values {
		d.incarnation++
		r = newRig(t, d.disk, d.incarnation)
		for range n {
			r.turn(func() { r.Append(r.Head().Last+1, Entry{Term: 1, Data: []byte("x")}) })
			r.settle()
		}
	}
	r.access.Shards = d
	var got Record
	r.turn(func() {
		Load(r.access, 1, func(loaded Record, err error) {
			if got = loaded; err != nil {
				t.Error(err)
			}
		})
	})
	for ; len(d.answers) > 0; rounds++ {
		answers := d.answers
		d.answers, reads = nil, reads+len(answers)
		for _, answer := range answers {
			r.turn(answer)
		}
	}
	if want := int(r.Head().Last); len(got.Entries) != want {
		t.Fatalf("loaded %d entries of %d", len(got.Entries), want)
	}
	return reads, rounds
}

// A crash loop leaves many incarnations, with a few values each.
func TestManyShortIncarnationsTakeFewReads(t *testing.T) {
	const incarnations, each = 30, 3
	reads, rounds := loadInShortPages(t, slices.Repeat([]int{each}, incarnations))
	t.Logf("%d reads in %d rounds", reads, rounds)
	if values := incarnations * each; reads > 4*values {
		t.Errorf("%d values took %d reads", values, reads)
	}
}

func TestALongIncarnationAfterManyShortOnesIsReadSideBySide(t *testing.T) {
	reads, rounds := loadInShortPages(t, append(slices.Repeat([]int{3}, 30), 100))
	t.Logf("%d reads in %d rounds", reads, rounds)
	if rounds > 10 {
		t.Errorf("the load took %d rounds", rounds)
	}
}

func TestOneShortIncarnationTakesFewReads(t *testing.T) {
	const values = 3
	if reads, _ := loadInShortPages(t, []int{values}); reads > 4*values {
		t.Errorf("%d values took %d reads", values, reads)
	}
}
