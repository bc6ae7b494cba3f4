package sim

import (
	"slices"
	"testing"
	"time"
)

// A shop is a service under an open load: the routes take turns at a write, and each write
// comes with a read.
type shop struct {
	*service
	rate     float64
	answered map[*route]time.Duration // when each last decided a write
	waits    []time.Duration          // of this second's writes
}

func (s *shop) trade(turn int) {
	if s.rate == 0 {
		return
	}
	r := s.routes[turn%len(s.routes)]
	op := r.operation("s1", hold)
	s.begin(op, pick(s.dice, s.gateways...), func() {
		s.answered[r], s.waits = s.now, append(s.waits, s.now-op.beganAt)
	})
	s.begin(pick(s.dice, s.routes...).operation("s1", readSeats), pick(s.dice, s.gateways...), func() {})
	s.after(time.Duration(float64(time.Second)/s.rate), func() { s.trade(turn + 1) })
}

// second lets one pass. It returns the median wait of its writes, and the longest that any route has been silent.
func (s *shop) second() (median, silence time.Duration) {
	letters, elections, launches := s.postOffice.letters, s.elections(), s.started
	s.waits = nil
	s.runFor(time.Second, nil)
	median = forever
	if slices.Sort(s.waits); len(s.waits) > 0 {
		median = s.waits[len(s.waits)/2]
	}
	for _, r := range s.routes {
		silence = max(silence, s.now-s.answered[r])
	}
	s.t.Logf("%3d writes, median %v; %d letters, queue %v; %d elections, %d launches", len(s.waits), median.Round(ms),
		s.postOffice.letters-letters, max(s.postOffice.busyUntil-s.now, 0).Round(ms), s.elections()-elections, s.started-launches)
	return median, silence
}

// The mailbox servers can pass on two and a half times the mail that the load needs. So whatever
// disturbs the cluster for a moment, it has the means to come back. With -v this shows each second.
func TestAClusterWithRoomToSpareComesBack(t *testing.T) {
	const routes, rate, room = 20, 40, 2.5
	for name, disturb := range map[string]func(*shop){
		"nothing":                     func(*shop) {},
		"the mail stops for a second": func(s *shop) { s.postOffice.busyUntil = s.now + time.Second; s.second() },
		"four times the load for two seconds": func(s *shop) {
			s.rate *= 4
			s.second()
			s.second()
			s.rate /= 4
		},
		"three workers in ten are killed": func(s *shop) {
			for _, k := range slices.Clone(s.workers) {
				if s.chance(0.3) {
					k.kill()
				}
			}
		},
		"every shard restarts": func(s *shop) {
			for _, shard := range s.shards {
				s.reboot(shard)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet{routes: routes, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(service *service) {
				s := &shop{service: service, rate: rate, answered: map[*route]time.Duration{}}
				s.trade(0)
				s.runFor(3*time.Second, nil)
				letters := s.postOffice.letters
				s.runFor(5*time.Second, nil)
				s.postOffice.perLetter = time.Duration(float64(5*time.Second) / float64(s.postOffice.letters-letters) / room)
				s.second()

				disturb(s)
				var median, longest time.Duration
				for ended := s.now; s.now < ended+15*time.Second; {
					var silence time.Duration
					median, silence = s.second()
					longest = max(longest, min(silence, s.now-ended))
				}
				if longest > recovery || median > 100*ms {
					t.Errorf("a route was silent for %v, and 15 s later the mail is %v behind", longest.Round(ms), max(s.postOffice.busyUntil-s.now, 0).Round(ms))
				}
				s.rate, s.postOffice = 0, postOffice{}
				s.runFor(time.Second, nil)
			})
		})
	}
}
