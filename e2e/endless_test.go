package e2e

import (
	"iter"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// One write comes for each that is read, as it does on any busy route.
func TestReadingABusyRoutesLogEnds(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	route := c.client().Route("route-1")
	sailing := route.Sailing("noon")
	must(sailing.Open(deadline(t), 5000))
	write := func() {
		must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", TTL: time.Second}))
	}
	const most = 300
	if n := readWhileWriting(t, route.Log(deadline(t), 1), write, most); n == most {
		t.Errorf("the log had one entry when Route.Log began, which is still going after %d", n)
	}
	from := must(sailing.Seats(deadline(t))).Index + 1
	write()
	if n := readWhileWriting(t, c.library().History(deadline(t), "route-1", from), write, most); n == most {
		t.Errorf("one decision was left when Client.History began, which is still going after %d", n)
	}
}

func readWhileWriting[T any](t *testing.T, log iter.Seq2[T, error], write func(), most int) (n int) {
	for _, err := range log {
		check(t, err)
		if n++; n == most {
			break
		}
		write()
	}
	return n
}
