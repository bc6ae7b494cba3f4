package daemon

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

func TestUptimeIsNotedAfterThatOfEarlierBoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, err := datadir.Lock(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Unlock()
		folder.Write(datadir.UptimeFile, []byte(`[{"boot":"2","reached":60000000000},{"boot":`))
		if known := readUptimes(folder.Path()); known != nil {
			t.Errorf("a damaged note is believed: %v", known)
		}
		folder.Write(datadir.UptimeFile, []byte(`[{"boot":"2","reached":60000000000}]`))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go noteUptime(ctx, folder, readUptimes(folder.Path()))
		after := func(d time.Duration) time.Duration {
			time.Sleep(d)
			synctest.Wait()
			known := readUptimes(folder.Path())
			if len(known) != 2 || known[0] != (vouch.Uptime{Boot: 2, Reached: time.Minute}) {
				t.Fatalf("the notes are %v", known)
			}
			return known[1].Reached
		}
		if first, later := after(noteUptimeEvery), after(2*noteUptimeEvery); later-first != 2*noteUptimeEvery {
			t.Errorf("the note goes from %v to %v", first, later)
		}
	})
}
