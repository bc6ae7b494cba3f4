package dynamo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/semaphore"

	"github.com/ferrybook/mayfly/store"
)

// A backup is no snapshot, so it may have the deletion of a row, and lack the rows that took its place. The bucket
// has no such skew. So rows are copied to a grave there before they are deleted. That is deleted at once, and lasts only
// as an old version of an object. The operator brings those back for a restore, which exhumes what the backup lacks.

// skew is the most by which the moments of one backup's items differ.
const skew = 2 * time.Minute

// A grave is an object, with the body of a head whose changes are the rows.
type grave struct {
	object string
	serial uint64 // of the partition's head, before the deletion
	at     int64  // by its writer's clock, in Unix milliseconds
}

// graveName follows the stem, so that a sweep takes a grave whose writer has died.
const graveName = "grave-%016x-%016x-%016x"

func parseGrave(object string, boot store.Boot) (g grave, ok bool) {
	_, err := fmt.Sscanf(object, bootName(boot)+"-%016x-"+graveName, new(uint64), &g.serial, &g.at, new(uint64))
	g.object = object
	return g, err == nil
}

// A deletion fails without its grave. The burial goes on, and serves the next try, so a slow store still gets there.
const (
	// burialsAtOnce bounds those of one partition, so that a backlog of deletions stops no log.
	burialsAtOnce = 4
	// burialTime is how long one may take.
	burialTime = 4 * store.Timeout
	// burialMemory is how long one is remembered after that.
	burialMemory = skew / 4
)

// A burial is the digging of one grave.
type burial struct {
	claim store.Claim
	done  chan struct{}
	err   error
}

// burials are those of one partition, under Store.mu.
type burials struct {
	turns   *semaphore.Weighted
	byKey   map[string]*burial // under way or successful, of keys that have not been put since
	failure error              // of the last to end
}

// bury returns once the rows that a batch deletes have a grave.
func (s *Store) bury(ctx context.Context, c store.Claim, batch store.Batch) error {
	if c.Incarnation == store.LastIncarnation || strings.HasPrefix(c.Partition, store.CountPrefix) {
		return nil
	}
	var awaited []*burial
	var unburied [][]byte
	s.mu.Lock()
	b := &s.writerOf(c.Partition).burials
	if b.turns == nil {
		b.turns, b.byKey = semaphore.NewWeighted(burialsAtOnce), map[string]*burial{}
	}
	for _, it := range batch.Puts {
		delete(b.byKey, string(it.Key))
	}
	for _, key := range batch.Deletes {
		if earlier := b.byKey[string(key)]; earlier != nil && earlier.claim == c {
			awaited = append(awaited, earlier)
		} else {
			unburied = append(unburied, key)
		}
	}
	failure := b.failure
	s.mu.Unlock()
	if len(unburied) > 0 {
		if failure == nil {
			if err := b.turns.Acquire(ctx, 1); err != nil {
				return err
			}
		} else if !b.turns.TryAcquire(1) { // or an outage's backlog would take up the calls that a log needs
			return failure
		}
		awaited = append(awaited, s.beginBurial(b, c, unburied))
	}
	for _, one := range awaited {
		select {
		case <-one.done:
			if one.err != nil {
				return one.err
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-s.life.Done():
			return errClosed
		}
	}
	return nil
}

// beginBurial is called with a turn, which it gives back.
func (s *Store) beginBurial(b *burials, c store.Claim, keys [][]byte) *burial {
	own := &burial{claim: c, done: make(chan struct{})}
	s.mu.Lock()
	for _, key := range keys {
		b.byKey[string(key)] = own
	}
	s.mu.Unlock()
	forget := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.DeleteFunc(b.byKey, func(_ string, other *burial) bool { return other == own })
	}
	s.start(func() {
		defer close(own.done)
		defer b.turns.Release(1)
		ctx, cancel := context.WithTimeout(s.life, burialTime)
		defer cancel()
		if err := s.digGrave(ctx, c, keys); err != nil {
			own.err = fmt.Errorf("dynamo: rows stay until they have a copy in the bucket: %w", err)
			forget()
		} else {
			time.AfterFunc(burialMemory, forget)
		}
		if own.err != nil && s.life.Err() == nil {
			s.sayUnburied.Do(func() { slog.Warn("a deletion is put off", "partition", c.Partition, "err", own.err) })
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		b.failure = own.err
	})
	return own
}

func (s *Store) digGrave(ctx context.Context, c store.Claim, keys [][]byte) error {
	rows, err := s.table.rows(ctx, c.Partition, keys)
	if err != nil || len(rows) == 0 {
		return err
	}
	h, err := s.table.head(ctx, c.Partition)
	if err != nil || h.Admit(s.boot, c) != nil {
		return err
	}
	object := stem(c.Boot, c.Incarnation) + fmt.Sprintf(graveName, h.serial, time.Now().UnixMilli(), rand.Uint64())
	_, err = s.bucket.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket.name, Key: aws.String(folder(c.Partition) + object), Body: bytes.NewReader(head{changes: rows}.encode())})
	if err != nil || s.bucket.delete(ctx, c.Partition, []string{object}) != nil {
		s.abandonUploads(c.Partition, []change{{cell: cell{object: object}}})
	}
	return err
}

