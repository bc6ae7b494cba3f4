// Package rawapi is the HTTP API of a user's own state machine. Commands, queries and
// answers are bytes, which it passes on as they are. See docs/build/http.md.
package rawapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const scopePath = "/v1/routes/{route}/scopes/{scope}"

// Endpoints lists the calls. They name no machine, so they reach each that has no endpoints of its own.
var Endpoints = []gateway.Endpoint{
	{Name: "command", Method: "POST", Path: scopePath + "/commands", Needs: auth.Command, MaxBody: state.MaxBody, Parse: parseCommand},
	{Name: "query", Method: "POST", Path: scopePath + "/queries", Needs: auth.Query, MaxBody: state.MaxBody, Parse: parseQuery, Reads: true},
	{Name: "query_by_url", Method: "GET", Path: scopePath, Needs: auth.Query, Parameters: []string{"query"}, Parse: parseQueryInURL},
	{Name: "read_history", Method: "GET", Path: "/v1/routes/{route}/history", Needs: auth.History, Entry: renderDecision},
	{Name: "machine_feed", Method: "POST", Path: "/v1/feeds/{machine}", Needs: auth.History, Change: renderChange},
}

func parseCommand(r *gateway.Request) (state.Command, gateway.Renderer, error) {
	scope, err := scopeOf(r)
	c := state.NewCommand(scope, r.Key, bytes.Clone(r.Body))
	if c.Expires != 0 && time.Until(time.UnixMilli(c.Expires)) > state.MaxLifetime {
		err = errors.New("the Idempotency-Key expires over 31 days from now")
	}
	return c, render, err
}

func parseQuery(r *gateway.Request) (state.Command, gateway.Renderer, error) {
	scope, err := scopeOf(r)
	return state.Command{Scope: scope, Body: bytes.Clone(r.Body)}, render, err
}

func parseQueryInURL(r *gateway.Request) (state.Command, gateway.Renderer, error) {
	scope, err := scopeOf(r)
	if len(r.Body) > 0 {
		err = fmt.Errorf("a GET takes no body: put the query in ?query=, or POST it to %s/queries", scopePath)
	}
	return state.Command{Scope: scope, Body: []byte(r.Query.Text("query"))}, render, err
}

func scopeOf(r *gateway.Request) (string, error) {
	scope := r.PathValue("scope")
	if scope == "" || len(scope) > state.MaxScope {
		return "", fmt.Errorf("a scope's name must be 1 to %d bytes, percent-encoded in the path", state.MaxScope)
	}
	return scope, nil
}

var (
	errRetired = &gateway.Problem{Status: http.StatusGone, Code: "scope_retired", Detail: "the scope has been retired; the history says whether an earlier try took effect"}
	errExpired = &gateway.Problem{Status: http.StatusGone, Code: "key_expired", Detail: "the Idempotency-Key has expired; the history says whether an earlier try took effect, and no later one will"}
)

func render(out *gateway.Reply, _ state.Command, o state.Outcome) error {
	switch o.Status {
	case state.Decided:
		out.Bytes(http.StatusOK, "application/octet-stream", o.Answer)
		out.Header("mayfly-index", strconv.FormatUint(o.Index, 10))
		out.Header("mayfly-at", strconv.FormatInt(o.At, 10))
	case state.OverLimit:
		out.Begin(http.StatusUnprocessableEntity)
		out.Place(o.Index, o.At)
		out.Problem("over_limit", "the state machine broke a limit, and changed nothing: "+state.Breached(o.Answer).String())
		out.End()
	case state.Retired:
		return errRetired
	case state.Expired:
		return errExpired
	case state.Failed:
		return &gateway.Problem{Status: http.StatusInternalServerError, Code: "machine_failed", Detail: string(o.Answer)}
	default:
		return fmt.Errorf("the outcome has status %d", o.Status)
	}
	return nil
}

// renderDecision appends one command to the history's list.
func renderDecision(out *gateway.Reply, d *state.Decision) error {
	out.Raw("", "{")
	out.Place(d.Index, d.At)
	renderBytes(out, "scope", []byte(d.Scope))
	switch {
	case d.Due != 0:
		renderBytes(out, "timer", []byte(d.Name()))
	case d.Is(state.Settlement):
		renderBytes(out, "noted", []byte(d.Name()))
	case d.Is(state.Message):
		out.Text("from_route", d.Envelope.From.Group)
		renderBytes(out, "from_scope", []byte(d.Envelope.From.Scope))
		fallthrough
	default:
		renderBytes(out, "key", []byte(d.Name()))
	}
	renderBytes(out, "command", d.Body)
	if d.Status == state.OverLimit {
		out.Text("code", "over_limit")
	} else {
		renderBytes(out, "answer", d.Answer)
	}
	if d.Quote != 0 {
		out.Number("quote", int64(d.Quote))
	}
	out.Close('}')
	return nil
}

// renderChange appends a feed's line.
func renderChange(out *gateway.Reply, c *state.Change) error {
	renderBytes(out, "scope", []byte(c.Scope))
	if out.Place(c.Index, c.At); c.Kind == state.ScopeRetired {
		out.Raw("retired", "true")
		return nil
	}
	if renderBytes(out, "key", []byte(c.Key)); c.Kind == state.ItemGone {
		out.Raw("gone", "true")
	} else {
		renderBytes(out, "value", c.Value)
	}
	return nil
}

// renderBytes appends text as it is. A JSON string can hold no other bytes, so those go under another name.
func renderBytes(out *gateway.Reply, name string, b []byte) {
	if utf8.Valid(b) {
		out.Text(name, string(b))
		return
	}
	out.PlainText(name+"_base64", func(to []byte) []byte { return base64.StdEncoding.AppendEncode(to, b) })
}
