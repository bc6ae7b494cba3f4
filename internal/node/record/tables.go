package record

import (
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
)

// A tableLine is where the large writes for one shard, other than its logs', wait for room on the link.
// After an outage, all of a worker's leaders take a snapshot at once.
type tableLine struct {
	loop    *loop.Loop
	timer   *loop.Timer
	budget  budget
	waiting []tableWrite
	moved   time.Duration // when a write last landed
}

type tableWrite struct {
	owner *loop.Loop
	size  int
	start func()
}

func (t *tableLine) open(cfg QueueConfig) {
	t.loop, t.timer = cfg.Loop, cfg.Loop.NewTimer(t.dispatch)
	t.budget.join(cfg.Scheduler)
}

func (t *tableLine) add(w tableWrite) {
	t.waiting = append(t.waiting, w)
	t.dispatch()
}

func (t *tableLine) ended(size int, err error) {
	if err == nil {
		t.moved = t.loop.Now()
	}
	t.budget.ended(size, Judged(err))
	t.dispatch()
}

func (t *tableLine) dispatch() {
	t.budget.advance(t.loop.Now())
	for len(t.waiting) > 0 && t.budget.room() != Full {
		w := t.waiting[0]
		if t.waiting[0], t.waiting = (tableWrite{}), t.waiting[1:]; !w.owner.Closed() {
			t.budget.sent(w.size)
			w.start()
		}
	}
	if len(t.waiting) > 0 {
		t.timer.Within(heldPoll)
	}
}
