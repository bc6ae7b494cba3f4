package wary

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A door counts the requests that bear no token.
type door struct{ knocks atomic.Int64 }

func (d *door) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Authorization") == "" {
		d.knocks.Add(1)
	}
	if time.Sleep(turnPatience / 5); r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

// A port counts each knock as a stranger's.
func TestABurstOrACallThatIsGivenUpBringsNoMoreKnocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(door)
		transport := &Transport{Base: d}
		for _, patience := range []time.Duration{time.Minute, time.Millisecond, time.Minute} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			var calls sync.WaitGroup
			for range 10 {
				r, _ := http.NewRequestWithContext(ctx, "GET", "http://gateway/v1/routes", nil)
				r.Header.Set("Authorization", "Bearer t")
				calls.Go(func() { transport.RoundTrip(r) })
			}
			calls.Wait()
			cancel()
		}
		if n := d.knocks.Load(); n != 1 {
			t.Errorf("it knocked %d times", n)
		}
	})
}
