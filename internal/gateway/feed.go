package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A feed follows all the groups of one state machine in one answer. This file has the call and the list of
// routes, follower.go and lapses.go one route, and position.go what a consumer stores. See journal/decisions/feed.md.

const (
	maxFeedBody = 16 << 20
	maxParts    = 1024
	// maxFollowers bounds the routes of all of a gateway's feeds. Each takes a goroutine. The first feed may have any number.
	maxFollowers = 1 << 17

	feedBacklog = 1 << 20  // bytes of lines for which the consumer has had no room, beyond which no route is asked for more
	feedWrite   = 32 << 10 // bytes that a consumer must take in the time that a write is allowed
	feedPace    = 10 * time.Millisecond
	feedReaders = 16 // routes of one feed that read old pages at once

	listEvery  = 100 * time.Millisecond
	listStarts = 500 // routes that begin to be followed in that time
)

type feed struct {
	gateway   *Gateway
	endpoint  *Endpoint
	machine   string
	grant     *auth.Grant
	shows     func(route string) bool
	readers   chan struct{}
	followers sync.WaitGroup
	heard     atomic.Bool // a route has answered lately
	parts     int
	lateRoom  atomic.Int64 // each route's share of half a body, since the consumer must be able to call again with all its positions

	following map[string]followed
	after     map[string]position // of the routes that have yet to be followed, or to be told of as deleted
	refreshed bool                // the catalog has answered since the call began
	reserved  int                 // of the gateway's followers
	listed    uint64              // the catalog's edition at the last list

	mu          sync.Mutex // guards the rest
	lines       []byte
	room, ready chan struct{} // closed when the lines are taken, and told when there are any
}

type followed struct {
	id   group.ID
	stop context.CancelFunc
}

func (e *Endpoint) serveFeed(g *Gateway, w http.ResponseWriter, r *http.Request) {
	f, err := g.newFeed(e, w, r)
	if err != nil {
		Refuse(w, err)
		return
	}
	if w, ours := w.(*response); ours {
		w.stayOpen(r)
	}
	ctx, stop := context.WithCancel(r.Context())
	defer f.reserve(0)
	defer f.followers.Wait()
	defer stop()
	f.followers.Go(func() { f.keepListed(ctx); stop() })
	f.followers.Go(func() { f.awaitIsolation(ctx); stop() })
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no")
	f.write(ctx, w)
}

func (g *Gateway) newFeed(e *Endpoint, w http.ResponseWriter, r *http.Request) (*feed, error) {
	var asked struct {
		After map[string]string `json:"after"`
		Part  int               `json:"part"`
		Parts *int              `json:"parts"`
	}
	query := strict.ParseQuery(r.URL.RawQuery)
	query.Only()
	body, _ := io.ReadAll(r.Body) // which is in memory
	if err := cmp.Or(query.Err, strict.Optional(body, &asked)); err != nil {
		return nil, badRequest(err)
	}
	part, parts, grant := asked.Part, *cmp.Or(asked.Parts, new(1)), GrantOf(w)
	if parts > maxParts || part < 0 || part >= parts {
		return nil, badRequest(fmt.Errorf("parts must be from 1 to %d, and part from 0 to one less than that", maxParts))
	}
	f := &feed{
		gateway: g, endpoint: e, machine: cmp.Or(e.Machine, r.PathValue("machine")), grant: grant, parts: parts,
		readers: make(chan struct{}, feedReaders), following: map[string]followed{}, after: map[string]position{},
		room: make(chan struct{}), ready: make(chan struct{}, 1),
	}
	f.shows = func(route string) bool {
		//guard:feed-shows-only-routes-of-its-token grant.Allows(e.Needs, route) => grant != nil
		return xxhash.Sum64String(route)%uint64(parts) == uint64(part) && grant.Allows(e.Needs, route)
	}
	for route, text := range asked.After {
		p, ok := parsePosition(text)
		switch {
		case !catalog.ValidName(route):
			return nil, badRequest(errors.New("a route's name must match [A-Za-z0-9_-]{1,64}"))
		case !ok:
			return nil, badRequest(fmt.Errorf("the position of %s is not one that a feed has sent", route))
		case f.shows(route):
			f.after[route] = p
		}
	}
	switch {
	case g.checkMachine(f.machine, e.Machine) != nil:
		return nil, &Problem{Status: http.StatusNotFound, Code: "not_found", Detail: "this state machine has calls of its own; /openapi.json lists them"}
	case g.backend.Known == nil:
		return nil, errUnavailable
	case g.followers.Load() >= maxFollowers, !f.reserve(len(f.groups())):
		return nil, errOverloaded
	}
	return f, nil
}

