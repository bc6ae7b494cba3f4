package health

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestLatency(t *testing.T) {
	const usualHedge = 18 * ms
	for name, c := range map[string]struct {
		calls          []time.Duration
		typical, hedge time.Duration
		falling        bool
	}{
		"nothing is known":          {nil, 0, usualHedge, false},
		"one slow call is no trend": {[]time.Duration{8 * ms, 10 * ms, 900 * ms, 12 * ms}, 12 * ms, usualHedge, false},
		"two are":                   {[]time.Duration{8 * ms, 10 * ms, 900 * ms, 800 * ms}, 800 * ms, usualHedge, false},
		"every call is slow":        {[]time.Duration{400 * ms, 500 * ms, 900 * ms, 800 * ms}, 800 * ms, 500 * ms, false},
		"one is fast again":         {[]time.Duration{400 * ms, 500 * ms, 900 * ms, 800 * ms, 9 * ms}, 800 * ms, usualHedge, true},
		"three are":                 {[]time.Duration{900 * ms, 800 * ms, 9 * ms, 11 * ms, 7 * ms}, 11 * ms, usualHedge, false},
	} {
		var l Latency
		for _, took := range c.calls {
			l.Observe(took)
		}
		if l.Typical() != c.typical || l.HedgeAfter(usualHedge) != c.hedge || l.Falling() != c.falling {
			t.Errorf("%s: typical %v, hedge after %v, falling %v", name, l.Typical(), l.HedgeAfter(usualHedge), l.Falling())
		}
	}
}

func TestADebtRunsFromTheFirstCallAfterAnAnswer(t *testing.T) {
	var d Debt
	d.Ask(10 * ms)
	d.Ask(20 * ms)
	if owed := d.Owed(50 * ms); owed != 40*ms {
		t.Errorf("two calls are owed for %v", owed)
	}
	d.Pay()
	if owed := d.Owed(60 * ms); owed != 0 {
		t.Errorf("after an answer %v is owed", owed)
	}
}
