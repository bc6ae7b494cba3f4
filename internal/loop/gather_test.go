package loop

import (
	"context"
	"fmt"
	"testing"
)

func TestATurnsItemsAreGathered(t *testing.T) {
	ctx, done := context.WithCancel(t.Context())
	defer done()
	r, got := NewRunner(BusyPeriod), ""
	var post func(int)
	post = Gather(r, func(items []int) {
		if got += fmt.Sprint(items); items[0] == 1 {
			post(4)
			post(5)
		} else {
			done()
		}
	})
	post(1)
	post(2)
	post(3)
	if r.Run(ctx); got != "[1 2 3][4 5]" {
		t.Errorf("the turns took %s", got)
	}
}
