package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// A plan is the character of one run. Each seed draws its own, and leaves most
// kinds of fault out: a bug that needs three kinds is then not drowned by the
// other thirty.
type plan struct {
	sizes            []int // of each group
	nodesPerWorker   int
	moves            bool // the routes change crews, and have the same shards so that running workers take them on
	spareShards      int  // to which records move
	noPiggybacks     bool // as on PostgreSQL and DynamoDB
	wary             bool // workers notice their long pauses, as real ones do; without it zombies do their worst
	keepers          int
	healing          bool // see Options
	catalog          bool // the routes are created through one, while faults last
	raised           bool // routes run the ledger as it is released, and so never at version 1
	stalls           bool // see stalls.go
	errands          bool // see errands.go
	messages         bool // see messages.go
	journeys         bool // see journeys.go
	line             bool // see line.go
	deployments      bool // workers may be started with other programs
	scale            int  // see snapshot.Config
	retention        time.Duration
	cache            int           // see worker.Config
	idleAfter        time.Duration // see keeper.Options
	crewCalls        float64       // likewise
	mostDynamicCrews int           // likewise
	mostAwake        int           // likewise

	lifetime, coldStart time.Duration
	storeDelay          delay.Latency
	canvass             time.Duration // how much longer claims and critical calls take, as in a large cluster
	mailDelay           time.Duration
	bandwidth           float64       // bytes a second between each worker and the store; 0 is no cap
	smallFirst          bool          // see network
	pageBytes           int           // at which the store ends every page, faults or none, if not 0
	wakeUp              time.Duration // the longest that a process takes to notice an event
	stepTime            time.Duration // by which a stopwatch goes on between readings

	calm, stormy time.Duration // how long before the faults start, and how long they last
	quiet        bool          // no call is made after the faults until there is a leader
	clients      int
	followers    int // of the first route
	operations   int // about how many the clients begin while faults last
	readShare    float64
	mixedKeys    bool // the writes' keys take every form in turn
	details      int  // the most bytes that a booking carries

	mishaps     [len(mishapNames)]float64 // the chance of each, whenever it could happen
	strikes     []*strike                 // those that this run uses
	strikeEvery time.Duration
	temptations [moments]float64 // the chance of a strike at each such moment
	budget      int              // of strikes at moments
	wrongClocks uint8            // a bit for each machine whose clock may go wrong; bit 0 is for a gateway's
	machines    int              // whose clocks the launchers share; 0 if each has its own
	nodeClocks  bool             // see Options.NodeClocks; wrongClocks then has a bit for each node number

	// A run with hindrances has a nemesis in place of the storm and the temptations.
	hindrances, harms []*strike
	cues              []moment // the steps at which its rounds begin
	lasting           float64  // the chance that a round leaves links blocked for several more
	horizon           int      // the most kinds of step that it lets pass before a move
	depth             float64  // the chance that a round goes on to a further race
	straggling        float64  // the chance that deposed leaders are sent calls, before it lets go
}

func newPlan(d dice) plan {
	if d.chance(nemesisShare) {
		return nemesisPlan(d)
	}
	return stormPlan(d)
}

// nemesisShare is the share of the seeds that have a nemesis.
const nemesisShare = 0.5

