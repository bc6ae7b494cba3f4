package dynamo

import (
	"context"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A backup may have a row from before a change came to it, and the head from after the change had left. It then
// lacks that change. So none lingers in the head alone, and a backup lacks only what was written about its own time.

// lingerTime is half of the longest that a change waits for its row.
const lingerTime = time.Second

// copyLater has the changes that are now in the head alone copied to their rows, unless writes soon do that.
func (s *Store) copyLater(w *writer, partition string) {
	if w.lingering != 0 || w.head == nil || w.copied == len(w.head.changes) || strings.HasPrefix(partition, store.CountPrefix) {
		return
	}
	w.lingering = w.head.serial
	time.AfterFunc(s.linger, func() { s.enqueue(&request{s.life, store.Claim{Partition: partition}, nil, make(chan error, 1)}) })
}

// copyLingering carries out copyLater's request. If another has replaced the head, it is left to that one.
func (s *Store) copyLingering(ctx context.Context, w *writer, partition string) {
	if w.head != nil && w.copied < len(w.head.changes) && w.head.changes[w.copied].serial <= w.lingering {
		s.take(ctx, w, partition, w.head.copyStep(w.copied), 0) // after a failure, they still linger
	}
	w.lingering = 0
}
