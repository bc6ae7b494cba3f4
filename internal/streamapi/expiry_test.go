package streamapi

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

func TestAnOutageTakesNoStreamFromItsReader(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 4 * time.Second, time.Minute} {
		for begins := time.Duration(0); begins < 3*time.Second; begins += 400 * time.Millisecond {
			inRig(t, func(r *rig) {
				r.want(201, "PUT", "a", "data", headerTTL, "5")
				until := time.Now().Add(outage + 30*time.Second)
				go func() {
					for ; time.Now().Before(until); time.Sleep(time.Second / 2) {
						r.do("GET", "a?offset=now&live=long-poll", "")
					}
				}()
				time.Sleep(5*time.Second + begins)
				r.stall(outage)
				time.Sleep(time.Until(until))
				r.want(200, "HEAD", "a", "")
				time.Sleep(pollWait + 5600*time.Millisecond)
				r.want(404, "HEAD", "a", "")
			})
		}
	}
}

func TestAnOutagePutsOffAnExpiryByNoMoreThanItsLength(t *testing.T) {
	for version, inDoubt := range map[uint32]time.Duration{2: 0, streams.Version: 1300 * time.Millisecond} {
		inRig(t, func(r *rig) {
			r.version = version
			r.want(201, "PUT", "sliding", "", headerTTL, "100")
			r.want(201, "PUT", "fixed", "", headerExpiresAt, time.Now().Add(100*time.Second).Format(time.RFC3339))
			time.Sleep(49 * time.Second)
			r.stall(time.Hour)
			r.want(404, "HEAD", "fixed", "")
			time.Sleep(51 * time.Second)
			r.want(200, "HEAD", "sliding", "")
			time.Sleep(10*time.Second + inDoubt) // its slack, and what was in doubt before the outage
			r.want(404, "HEAD", "sliding", "")
		})
	}
}

// Bug K149. The stream's first check was due after 15 s.
func TestAnOutageBetweenTwoChecksUsesUpNoTTL(t *testing.T) {
	for _, outage := range []time.Duration{0, 12 * time.Second} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "data", headerTTL, "60")
			r.stall(outage)
			time.Sleep(45 * time.Second)
			r.want(200, "HEAD", "a", "")
			time.Sleep(14 * time.Second)
			r.want(200, "HEAD", "a", "")
		})
	}
}

// usable returns for how long a stream can be used from now on, outages apart, to a tenth of a second.
func (r *rig) usable(path string, outages int, outage, apart time.Duration) (usable time.Duration) {
	for next := apart; r.do("HEAD", path, "").Code == 200; usable += 100 * time.Millisecond {
		if usable >= next && outages > 0 {
			const unaware = 800 * time.Millisecond // a leader fires timers until one has waited 300 ms for its commit
			time.Sleep(unaware)
			r.stall(outage - unaware)
			next, outages = next+apart, outages-1
		}
		time.Sleep(90 * time.Millisecond) // a call takes the rest
	}
	return usable
}

func TestNoRunOfOutagesShortensATTL(t *testing.T) {
	for _, c := range []struct {
		outages       int
		outage, apart time.Duration
	}{{0, 0, 0}, {1, 12 * time.Second, 0}, {10, 2 * time.Second, 3300 * time.Millisecond}, {30, 1900 * time.Millisecond, 1700 * time.Millisecond}, {3, time.Hour, 15 * time.Second}} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "data", headerTTL, "60")
			time.Sleep(5900 * time.Millisecond) // so that the read writes nothing, and leaves no slack
			r.want(200, "GET", "a", "")
			got := r.usable("a", c.outages, c.outage, c.apart)
			if t.Logf("%v: %v", c, got); got < time.Minute || got > 60200*time.Millisecond+time.Duration(c.outages)*1300*time.Millisecond {
				t.Errorf("with %d outages of %v, the stream could be used for %v", c.outages, c.outage, got)
			}
		})
	}
}

func TestAnOutageBeforeARenewalIsNotGivenBack(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "data", headerTTL, "60")
		r.stall(time.Hour)
		r.want(204, "POST", "a", "more")
		r.want(201, "PUT", "b", "data", headerTTL, "60")
		time.Sleep(67400 * time.Millisecond)
		r.want(404, "HEAD", "a", "")
		r.want(404, "HEAD", "b", "")
	})
}