// nemesisPlan draws a run that is aimed at one busy route, with few kinds of fault and no noise.
func nemesisPlan(d dice) plan {
	p := plan{
		sizes:          []int{pick(d, 3, 3, 5)},
		nodesPerWorker: 1,
		keepers:        1,
		scale:          pick(d, 1, 1, 1, 64, 1024, 16384),
		retention:      pick(d, time.Hour, 2*time.Second, time.Second, 200*ms),
		details:        pick(d, 0, 0, 40, 1024),
		lifetime:       10 * time.Minute,
		coldStart:      d.span(10*ms, 100*ms),
		storeDelay:     pick(d, delay.Latency{P50: 10 * ms, P99: 80 * ms}, delay.Latency{P50: ms, P99: 5 * ms}),
		mailDelay:      d.span(ms/10, 5*ms),
		wakeUp:         pick(d, 0, ms/10),
		pageBytes:      pick(d, 0, 0, 0, 1),
		calm:           time.Second,
		stormy:         15 * time.Second,
		clients:        2,
		mixedKeys:      true,
		operations:     int(d.spread(10, 100)),
		readShare:      pick(d, 0.1, 0.4, 0.7),
		horizon:        3 + d.IntN(9),
		depth:          pick(d, 0, 0.3, 0.3, 0.7),
		lasting:        pick(d, 0, 0, 0.1, 0.3),
		straggling:     pick(d, 0.3, 0.9),
	}
	if d.chance(0.5) { // a second route shares the workers, so their calls go through the batcher
		p.sizes, p.nodesPerWorker = append(p.sizes, p.sizes[0]), 2
	}
	for range 1 + d.IntN(3) {
		p.hindrances = append(p.hindrances, favoured(d, hindrances))
	}
	for range 1 + d.IntN(4) {
		p.harms = append(p.harms, favoured(d, harms))
	}
	p.strikes = slices.Concat(p.hindrances, p.harms)
	for range 1 + d.IntN(4) {
		p.cues = append(p.cues, pick(d, cues...))
	}
	if d.chance(0.1) {
		p.mishaps[storeFails] = d.spread(0.1, 0.4)
	}
	if p.scale > 1 { // tables are collected, so let nodes lag behind that
		p.mishaps[deleteLandsLate], p.lasting = d.spread(0.1, 0.6), pick(d, 0, 0.3, 0.6)
	}
	return p
}

var cues = []moment{
	atConfirm, atPeek, atLoad, atWrite, atDelete, atClaim, atCampaign, atCampaign, atVote, atLead,
	atAppend, atAcknowledge, atRaise, atRejoin,
}

// favoured draws a strike, and those at the head of the list more often.
func favoured(d dice, from []strike) *strike {
	return &from[int(d.spread(1, float64(len(from)+1)))-1]
}

// stormPlan draws a run that may have anything: any shape of cluster, and any fault.
func stormPlan(d dice) plan {
	p := plan{
		sizes:          []int{pick(d, 5, 5, 5, 5, 3, 3, 3, 1)},
		nodesPerWorker: 1,
		keepers:        pick(d, 1, 1, 1, 2),
		scale:          pick(d, 1, 64, 1024, 4096, 16384, 16384),
		retention:      pick(d, time.Hour, time.Hour, 5*time.Second, time.Second, 200*ms),
		raised:         true,
		lifetime:       pick(d, 10*time.Minute, 10*time.Minute, time.Minute, d.span(8*time.Second, 30*time.Second)),
		coldStart:      d.span(10*ms, 300*ms),
		storeDelay:     pick(d, delay.Latency{P50: 10 * ms, P99: 80 * ms}, delay.Latency{P50: ms, P99: 5 * ms}),
		mailDelay:      d.span(ms/10, 20*ms),
		wakeUp:         pick(d, 0, ms/10, 2*ms),
		calm:           pick(d, 0, time.Second, 1500*ms),
		stormy:         d.span(2*time.Second, 25*time.Second),
		quiet:          d.chance(0.2),
		pageBytes:      pick(d, 0, 0, 0, 1, 300),
		clients:        1 + d.IntN(6),
		mixedKeys:      true,
		operations:     int(d.spread(20, 250)),
		readShare:      pick(d, 0.1, 0.4, 0.4, 0.9),
		details:        pick(d, 0, 40, 1024),
		strikeEvery:    d.span(150*ms, 4*time.Second),
		budget:         int(d.spread(2, 40)),
	}
	if d.chance(0.25) {
		for range 1 + d.IntN(2) {
			p.sizes = append(p.sizes, pick(d, p.sizes[0], p.sizes[0], 1, 3, 5))
		}
		p.nodesPerWorker = pick(d, 1, 2, 3, 3)
	}
	if d.chance(0.02) { // enough bytes to meet the bounds on letters and values
		p.details, p.readShare, p.operations = 32<<10-200, 0.1, 250
	}
	if d.chance(0.01) { // and a crowd, for those on backlogs and tails
		p.details, p.readShare, p.clients, p.operations = 32<<10-200, 0.1, 100, 800
	}
	variety := pick(d, 0.1, 0.2, 0.35, 0.7)
	for m := range p.mishaps {
		if d.chance(variety) {
			p.mishaps[m] = d.spread(0.003, 0.25)
		}
	}
	for m := storePageShort; m <= launchLate; m++ {
		p.mishaps[m] = min(10*p.mishaps[m], 0.6) // these have few chances
	}
	for len(p.strikes) == 0 {
		for i := range strikes {
			if d.chance(variety) {
				for range 1 + d.IntN(3) {
					p.strikes = append(p.strikes, &strikes[i])
				}
			}
		}
	}
	for m := range p.temptations {
		if d.chance(0.4) {
			p.temptations[m] = d.spread(0.03, 1) * allure[m]
		}
	}
	if d.chance(0.25) {
		p.forgetful(d)
	}
	switch draw := d.Float64(); {
	case draw < 0.2:
		p.withCatalog(d)
	case draw < 0.35:
		p.withDeployments(d)
	}
	// Mostly a minority of the first group, so that logged time can be judged.
	for _, n := range d.Perm(p.sizes[0])[:pick(d, p.sizes[0]/2, p.sizes[0]/2, p.sizes[0]/2, p.sizes[0])] {
		p.wrongClocks |= 1 << (n + 1)
	}
	if d.chance(0.2) {
		p.wrongClocks |= 1
	}
	if d.chance(0.25) { // a run moves few bytes, so only a low cap is ever felt
		p.bandwidth, p.smallFirst = d.spread(200, 2000)*float64(p.details+500), d.chance(0.5)
	}
	return p
}

