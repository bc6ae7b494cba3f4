// Package delay draws the waits that make a stand-in as slow as the cloud
// service that it stands in for.
package delay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// A Latency is a lognormal distribution, given by its median and its 99th
// percentile. The zero Latency is no delay. As a flag and in JSON it is written
// "10ms,80ms".
type Latency struct{ P50, P99 time.Duration }

// z99 is the 99th percentile of the standard normal distribution.
const z99 = 2.3263478740408408

// Draw returns one wait. The tail is not cut off.
func (l Latency) Draw(r *rand.Rand) time.Duration {
	if l.P50 <= 0 {
		return 0
	}
	sigma := math.Log(float64(max(l.P99, l.P50))/float64(l.P50)) / z99
	return time.Duration(min(float64(l.P50)*math.Exp(sigma*r.NormFloat64()), 1<<62))
}

func (l Latency) String() string {
	if l == (Latency{}) {
		return "0,0"
	}
	return l.P50.String() + "," + l.P99.String()
}

// Set parses "P50,P99".
func (l *Latency) Set(s string) error {
	first, second, _ := strings.Cut(s, ",")
	p50, err50 := time.ParseDuration(strings.TrimSpace(first))
	p99, err99 := time.ParseDuration(strings.TrimSpace(second))
	switch {
	case err50 != nil || err99 != nil:
		return fmt.Errorf("latency %q: want two durations, such as 10ms,80ms, or 0,0 for none", s)
	case p50 < 0 || p99 < p50:
		return fmt.Errorf("latency %q: want 0 <= P50 <= P99", s)
	case p50 == 0 && p99 != 0:
		return fmt.Errorf("latency %q: P50 can be 0 only if P99 is too", s)
	}
	*l = Latency{p50, p99}
	return nil
}

// Type names the flag's value in help text.
func (*Latency) Type() string { return "P50,P99" }

func (l Latency) MarshalText() ([]byte, error)  { return []byte(l.String()), nil }
func (l *Latency) UnmarshalText(b []byte) error { return l.Set(string(b)) }
