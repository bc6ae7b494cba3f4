package streamapi

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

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
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "sliding", "", headerTTL, "100")
		r.want(201, "PUT", "fixed", "", headerExpiresAt, time.Now().Add(100*time.Second).Format(time.RFC3339))
		time.Sleep(49 * time.Second)
		r.stall(time.Hour)
		r.want(404, "HEAD", "fixed", "")
		time.Sleep(51 * time.Second)
		r.want(200, "HEAD", "sliding", "")
		time.Sleep(10 * time.Second)
		r.want(404, "HEAD", "sliding", "")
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
