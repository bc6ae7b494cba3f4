package streamapi

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/streams"
)

func TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath(t *testing.T) {
	inRig(t, func(r *rig) {
		// Each is the first command of its group, so all three end at one position and index.
		blue, green, plain := r.want(201, "PUT", "a", "BLUE 1").next(), r.want(201, "PUT", "b", "GREEN1").next(), r.want(201, "PUT", "orders/1", "PLAIN1").next()
		if blue[:33] != green[:33] || blue[:33] != plain[:33] {
			t.Fatalf("the streams end at %s, %s and %s", blue, green, plain)
		}
		r.want(204, "POST", "b", "GREEN2")
		earlier := []string{plain}
		for _, source := range []string{"a", "a", "b"} {
			r.want(204, "DELETE", "orders/1", "")
			end := r.want(201, "PUT", "orders/1", "", headerForkedFrom, Prefix+source).next()
			for _, old := range earlier {
				r.want(400, "GET", "orders/1?offset="+old, "")
				r.want(412, "POST", "orders/1", "x", "If-Match", old)
				r.want(400, "PATCH", "orders/1", "", headerFirst, old)
				r.want(400, "PUT", "c", "", headerForkedFrom, Prefix+"orders/1", headerForkOffset, old)
			}
			earlier = append(earlier, end)
		}
		r.holds("orders/1", green, "GREEN2")
	})
}

func (r *rig) upgrade() { r.raise(streams.Version) }

func (r *rig) raise(version uint32) {
	r.with(func() {
		for _, g := range r.groups {
			g.Raise(version)
		}
	})
}

func TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1(t *testing.T) {
	inRig(t, func(r *rig) {
		r.version = 1
		blue := r.want(201, "PUT", "a", "BLUE 1").next()
		if green := r.want(201, "PUT", "b", "GREEN1").next(); green != blue {
			t.Fatalf("the streams end at %s and %s", blue, green)
		}
		r.want(204, "POST", "b", "GREEN2")
		r.upgrade()
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		r.want(400, "GET", "a?offset="+blue, "")
		r.holds("a", "-1", "GREEN1GREEN2")
	})
}

func TestOffsetsOfVersion1KeepWorking(t *testing.T) {
	inRig(t, func(r *rig) {
		r.version = 1
		one := r.want(201, "PUT", "a", "one").next()
		two := r.want(204, "POST", "a", "two", "Idempotency-Key", "k").next()
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a", headerTTL, "5")
		r.raise(2)
		r.want(201, "PUT", "c", "", headerForkedFrom, Prefix+"b", headerForkOffset, two)
		r.upgrade()
		if again := r.want(204, "POST", "a", "two", "Idempotency-Key", "k").next(); again != two || len(two) != 33 {
			t.Errorf("the repeat got %s, and the first try %s", again, two)
		}
		for _, path := range []string{"a", "b", "c"} {
			r.want(204, "POST", path, path, "If-Match", two)
			r.holds(path, one, "two"+path)
		}
		r.want(204, "DELETE", "a", "")
		if r.passHours(); r.stored() != 0 {
			t.Errorf("%d bytes are stored", r.stored())
		}
	})
}

func TestAForkAtMinusOneBeginsAtTheFirstThatIsKept(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(204, "PATCH", "a", "", headerFirst, r.want(201, "PUT", "a", "one").next())
		end := r.want(204, "POST", "a", "two").next()
		fork := []string{headerForkedFrom, Prefix + "a", headerForkOffset, "-1", headerForkSubOffset, "2"}
		r.want(201, "PUT", "b", "!", fork...)
		r.want(204, "PATCH", "a", "", headerFirst, end)
		r.want(200, "PUT", "b", "!", fork...)
		r.holds("b", "-1", "tw!")
		r.want(201, "PUT", "c", "", fork[:2]...)
		r.want(409, "PUT", "c", "", fork...)
	})
}
