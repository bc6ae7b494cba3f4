package delay

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestDrawHasTheStatedPercentiles(t *testing.T) {
	l, r := Latency{10 * time.Millisecond, 80 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	waits := make([]time.Duration, 200_000)
	for i := range waits {
		waits[i] = l.Draw(r)
	}
	slices.Sort(waits)
	for percent, want := range map[int]time.Duration{50: l.P50, 99: l.P99} {
		if got := waits[len(waits)*percent/100]; (got - want).Abs() > want/30 {
			t.Errorf("p%d = %v, want %v", percent, got, want)
		}
	}
	if got := (Latency{}).Draw(r); got != 0 {
		t.Errorf("the zero latency drew %v", got)
	}
}

func TestText(t *testing.T) {
	for _, good := range []string{`"10ms,80ms"`, `"0,0"`, `"1s,1s"`} {
		var l Latency
		if err := json.Unmarshal([]byte(good), &l); err != nil {
			t.Error(err)
		}
		if back, _ := json.Marshal(l); string(back) != good {
			t.Errorf("%s came back as %s", good, back)
		}
	}
	for _, bad := range []string{"", "10ms", "10,80", "80ms,10ms", "0,5ms", "-1ms,1ms", "1ms,2ms,3ms"} {
		if new(Latency).Set(bad) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
