package cluster

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster/membership"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file has the settings that all machines have in common. Their home is the catalog's list of machines, and
// a machine's file or flags only change them there: see [members.Settings]. A lone machine goes by its flags.

// common returns those settings, by the names of their flags.
func (s *Settings) common() map[string]*time.Duration {
	return map[string]*time.Duration{
		"log-retention": &s.Retention, membership.TrustDisksAfter: &s.TrustDisksAfter, "idle-after": &s.IdleAfter, membership.MoveAfter: &s.MoveAfter,
	}
}

// rankCommon notes the machine's own values, which f has in the end. Its command line has set the flags that are typed.
func (s *Settings) rankCommon(f *pflag.FlagSet, typed map[string]bool) {
	s.started, s.typed = members.Settings{}, typed
	for name, value := range s.common() {
		rank := members.Defaulted
		switch {
		case typed[name], s.File != "" && f.Changed(name):
			rank = members.Given
		case s.File == "":
			rank = members.Inherited
		}
		s.started[name] = members.Setting{Value: *value, Rank: rank}
	}
}

// noteCommon puts the machine's own values in its cache, ranked by what it knew when it last ran.
func (m *machine) noteCommon(c *membership.Cache) {
	if m.IsLone() {
		return
	}
	last, _ := membership.Read(m.Data) // findCluster has reported a failure
	started, heard := maps.Clone(m.started), last.List.Settings
	if last.Own == nil {
		heard = c.List.Settings
	}
	for name, s := range started {
		if m.typed[name] {
			s.Flag.Host = c.Self.Host
			started[name] = s
		}
	}
	m.own = started.Since(last.Own, heard)
	for name, s := range last.Edited {
		//guard:edit-ranks-as-of-when-it-was-seen !m.typed[name] => false
		if !m.typed[name] && s.Value == started[name].Value {
			m.own[name] = s
		}
	}
	// Nobody has had a reason to keep these up to date on a machine that is no seed, and has no keeper.
	if self, _ := c.List.Machine(c.Self.Host); last.Own == nil && c.Self.Roles.Keepers == 0 && !c.List.IsSeed(self) {
		for name, s := range m.own {
			s.Rank = min(s.Rank, members.Defaulted)
			m.own[name] = s
		}
	}
	c.Own, c.Edited = m.own, nil
}

// noteEdits ranks the values that a running machine's file now has, so that its next start undoes no change that comes after them.
func (s *Settings) noteEdits(cache *membership.Store, file map[string][]string) error {
	next, f := Settings{}, pflag.NewFlagSet("", pflag.ContinueOnError)
	next.Bind(f)
	file = maps.Clone(file)
	maps.DeleteFunc(file, func(name string, _ []string) bool { return next.common()[name] == nil || s.typed[name] })
	if err := next.takeSettings(f, file); err != nil {
		return err
	}
	cache.Update(func(c *membership.Cache) {
		edited := members.Settings{}
		for name, value := range next.common() {
			own, heard := c.Own[name], c.List.Settings[name]
			switch seen, ok := c.Edited[name]; {
			case s.typed[name] || *value == own.Value:
			case ok && *value == seen.Value:
				edited[name] = seen
			case heard.Rank > members.Given && *value == heard.Value && heard.Flag == members.Flag{}: // another has been started with it
				edited[name] = heard
			default:
				edited[name] = members.Setting{Value: *value, Rank: members.Above(own, heard)}
			}
		}
		c.Edited = edited
	})
	return nil
}

// takeCommon has the machine go by a list's settings, and by those of its own that the list has yet to take.
func (m *machine) takeCommon(l members.List) {
	if m.IsLone() {
		return
	}
	all := l.Settings.With(m.own)
	for name, value := range m.common() {
		//guard:machine-goes-by-the-clusters-settings ok && => ok && false &&
		if s, ok := all[name]; ok && s.Value != *value {
			slog.Warn("this machine goes by the cluster's --"+name, "value", s.Value, "its_own", m.started[name].Value)
			*value = s.Value
		}
	}
}

// packedAs returns the cluster's --nodes-per-worker, or this machine's until that is known.
func (m *machine) packedAs() int {
	if n := m.topology.List.NodesPerWorker; n != nil {
		return *n
	}
	return m.NodesPerWorker
}

// A duty is what `up` itself does on a machine that has a keeper or is a seed. Either can change at any time.
type duty struct {
	keeper, seed bool
	trustAfter   time.Duration
}

// setDuty has doDuties take up a change. Only the task that changes the machine calls it.
func (r *running) setDuty() {
	own, _ := r.topology.List.Machine(r.self)
	d := duty{r.cache.Get().Self.Roles.Keepers > 0 || r.runs(topology.Keeper), r.topology.List.IsSeed(own), r.TrustDisksAfter}
	select {
	case <-r.duties:
	default:
	}
	r.duties <- d
}

// doDuties does the latest duty, until ctx is done.
func (r *running) doDuties(ctx context.Context, self string, sweepStreams func(context.Context)) {
	for next := (duty{}); ctx.Err() == nil; {
		var jobs sync.WaitGroup
		d := next
		meanwhile, stop := context.WithCancel(ctx)
		if d.keeper {
			jobs.Go(func() { r.api.KeepPacked(meanwhile) })
			jobs.Go(func() { r.api.Catalog().Watch(meanwhile) }) // for the sweeper
			jobs.Go(func() { sweepStreams(meanwhile) })
			jobs.Go(func() { r.api.TrustDisksAfter(meanwhile, d.trustAfter) })
		}
		if d.seed {
			jobs.Go(func() { r.glean(meanwhile, self) })
		}
		for next == d && ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case next = <-r.duties:
			}
		}
		stop()
		jobs.Wait()
	}
}
