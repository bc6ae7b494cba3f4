package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
)

// Bug A400. The bookings take a sixth of the link, but the logs write their backlog many times over.
func TestACrewComesBackFromAnOutageOnABusyLink(t *testing.T) {
	if longest := silenceAfterAnOutage(t, 6*time.Second, 1e6); longest > recovery {
		t.Errorf("a route was silent for %v", longest.Round(ms))
	}
}

func TestACrewComesBackFromAnOutageOnALinkWithRoom(t *testing.T) {
	if longest := silenceAfterAnOutage(t, 6*time.Second, record.DefaultBandwidth); longest > recovery {
		t.Errorf("a route was silent for %v", longest.Round(ms))
	}
}

// Bug A403. The bookings take a quarter of the link, so their backlog needs it for seconds.
func TestACrewComesBackInTimeFromALongOutageOnABusyLink(t *testing.T) {
	var err error
	if longest := silenceAfterAnOutage(t, 20*time.Second, 0.64e6); longest > recovery {
		err = fmt.Errorf("a route was silent for %v", longest.Round(ms))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// silenceAfterAnOutage kills every shard of one crew for a time, under a load of 160 kB a second. It returns the
// longest silence of a route after that. The links then get room, so that every write is answered and checked.
func silenceAfterAnOutage(t *testing.T, outage time.Duration, bandwidth float64) (longest time.Duration) {
	const watch = 3 * recovery
	fleet{routes: 12, nodesPerWorker: 12, lifetime: time.Hour, seeds: 1, machines: lone, bandwidth: bandwidth}.serve(t, func(s *service) {
		setLinks := func(rate float64) {
			s.plan.bandwidth, s.plan.smallFirst = rate, true
			for _, k := range s.workers {
				k.network.rate, k.network.smallFirst = rate, true
			}
		}
		long := hold
		long.Details = strings.Repeat("x", 4000)
		var ops []*operation
		answered := map[*route]time.Duration{}
		// sell returns the longest silence meanwhile.
		sell := func(length time.Duration) (silence time.Duration) {
			for began := s.now; s.now < began+length && s.result.Failure == nil; s.runFor(25*ms, nil) {
				r := s.routes[len(ops)%len(s.routes)]
				ops = append(ops, r.operation("s1", long))
				s.begin(ops[len(ops)-1], pick(s.dice, s.gateways...), func() { answered[r] = s.now })
				silence = max(silence, s.now-max(answered[r], began))
			}
			return silence
		}

		setLinks(bandwidth)
		if silence := sell(recovery); silence > time.Second {
			t.Errorf("before the outage, a route was silent for %v", silence.Round(ms))
		}
		for _, shard := range s.shards {
			shard.down = s.now + outage
			s.reboot(shard)
		}
		sell(outage)
		longest = sell(watch)
		t.Logf("the longest silence was %v", longest.Round(ms))

		setLinks(record.DefaultBandwidth)
		s.await(patience, ops)
	})
	return longest
}