func TestAnUpgradeShortensNoTTL(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		inRig(t, func(r *rig) {
			r.version = version
			r.want(201, "PUT", "a", "data", headerTTL, "60")
			r.stall(12 * time.Second)
			r.upgrade()
			if got := r.usable("a", 0, 0, 0); got < time.Minute || got > 121*time.Second {
				t.Errorf("a stream of version %d could be used for %v", version, got)
			}
		})
	}
}

func TestAGroupMaySleepOnceItsLastTTLHasEnded(t *testing.T) {
	inRig(t, func(r *rig) {
		name := streams.GroupNames()[streams.GroupOf("a")]
		r.want(201, "PUT", "a", "data", headerTTL, "60")
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "data", headerTTL, "60")
		r.want(204, "POST", "a", "more")
		time.Sleep(30 * time.Second)
		if r.stored(); r.idle(t.Context(), name) {
			t.Error("the group would see no outage")
		}
		if left := r.swept(); left != 0 || !r.idle(t.Context(), name) {
			t.Errorf("the group has %d bytes left, or stays awake", left)
		}
	})
}

func TestAReadThatIsAnsweredLeavesAWholeTTL(t *testing.T) {
	inRig(t, func(r *rig) {
		r.delay(streams.Renew, 100*time.Millisecond)
		answers := map[int]int{}
		for wait := 1900; wait < 2300; wait += 20 {
			path := fmt.Sprint(wait)
			r.want(201, "PUT", path, "data", headerTTL, "2")
			time.Sleep(time.Duration(wait) * time.Millisecond)
			status := r.do("GET", path, "").Code
			answers[status]++
			time.Sleep(1900 * time.Millisecond)
			r.want(status, "HEAD", path, "")
		}
		if answers[200] == 0 || answers[404] == 0 || len(answers) != 2 {
			t.Errorf("the reads got %v", answers)
		}
	})
}

func TestATTLCountsFromWhenALiveReaderLeaves(t *testing.T) {
	for _, stays := range []time.Duration{1900 * time.Millisecond, 3900 * time.Millisecond, 9 * time.Second} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "data", headerTTL, "20")
			time.Sleep(time.Second)
			ctx, leave := context.WithTimeout(r.t.Context(), stays)
			defer leave()
			r.mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", Prefix+"a?offset=-1&live=sse", nil))
			time.Sleep(19900 * time.Millisecond)
			r.want(200, "HEAD", "a", "")
			time.Sleep(2200 * time.Millisecond)
			r.want(404, "HEAD", "a", "")
		})
	}
}

// A dawdler takes seconds over each write.
type dawdler struct{ *httptest.ResponseRecorder }

func (w dawdler) Write(p []byte) (int, error) {
	time.Sleep(8 * time.Second)
	return len(p), nil
}

func TestASlowReaderKeepsItsStreamAlive(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "data", headerTTL, "5")
		r.mux.ServeHTTP(dawdler{httptest.NewRecorder()}, httptest.NewRequest("GET", Prefix+"a?offset=-1&live=sse", nil))
		r.want(200, "HEAD", "a", "")
	})
}

// Bug CB2.
func TestATimeWithNoGatewayUsesUpNoTTL(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 20 * time.Second, 10 * time.Minute} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "data", headerTTL, "10")
			time.Sleep(3 * time.Second)
			r.with(func() { r.cutOff = true })
			time.Sleep(outage)
			r.with(func() { r.cutOff = false })
			if got := r.usable("a", 0, 0, 0); got < 7*time.Second || got > 10*time.Second {
				t.Errorf("after %v with no gateway, the stream could be used for %v", outage, got)
			}
		})
	}
}

// Bug CA3.
func TestAWrongClockUnderAGatewayFailsNoAppend(t *testing.T) {
	for name, trouble := range map[string]func(*rig, *group){
		"behind from its start": func(r *rig, _ *group) {
			r.with(func() { r.groups[streams.GroupNames()[streams.GroupOf("a")]].Advance(2 * time.Minute) })
		},
		"far ahead": func(_ *rig, g *group) {
			g.skew.Heed(0, state.Outcome{Status: state.Expired, At: (40 * 24 * time.Hour).Milliseconds()})
		},
	} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "")
			g := r.newServer().groupOf("a")
			trouble(r, g)
			if _, err := g.batched(&streams.Op{Verb: streams.Append, Path: "a", ContentType: "text/plain", Data: []byte("x")}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			r.holds("a", "-1", "x")
		})
	}
}
