package streamapi

import (
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// forkWhereAStreamEnded has a version make a fork at a path where version 1 has deleted a stream, and reads it with that one's offset.
func forkWhereAStreamEnded(t *testing.T, version uint32) (err error) {
	inRig(t, func(r *rig) {
		r.version = 1
		blue := r.want(201, "PUT", "a", "BLUE 1").next()
		r.want(201, "PUT", "b", "GREEN1")
		r.want(204, "POST", "b", "GREEN2")
		r.want(204, "DELETE", "a", "")
		r.raise(version)
		r.want(201, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		r.upgrade()
		if a := r.do("GET", "a?offset="+blue, ""); a.Code != 400 {
			err = fmt.Errorf("the reader of BLUE 1 gets %d %s", a.Code, a.text())
		}
	})
	return err
}

// Bug SM7.
func TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade(t *testing.T) {
	if err := forkWhereAStreamEnded(t, 3); err != nil {
		t.Error(err)
	}
}

// Such a fork has always taken its source's offsets, which are the same strings.
func TestAnOldForkTakesNoOffsetOfAStreamThatVersion1Ended(t *testing.T) {
	knownissue.Expect(t, "SM7", "200 GREEN2", forkWhereAStreamEnded(t, 2))
}

// Logs of version 2 are replayed, and its forks stay as it made them.
func TestAForkOfVersion2TakesOldOffsetsOnlyAtANewPath(t *testing.T) {
	inRig(t, func(r *rig) {
		r.version = 1
		blue := r.want(201, "PUT", "a", "BLUE 1").next()
		if green := r.want(201, "PUT", "b", "GREEN1").next(); green != blue {
			t.Fatalf("the streams end at %s and %s", blue, green)
		}
		r.want(204, "POST", "b", "GREEN2")
		r.raise(2)
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		r.want(201, "PUT", "new", "", headerForkedFrom, Prefix+"b")
		r.upgrade()
		r.want(400, "GET", "a?offset="+blue, "")
		r.holds("a", "-1", "GREEN1GREEN2")
		r.holds("new", blue, "GREEN2")
	})
}

// This is the price of that fix, TG5.
func TestANewForkOfAnOldStreamIsReadByItsOwnOffsets(t *testing.T) {
	inRig(t, func(r *rig) {
		r.version = 1
		old := r.want(201, "PUT", "a", "one").next()
		r.want(204, "POST", "a", "two")
		r.upgrade()
		own := r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a", headerForkOffset, old).next()
		r.want(400, "GET", "b?offset="+old, "")
		r.want(412, "POST", "b", "b", "If-Match", old)
		r.want(204, "POST", "b", "b", "If-Match", own)
		r.holds("b", "-1", "oneb")
		r.holds("b", own, "b")
		r.holds("a", own, "two")
		r.holds("a", old, "two")
	})
}

func TestOffsetsOfVersion2KeepWorking(t *testing.T) {
	inRig(t, func(r *rig) {
		r.version = 2
		sources := r.want(201, "PUT", "a", "one").next()
		forks := r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a").next()
		r.upgrade()
		if now := r.want(200, "HEAD", "b", "").next(); now != forks {
			t.Errorf("the fork ended at %s, and now at %s", forks, now)
		}
		r.want(201, "PUT", "c", "", headerForkedFrom, Prefix+"b", headerForkOffset, forks)
		for _, path := range []string{"b", "c"} {
			r.want(204, "POST", path, path, "If-Match", forks)
			r.holds(path, forks, path)
			r.holds(path, sources, path)
		}
	})
}
