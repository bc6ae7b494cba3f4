package streamapi

import (
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade(t *testing.T) {
	var err error
	inRig(t, func(r *rig) {
		r.version = 1
		blue := r.want(201, "PUT", "a", "BLUE 1").next()
		r.want(201, "PUT", "b", "GREEN1")
		r.want(204, "POST", "b", "GREEN2")
		r.want(204, "DELETE", "a", "")
		r.upgrade()
		r.want(201, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		if a := r.do("GET", "a?offset="+blue, ""); a.Code != 400 {
			err = fmt.Errorf("the reader of BLUE 1 gets %d %s", a.Code, a.text())
		}
	})
	knownissue.Expect(t, "SM7", "200 GREEN2", err)
}

// The path's earlier stream was too short to have given out the offset.
func TestAForkAtAUsedPathTakesItsSourcesOldOffsets(t *testing.T) {
	var err error
	inRig(t, func(r *rig) {
		r.version = 1
		r.want(201, "PUT", "used", "BLUE")
		green := r.want(201, "PUT", "b", "GREEN1").next()
		r.want(204, "POST", "b", "GREEN2")
		r.upgrade()
		r.want(204, "DELETE", "used", "")
		r.want(201, "PUT", "new", "", headerForkedFrom, Prefix+"b")
		r.holds("new", green, "GREEN2")
		r.want(201, "PUT", "used", "", headerForkedFrom, Prefix+"b")
		if a := r.do("GET", "used?offset="+green, ""); a.Code != 200 || a.text() != "GREEN2" {
			err = fmt.Errorf("the source's reader gets %d %s", a.Code, a.text())
		}
	})
	knownissue.Expect(t, "TG5", "reader gets 400", err)
}
