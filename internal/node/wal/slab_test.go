package wal

import (
	"runtime"
	"testing"
	"weak"
)

// Bug YE2.
func TestALongValueIsLetGoOnceItIsStored(t *testing.T) {
	r := newRig(t, &disk{items: map[string][]byte{}}, 1)
	var values []weak.Pointer[byte]
	for range 20 {
		r.turn(func() { r.Append(r.Head().Last+1, Entry{Data: make([]byte, 128<<10)}) })
		values = append(values, weak.Make(&r.newest.Puts[0].Value[0]))
		r.settle()
	}
	r.disk.items, r.disk.flight = nil, nil
	runtime.GC()
	kept := 0
	for _, v := range values {
		if v.Value() != nil {
			kept++
		}
	}
	if runtime.KeepAlive(r); kept > 1 {
		t.Errorf("%d of %d values that are stored are still in memory", kept, len(values))
	}
}
