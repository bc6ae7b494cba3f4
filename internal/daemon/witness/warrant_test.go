package witness

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func (m *machine) trusts(disk *volume, without int) quorum.Warrant {
	w := quorum.Warrant{Boot: disk.boot, Without: map[int]quorum.Trust{without: quorum.InPairs}}
	m.mirror.Load().takeWarrants(map[int]quorum.Warrant{m.shard.Number: w})
	return w
}

func TestAWarrantEndsTheWaitForItsSeedsUnderItsBoot(t *testing.T) {
	site, disk := newSite(t, fiveAnd()...), newVolume(t)
	site[0].run(disk)
	powerOff(site...)
	powerOn(site[:3]...)
	disk = disk.copy()
	_, err := site[0].judge(disk)
	if v, ok := errors.AsType[*shard.Vigil](err); !ok || v.Boot != disk.boot || v.Lost || !slices.Equal(v.Shards, []int{3, 4}) {
		t.Fatalf("the shard says %#v", err)
	}

	site[0].trusts(disk, 4)
	site[0].staysDown(disk, "it waits to hear from [m3 m4]", "mayfly trust-disks")
	given := site[0].trusts(disk, 3)
	site[0].staysDown(disk.copy(), "it waits to hear from")
	site[0].run(disk).mustBeIntact()
	if stored := quorum.WarrantIn(golden.Must(disk.Read(t.Context(), quorum.WarrantQuery(0)))); !stored.Has(given) {
		t.Errorf("the store has %v", stored)
	}
}

func TestATrustedDiskIsStillJudged(t *testing.T) {
	site, newest := newSite(t, fiveAnd()...), newVolume(t)
	r := site[0].run(newest)
	old := newest.copy()
	r.counts(3)
	powerOff(site...)
	powerOn(site[:4]...)
	_, err := site[0].judge(old)
	if v, ok := errors.AsType[*shard.Vigil](err); !ok || !v.Lost {
		t.Fatalf("the shard says %#v", err)
	}
	site[0].trusts(old, 4)
	site[0].run(old).mustBeLost()
}

// The keeper's machine, which is no seed, may be the only one that has not gone back.
func TestAWarrantDoesNotEndTheWaitForAKeepersMachine(t *testing.T) {
	site, disk := newSite(t, withShard, withShard, withShard, withShard, withShard, withKeeper), newVolume(t)
	site[0].run(disk)
	powerOff(site...)
	powerOn(site[:4]...)
	disk = disk.copy()
	site[0].trusts(disk, 4)
	site[0].staysDown(disk, "it waits to hear from [m4 m5]")
}
