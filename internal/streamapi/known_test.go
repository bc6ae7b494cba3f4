package streamapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

// The stream's first check is due after 15 s.
func TestAnOutageBetweenTwoChecksUsesUpNoTTL(t *testing.T) {
	story := func(outage time.Duration) (err error) {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "data", headerTTL, "60")
			r.stall(outage)
			time.Sleep(45 * time.Second)
			r.want(200, "HEAD", "a", "")
			time.Sleep(14 * time.Second)
			if status := r.do("HEAD", "a", "").Code; status != 200 {
				err = fmt.Errorf("after 59 s in which it could be used, the stream gets %d", status)
			}
		})
		return err
	}
	if err := story(0); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "K149", "gets 404", story(12*time.Second))
}

// The protocol has a fork give out its source's offsets up to where they part.
func TestASourceTakesItsForksInheritedOffsets(t *testing.T) {
	var err error
	inRig(t, func(r *rig) {
		own := r.want(201, "PUT", "a", "question").next()
		forks := r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a").next()
		r.want(204, "POST", "a", "answer")
		r.holds("a", own, "answer")
		if a := r.do("GET", "a?offset="+forks, ""); a.text() != "answer" {
			err = fmt.Errorf("the fork's offset gets %d", a.Code)
		}
	})
	knownissue.Expect(t, "UA2", "gets 400", err)
}
