package loop

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOrderWithinATurn(t *testing.T) {
	l := New(1)
	var got []string
	note := func(s string) func() { return func() { got = append(got, s) } }
	l.After(2, note("second timer"))
	l.After(2, note("third timer"))
	l.After(1, note("first timer"))
	l.After(9, note("not due"))
	l.After(1, note("stopped")).Stop()
	l.Turn(5, 0, func() { l.Defer(note("deferred")) }, note("event"))
	if want := []string{"event", "first timer", "second timer", "third timer", "deferred"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	if at, ok := l.Next(); !ok || at != 9 {
		t.Fatalf("next timer at %v", at)
	}
}

func TestClosingCancelsDescendants(t *testing.T) {
	l := New(1)
	child := l.Child()
	grandchild := child.Child()
	grandchild.After(0, func() { t.Error("timer ran") })
	grandchild.Defer(func() { t.Error("deferred call ran") })
	child.Close()
	l.Turn(1, 0)
	if l.Closed() || !grandchild.Closed() {
		t.Error("closing went the wrong way")
	}
}

func TestRunnerKeepsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRunner(time.Millisecond)
		ctx, done := context.WithCancel(t.Context())
		start := time.Now()
		r.Post(func() {
			r.Loop.After(time.Second, func() {
				r.Loop.Defer(func() { r.Loop.After(0, done) })
			})
		})
		r.Run(ctx)
		if took := time.Since(start); took != time.Second {
			t.Fatalf("took %v", took)
		}
	})
}

// Bug WG2.
func TestOnlyTheLoopsOfABookingKeepToTheGrid(t *testing.T) {
	if NewRunner(BusyPeriod).pacer.Grid == 0 || NewRunner(time.Millisecond).pacer.Grid != 0 {
		t.Error("a worker's loop has no grid, or a keeper's has one")
	}
}
