package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// maxSegments is more than any endpoint's path has.
const maxSegments = 10

// An Endpoint is one method on one shape of path. An application is a list of them.
// Each has one of Parse, Entry, Change, Steps, Gathers, Serve and Document.
type Endpoint struct {
	Name   string // in metrics
	Method string // any but GET is a write, and needs an Idempotency-Key
	Reads  bool   // it is a read, whatever its method
	// Path has wildcards in braces. Unless the endpoint is a Document it
	// begins with /v1/, and {route} names the group that is called.
	Path    string
	Machine string // the state machine that the group must run; if empty, any that no other endpoint names

	// Needs is the right that a token must have over the path's {route}, or else its {name...}. Without it, only a token that has every right may call.
	Needs auth.Right
	Lists bool // the path has neither, and Serve sees to it that the caller is shown only what it has that right over

	// Parameters lists what the query may have. Parse is not called for any other.
	Parameters []string
	// Parse returns the scope and body of a request's command or query, and how to answer it. Its error is told to the client, in a 400.
	// It must give the same bytes for the same request, or a retry would count as a reused key.
	Parse func(*Request) (state.Command, Renderer, error)

	// Watched lets a read be watched, as server-sent events. Only writes to its scope, and time, may change its answer.
	Watched bool

	// Entry makes the endpoint a group's log, which can be paged and followed. It appends one decision, or nothing to leave that out, and must keep no part of it.
	Entry func(*Reply, *state.Decision) error

	// Change makes the endpoint a feed of all the groups that run its Machine, or else the path's {machine}.
	// It appends a line's members, which follow the route's name. It is never given state.ManyItems.
	Change func(*Reply, *state.Change) error

	// Steps answers a write or read that may take several requests to its route. It runs on a goroutine.
	Steps func(*Steps, *Reply) error

	// Gathers reads a request that asks several routes, and whose path names none. It must not wait, and its error suits [Refuse].
	// It sees to it that the caller has the right over each.
	Gathers func(*Request, *auth.Grant) (Gatherer, error)

	// Serve answers the request by itself, on a goroutine, for what takes more than one call or is no JSON. Only the token, its right and
	// the body's size have been checked. Its Path may end in {name...}, and needs no {route}. The request's context ends when the
	// client leaves. The answer may be flushed in parts, and a write fails if the client has not taken it within 10 s.
	Serve    func(*Gateway, http.ResponseWriter, *http.Request)
	Open     bool   // Serve needs no token
	ForPages bool   // web pages of other origins may read its answers, if they may call at all
	Waits    string // if the query has this, Serve waits for news, and is not slow for that

	// Beside runs for as long as the gateway serves.
	Beside func(context.Context, *Gateway)

	MaxBody int // in bytes, if it is to be more than 64 KiB

	// Document is JSON that anyone may read, without a token.
	Document []byte

	segments []string
	rest     bool // the last of them stands for all that follows
	handlers *share
}

// A Renderer answers the command that Parse made with an outcome that is Decided, Retired or OverLimit, and if its endpoint names no machine with any but Reused.
// It may run on the group client's loop, so it must not wait. It returns a [*Problem] to refuse, and any other error if it cannot read the outcome.
type Renderer func(*Reply, state.Command, state.Outcome) error

// readyz is every gateway's own endpoint.
var readyz = Endpoint{Name: "ready", Method: "GET", Path: "/readyz"}

// compile returns the table that calls are looked up in.
func compile(endpoints []Endpoint) (table []*Endpoint) {
	for _, e := range slices.Concat(endpoints, []Endpoint{readyz}) {
		if e.Change != nil {
			e.Serve, e.Reads, e.Lists, e.MaxBody = e.serveFeed, true, true, maxFeedBody
		}
		e.segments = strings.Split(e.Path, "/")
		e.rest, e.handlers, e.MaxBody = strings.HasSuffix(e.Path, "...}"), new(share), max(e.MaxBody, maxBody)
		table = append(table, &e)
	}
	return table
}

func (e *Endpoint) writes() bool { return e.Method != http.MethodGet && !e.Reads }

// checkMachine refuses a group whose state machine is not for an endpoint that wants another, or any.
func (g *Gateway) checkMachine(runs, wanted string) error {
	detail := ""
	switch {
	case wanted != "" && runs != wanted:
		detail = fmt.Sprintf("not %q: /openapi.json lists the calls under /scopes and /history, which are for your own", wanted)
	//guard:raw-bytes-reach-no-machine-that-has-endpoints false
	case wanted == "" && slices.ContainsFunc(g.endpoints, func(e *Endpoint) bool { return e.Machine == runs }):
		detail = "which has calls of its own; /openapi.json lists them"
	default:
		return nil
	}
	return &Problem{Status: http.StatusNotFound, Code: "no_such_route", Detail: fmt.Sprintf("the group with this name runs the state machine %q, %s", runs, detail)}
}

// public reports whether the endpoint calls no group, and so needs no token.
func (e *Endpoint) public() bool {
	return e.Parse == nil && e.Entry == nil && e.Steps == nil && e.Gathers == nil && e.Serve == nil
}

func (e *Endpoint) fits(segments []string) bool {
	if len(segments) != len(e.segments) && (!e.rest || len(segments) < len(e.segments)) {
		return false
	}
	for i, want := range e.segments {
		if wild := want != "" && want[0] == '{'; wild && segments[i] == "" || !wild && want != segments[i] {
			return false
		}
	}
	return true
}

// A Request is what an endpoint is given to parse. It must keep none of it.
type Request struct {
	Query strict.Query // whatever it finds wrong is refused, after Parse
	Body  []byte
	Key   string // a write's Idempotency-Key, which is its command's ID unless Parse gives that one

	endpoint *Endpoint
	escaped  string              // the path
	segments [maxSegments]string // its first
}

// PathValue returns what the path has for a wildcard. It is empty if there is no such wildcard, or a bad escape.
func (r *Request) PathValue(name string) string {
	for i, s := range r.endpoint.segments {
		if len(s) == len(name)+2 && s[0] == '{' && s[1:len(s)-1] == name {
			value, _ := url.PathUnescape(r.segments[i])
			return value
		}
	}
	if e := r.endpoint; e.rest && e.segments[len(e.segments)-1] == "{"+name+"...}" {
		return r.restOfPath()
	}
	return ""
}

// restOfPath returns what the path has for its {name...}.
func (r *Request) restOfPath() string {
	rest := r.escaped
	for range len(r.endpoint.segments) - 1 {
		_, rest, _ = strings.Cut(rest, "/")
	}
	value, _ := url.PathUnescape(rest)
	return value
}