// favour makes some strikes common in the plan.
func (p *plan) favour(names ...string) {
	times := 1 + len(p.strikes)/2
	for i, k := range strikes {
		if slices.Contains(names, k.name) {
			p.strikes = append(p.strikes, slices.Repeat([]*strike{&strikes[i]}, times)...)
		}
	}
}

// withCatalog makes a storm long enough for routes to be born in it and then used.
func (p *plan) withCatalog(d dice) {
	p.catalog, p.keepers = true, pick(d, 1, 2, 2)
	p.stormy = max(p.stormy, 8*time.Second)
	p.mishaps[provisionerStops] = pick(d, 0, 0.1, 0.3)
	if d.chance(0.4) {
		p.favour(ruinedRoute)
	}
}

func (p *plan) withDeployments(d dice) {
	p.deployments = true
	p.favour(pick(d, otherProgram, changedProgram, oldProgram, oldProgram), versionRaised)
}

// forgetful turns a plan on the rejoin rules. They matter only if a disk goes back
// just after a promise, while mail and store calls from before are still about.
func (p *plan) forgetful(d dice) {
	p.favour(oldDisk, emptyDisk)
	p.mishaps[mailLate], p.mishaps[storeSlow] = d.spread(0.1, 0.6), d.spread(0.01, 0.3)
	p.mishaps[mailLost] = pick(d, 0, d.spread(0.05, 0.4))
	p.temptations[atVote], p.temptations[atWrite] = d.spread(0.01, 0.2), d.spread(0.002, 0.03)
	p.calm, p.budget = time.Second, 60
}

func (p plan) String() string {
	s := fmt.Sprintf("groups of %v, %d nodes a worker, %d keepers, scale %d, retention %v, lifetime %v, store %v, pages of %d, mail %v\nfaults from %v for %v:",
		p.sizes, p.nodesPerWorker, p.keepers, p.scale, p.retention, p.lifetime.Round(ms), p.storeDelay, p.pageBytes, p.mailDelay.Round(ms/10),
		p.calm, p.stormy.Round(ms))
	if p.machines > 0 {
		s += fmt.Sprintf("\n  the launchers and a gateway share %d clocks", p.machines)
	}
	if p.bandwidth > 0 {
		s += fmt.Sprintf("\n  workers move %.0f KB/s", p.bandwidth/1000)
	}
	if p.noPiggybacks && p.nodesPerWorker > 1 {
		s += "\n  no write rides in a second call"
	}
	if p.followers > 0 && !p.catalog {
		s += fmt.Sprintf("\n  %d followers wait on the first route", p.followers)
	}
	if p.idleAfter > 0 {
		s += fmt.Sprintf("\n  routes sleep after %v, and dynamic crews split at %v calls a second", p.idleAfter.Round(ms), p.crewCalls)
	}
	if p.moves {
		s += "\n  routes change crews"
	}
	if p.catalog {
		s += "\n  (the routes are created meanwhile)"
	}
	for m, rate := range p.mishaps {
		if rate > 0 {
			s += fmt.Sprintf("\n  %s: %.1f%%", mishapNames[m], 100*rate)
		}
	}
	for i, k := range p.strikes {
		if i == 0 || k != p.strikes[i-1] {
			s += "\n  " + k.name
		}
	}
	return s
}
