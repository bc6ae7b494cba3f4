package balancer

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const (
	// floor is more than lies between zones, and less than a write would notice.
	floor = 5 * time.Millisecond
	// fewestAnswers keeps a first handshake from counting as slowness.
	fewestAnswers = 4
	// fewestLate of its last 32 answers must have been late, where the others' were not.
	fewestLate = 5
	// probation is how long a slow server must look well. One that stutters often does for a moment.
	probation = 2 * health.Tick
	// truce is long enough for every measurement to be made afresh.
	truce = 4 * health.Tick
	// lasting is how long a server is avoided before its streams leave it. They do not come back, so one hiccup must not do.
	lasting = 2 * probation
)

// A judge decides from pings which servers to use. It has no clock.
type judge struct {
	servers    []record
	truceUntil time.Duration
	usual      time.Duration // what like last returned
}

type record struct {
	health.Gauge
	answers   int
	late      uint32 // a bit for each of the latest answers, which is set if that was slower than its like
	slowUntil time.Duration
	// shunnedUntil is slowUntil as it last was while the server was often late too.
	shunnedUntil time.Duration
	avoided      time.Duration // since when it has been, or 0
}

func (j *judge) answered(server int, took time.Duration) {
	s := &j.servers[server]
	s.Answered(took)
	s.answers++
	if s.late <<= 1; health.Slower(took, j.usual, floor) {
		s.late |= 1
	}
}

// oftenLate returns how many late answers set a server apart. On a busy host all have hiccups, and to avoid whichever had
// the last would leave the others its load. See journal/decisions/the-cliff.md.
func (j *judge) oftenLate() int {
	if len(j.servers) == 0 {
		return fewestLate
	}
	counts := make([]int, len(j.servers))
	for i, s := range j.servers {
		counts[i] = bits.OnesCount32(s.late)
	}
	slices.Sort(counts)
	return fewestLate + 2*counts[(len(counts)-1)/2]
}

// like returns the median latency of the servers that are answering, or the lower of the middle two.
func (j *judge) like(now time.Duration) time.Duration {
	var latencies []time.Duration
	for _, s := range j.servers {
		if s.answers >= fewestAnswers && s.Owed(now) < health.Stall {
			latencies = append(latencies, s.Average())
		}
	}
	if latencies == nil {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// review returns the servers to use, of which there is always one.
func (j *judge) review(now time.Duration) []int {
	like, often := j.like(now), j.oftenLate()
	j.usual = like
	var all, answering, fit []int
	quick := 0
	for i := range j.servers {
		s := &j.servers[i]
		all = append(all, i)
		if health.Slower(s.Owed(now), like, health.Doubt) {
			continue
		}
		answering = append(answering, i)
		if now >= j.truceUntil && s.answers >= fewestAnswers && health.Slower(s.Average(), like, floor) {
			if s.slowUntil = now + probation; bits.OnesCount32(s.late) >= often {
				s.shunnedUntil = s.slowUntil
			}
		}
		if now >= s.slowUntil || now < j.truceUntil {
			quick++
		}
		if now >= s.shunnedUntil || now < j.truceUntil {
			fit = append(fit, i)
		}
	}
	switch {
	case answering == nil:
		return all
	case 2*quick < len(answering):
		// The slowness has followed the load, and would follow it back again.
		j.truceUntil = now + truce
		return answering
	}
	return fit
}

// forsaken is told of each review, and returns the servers that have long been avoided.
func (j *judge) forsaken(now time.Duration, inUse []int) (servers []int) {
	for i := range j.servers {
		switch s := &j.servers[i]; {
		case slices.Contains(inUse, i):
			s.avoided = 0
		case s.avoided == 0:
			s.avoided = now
		case now >= s.avoided+lasting:
			servers = append(servers, i)
		}
	}
	return servers
}
