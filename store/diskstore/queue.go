package diskstore

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// maxWait is how long a read or a bulky write may wait for the disk. It leaves most of store.Timeout,
// so that those which are done are answered while their callers still listen. Otherwise they
// would repeat them, and a flood of tables would keep the disk busy for nobody.
const maxWait = store.Timeout / 3

// nextWithin is how soon a busy caller of Gather commits again.
const nextWithin = 5 * time.Millisecond

// ErrBehind means that a call has waited so long, and has not been carried out.
var ErrBehind = errors.New("diskstore: too many calls are waiting for the disk")

// A change is a bid, a write or a bare mark, on its way to the log.
type change struct {
	bid     *store.Bid
	claim   store.Claim
	batch   store.Batch
	staged  []location // where the batch's values are, if they are not to go in the log
	queued  time.Time  // of a bulky write
	isMark  bool
	verdict error
	done    func(error)
	part    int // of all, which is told in place of done
	all     *joint
}

func (c *change) end(err error) {
	if c.all != nil {
		c.all.end(c.part, err)
	} else if c.done != nil {
		c.done(err)
	}
}

// endParts gives their verdicts to those of the changes that are parts. Ending them again does nothing.
func endParts(changes []change) {
	for i := range changes {
		if c := &changes[i]; c.all != nil {
			c.end(c.verdict)
			c.all = nil
		}
	}
}

// A joint collects the outcomes of some writes, on any goroutines.
type joint struct {
	parts   int
	pending atomic.Int64
	done    func(store.Verdicts)

	failing  sync.Once
	verdicts store.Verdicts // nil until one has failed
}

func (j *joint) end(part int, err error) {
	if err != nil {
		j.failing.Do(func() { j.verdicts = make(store.Verdicts, j.parts) })
		j.verdicts[part] = err
	}
	if j.pending.Add(-1) == 0 {
		j.done(j.verdicts)
	}
}

// A queue hands changes to one goroutine, which takes all that are waiting at once.
type queue struct {
	wake chan struct{}

	serving sync.Mutex // is held from taking changes until they have been handled
	taken   []change

	mu       sync.Mutex
	changes  []change
	isDue    bool      // some of them do not wait for a caller who gathers
	gathered time.Time // when a caller last found some
	pauses   int       // while there are any, nobody wakes the goroutine
	err      error     // once the goroutine has taken its last changes
}

func newQueue() queue { return queue{wake: make(chan struct{}, 1)} }

func (q *queue) add(changes ...change) { q.put(changes, false) }

// addToNext is add for changes that can wait a little for the next commit of a caller who gathers, and so need none of their own.
func (q *queue) addToNext(changes ...change) { q.put(changes, true) }

func (q *queue) put(changes []change, canWait bool) {
	q.mu.Lock()
	err := q.err
	if err == nil {
		q.changes = append(q.changes, changes...)
		if canWait && time.Since(q.gathered) < nextWithin {
			time.AfterFunc(nextWithin, func() { q.add() })
		} else {
			q.isDue = len(q.changes) > 0
		}
		q.ring()
	}
	q.mu.Unlock()
	if err != nil {
		for _, c := range changes {
			c.end(err)
		}
	}
}

func (q *queue) pause(change int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pauses += change
	q.ring()
}

// gather reports whether any changes wait for its caller.
func (q *queue) gather() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.changes) > 0 {
		q.gathered = time.Now()
	}
	return len(q.changes) > 0
}

func (q *queue) ring() {
	if q.pauses > 0 || !q.isDue {
		return
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// serve gives every change to handle, until the store has stopped.
func (q *queue) serve(stopped *latch, handle func([]change)) {
	for err := error(nil); err == nil; {
		select {
		case <-q.wake:
		case <-stopped.done:
			err = stopped.get()
		}
		q.serving.Lock()
		q.handOver(err, handle)
		q.serving.Unlock()
	}
}

// handOver gives handle the changes that wait. With an error, they are the last. The caller holds serving.
func (q *queue) handOver(err error, handle func([]change)) {
	q.mu.Lock()
	q.taken, q.changes, q.isDue, q.err = q.changes, q.taken[:0], false, cmp.Or(q.err, err)
	q.mu.Unlock()
	handle(q.taken)
	clear(q.taken)
}
