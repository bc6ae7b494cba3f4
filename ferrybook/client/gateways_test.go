package client_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

const ms = time.Millisecond

// A fleet is the gateways a, b and c, on made-up time. A write takes 20 to 30 ms, but
// 8 s on the route named slow.
type fleet struct {
	delayAtA           atomic.Pointer[func() time.Duration]
	aIsCutOff          atomic.Bool // it answers pings, and fails writes
	writes, atA, pings atomic.Int64
}

func (f *fleet) RoundTrip(req *http.Request) (*http.Response, error) {
	status, wait, atA := http.StatusNotFound, ms, req.URL.Host == "a"
	if req.Method == http.MethodGet {
		f.pings.Add(1)
	} else {
		f.writes.Add(1)
		status, wait = http.StatusCreated, 20*ms+rand.N(10*ms)
		if atA {
			f.atA.Add(1)
		}
		if atA && f.aIsCutOff.Load() {
			status, wait = http.StatusServiceUnavailable, ms
		}
	}
	if strings.Contains(req.URL.Path, "/slow/") {
		wait = 8 * time.Second
	}
	delay := f.delayAtA.Load()
	if atA && delay != nil {
		wait += (*delay)()
	}
	select {
	case <-time.After(wait):
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(`{"index":7}`))}, nil
	case <-req.Context().Done():
		return nil, req.Context().Err()
	}
}

func withFleet(t *testing.T, test func(*testing.T, *fleet, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fleet)
		c := must(client.New(client.Config{Gateways: []string{"a", "b", "c"}, HTTP: &http.Client{Transport: f}}))
		defer c.Close()
		test(t, f, c)
	})
}

// offer starts so many writes, 10 ms apart, and returns their waits in order of length.
func offer(t *testing.T, c *client.Client, route string, writes int) []time.Duration {
	waits := make([]time.Duration, writes)
	var calls sync.WaitGroup
	for i := range waits {
		calls.Go(func() {
			start := time.Now()
			if _, err := c.Route(route).Sailing("s").Open(t.Context(), 1); err != nil {
				t.Error(err)
			}
			waits[i] = time.Since(start)
		})
		time.Sleep(10 * ms)
	}
	calls.Wait()
	slices.Sort(waits)
	return waits
}

func TestABadGatewayGoesUnnoticed(t *testing.T) {
	for name, delay := range map[string]func() time.Duration{
		"stutters": func() time.Duration { return max(0, 60*ms-time.Duration(time.Now().UnixNano())%(80*ms)) },
		"late":     func() time.Duration { return 60 * ms },
		"vanished": func() time.Duration { return time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(t *testing.T, f *fleet, c *client.Client) {
				before := offer(t, c, "r", 1000)[990]
				f.delayAtA.Store(&delay)
				onset := offer(t, c, "r", 490)[489]
				after := offer(t, c, "r", 3000)[2970]
				if onset > 1500*ms || after > before*5/4 || !slices.Equal(c.Avoided(), []string{"http://a"}) {
					t.Errorf("p99 went from %v to %v, one write took %v, and %v is avoided", before, after, onset, c.Avoided())
				}

				f.delayAtA.Store(nil)
				offer(t, c, "r", 500)
				f.atA.Store(0)
				offer(t, c, "r", 900)
				if share := f.atA.Load(); share < 200 || share > 400 {
					t.Errorf("the gateway has recovered, and takes %d of 900 writes", share)
				}
			})
		})
	}
}

func TestASlowRouteIsNeitherBlamedOnAGatewayNorAskedTwice(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet, c *client.Client) {
		offer(t, c, "slow", 1000)
		if f.writes.Load() != 1000 || c.Avoided() != nil {
			t.Errorf("1000 writes took %d tries, and %v is avoided", f.writes.Load(), c.Avoided())
		}
	})
}

func TestAGatewayThatFailsAtOnceDrawsFewCalls(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet, c *client.Client) {
		f.aIsCutOff.Store(true)
		offer(t, c, "r", 1000)
		if f.atA.Load() > 50 {
			t.Errorf("it was tried for %d of 1000 writes", f.atA.Load())
		}
	})
}

func TestAnIdleClientStopsPinging(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet, c *client.Client) {
		for range 2 {
			f.pings.Store(0)
			offer(t, c, "r", 1)
			time.Sleep(time.Hour)
			if pings := f.pings.Load(); pings == 0 || pings > 3*16 {
				t.Errorf("one write brought %d pings", pings)
			}
		}
	})
}
