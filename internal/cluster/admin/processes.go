package admin

import (
	"context"
	"net/http"
	"time"
)

func (s *Server) gatherProcesses(ctx context.Context) Processes {
	replies, silent := askAll(ctx, s.roll, s.machines(), call[Processes](s.Control, http.MethodGet, "/v1/processes", nil))
	view := Processes{Processes: []Process{}, Unreachable: silent}
	for _, r := range replies {
		view.Processes = append(view.Processes, r.value.Processes...)
	}
	return view
}

func (s *Server) gatherTotals(ctx context.Context) Totals {
	machines := s.machines()
	sum := Totals{At: time.Now().UnixMilli(), Machines: len(machines), Kinds: map[string]Usage{}, Counters: Counters{}}
	replies, silent := askAll(ctx, s.roll, machines, call[Totals](s.Control, http.MethodGet, "/v1/totals", nil))
	sum.Unreachable = silent

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replies {
		s.lastTotals[r.from] = r.value
	}
	for _, m := range machines {
		t := s.lastTotals[m.name]
		sum.Stale = append(sum.Stale, t.Stale...)
		for name, n := range t.Counters {
			sum.Counters[name] += n
		}
		for kind, u := range t.Kinds {
			so := sum.Kinds[kind]
			sum.Kinds[kind] = Usage{so.Processes + u.Processes, so.CPUSeconds + u.CPUSeconds, so.MemoryBytes + u.MemoryBytes, max(so.PeakBytes, u.PeakBytes)}
		}
	}
	return sum
}
