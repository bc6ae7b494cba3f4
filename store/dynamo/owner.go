package dynamo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/ferrybook/mayfly/store"
)

// A restored table refers to its original's objects, which the original's sweeps delete. So of a table and
// its copies, only one may use a bucket. It is the owner, and its ARN is in the object
//
//	owners/BUCKET/CLUSTER.NUMBER
//
// The cluster is the one that first used the table. Copies share that and the number, and no other tables do.
// A copy of the bucket has another name, and so
// no owner yet. The object is only ever created. To hand a bucket over an operator deletes it, since no table's
// role may ask whether another table still exists.

var errNoOwner = errors.New("has no owner")

// BelongTo says which of which cluster's tables this, or its original, was at first. From then on it sweeps only while it
// owns its bucket. It makes no call, and must come before any claim or sweep.
func (s *Store) BelongTo(cluster string, number int) {
	s.ownerKey = fmt.Sprintf("owners/%s/%s.%d", *s.bucket.name, cluster, number)
}

// CheckBucket fails unless the bucket is the table's, or nobody's yet. It follows [Store.BelongTo].
func (s *Store) CheckBucket(ctx context.Context) error {
	if err := inTime(ctx, s.checkOwner); !errors.Is(err, errNoOwner) {
		return err
	}
	return nil
}

// TakeBucket makes the table its bucket's owner, or fails if that is a copy of it, or its original.
// It follows [Store.BelongTo].
func (s *Store) TakeBucket(ctx context.Context) error {
	if err := inTime(ctx, s.checkOwner); !errors.Is(err, errNoOwner) {
		return err
	}
	put := inTime(ctx, func(ctx context.Context) error {
		_, err := s.bucket.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: s.bucket.name, Key: &s.ownerKey, Body: strings.NewReader(s.arn.Load().(string)), IfNoneMatch: aws.String("*"),
		})
		return err
	})
	if err := inTime(ctx, s.checkOwner); err != nil { // the put may have lost to another shard of this table
		return errors.Join(err, put)
	}
	return nil
}

// inTime gives a call as long as a worker would, so that one that is never answered does not hold up a shard's start.
func inTime(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	return call(ctx)
}

// checkOwner returns nil if the table owns its bucket, or belongs to no cluster.
func (s *Store) checkOwner(ctx context.Context) error {
	if s.ownerKey == "" {
		return nil
	}
	if s.arn.Load() == nil {
		if err := s.describe(ctx); err != nil {
			return err
		}
	}
	name := *s.bucket.name
	out, err := s.bucket.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &name, Key: &s.ownerKey})
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return fmt.Errorf("dynamo: bucket %s %w, until a shard starts and writes %s", name, errNoOwner, s.ownerKey)
	}
	var owner []byte
	if err == nil {
		defer out.Body.Close()
		owner, err = io.ReadAll(io.LimitReader(out.Body, 1<<10))
	}
	switch {
	case err != nil:
		return fmt.Errorf("dynamo: cannot read who owns bucket %s: %w", name, err)
	case string(owner) != s.arn.Load():
		return fmt.Errorf("dynamo: bucket %s belongs to another table of this cluster, %s, and one would delete values that the other needs: "+
			"give table %s a copy of the bucket or, if the other has stopped for good, delete s3://%[1]s/%[4]s", name, owner, *s.table.name, s.ownerKey)
	}
	return nil
}
