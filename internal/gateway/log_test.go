package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// Over HTTP/2 a long poll goes by callback, until it turns out to be far from the end.
func TestLongPolls(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			routes := ledgertest.New("r")
			c := newCaller(t, New(Bookings, backendOf(routes), auth.Security{}, Limits{}), http2)
			open := func(n int) { c.Expect(fmt.Sprintf(`PUT sailings/s%d k {"seats":5}`, n), 201, "") }
			expect := func(query string, entries, next int) {
				t.Helper()
				var page struct {
					Entries []any
					Next    int
				}
				_, _, body := c.Call("GET log?" + query)
				err := json.Unmarshal(body, &page)
				if err != nil || len(page.Entries) != entries || page.Next != next {
					t.Errorf("%s: %s", query, body)
				}
			}
			for n := range 20 {
				open(n)
			}
			expect("wait_ms=10000&from=1", 20, 21)
			expect("wait_ms=10000&from=18", 3, 21)
			expect("wait_ms=10000&from=18&limit=2", 2, 20)
			expect("wait_ms=1&from=21", 0, 21)

			// A call that lacks only ticks is behind, and yet has to wait.
			for range 10 {
				routes.Pass(1)
			}
			opened := make(chan struct{})
			time.AfterFunc(50*time.Millisecond, func() { open(20); close(opened) })
			expect("wait_ms=10000&from=21", 1, 32)
			<-opened

			routes.Trim("r", 30)
			c.Expect("GET log?wait_ms=10000&from=29", 410, "log_trimmed")
		})
	}
}
