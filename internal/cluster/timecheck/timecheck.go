// Package timecheck compares a machine's clock with those of other machines.
//
// A route outvotes a wrong clock only while its workers are on several machines, and a keeper
// puts them all on one if the rest are down or avoided. So each launcher has its own clock
// checked against the witnesses', and runs no worker while they contradict it.
package timecheck

import (
	"context"
	"encoding/json"
	"errors"
	"io"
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

// HandleTime adds the call of other machines. It needs no instance, so it is answered from the start.
func HandleTime(mux *http.ServeMux, now func() time.Time) {
	mux.HandleFunc("GET "+timePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, now().UnixMilli()) })
}

// Handle adds the call of this machine's launchers.
func (c Checker) Handle(mux *http.ServeMux) {
	mux.HandleFunc("GET "+platform.ClockPath, func(w http.ResponseWriter, r *http.Request) {
		ahead, err := c.ahead(r.Context())
		if err != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
			return
		}
		httpjson.Answer(w, ahead.Milliseconds())
	})
}

// ahead returns by how much this machine's clock is ahead of most witnesses', or behind them if it is
// negative. It is 0 unless most of the clocks that answer, this one included, contradict it the
// same way. So however far apart they all are, one in the middle is never outvoted.
//
// Silence vouches for nothing: if no machine agrees, and some have yet to answer, there is no verdict.
func (c Checker) ahead(ctx context.Context) (time.Duration, error) {
	others := slices.DeleteFunc(c.Topology().Witnesses(), func(m topology.Machine) bool { return m.Host == c.Self })
	answers := c.ask(ctx, others)
	leads, agreed, silent := []time.Duration{0}, 0, 0
	for range others {
		a := <-answers
		switch {
		case a.err != nil:
			silent++
		case a.ahead == 0:
			agreed++
			fallthrough
		default:
			leads = append(leads, a.ahead)
		}
		if 2*(1+agreed) > len(others) && agreed > 0 { // the rest cannot outvote these
			return 0, nil
		}
	}
	slices.Sort(leads)
	ahead := max(leads[(len(leads)-1)/2], 0) + min(leads[len(leads)/2], 0)
	if ahead == 0 && agreed == 0 && silent > 0 {
		return 0, errors.New("no seed or keeper that answers agrees with this machine's clock")
	}
	return ahead, nil
}

type answer struct {
	ahead time.Duration
	err   error
}

// ask sends one answer for each machine. A call that is cancelled costs its connection, so
// those that turn out not to be needed run on.
func (c Checker) ask(ctx context.Context, machines []topology.Machine) <-chan answer {
	answers := make(chan answer, len(machines))
	for _, m := range machines {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			ahead, err := c.aheadOf(ctx, m)
			answers <- answer{ahead, err}
		}()
	}
	return answers
}

// aheadOf returns the least by which this clock differs from a machine's, or 0 if that is tolerable.
// A slow answer thus never counts against either.
func (c Checker) aheadOf(ctx context.Context, m topology.Machine) (time.Duration, error) {
	before := c.Now()
	earliest, latest, err := c.timeOf(ctx, m)
	if err != nil {
		return 0, err
	}
	if ahead := before.Sub(latest); ahead > tolerance {
		return ahead, nil
	}
	if ahead := c.Now().Sub(earliest); ahead < -tolerance {
		return ahead, nil
	}
	return 0, nil
}

// timeOf returns bounds on what a machine's clock showed as it answered. An `up` from before
// this check refuses the call, but its refusal is dated to the second.
func (c Checker) timeOf(ctx context.Context, m topology.Machine) (earliest, latest time.Time, err error) {
	resp, err := c.Control.Open(ctx, http.MethodGet, m.Control, timePath, nil)
	if err != nil {
		return earliest, latest, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
	if err != nil {
		return earliest, latest, err
	}
	if resp.StatusCode != http.StatusOK {
		earliest, err = http.ParseTime(resp.Header.Get("Date"))
		return earliest, earliest.Add(time.Second), err
	}
	var milliseconds int64
	err = json.Unmarshal(body, &milliseconds)
	return time.UnixMilli(milliseconds), time.UnixMilli(milliseconds), err
}
