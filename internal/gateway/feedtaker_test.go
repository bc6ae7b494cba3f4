package gateway

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestTheLoopLeavesAFeedsPageWholeUnlessItCanSendAllOfIt(t *testing.T) {
	failing := func(fail func() error) func(*follower) {
		return func(f *follower) {
			render := f.feed.endpoint.Change
			f.feed.endpoint.Change = func(out *Reply, c *state.Change) error {
				if c.Key == "second" {
					return fail()
				}
				return render(out, c)
			}
		}
	}
	for obstacle, put := range map[string]func(*follower){
		"":                       func(*follower) {},
		"a reset":                func(f *follower) { f.begin(position{}) },
		"its goroutine's work":   func(f *follower) { f.busy.Lock() },
		"a consumer that is far": func(f *follower) { f.feed.lines = make([]byte, feedBacklog) },
		"an error":               failing(func() error { return errors.New("unreadable") }),
		"a panic":                failing(func() error { panic("unreadable") }),
	} {
		l := newLender(t, 1, "r")
		l.write("r", "s", "lend first 1000")
		l.write("r", "s", "lend second 1000")
		to := &feed{gateway: l.gateway, endpoint: l.gateway.endpoints[0]}
		f := newFollower(to, &route{Group: l.groups["r"].listed}, position{next: 1})
		taker := &feedTaker{f, t.Context(), f.tailed}
		put(f)
		before, next := len(to.lines), f.next
		taken := taker.offer(l.groups["r"].Feed(1, nil, shortPage))
		switch sent := string(to.lines[before:]); {
		case obstacle == "" && (!taken || f.next != 3 || strings.Count(sent, "\n") != 3):
			t.Errorf("with nothing in the way it has sent %q, and goes on from %d", sent, f.next)
		case obstacle != "" && (taken || f.next != next || sent != "" || len(f.out.json) > 0 || f.hasty):
			t.Errorf("in spite of %s it has taken some of the page: %q, %q", obstacle, sent, f.out.json)
		}
	}
}
