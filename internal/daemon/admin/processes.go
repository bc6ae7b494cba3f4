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
	sum.Unreachable, sum.each = silent, replies

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replies {
		s.lastTotals[r.from] = r.value
	}
	listed := map[string]bool{}
	for _, m := range machines {
		listed[m.name] = true
		sum.Stale = append(sum.Stale, s.lastTotals[m.name].Stale...)
	}
	for host, t := range s.lastTotals {
		for name, n := range t.Counters {
			sum.Counters[name] += n
		}
		for kind, u := range t.Kinds {
			if !listed[host] { // what it did still counts
				u = Usage{CPUSeconds: u.CPUSeconds}
			}
			so := sum.Kinds[kind]
			sum.Kinds[kind] = Usage{so.Processes + u.Processes, so.CPUSeconds + u.CPUSeconds, so.MemoryBytes + u.MemoryBytes, max(so.PeakBytes, u.PeakBytes)}
		}
	}
	return sum
}
