package streamapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrybook/mayfly/internal/streams"
)

const (
	// maxLong bounds the bytes of the long appends that a gateway holds for its readers.
	maxLong = 256 << 20
	// roomWait is how long a reader waits for room among those.
	roomWait = time.Second
)

// longAppends is the appends that are longer than one answer, and are being read. The readers of one share its
// fetches and its bytes. Each has seen for itself that the append is there, and an append never changes.
type longAppends struct {
	room *semaphore.Weighted

	mu   sync.Mutex
	held map[longKey]*longAppend
}

type longKey struct {
	group           uint64
	id              streams.ID
	from, next, cut streams.Offset
}

type longAppend struct {
	key   longKey
	users int   // its readers and its fetch, under the lock
	size  int64 // of the room that it has taken

	fetched chan struct{}
	answer  streams.Answer
	err     error
}

// complete fetches the rest of a long append. The exchange holds it until letGo.
func (x exchange) complete(ctx context.Context, begun streams.Answer) (streams.Answer, error) {
	x.letGo()
	key := longKey{group: begun.Rest.Group, id: begun.Rest.ID, from: begun.From, next: begun.Next}
	//guard:fork-shares-no-read-beyond-its-cut begun.Rest.To.Index == begun.Next.Index => false
	if begun.Rest.To.Index == begun.Next.Index { // a fork may have only the append's beginning
		key.cut = begun.Rest.To
	}
	x.long.mu.Lock()
	l := x.long.held[key]
	if l == nil {
		l = &longAppend{key: key, users: 1, fetched: make(chan struct{})}
		x.long.held[key] = l
		go x.fetchLong(l, begun)
	}
	l.users++
	x.long.mu.Unlock()
	*x.holds = l
	select {
	case <-l.fetched:
		return l.answer, l.err
	case <-ctx.Done():
		return streams.Answer{}, ctx.Err()
	}
}

func (s *server) fetchLong(l *longAppend, a streams.Answer) {
	defer close(l.fetched)
	defer s.long.release(l)
	ctx, cancel := context.WithTimeout(context.Background(), patience) // the first reader may leave
	defer cancel()
	waiting, stop := context.WithTimeout(ctx, roomWait)
	defer stop()
	if s.long.room.Acquire(waiting, streams.MaxAppend) != nil {
		l.err = errOverloaded
		return
	}
	parts := [][]byte{a.Data}
	for a.Within {
		a, _, l.err = s.groups[a.Rest.Group].ask(ctx, streams.Query{Kind: streams.Fetch, Segment: a.Rest, From: a.Next, Within: true})
		parts = append(parts, a.Data)
	}
	a.Data = slices.Concat(parts...)
	l.answer, l.size = a, int64(min(len(a.Data), streams.MaxAppend))
	s.long.room.Release(streams.MaxAppend - l.size)
}

func (all *longAppends) release(l *longAppend) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l.users--; l.users == 0 {
		delete(all.held, l.key)
		all.room.Release(l.size)
	}
}

// letGo ends the exchange's use of the long append that it last read, if any.
func (x exchange) letGo() {
	if l := *x.holds; l != nil {
		*x.holds = nil
		x.long.release(l)
	}
}
