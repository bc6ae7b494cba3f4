package keeper

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
)

// An Avoided is a part that the cluster is working round.
type Avoided struct {
	Kind string `json:"kind"` // one of the kinds below
	Part string `json:"part"` // a host's name, a worker's, a shard's number, or a mailbox server's address
}

// The kinds of Avoided.
const (
	AvoidedHost   = "host"   // gets no new workers, while there is another
	AvoidedWorker = "worker" // leads nothing, and is about to be moved
	AvoidedShard  = "shard"  // is outrun by the rest of each quorum
	// AvoidedMailbox carries little mail. The keeper's process adds these, for only its post knows.
	AvoidedMailbox = "mailbox"
)

// avoided lists those parts, in order.
func (k *Keeper) avoided() (parts []Avoided) {
	for name, h := range k.fleet.hosts {
		if math.Round(h.trouble(k.loop.Now())) > 0 && len(k.fleet.hosts) > 1 {
			parts = append(parts, Avoided{AvoidedHost, name})
		}
	}
	latencies := map[int][]time.Duration{}
	for w := range k.holders {
		if w.Slow {
			parts = append(parts, Avoided{AvoidedWorker, w.Worker})
		}
		for _, l := range w.Latencies {
			latencies[l.Shard] = append(latencies[l.Shard], l.Average)
		}
	}
	for _, shard := range slowShards(latencies) {
		parts = append(parts, Avoided{AvoidedShard, strconv.Itoa(shard)})
	}
	slices.SortFunc(parts, func(a, b Avoided) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Part, b.Part)) })
	return parts
}

// holders yields the worker of each slot that has one.
func (k *Keeper) holders(yield func(*worker) bool) {
	for _, c := range k.crews {
		for i := range c.slots {
			if w := c.slots[i].holder; w != nil && !yield(w) {
				return
			}
		}
	}
}

// slowShards returns the shards that most of their workers find slow. Nothing is done about
// them here, and many measurements leave little to chance, so twice the usual is enough.
func slowShards(latencies map[int][]time.Duration) (slow []int) {
	const least = 20 * time.Millisecond
	typical := map[int]time.Duration{}
	for shard, each := range latencies {
		typical[shard] = median(each)
	}
	for shard, latency := range typical {
		if latency > least && latency > 2*median(slices.Collect(maps.Values(typical))) {
			slow = append(slow, shard)
		}
	}
	return slow
}

func median(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}
