package backup

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// An auditor is the dump.Judge that fills in a dump's records.
//
// A dump of changes shows too little of a record to assemble it. But it leaves out only what an earlier
// dump has shown to be sound, so a flaw is in every dump until it has been mended.
type auditor struct {
	all dumpRecords

	partition string
	audit     *records.Audit // nil unless the partition is a record that can be used
	partial   bool
}

func (a *auditor) Partition(name string, f store.Fence) {
	*a = auditor{all: a.all, partition: name}
	if f.Incarnation != store.LastIncarnation {
		a.audit = records.NewAudit(name)
	}
}

func (a *auditor) Item(it store.Item) bool {
	a.all.note(a.partition, it)
	return a.audit == nil || a.audit.Add(it)
}

func (a *auditor) Span() { a.partial = true }

func (a *auditor) End() bool {
	if a.audit == nil {
		return true
	}
	spoilt := a.audit.Spoilt()
	// What is missing can be missed only in a dump of all the rest.
	missing := !a.partial && slices.ContainsFunc(a.audit.Lacks(), func(key []byte) bool {
		_, shows := slices.BinarySearchFunc(spoilt, key, bytes.Compare)
		return !shows
	})
	//guard:backup-audits-its-records false
	if len(spoilt) > 0 || missing {
		r := a.all[a.partition]
		r.flawed = true
		a.all[a.partition] = r
	}
	//guard:series-hides-no-flaw-of-an-earlier-dump true
	return !missing
}
