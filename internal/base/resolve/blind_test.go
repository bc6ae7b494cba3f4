package resolve

import (
	"errors"
	"testing"
)

func TestAProcessIsBlindedOnlyByAFailureAfterALoss(t *testing.T) {
	failed := errors.New("no such host")
	for _, c := range []struct {
		before, after bool // the files are denied
		err           error
		want          bool
	}{{false, true, failed, true}, {false, true, nil, false}, {false, false, failed, false}, {true, true, failed, false}} {
		denied := c.before
		s := sight{lost: make(chan struct{}), denied: func() bool { return denied }}
		s.note(nil)
		denied = c.after
		s.note(c.err)
		s.note(c.err)
		blinded := false
		select {
		case <-s.lost:
			blinded = true
		default:
		}
		if blinded != c.want {
			t.Errorf("%+v: blinded is %t", c, blinded)
		}
	}
}
