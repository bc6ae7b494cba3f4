package dynamo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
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

// A deletion can do without its grave, so that neither S3's trouble nor a backlog of deletions stops a log.
const (
	// burialsAtOnce bounds those of one partition.
	burialsAtOnce = 4
	// burialRest is how long a partition buries nothing once a deletion has run short of time. Its next try has all of that.
	burialRest = 4 * store.Timeout
)

// burials are those of one partition, under Store.mu.
type burials struct {
	turns     *semaphore.Weighted
	restUntil time.Time
}

// bury comes before some keys are deleted, and takes half of the time at most.
func (s *Store) bury(ctx context.Context, c store.Claim, keys [][]byte) {
	if len(keys) == 0 || c.Incarnation == store.LastIncarnation || strings.HasPrefix(c.Partition, store.CountPrefix) {
		return
	}
	s.mu.Lock()
	b := &s.writerOf(c.Partition).burials
	if b.turns == nil {
		b.turns = semaphore.NewWeighted(burialsAtOnce)
	}
	rests := time.Now().Before(b.restUntil)
	s.mu.Unlock()
	if rests {
		return
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	err := b.turns.Acquire(ctx, 1)
	if err == nil {
		defer b.turns.Release(1)
		err = s.digGrave(ctx, c, keys)
	}
	if err != nil {
		s.restFromBurials(c.Partition, err)
	}
}

func (s *Store) restFromBurials(partition string, cause error) {
	s.sayUnburied.Do(func() {
		slog.Warn("rows are deleted with no copy in the bucket, so a backup of this moment may lack a record", "partition", partition, "cause", cause)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writerOf(partition).burials.restUntil = time.Now().Add(burialRest)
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
	return s.table.raise(ctx, store.Bid{Partition: s.exhumedMark(c.Partition), Incarnation: 1})
}

// exhumedMark names an empty partition, which is claimed once this table has exhumed another.
func (s *Store) exhumedMark(partition string) string {
	return "$exhumed/" + bootName(s.boot) + "/" + partition
}
