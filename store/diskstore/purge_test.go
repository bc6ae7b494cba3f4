package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

const passport = "passport PX99887766"

// personal returns a batch whose values are full of a customer's details.
func personal(name string, pieces, size int) store.Batch {
	b := table(name, pieces, 0)
	for i := range b.Puts {
		b.Puts[i].Value = bytes.Repeat([]byte(passport), size/len(passport))
	}
	return b
}

func (d *disk) filesWith(text string) (names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, n := range d.names {
		if bytes.Contains(n.cached, []byte(text)) {
			names = append(names, name)
		}
	}
	return names
}

// cleanFor runs the cleaner for a time, with some work before each tick.
func cleanFor(s *Store, d time.Duration, work func()) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(tick) {
		work()
		s.clean()
	}
}

func TestFreedValuesLeaveTheFilesWithinAMinute(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]store.Batch{"in the log": personal("s", 1, 100), "in a blob": personal("s", 3, 3000)} {
		for _, how := range []string{"deleted", "replaced", "refused", "deleted before a restart", "deleted from a busy store"} {
			t.Run(name+", "+how, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testPurge(t, secret, how) })
			})
		}
	}
}

func testPurge(t *testing.T, secret store.Batch, how string) {
	d, z := newDisk(), usualSizes
	z.logFile = 64 << 10
	s, err := open(d, z)
	check(t, err)
	defer func() { s.Close() }()
	claim := mustClaim(t, s, "p")
	write := func(b store.Batch) { check(t, s.Write(t.Context(), claim, b)) }
	neighbour := store.Item{Key: []byte("neighbour"), Value: noise(1000)} // on the same page
	both := store.Batch{Puts: append([]store.Item{neighbour}, secret.Puts...)}
	write(table("u", 3, 3000)) // which keeps the blob file alive
	work := func() {}

	if how == "refused" {
		fenced := claim
		fenced.Incarnation++
		if err := s.Write(t.Context(), fenced, both); !errors.Is(err, store.ErrFenced) {
			t.Fatal(err)
		}
		write(store.Batch{Puts: both.Puts[:1]})
	} else if write(both); d.filesWith(passport) == nil {
		t.Fatal("no file has the details to begin with")
	}
	switch how {
	case "deleted":
		write(undo(secret))
	case "replaced":
		write(table("s", len(secret.Puts), 10))
	case "deleted before a restart":
		write(undo(secret))
		check(t, s.Close())
		s, err = open(d, z)
		check(t, err)
	case "deleted from a busy store": // whose log files are used again
		write(undo(secret))
		work = func() {
			for i := range 20 {
				write(table("t", 1, 2000+i))
			}
		}
	}

	cleanFor(s, time.Minute, work)
	if names := d.filesWith(passport); names != nil {
		t.Errorf("the details are still in %v", names)
	}
	page, err := s.Read(t.Context(), store.Query{Partition: "p", To: []byte("o")})
	if err != nil || !sameItems(page.Items, []store.Item{neighbour}) {
		t.Errorf("their neighbour has not survived: %v", err)
	}
}

func TestPurgesCopyLittleOnABusyStoreAndNothingOnAnIdleOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, err := open(newDisk(), roomySizes)
		check(t, err)
		defer s.Close()
		claim := mustClaim(t, s, "p")
		const tables, span = 8, 2 * time.Minute
		for i := range tables {
			check(t, s.Write(t.Context(), claim, table(fmt.Sprint(i), 50, 10000)))
		}
		n := 0
		cleanFor(s, span, func() { // every file has a little garbage all the time
			check(t, s.Write(t.Context(), claim, store.Batch{Deletes: [][]byte{append(fmt.Append(nil, n%tables), byte(n/tables))}}))
			n++
		})
		busy := s.Usage()
		if most := int64(span/purgeAfter) * tables * 50 * 10000; busy.CopiedBytes == 0 || busy.CopiedBytes > most {
			t.Errorf("it has copied %d bytes, where it may copy %d", busy.CopiedBytes, most)
		}
		cleanFor(s, time.Minute, func() {})
		settled := s.Usage()
		cleanFor(s, time.Hour, func() {})
		if idle := s.Usage(); idle != settled || !idle.OldestFreed.IsZero() {
			t.Errorf("an idle store went from %+v to %+v", settled, idle)
		}
	})
}

