package task

import (
	"context"
	"time"
)

// Forever is a wait with no limit.
const Forever time.Duration = 1<<63 - 1

// A Signal wakes one task. It is used only within the turns of that task's loop.
type Signal struct {
	sent bool
	wake func() // nil unless the task waits
}

// Send ends the present Wait, or else the next.
func (s *Signal) Send() {
	if s.sent = true; s.wake != nil {
		s.wake()
	}
}

// Wait reports whether the signal was sent before d had passed.
func (s *Signal) Wait(ctx context.Context, d time.Duration) bool {
	return ctx.Err() == nil && s.wait(of(ctx), d)
}

func (s *Signal) wait(t *task, d time.Duration) (sent bool) {
	if !s.sent && !t.Loop.Closed() {
		timer := t.Loop.NewTimer(func() { s.wake() })
		s.wake = func() {
			timer.Stop()
			s.wake = nil
			t.Loop.Defer(func() { t.resume() })
		}
		if d != Forever {
			timer.Reset(max(d, 0))
		}
		t.yield(struct{}{})
	}
	sent, s.sent = s.sent, false
	return sent
}
