package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/mail"
	"github.com/ferrybook/mayfly/internal/state"
)

// ErrNotFound means that no group had the name when the lookup began.
var ErrNotFound = errors.New("no such group")

// batchSize is how many names one command creates. The longest names leave
// room in state.MaxBody for the hosts of several thousand shards.
const batchSize = 256

// A Courier carries requests to groups. *courier.Client is one.
type Courier interface {
	Do(context.Context, group.Group, mail.Request) (state.Outcome, error)
}

// Config is the shape of the cluster.
type Config struct {
	NodesPerWorker int `json:"nodes_per_worker"` // 0 means 1
	// ShardHosts names the machine of each store shard. Only Create needs it.
	ShardHosts []string `json:"shard_hosts,omitempty"`
}

// A Client reads and extends the catalog. It keeps a copy of the list, and has
// at most one read on its way however many callers wait, so a flood of unknown
// names cannot swamp the catalog's group. It is safe for concurrent use.
type Client struct {
	courier Courier
	cfg     Config
	byName  sync.Map // of group.Group

	mu      sync.Mutex
	groups  []group.Group // groups[i] has number i+1
	reading bool
	next    *refresh // wanted, and not yet begun
}

// A refresh brings the copy up to date, on behalf of all who asked for one
// before it began.
type refresh struct {
	done chan struct{}
	err  error
}

// NewClient returns a client. It reads nothing until it is asked.
func NewClient(c Courier, cfg Config) *Client {
	cfg.NodesPerWorker = max(cfg.NodesPerWorker, 1)
	return &Client{courier: c, cfg: cfg}
}

// Lookup returns the group with a name. It waits only for a name that it has
// not seen. Any error but ErrNotFound means that the catalog did not answer.
func (c *Client) Lookup(ctx context.Context, name string) (group.Group, error) {
	if g, ok := c.byName.Load(name); ok {
		return g.(group.Group), nil
	}
	if !ValidName(name) {
		return group.Group{}, ErrNotFound
	}
	_, err := c.List(ctx)
	if g, ok := c.byName.Load(name); ok {
		return g.(group.Group), nil
	}
	if err == nil {
		err = ErrNotFound
	}
	return group.Group{}, err
}

// List returns the groups in order of number, with all that were created before
// the call. It fetches only what is new. With an error it returns those that it
// knows of. The caller must not change the list.
func (c *Client) List(ctx context.Context) ([]group.Group, error) {
	// A refresh that is already under way may have been answered before this
	// call began, so only the next one will do.
	c.mu.Lock()
	if c.next == nil {
		c.next = &refresh{done: make(chan struct{})}
	}
	r := c.next
	if !c.reading {
		c.reading = true
		go c.read()
	}
	c.mu.Unlock()

	select {
	case <-r.done:
		return c.known(), r.err
	case <-ctx.Done():
		return c.known(), ctx.Err()
	}
}

func (c *Client) known() []group.Group {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.groups)
}

// read runs refreshes for as long as they are wanted.
func (c *Client) read() {
	for {
		c.mu.Lock()
		r := c.next
		c.next, c.reading = nil, r != nil
		c.mu.Unlock()
		if r == nil {
			return
		}
		if err := c.catchUp(); err != nil {
			r.err = fmt.Errorf("read the catalog: %w", err)
		}
		close(r.done)
	}
}

func (c *Client) catchUp() error {
	for {
		first := group.Number(len(c.known()) + 1)
		var query codec.Writer
		query.Uint(uint64(first))
		// No one caller may cancel the read. The courier has its own deadline.
		answer, err := c.call(context.Background(), mail.Read, state.Command{Scope: scope, Body: query})
		if err != nil {
			return err
		}
		page, err := decodePage(answer, first)
		if err != nil {
			return err
		}
		for i, g := range page {
			page[i].Crew = group.CrewOf(g.Number, c.cfg.NodesPerWorker)
			c.byName.Store(g.Name, page[i])
		}
		c.mu.Lock()
		c.groups = append(c.groups, page...)
		c.mu.Unlock()
		if len(page) < pageSize {
			return nil
		}
	}
}

// Create makes a group of replicas nodes for each name that has none. After an
// error other than ErrInvalid some may have been made; call it again.
func (c *Client) Create(ctx context.Context, names []string, replicas int) error {
	cr := creation{replicas: replicas, nodesPerWorker: c.cfg.NodesPerWorker, names: names}
	for _, host := range c.cfg.ShardHosts {
		cr.hosts = append(cr.hosts, slices.Index(c.cfg.ShardHosts, host))
	}
	if err := cr.check(); err != nil {
		return err
	}
	groups, err := c.List(ctx)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, ok := c.byName.Load(name)
		return ok
	})
	for cr.names = range slices.Chunk(deal(missing, group.Number(len(groups)+1), cr.nodesPerWorker), batchSize) {
		// The names make a creation repeatable, so its ID need only be unused.
		refusal, err := c.call(ctx, mail.Write, state.Command{Scope: scope, ID: rand.Text(), Body: cr.encode()})
		if err != nil {
			return fmt.Errorf("write to the catalog: %w", err)
		}
		if len(refusal) > 0 {
			return fmt.Errorf("the catalog refused: %s", refusal)
		}
	}
	return nil
}

func (c *Client) call(ctx context.Context, verb mail.Verb, command state.Command) ([]byte, error) {
	o, err := c.courier.Do(ctx, group.Catalog, mail.Request{Verb: verb, Command: command})
	if err == nil && o.Status != state.Decided {
		err = fmt.Errorf("unexpected status %d", o.Status)
	}
	return o.Answer, err
}
