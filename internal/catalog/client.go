package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// ErrNotFound means that no group had the name when the lookup began.
var ErrNotFound = errors.New("no such group")

// batchSize is how many names one command creates. The longest names leave
// room in state.MaxBody for the hosts of several thousand shards.
const batchSize = 256

// fallbackAfter is how long a read of the catalog may take before the fallback is asked.
const fallbackAfter = time.Second

// A Courier carries requests to groups. *courier.Client is one.
type Courier interface {
	Do(context.Context, group.Group, mail.Request) (state.Outcome, error)
}

// A Source knows of groups without asking the catalog. *Copies is one. It need not
// know of all, so it can never say that a group does not exist.
type Source interface {
	// Load returns provisioned groups from a number on, in order.
	Load(ctx context.Context, from group.Number) ([]group.Group, error)
}

// Config is the shape of the cluster.
type Config struct {
	NodesPerWorker int `json:"nodes_per_worker"` // 0 means 1
	// ShardHosts names the machine of each store shard. Only Create needs it.
	ShardHosts []string `json:"shard_hosts,omitempty"`
	// Fallback, if set, is asked when the catalog is slow, and before a creation.
	Fallback Source `json:"-"`
	// Random, if set, replaces the usual source of IDs.
	Random func() uint64 `json:"-"`
}

// A Client reads and extends the catalog. It keeps a copy of the list, and has
// at most one read on its way however many callers wait, so a flood of unknown
// names cannot swamp the catalog's group. It is safe for concurrent use.
type Client struct {
	courier Courier
	cfg     Config
	byName  sync.Map // of group.Group

	mu           sync.Mutex
	groups       []group.Group // in order of number
	pending      map[group.Number]bool
	confirmed    group.Number  // the catalog has listed all of groups up to here
	grown        chan struct{} // closed, and replaced, when the fallback adds to groups
	contradicted bool
	reading      bool
	next         *refresh // wanted, and not yet begun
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
	if cfg.Random == nil {
		cfg.Random = rand.Uint64
	}
	return &Client{courier: c, cfg: cfg, pending: map[group.Number]bool{}, grown: make(chan struct{})}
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
	r := c.refresh()
	for {
		c.mu.Lock()
		grown := c.grown
		c.mu.Unlock()
		if g, ok := c.byName.Load(name); ok {
			return g.(group.Group), nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return group.Group{}, ctx.Err()
		case <-r.done:
			if g, ok := c.byName.Load(name); ok {
				return g.(group.Group), nil
			}
			return group.Group{}, cmp.Or(r.err, ErrNotFound)
		}
	}
}

// List returns the groups in order of number, with all that were created before
// the call. It fetches only what is new or pending. With an error it returns those
// that it knows of. The caller must not change the list.
func (c *Client) List(ctx context.Context) ([]group.Group, error) {
	r := c.refresh()
	select {
	case <-r.done:
		return c.known(), r.err
	case <-ctx.Done():
		return c.known(), ctx.Err()
	}
}

// Known returns the groups that the client knows of, in order of number, without
// asking anyone. Those that it calls pending were so when the last List that
// succeeded began, or later.
func (c *Client) Known() (provisioned, pending []group.Group) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pending) == 0 {
		return slices.Clip(c.groups), nil
	}
	for _, g := range c.groups {
		if c.pending[g.Number] {
			pending = append(pending, g)
		} else {
			provisioned = append(provisioned, g)
		}
	}
	return provisioned, pending
}

// Pending reports whether the catalog last listed a group as pending.
func (c *Client) Pending(n group.Number) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending[n]
}

// refresh returns a refresh that has not yet begun. One that is already under way
// may have been answered before this call began.
func (c *Client) refresh() *refresh {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &refresh{done: make(chan struct{})}
	}
	if !c.reading {
		c.reading = true
		go c.read()
	}
	return c.next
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
		// No one caller may cancel the read. The courier has its own deadline.
		ctx, cancel := context.WithCancel(context.Background())
		var fallback sync.WaitGroup
		fallback.Go(func() { c.recallWhileSlow(ctx) })
		err := c.catchUp(ctx)
		cancel()
		fallback.Wait()
		if err != nil {
			r.err = fmt.Errorf("read the catalog: %w", err)
		}
		close(r.done)
	}
}

// Create makes a group of replicas nodes for each name that has none. They run the
// named state machine, or with an empty name the cluster's first. After an error
// other than ErrInvalid some may have been made; call it again.
func (c *Client) Create(ctx context.Context, machine string, names []string, replicas int) error {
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
	if err := c.checkMachine(names, machine); err != nil {
		return err
	}
	if len(c.missing(names)) == 0 {
		return nil
	}
	// If the catalog has forgotten groups, it must have them back before their
	// names or numbers go to others.
	if err := c.Recall(ctx); err != nil {
		return err
	}
	if len(c.known()) > len(groups) {
		if groups, err = c.List(ctx); err != nil {
			return err
		}
	}
	if cr.machine, err = c.resolve(ctx, machine); err != nil {
		return err
	}
	for cr.names = range slices.Chunk(deal(c.missing(names), lastNumber(groups)+1, cr.nodesPerWorker), batchSize) {
		cr.seed = c.cfg.Random()
		if err := c.write(ctx, cr.encode()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) missing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, ok := c.byName.Load(name)
		return ok
	})
}

// MarkProvisioned says that the records of some pending groups, given in order of
// number, have all been created. They are never created again.
func (c *Client) MarkProvisioned(ctx context.Context, groups []group.Group) error {
	return c.writeEntries(ctx, opProvisioned, groups)
}

// writeEntries sends as many commands as it takes to hold the groups.
func (c *Client) writeEntries(ctx context.Context, op op, groups []group.Group) error {
	for len(groups) > 0 {
		command := []byte{byte(op)}
		for ; len(groups) > 0; groups = groups[1:] {
			next := entry{Group: groups[0]}.encode()
			if len(command)+len(next) > state.MaxBody {
				break
			}
			command = append(command, next...)
		}
		if err := c.write(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) write(ctx context.Context, command []byte) error {
	// Every command is harmless to repeat, so its ID need only be unused.
	id := strconv.FormatUint(c.cfg.Random(), 36)
	refusal, err := c.call(ctx, mail.Write, state.Command{Scope: scope, ID: id, Body: command})
	if err != nil {
		return fmt.Errorf("write to the catalog: %w", err)
	}
	if len(refusal) > 0 {
		return fmt.Errorf("the catalog refused: %s", refusal)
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
