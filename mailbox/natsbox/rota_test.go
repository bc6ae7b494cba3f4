package natsbox

import (
	"testing"
	"time"
)

func TestOnlyAQuietHubOfManyPromptServersPingsLess(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		servers           int
		letterEvery, took time.Duration
		least, most       int // rounds in ten seconds
	}{
		"few servers": {4, 5 * ms, ms, 200, 200},
		"busy":        {16, ms / 5, ms, 199, 200},
		"quiet":       {16, 4 * ms, ms, 25, 27},
		"nearly idle": {16, 200 * ms, ms, 16, 17},
		"one is slow": {16, 5 * ms, 20 * ms, 190, 200},
		"one server":  {1, ms, 20 * ms, 0, 0},
	} {
		var r rota
		rounds := 0
		for now := time.Duration(0); now < 10*time.Second; now += c.letterEvery {
			if r.sent(c.servers, now) {
				rounds++
				r.timed(c.took, now)
			}
		}
		if rounds < c.least || rounds > c.most {
			t.Errorf("%s: %d rounds", name, rounds)
		}
	}
}

// Each of sixteen gateways sends 250 letters a second. One's complaint moves a lane: see TestAComplaintGoesTwoHopsAndThenDiesOut.
func TestQuietHubsLeaveASlowServerWithinFiveSeconds(t *testing.T) {
	const fronts, onset = 16, 10 * time.Second
	for name, c := range map[string]struct {
		weather weather
		least   int // hubs that have left it
	}{"stuttering": {stuttering, fronts}, "lagging": {lagging, fronts}, "lossy": {lossy, 3}} {
		fewest := fronts
		for seed := range uint64(20) {
			left := 0
			for i := range uint64(fronts) {
				hub, w := newTiming(fronts, seed*fronts+i), weather(healthy)
				var r rota
				for now := time.Duration(0); now < onset+5*time.Second; now += 4 * time.Millisecond {
					if now == onset {
						w = onlyFirst(c.weather)
					}
					if r.sent(fronts, now) {
						hub.now = now
						hub.run(roundGap(fronts), func(t *timing, server int) time.Duration {
							took := w(t, server)
							if server == 0 { // the others' pauses would only make it warier
								r.timed(took, now)
							}
							return took
						}, func() {})
					}
				}
				if hub.shed(0) == 1 {
					left++
				}
			}
			fewest = min(fewest, left)
		}
		if t.Logf("%s: %d hubs at least", name, fewest); fewest < c.least {
			t.Fail()
		}
	}
}

// Bug QO4.
func TestAHubPingsLessWhileMostServersAreLate(t *testing.T) {
	const usual = 50 * time.Millisecond
	var r rota
	rounds := 0
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if r.sent(16, now) {
			rounds++
			r.usually(usual)
			r.timed(usual, now)
		}
	}
	if rounds > 20 {
		t.Errorf("%d rounds", rounds)
	}
}
