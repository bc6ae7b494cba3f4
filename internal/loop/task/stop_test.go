package task

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
)

func TestTasksStopInTheOrderInWhichTheyBegan(t *testing.T) {
	l := loop.New(1)
	p := NewPool(t.Context(), l, nil)
	var stopped []int
	l.Turn(0, 0, func() {
		for i := range 50 {
			p.Go(func(ctx context.Context) {
				Sleep(ctx, time.Hour)
				stopped = append(stopped, i)
			})
		}
	})
	if p.Stop(); len(stopped) != 50 || !slices.IsSorted(stopped) {
		t.Errorf("they stopped as %v", stopped)
	}
}
