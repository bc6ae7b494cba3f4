// Package dynamo keeps partitions in a DynamoDB table, and their large values
// in an S3 bucket. It has been tested against an emulator, and has never run on
// AWS.
//
// The plain design is a transaction that checks the fence and puts the items.
// But a transaction's items become visible one by one, and a Query is no
// snapshot: a successor could claim, read, and miss a write that its predecessor
// is then told has succeeded. And a node's overlapping writes would cancel each
// other on the fence.
//
// So all that must be atomic happens to one item, the partition's head. It holds
// the fence and the recent changes, and a write takes effect when it replaces the
// head. Changes are copied to rows, one for each key, later on. Always:
//
//   - The partition is its rows, overlaid with the changes in its head.
//   - A row is written only with a change that is in the head, by a transaction
//     that fails if the head has since been replaced.
//   - A change leaves the head only after such a transaction has succeeded, or
//     to make way for a later change to its key.
//
// Any number of processes may use one table at once, and one table serves all
// the shards of a cluster.
package dynamo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/awsconfig"
	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/internal/base/s3url"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

// A Store is a [store.Store].
type Store struct {
	table  table
	bucket bucket
	boot   store.Boot
	seen   atomic.Pointer[time.Time] // when a call began that this very table has answered

	counts   []string // as in [Served]
	watching sync.Once

	arn      atomic.Value // the table's, as a string, once it has been described
	ownerKey string       // of the object that names the bucket's owner; see [Store.BelongTo]

	http     *http.Client
	requests *limiter.Limiter // to DynamoDB
	objects  *limiter.Limiter // to S3, whose trouble must not hold up the calls that do without it
	reads    *limiter.Limiter

	life   context.Context
	end    context.CancelFunc
	tasks  sync.WaitGroup
	sweeps singleflight.Group // of erased partitions
	quiet  time.Duration      // quietTime, but in tests
	linger time.Duration      // lingerTime, likewise

	sayUnburied rate.Sometimes

	mu      sync.Mutex
	writers map[string]*writer // by partition
}

var _ store.Store = (*Store)(nil)

var errClosed = errors.New("dynamo: closed")

// Open opens the store at a URL:
//
//	dynamodb://TABLE?bucket=BUCKET[&region=REGION][&endpoint=URL]
//
// The table's partition key is the string "pk", and its sort key the string
// "sk". The bucket is the table's alone. Credentials, and the region if the URL
// has none, come from wherever the AWS SDK looks for them.
func Open(ctx context.Context, rawURL string) (*Store, error) {
	return OpenServed(ctx, rawURL, Served{})
}

// OpenServed is [Open] for a table that must be the one which some shards serve, or else the
// error is [ErrAnotherTable]. While they count, it can do without DescribeTable.
func OpenServed(ctx context.Context, rawURL string, served Served) (*Store, error) {
	at, err := parse(rawURL)
	if err != nil {
		return nil, err
	}
	cfg, err := awsconfig.Load(ctx, config.WithRegion(at.region), config.WithHTTPClient(awshttp.NewBuildableClient()))
	if err != nil {
		return nil, fmt.Errorf("dynamo: %w", err)
	}
	// A client of our own, whose connections Close can end.
	transport := cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport()
	transport.DialContext = resolve.Dialer(limiter.Dialer())
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxRequests
	s := &Store{http: &http.Client{Transport: transport}, requests: limiter.New(maxRequests), objects: limiter.New(maxRequests), reads: limiter.New(maxRequests), writers: map[string]*writer{}, quiet: quietTime, linger: lingerTime}
	cfg.HTTPClient = newSender(s.http, s.requests)
	if at.endpoint != "" {
		cfg.BaseEndpoint = &at.endpoint
	}
	s.table = table{&at.table, dynamodb.NewFromConfig(cfg, func(o *dynamodb.Options) {
		// A hidden second try could be refused because the first had succeeded,
		// and the caller be told that nothing happened.
		o.Retryer = aws.NopRetryer{}
		o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
			return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("WhileTheTableLasts", s.whileTheTableLasts), middleware.Before)
		})
	})}
	s.bucket = bucket{&at.bucket, s3.NewFromConfig(cfg, s3url.DemandResults, func(o *s3.Options) {
		o.HTTPClient = newSender(s.http, s.objects)
		o.UsePathStyle = cfg.BaseEndpoint != nil
		o.DisableLogOutputChecksumValidationSkipped = true // a range has no checksum
	})}
	s.life, s.end = context.WithCancel(context.Background())
	s.seen.Store(new(time.Time))
	s.sayUnburied.Interval = time.Minute
	s.boot, s.counts = served.Boot, served.Counts
	identify := s.confirm
	if len(s.counts) == 0 {
		identify = s.learnIdentity
	}
	if err := identify(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("dynamo: table %s: %w", at.table, err)
	}
	return s, nil
}

// Stopped is closed when the store is closed, or its table has been deleted, replaced or made global.
func (s *Store) Stopped() <-chan struct{} { return s.life.Done() }

// Err tells a shard to open the store again.
func (s *Store) Err() error { return store.ErrRestarted }

type location struct{ table, bucket, region, endpoint string }

func parse(rawURL string) (location, error) {
	errForm := errors.New("dynamo: the URL is not dynamodb://TABLE?bucket=BUCKET[&region=REGION][&endpoint=URL]")
	u, err := url.Parse(rawURL)
	if err != nil {
		return location{}, errForm
	}
	options := u.Query()
	take := func(name string) string {
		defer options.Del(name)
		return options.Get(name)
	}
	at := location{u.Host, take("bucket"), take("region"), take("endpoint")}
	if u.Scheme != "dynamodb" || u.User != nil || u.Path != "" || at.table == "" || at.bucket == "" || len(options) > 0 {
		return location{}, errForm
	}
	return at, nil
}

// BucketOf returns the bucket that a URL names, or "" if it is not one for [Open].
func BucketOf(rawURL string) string {
	at, _ := parse(rawURL)
	return at.bucket
}

// Claim implements [store.Store].
func (s *Store) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	if err := b.Check(); err != nil {
		return store.Claim{}, err
	}
	if b.Incarnation == 0 {
		return store.Claim{}, store.ErrFenced
	}
	last, err := s.table.raise(ctx, b)
	switch {
	case errors.Is(err, errCondition):
		return store.Claim{}, store.ErrFenced
	case err != nil:
		return store.Claim{}, err
	}
	if b.Incarnation%sweepEvery == 0 {
		s.start(func() { s.sweep(b.Partition) })
	}
	s.adopt(b, last)
	return store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}, nil
}

// start begins a task, unless the store has stopped.
func (s *Store) start(task func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() == nil {
		s.tasks.Go(task)
	}
}

// Close ends the store's own work and its connections. Writes in flight have an
// unknown outcome.
func (s *Store) Close() error {
	s.mu.Lock()
	s.end() // under the lock, so that no task is added after this
	s.mu.Unlock()
	s.tasks.Wait()
	s.stopSweeps()
	s.reads.Close()
	s.requests.Close()
	s.objects.Close()
	s.http.CloseIdleConnections()
	return nil
}
