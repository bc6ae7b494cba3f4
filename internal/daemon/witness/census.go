package witness

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// A census is one numbered round that asks every machine of a large cluster about many shards at once. This file is `up`'s part.
//
// Shards ask one machine to take it. That taker splits the cluster into sections, and has a relay in each ask the rest of it.
// Every answer says how much further each shard has been seen to come, and is the most of those below it.
// No census depends on another, so any machine can take one, and several may at once.

const (
	// Censuses are censusEach apart for each machine, within these bounds.
	censusEach                 = 50 * time.Microsecond
	minCensusGap, maxCensusGap = 20 * time.Millisecond, 50 * time.Millisecond
	// sectionSize is how many machines a relay asks, on average.
	sectionSize = 32
	// maxStandings is how many fit a datagram. More shards than that have several censuses.
	maxStandings = 62
	// censusPoll is how often a taker or a relay collects answers.
	censusPoll = time.Millisecond
)

// Each part of a census has time for those below it to wait for the silent.
var (
	machinePace = pace{again: slowPatience / 4, patience: mutePatience, ifSilent: slowPatience}
	relayPace   = pace{again: slowPatience, patience: 150 * time.Millisecond, ifSilent: 150 * time.Millisecond}
	takerPace   = pace{again: 2 * slowPatience, patience: 400 * time.Millisecond, ifSilent: askTimeout}
)

func censusGap(machines int) time.Duration {
	return min(max(censusEach*time.Duration(machines), minCensusGap), maxCensusGap)
}

// laterRun stands for a count in a run that has followed the asker's.
const laterRun = math.MaxUint64

// furthest returns the count that a run has been seen to reach, if the machine knows better, and otherwise zero.
func (r recollection) furthest(own Run) uint64 {
	i := r.History.index(own.Boot)
	switch {
	case i < 0, r.beyond(History{own}).History == nil:
		return 0
	//guard:folder-from-copy-fails-no-census false
	case !r.knowsBetter(append(r.History[:i:i], own)):
		return 0
	//guard:census-tells-of-later-run false
	case r.History[i+1:].heldRecords():
		return laterRun
	}
	return r.History[i].Count
}

// A bureau is what a machine needs to take censuses, and to relay them.
type bureau struct {
	*pollster
	ofMachines atomic.Pointer[pace]

	mu      sync.Mutex
	busy    map[uint64]bool // the numbers of the datagrams that are being worked on
	waiting []*census       // have yet to begin
	taking  bool            // a goroutine is taking those
	relays  map[int]string  // by section
}

func newBureau(p *pollster) *bureau {
	b := &bureau{pollster: p, busy: map[uint64]bool{}, relays: map[int]string{}}
	b.ofMachines.Store(&machinePace)
	return b
}

type census struct {
	standings []standing
	found     findings // is ready once done is closed
	done      chan struct{}
}

