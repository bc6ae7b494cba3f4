package dynamo

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/ferrybook/mayfly/store"
)

// This file is for a table that has been restored from another, and has yet to serve.

// originsPartition has a key for each table that this one descends from, which is its bootName.
const originsPartition = "$origins"

// NoteOrigin records which table wrote a partition of counts, so that its objects can go with their partitions.
// It fails with [store.ErrFenced] if it meets a rival.
func (s *Store) NoteOrigin(ctx context.Context, counts string) error {
	counted, err := s.table.head(ctx, counts)
	if err != nil || counted.boot == 0 || counted.boot == s.boot {
		return err
	}
	key := []byte(bootName(counted.boot))
	page, err := s.Read(ctx, store.Key(originsPartition, key))
	if err != nil || len(page.Items) > 0 {
		return err
	}
	c, err := s.Claim(ctx, store.Bid{Partition: originsPartition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()})
	if err != nil {
		return err
	}
	return s.Write(ctx, c, store.Batch{Puts: []store.Item{{Key: key}}})
}

func (s *Store) origins(ctx context.Context) (boots []string, _ error) {
	page, _, err := s.readTable(ctx, store.Query{Partition: originsPartition, KeysOnly: true})
	for _, it := range page.Items {
		boots = append(boots, string(it.Key))
	}
	return boots, err
}

// Undelete brings back the rows that only a delete in the head hides, if their values are still there. A backup is no
// snapshot. If it has the head from a later moment than the rows, it may lack whatever took the place of those.
func (s *Store) Undelete(ctx context.Context, c store.Claim) error {
	h, err := s.table.head(ctx, c.Partition)
	if err != nil {
		return err
	}
	if err := h.Admit(s.boot, c); err != nil {
		return err
	}
	objects, err := s.bucket.list(ctx, c.Partition)
	if err != nil {
		return err
	}
	next := head{Fence: h.Fence, serial: h.serial + 1, shed: h.serial + 1} // so that a read under way starts again
	for _, ch := range h.changes {
		if ch.gone {
			rows, err := s.table.next(ctx, &scan{Query: store.Key(c.Partition, []byte(ch.key))}, 0)
			if err != nil {
				return err
			}
			if object := rows[ch.key].object; object == "" || slices.Contains(objects, object) {
				continue
			}
		}
		next.changes = append(next.changes, ch)
	}
	for tries := 0; ; tries++ {
		switch err := s.table.replace(ctx, c.Partition, next, nil); {
		case errors.Is(err, errCondition):
			return store.ErrFenced
		case !isPutOff(err):
			return err
		case backOff(ctx, tries, err) != nil:
			return ctx.Err()
		}
	}
}

// Unerased returns the partitions that have been written to, and not closed for good. It reads the whole table.
func (s *Store) Unerased(ctx context.Context) ([]string, error) { return s.table.unerased(ctx) }

// LacksObject reports whether a read has failed because a value is not in the bucket.
func LacksObject(err error) bool {
	_, lacks := errors.AsType[*types.NoSuchKey](err)
	return lacks
}