// A shard with no bookings still replaces its count and its nodes' terms.
func TestPurgesOfShortValuesLeaveTheTablesWhereTheyAre(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, err := open(newDisk(), usualSizes)
		check(t, err)
		defer s.Close()
		claim, n := mustClaim(t, s, "p"), 0
		check(t, s.Write(t.Context(), claim, table("t", 50, 10000)))
		cleanFor(s, 10*time.Minute, func() {
			n++
			check(t, s.Write(t.Context(), claim, putValue(fmt.Sprint(n%20), fmt.Sprint(n))))
		})
		if copied := s.Usage().CopiedBytes; copied > 10000 {
			t.Errorf("it has copied %d bytes", copied)
		}
	})
}

func TestAWipeSparesWhatABackupHasYetToRead(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim, doomed := mustClaim(t, s, "p"), table("t", 4, 3000)
	check(t, s.Write(t.Context(), claim, doomed))
	seen := wipingVisitor{newContents(), func() {
		check(t, s.Write(t.Context(), claim, undo(doomed)))
		s.wipe(s.segmentsWhere(func(seg *segment) bool { return seg.id.isBlob() })[0])
	}}
	check(t, s.Walk(seen))
	if lost := s.Usage().LossesFound; lost > 0 {
		t.Errorf("the backup has lost %d values", lost)
	}
}

type wipingVisitor struct {
	*contents
	wipe func()
}

func (v wipingVisitor) Begin(store.Boot) error {
	v.wipe()
	return nil
}

func TestRandomCrashesDuringPurges(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range *crashSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			crashAtRandom(t, seed, func(c *crashTest) {
				if c.dice.IntN(10) == 0 {
					c.finishAll() // among them a drain, which the one cleaner would have ended
					c.store.beginPurge()
					if c.store.Err() == nil {
						c.startRead()
						c.store.wipeNext()
					}
				}
				if c.store.Err() != nil {
					c.finishAll()
					c.store.Close()
					c.reopen()
				}
				c.step()
			})
		})
	}
}

// BenchmarkWritesDuringAPurge times a log's writes, at 500 a second, on a real disk with 256 MB of tables.
// Every table loses its first piece, which shares a page with the next, so the purge copies and wipes them all.
func BenchmarkWritesDuringAPurge(b *testing.B) {
	s := mustOpenFolder(b, b.TempDir())
	defer s.Close()
	claim := mustClaim(b, s, "p")
	for i := range 256 {
		check(b, s.Write(b.Context(), claim, table(fmt.Sprint(i, "/"), 32, 32_000)))
	}
	measure := func(name string, until func() bool) {
		var took []time.Duration
		began, copied := time.Now(), s.Usage().CopiedBytes
		for pace := time.Tick(2 * time.Millisecond); len(took)%500 != 499 || !until(); <-pace {
			entry, start := table("log", 1, 1000+len(took)%100), time.Now()
			check(b, s.Write(b.Context(), claim, entry))
			took = append(took, time.Since(start))
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1e3, name+"-p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, name+"-p99-ms")
		b.ReportMetric(took[len(took)*999/1000].Seconds()*1e3, name+"-p99.9-ms")
		b.ReportMetric(float64(s.Usage().CopiedBytes-copied)/1e6/time.Since(began).Seconds(), name+"-MB/s")
	}
	for b.Loop() {
		began := time.Now()
		measure("before", func() bool { return time.Since(began) > 20*time.Second })
		for i := range 256 {
			check(b, s.Write(b.Context(), claim, undo(table(fmt.Sprint(i, "/"), 1, 0))))
		}
		s.mu.Lock()
		for seg := range s.space.files {
			seg.freedAt = began.Add(-time.Hour)
		}
		s.mu.Unlock()
		measure("purge", func() bool { return !s.Usage().OldestFreed.Equal(began.Add(-time.Hour)) })
	}
}

func putValue(key, value string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: []byte(value)}}}
}
