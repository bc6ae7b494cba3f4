package rawio

import (
	"testing"
	"time"
)

func TestOnlyLongTurnsKeepToTheGrid(t *testing.T) {
	const us = time.Microsecond
	p, began := NewPacer(500*us), time.Unix(7, 0).Add(130*us)
	// next returns when the next turn begins, after so many turns of one length.
	next := func(turns int, took time.Duration) (at time.Duration) {
		for range turns {
			at = began.Add(took + p.nap(began, took)).Sub(time.Unix(7, 0))
		}
		return at
	}
	if at := next(100, 300*us); at != 630*us {
		t.Errorf("with no grid, the next turn is at %v", at)
	}
	p.Grid = time.Millisecond
	if at := next(1, 300*us); at != p.Grid {
		t.Errorf("after long turns, the next is at %v", at)
	}
	if nap := p.nap(began, 900*us); nap > 0 {
		t.Errorf("a turn that overran the grid is followed by a nap of %v", nap)
	}
	next(100, 50*us)
	if next(1, time.Second); next(1, 50*us) != 630*us {
		t.Error("short turns keep to the grid, or do so after one pause")
	}
}
