package instance

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// The machine's `up` runs on behind a cut link, while the catalog moves to five others that are on its list.
func TestAMachineThatWasCutOffFindsTheNewSeeds(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 11)
	first, last := moved(boxes)
	give(boxes, first)
	startAll(boxes, boxes)
	agreed(t, boxes)

	away := boxes[10]
	away.edit(makeBoxes(t, 11))
	m := away.member.Swap(nil)
	last.SetDead(away.host, true)
	for _, b := range boxes[:5] {
		b.stop()
	}
	for _, b := range boxes[5:10] {
		b.member.Load().Offer(last)
	}

	// Its time is counted in its own calls to the old seeds, so that busy cores take none of it.
	var calls atomic.Int64
	off := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer off.Close()
	mended := slices.Clone(boxes)
	for i, b := range boxes[:5] {
		mended[i] = &box{host: b.host, address: off.Listener.Addr().String()}
	}
	away.member.Store(m)
	away.edit(mended)
	var err error
	eventually(t, func() error {
		if m.List().Version() == last.Version() {
			return nil
		}
		if calls.Load() < 90 {
			return errors.New("it has stopped asking")
		}
		err = errors.New("it asks only its old seeds")
		return nil
	})

	away.start(mended)
	if agreed(t, boxes[5:]); away.member.Load().List().Version() != last.Version() {
		t.Error("a restart does not help")
	}
	if err != nil {
		t.Error(err)
	}
}

// Bug MV1. The list cannot change while the catalog lacks the machine's servers.
func TestTheServersOfADeadMachineAreUsedWhileItAnswers(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 6)
	l, back := listOf(boxes), boxes[5]
	l.Cluster, l.Revision, l.Machines[5].Roles.Gateways = "ours", 1, 1
	l.SetDead(back.host, true)
	give(boxes, l)
	startAll(boxes, boxes)
	expect := func(want bool) {
		eventually(t, func() error {
			seed := boxes[0].member.Load()
			if hosts := topology.Of(seed.List(), boxes[0].host, seed.Returned()...).Hosts(topology.Gateway); slices.Contains(hosts, back.host) != want {
				return fmt.Errorf("a seed uses the servers of %v", hosts)
			}
			return nil
		})
	}
	expect(true)
	back.stop()
	expect(false)
}