// obeyDatagram answers a summons at once if it can, and otherwise in the background.
func (m *Mirror) obeyDatagram(s summons, from datagram.Asker) []byte {
	if s.Duty == toAnswer {
		return m.find(s.Standings).encode(s.Number)
	}
	b := m.bureau
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.busy[s.Number] {
		b.busy[s.Number] = true
		go func() {
			if found, err := m.obey(s); err == nil {
				from.Answer(found.encode(s.Number))
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			delete(b.busy, s.Number)
		}()
	}
	return nil
}

func (m *Mirror) obey(s summons) (findings, error) {
	switch {
	case s.Duty == toAnswer:
		return m.find(s.Standings), nil
	case s.Duty == toRelay && 0 <= s.Section && s.Section < s.Sections && s.Sections <= maxPolled:
		found, _ := m.bureau.askAll(m.circle().Sections(s.Sections)[s.Section], s.Standings)
		//guard:relay-adds-what-it-knows found.raise(m.find(s.Standings)) => found
		return found.raise(m.find(s.Standings)), nil
	case s.Duty == toTake && len(s.Standings) == 1:
		c, i := m.enrol(s.Standings[0])
		<-c.done
		return findings{{Step: c.standings[i].Step}}.raise(c.found[i : i+1]), nil
	}
	return nil, errors.New("that is no part of a census")
}

// find returns what this machine knows. It remembers the steps, so it knows of nearly every write, though it hears of counts late.
func (m *Mirror) find(standings []standing) findings {
	found := make(findings, len(standings))
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, s := range standings {
		known := recollection{m.remembered[s.Shard], m.firstHand[s.Shard]}
		found[i].Count = known.furthest(Run{Boot: s.Boot, Count: s.Count})
		//guard:census-spreads-no-step-of-earlier-run run.Boot != s.Boot => false
		if run := known.History.last(); run.Boot != s.Boot || s.Count == 0 {
			continue
		} else if run.Step > s.Step {
			found[i].Step = run.Step
		}
		//guard:machine-remembers-steps-of-census skip
		m.remembered.takeMarks(mark{Shard: s.Shard, Boot: s.Boot, Step: s.Step})
	}
	return found
}

// enrol returns a census that has yet to begin, and a shard's place in it.
func (m *Mirror) enrol(s standing) (*census, int) {
	b := m.bureau
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.waiting {
		if i := slices.IndexFunc(c.standings, func(o standing) bool { return o.Shard == s.Shard && o.Boot == s.Boot && o.Count == s.Count }); i >= 0 {
			c.standings[i].Step = max(c.standings[i].Step, s.Step)
			return c, i
		}
	}
	if n := len(b.waiting); n == 0 || len(b.waiting[n-1].standings) == maxStandings {
		b.waiting = append(b.waiting, &census{done: make(chan struct{})})
	}
	if !b.taking {
		b.taking = true
		go m.takeCensuses()
	}
	c := b.waiting[len(b.waiting)-1]
	c.standings = append(c.standings, s)
	return c, len(c.standings) - 1
}

// takeCensuses takes them until none waits. It begins the next only once the last is over, so it feeds no overload.
func (m *Mirror) takeCensuses() {
	for b := m.bureau; ; {
		b.mu.Lock()
		due := b.waiting
		b.waiting, b.taking = nil, len(due) > 0
		b.mu.Unlock()
		if len(due) == 0 {
			return
		}
		var taking sync.WaitGroup
		for _, c := range due {
			taking.Go(func() { time.Sleep(m.takeCensus(c)) })
		}
		taking.Wait()
	}
}

// takeCensus returns how long to rest afterwards.
func (m *Mirror) takeCensus(c *census) (rest time.Duration) {
	began, machines := time.Now(), len(m.cfg.Topology().Machines)
	sections, parts := m.circle().Sections(machines/sectionSize+1), make(chan findings)
	for i, section := range sections {
		go func() {
			parts <- m.bureau.askSection(section, summons{Duty: toRelay, Section: i, Sections: len(sections), Standings: c.standings})
		}()
	}
	c.found = (<-parts).raise(m.find(c.standings))
	// If even the first section is slow, the machines are overloaded, and are asked less.
	gap := max(censusGap(machines), min(2*time.Since(began), mutePatience))
	for range sections[1:] {
		c.found.raise(<-parts)
	}
	close(c.done)
	return gap - time.Since(began)
}

// askSection asks through the section's relay. If that fails it asks them all itself, and the first to answer is the next relay.
func (b *bureau) askSection(section []topology.Machine, s summons) findings {
	b.mu.Lock()
	relay := b.relays[s.Section]
	b.mu.Unlock()
	if i := slices.IndexFunc(section, func(m topology.Machine) bool { return m.Host == relay }); i >= 0 && s.Sections > 1 {
		//guard:section-of-silent-relay-is-asked-all-the-same p.first != "" => true
		if p := b.await(section[i:i+1], s, relayPace); p.first != "" {
			return p.found
		}
	}
	found, first := b.askAll(section, s.Standings)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.relays[s.Section] = first
	return found
}

func (b *bureau) askAll(machines []topology.Machine, standings []standing) (found findings, first string) {
	p := b.await(machines, summons{Duty: toAnswer, Standings: standings}, *b.ofMachines.Load())
	return p.found, p.first
}

func (b *bureau) await(to []topology.Machine, s summons, pace pace) *poll {
	p := b.begin(to, s, pace)
	for !b.tend(context.Background(), p) {
		time.Sleep(censusPoll)
	}
	return p
}
