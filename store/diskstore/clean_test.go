package diskstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// table returns a batch of pieces, whose keys start with a name.
func table(name string, pieces, size int) (b store.Batch) {
	value := noise(size)
	for i := range pieces {
		b.Puts = append(b.Puts, store.Item{Key: append([]byte(name), byte(i)), Value: value})
	}
	return b
}

func undo(b store.Batch) (deletes store.Batch) {
	for _, it := range b.Puts {
		deletes.Deletes = append(deletes.Deletes, it.Key)
	}
	return deletes
}

func TestRoomFollowsTheItemsWithFewCopies(t *testing.T) {
	d, dice := newDisk(), rand.New(rand.NewPCG(1, 2))
	z := usualSizes
	z.logFile, z.blobFile, z.slack = 64<<10, 2<<20, 64<<10
	s, err := open(d, z)
	check(t, err)
	defer s.Close()
	claim := mustClaim(t, s, "p")
	var tables []store.Batch
	live, sent := 0, 0
	add := func(name string) {
		b := table(name, 5+dice.IntN(30), 6000+dice.IntN(4000))
		check(t, s.Write(t.Context(), claim, b))
		tables, live, sent = append(tables, b), live+b.Size(), sent+b.Size()
	}
	drop := func() {
		i := dice.IntN(len(tables))
		check(t, s.Write(t.Context(), claim, undo(tables[i])))
		live -= tables[i].Size()
		tables[i], tables = tables[len(tables)-1], tables[:len(tables)-1]
	}

	for i := range 600 {
		add(fmt.Sprint(i, "/"))
		if i >= 100 {
			drop()
		}
		if i%10 == 0 {
			s.clean()
		}
	}
	copied := int(s.Usage().CopiedBytes)
	if copied > sent/20 || d.used() > live*3/2 {
		t.Errorf("while tables come and go, %d bytes were copied for %d, and %d take up %d", copied, sent, live, d.used())
	}

	for range 50 {
		drop()
	}
	for range 60 {
		s.clean()
	}
	if d.used() > live*6/5 {
		t.Errorf("a minute after half have gone, %d bytes take up %d", live, d.used())
	}
}

func TestSmallTablesThatDieBetweenLastingOnesCostNoCopies(t *testing.T) {
	d, z := newDisk(), usualSizes
	z.logFile, z.blobFile, z.slack = 64<<10, 1<<20, 64<<10
	s, err := open(d, z)
	check(t, err)
	defer s.Close()
	claim, live := mustClaim(t, s, "p"), 0
	rows := func(i int) store.Batch { return table(fmt.Sprint("rows", i, "/"), 3, 6000) }

	for i := range 400 {
		history := table(fmt.Sprint("history", i, "/"), 8, 5000)
		live += history.Size()
		check(t, s.Write(t.Context(), claim, store.Batch{Puts: append(history.Puts, rows(i).Puts...), Fleeting: 3}))
		check(t, s.Write(t.Context(), claim, undo(rows(i-8))))
		s.clean()
	}
	for range 60 {
		s.clean()
	}

	if copied := int(s.Usage().CopiedBytes); copied > live/50 || d.used() > live*6/5 {
		t.Errorf("%d bytes were copied, and %d take up %d", copied, live, d.used())
	}
}

func TestASurvivorDoesNotKeepItsLogFile(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	claim := mustClaim(t, s, "p")
	for i := range 100 {
		check(t, s.Write(t.Context(), claim, table(fmt.Sprint(i), 1, 10)))
	}
	for range 2 * checkpointAge {
		s.clean()
	}
	names, err := d.list()
	check(t, err)
	if logs := strings.Count(fmt.Sprint(names), ".log"); logs != 1 || d.used() > 16*pageSize {
		t.Errorf("it has %d bytes, in %v", d.used(), names)
	}
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || len(page.Items) != 100 {
		t.Errorf("it has %d items (%v)", len(page.Items), err)
	}
}

