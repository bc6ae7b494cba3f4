package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// The most that a cluster carries is found by a climb. The rate rises by stairs, until the cluster has been
// behind on two in a row. The most is what it decided on its best stair, whether it kept up there or not.
const (
	stairLength = 3 * time.Second
	stairRise   = 1.15
	keptUp      = 0.95 // of the writes that fell due

	// floodGuess is about how many times the rate a cluster is expected to carry. It only sizes the generator.
	floodGuess = 3
)

// The phases of a flood.
const (
	beforeFlood = iota
	climbing
	resting
	flooded
	afterFlood
)

func (l *Load) planFlood(cfg Config) []step {
	calm := min(cfg.Duration, 15*time.Second)
	climb := func(ctx context.Context, from time.Duration) (time.Duration, error) {
		to, err := l.climb(ctx, from, min(stairLength, cfg.Duration))
		l.pace.set(to, 1)
		l.pace.set(to+calm, cfg.Multiple*l.most/l.Rate)
		l.pace.set(to+calm+cfg.Duration, 1)
		l.pace.set(to+calm+cfg.Duration+calm, 0)
		return to, err
	}
	return []step{
		beforeFlood: {name: "before", pace: 1, length: min(calm, 10*time.Second)},
		climbing:    {name: "climb", pace: 1, lead: climb},
		resting:     {name: "rest", pace: 1, length: calm},
		flooded:     {name: Flood, pace: floodGuess * cfg.Multiple},
		afterFlood:  {name: "after", pace: 1, length: calm},
	}
}

// climb sets l.most, and returns when its last stair ended.
func (l *Load) climb(ctx context.Context, at, stair time.Duration) (time.Duration, error) {
	for pace, behind := stairRise, 0; behind < 2; pace, at = pace*stairRise, at+stair {
		l.pace.set(at, pace)
		if err := Sleep(ctx, at+stair-l.Elapsed()); err != nil {
			return at, err
		}
		writes := l.Between(at, at+stair).Streams[series.Writes]
		l.most = max(l.most, float64(writes.Done)/stair.Seconds())
		if behind++; float64(writes.Done) >= keptUp*float64(writes.Due) {
			behind = 0
		}
	}
	return at, nil
}

func (r *Result) printFlood(w io.Writer, p *Phase) {
	fmt.Fprintf(w, "flood: the most was %.0f writes/s; offered %.1f times that, it decided %.0f%% of it, with %.2f refusals for each call\n",
		r.Most, ratio(p.Writes.Offered, r.Most), 100*ratio(p.Writes.Goodput, r.Most), ratio(p.Refusals, p.Writes.Calls+p.Reads.Calls))
}
