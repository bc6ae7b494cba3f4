// Package timecheck compares a machine's clock with those of other machines.
//
// A route outvotes a wrong clock only while its workers are on several machines, and a keeper
// puts them all on one if the rest are down or avoided. So each launcher has its own clock
// checked against the witnesses', and runs no worker while they contradict it.
package timecheck

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/platform"
)

const (
	timePath = "/v1/time"

	// tolerance is less than the doubt at which a route's writes wait.
	tolerance  = 1500 * time.Millisecond
	askTimeout = time.Second
)

// A Checker is one machine's part in the comparison.
type Checker struct {
	Self     string // its host
	Topology func() topology.Topology
	Control  *httpjson.Client
	Now      func() time.Time
}

// Handle adds the calls of other machines, and of this one's launchers.
func (c Checker) Handle(mux *http.ServeMux) {
	mux.HandleFunc("GET "+timePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, c.Now().UnixMilli()) })
	mux.HandleFunc("GET "+platform.ClockPath, func(w http.ResponseWriter, r *http.Request) {
		ahead, err := c.Ahead(r.Context())
		if err != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
			return
		}
		httpjson.Answer(w, ahead.Milliseconds())
	})
}

// Ahead returns by how much this machine's clock is ahead of most witnesses', or behind them if it is
// negative. It is 0 unless most of the clocks that answer, this one included, contradict it the
// same way. So however far apart they all are, one in the middle is never outvoted.
func (c Checker) Ahead(ctx context.Context) (time.Duration, error) {
	others := slices.DeleteFunc(c.Topology().Witnesses(), func(m topology.Machine) bool { return m.Host == c.Self })
	type answer struct {
		ahead time.Duration
		err   error
	}
	answers := make(chan answer, len(others))
	for _, m := range others {
		go func() {
			// A call that is cancelled costs its connection, so those that are not needed run on.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			ahead, err := c.aheadOf(ctx, m)
			answers <- answer{ahead, err}
		}()
	}
	leads, agreed := []time.Duration{0}, 1
	for range others {
		a := <-answers
		if a.err != nil {
			continue
		}
		if leads = append(leads, a.ahead); a.ahead == 0 {
			agreed++
		}
		if 2*agreed > len(others) { // the rest cannot outvote these
			return 0, nil
		}
	}
	if len(leads) == 1 && len(others) > 0 {
		return 0, errors.New("no other machine tells its time")
	}
	slices.Sort(leads)
	if low := leads[(len(leads)-1)/2]; low > 0 {
		return low, nil
	}
	return min(leads[len(leads)/2], 0), nil
}

// aheadOf returns the least by which this clock differs from a machine's, or 0 if that is tolerable.
// A slow answer thus never counts against either.
func (c Checker) aheadOf(ctx context.Context, m topology.Machine) (time.Duration, error) {
	var milliseconds int64
	before := c.Now()
	if err := c.Control.Get(ctx, m.Control, timePath, &milliseconds); err != nil {
		return 0, err
	}
	theirs := time.UnixMilli(milliseconds)
	if ahead := before.Sub(theirs); ahead > tolerance {
		return ahead, nil
	}
	if ahead := c.Now().Sub(theirs); ahead < -tolerance {
		return ahead, nil
	}
	return 0, nil
}
