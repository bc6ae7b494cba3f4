package shard

import (
	"testing"
	"time"
)

func TestOnlyAQuietShardWithASlowStoreHasLeisure(t *testing.T) {
	const ms = time.Millisecond
	var e leisure
	now := time.Duration(0)
	for _, step := range []struct {
		name         string
		calls, parts int // one call a millisecond
		took, want   time.Duration
	}{
		{"quick", 1000, 1, ms / 2, ms / 2},
		{"hung for one call", 1, 1, time.Minute, ms/2 + ms/20},
		{"slow", 1000, 1, 6 * ms, 6 * ms},
		{"very slow", 1000, 1, time.Second, MaxLeisure},
		{"at the start of a rush", 80, 20, 10 * ms, 0},
		{"busy", 1000, 20, 10 * ms, 0},
		{"quiet again", 200, 1, 10 * ms, 10 * ms},
	} {
		for range step.calls {
			now += ms
			e.at(now)
			e.took(step.took, step.parts)
		}
		if got := e.at(now); got != step.want {
			t.Errorf("%s: %v, want %v", step.name, got, step.want)
		}
	}
}
