package instance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// moved returns the boxes' first list, and one in which the catalog has moved from the first five to the last five.
func moved(boxes []*box) (first, last members.List) {
	first = listOf(boxes)
	first.Cluster, first.Revision = "ours", 1
	last = first.Clone()
	last.Revision = 2
	for i, b := range boxes[:5] {
		last.Catalog[i] = group.Record{Node: group.Node(i + 1), Shard: 5 + i, Born: group.Generation(i + 1)}
		last.SetDead(b.host, true)
	}
	return first, last
}

func give(boxes []*box, l members.List) {
	for _, b := range boxes {
		b.cluster, b.kept = l.Cluster, l
	}
}

// bootAll has some boxes answer, and do nothing by themselves.
func bootAll(t *testing.T, boxes, file []*box) {
	control, _ := httpjson.NewClient(auth.Security{})
	t.Cleanup(control.Close)
	for _, b := range boxes {
		b.member.Store(b.boot(file, control))
	}
}

func TestAMachineWhoseSeedsAreAllDeadFindsTheNewOnes(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 12)
	first, last := moved(boxes)
	give(boxes[5:10], last)
	give(boxes[10:11], first) // and the last has an empty folder
	startAll(boxes[5:], boxes)
	agreed(t, boxes[5:])
	for _, b := range boxes[10:] {
		if got := b.member.Load().List(); got.Version() != last.Version() {
			t.Errorf("%s goes by %+v", b.host, got.Version())
		}
	}
}

func TestRetiredSeedsFromOldSnapshotsStartNoClusterOfTheirOwn(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	first, last := moved(boxes)
	give(boxes[:5], first)
	give(boxes[5:], last)
	bootAll(t, boxes, boxes)
	m := boxes[0].member.Load()
	eventually(t, func() error {
		cause := m.settle(t.Context(), m.poll(t.Context(), m.view.Seeds()))
		if boxes[0].state().Instance != "" {
			t.Fatal("the retired seeds have started the cluster")
		}
		if m.List().Version() != last.Version() {
			return fmt.Errorf("it has its old list: %v", cause)
		}
		return nil
	})
}

// The retired seeds reach nobody else at first, and change their own list more often than the cluster has.
func TestRetiredSeedsThatRunByThemselvesGiveWayOnceTheyReachAnyone(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	first, last := moved(boxes)
	first.Revision = 100
	give(boxes[:5], first)
	give(boxes[5:], last)
	startAll(boxes[5:], boxes)
	real := agreed(t, boxes[5:])
	startAll(boxes[:3], slices.Concat(boxes[:5], makeBoxes(t, 10)[5:]))
	var err error
	if agreed(t, boxes[:3]).Instance != real.Instance {
		err = errors.New("the retired seeds run as a cluster of their own")
	}
	for _, b := range boxes[:3] {
		b.edit(boxes)
	}
	if now := agreed(t, slices.Concat(boxes[:3], boxes[5:])); now.Instance != real.Instance {
		t.Errorf("the cluster has gone from %+v to %+v", real, now)
	}
	knownissue.Expect(t, "J1", "a cluster of their own", err)
}

func TestAListOfAnotherClusterIsNotTaken(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	first, last := moved(boxes)
	give(boxes, first)
	bootAll(t, boxes[:1], boxes)
	last.Cluster = "theirs"
	m := boxes[0].member.Load()
	if m.Offer(last); m.List().Cluster != "ours" {
		t.Error("it goes by another cluster's list")
	}
}

func TestADrainedMachineLeavesAndStaysOutWithAnOlderFolder(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	first, last := moved(boxes)
	give(boxes, last)
	startAll(boxes[4:], boxes)
	agreed(t, boxes[4:])
	drained, next := boxes[4], last.Clone()
	if err := next.Drain(drained.host, true); err != nil {
		t.Fatal(err)
	}
	next.Remove(drained.host)
	next.Revision++
	for _, seed := range boxes[5:] {
		seed.member.Load().Offer(next)
	}
	drained.staysOut(ErrGone.Error())
	drained.stop()
	drained.kept, drained.cause = first, nil
	drained.start(boxes)
	drained.staysOut(ErrGone.Error())
}

// A new cluster has the first one's secret, and its file names one of that one's machines.
func TestANewMachineAppliesOnlyWhereMostOfItsSeedsAre(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes[:5])
	var applied atomic.Bool
	newcomer := boxes[5]
	newcomer.apply = func(context.Context, topology.Machine, string) error {
		applied.Store(true)
		return errors.New("it has applied, although the list does not lead to this machine yet")
	}
	newcomer.start(slices.Concat(boxes[:1], newBoxes(t)[1:5], boxes[5:6]))
	if newcomer.staysOut("does not lead to this machine yet"); applied.Load() {
		t.Fatal("it has applied to the other cluster")
	}
	newcomer.start(boxes[:6])
	newcomer.staysOut("it has applied")
}

func TestOnlyMostOfTheSeedsCallAMachineDead(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes)
	m := boxes[0].member.Load()
	boxes[4].stop()
	boxes[6].stop()
	eventually(t, func() error {
		if silent := slices.Sorted(slices.Values(m.Silent(t.Context(), time.Second))); !slices.Equal(silent, []string{"m4", "m6"}) {
			return fmt.Errorf("%v are silent", silent)
		}
		return nil
	})
	if silent := m.Silent(t.Context(), time.Hour); silent != nil {
		t.Errorf("%v have been silent for an hour", silent)
	}
	boxes[2].stop()
	boxes[3].stop()
	if silent := m.Silent(t.Context(), time.Nanosecond); silent != nil {
		t.Errorf("two seeds call %v dead", silent)
	}
}

// The seeds have lost their folders, and their file lacks a machine that had joined.
func TestARestoreInPlaceGoesOnFromTheListOfAnyMachine(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	boxes[5].kept = listOf(boxes)
	boxes[5].kept.Cluster, boxes[5].kept.Revision = "original", 2
	for _, b := range boxes {
		b.origin = stamp.Origin{Cluster: "original"}
	}
	bootAll(t, boxes[:6], boxes[:6])
	boxes[0].founds(Order{Replaces: []string{"original"}}) // m6 is down
	if !boxes[0].member.Load().List().Has("m6") {
		t.Error("the new cluster lacks the machine that had joined")
	}
}
