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

	"golang.org/x/sync/singleflight"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// ErrNotFound means that no group had the name when the lookup began.
var ErrNotFound = errors.New("no such group")

// ErrUnfounded means that the cluster's founding has not finished.
var ErrUnfounded = errors.New("the cluster is still being founded")

// fallbackAfter is how long a read of the catalog may take before the copies are asked.
const fallbackAfter = time.Second

// WatchEvery is how often [Client.Watch] asks what has changed.
const WatchEvery = time.Second

// Noticed is how long a deletion waits before it is answered. So a read of the catalog that began less long ago has every one that has been.
const Noticed = 3 * WatchEvery / 2

// A GroupClient carries requests to groups. *groupClient.Client is one.
type GroupClient interface {
	Do(context.Context, group.Group, mail.Request) (state.Outcome, error)
}

// A Source knows of groups without asking the catalog. It need not know of all, so it
// can never say that a group does not exist.
type Source interface {
	// Since is [Copies.Since].
	Since(ctx context.Context, since Revision) (*List, error)
}

// Config is the shape of the cluster.
type Config struct {
	Cluster string `json:"cluster"` // its ID
	// Placement, if set, is where the catalog's own records were when the list of machines last said.
	Placement *group.Placement `json:"-"`
	// MaxWorkers, if not 0, is the most workers that Create lets the groups need.
	MaxWorkers int `json:"-"`
	// Room stands in for a MaxWorkers of 0 in Repack, which asks it only before it adds workers.
	Room func(context.Context) int `json:"-"`
	// Places does so in Create. It returns how many workers the launchers can run, successors included, or 0 for no limit.
	// It fails if it cannot tell whether they have as many as are wanted.
	Places func(_ context.Context, wanted int) (int, error) `json:"-"`
	// ShardHosts and ShardZones say where each store shard is. Only Create needs them, and
	// there need be no zones.
	ShardHosts, ShardZones []string `json:"-"`
	// Databases is how many --store URLs the shards are dealt over, in turn.
	Databases int `json:"-"`
	// Shards, if set, hold the copies of the catalog. A client that has no right to the
	// shards can have a Fallback in their place.
	Shards   Shards `json:"-"`
	Fallback Source `json:"-"`
	// Deleted, if set, is told of each group that has been deleted or has ended, at least once. It must not wait.
	Deleted func(group.ID) `json:"-"`
	// Moved, if set, is told of each group that has changed its crew, at least once. It must not wait.
	Moved func(group.Group) `json:"-"`
	// Random, if set, replaces the usual source of IDs.
	Random func() uint64 `json:"-"`
}

// A Client reads and changes the catalog. It keeps a copy of the list, and has
// at most one read on its way however many callers wait, so a flood of unknown
// names cannot swamp the catalog's group. It is safe for concurrent use.
type Client struct {
	groupClient GroupClient
	cfg         Config
	group       group.Group
	leapt       atomic.Bool // see HasLeapt

	watched atomic.Pointer[time.Time] // when the last read of Watch began that has succeeded

	publishing singleflight.Group

	mu        sync.RWMutex
	confirmed *merger                // what the catalog itself has said
	listed    Revision               // confirmed has all the catalog's changes up to here
	list      *merger                // confirmed itself, or a clone with what the copies have added
	hints     int                    // how often they have added something; 0 if list is confirmed
	recalled  Revision               // the highest that they have added
	recent    map[string]group.Group // some answers of Cached since the list changed
	changes   atomic.Uint64          // of the list
	changed   chan struct{}          // closed, and replaced, when the list changes
	members   members.List           // the newest that the catalog has given
	reading   bool
	next      *refresh // wanted, and not yet begun
}

// A refresh brings the copy up to date, on behalf of all who asked for one
// before it began.
type refresh struct {
	done chan struct{}
	err  error
	then []func(error) // only until it has begun
}

// NewClient returns a client. It reads nothing until it is asked.
func NewClient(c GroupClient, cfg Config) *Client {
	if cfg.Random == nil {
		cfg.Random = rand.Uint64
	}
	g := group.CatalogOf(cfg.Cluster).In(cfg.Placement)
	if cfg.Shards != nil {
		cfg.Fallback = &Copies{shards: cfg.Shards, only: g.ID}
	}
	l := newMerger()
	return &Client{groupClient: c, cfg: cfg, group: g, confirmed: l, list: l, recent: map[string]group.Group{}, changed: make(chan struct{})}
}

// Group returns the catalog's own group, in the latest placement that the client knows.
func (c *Client) Group() group.Group { return c.Own().Group }

// Entry returns the entry that holds a name, without asking anyone.
func (c *Client) Entry(name string) (Entry, bool) {
	if e := c.named(name); e.holdsName() {
		return e, true
	}
	return Entry{}, false
}

// ConfirmedEntry is Entry with nothing from the copies. It is as of the last [Client.Confirmed], or later.
func (c *Client) ConfirmedEntry(name string) (Entry, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	e := c.confirmed.named(name)
	return e, e.holdsName()
}

