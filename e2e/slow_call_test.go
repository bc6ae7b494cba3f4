package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// No store call then takes under 250 ms, so no write's stage of that name can.
func TestASlowStoreShowsInTheAnswerTheLogAndTheStatus(t *testing.T) {
	t.Parallel()
	c, calls := start(t, "--routes", "1", "--store-latency", "10ms,10ms"), 0
	for n := range 5 {
		eventually(t, "a shard is slowed", func() bool {
			return c.admin("PUT", fmt.Sprint("/v1/processes/store-", n, "/slowdown"), map[string]int{"factor": 30}, nil) == nil
		})
	}
	write := func() bool {
		calls++
		req := must(http.NewRequest("PUT", fmt.Sprint(c.URL(), "/v1/routes/route-1/sailings/s", calls), strings.NewReader(`{"seats":5}`)))
		req.Header = http.Header{"Idempotency-Key": {"k"}, "X-Request-Id": {"mine"}}
		resp := must(c.http().Do(req))
		resp.Body.Close()
		timing, store := resp.Header.Get("Server-Timing"), 0
		if m := regexp.MustCompile(`store;dur=(\d+)`).FindStringSubmatch(timing); m != nil {
			store = must(strconv.Atoi(m[1]))
		}
		t.Log(resp.Status, timing)
		return resp.StatusCode == 201 && store >= 250
	}
	eventually(t, "a write has waited for the store, and is logged", func() bool {
		return write() && regexp.MustCompile(`slow call.* request=mine op=open route=route-1 .*store;dur=`).MatchString(c.Output())
	})
	eventually(t, "the status names the route", func() bool {
		write()
		out, _ := command(t, nil, "status", "--admin", c.Admin)
		return strings.Contains(out, "The slowest routes of late:\n  route-1 ")
	})
}
