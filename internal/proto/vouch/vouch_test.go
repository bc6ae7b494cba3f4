package vouch

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyALoneMachineDoubtsAGreatLeapThatIsVouchedFor(t *testing.T) {
	const day = 24 * time.Hour
	for _, tc := range []struct {
		name  string
		alone bool
		leaps []time.Duration // from the first setting
		want  time.Duration
	}{
		{"in a cluster", false, []time.Duration{day}, day},
		{"a great leap", true, []time.Duration{day}, 0},
		{"a short freeze", true, []time.Duration{time.Minute}, time.Minute},
		{"set back", true, []time.Duration{-day}, -day},
		{"set back, and right again", true, []time.Duration{-day, 0}, 0},
	} {
		f, err := os.Create(filepath.Join(t.TempDir(), "board"))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if _, err := Open(int(f.Fd())); err == nil {
			t.Error("an empty file passes for a board")
		}
		launcher, err := Create(f, tc.alone)
		if err != nil {
			t.Fatal(err)
		}
		worker, err := Open(int(f.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		first := Offset()
		launcher.Post(first)
		for _, leap := range tc.leaps {
			launcher.Post(first + leap.Milliseconds())
		}
		w := worker.Word()
		if got := time.Until(time.UnixMilli(w.Time)).Round(time.Minute); got != tc.want || w.Alone != tc.alone || w.Age > time.Minute {
			t.Errorf("%s: the word is %+v, which is %v ahead", tc.name, w, got)
		}
	}
}
