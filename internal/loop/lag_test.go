package loop

import (
	"testing"
	"time"
)

func TestOnlyALateTurnHasLag(t *testing.T) {
	l := New(1)
	l.After(time.Second, func() {})
	for _, turn := range []struct{ at, want time.Duration }{{time.Second / 2, 0}, {3 * time.Second, 2 * time.Second}, {time.Minute, 0}} {
		if l.Turn(turn.at, 0); l.Lag() != turn.want {
			t.Errorf("at %v the lag is %v, want %v", turn.at, l.Lag(), turn.want)
		}
	}
}