// A checkpoint replaces the log before it, so it must hold every commit that is in that log.
func TestACheckpointHoldsTheCommitsThatRaceWithIt(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	claim := mustClaim(t, s, "p")
	queueUp := func() { time.Sleep(3 * time.Millisecond) }
	for round := range 20 {
		var racers sync.WaitGroup
		var failure error
		s.committing.Lock()
		racers.Go(s.checkpoint)
		queueUp()
		racers.Go(func() { failure = s.Write(t.Context(), claim, put(fmt.Sprint(round))) })
		queueUp()
		// A mutex that has passed over its waiters serves them in turn from then on. So the
		// write gets in at the first moment at which the checkpoint lets go.
		s.committing.Unlock()
		s.committing.Lock()
		queueUp()
		s.committing.Unlock()
		racers.Wait()
		check(t, failure)

		restarted := mustOpen(t, d.cut(nil))
		page, err := restarted.Read(t.Context(), store.Query{Partition: "p"})
		check(t, errors.Join(err, restarted.Close()))
		if len(page.Items) != round+1 {
			t.Fatalf("%d writes were confirmed, and a restart finds %d", round+1, len(page.Items))
		}
	}
}

// BenchmarkRestart opens a store with as many keys as 40 GB of tables have, and with the most
// log that a restart has to read. The tables' pieces are tiny, since a restart reads none.
func BenchmarkRestart(b *testing.B) {
	const partitions, tablesEach, pieces, logValue = 1250, 42, 96, 300
	dir := b.TempDir()
	f, err := openFolder(dir)
	check(b, err)
	s, err := open(f, usualSizes)
	check(b, err)
	var claims []store.Claim
	for i := range partitions {
		claims = append(claims, mustClaim(b, s, fmt.Sprint("route-", i, "/1")))
	}
	writeToAll := func(batch store.Batch) {
		ended := make(chan error, partitions)
		for _, c := range claims {
			s.StartWrite(c, batch, func(err error) { ended <- err })
		}
		for range claims {
			check(b, <-ended)
		}
	}
	for i := range tablesEach {
		writeToAll(table(fmt.Sprintf("t%017d", i), pieces, 40))
	}
	s.checkpoint()
	for i := range maxReplay / partitions / (logValue + 40) {
		writeToAll(table(fmt.Sprintf("w%015d", i), 1, logValue))
	}
	for b.Loop() {
		check(b, s.Close())
		s = mustOpenFolder(b, dir)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MB-of-heap")
	check(b, s.Close())
}

// The cleaner lets go of the lock between finding a file dead and forgetting it.
func TestADeadFileThatIsFilledAgainIsKept(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim, b := mustClaim(t, s, "p"), table("t", 2, 5000)
	check(t, s.Write(t.Context(), claim, b))
	check(t, s.Write(t.Context(), claim, undo(b)))
	dead := s.segmentsWhere(s.isDead)
	check(t, s.Write(t.Context(), claim, b))
	if len(dead) != 1 || dead[0].held == 0 {
		t.Fatal("the table was not put in a dead file")
	}
	if len(s.retire(dead)) > 0 {
		t.Error("a file with live values is to be removed")
	}
}

func TestAWalkKeepsItsDeadFiles(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim, b := mustClaim(t, s, "p"), table("t", 2, 5000)
	check(t, s.Write(t.Context(), claim, b))
	v, ended := &slowVisitor{newContents(), make(chan struct{}), make(chan struct{})}, make(chan error)
	go func() { ended <- s.Walk(v) }()
	<-v.begun
	check(t, s.Write(t.Context(), claim, undo(b)))
	if dead := s.segmentsWhere(s.isDead); len(dead) > 0 {
		t.Errorf("%v may be removed, though the walk has yet to read it", dead[0].id)
	}
	close(v.resume)
	check(t, <-ended)
}

func TestNoValueIsOverwrittenUnderAWalk(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim, b := mustClaim(t, s, "p"), table("t", 2, 5000)
	check(t, s.Write(t.Context(), claim, b))
	v, ended := &slowVisitor{newContents(), make(chan struct{}), make(chan struct{})}, make(chan error)
	go func() { ended <- s.Walk(v) }()
	<-v.begun
	check(t, s.Write(t.Context(), claim, undo(b)))
	zeros := store.Item{Key: []byte("u"), Value: make([]byte, 5000)}
	check(t, s.Write(t.Context(), claim, store.Batch{Puts: []store.Item{zeros, {Key: []byte("v")}}}))
	close(v.resume)
	if err := <-ended; err != nil || !sameItems(v.items["p"], b.Puts) {
		t.Errorf("a slow walk does not show the moment at which it began (%v)", err)
	}
}
