package collector

import (
	"runtime"
	"runtime/debug"
	"testing"
)

var garbage []byte

func TestTendCollectsOnlyBeyondTheSlackAndGivesTheCoresBack(t *testing.T) {
	const slack = 32 << 20
	t.Setenv("GOGC", "")
	c := New(slack)
	if c == nil {
		t.Skip("there is no core to lend")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC()
	c.Tend()

	for _, step := range []struct{ garbage, collections uint32 }{{slack / 2, 0}, {slack * 3 / 4, 1}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range step.garbage >> 16 {
			garbage = make([]byte, 1<<16)
		}
		c.Tend()
		runtime.ReadMemStats(&after)
		if all, asked := after.NumGC-before.NumGC, after.NumForcedGC-before.NumForcedGC; all != step.collections || asked != all {
			t.Errorf("%d bytes more brought %d collections, of which %d were asked for; want %d", step.garbage, all, asked, step.collections)
		}
	}
	if n := runtime.GOMAXPROCS(0); n != 1 {
		t.Errorf("the process is left with %d cores", n)
	}
}

func TestTheEnvironmentsSettingStands(t *testing.T) {
	t.Setenv("GOGC", "50")
	if New(0) != nil {
		t.Error("there is a collector")
	}
}

func TestOnlyASmallHeapDoubles(t *testing.T) {
	for live, want := range map[uint64]uint64{10: 10, 100: 64, 1000: 500} {
		if got := headroom(live<<20) >> 20; got != want {
			t.Errorf("%d MB may grow by %d, and not %d", live, got, want)
		}
	}
}
