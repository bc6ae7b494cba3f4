package remote

import (
	"sync"
	"time"
)

const (
	// small is the largest transfer that may pass waiting large ones.
	small = 64 << 10
	// burst is what small transfers can move at once after a pause.
	burst = 2 * small
)

// A throttle is a token bucket that makes every transfer pay in full before it
// moves: a call before it is sent, an answer before it is delivered. The wait is
// outside the time that a shard is given to answer.
//
// A large transfer saves up in the bucket, above the burst, and small ones spend
// those savings freely. So an append never waits behind a table, and the table
// is late by just the bytes that passed it, as on a real link. (x/time/rate
// serves strictly in order, and cannot do that.)
//
// The nil throttle passes everything.
type throttle struct {
	rate float64 // bytes a second

	mu           sync.Mutex
	tokens       float64
	filled       time.Time
	small, large []transfer // waiting, oldest first
	owed         int        // bytes waiting
	timer        *time.Timer
	lifted       bool
}

type transfer struct {
	size int
	move func()
}

func newThrottle(rate float64) *throttle {
	if rate == 0 {
		return nil
	}
	t := &throttle{rate: rate, filled: time.Now()}
	t.timer = time.AfterFunc(time.Hour, t.release)
	t.timer.Stop()
	return t
}

// pass pays for a transfer if it need not wait.
func (t *throttle) pass(size int) bool {
	if t == nil {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if size > small || len(t.small) > 0 {
		return false
	}
	t.fill()
	if t.tokens < float64(size) {
		return false
	}
	t.tokens -= float64(size)
	return true
}

// hold calls move, on another goroutine, when size bytes have been paid for.
func (t *throttle) hold(size int, move func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fill()
	queue := &t.small
	if size > small {
		queue = &t.large
	}
	*queue = append(*queue, transfer{size, move})
	t.owed += size
	_, wait := t.next()
	t.timer.Reset(wait)
}

// lift lets everything through, so that a closed client's calls end.
func (t *throttle) lift() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lifted = true
	t.timer.Reset(0)
}

func (t *throttle) fill() {
	now := time.Now()
	t.tokens = min(t.tokens+t.rate*now.Sub(t.filled).Seconds(), float64(burst+t.owed))
	t.filled = now
}

// next returns the queue to serve, if any, and how long its head must wait.
func (t *throttle) next() (queue *[]transfer, wait time.Duration) {
	var price int
	switch {
	case len(t.small) > 0:
		queue, price = &t.small, t.small[0].size
	case len(t.large) > 0:
		queue, price = &t.large, t.large[0].size+burst
	}
	if queue == nil || t.lifted {
		return queue, 0
	}
	return queue, time.Duration((float64(price) - t.tokens) / t.rate * float64(time.Second))
}

func (t *throttle) release() {
	for move := t.pop(); move != nil; move = t.pop() {
		move()
	}
}

func (t *throttle) pop() (move func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fill()
	queue, wait := t.next()
	if queue == nil {
		return nil
	}
	if wait > 0 {
		t.timer.Reset(wait)
		return nil
	}
	head := (*queue)[0]
	(*queue)[0], *queue = transfer{}, (*queue)[1:]
	t.tokens -= float64(head.size)
	t.owed -= head.size
	return head.move
}
