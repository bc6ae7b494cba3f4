package storetest

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/ferrybook/mayfly/store"
)

func onlyHigherBidsWin(t *tester) {
	if page := t.read(all("p")); page.Incarnation != 0 || page.Boot == 0 || len(page.Items) > 0 {
		t.Fatalf("a partition that was never claimed reads as %+v", page)
	}
	t.refuseBid(store.Bid{Partition: "p"}, store.ErrFenced)
	for _, n := range []store.Incarnation{1, 2, 7, math.MaxInt64, math.MaxUint64} {
		c := t.claim("p", n)
		t.refuseBid(store.Bid{Partition: "p", Incarnation: n, Token: 99}, store.ErrFenced)
		t.refuseBid(store.Bid{Partition: "p", Incarnation: n - 1, Token: uint64(n)}, store.ErrFenced)
		if page := t.read(all("p")); page.Incarnation != n || page.Boot != c.Boot {
			t.Fatalf("after %+v, read %+v", c, page)
		}
	}
}

func racingBidsHaveOneWinner(t *tester) {
	for n := range store.Incarnation(20) {
		var bidders sync.WaitGroup
		var winners atomic.Int32
		for token := range uint64(8) {
			bidders.Go(func() {
				bid := store.Bid{Partition: fmt.Sprint("p", n/2), Incarnation: 1 + n%2, Token: token}
				if _, err := t.Store.Claim(t.Context(), bid); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, store.ErrFenced) {
					t.Error(err)
				}
			})
		}
		if bidders.Wait(); winners.Load() != 1 {
			t.Fatalf("round %d had %d winners", n, winners.Load())
		}
	}
}

func repeatedBidWinsUntilOutbid(t *tester) {
	first := t.claim("p", 1)
	t.write(first, put("a", "1"))
	if again := t.claim("p", 1); again != first {
		t.Fatalf("the same bid got %+v, then %+v", first, again)
	}
	t.expect(all("p"), "a=1")
	second := t.claim("p", 2)
	t.refuseBid(store.Bid{Partition: "p", Incarnation: 1, Token: 1}, store.ErrFenced)
	t.write(second, put("a", "2"))
}

func fenceStopsEveryKindOfWrite(t *tester) {
	zombie := t.claim("p", 1)
	t.write(zombie, put("a", "1"))
	t.write(zombie, store.Batch{})
	t.claim("p", 2)
	t.refuseWrites(zombie, store.ErrFenced)
	// Nor is a claim good that was never won.
	t.refuseWrites(store.Claim{Partition: "p", Boot: zombie.Boot, Incarnation: 3}, store.ErrFenced)
	t.refuseWrites(store.Claim{Partition: "q", Boot: zombie.Boot, Incarnation: 1}, store.ErrFenced)
	t.refuseWrites(store.Claim{Partition: "q", Boot: zombie.Boot}, store.ErrFenced)
	t.expect(all("p"), "a=1")
	t.expect(all("q"))
}

func fenceOutlivesTheItems(t *tester) {
	zombie := t.claim("p", 1)
	t.write(zombie, put("a", "1"))
	t.write(t.claim("p", 2), del("a"))
	t.refuseWrites(zombie, store.ErrFenced)
	t.refuseBid(store.Bid{Partition: "p", Incarnation: 1, Token: 5}, store.ErrFenced)
	t.expect(all("p"))
}

// A successor claims and then reads. That is enough only if each of a zombie's
// writes in flight is either in what it reads, or refused.
func nothingLandsAfterTheNextClaim(t *tester) {
	for round := range 15 {
		name := fmt.Sprint("p", round)
		zombie := t.claim(name, 1)
		var writers sync.WaitGroup
		var landed atomic.Int32
		busy := make(chan struct{})
		announce := sync.OnceFunc(func() { close(busy) })
		for w := range 6 {
			writers.Go(func() {
				defer announce()
				for i := 0; ; i++ {
					if err := t.Store.Write(t.Context(), zombie, put(fmt.Sprint(w, "-", i), "")); err != nil {
						if !errors.Is(err, store.ErrFenced) {
							t.Error(err)
						}
						return
					}
					landed.Add(1)
					announce()
				}
			})
		}
		<-busy
		t.claim(name, 2)
		recovered := len(t.read(all(name)).Items)
		writers.Wait()
		if final := len(t.read(all(name)).Items); recovered != final || final != int(landed.Load()) {
			t.Fatalf("%d writes succeeded; the successor saw %d, and later %d", landed.Load(), recovered, final)
		}
	}
}

// A store does not order one incarnation's writes, nor remember them.
func lateAndRepeatedWritesLand(t *tester) {
	c := t.claim("p", 1)
	t.write(c, put("w2", "second"))
	t.write(c, put("w1", "first"))
	t.write(c, put("w1", "first"))
	t.expect(last("p"), "w2=second")
	t.write(c, del("w1"))
	t.write(c, del("w1"))
	t.expect(all("p"), "w2=second")
	t.write(c, put("w1", "first"))
	t.expect(all("p"), "w1=first", "w2=second")
}

func restartEndsEveryClaim(t *tester) {
	before := t.claim("p", 3)
	t.write(before, put("a", "1", "b", "2"))
	t.write(before, del("b"))

	t.Store = t.Restart()
	t.refuseWrites(before, store.ErrRestarted)
	page := t.read(all("p"))
	if page.Boot == before.Boot || page.Incarnation != 3 {
		t.Fatalf("claimed %+v, and after a restart read %+v", before, page)
	}
	t.expect(last("p"), "a=1")
	t.refuseBid(store.Bid{Partition: "p", Incarnation: 3, Token: 99}, store.ErrFenced)

	after := t.claim("p", 4)
	if after.Boot != page.Boot {
		t.Fatalf("read boot %d, then claimed under %d", page.Boot, after.Boot)
	}
	t.refuseWrites(before, store.ErrRestarted)
	t.write(after, put("c", "3"))
	t.expect(all("p"), "a=1", "c=3")
}
