package records

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/store"
)

// An Audit finds out whether a record would serve its next worker: it opens every seal, assembles the log,
// and looks for each table of the snapshot. A store's own checksums cannot tell that. They are taken of
// whatever has reached the store, and an outside store may have none.
//
// It names a flaw by the key of a piece, or by what all the keys of the log begin with.
type Audit struct {
	partition string
	tables    *lsm.Audit
	log       []store.Item
	spoiltLog bool
}

var logKey = wal.Newest("").From

// NewAudit returns the audit of a partition, or nil if that is not a record's.
func NewAudit(partition string) *Audit {
	if !isRecord(partition) {
		return nil
	}
	return &Audit{partition: partition, tables: lsm.NewAudit()}
}

// Add takes the record's next item in key order, and reports false if its seal does not open. It keeps none of its bytes.
func (a *Audit) Add(it store.Item) bool {
	if bytes.Compare(it.Key, logKey) < 0 {
		return a.tables.Add(it)
	}
	a.log = append(a.log, store.Item{Key: bytes.Clone(it.Key), Value: bytes.Clone(it.Value)})
	_, err := wal.DecodeHead(a.partition, it)
	a.spoiltLog = a.spoiltLog || err != nil
	return err == nil
}

// Spoilt returns the flaws that the items show by themselves, even if not all have been added.
func (a *Audit) Spoilt() [][]byte {
	if a.spoiltLog {
		return append(a.tables.Spoilt(), logKey)
	}
	return a.tables.Spoilt()
}

// Lacks returns what the record needs and has not got, given all its items. One that knows itself lost needs nothing.
func (a *Audit) Lacks() [][]byte {
	switch r, err := wal.Assemble(a.partition, a.log); {
	//guard:audit-assembles-the-log false
	case err != nil:
		return [][]byte{logKey}
	case r.Lost():
		return nil
	default:
		//guard:audit-looks-for-every-table nil
		return a.tables.Lacks(r.Root)
	}
}

// A Reader reads the store that has a record.
type Reader = func(store.Query) (store.Page, error)

const (
	auditPage = 256 << 10
	// auditLooks bounds the looks at a record that has changed under each.
	auditLooks = 8
)

// ReadThrough adds all that the partition holds.
func (a *Audit) ReadThrough(read Reader) error {
	_, err := a.read(read, store.Query{})
	return err
}

// read adds what a query finds, and reports whether the record is closed.
func (a *Audit) read(read Reader, q store.Query) (closed bool, _ error) {
	for q.Partition, q.MaxBytes = a.partition, auditPage; ; {
		page, err := read(q)
		if err != nil {
			return false, err
		}
		for _, it := range page.Items {
			a.Add(it)
		}
		if !page.More {
			return page.Incarnation == store.LastIncarnation, nil
		}
		q.From = store.After(page.Items[len(page.Items)-1].Key)
	}
}

// Flaws returns those of a record that has been read through, and that its node may be changing. Pages from
// different moments need not fit together, so a flaw counts only if it is still there under a later log. It can
// be called again, to see whether they have been mended. A closed record has none, since it may be half erased.
func (a *Audit) Flaws(read Reader) ([][]byte, error) {
	before := map[string]bool{}
	for range auditLooks {
		flaws, err := a.seek(read)
		if err != nil || len(flaws) == 0 {
			return nil, err
		}
		lasting := slices.DeleteFunc(slices.Clone(flaws), func(key []byte) bool { return !before[string(key)] })
		if len(lasting) > 0 {
			return lasting, nil
		}
		for _, key := range flaws {
			before[string(key)] = true
		}
		later := NewAudit(a.partition)
		if closed, err := later.read(read, store.Query{From: logKey}); err != nil || closed {
			return nil, err
		}
		a.log, a.spoiltLog = later.log, later.spoiltLog
	}
	return nil, errors.New("the record changes faster than it can be read")
}

// seek reads again the pieces that seem flawed, and those that they lead to. It returns the first few flaws that are left, in order.
func (a *Audit) seek(read Reader) ([][]byte, error) {
	sought := map[string]bool{}
	for most := store.MaxLosses; ; most *= 2 {
		flaws := slices.Concat(a.Spoilt(), a.Lacks())
		slices.SortFunc(flaws, bytes.Compare)
		flaws = slices.CompactFunc(flaws, bytes.Equal)
		first := flaws[:min(len(flaws), store.MaxLosses)]
		isNew := func(key []byte) bool { return !sought[string(key)] && !bytes.Equal(key, logKey) }
		if !slices.ContainsFunc(first, isNew) {
			return first, nil
		}
		for _, key := range flaws[:min(len(flaws), most)] {
			if !isNew(key) {
				continue
			}
			page, err := read(store.Key(a.partition, key))
			if err != nil {
				return nil, err
			}
			sought[string(key)] = true
			a.tables.Forget(key)
			for _, it := range page.Items {
				a.Add(it)
			}
		}
	}
}
