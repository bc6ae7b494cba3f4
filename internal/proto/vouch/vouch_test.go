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
		w := worker.Verdict()
		if got := time.Until(time.UnixMilli(w.Time)).Round(time.Minute); got != leap || w.Age > time.Minute {
			t.Errorf("after a leap of %v the verdict is %+v, which is %v ahead", leap, w, got)
		}
	}
}

func TestALauncherRestsUntilAWorkerAsks(t *testing.T) {
	const ms = time.Millisecond
	b := &Board{cells: new(cells)}
	for _, c := range []struct{ began, ended, asked, rest time.Duration }{ // ago
		{1900 * ms, 1800 * ms, 0, 1800 * ms},
		{1900 * ms, 1800 * ms, 700 * ms, 1100 * ms},
		{1900 * ms, 100 * ms, 700 * ms, 100 * ms},
		{time.Minute, time.Minute, 0, MaxRest},
	} {
		now := sinceBoot()
		b.cells.agreed.Store(now - c.began.Milliseconds())
		b.cells.posted.Store(now - c.ended.Milliseconds())
		if b.asked.Store(now - time.Hour.Milliseconds()); c.asked > 0 {
			b.asked.Store(now - c.asked.Milliseconds())
			b.Verdict().Ask()
		}
		if got := b.Verdict().Rest; got < c.rest || got > c.rest+time.Duration(sinceBoot()-now)*ms {
			t.Errorf("%+v: it has rested for %v", c, got)
		}
	}
}
