package backup

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// The earlier event was dated a year ahead of this clock, and indexes were then given out for a month.
func TestARestoreByAClockThatIsBehindIsDatedAfterWhatItsBackupShows(t *testing.T) {
	ahead := time.Now().AddDate(1, 0, 0).UnixMilli()
	for _, earlier := range []string{"nothing", "a restore", "an accepted loss"} {
		g, shards := group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{0}}, memstore.NewShards(1)
		m, dir := manifestOf("a"), t.TempDir()
		inventories, _ := provision.Inspect(t.Context(), shards, g)
		var last uint64
		switch earlier {
		case "a restore":
			m.Restored, last = ahead, uint64(ahead)
		case "an accepted loss":
			inventories[0].Records[0].Term, last = uint64(ahead), uint64(ahead)
		}
		provision.AcceptLoss(t.Context(), shards, inventories...)

		var plain bytes.Buffer
		summary, err := dump.Write(&plain, onDisk(t, shards[0].Load(), g.Partition(1)), func(store.Boot) error { return nil })
		must(t, err)
		m.Shards[0].Dump = &summary
		must(t, os.WriteFile(dumpPath(dir, 0), zstd.EncodeTo(nil, plain.Bytes()), 0o600))
		card, err := Restore(t.Context(), dir, m, Target{Data: t.TempDir(), Self: "a"})
		must(t, err)

		if last == 0 {
			if off := time.Since(time.UnixMilli(card.Restored)).Abs(); off > time.Hour {
				t.Errorf("a right clock dates the restore %v off", off)
			}
		} else if floor, given := state.Floor(uint64(card.Restored)), state.Floor(last)+20_000*30*24*3600; floor <= given {
			t.Errorf("after %s it goes on from index %d, and %d has been given out", earlier, floor, given)
		}
	}
}

// Only the seeds' dates count, and the event's records may be on none of them.
func TestARestoreIsDatedAfterWhatOtherMachinesDumpsShow(t *testing.T) {
	ahead, other := uint64(time.Now().AddDate(1, 0, 0).UnixMilli()), records{}
	other.note("deleted", provision.DateItem(ahead))
	m := Manifest{Dated: lastDate([]records{{}, other})}
	if date, err := m.date(t.Context(), t.TempDir(), nil); err != nil || uint64(date) <= ahead {
		t.Errorf("it is dated %d, and the event %d: %v", date, ahead, err)
	}
}
