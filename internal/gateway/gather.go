package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Read is one of the queries that [Gateway.Gather] asks.
type Read struct {
	Route string
	Query state.Command

	// Outcome is Decided, unless the route is down, has no room for the call, or has not answered in time.
	Outcome state.Outcome
}

// Gather asks each read of its route, all at once, and sets the outcomes that come before ctx ends.
// So a route that is down costs the others nothing but that wait. The reads end at ctx's deadline too, or they would
// take the route's room, and when it came back it would work on them for nobody. It fails, at once, only
// if a route does not exist or does not run the state machine, and its error suits [Refuse].
func (g *Gateway) Gather(ctx context.Context, machine string, reads []Read) error {
	all := &gathering{gateway: g, parts: make([]gathered, len(reads)), ended: make(chan struct{}), owed: len(reads)}
	all.deadline, _ = ctx.Deadline()
	for i, read := range reads {
		p := &all.parts[i]
		p.all, p.route, p.query = all, read.Route, read.Query
		if r := g.known(read.Route, machine); r != nil {
			p.ask(r)
			continue
		}
		go func() {
			if r, err := g.Route(ctx, p.route, machine); err != nil {
				p.end(state.Outcome{}, err)
			} else {
				p.ask(r.route)
			}
		}()
	}
	if len(reads) > 0 {
		select {
		case <-all.ended:
		case <-ctx.Done():
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := range reads {
		reads[i].Outcome = all.parts[i].outcome
	}
	return all.missing
}

// A gathering goes on by callbacks, and so wakes its caller only once. It outlives a caller who has stopped waiting.
type gathering struct {
	gateway  *Gateway
	deadline time.Time // or zero
	parts    []gathered
	ended    chan struct{} // closed once all have, or a route is missing

	mu      sync.Mutex // guards the parts' outcomes too
	owed    int
	missing error
}

type gathered struct {
	all     *gathering
	route   string
	query   state.Command
	to      *route
	outcome state.Outcome
}

// call returns as much of one as the gateway's limits look at.
func (p *gathered) call() call { return call{to: p.to, command: p.query} }

func (p *gathered) ask(r *route) {
	p.to = r
	g, c := p.all.gateway, p.call()
	c.start = time.Now()
	if err := g.enter(&c); err != nil {
		p.end(state.Outcome{}, err)
		return
	}
	request := mail.Request{Verb: mail.Read, Command: p.query}
	if !p.all.deadline.IsZero() {
		request.Wait = max(p.all.deadline.Sub(c.start), 1)
	}
	g.backend.Dispatch(r.Group, request, func(o state.Outcome, err error) {
		c := p.call()
		g.leave(&c, err)
		p.end(o, err)
	})
}

func (p *gathered) end(o state.Outcome, err error) {
	all := p.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.missing != nil {
		return
	}
	if problem, ok := errors.AsType[*Problem](err); ok && problem.Status == http.StatusNotFound {
		all.missing = &Problem{Status: problem.Status, Code: problem.Code, Detail: p.route + ": " + problem.Detail}
	} else if err == nil {
		p.outcome = o
	}
	if all.owed--; all.owed == 0 || all.missing != nil {
		close(all.ended)
	}
}

// A Gatherer answers a call of [Endpoint.Gathers], or else returns its refusal. It runs on a goroutine, and bounds its own wait.
type Gatherer func(*Gateway, *Reply) error

// readGathering completes such a call. It keeps none of body.
func (x *exchange) readGathering(body []byte) (err error) {
	x.Query, x.Body = strict.ParseQuery(x.query), body
	x.gather, err = x.endpoint.Gathers(&x.Request, x.grant)
	x.Body = nil
	return err
}

func (g *Gateway) runGatherer(c *call, out *Reply) error {
	if !g.enterHandler(c, 0) {
		return errOverloaded
	}
	defer g.leaveHandler(c, 0)
	return c.gather(g, out)
}

// BadRequest returns the refusal of a request that is malformed, for [Refuse].
func BadRequest(err error) error { return badRequest(err) }