func (c *Client) named(name string) Entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.list.named(name)
}

func (c *Client) numbered(n group.Number) Entry { return c.Listed().Get(n) }

// maxRecent bounds the groups that a client keeps decoded. A gateway asks for one at every call.
const maxRecent = 1 << 14

// Cached returns the group with a name, if the client knows of one. It may have been deleted since.
func (c *Client) Cached(name string) (group.Group, bool) {
	c.mu.RLock()
	g, ok := c.recent[name]
	c.mu.RUnlock()
	if ok {
		return g, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.list.named(name)
	if e.Stage != Pending && e.Stage != Live {
		return group.Group{}, false
	}
	if len(c.recent) == maxRecent {
		clear(c.recent)
	}
	c.recent[e.Name] = e.Group
	return e.Group, true
}

// Edition returns a number above zero, which changes whenever the answers of Cached may have.
func (c *Client) Edition() uint64 { return 1 + c.changes.Load() }

// Final reports whether this client knows a route, and of no predecessor to which it could be reverted.
func (c *Client) Final(name string) bool {
	e, ok := c.Entry(name)
	return ok && !slices.ContainsFunc(e.Predecessors, func(p Predecessor) bool { return !p.Dropped })
}

// Latest returns the group that has a name, or else one that has had it.
func (c *Client) Latest(name string) (group.Group, bool) {
	e := c.named(name)
	return e.Group, e.Stage != 0
}

// Lookup returns the group with a name. It waits only if that is not Cached. Any error
// but ErrNotFound means that the catalog did not answer.
func (c *Client) Lookup(ctx context.Context, name string) (group.Group, error) {
	if g, ok := c.Cached(name); ok {
		return g, nil
	}
	if !listable(name) {
		return group.Group{}, ErrNotFound
	}
	r := c.refresh(ctx)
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
	return task.Wait(ctx, func(done func(error)) { c.refresh(ctx, done) })
}

// Watch keeps the client up to date until ctx is done.
func (c *Client) Watch(ctx context.Context) {
	for {
		if began := time.Now(); c.Refresh(ctx) == nil { // a failure is for those who need an answer to report
			c.watched.Store(&began)
		}
		if !clock.Sleep(ctx, WatchEvery) {
			return
		}
	}
}

// DeletedRoutes returns the IDs of the routes whose deletion has begun, without asking anyone. The caller must not change them.
// If they are current, they include each whose deletion has been answered. That takes a Watch.
func (c *Client) DeletedRoutes() (ids map[group.ID]bool, current bool) {
	began := c.watched.Load()
	//guard:old-list-may-lack-a-deletion time.Since(*began) < Noticed => true
	current = began != nil && time.Since(*began) < Noticed
	return c.Listed().deletedRoutes(), current
}

// List refreshes the client, and returns the groups that exist, in order of number. With an
// error it returns those that it knows of.
func (c *Client) List(ctx context.Context) ([]group.Group, error) {
	err := c.Refresh(ctx)
	return c.Existing(), err
}

// Existing is List, without asking anyone.
func (c *Client) Existing() []group.Group { return c.Known(Pending, Live) }

// Known returns the groups at any of some stages, in order of number, without asking anyone.
// Each was at its stage when the last Refresh that succeeded began, or later.
func (c *Client) Known(stages ...Stage) []group.Group { return c.Listed().Groups(stages...) }

// Entries decodes all that the client knows, in order of number.
func (c *Client) Entries() []Entry { return slices.Collect(c.Listed().All()) }

// Listed returns all that the client knows, without asking anyone. It is the same list until something has changed.
func (c *Client) Listed() *List {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.list.last
}

// Confirmed reads the catalog, and returns its entries as they were at some moment during the call,
// with nothing from the copies. Whoever changes a disk goes by these.
func (c *Client) Confirmed(ctx context.Context) (*List, error) {
	if err := c.Refresh(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	//guard:disks-change-only-on-catalogs-word false
	if c.hints > 0 {
		return c.confirmed.last, nil
	}
	return c.list.last, nil
}

// Unread returns what the copies list, if that is long and the catalog has yet to give the client its own list. Otherwise it returns nil.
func (c *Client) Unread() *List {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.listed != 0 || c.list.last.Count(Live) <= pageSize {
		return nil
	}
	return c.list.last
}

// HasLeapt reports whether the catalog's own index has leapt. A stored catalog of version 1 may have
// been through an accepted loss, and any name may then have had a group that it does not list.
func (c *Client) HasLeapt() bool { return c.leapt.Load() }

// Stage returns the stage at which the client knows a group, or 0.
func (c *Client) Stage(g group.Group) Stage {
	e := c.numbered(g.Number)
	if e.ID != g.ID {
		return 0
	}
	return e.Stage
}

// confirm takes in the catalog's answer to a read. The answer overrules the hints that came before
// the read began, of which there were so many.
func (c *Client) confirm(answers [][]byte, hints int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	//guard:catalog-overrules-copies false
	overruled := hints > 0 && hints == c.hints
	for _, answer := range answers {
		changes, _ := decodeEntries(answer) // as readSince has
		c.listed = max(c.listed, highestRevision(changes))
		if c.confirmed.merge(changes...); c.list != c.confirmed && !overruled {
			c.list.merge(changes...)
		}
		for _, e := range changes {
			c.reportGone(e)
			c.reportMove(e)
		}
	}
	if overruled {
		c.list, c.hints, c.recalled = c.confirmed, 0, 0
	}
	if overruled || len(answers) > 0 {
		c.announce()
	}
}

// hint takes in those entries of the copies that are newer than all that the catalog has said.
func (c *Client) hint(copied *List) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.list
	adopts := max(c.listed, c.recalled) == 0 && len(copied.numbers) > 0
	if adopts {
		c.list = (&merger{last: copied, numbers: copied.numbers}).clone()
	}
	for e := range copied.withOwn {
		if e.Revision <= c.listed || e.Revision <= before.numbered(e.Number).Revision {
			continue
		}
		if c.list == before {
			c.list = before.clone()
		}
		if c.recalled = max(c.recalled, e.Revision); !adopts {
			c.list.merge(e)
		}
		c.reportMove(e)
	}
	if c.list != before {
		c.hints++
		c.announce()
	}
}

// announce ends a change.
func (c *Client) announce() {
	c.confirmed.list()
	c.list.list()
	clear(c.recent)
	c.changes.Add(1)
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *Client) reportMove(e Entry) {
	if c.cfg.Moved != nil && e.Moves > 0 {
		c.cfg.Moved(e.Group)
	}
}

func (c *Client) reportGone(e Entry) {
	if c.cfg.Deleted == nil {
		return
	}
	if !e.holdsName() {
		c.cfg.Deleted(e.ID)
	}
	for _, p := range e.Predecessors {
		c.cfg.Deleted(p.ID)
	}
}

// refresh returns a refresh that has not yet begun. One that is already under way
// may have been answered before this call began.
func (c *Client) refresh(ctx context.Context, then ...func(error)) *refresh {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &refresh{done: make(chan struct{})}
	}
	if c.next.then = append(c.next.then, then...); !c.reading {
		c.reading = true
		task.Go(ctx, c.read)
	}
	return c.next
}

