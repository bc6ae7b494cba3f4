package dynamo

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go/middleware"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// swapTime is less than it takes to delete a table and restore another under its name, which is minutes.
// It spans two calls in a row that are answered in time, so that a slow table is not asked more.
const swapTime = 2 * store.Timeout

var errGlobal = errors.New("it is a global table, where a write in one region can undo a claim in another: remove its replicas")

// identify returns the boot and the ARN. DynamoDB never rolls a table back, and restores a
// backup only as a new one, so the table's identity will do.
func (s *Store) identify(ctx context.Context) (store.Boot, string, error) {
	out, err := persist(ctx, s.table.db.DescribeTable, &dynamodb.DescribeTableInput{TableName: s.table.name})
	if err != nil {
		return 0, "", err
	}
	if len(out.Table.Replicas) > 0 {
		return 0, "", errGlobal
	}
	h := fnv.New64a()
	fmt.Fprint(h, aws.ToString(out.Table.TableArn), aws.ToTime(out.Table.CreationDateTime).Unix())
	return max(1, store.Boot(h.Sum64())), aws.ToString(out.Table.TableArn), nil
}

// learnIdentity sets the boot and the ARN.
func (s *Store) learnIdentity(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*store.Timeout)
	defer cancel()
	began := time.Now()
	boot, arn, err := s.identify(ctx)
	if err == nil {
		s.boot = boot
		s.arn.Store(arn)
		s.see(began)
	}
	return err
}

// whileTheTableLasts stops the store when its table is gone. The next table of that name is another,
// such as a restored one, and must not be used under this boot.
//
// A call names its table only by name, and a process that is idle, paused or cut off may never find
// that missing. So an answer counts only if it comes within swapTime of a moment when the table was
// still there, or if the table is identified after it. A busy store thus makes no further calls.
func (s *Store) whileTheTableLasts(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (out middleware.InitializeOutput, metadata middleware.Metadata, err error) {
	if s.life.Err() != nil {
		return out, metadata, errClosed
	}
	defer func() {
		if _, gone := errors.AsType[*types.ResourceNotFoundException](err); gone {
			s.end()
		}
	}()
	switch in.Parameters.(type) {
	case *dynamodb.DescribeTableInput, *dynamodb.CreateTableInput, *dynamodb.DeleteTableInput: // these touch no item
		return next.HandleInitialize(ctx, in)
	}
	if ctx.Value(unguardedKey{}) != nil { // a read that is to identify the table
		return next.HandleInitialize(ctx, in)
	}

	if !s.wasJustSeen() { // so that nothing is written to another table
		if err := s.confirm(ctx); err != nil {
			return out, metadata, err
		}
	}
	began := time.Now()
	out, metadata, err = next.HandleInitialize(ctx, in)
	switch {
	case err == nil && s.wasJustSeen():
		s.see(began)
	case err == nil, errors.Is(classify(err), errCondition): // the head may have gone back, however quick the swap
		if err := s.confirm(ctx); err != nil {
			return middleware.InitializeOutput{}, metadata, err
		}
	}
	return out, metadata, err
}

// see is told when a call began that the table has answered.
func (s *Store) see(began time.Time) {
	for was := s.seen.Load(); was.Before(began) && !s.seen.CompareAndSwap(was, &began); {
		was = s.seen.Load()
	}
}

func (s *Store) wasJustSeen() bool { return isRecent(*s.seen.Load()) }

// isRecent reads both clocks, since the monotonic one stands still while a machine is suspended.
func isRecent(seen time.Time) bool {
	now := time.Now()
	return now.Sub(seen) < swapTime && now.Round(0).Sub(seen) < swapTime
}

// ErrAnotherTable means that the table of a name is not, or is no longer, the store's own.
var ErrAnotherTable = errors.New("the table has been replaced")

// describe returns nil if the table is still the one that was opened, and stops the store if it is another, or has become global.
func (s *Store) describe(ctx context.Context) error {
	began := time.Now()
	boot, arn, err := s.identify(ctx)
	switch {
	//guard:table-that-becomes-global-stops-its-store false
	case errors.Is(err, errGlobal):
		s.end()
		return err
	case err != nil:
		return fmt.Errorf("cannot identify the table: %w", err)
	case boot != s.boot:
		s.end()
		return ErrAnotherTable
	}
	s.arn.Store(arn)
	s.see(began)
	return nil
}

// DescribeEvery looks at the table at that interval, until the store stops. A busy store would otherwise never see it become global.
func (s *Store) DescribeEvery(interval time.Duration) {
	s.start(func() {
		for clock.Sleep(s.life, interval) {
			inTime(s.life, s.describe) // a failure shows nothing
		}
	})
}
