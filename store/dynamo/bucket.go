package dynamo

import (
	"bytes"
	"context"
	"encoding/hex"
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
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

const (
	// maxInline is the most bytes of a batch's values that stay in the table.
	maxInline = 32 << 10
	// sweepEvery is how many incarnations pass between sweeps of a partition. A
	// sweep reads all its rows.
	sweepEvery = 4
)

// A bucket makes every call to S3. Values that go there together share an object, named
//
//	hex(partition)/boot-incarnation-random
//
// It never changes, and counts for nothing until a fenced write refers to it.
type bucket struct {
	name *string
	s3   *s3.Client
}

func folder(partition string) string { return fmt.Sprintf("%x/", partition) }

// stem returns what the names of a claim's objects begin with. They sort by
// incarnation.
func stem(boot store.Boot, n store.Incarnation) string {
	return fmt.Sprintf("%016x-%016x-", uint64(boot), uint64(n))
}

// spill returns the changes with no more than room bytes of values in them. It
// uploads the rest.
func (b bucket) spill(ctx context.Context, c store.Claim, changes []change, room int) ([]change, error) {
	object := fmt.Sprintf("%s%016x", stem(c.Boot, c.Incarnation), rand.Uint64())
	var body []byte
	changes = slices.Clone(changes)
	for i, ch := range changes {
		if len(ch.inline) <= room {
			room -= len(ch.inline)
			continue
		}
		changes[i].cell = cell{object: object, offset: len(body), size: len(ch.inline)}
		body = append(body, ch.inline...)
	}
	if body != nil {
		in := &s3.PutObjectInput{Bucket: b.name, Key: aws.String(folder(c.Partition) + object), Body: bytes.NewReader(body)}
		if _, err := b.s3.PutObject(ctx, in); err != nil {
			return nil, fmt.Errorf("dynamo: %w", err)
		}
	}
	return changes, nil
}

// fill gives items the values of found. Neighbours in one object share a call.
func (b bucket) fill(ctx context.Context, partition string, found []change, items []store.Item) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(16)
	for len(found) > 0 {
		first, n := found[0], 1
		size := first.size
		for first.object != "" && n < len(found) && found[n].object == first.object && found[n].offset == first.offset+size {
			size += found[n].size
			n++
		}
		run, into := found[:n], items[:n]
		found, items = found[n:], items[n:]
		if first.object == "" {
			into[0].Value = first.inline
			continue
		}
		calls.Go(func() error {
			data, err := b.get(ctx, folder(partition)+first.object, first.offset, size)
			if err != nil {
				return fmt.Errorf("dynamo: object %s of %s: %w", first.object, partition, err)
			}
			for i, c := range run {
				into[i].Value, data = data[:c.size:c.size], data[c.size:]
			}
			return nil
		})
	}
	return calls.Wait()
}

func (b bucket) get(ctx context.Context, name string, offset, size int) ([]byte, error) {
	out, err := b.s3.GetObject(ctx, &s3.GetObjectInput{
		Bucket: b.name, Key: &name, Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)),
	})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(out.Body, data)
	return data, err
}

func (s *Store) sweep(partition string) {
	if err := s.Sweep(s.life, partition); err != nil && s.life.Err() == nil {
		slog.Warn("cannot sweep a partition's objects", "partition", partition, "err", err)
	}
}

// awaitSweep sweeps an erased partition. That may take longer than a caller waits, so it goes
// on without them, and their next call joins it.
func (s *Store) awaitSweep(ctx context.Context, partition string) error {
	select {
	case r := <-s.sweeps.DoChan(partition, func() (any, error) { return nil, s.Sweep(s.life, partition) }):
		return r.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SweepErasedEvery sweeps all erased partitions at that interval, until the store is closed. A writer
// can upload after its partition's last sweep, and die before it hears that it is fenced.
func (s *Store) SweepErasedEvery(interval time.Duration) {
	s.tasks.Go(func() {
		for clock.Sleep(s.life, interval) {
			if err := s.sweepErased(s.life); err != nil && s.life.Err() == nil {
				slog.Warn("cannot sweep the objects of erased partitions", "err", err)
			}
		}
	})
}

func (s *Store) sweepErased(ctx context.Context) error {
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
			h, err := s.table.head(ctx, string(name))
			if err != nil {
				return err
			}
			if h.Incarnation == store.LastIncarnation {
				s.sweep(string(name))
			}
		}
	}
	return nil
}

// Sweep deletes the objects that a partition's earlier incarnations uploaded and
// nothing refers to: deleted values, and uploads whose write never landed. Every
// few claims start a sweep by themselves.
//
// It needs no claim, and may be paused for any time. Those incarnations are
// fenced, so no new reference to their objects can appear. Each that exists is in
// the head when that is read, or in a row by then. A read that a sweep overtakes
// fails, and is repeated like any other.
func (s *Store) Sweep(ctx context.Context, partition string) error {
	h, err := s.table.head(ctx, partition)
	if err != nil {
		return err
	}
	// Objects under other boots belong to the table that this was restored from.
	present := stem(s.boot, h.Incarnation)
	boot, _, _ := strings.Cut(present, "-")
	garbage := map[string]bool{}
	list := s3.NewListObjectsV2Paginator(s.bucket.s3, &s3.ListObjectsV2Input{Bucket: s.bucket.name, Prefix: aws.String(folder(partition) + boot)})
	for list.HasMorePages() {
		page, err := list.NextPage(ctx)
		if err != nil {
			return err
		}
		for _, o := range page.Contents {
			if object := strings.TrimPrefix(aws.ToString(o.Key), folder(partition)); object < present {
				garbage[object] = true
			}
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

// delete deletes objects by the thousand, since a throttled partition makes tens
// of them a second.
func (b bucket) delete(ctx context.Context, partition string, objects []string) error {
	for chunk := range slices.Chunk(objects, 1000) {
		in := &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Quiet: aws.Bool(true)}}
		for _, object := range chunk {
			in.Delete.Objects = append(in.Delete.Objects, types.ObjectIdentifier{Key: aws.String(folder(partition) + object)})
		}
		out, err := b.s3.DeleteObjects(ctx, in)
		if err != nil {
			return err
		}
		if len(out.Errors) > 0 {
			return fmt.Errorf("%d objects are left: %s", len(out.Errors), aws.ToString(out.Errors[0].Message))
		}
	}
	return nil
}
