package mayfly

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/directory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

// A connection reaches one instance of a cluster. What it has learned there, such
// as the numbers of groups, may be false in the next.
type connection struct {
	instance    string
	groupClient *groupclient.Client
	catalog     *catalog.Client
	post        *natsbox.Post
	close       func() error

	refused atomic.Pointer[protocol.MismatchError] // why it was closed, if its calls are not to be repeated
}

func (d *dialer) connect(instance string) (*connection, error) {
	card := *d.latest.Load()
	card.Store.Instance = instance
	var shards catalog.Shards // only for their copies of the catalog
	var dialed *remote.Client
	var err error
	hangUp := func() error { return nil }
	if len(card.Store.Shards) > 0 { // those of mayflytest have no address
		if dialed, err = remote.Dial(card.Store); err != nil {
			return nil, err
		}
		shards, hangUp = dialed, dialed.Close
	}
	post, err := natsbox.Dial(card.Mail.In(instance))
	if err != nil {
		return nil, err
	}
	directory.Follow(post, group.Catalog.Crew, 0, func(dir directory.Directory) {
		dir.Apply(post, dialed)
		next := card
		next.Store.Shards, next.Mail.Servers = dir.Shards, dir.Mailboxes
		d.latest.Store(&next)
	})
	life, stop := context.WithCancel(context.Background())
	c := &connection{instance: instance, groupClient: groupclient.NewGuest(life, post), post: post}
	c.catalog = catalog.NewClient(c.groupClient, catalog.Config{
		Cluster: card.Cluster, ShardHosts: card.ShardHosts, ShardZones: card.ShardZones, Shards: shards,
		Databases: len(slices.Compact(slices.Sorted(slices.Values(card.Stores)))),
		Deleted:   c.groupClient.Forget, Moved: c.groupClient.Move,
	})
	c.close = func() error { stop(); return errors.Join(post.Close(), hangUp()) }
	return c, nil
}

// lookEvery is how often a dialer whose calls go unanswered looks for a new instance.
const lookEvery = 500 * time.Millisecond

// A dialer keeps a connection to whichever instance of a cluster runs on the shards
// in its card. A cluster that was stopped and started again is a new instance. One
// that was restored is another cluster, whose shards tell the dialer nothing.
type dialer struct {
	card    datadir.Card
	latest  atomic.Pointer[datadir.Card] // card, with the addresses that have been posted since
	current atomic.Pointer[connection]
	stop    context.CancelFunc
	stopped chan struct{}

	// What has become of calls: the two flags are since the last look.
	pending          atomic.Int64
	answered, failed atomic.Bool
}

func newDialer(card datadir.Card) (*dialer, error) {
	// A machine that has yet to join names no instance.
	card.Store.Instance = cmp.Or(card.Store.Instance, card.LastInstance)
	if card.Cluster == "" {
		return nil, errors.New("no cluster has run in this folder since it was made or restored")
	}
	d := &dialer{card: card, stopped: make(chan struct{})}
	d.latest.Store(&card)
	first, err := d.connect(card.Store.Instance)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	d.current.Store(first)
	go d.follow(ctx)
	return d, nil
}

func (d *dialer) close() error {
	d.stop()
	<-d.stopped
	return d.current.Load().close()
}

func (d *dialer) follow(ctx context.Context) {
	defer close(d.stopped)
	for tick := time.Tick(lookEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		answered, failed := d.answered.Swap(false), d.failed.Swap(false)
		if !answered && (failed || d.pending.Load() > 0) {
			d.redial(ctx)
			go d.current.Load().catalog.Refresh(ctx) // the groups may have moved to other crews
		}
	}
}

// redial moves to the running instance, if the shards say that it is another. If they have another
// protocol it fails the calls that wait. Later ones try again, since the cluster may yet be upgraded.
func (d *dialer) redial(ctx context.Context) {
	running, err := remote.RunningInstance(ctx, d.latest.Load().Store)
	last := d.current.Load()
	if mismatch, ok := errors.AsType[*protocol.MismatchError](err); ok {
		last.refused.Store(mismatch)
		running = last.instance
	} else if err != nil || running == last.instance {
		return
	}
	next, err := d.connect(running)
	if err != nil {
		return
	}
	d.current.Swap(next).close()
}

// persist repeats a call while its group is silent or overloaded, or its connection
// has been replaced.
func (d *dialer) persist(ctx context.Context, try func(*connection) error) error {
	d.pending.Add(1)
	defer d.pending.Add(-1)
	for wait := 50 * time.Millisecond; ; wait = min(2*wait, time.Second) {
		c := d.current.Load()
		err := try(c)
		if err == nil {
			d.answered.Store(true)
			return nil
		}
		d.failed.Store(true)
		if mismatch := c.refused.Load(); mismatch != nil {
			return mismatch
		}
		replaced := c != d.current.Load()
		if !replaced && !errors.Is(err, groupclient.ErrTimeout) && !errors.Is(err, groupclient.ErrBusy) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		case <-time.After(wait):
		}
	}
}
