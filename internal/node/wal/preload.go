package wal

import (
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/memory"
)

// These ask for memory that is about to be needed, and change nothing.

// PreloadTest is for a test of the claim, or a look at the log's end.
func (l *Log) PreloadTest() { memory.PreloadStart(l, unsafe.Offsetof(l.confirmed)) }

// PreloadWrite is for an append, or its confirmation.
func (l *Log) PreloadWrite() {
	memory.PreloadStart(l, unsafe.Offsetof(l.fewIssued)+unsafe.Sizeof(issue{}))
}

// PreloadEnds follows that, before an append.
func (l *Log) PreloadEnds() {
	const usualEntry = 256
	l.chunks.Preload(usualEntry)
	memory.PreloadEnd(l.entries, 1)
}
