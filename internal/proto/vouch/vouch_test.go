package vouch

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAWorkerReadsWhatWasLastPosted(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "board"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := Open(int(f.Fd())); err == nil {
		t.Error("an empty file passes for a board")
	}
	launcher, err := Create(f)
	if err != nil {
		t.Fatal(err)
	}
	worker, err := Open(int(f.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	for _, leap := range []time.Duration{0, 24 * time.Hour, time.Minute, -24 * time.Hour, 0} {
		launcher.Post(Offset()+leap.Milliseconds(), Now())
		w := worker.Word()
		if got := time.Until(time.UnixMilli(w.Time)).Round(time.Minute); got != leap || w.Age > time.Minute {
			t.Errorf("after a leap of %v the word is %+v, which is %v ahead", leap, w, got)
		}
	}
}