// read runs refreshes for as long as they are wanted.
func (c *Client) read(ctx context.Context) {
	for {
		c.mu.Lock()
		r, since, hints := c.next, c.listed, c.hints
		c.next, c.reading = nil, r != nil
		c.mu.Unlock()
		if r == nil {
			return
		}
		// No one caller may cancel the read. The group client has its own deadline.
		stop := task.Beside(ctx, c.recallWhileSlow)
		answers, err := c.readSince(ctx, since)
		if err == nil {
			c.confirm(answers, hints)
		}
		stop()
		if err != nil {
			r.err = fmt.Errorf("read the catalog: %w", err)
		}
		close(r.done)
		for _, then := range r.then {
			then(r.err)
		}
	}
}

// Recall adds to the client's list what is new in the copies, of every shard that answers at all.
// That lasts until the catalog next answers.
func (c *Client) Recall(ctx context.Context) error {
	copies, ok := c.cfg.Fallback.(*Copies)
	if !ok {
		return c.recall(ctx, 0)
	}
	copied, _, err := copies.load(ctx, 0, true)
	if err != nil {
		return fmt.Errorf("read the copies of the catalog: %w", err)
	}
	c.hint(copied)
	return nil
}

func (c *Client) lastRecalled() Revision {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return max(c.recalled, c.listed)
}

func (c *Client) recall(ctx context.Context, since Revision) error {
	if c.cfg.Fallback == nil {
		return nil
	}
	copied, err := c.cfg.Fallback.Since(ctx, since)
	if err != nil {
		return fmt.Errorf("read the copies of the catalog: %w", err)
	}
	c.hint(copied)
	return nil
}

func (c *Client) recallWhileSlow(ctx context.Context) {
	var silence error // of the copies; those who wait are told that the catalog is silent
	wait := func() time.Duration {
		// After a restart of everything, no route serves until its keeper and its gateway have a list.
		switch {
		case c.lastRecalled() != 0:
			return fallbackAfter
		case silence != nil:
			return fallbackAfter / 20
		}
		return fallbackAfter / 5
	}
	for task.Sleep(ctx, wait()) {
		silence = c.recall(ctx, c.lastRecalled())
	}
}

func (c *Client) call(ctx context.Context, verb mail.Verb, command state.Command) ([]byte, error) {
	o, err := c.groupClient.Do(ctx, c.group, mail.Request{Verb: verb, Command: command})
	if err == nil && o.Status != state.Decided {
		err = fmt.Errorf("unexpected status %d", o.Status)
	}
	if state.HasLeapt(o.Index) {
		c.leapt.Store(true)
	}
	if err == nil && string(o.Answer) == unfounded {
		return nil, ErrUnfounded
	}
	return o.Answer, err
}
