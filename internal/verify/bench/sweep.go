package bench

import (
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// A Sweep is one write to every route at once. It times the recovery from a
// fault that someone else injects, where the load alone would not: a quiet
// route may have no call waiting when it comes back.
type Sweep struct {
	At     float64          `json:"at"`     // seconds since the start
	Routes int              `json:"routes"` // how many were written to
	Waits  series.Histogram `json:"waits"`  // from At, of those that answered
	Silent int              `json:"silent"` // how many never did
}

// sweepAt makes a sweep at each of the times. The results are complete once the flows have ended.
func (l *Load) sweepAt(times []time.Duration) []Sweep {
	sweeps := make([]Sweep, len(times))
	for i, at := range times {
		s := &sweeps[i]
		s.At = at.Seconds()
		l.flows.Go(func() {
			if Sleep(l.arriving, at-l.Elapsed()) != nil {
				return
			}
			ctx, cancel := context.WithTimeout(l.calling, patience)
			defer cancel()
			for _, wait := range l.Probe(ctx, at, nil) {
				if s.Routes++; wait == series.Forever {
					s.Silent++
				} else {
					s.Waits.Record(time.Duration(float64(wait) * float64(time.Millisecond)))
				}
			}
		})
	}
	return sweeps
}

// quantile counts a route that never answered as having waited for ever.
func (s *Sweep) quantile(q float64) series.Millis { return s.Waits.Among(s.Routes, q) }

func (s *Sweep) add(o Sweep) {
	s.Routes += o.Routes
	s.Silent += o.Silent
	s.Waits.Add(o.Waits)
}