// groups returns the feed's routes, as far as the gateway knows.
func (f *feed) groups() []group.Group {
	return slices.DeleteFunc(f.gateway.backend.Known(), func(g group.Group) bool { return g.Machine != f.machine || !f.shows(g.Name) })
}

// reserve counts so many routes as the feed's, before they are followed. It gets no more than it has while the others are at the limit.
func (f *feed) reserve(routes int) bool {
	for all := &f.gateway.followers; ; {
		was := all.Load()
		others := was - int64(f.reserved)
		if routes > f.reserved && others >= maxFollowers {
			return false
		}
		if all.CompareAndSwap(was, others+int64(routes)) {
			f.reserved = routes
			f.lateRoom.Store(int64(maxFeedBody / 2 / max(routes*f.parts, 1)))
			return true
		}
	}
}

// write sends the lines until the consumer has gone.
func (f *feed) write(ctx context.Context, w http.ResponseWriter) {
	beat := time.NewTicker(heartbeatEvery)
	defer beat.Stop()
	const signOfLife = "{}\n"
	for lines := []byte(signOfLife); ; {
		for part := range slices.Chunk(lines, feedWrite) {
			if _, err := w.Write(part); err != nil || ctx.Err() != nil {
				return
			}
		}
		if http.NewResponseController(w).Flush() != nil {
			return
		}
		if len(lines) < feedWrite { // so that many routes' lines share a write
			time.Sleep(feedPace)
		}
		select {
		case <-ctx.Done():
			return
		case <-beat.C:
			f.send(ctx, []byte(signOfLife))
		case <-f.ready:
		}
		if cap(lines) > 4*feedBacklog {
			lines = nil
		}
		f.mu.Lock()
		if lines, f.lines = f.lines, lines[:0]; len(lines) >= feedBacklog {
			close(f.room)
			f.room = make(chan struct{})
		}
		f.mu.Unlock()
	}
}

// send adds whole lines, unless their sender has been stopped. It does not wait.
func (f *feed) send(ctx context.Context, lines []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil || len(lines) == 0 {
		return
	}
	f.lines = append(f.lines, lines...)
	select {
	case f.ready <- struct{}{}:
	default:
	}
}

func (f *feed) hasRoom() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.lines) < feedBacklog
}

