package streamapi

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
)

// delay holds up each op with a verb that sets out from now on.
func (r *rig) delay(verb streams.Verb, d time.Duration) {
	r.with(func() {
		r.travel = func(op streams.Op) {
			if op.Verb == verb {
				time.Sleep(d)
			}
		}
	})
}

func TestADeletionsKeyTakesNoLaterStream(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(404, "DELETE", "a", "", "Idempotency-Key", "early") // before the cluster's first stream
		old := r.want(201, "PUT", "a", "old").next()
		r.want(204, "DELETE", "a", "", "Idempotency-Key", "k")
		r.want(204, "DELETE", "a", "", "Idempotency-Key", "k")
		r.want(201, "PUT", "a", "new")
		r.passHours()
		r.want(204, "DELETE", "a", "", "Idempotency-Key", "k")
		r.want(404, "DELETE", "a", "", "Idempotency-Key", "early")
		r.want(422, "DELETE", "a", "", "Idempotency-Key", "k", "If-Match", old)
		r.holds("a", "-1", "new")
	})
}

func TestADeletionTakesOnlyTheStreamThatItNames(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, data := range []string{"", "data"} { // all empty streams end at one offset, but their ETags differ
			r.want(201, "PUT", "a", data)
			tag := r.want(200, "GET", "a", "").Header().Get("Etag")
			r.want(204, "DELETE", "a", "", "If-Match", tag)
			end := r.want(201, "PUT", "a", data).next()
			r.want(412, "DELETE", "a", "", "If-Match", tag)
			r.want(412, "POST", "a", "late", "If-Match", tag)
			later := r.want(204, "POST", "a", "more").next()
			r.want(412, "DELETE", "a", "", "If-Match", end)
			r.holds("a", "-1", data+"more")
			r.want(204, "DELETE", "a", "", "If-Match", later)
		}
	})
}

func TestABareDeletionThatLandsLateTakesNoLaterStream(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "old")
		r.delay(streams.Delete, 5*time.Second)
		first := r.later("DELETE", "a", "")
		time.Sleep(time.Second)
		r.delay(streams.Delete, 0)
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "new")
		first()
		r.holds("a", "-1", "new")
	})
}

func TestABareDeletionWhoseClientHasLeftIsNotBegun(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "new")
		left, leave := context.WithCancel(r.t.Context())
		leave()
		r.mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(left, "DELETE", Prefix+"a", nil))
		r.holds("a", "-1", "new")
	})
}

// Bug K147.
func TestALateCreationBringsBackNoDeletedStream(t *testing.T) {
	for _, body := range []string{"secret", pattern(2 * maxInline)} {
		for _, kind := range [][]string{nil, {headerForkedFrom, Prefix + "source"}} {
			for _, first := range []int{201, 200} {
				inRig(t, func(r *rig) {
					keyed := append([]string{headerKey, "k"}, kind...)
					if r.want(201, "PUT", "source", "", headerKey, "k"); first == 200 {
						r.want(201, "PUT", "a", body, kind...)
					}
					r.want(first, "PUT", "a", body, keyed...)
					r.want(200, "PUT", "a", body, keyed...)
					r.want(204, "DELETE", "a", "")
					r.want(410, "PUT", "a", body, keyed...)
					r.want(404, "GET", "a", "")
					r.want(201, "PUT", "a", "new", headerKey, "next")
					r.want(410, "PUT", "a", body, keyed...)
					r.holds("a", "-1", "new")
				})
			}
		}
	}
}
