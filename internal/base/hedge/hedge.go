// Package hedge repeats a call that is slow without giving up on it.
package hedge

import (
	"context"
	"time"
)

// First returns the result of the first of up to n tries to succeed, or else the error of
// try 0. Each begins gap after the last, or as soon as one has failed.
//
// A try must end when its context does, which is at the latest when First
// returns. What succeeds too late is passed to discard, unless that is nil.
func First[T any](ctx context.Context, n int, gap time.Duration, try func(ctx context.Context, i int) (T, error), discard func(T)) (none T, err error) {
	type result struct {
		i     int
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	run := func(i int) {
		value, err := try(ctx, i)
		select {
		case results <- result{i, value, err}:
		case <-returned:
			if err == nil && discard != nil {
				discard(value)
			}
		}
	}
	for begun, failed := 0, 0; ; {
		var next <-chan time.Time
		if begun == 0 || begun < n && ctx.Err() == nil {
			go run(begun)
			begun, next = begun+1, time.After(gap)
		} else if failed == begun {
			return none, err
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			if failed++; r.i == 0 {
				err = r.err
			}
		}
	}
}
