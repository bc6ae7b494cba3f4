package gateway

import (
	"context"
	"errors"
	"net/http"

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
// So a route that is down costs the others nothing but that wait. It fails, at once, only
// if a route does not exist or does not run the state machine, and its error suits [Refuse].
func (g *Gateway) Gather(ctx context.Context, machine string, reads []Read) error {
	type result struct {
		read    *Read
		outcome state.Outcome
		err     error
	}
	results := make(chan result, len(reads)) // the late ones are left there
	for i, read := range reads {
		go func() {
			r, err := g.Route(ctx, read.Route, machine)
			var o state.Outcome
			if err == nil {
				o, err = r.Do(ctx, mail.Request{Verb: mail.Read, Command: read.Query})
			}
			results <- result{&reads[i], o, err}
		}()
	}
	for range reads {
		select {
		case r := <-results:
			if p, ok := errors.AsType[*Problem](r.err); ok && p.Status == http.StatusNotFound {
				return &Problem{Status: p.Status, Code: p.Code, Detail: r.read.Route + ": " + p.Detail}
			} else if r.err == nil {
				r.read.Outcome = r.outcome
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// Answer has an [Endpoint.Serve] answer with the JSON object whose members render appends.
func Answer(w http.ResponseWriter, render func(*Reply)) {
	out := spareReplies.Get().(*Reply)
	defer out.release()
	out.Begin(http.StatusOK)
	out.receipt = receipt{}
	render(out)
	out.End()
	out.writeTo(w)
}

// BadRequest returns the refusal of a request that is malformed, for [Refuse].
func BadRequest(err error) error { return badRequest(err) }
