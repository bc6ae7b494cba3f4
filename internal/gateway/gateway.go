// Package gateway is the front door: it serves applications' endpoints over HTTP, and
// carries each call to its route's leader.
//
// A gateway remembers nothing that an answer depends on. Every answer is worked
// out from the route's outcome and the request alone, so a retry gets the same
// bytes from any gateway, and any number of them can run or die.
//
// A request passes through server.go (its connection), plain.go and plainconn.go, http1.go or http2.go,
// exchange.go (its token), call.go and its [Endpoint] (what it asks for), limiter.go and intake.go (whether
// there is room and time), gateway.go or log.go (the route's outcome) or else refusals.go, and reply.go.
// One that takes several steps or stays open goes to handler.go, and from there to route.go and events.go.
package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
	"unique"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// patience is the longest that a call waits for a route, its lookup included.
// The contract allows 10 s.
const patience = groupclient.Deadline + 200*time.Millisecond

// A route that has owed an answer for so long is down.
const silence = 2 * time.Second

// A Catalog finds routes. *catalog.Client is one.
type Catalog interface {
	Lookup(ctx context.Context, name string) (group.Group, error)
	Cached(name string) (group.Group, bool)
}

// A Backend is the cluster, as a gateway sees it.
type Backend struct {
	GroupClient catalog.GroupClient
	Catalog     Catalog
	Ready       func(context.Context) error // nil if every route can be served

	// Cluster is its ID, which a restore changes.
	Cluster string
	// Refresh, if set, brings the Catalog up to date with all that had changed before the call.
	Refresh func(context.Context) error
	// Edition, if set, returns a number above zero that changes whenever the Catalog's answers may have.
	Edition func() uint64
	// Known returns the groups that the Catalog has, without asking anyone. A feed needs it.
	Known func() []group.Group
	// Deleted, if set, is [catalog.Client.DeletedRoutes]. It needs Refresh.
	Deleted func() (ids map[group.ID]bool, current bool)
	// CreateStreams has the groups of the streams made, unless they exist.
	CreateStreams func(context.Context) error

	// Dispatch is GroupClient.Do by callback. It never waits, and nor does done.
	// Without it, each such call takes a goroutine.
	Dispatch func(g group.Group, r mail.Request, done func(state.Outcome, error))
	// Timing describes the call whose done is running. It is set with Dispatch.
	Timing func() groupclient.Timing

	// Abandon, if set, has the group client end all of its calls, undecided.
	Abandon func()
	// Waiting, if set, returns how many calls the group client is holding back.
	Waiting func() int
	// Post, if set, has a function run in the group client's next turn.
	Post func(func())
	// Defer, if set, is for the done of a Dispatch. It has a function run at the end of that turn.
	Defer func(func())
}

// A Gateway answers a list of endpoints. It is safe for concurrent use.
type Gateway struct {
	endpoints []*Endpoint
	backend   Backend
	security  auth.Security
	gate      auth.Gate
	metrics   *metrics
	readiness readiness
	began     time.Time
	slow      slowLog
	stopping  atomic.Bool // see drain
	abandoned atomic.Bool // its calls have had their time since

	routes     routeTable
	forgetting forgetting
	lookups    share // calls that wait to learn whether their route exists

	calls *limiter // writes and reads that wait on a route
	large *limiter // those of them with over smallCall bytes
	pages *limiter // pages of the history that are being read
	waits *limiter // log calls that wait at the end

	intake      *intake // of writes and reads by HTTP/1.1, which wait for it in their thousands
	multiplexed *intake // of those by HTTP/2, whose connections would get one call each for those thousands
	others      *intake // of all else, a flood of which must not have those refused
	refusals    refusals

	watchers, handlers *limiter // event streams, and calls of [Endpoint.Serve]
	handlerBytes       atomic.Int64
	unfinished         atomic.Int64 // those calls that may write, and all that have steps: a stop waits for them
	followers          atomic.Int64 // the routes of all feeds

	history    historyLane
	savedTails [64]savedTail

	connections *listener.Pool
	rendered    outgoing // the group client's loop has it
	http1       *http.Server
}

// A route is a group, and what this gateway has outstanding with it.
type route struct {
	busy
	group.Group

	large, pages, waits share
	rendered            renderedPage
	gaps                gaps
	views               views
	pulses              pulses
}

