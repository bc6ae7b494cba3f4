package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// ErrNotFound means that no group had the name when the lookup began.
var ErrNotFound = errors.New("no such group")

// fallbackAfter is how long a read of the catalog may take before the copies are asked.
const fallbackAfter = time.Second

// WatchEvery is how often [Client.Watch] asks what has changed.
const WatchEvery = time.Second

// A Courier carries requests to groups. *courier.Client is one.
type Courier interface {
	Do(context.Context, group.Group, mail.Request) (state.Outcome, error)
}

// A Source knows of groups without asking the catalog. It need not know of all, so it
// can never say that a group does not exist.
type Source interface {
	// Load is [Copies.Load].
	Load(ctx context.Context, since Revision) ([]Entry, error)
}

// Config is the shape of the cluster.
type Config struct {
	NodesPerWorker int `json:"nodes_per_worker"` // 0 means 1
	// MaxWorkers, if not 0, is the most workers that Create lets the groups need.
	MaxWorkers int `json:"-"`
	// ShardHosts and ShardZones say where each store shard is. Only Create needs them, and
	// there need be no zones.
	ShardHosts, ShardZones []string `json:"-"`
	// Shards, if set, hold the copies of the catalog. A client that has no right to the
	// shards can have a Fallback in their place.
	Shards   Shards `json:"-"`
	Fallback Source `json:"-"`
	// HaveRecords is provision.HaveRecords, for a client that reinstates.
	HaveRecords func(context.Context, store.Shards, ...group.Group) (map[group.ID]bool, error) `json:"-"`
	// Deleted, if set, is told of each group that can answer no more, at least once. It must not wait.
	Deleted func(group.ID) `json:"-"`
	// Random, if set, replaces the usual source of IDs.
	Random func() uint64 `json:"-"`
}

// A Client reads and changes the catalog. It keeps a copy of the list, and has
// at most one read on its way however many callers wait, so a flood of unknown
// names cannot swamp the catalog's group. It is safe for concurrent use.
type Client struct {
	courier  Courier
	cfg      Config
	wentBack atomic.Bool // the catalog's index has leapt, as after a restore or an accepted loss

	mu       sync.RWMutex
	list     list
	sorted   []Entry       // the list's entries, or nil since it changed
	listed   Revision      // the list has all the catalog's changes up to here
	recalled Revision      // the highest that the copies have shown
	changed  chan struct{} // closed, and replaced, when the list changes
	reading  bool
	next     *refresh // wanted, and not yet begun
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
	if cfg.Shards != nil {
		cfg.Fallback = NewCopies(cfg.Shards)
	}
	return &Client{courier: c, cfg: cfg, list: newList(), changed: make(chan struct{})}
}

// Cached returns the group with a name, if the client knows of one. It may have been deleted since.
func (c *Client) Cached(name string) (group.Group, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	e, ok := c.list.byName[name]
	if !ok || e.Stage == Deleting {
		return group.Group{}, false
	}
	return e.Group, true
}

// Latest returns the group that has a name, or else one that has had it.
func (c *Client) Latest(name string) (group.Group, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e, ok := c.list.byName[name]; ok {
		return e.Group, true
	}
	for _, e := range c.list.byNumber {
		if e.Name == name {
			return e.Group, true
		}
	}
	return group.Group{}, false
}

// Lookup returns the group with a name. It waits only if that is not Cached. Any error
// but ErrNotFound means that the catalog did not answer.
func (c *Client) Lookup(ctx context.Context, name string) (group.Group, error) {
	if g, ok := c.Cached(name); ok {
		return g, nil
	}
	if !ValidName(name) {
		return group.Group{}, ErrNotFound
	}
	r := c.refresh()
	for {
		c.mu.RLock()
		changed := c.changed
		c.mu.RUnlock()
		if g, ok := c.Cached(name); ok {
			return g, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return group.Group{}, ctx.Err()
		case <-r.done:
			if g, ok := c.Cached(name); ok {
				return g, nil
			}
			return group.Group{}, cmp.Or(r.err, ErrNotFound)
		}
	}
}

// Refresh brings the client up to date with all that had changed before the call.
func (c *Client) Refresh(ctx context.Context) error {
	r := c.refresh()
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Watch keeps the client up to date until ctx is done.
func (c *Client) Watch(ctx context.Context) {
	for {
		c.Refresh(ctx) // a failure is for those who need an answer to report
		if !clock.Sleep(ctx, WatchEvery) {
			return
		}
	}
}

// List refreshes the client, and returns the groups that exist, in order of number. With an
// error it returns those that it knows of.
func (c *Client) List(ctx context.Context) ([]group.Group, error) {
	err := c.Refresh(ctx)
	return c.Known(Pending, Live), err
}

// Known returns the groups at any of some stages, in order of number, without asking anyone.
// Each was at its stage when the last Refresh that succeeded began, or later.
func (c *Client) Known(stages ...Stage) []group.Group { return Groups(c.Entries(), stages...) }

// Entries returns all that the client knows, in order of number. The caller must not change it.
func (c *Client) Entries() []Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sorted == nil {
		c.sorted = c.list.entries()
	}
	return c.sorted
}

// Reborn returns a function that reports whether an earlier group may have had a group's name. Any
// may, once the catalog itself has gone back. The client must have been refreshed.
func (c *Client) Reborn() func(group.Group) bool {
	first := map[string]group.ID{}
	for _, e := range slices.Backward(c.Entries()) {
		first[e.Name] = e.ID
	}
	return func(g group.Group) bool { return first[g.Name] != g.ID || c.wentBack.Load() }
}

