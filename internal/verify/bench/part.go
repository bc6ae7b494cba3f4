package bench

import (
	"fmt"
	"math"
	"slices"
)

// A Part is one of several generators that share a run. Each has routes of its
// own, so it can check them alone, by one clock, and only small results need to
// be brought together. The zero value is the whole run.
type Part struct {
	Number int `json:"number"` // from 1
	Of     int `json:"of"`
}

func (p *Part) String() string { return fmt.Sprintf("%d/%d", max(p.Number, 1), max(p.Of, 1)) }

// Type names the flag's value in help text.
func (*Part) Type() string { return "I/N" }

// Set parses "2/4".
func (p *Part) Set(s string) error {
	if _, err := fmt.Sscanf(s, "%d/%d", &p.Number, &p.Of); err != nil || p.Number < 1 || p.Number > p.Of {
		return fmt.Errorf("want a part from 1/N to N/N")
	}
	return nil
}

func (p Part) first() bool { return p.Number <= 1 }

// routes returns the part's routes, from 0. The busiest are dealt first, each to
// the part that has the least traffic so far.
func (p Part) routes(shares []float64) (mine []int) {
	traffic := make([]float64, max(p.Of, 1))
	for route, share := range shares {
		least := slices.Index(traffic, slices.Min(traffic))
		if traffic[least] += share; least == max(p.Number, 1)-1 {
			mine = append(mine, route)
		}
	}
	return mine
}

// zipf returns each route's share of the traffic.
func zipf(routes int, exponent float64) []float64 {
	shares, sum := make([]float64, routes), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -exponent)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}