// busy is the part of a route that every call touches.
type busy struct {
	edition         atomic.Uint64 // of the catalog, when that last listed it
	unused          atomic.Bool   // see forgetIdle
	owing           atomic.Int64  // since when it has answered no call, as Gateway.age has it; 0 if it has
	calls, watchers share
	quota           quota
	usage           usage
	lineage         string // see lineageOf
}

// New returns a gateway that admits the bearers of security's token.
func New(endpoints []Endpoint, b Backend, security auth.Security, limits Limits) *Gateway {
	if b.Dispatch == nil {
		b.Dispatch = func(g group.Group, r mail.Request, done func(state.Outcome, error)) {
			go func() { done(b.GroupClient.Do(context.Background(), g, r)) }()
		}
	}
	if b.Timing == nil {
		b.Timing = func() (unknown groupclient.Timing) { return }
	}
	if b.Post == nil {
		b.Post = func(f func()) { f() }
	}
	g := &Gateway{
		intake:      newIntake(b.Post),
		multiplexed: newIntake(b.Post),
		others:      newIntake(b.Post),
		began:       time.Now(),
		slow:        slowLog{pace: rate.NewLimiter(1, 5)},
		endpoints:   compile(endpoints),
		backend:     b,
		security:    security,
		gate:        security.Gate(),
		calls:       newLimiter(cmp.Or(limits.Calls, defaultCalls)),
		pages:       newLimiter(maxPages),
		waits:       newLimiter(maxWaits),
		history:     newHistoryLane(),
		watchers:    newLimiter(maxWatchers),
		handlers:    newLimiter(maxHandlers),
		large:       newLimiter(maxLargeCalls),
		connections: listener.NewPool(limits.ofPort()),
	}
	g.metrics, g.rendered.flush = newMetrics(g), g.rendered.send
	g.http1 = g.newHTTP1()
	return g
}

// answer carries out a valid call. gone is closed if the client leaves.
func (g *Gateway) answer(c *call, gone <-chan struct{}, out *Reply) error {
	switch {
	case c.endpoint.Document != nil:
		out.Begin(http.StatusOK)
		out.json = append(out.json[:0], c.endpoint.Document...)
		return nil
	case c.endpoint.public():
		return g.ready(out)
	case c.gather != nil:
		return g.runGatherer(c, out)
	case c.endpoint.Steps != nil:
		return g.runSteps(c, gone, out)
	}
	// Waiting on a route must not end when the client leaves: the group client goes
	// on trying, and a client that hung up on every call would otherwise have
	// any number of them outstanding. The group client has its own deadline, so only
	// a call that waits for more than one thing needs a timer here.
	ctx := context.Background()
	if c.to == nil || c.endpoint.Entry != nil {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, c.start.Add(patience))
		defer cancel()
	}
	if c.to == nil {
		var err error
		if c.to, err = g.lookUp(ctx, c.route, c.endpoint.Machine); err != nil {
			return err
		}
	}
	if c.endpoint.Entry != nil {
		return g.readLog(ctx, gone, c, out)
	}
	return g.ask(ctx, c, out)
}

func (g *Gateway) lookUp(ctx context.Context, name, machine string) (*route, error) {
	if !g.calls.enter(&g.lookups) {
		return nil, errSilent
	}
	defer g.calls.leave(&g.lookups)
	found, err := g.backend.Catalog.Lookup(ctx, name)
	if err == nil && g.backend.Refresh != nil && g.checkMachine(found.Machine, machine) != nil { // the name may have passed on
		if err = g.backend.Refresh(ctx); err == nil {
			found, err = g.backend.Catalog.Lookup(ctx, name)
		}
	}
	if errors.Is(err, catalog.ErrNotFound) {
		return nil, errNoSuchRoute
	}
	if err != nil {
		return nil, err
	}
	if err := g.checkMachine(found.Machine, machine); err != nil {
		return nil, err
	}
	g.forgetIdle()
	found.Machine = unique.Make(found.Machine).Value() // every call reads it
	fresh := &route{Group: found, busy: busy{lineage: lineageOf(g.backend.Cluster, found)}}
	if r := g.routes.add(fresh); r.ID == found.ID {
		return r, nil
	}
	return fresh, nil // the other is dropped at the next call
}

