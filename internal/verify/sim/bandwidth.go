package sim

import "time"

// A network is one worker's way to the store, with the platform's cap on it. Calls and
// answers share the cap, and each moves only once it has been paid for. It knows
// nothing of what matters to the worker. The zero network has no cap.
type network struct {
	rate float64 // bytes a second
	// smallFirst lets small transfers pass large ones, as `mayfly up` does. Otherwise
	// all go in order of arrival.
	smallFirst bool

	queues [2][]*transfer // the small ones, and the rest
	moving bool
}

type transfer struct {
	left int
	done func()
}

const (
	framing = 64 // bytes that a call or an answer takes beyond its keys and values
	// A transfer of up to this size is small, and a larger one moves so much at a time.
	smallTransfer = 64 << 10
)

// transfer calls done once so many bytes have crossed p's network. What a dead
// process has not yet sent is lost.
func (p *process) transfer(size int, done func()) {
	n := &p.network
	if n.rate == 0 {
		done()
		return
	}
	class := 1
	if n.smallFirst && size <= smallTransfer {
		class = 0
	}
	n.queues[class] = append(n.queues[class], &transfer{size + framing, done})
	if n.moving {
		p.w.reach("store: a transfer waits for bandwidth")
		return
	}
	p.moveNext()
}

func (p *process) moveNext() {
	n := &p.network
	queue := &n.queues[0]
	if len(*queue) == 0 {
		queue = &n.queues[1]
	}
	n.moving = len(*queue) > 0 && !p.dead
	if !n.moving {
		return
	}
	t := (*queue)[0]
	size := min(t.left, smallTransfer+framing)
	p.w.after(time.Duration(float64(size)/n.rate*float64(time.Second)), func() {
		t.left -= size
		if t.left == 0 && !p.dead {
			*queue = (*queue)[1:]
			t.done()
		}
		p.moveNext()
	})
}
