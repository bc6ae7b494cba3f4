package gateway

import (
	"bytes"
	"context"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Steps is a call that may take several requests to its route, within the time that any call has. Its errors suit [Refuse].
type Steps struct {
	*Request
	Route string
	Grant *auth.Grant

	ctx     context.Context
	gone    <-chan struct{}
	gateway *Gateway
	call    *call
	pause   time.Duration
	polls   bool // it has written or paused
}

// A step that waits for something to be logged asks again after about half a commit, and then ever more seldom.
const firstStepPause, lastStepPause = 5 * time.Millisecond, 200 * time.Millisecond

// readSteps completes a call of [Endpoint.Steps]. It keeps a copy of body.
func (x *exchange) readSteps(body []byte) error {
	x.Query, x.Body = strict.ParseQuery(x.query), bytes.Clone(body)
	x.Query.Only(x.endpoint.Parameters...)
	x.caller = x.grant
	return badRequest(x.Query.Err)
}

// runSteps carries out such a call. gone is closed if the client leaves.
func (g *Gateway) runSteps(c *call, gone <-chan struct{}, out *Reply) error {
	defer func() { c.Body = nil }()
	if !g.enterHandler(c, len(c.Body)) {
		return errOverloaded
	}
	defer g.leaveHandler(c, len(c.Body))
	g.unfinished.Add(1)
	defer g.unfinished.Add(-1)
	ctx, cancel := context.WithDeadline(context.Background(), c.start.Add(patience))
	defer cancel()
	return c.endpoint.Steps(&Steps{Request: &c.Request, Route: c.route, Grant: c.caller, ctx: ctx, gone: gone, gateway: g, call: c, pause: firstStepPause}, out)
}

// Write has the route decide a command, under the call's key. Its outcome is Decided or Retired.
func (s *Steps) Write(scope string, command []byte) (state.Outcome, error) {
	s.polls = true
	return s.do(mail.Request{Verb: mail.Write, Command: state.Command{Scope: scope, ID: s.Key, Body: command}})
}

// Tell is Write for a command of the gateway's own, which has no key.
func (s *Steps) Tell(scope string, command []byte) error {
	_, err := s.do(mail.Request{Verb: mail.Write, Command: state.Command{Scope: scope, Body: command}})
	return err
}

// Read has it answer a query, likewise. After a Write or a Pause that is a poll: see [mail.Request].
func (s *Steps) Read(scope string, query []byte) (state.Outcome, error) {
	return s.do(mail.Request{Verb: mail.Read, Poll: s.polls, Command: state.Command{Scope: scope, Body: query}})
}

// Pause waits before a read is repeated. It fails when the call's time is up, its client has left, or the gateway stops.
func (s *Steps) Pause() error {
	clock.Sleep(s.ctx, s.pause)
	s.pause, s.polls = min(s.pause*3/2, lastStepPause), true
	if s.gateway.abandoned.Load() {
		return errStopping
	}
	select {
	case <-s.gone:
		return context.Canceled
	default:
		return s.ctx.Err()
	}
}

// Unreadable reports an outcome that makes no sense, and returns the refusal.
func (s *Steps) Unreadable(err error) error { return broken(s.call.to, err) }

func (s *Steps) do(request mail.Request) (state.Outcome, error) {
	g, c := s.gateway, s.call
	if c.to == nil {
		r, err := g.Route(s.ctx, s.Route, c.endpoint.Machine)
		if err != nil {
			return state.Outcome{}, err
		}
		c.to = r.route
	}
	type result struct {
		state.Outcome
		timing groupclient.Timing
		err    error
	}
	// The group client goes on when the time is up or the client has left, and so does the step's claim to room.
	request.Scope, request.ID = strings.Clone(request.Scope), strings.Clone(request.ID) // it may outlive the exchange
	step, done := &call{start: time.Now(), to: c.to, command: request.Command}, make(chan result, 1)
	if err := g.enter(step); err != nil {
		return state.Outcome{}, err
	}
	g.backend.Dispatch(c.to.Group, request, func(o state.Outcome, err error) {
		g.leave(step, err)
		done <- result{o, g.backend.Timing(), err}
	})
	var r result
	select {
	case r = <-done:
	case <-s.ctx.Done():
		return state.Outcome{}, s.ctx.Err()
	case <-s.gone:
		return state.Outcome{}, context.Canceled
	}
	if request.Verb == mail.Write || !c.endpoint.writes() {
		c.timing = r.timing
	}
	switch {
	case r.err != nil, r.Status == state.Decided, r.Status == state.Retired:
		return r.Outcome, r.err
	case r.Status == state.Reused:
		return state.Outcome{}, errKeyReused
	case r.Status == state.Failed: // the worker has logged why
		return state.Outcome{}, errFailed
	}
	return state.Outcome{}, s.Unreadable(errUnexpectedStatus)
}
