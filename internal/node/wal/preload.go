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

// PreloadTail is for the first entry after the root and for the last: at first where they are, and then how their data begins.
func (l *Log) PreloadTail(data bool) {
	tail := l.From(l.head.Root.LogIndex + 1)
	if len(tail) == 0 {
		return
	}
	for _, e := range [...]*Entry{&tail[0], &tail[len(tail)-1]} {
		if data {
			memory.Preload(unsafe.SliceData(e.Data))
		} else {
			memory.Preload(e)
		}
	}
}
