package hedge

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowTryIsOvertakenAndDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded, began := make(chan int, 2), time.Now()
		takes := []time.Duration{time.Minute, 2 * time.Second}
		won, err := First(t.Context(), 2, time.Second, func(_ context.Context, i int) (int, error) {
			time.Sleep(takes[i])
			return i, nil
		}, func(i int) { discarded <- i })
		if won != 1 || err != nil || time.Since(began) != 3*time.Second || <-discarded != 0 {
			t.Errorf("try %d won after %v: %v", won, time.Since(began), err)
		}
	})
}

func TestAFailureIsFollowedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, tries := time.Now(), 0
		_, err := First(t.Context(), 3, time.Second, func(_ context.Context, i int) (int, error) {
			tries++
			return 0, fmt.Errorf("try %d", i)
		}, nil)
		if fmt.Sprint(err) != "try 0" || tries != 3 || time.Since(began) != 0 {
			t.Errorf("%v, after %d tries and %v", err, tries, time.Since(began))
		}
	})
}
