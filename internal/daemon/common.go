package daemon

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file has the settings that all machines have in common. Their home is the catalog's list of machines, and
// a machine's file or flags only change them there: see [members.Settings]. A lone machine goes by its flags.

// common returns those settings, by the names of their flags.
func (s *Settings) common() map[string]*time.Duration {
	return map[string]*time.Duration{
		members.LogRetention: &s.Retention, members.TrustDisksAfter: &s.TrustDisksAfter, members.IdleAfter: &s.IdleAfter, members.MoveAfter: &s.MoveAfter,
	}
}

// noteCommon notes the machine's own values, once they are complete. Its command line has set the flags that are typed.
func (s *Settings) noteCommon(typed map[string]bool) {
	s.started = map[string]members.Word{}
	for name, value := range s.common() {
		source := members.FromFile
		if typed[name] {
			source = members.FromFlag
		} else if s.File == "" {
			source = members.FromContact
		}
		s.started[name] = members.Word{Value: *value, Source: source}
	}
}

// takeCommon has the machine go by a list's settings, and by those of its own that the list has yet to take.
func (m *machine) takeCommon(l members.List) {
	if m.IsLone() {
		return
	}
	l.Hear(m.self, m.started)
	for name, value := range m.common() {
		//guard:machine-goes-by-the-clusters-settings ok && => ok && false &&
		if s, ok := l.Settings[name]; ok && s.Value != *value {
			slog.Warn("this machine goes by the cluster's --"+name, "value", s.Value, "its_own", m.started[name].Value)
			*value = s.Value
		}
	}
}

func (m *machine) serveTrustWord(w http.ResponseWriter, _ *http.Request) {
	httpjson.Answer(w, m.started[members.TrustDisksAfter])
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
