package admin

import (
	"fmt"
	"strings"
	"testing"
)

// Behind a load balancer, one admin port may have heard a machine before it died, and another not.
func TestNoSeriesFallsWhenAMachineIsLost(t *testing.T) {
	for _, heard := range []bool{true, false} {
		m := newMockup(t, 5, 2)
		if heard {
			m.get("/metrics")
		}
		m.ports["m3+0"].Close()
		var got, want string
		for line := range strings.Lines(m.get("/metrics").Body.String()) {
			if strings.HasPrefix(line, "mayfly_workers_started_total") {
				got += line
			}
		}
		for _, host := range []string{"m0", "m1", "m2", "m4"} {
			want += fmt.Sprintf("mayfly_workers_started_total{machine=%q} 100\n", host)
		}
		if got != want {
			t.Errorf("heard before: %v; the series are\n%s", heard, got)
		}
	}
}

func TestTheWorkOfAMachineThatHasLeftStillCounts(t *testing.T) {
	m := newMockup(t, 5, 2)
	m.lastTotals["gone"] = Totals{
		Counters: Counters{WorkersStarted: 7},
		Kinds:    map[string]Usage{KindWorker: {Processes: 3, CPUSeconds: 9, MemoryBytes: 1 << 20}},
	}
	if v := decode[Totals](t, m.get("/v1/totals")); v.Counters[WorkersStarted] != 507 || v.Kinds[KindWorker] != (Usage{CPUSeconds: 9}) {
		t.Errorf("%+v", v)
	}
}
