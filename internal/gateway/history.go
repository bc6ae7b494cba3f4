package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	maxPages = 4096 // that are being read, or wait for their turn

	// Pages share the mail with bookings, which a mailbox drops once 16 MiB wait for one listener.
	// So a gateway asks for only so many bytes at once. The more readers there are, the smaller their pages.
	historyBytes = 2 << 20
	leastPage    = 32 << 10
	historyWait  = 5 * time.Second // for a turn, and then 429

	// While so many writes and reads are in flight, a page takes a gateway or a worker about 2 ms, and pages take a seventh of the gateway's time.
	busyCalls = 8
	busyPage  = 128 << 10
	busyRate  = 8 << 20 // bytes a second
	// A follower that has fallen behind needs that much, to outrun the writes. An export's bytes count once for each busyCalls in flight, up to so many times.
	mostWeight = 4
)

// A historyLane is where the readers of old pages wait behind customers. See journal/decisions/fairness.md.
type historyLane struct {
	asked              *semaphore.Weighted
	followers, exports *rate.Limiter
}

func newHistoryLane() historyLane {
	return historyLane{semaphore.NewWeighted(historyBytes), rate.NewLimiter(busyRate, busyPage), rate.NewLimiter(busyRate, busyPage)}
}

// readHistory carries a mail.History to a route, when its turn has come. An export is a call that will not wait at the log's end.
func (g *Gateway) readHistory(ctx context.Context, r *route, request mail.Request, export bool) (state.Outcome, error) {
	if !g.pages.enter(&r.pages) {
		return state.Outcome{}, errOverloaded
	}
	defer g.pages.leave(&r.pages)
	pace, weight := g.history.exports, min(int(g.calls.inside.Load())/busyCalls, mostWeight)
	if !export {
		pace, weight = g.history.followers, min(weight, 1)
	}
	request.Bytes = min(max(historyBytes/int(g.pages.inside.Load()), leastPage), state.MaxHistory)
	if weight > 0 {
		request.Bytes = min(request.Bytes, busyPage/weight)
	}

	turn, cancel := context.WithTimeout(ctx, historyWait)
	defer cancel()
	if g.history.asked.Acquire(turn, int64(request.Bytes)) != nil {
		return state.Outcome{}, cmp.Or[error](ctx.Err(), errOverloaded)
	}
	release := sync.OnceFunc(func() { g.history.asked.Release(int64(request.Bytes)) })
	defer release()
	silent := time.AfterFunc(health.Tick, release) // a route that is down must not keep the others out
	o, err := g.backend.GroupClient.Do(ctx, r.Group, request)
	silent.Stop()
	if weight > 0 && len(o.Answer) > shortPage {
		time.Sleep(pace.ReserveN(time.Now(), min(weight*len(o.Answer), busyPage)).Delay())
	}
	return o, err
}
