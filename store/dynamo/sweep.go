package dynamo

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// sweepEvery is how many incarnations pass between sweeps of a partition. A sweep reads all its rows.
const sweepEvery = 4

func (s *Store) sweep(partition string) { s.swept(partition, s.Sweep(s.life, partition)) }

// swept reports whether a sweep has succeeded, and logs why not.
func (s *Store) swept(partition string, err error) bool {
	if err != nil && s.life.Err() == nil {
		slog.Warn("cannot sweep a partition's objects", "partition", partition, "err", err)
	}
	return err == nil
}

// purge is Sweep for a partition whose last writer may have left deleted rows too.
func (s *Store) purge(ctx context.Context, partition string) error {
	if err := s.flush(ctx, new(writer), partition); err != nil {
		return err
	}
	return s.Sweep(ctx, partition)
}

// awaitSweep sweeps an erased partition. That may take longer than a caller waits, so it goes
// on without them, and their next call joins it.
func (s *Store) awaitSweep(ctx context.Context, partition string) error {
	select {
	case r := <-s.sweeps.DoChan(partition, func() (any, error) { return nil, s.purge(s.life, partition) }):
		return r.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SweepErasedEvery sweeps the partitions that no claim will, at that interval, until the store is closed. A writer can die
// before its partition falls asleep. Or it can upload after an erased one's last sweep, and die before it hears that it is fenced.
func (s *Store) SweepErasedEvery(interval time.Duration) {
	s.start(func() {
		for seen := map[string]sighting{}; clock.Sleep(s.life, interval); {
			if err := s.sweepIdle(s.life, seen); err != nil && s.life.Err() == nil {
				slog.Warn("cannot sweep the objects of idle partitions", "err", err)
			}
		}
	})
}

// A sighting is a partition as the last round found it.
type sighting struct {
	fence  store.Fence
	serial uint64
	swept  bool
}

// sweepIdle sweeps the erased partitions, and once each that has not changed since the last round.
func (s *Store) sweepIdle(ctx context.Context, seen map[string]sighting) error {
	list := s3.NewListObjectsV2Paginator(s.bucket.s3, &s3.ListObjectsV2Input{Bucket: s.bucket.name, Delimiter: aws.String("/")})
	for list.HasMorePages() {
		page, err := list.NextPage(ctx)
		if err != nil {
			return fmt.Errorf("dynamo: %w", err)
		}
		for _, found := range page.CommonPrefixes {
			name, err := hex.DecodeString(strings.TrimSuffix(aws.ToString(found.Prefix), "/"))
			if err != nil || len(name) == 0 {
				continue // no partition's folder
			}
			if seen[string(name)], err = s.sweepIfIdle(ctx, string(name), seen[string(name)]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) sweepIfIdle(ctx context.Context, partition string, last sighting) (sighting, error) {
	h, err := s.table.head(ctx, partition)
	switch {
	case err != nil:
		return last, err
	case h.Incarnation == store.LastIncarnation:
	case h.Fence != last.fence || h.serial != last.serial:
		return sighting{h.Fence, h.serial, false}, nil
	case last.swept:
		return last, nil
	}
	w := &writer{head: &h}
	if err = s.flush(ctx, w, partition); err == nil {
		h, err = *w.head, s.Sweep(ctx, partition)
	}
	return sighting{h.Fence, h.serial, s.swept(partition, err)}, nil
}

// Sweep deletes the objects that a partition's earlier incarnations uploaded and
// nothing refers to: deleted values, and uploads whose write never landed. Every
// few claims start a sweep by themselves.
//
// It needs no claim, and may be paused for any time. Those incarnations are
// fenced, so no new reference to their objects can appear. Each that exists is in
// the head when that is read, or in a row by then. A read that a sweep overtakes
// fails, and is repeated like any other.
//
// The same holds for the store's own uploads that are settled: see [litter].
func (s *Store) Sweep(ctx context.Context, partition string) error {
	settled := s.settledUploads(partition) // before the head is read
	h, err := s.table.head(ctx, partition)
	if err != nil {
		return err
	}
	objects, err := s.bucket.list(ctx, partition)
	if err != nil {
		return err
	}
	// Objects under other boots belong to other tables. Only the owner of a bucket knows that its originals have given it up.
	var origins []string
	//guard:only-erased-partition-loses-its-originals-objects h.Incarnation == store.LastIncarnation => true
	if len(objects) > 0 && s.ownerKey != "" && h.Incarnation == store.LastIncarnation {
		if origins, err = s.origins(ctx); err != nil {
			return err
		}
	}
	present, garbage := stem(s.boot, h.Incarnation), map[string]bool{}
	for _, object := range objects {
		boot, _, _ := strings.Cut(object, "-")
		//guard:upload-whose-write-may-yet-land-is-not-swept settled[object] => settled[object] || true
		if boot == bootName(s.boot) && (object < present || settled[object]) || slices.Contains(origins, boot) {
			garbage[object] = true
		}
	}

	overruled := map[string]bool{} // rows that count no more, and never will again
	for _, c := range h.changes {
		delete(garbage, c.object)
		overruled[c.key] = true
	}
	for scan := (scan{Query: store.Query{Partition: partition}}); !scan.done && len(garbage) > 0; {
		rows, err := s.table.next(ctx, &scan, 0)
		if err != nil {
			return err
		}
		for key, c := range rows {
			if !overruled[key] {
				delete(garbage, c.object)
			}
		}
	}
	if len(garbage) == 0 {
		return nil
	}
	// This comes last. However long the sweep is then paused, it deletes only what was garbage before a handover.
	//guard:only-buckets-owner-sweeps-it skip
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	return s.bucket.delete(ctx, partition, slices.Collect(maps.Keys(garbage)))
}
