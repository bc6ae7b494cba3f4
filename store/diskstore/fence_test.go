package diskstore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

func TestAClaimFencesTheRestOfItsCommit(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	zombie := mustClaim(t, s, "p")
	changes := []change{
		{bid: &store.Bid{Partition: "p", Incarnation: 2}},
		{claim: zombie, batch: put("a")},
	}

	_, err := s.commit(changes)
	check(t, err)

	if !errors.Is(changes[1].verdict, store.ErrFenced) {
		t.Fatalf("the zombie's write got %v", changes[1].verdict)
	}
}

func TestAClaimFencesAWriteThatIsBeingStaged(t *testing.T) {
	d, staging, resume := newDisk(), make(chan struct{}), make(chan struct{})
	var stalled atomic.Bool
	d.before = func(call, name string) error {
		if call == "sync" && strings.HasSuffix(name, ".blob") && !stalled.Swap(true) {
			close(staging)
			<-resume
		}
		return nil
	}
	s := mustOpen(t, d)
	defer s.Close()
	zombie, verdict := mustClaim(t, s, "p"), make(chan error, 1)
	s.StartWrite(zombie, table("t", 2, 5000), func(err error) { verdict <- err })
	<-staging

	_, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	close(resume)
	check(t, err)

	if err := <-verdict; !errors.Is(err, store.ErrFenced) {
		t.Fatalf("the zombie's write got %v", err)
	}
	checkHolds(t, s)
}

// A scan remembers the last value that it found. That must undo neither a claim nor a write
// that was made meanwhile.
func TestSlowScanKeepsWhatIsNewer(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	write := func(c store.Claim, value string) error {
		return s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte("a"), Value: []byte(value)}}})
	}
	zombie, last := mustClaim(t, s, "p"), store.Query{Partition: "p", Last: true}
	check(t, write(zombie, "old"))
	scan := s.lookUp(last)
	successor, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	check(t, err)
	check(t, write(successor, "new"))

	_, err = s.finish(scan)
	check(t, err)

	if err := write(zombie, "bad"); !errors.Is(err, store.ErrFenced) {
		t.Errorf("the zombie's write got %v", err)
	}
	page, err := s.Read(t.Context(), last)
	if err != nil || page.Incarnation != 2 || string(page.Items[0].Value) != "new" {
		t.Errorf("the last item is %+v (%v)", page, err)
	}
}

func TestNoReadComesBetweenAnAnswerAndItsWrite(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	pages := make(chan store.Page, 1)
	read := func() { pages <- s.lookUp(store.Query{Partition: "p", KeysOnly: true}).page }

	s.StartWrites([]store.Write{{Claim: mustClaim(t, s, "p"), Batch: put("a")}}, func(store.Verdicts) {
		if s.mu.TryLock() { // so the quickest reader would get in
			s.mu.Unlock()
			read()
		} else {
			go read()
		}
	})

	if page := <-pages; len(page.Items) != 1 {
		t.Errorf("a read after the answer got %+v", page)
	}
}

func TestAPartIsAnsweredOnceAndOnlyAfterItsSync(t *testing.T) {
	d := newDisk()
	var broken atomic.Bool
	d.before = func(call, _ string) error {
		if call == "sync" && broken.Load() {
			return errors.New("broken")
		}
		return nil
	}
	s := mustOpen(t, d)
	defer s.Close()
	good := mustClaim(t, s, "p")
	fenced := store.Claim{Partition: "p", Boot: good.Boot, Incarnation: good.Incarnation + 1}
	answers := make(chan store.Verdicts, 4)
	write := func() store.Verdicts {
		s.StartWrites([]store.Write{{Claim: good, Batch: put("a")}, {Claim: fenced, Batch: put("b")}}, func(v store.Verdicts) { answers <- v })
		return <-answers
	}

	if v := write(); v.Of(0) != nil || !errors.Is(v.Of(1), store.ErrFenced) {
		t.Errorf("the verdicts are %v", v)
	}
	broken.Store(true)
	if v := write(); v.Of(0) == nil {
		t.Error("a part was confirmed though its sync failed")
	}
}