// lineageOf returns a mark that changes whenever a route may have lost writes: at a restore, which makes
// a new cluster, and at an accepted loss or a revert, which make a new group.
func lineageOf(cluster string, g group.Group) string {
	sum := sha256.Sum256(fmt.Append(nil, cluster, "/", uint64(g.ID)))
	return hex.EncodeToString(sum[:6])
}

// screen refuses a write or read for which there is no room. In a flood that is most calls, and they are not worth parsing first.
// It may wait for the group client's next turn.
func (g *Gateway) screen(r *route, in *intake) error {
	if g.calls.full(&r.calls) {
		in.refuse()
	} else if in.enter(r.calls.inside.Load() == 0) {
		return nil
	}
	return errOverloaded
}

// enter counts a write or read as in flight, if there is room. It must then be ended by tell.
func (g *Gateway) enter(c *call) error {
	if g.crowds(c) {
		return errSilent
	}
	if !g.calls.enter(&c.to.calls) {
		return errOverloaded
	}
	if c.large() && !g.large.enter(&c.to.large) {
		g.calls.leave(&c.to.calls)
		return errOverloaded
	}
	if c.to.owing.Load() == 0 {
		c.to.owing.Store(int64(g.age(c)))
	}
	return nil
}

// age returns how old the gateway was when a call began. It is never 0.
func (g *Gateway) age(c *call) time.Duration { return c.start.Sub(g.began) | 1 }

// crowds reports whether c is for a route that has gone silent, while half of the room is taken. Hundreds
// of those would otherwise leave none for the rest. Each may still have one call, to find out when it is back.
func (g *Gateway) crowds(c *call) bool {
	since := time.Duration(c.to.owing.Load())
	return since != 0 && g.age(c)-since > silence && c.to.calls.inside.Load() > 0 && g.calls.inside.Load() > g.calls.limit/2
}

// leave ends a call that has entered. err is the group client's.
func (g *Gateway) leave(c *call, err error) {
	g.calls.leave(&c.to.calls)
	if c.large() {
		g.large.leave(&c.to.large)
	}
	if err == nil || err == groupclient.ErrAsleep {
		c.to.owing.Store(0)
	}
	switch err {
	case nil:
		c.to.quota.answered()
	case groupclient.ErrBusy, groupclient.ErrNoRoom:
		c.to.quota.refused(c.to.calls.inside.Load(), time.Since(g.began))
	}
}

func (g *Gateway) ask(ctx context.Context, c *call, out *Reply) error {
	if err := g.enter(c); err != nil {
		return err
	}
	o, err := g.backend.GroupClient.Do(groupclient.WithTiming(ctx, &c.timing), c.to.Group, c.mailed())
	return g.tell(c, o, err, out)
}

// dispatch is the first half of ask, by callback.
func (g *Gateway) dispatch(c *call, caller memory.Chain, done func(state.Outcome, error)) error {
	if err := g.enter(c); err != nil {
		return err
	}
	r := c.mailed()
	r.Caller = caller
	g.backend.Dispatch(c.to.Group, r, done)
	return nil
}

// tell ends a call that has entered, with what the group client brought.
func (g *Gateway) tell(c *call, o state.Outcome, err error, out *Reply) error {
	g.leave(c, err)
	if err != nil {
		return err
	}
	if err = g.render(c, o, out); err == nil && c.ifNoneMatch != "" {
		out.spare(c.ifNoneMatch, o)
	}
	if err == nil && c.endpoint.Watched {
		out.Header("mayfly-lineage", c.to.lineage)
	}
	return err
}

// render makes out the answer to a write or read.
func (g *Gateway) render(c *call, o state.Outcome, out *Reply) (err error) {
	switch s := o.Status; {
	case s == state.Reused:
		return errKeyReused
	case s == state.Decided, s == state.Retired, s == state.OverLimit, c.endpoint.Machine == "":
		if c.tagged() {
			err = g.renderRead(c, o, out)
		} else {
			err = c.render(out, c.command, o)
		}
		if _, refused := err.(*Problem); err != nil && !refused {
			return broken(c.to, fmt.Errorf("%s at index %d, of %d bytes: %w", c.endpoint.Name, o.Index, len(o.Answer), err))
		}
		return err
	case s == state.Failed: // the worker has logged why
		return errFailed
	}
	return broken(c.to, errUnexpectedStatus)
}
