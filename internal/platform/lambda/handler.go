package lambda

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-lambda-go/lambdacontext"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/directory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/worker/process"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/remote"
)

// EnvStore, in a function's environment, is the URL of the DynamoDB store that
// the cluster's shards serve. The function then goes there directly. Without it
// the function calls the shards, like any worker.
//
// It saves each store call a hop, which has never been measured on AWS. It is off because the records are
// on the shards' disks by default. Set it when they are in a table. See journal/decisions/dynamodb.md.
const EnvStore = "MAYFLY_STORE"

// margin is how long before its invocation's deadline a worker stops. One that
// ran into it could not tell its keeper, and would cost the next a cold start.
const margin = 500 * time.Millisecond

// Handler returns the function that runs one worker for each invocation.
//
// Lambda freezes a process between invocations, and whatever it had left running
// would wake in the next as a zombie. So the function leaves nothing: it makes
// its own connections, and ends them before it returns.
func Handler(machines ...state.Machine) func(context.Context, json.RawMessage) error {
	return func(ctx context.Context, event json.RawMessage) error {
		program, err := state.NewProgram(machines...)
		if err != nil {
			return err
		}
		deadline, timed := ctx.Deadline()
		request, known := lambdacontext.FromContext(ctx)
		if !timed || !known {
			return errors.New("not an invocation of Lambda")
		}
		var sent struct{ Orders json.RawMessage } // which every protocol has had
		if json.Unmarshal(event, &sent); sent.Orders == nil {
			return errors.New("this function is a Mayfly worker, and the event is not from a cluster: start one with `mayfly up --lambda FUNCTION`")
		}
		payload, err := invocation.Decode(event)
		if err != nil {
			return err
		}
		var mailConfig natsbox.Config
		if err := json.Unmarshal(payload.Mail, &mailConfig); err != nil {
			return fmt.Errorf("mail: %w", err)
		}
		var storeConfig remote.Config
		if err := json.Unmarshal(payload.Store, &storeConfig); err != nil {
			return fmt.Errorf("store: %w", err)
		}
		mailConfig.HearsGuest = catalog.HearsGuest(storeConfig.Cluster)
		post, err := natsbox.Dial(mailConfig)
		if err != nil {
			return fmt.Errorf("mail: %w", err)
		}
		defer post.Close()
		post.UseSpares(payload.Orders.Slot.Crew.Lane(), payload.Spares)

		// An event that is delivered twice keeps its request's ID.
		name, orders := request.AwsRequestID+"-"+rand.Text()[:6], payload.Orders
		// There is no launcher to bring the keeper the news.
		exit := mail.Exit{Slot: orders.Slot, Worker: name, Invocation: orders.Invocation}
		tellKeeper := sync.OnceFunc(func() { post.Send(orders.Slot.Crew.Keeper(), mail.Encode(&exit)) })
		defer tellKeeper()

		deadline = deadline.Add(-margin)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		shards, err := openShards(ctx, payload, storeConfig)
		if err != nil {
			return fmt.Errorf("store: %w", err)
		}
		defer shards.Close()
		called, _ := shards.(*remote.Client)
		defer directory.Follow(post, orders.Slot.Crew, payload.Revision, func(d directory.Directory) { d.Apply(post, called) })()

		var count func() int
		if through, ok := shards.(*remote.Client); ok {
			count = through.Count
		}
		process.Run(ctx, process.Config{
			Orders: orders, Name: name, Host: lambdacontext.FunctionName, Deadline: deadline, Invoked: payload.Invoked,
			Clock:   mail.HostOf(name), // it shares none with a gateway, and counts as a machine of its own
			Program: program, Shards: shards, ShardCount: count, Post: post, Log: slog.With("worker", name),
		})
		exit.Clean = ctx.Err() == nil
		tellKeeper()
		if direct, ok := shards.(*everyShard); ok && exit.Clean {
			direct.store.Tidy(ctx) // its groups may have fallen asleep
		}
		return nil
	}
}

type shards interface {
	store.Shards
	Close() error
}

func openShards(ctx context.Context, payload invocation.Payload, cfg remote.Config) (shards, error) {
	url := os.Getenv(EnvStore)
	if url == "" {
		return remote.Dial(cfg)
	}
	// The table names an object and not its bucket, so nobody else would find what this one had stored.
	if own := dynamo.BucketOf(url); own != "" && payload.Bucket != "" && own != payload.Bucket {
		return nil, fmt.Errorf("the function's %s has the bucket %s, and the cluster's --store has %s: give both the same, and copy into it what the other holds", EnvStore, own, payload.Bucket)
	}
	served := dynamo.Served{Boot: payload.Table}
	for n, address := range cfg.Shards {
		if address != "" && len(served.Counts) < group.MaxNodes {
			served.Counts = append(served.Counts, store.CountPrefix+strconv.Itoa(n))
		}
	}
	table, err := dynamo.OpenServed(ctx, url, served)
	if errors.Is(err, dynamo.ErrAnotherTable) {
		return nil, fmt.Errorf("the table in the function's %s: %w", EnvStore, errNotServed)
	}
	if err != nil {
		return nil, err
	}
	if err := checkTable(ctx, table, cfg.Cluster, payload.Table); err != nil {
		table.Close()
		return nil, fmt.Errorf("the table in the function's %s: %w", EnvStore, err)
	}
	first, err := stamp.First(ctx, table)
	if err != nil {
		table.Close()
		return nil, err
	}
	table.BelongTo(first.Cluster, first.Number) // the shards that serve it have taken its bucket
	return newEveryShard(table), nil
}

var errNotServed = errors.New("it is not the one in the cluster's --store, or most of the shards do not serve it")

// checkTable returns an error unless a table is the very one that the invoking
// cluster's shards serve. A restored copy has the same stamp, but another boot.
func checkTable(ctx context.Context, table store.Store, cluster string, boot store.Boot) error {
	found, err := stamp.Read(ctx, table)
	switch {
	case err != nil:
		return err
	case found.Boot != boot:
		return errNotServed
	case found.Stamp == stamp.Stamp{}:
		return errors.New("no shard has stamped it yet")
	}
	return stamp.Stamp{Cluster: cluster, Stores: 1}.Admit(found.Stamp)
}
