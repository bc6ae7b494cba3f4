package instance

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// A list goes back in time with its data folder. The machine that knows better may then be an outsider: one that
// the old list calls dead, or lacks because it joined later. No shard asks such a machine about its disk. So the
// seeds take its list, and it is a witness again.

const (
	// callEvery is how often a machine calls its seeds while they are away.
	callEvery = 200 * time.Millisecond
	// In a large cluster only witnesses are so eager, and so many of the machines that came last. If an old list lacks
	// any machine it lacks the last, and one caller brings the seeds a list with them all.
	eagerNewcomers = 12
	// listenFor is how long a seed has run at least, before it starts the cluster again.
	listenFor = 3 * callEvery
)

// callPause returns the longest that this machine leaves seeds alone that are away.
func (m *Member) callPause() time.Duration {
	_, v := m.snapshot()
	isNew := slices.ContainsFunc(v.Machines[max(len(v.Machines)-eagerNewcomers, 0):], func(o topology.Machine) bool { return o.Host == m.cfg.Self })
	if own, _ := v.Machine(m.cfg.Self); v.List.Has(m.cfg.Self) && (circle.IsSmall(v.Topology) || isNew || own.Keepers+own.Gateways > 0) {
		return callEvery
	}
	return m.watchPause()
}

// outsiders returns those that this machine can name.
func (m *Member) outsiders(v view) (found []topology.Machine) {
	seen := map[string]bool{}
	for _, machine := range v.Machines {
		seen[machine.Host] = true
	}
	add := func(host string) {
		if !seen[host] {
			seen[host], found = true, append(found, m.cfg.Locate(host))
		}
	}
	for _, machine := range v.List.Machines {
		if machine.Dead {
			add(machine.Host)
		}
	}
	for _, spec := range m.cfg.File() {
		add(spec.Host)
	}
	return found
}

// noteCaller remembers a machine that has named a newer list in a question, unless this one would ask it anyway.
// One that is no seed asks only its seeds, which may all have been replaced while it was cut off.
func (m *Member) noteCaller(q question) {
	own, v := m.snapshot()
	if !q.List.overrules(v.edition, own) {
		return
	}
	isSeed := func(host string) bool { machine, _ := v.List.Machine(host); return v.List.IsSeed(machine) }
	if _, isMapped := v.Machine(q.Host); !isMapped || !isSeed(q.Host) && !isSeed(m.cfg.Self) {
		select {
		case m.callers <- m.cfg.Locate(q.Host):
		default:
		}
	}
}

// takeCaller returns that machine, if there is one.
func (m *Member) takeCaller() []topology.Machine {
	select {
	case caller := <-m.callers:
		return []topology.Machine{caller}
	default:
		return nil
	}
}

// askOutsiders is catchUp with all of them, for a seed that is about to start the cluster. Later may be too late: once an
// old disk has run again, whoever remembers otherwise looks like a copy.
func (m *Member) askOutsiders(ctx context.Context) error {
	_, v := m.snapshot()
	brief, cancel := context.WithTimeout(ctx, m.patience/2) // as a rule they are dead
	defer cancel()
	if m.hearOutsiders(ctx, m.poll(brief, m.outsiders(v))) != nil {
		return errNewList
	}
	//guard:seeds-listen-for-outsiders-before-they-start-the-cluster false
	if m.cfg.Last != "" && !v.List.Alone {
		clock.Sleep(ctx, listenFor-time.Since(m.started))
	}
	if m.hearOutsiders(ctx, m.poll(ctx, m.takeCaller())) != nil {
		return errNewList
	}
	return nil
}

// callBackOutsiders has a running machine ask each that has called. It returns false when ctx is done, and true
// once it has a newer list from another instance. Its shards were then judged without a machine that may know better.
func (m *Member) callBackOutsiders(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case caller := <-m.callers:
			informant := m.hearOutsiders(ctx, m.poll(ctx, []topology.Machine{caller}))
			if own, _ := m.snapshot(); informant != nil && informant.Last != "" && informant.Last != own.Instance {
				return true
			}
		}
	}
}

// hearOutsiders takes up the newest list that a poll of outsiders has shown. It returns the state of its source, or nil if there is none.
func (m *Member) hearOutsiders(ctx context.Context, p poll) (informant *State) {
	for _, from := range p.sources {
		own, v := m.snapshot()
		if !from.edition.overrules(v.edition, own) {
			continue
		}
		// A hand-made copy of the cluster may list this machine too. But it has put its own hosts in the place of others.
		//guard:outsider-from-a-copy-is-not-heard l.Continues(v.List) => true
		if l, err := m.fetch(ctx, from); err == nil && l.Continues(v.List) {
			m.Offer(l)
			informant = &from.state
		}
	}
	return informant
}
