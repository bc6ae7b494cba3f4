package storetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// An audit makes calls that may fail, and checks afterwards that the store kept its word.
// Each must succeed and be right, or end in an unknown outcome.
type audit struct {
	*tester
	live, zombie store.Claim // on the partition "p", which holds the key "old"

	mu     sync.Mutex
	writes map[string]error // by name
	won    []store.Bid
}

func newAudit(t *tester) *audit {
	a := &audit{tester: t, writes: map[string]error{}}
	a.zombie = t.claim("p", 1)
	a.live = t.claim("p", 2)
	t.write(a.live, put("old", "value"))
	return a
}

// twins is a batch that shows whether it was applied in part.
func twins(name string) store.Batch { return put("w/"+name+"/1", "value", "w/"+name+"/2", "value") }

// round makes every kind of call once, and reports whether any of its writes succeeded.
func (a *audit) round(name string) (saved bool) {
	ctx, cancel := context.WithTimeout(a.Context(), time.Minute)
	defer cancel()

	saved = a.noteWrite(name, a.Store.Write(ctx, a.live, twins(name)))
	a.checkZombie(a.Store.Write(ctx, a.zombie, store.Batch{}))

	errs := a.multi().MultiWrite(ctx, []store.Write{
		{Claim: a.live, Batch: twins(name + "a")}, {Claim: a.zombie}, {Claim: a.live, Batch: twins(name + "b")},
	})
	saved = a.noteWrite(name+"a", errs[0]) || saved
	a.checkZombie(errs[1])
	saved = a.noteWrite(name+"b", errs[2]) || saved

	bid := store.Bid{Partition: "q" + name, Incarnation: 1}
	_, err := a.Store.Claim(ctx, bid)
	a.noteBid(bid, err)

	old := store.Key("p", []byte("old"))
	lastOld := store.Query{Partition: "p", To: old.To, Last: true}
	a.checkRead(a.Store.Read(ctx, old))
	results := a.multi().MultiRead(ctx, []store.Query{old, lastOld})
	a.checkRead(results[0].Page, results[0].Err)
	a.checkRead(results[1].Page, results[1].Err)
	return saved
}

// checkUnknown objects if a valid call got an error which says that it had no effect.
func (a *audit) checkUnknown(call string, err error) {
	if errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted) || errors.Is(err, store.ErrInvalid) {
		a.Errorf("%s got a verdict for a failure: %v", call, err)
	}
}

func (a *audit) noteWrite(name string, err error) (saved bool) {
	a.checkUnknown("write "+name, err)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.writes[name] = err
	return err == nil
}

func (a *audit) noteBid(b store.Bid, err error) {
	a.checkUnknown("the bid on "+b.Partition, err)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.won = append(a.won, b)
	}
}

func (a *audit) checkZombie(err error) {
	if err == nil {
		a.Error("a fenced claim was said to hold")
	}
}

func (a *audit) checkRead(page store.Page, err error) {
	a.checkUnknown("a read", err)
	right := page.Boot == a.live.Boot && page.Incarnation == a.live.Incarnation && slices.Equal(text(page.Items), []string{"old=value"})
	if err == nil && !right {
		a.Errorf("a read got %+v, and no error", page)
	}
}

// finish restarts the store, and looks for all that it said it had.
func (a *audit) finish() {
	a.Store = a.Restart()
	stored := text(a.read(all("p")).Items)
	for name, err := range a.writes {
		items := text(twins(name).Puts)
		first, second := slices.Contains(stored, items[0]), slices.Contains(stored, items[1])
		if first != second {
			a.Errorf("half of write %s landed", name)
		}
		if err == nil && !first {
			a.Errorf("write %s was acknowledged, and is lost", name)
		}
	}
	for _, b := range a.won {
		if a.read(store.Counter(b.Partition)).Incarnation != b.Incarnation {
			a.Errorf("the bid on %s won, and is lost", b.Partition)
		}
	}
}

func callsFailWhileTheStoreIsDown(t *tester) {
	a := newAudit(t)
	t.Break()
	// The first round finds the connections dead, and the second finds none.
	for _, name := range []string{"first", "second"} {
		if a.round(name) {
			t.Errorf("in the %s round, a write was acknowledged", name)
		}
	}
	a.finish()
}

func callsThatAreCutShortClaimNothing(t *tester) {
	const callers, roundsBefore, mostRounds = 6, 3, 500
	a := newAudit(t)
	underWay := make(chan struct{})
	announce := sync.OnceFunc(func() { close(underWay) })
	var calling sync.WaitGroup
	for caller := range callers {
		calling.Go(func() {
			defer announce()
			for round := range mostRounds {
				if !a.round(fmt.Sprint(caller, "-", round)) {
					return
				}
				if round == roundsBefore {
					announce()
				}
			}
		})
	}
	<-underWay
	t.Break()
	calling.Wait()
	a.finish()
}
