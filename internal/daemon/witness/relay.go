package witness

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// In a large cluster a shard tells its counts only to its circle. Every machine still remembers every shard:
// it fetches all the counts from one chief a second. If it then knows better, it objects to that chief, which
// is in every circle. The chief refuses the shard's next count, unless it had only lagged and the count shows
// that. It also passes the objection on when the disk is judged. A bystander gains no vote by any of this.

// A relayed history is the last that a machine has heard of a shard since it started. What only its
// data folder says is never passed on, since that may be from a copy of the cluster.
type relayed struct {
	History
	shape uint32
}

// shapeOf names all of a history but the count and trail of its last run, which are all that change as a rule. It is never zero.
func shapeOf(h History) uint32 {
	h = slices.Clone(h)
	h[len(h)-1].Count, h[len(h)-1].Trail = 0, 0
	text, _ := json.Marshal(h)
	return uint32(xxhash.Sum64(text)) | 1
}

// noteHeard's caller holds mu.
func (m *Mirror) noteHeard(number int, h History) {
	if len(h) > 0 {
		m.heard[number] = relayed{h, shapeOf(h)}
	}
}

// A table is a chief's answer to a list of the shapes that a machine has, by shard.
type table struct {
	Counts []uint64 `json:"counts"`          // by shard; zero unless the chief has the same shape
	Trails []uint64 `json:"trails"`          // of those counts
	Others report   `json:"others,omitzero"` // where it has another
}

func (m *Mirror) table(shapes []uint32) table {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := table{make([]uint64, len(shapes)), make([]uint64, len(shapes)), report{}}
	for number, shape := range shapes {
		//guard:chief-passes-on-nothing-from-its-folder m.heard[number]; => (relayed{m.remembered[number], 2}), true;
		switch heard, is := m.heard[number]; {
		case !is:
		case heard.shape == shape:
			t.Counts[number], t.Trails[number] = heard.last().Count, heard.last().Trail
		default:
			t.Others[number] = heard.History
		}
	}
	return t
}

// shunFor is how long a chief is passed over, once a fetch from it has failed.
const shunFor = 30 * time.Second

// fetch takes up the table of the first chief that answers, so those that are dead or hang do not age
// the machine's memory. While none does, it tries only one a turn. Calls must not overlap.
func (m *Mirror) fetch(ctx context.Context, turn, shards int) {
	chiefs := m.circle().Chiefs
	likely := slices.DeleteFunc(slices.Clone(chiefs), func(c topology.Machine) bool { return time.Since(m.failedChiefs[c.Host]) < shunFor })
	if len(likely) == 0 && m.fetchFrom(ctx, chiefs[turn%len(chiefs)].Control, shards) {
		clear(m.failedChiefs)
	}
	//guard:bystander-tries-next-chief-at-once len(likely) => min(1, len(likely))
	for i := range len(likely) {
		chief := likely[(turn+i)%len(likely)]
		if m.fetchFrom(ctx, chief.Control, shards) {
			return
		}
		m.failedChiefs[chief.Host] = time.Now()
	}
}

// fetchFrom takes up one chief's table, and reports whether it got that.
func (m *Mirror) fetchFrom(ctx context.Context, chief string, shards int) bool {
	had, shapes := make([]relayed, shards), make([]uint32, shards)
	m.mu.Lock()
	for number := range shards {
		had[number] = m.heard[number]
		shapes[number] = had[number].shape
	}
	m.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var t table
	err := m.polite().Do(ctx, http.MethodPost, chief, tablePath, shapes, &t)
	if err != nil || len(t.Counts) != shards || len(t.Trails) != shards {
		return false
	}
	objections := map[int]recollection{}
	for number, count := range t.Counts {
		got := had[number]
		if h := t.Others[number]; len(h) > 0 {
			got = relayed{h, shapeOf(h)}
		} else if count > 0 && got.shape != 0 {
			got.History = slices.Clone(got.History)
			last := &got.History[len(got.History)-1]
			last.Count, last.Trail = count, t.Trails[number]
		} else {
			continue
		}
		if known, knowsBetter := m.hearRelayed(number, got); knowsBetter {
			objections[number] = known
		}
	}
	//guard:bystander-that-knows-better-objects false
	if len(objections) > 0 {
		m.polite().Do(ctx, http.MethodPost, chief, objectPath, objections, nil) // or else to the next chief
	}
	return true
}

// hearRelayed takes a history that may have been overtaken, unless the mirror knows better.
func (m *Mirror) hearRelayed(number int, got relayed) (known recollection, knowsBetter bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checkTrail(number, got.History)
	known = recollection{m.remembered[number], m.firstHand[number]}
	//guard:chief-that-is-behind-sets-no-bystander-back false
	if known.knowsBetter(got.History) {
		return known, true
	}
	//guard:chief-that-is-behind-sets-no-bystander-back true
	if !known.FirstHand || got.Count() > known.History.Count() {
		m.take(number, got.History)
		m.heard[number] = got
	}
	return known, false
}

// noteObjections keeps, for each shard, the objection that goes furthest beyond what this machine has heard.
func (m *Mirror) noteObjections(objections map[int]recollection) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(objections, func(number int, o recollection) bool {
		kept := m.objections[number]
		return kept.knowsBetter(m.remembered[number]) && kept.History.Count() >= o.History.Count()
	})
	maps.Copy(m.objections, objections)
}

func (m *Mirror) objection(number int) recollection {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.objections[number]
}
