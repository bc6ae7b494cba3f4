package instance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

func revision(n uint64, l members.List) members.List {
	l = l.Clone()
	l.Cluster, l.Revision = "ours", n
	return l
}

// callSeeds has a box ask its seeds once.
func (b *box) callSeeds() poll {
	m := b.member.Load()
	_, v := m.snapshot()
	return m.poll(b.t.Context(), v.Seeds())
}

// The seeds' folders have gone back, and only the sixth machine knows.
func TestSeedsThatHaveGoneBackHearOfAMachineThatTheirListLeavesOut(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"was dead", "is in their file", "has called"} {
		boxes := makeBoxes(t, 6)
		old, file := listOf(boxes[:5]), boxes[:5]
		switch how {
		case "was dead":
			old = listOf(boxes)
			old.SetDead("m5", true)
		case "is in their file":
			file = boxes
		}
		give(boxes[:5], revision(2, old))
		give(boxes[5:], revision(3, listOf(boxes)))
		if bootAll(t, boxes, file); how == "has called" {
			boxes[5].callSeeds()
		}
		m := boxes[0].member.Load()
		if m.settle(t.Context(), boxes[0].callSeeds()); m.List().Revision != 3 {
			t.Errorf("the seeds have started without a machine that %s", how)
		}
	}
}

func TestSeedsThatRestartGiveSuchAMachineTimeToCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := &box{t: t, host: "m0", last: "earlier"}
		began := time.Now()
		if b.boot([]*box{b}, nil).askOutsiders(t.Context()); time.Since(began) <= callEvery {
			t.Error("the seed has not listened")
		}
	})
}

func TestASeedThatHearsOfSuchAMachineLateHasItsShardsJudgedAgain(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 6)
	give(boxes[:5], revision(2, listOf(boxes[:5])))
	give(boxes[5:], revision(3, listOf(boxes)))
	boxes[5].last = "later"
	bootAll(t, boxes, boxes[:5])
	m := boxes[0].member.Load()
	if err := m.settle(t.Context(), boxes[0].callSeeds()); err != nil {
		t.Fatal(err)
	}
	boxes[5].callSeeds()
	ctx, cancel := context.WithTimeout(t.Context(), m.patience)
	defer cancel()
	if m.Watch(ctx); boxes[0].state().Instance != "" || m.List().Revision != 3 {
		t.Error("the seed runs on")
	}
}

// The retired seeds' list is from before any machine that is left had joined.
func TestRetiredSeedsGiveWayToSeedsThatTheyNeverKnew(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	_, last := moved(boxes)
	give(boxes[:5], revision(1, listOf(boxes[:5])))
	give(boxes[5:], last)
	startAll(boxes[5:], boxes[5:])
	agreed(t, boxes[5:])
	startAll(boxes[:5], boxes[:5])
	agreed(t, boxes)
}

// The copy's file puts other hosts in the place of the first five, and its list still has the machine that had joined.
func TestACopyThatCallsIsNotHeard(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 11)
	original, copied := revision(2, listOf(boxes[:6])), revision(3, listOf(boxes[:6]))
	for i, b := range boxes[6:] {
		copied.Rename(boxes[i].host, b.host)
	}
	give(boxes[:6], original)
	give(boxes[6:], copied)
	bootAll(t, boxes, boxes[:5])
	boxes[6].member.Load().Answers(t.Context(), "m5")
	m := boxes[5].member.Load()
	if m.askOutsiders(t.Context()); m.List().Revision != 2 {
		t.Error("the original's machine goes by the copy's list")
	}
}

func TestAMachineDoesNotPassForAnotherThatHadItsAddress(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 6)
	give(boxes, revision(1, listOf(boxes)))
	boxes[4].address = boxes[5].address
	bootAll(t, boxes, boxes)
	if boxes[0].callSeeds().answers[4] != nil {
		t.Error("m5 has answered for the seed m4")
	}
	if name := boxes[0].member.Load().OtherName(t.Context(), "m5", boxes[5].member.Load().Nonce()); name != "m4" {
		t.Errorf("its other name is %q", name)
	}
}

// One seed's file has a slip in the name of a machine that is down.
func TestAnEditOfOneFileDoesNotSpreadWithTheList(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 5)
	give(boxes, revision(1, listOf(boxes)))
	bootAll(t, boxes[:4], boxes)
	edited, other := boxes[0].member.Load(), boxes[1].member.Load()
	draw := edited.cfg.Draw
	edited.cfg.Draw = func(l members.List) topology.Topology {
		l = l.Clone()
		l.Rename("m4", "slip")
		return draw(l)
	}
	edited.Offer(revision(2, listOf(boxes)))
	if other.catchUp(t.Context(), boxes[1].callSeeds()); other.List().Revision != 2 || !other.List().Has("m4") {
		t.Errorf("another seed has taken the edit for the catalog's word: %+v", other.List())
	}
}

func TestInALargeClusterTheLastToJoinCallWhileTheSeedsListen(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 20)
	give(boxes, revision(2, listOf(boxes)))
	if pause := boxes[19].boot(boxes, nil).callPause(); pause >= listenFor {
		t.Errorf("the last machine calls only every %v", pause)
	}
	if boxes[6].boot(boxes, nil).callPause() == callEvery {
		t.Error("every machine is eager, and a thousand would flood the seeds")
	}
}