// Namesakes returns a function that lists the deleted groups that had a group's name, oldest first.
func (c *Client) Namesakes() func(group.Group) []group.Group {
	byName := map[string][]group.Group{}
	for _, g := range c.Known(Deleted, Erased) {
		byName[g.Name] = append(byName[g.Name], g)
	}
	return func(g group.Group) []group.Group { return byName[g.Name] }
}

// ShardCount returns how many shards the cluster has, or 0 if the client has no right to them.
func (c *Client) ShardCount() int {
	if c.cfg.Shards == nil {
		return 0
	}
	return c.cfg.Shards.Count()
}

// Stage returns the stage at which the client knows a group, or 0.
func (c *Client) Stage(g group.Group) Stage {
	c.mu.RLock()
	defer c.mu.RUnlock()
	e := c.list.byNumber[g.Number]
	if e.ID != g.ID {
		return 0
	}
	return e.Stage
}

// merge adds entries to the list, and moves a mark up to the highest of their revisions.
func (c *Client) merge(entries []Entry, mark *Revision) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*mark = max(*mark, highestRevision(entries))
	news := false
	for _, e := range entries {
		e.Crew = group.CrewOf(e.Number, c.cfg.NodesPerWorker)
		news = c.list.merge(e) || news
		known := c.list.byNumber[e.Number]
		//guard:overruled-deletion-ends-no-reminders !overruled => true
		if overruled := known.ID == e.ID && known.holdsName(); !e.holdsName() && !overruled && c.cfg.Deleted != nil {
			c.cfg.Deleted(e.ID)
		}
	}
	if news {
		close(c.changed)
		c.sorted, c.changed = nil, make(chan struct{})
	}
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

// read runs refreshes for as long as they are wanted.
func (c *Client) read() {
	for {
		c.mu.Lock()
		r, since := c.next, c.listed
		c.next, c.reading = nil, r != nil
		c.mu.Unlock()
		if r == nil {
			return
		}
		// No one caller may cancel the read. The courier has its own deadline.
		ctx, cancel := context.WithCancel(context.Background())
		var fallback sync.WaitGroup
		fallback.Go(func() { c.recallWhileSlow(ctx) })
		changes, err := c.readSince(ctx, since)
		c.merge(changes, &c.listed)
		cancel()
		fallback.Wait()
		if err != nil {
			r.err = fmt.Errorf("read the catalog: %w", err)
		}
		close(r.done)
	}
}

// readSince returns the entries that have changed since a revision, oldest change first.
func (c *Client) readSince(ctx context.Context, since Revision) (changes []Entry, _ error) {
	for {
		var query codec.Writer
		query.Uint(uint64(since))
		answer, err := c.call(ctx, mail.Read, state.Command{Scope: scope, Body: query})
		if err != nil {
			return nil, err
		}
		page, err := decodeEntries(answer)
		if err != nil {
			return nil, err
		}
		changes = append(changes, page...)
		if len(page) < pageSize {
			return changes, nil
		}
		since = highestRevision(page)
	}
}

// Recall adds to the client's list what is new in the copies, of every shard that answers at all.
func (c *Client) Recall(ctx context.Context) error {
	_, err := c.recallAll(ctx, c.lastRecalled())
	return err
}

func (c *Client) lastRecalled() Revision {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.recalled
}

// recallAll is recall, for those who act on what the copies lack. It returns what it has read from the shards.
func (c *Client) recallAll(ctx context.Context, since Revision) ([]Entry, error) {
	if c.cfg.Shards == nil {
		return nil, c.recall(ctx, since)
	}
	entries, _, err := NewCopies(c.cfg.Shards).LoadAll(ctx, since)
	if err != nil {
		return nil, fmt.Errorf("read the copies of the catalog: %w", err)
	}
	c.merge(entries, &c.recalled)
	return entries, nil
}

// Spread gives every shard all that any shard's copy has, or fails. It comes before the catalog's
// loss is accepted. From then on anyone may create a group whose name is in none of the copies
// that answer, and a shard that has gone down meanwhile must not have had the only one.
func (c *Client) Spread(ctx context.Context) error {
	if err := c.recallEvery(ctx); err != nil {
		return err
	}
	entries := c.Entries()
	if len(entries) == 0 {
		return nil
	}
	//guard:copies-are-spread-before-catalogs-loss-is-accepted nil
	return NewCopies(c.cfg.Shards).Save(ctx, entries)
}

// recallEvery adds every shard's copy to the client's list, or fails.
func (c *Client) recallEvery(ctx context.Context) error {
	entries, silent, err := NewCopies(c.cfg.Shards).LoadAll(ctx, 0)
	if len(silent) > 0 {
		return errors.Join(fmt.Errorf("store-%d does not give its copy", silent[0]), err)
	}
	c.merge(entries, &c.recalled)
	return nil
}

func (c *Client) recall(ctx context.Context, since Revision) error {
	if c.cfg.Fallback == nil {
		return nil
	}
	entries, err := c.cfg.Fallback.Load(ctx, since)
	if err != nil {
		return fmt.Errorf("read the copies of the catalog: %w", err)
	}
	c.merge(entries, &c.recalled)
	return nil
}

func (c *Client) recallWhileSlow(ctx context.Context) {
	for clock.Sleep(ctx, fallbackAfter) {
		c.recall(ctx, c.lastRecalled()) // those who wait are told that the catalog is silent
	}
}

func (c *Client) call(ctx context.Context, verb mail.Verb, command state.Command) ([]byte, error) {
	o, err := c.courier.Do(ctx, group.Catalog, mail.Request{Verb: verb, Command: command})
	if err == nil && o.Status != state.Decided {
		err = fmt.Errorf("unexpected status %d", o.Status)
	}
	if state.HasLeapt(o.Index) {
		c.wentBack.Store(true)
	}
	return o.Answer, err
}