// awaitRoom waits while the consumer is behind with the lines that there are.
func (f *feed) awaitRoom(ctx context.Context) error {
	f.mu.Lock()
	full, room := len(f.lines) >= feedBacklog, f.room
	f.mu.Unlock()
	if full {
		select {
		case <-room:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// awaitIsolation returns if neither the catalog nor any route answers. Signs of life would keep the consumer from a gateway that they do.
func (f *feed) awaitIsolation(ctx context.Context) {
	for refresh := f.gateway.backend.Refresh; clock.Sleep(ctx, heartbeatEvery+time.Second); {
		if !f.heard.Swap(false) && refresh != nil && refresh(ctx) != nil && !f.heard.Load() {
			return
		}
	}
}

// keepListed keeps a follower on each route. It returns early if the gateway has no room for new ones.
func (f *feed) keepListed(ctx context.Context) {
	b, refreshed := &f.gateway.backend, make(chan struct{})
	f.followers.Go(func() {
		for b.Refresh != nil && b.Refresh(ctx) != nil {
			if pause(ctx, mostPause/4) != nil {
				return
			}
		}
		close(refreshed)
	})
	tick := time.NewTicker(listEvery)
	defer tick.Stop()
	for {
		var edition uint64
		if b.Edition != nil {
			edition = b.Edition()
		}
		if edition == 0 || edition != f.listed {
			groups := f.groups()
			if !f.reserve(len(groups)) {
				return
			}
			f.list(ctx, groups)
			f.listed = edition
		}
		select {
		case <-ctx.Done():
			return
		case <-refreshed:
			f.refreshed, f.listed, refreshed = true, 0, nil
			f.checkName(ctx)
		case <-tick.C:
		}
	}
}

// checkName says so if the path seems to name the wrong machine, and lets go of the positions that another machine's feed
// has sent, since their routes have not been deleted. That is no refusal: a machine's first route may be yet to come.
func (f *feed) checkName(ctx context.Context) {
	var out Reply
	found, others := false, map[string]bool{}
	for _, g := range f.gateway.backend.Known() {
		if !f.grant.Allows(f.endpoint.Needs, g.Name) || !catalog.ValidName(g.Name) {
			continue
		}
		if g.Machine == f.machine {
			found = true
			continue
		}
		others[g.Machine] = true
		if p, given := f.after[g.Name]; given && p.lineage == lineageOf(f.gateway.backend.Cluster, g) {
			delete(f.after, g.Name)
			beginLine(&out, g.Name)
			out.Text("trouble", fmt.Sprintf("the position is from another feed: the route runs the state machine %q", g.Machine))
			out.End()
		}
	}
	if !found && len(others) > 0 {
		out.json = append(out.json, '{')
		out.Text("trouble", fmt.Sprintf("no route runs the state machine %q yet, but some run %q", f.machine, slices.Sorted(maps.Keys(others))))
		out.End()
	}
	f.send(ctx, out.json)
}

// list compares the followers with the catalog. This gateway's list may
// be older than a consumer's position. So no position is given up until the catalog has answered.
func (f *feed) list(ctx context.Context, groups []group.Group) {
	exists := make(map[string]bool, len(groups))
	for _, g := range groups {
		exists[g.Name] = true
	}
	deleted := func(name string) {
		var out Reply
		beginLine(&out, name)
		out.Raw("deleted", "true")
		out.End()
		f.send(ctx, out.json)
	}
	for name, was := range f.following {
		if !exists[name] {
			was.stop()
			delete(f.following, name)
			deleted(name)
		}
	}
	for name := range f.after {
		if !exists[name] && f.refreshed {
			delete(f.after, name)
			deleted(name)
		}
	}
	for starts := 0; len(groups) > 0; groups = groups[1:] {
		g := groups[0]
		was, follows := f.following[g.Name]
		if follows && was.id == g.ID {
			continue
		}
		r := &route{Group: g, busy: busy{lineage: lineageOf(f.gateway.backend.Cluster, g)}}
		p, resumes := f.after[g.Name]
		//guard:feed-resumes-only-in-its-lineage false
		if p.lineage != r.lineage {
			if resumes && !f.refreshed {
				continue
			}
			p = position{lineage: r.lineage}
		}
		if starts++; starts%listStarts == 0 && !clock.Sleep(ctx, listEvery) {
			return
		}
		if delete(f.after, g.Name); follows {
			was.stop()
		}
		life, stop := context.WithCancel(ctx)
		f.following[g.Name] = followed{g.ID, stop}
		f.followers.Go(func() { newFollower(f, r, p).run(life) })
	}
}

func beginLine(out *Reply, route string) {
	out.json = append(out.json, '{')
	out.Text("route", route)
}
