package dynamo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/store"
)

// maxInline is the most bytes of a batch's values that stay in the table.
const maxInline = 32 << 10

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
	return fmt.Sprintf("%s-%016x-", bootName(boot), uint64(n))
}

func bootName(boot store.Boot) string { return fmt.Sprintf("%016x", uint64(boot)) }

// spill returns the changes with no more than room bytes of values in them. It
// uploads the rest. After an error, they name an object that may yet arrive.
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
			return changes, fmt.Errorf("dynamo: %w", err)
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

// list returns all the objects of a partition.
func (b bucket) list(ctx context.Context, partition string) (objects []string, _ error) {
	for pages := s3.NewListObjectsV2Paginator(b.s3, &s3.ListObjectsV2Input{Bucket: b.name, Prefix: aws.String(folder(partition))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			objects = append(objects, strings.TrimPrefix(aws.ToString(o.Key), folder(partition)))
		}
	}
	return objects, nil
}

// delete deletes objects by the thousand, since a throttled partition makes tens
// of them a second.
func (b bucket) delete(ctx context.Context, partition string, objects []string) error {
	for chunk := range slices.Chunk(objects, 1000) {
		in := &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{}}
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
