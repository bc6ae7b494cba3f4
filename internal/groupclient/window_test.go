package groupclient

import (
	"testing"
	"time"
)

// round sends as many calls as the window has room for, up to most, and answers them all in one turn.
func (w *window) round(most int, wait, lag, now time.Duration) (sent int) {
	for ; sent < most && float64(w.inFlight) < w.size; sent++ {
		w.send()
	}
	for ; w.inFlight > 0; w.inFlight-- {
		w.answered(wait, lag, now)
	}
	return sent
}

func TestALateTurnHoldsNoCallBack(t *testing.T) {
	const calls, wait = 60, 50 * time.Millisecond
	w := window{size: firstWindow}
	for i := range 100 {
		lag := time.Duration(i%2) * 40 * time.Millisecond
		if sent := w.round(calls, wait, lag, time.Duration(i)*wait); sent < calls {
			t.Fatalf("after %d rounds, in every other of which the worker was late, %d calls of %d pass", i, sent, calls)
		}
	}
}

func TestAWorkerThatStaysBehindIsSentLessByItsExcess(t *testing.T) {
	const calls, wait = 100, 50 * time.Millisecond
	const lag = targetLag + wait/5
	w, now := window{size: firstWindow}, time.Duration(0)
	for ; now <= standingLag; now += wait {
		w.round(calls, wait, lag, now)
	}
	if sent := w.round(calls, wait, lag, now); sent < calls*3/4 || sent > calls*7/8 {
		t.Errorf("a fifth of the wait was a queue, and %d calls of %d pass", sent, calls)
	}
	for range 20 {
		now += wait
		w.round(calls, wait, lag, now)
	}
	if w.size != leastWindow {
		t.Errorf("the queue stays, and the window is %v", w.size)
	}
}