// Buried is what a restored partition once had and now lacks, as far as the graves from about the time of the backup show.
type Buried struct {
	rows []change // the last to be deleted come first
	// AtEnd says that some of it comes after all that is left. So a log may be cut short, and yet look whole.
	AtEnd bool
}

// Any reports whether there is anything to exhume.
func (b Buried) Any() bool { return len(b.rows) > 0 }

// FindBuried reads the graves of the table that last wrote a partition of counts. It finds nothing once a partition has been exhumed.
func (s *Store) FindBuried(ctx context.Context, counts, partition string) (b Buried, _ error) {
	counted, err := s.table.head(ctx, counts)
	if err != nil || counted.boot == s.boot {
		return b, err
	}
	h, err := s.table.head(ctx, partition)
	if err != nil || h.Incarnation == store.LastIncarnation {
		return b, err
	}
	objects, err := s.bucket.list(ctx, partition)
	graves := gravesAround(objects, counted.boot, h.serial)
	if err != nil || len(graves) == 0 {
		return b, err
	}
	if mark, err := s.table.head(ctx, s.exhumedMark(partition)); err != nil || mark.Incarnation != 0 {
		return b, err
	}
	var all []change
	lacking := map[string]bool{}
	for _, g := range graves {
		rows, err := s.readGrave(ctx, partition, g)
		if err != nil {
			return b, fmt.Errorf("dynamo: object %s of %s: %w", g.object, partition, err)
		}
		for _, row := range rows {
			//guard:nothing-is-exhumed-that-came-after-the-backup row.serial <= h.serial => true
			if row.serial <= h.serial && (row.object == "" || slices.Contains(objects, row.object)) {
				all, lacking[row.key] = append(all, row), true
			}
		}
	}
	var last string
	for q, more := (store.Query{Partition: partition, KeysOnly: true}), true; more; q.From = store.After([]byte(last)) {
		page, err := s.Read(ctx, q)
		if err != nil {
			return b, err
		}
		for _, it := range page.Items {
			last = string(it.Key)
			delete(lacking, last)
		}
		more = page.More && len(page.Items) > 0
	}
	for _, row := range slices.Backward(all) {
		if lacking[row.key] {
			b.rows, lacking[row.key] = append(b.rows, row), false
		}
	}
	b.AtEnd = anyAfter(b.rows, last)
	return b, nil
}

func anyAfter(rows []change, key string) bool {
	return slices.ContainsFunc(rows, func(row change) bool { return row.key > key })
}

// gravesAround returns the graves whose deletions a backup may have had in part, if it has a head with that serial. The oldest come first.
func gravesAround(objects []string, boot store.Boot, serial uint64) (graves []grave) {
	for _, object := range objects {
		if g, ok := parseGrave(object, boot); ok {
			graves = append(graves, g)
		}
	}
	slices.SortFunc(graves, func(a, b grave) int { return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.at, b.at)) })
	next, _ := slices.BinarySearchFunc(graves, serial, func(g grave, serial uint64) int { return cmp.Compare(g.serial, serial) })
	from, to := next, next
	for from > 0 && graves[next-1].at-graves[from-1].at <= skew.Milliseconds() {
		from--
	}
	for to < len(graves) && graves[to].at-graves[next].at <= skew.Milliseconds() {
		to++
	}
	return graves[from:to]
}

func (s *Store) readGrave(ctx context.Context, partition string, g grave) ([]change, error) {
	out, err := s.bucket.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket.name, Key: aws.String(folder(partition) + g.object)})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	var h head
	body, err := io.ReadAll(out.Body)
	if err == nil {
		err = h.decode(body)
	}
	return h.changes, err
}

// Exhume puts back what FindBuried finds, until the partition is whole up to a key that the rest all come before.
// wholeUpTo returns that key, or nil. It is done once, so that what the caller then gives up stays so.
func (s *Store) Exhume(ctx context.Context, counts string, c store.Claim, wholeUpTo func() ([]byte, error)) error {
	b, err := s.FindBuried(ctx, counts, c.Partition)
	if err != nil || !b.Any() {
		return err
	}
	for w, rows, asked := new(writer), b.rows, 0; len(rows) > 0; {
		n := 1
		for n < len(rows) && fits(rows[:n+1], heavyHead) {
			n++
		}
		if err := s.commit(ctx, w, c, rows[:n]); err != nil {
			return err
		}
		if rows = rows[n:]; len(b.rows)-len(rows) < asked*3/2 { // each question reads the whole log
			continue
		}
		asked = len(b.rows) - len(rows)
		if key, err := wholeUpTo(); err != nil {
			return err
		} else if key != nil && !anyAfter(rows, string(key)) {
			break
		}
	}
	_, err = s.table.raise(ctx, store.Bid{Partition: s.exhumedMark(c.Partition), Incarnation: 1})
	return err
}

// exhumedMark names an empty partition, which is claimed once this table has exhumed another.
func (s *Store) exhumedMark(partition string) string {
	return "$exhumed/" + bootName(s.boot) + "/" + partition
}
