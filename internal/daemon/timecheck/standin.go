package timecheck

import (
	"context"
	"errors"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
)

const (
	juryPath = platform.ClockPath + "/jury"
	// juryEvery is how often a launcher asks who judges its clock, and juryPatience how long it waits to hear.
	juryEvery    = 30 * time.Second
	juryPatience = 100 * time.Millisecond
)

// StandIn returns ask, which puts a launcher's question to the `up` at an address. While that hangs, it asks
// the last jury that `up` named. It lacks what `up` remembers of their clocks, so it only ever says that they vouch for this one.
func StandIn(control *httpjson.Client, up string, ask platform.ClockCheck) platform.ClockCheck {
	c := Checker{Control: control.Polite(), Now: time.Now, past: &past{wrong: map[string]bool{}}}
	var (
		last  jury
		named time.Time
		hangs bool
	)
	renew := func(ctx context.Context) error {
		var j jury
		err := control.Get(ctx, up, juryPath, &j)
		if err == nil {
			last, named = j, time.Now()
		}
		return err
	}
	return func(ctx context.Context) (int64, error) {
		if hangs {
			brief, cancel := context.WithTimeout(ctx, juryPatience)
			defer cancel()
			hangs = errors.Is(renew(brief), context.DeadlineExceeded)
		}
		if hangs {
			//guard:launcher-without-its-up-needs-jurys-word false
			if ahead, err := c.aheadOfJury(ctx, last); err != nil || ahead != 0 {
				hangs = false // it may only be slow, and nothing else can give a verdict
				return 0, errors.New("this machine's `up` does not answer, and the seeds and keepers do not vouch for its clock")
			}
			return 0, nil
		}
		ahead, err := ask(ctx)
		if hangs = errors.Is(err, context.DeadlineExceeded); err == nil && ahead == 0 && time.Since(named) > juryEvery {
			renew(ctx) // or else after the next
		}
		return ahead, err
	}
}
