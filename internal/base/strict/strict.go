// Package strict reads the arguments of a call, and refuses whatever it would
// otherwise have to ignore or guess at. A caller who sends something means it:
// a refund that names one seat must not free them all.
package strict

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(
	json.RejectUnknownMembers(true),
	jsonv1.FormatDurationAsNano(true), // as encoding/json, which our own callers use, writes it
)

// Unmarshal reads a body into v. Names must match exactly and appear once, and
// nothing may follow the value. A null counts as absent. The error is fit for
// the caller to read: it has none of Go's names.
func Unmarshal(body []byte, v any) error {
	err := json.Unmarshal(withoutMark(body), v, options)
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("the body is not valid JSON at byte %d: %.100v", e.ByteOffset, e.Err)
	}
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok || e.JSONPointer == "":
		return errors.New("the body is not the kind of JSON value that this call takes")
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("this call takes no member %.64q", e.JSONPointer.LastToken())
	}
	return fmt.Errorf("the value at %.64s has the wrong type, or is out of range", e.JSONPointer)
}

// withoutMark drops the byte-order mark that Windows' tools put before UTF-8.
func withoutMark(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// Optional is Unmarshal for a body that may be left out.
func Optional(body []byte, v any) error {
	if len(bytes.Trim(withoutMark(body), " \t\r\n")) == 0 {
		return nil
	}
	return Unmarshal(body, v)
}

// NoBody checks the body of a call that takes none. It allows {} and null, which
// say nothing, and which some HTTP libraries cannot help sending.
func NoBody(body []byte) error {
	if len(body) == 0 {
		return nil // without the allocation below
	}
	return Optional(body, &struct{}{})
}

// A Query is a call's parameters, and the last thing found wrong with them.
type Query struct {
	url.Values
	Err error
}

// ParseQuery parses a query that is still escaped.
func ParseQuery(query string) Query {
	if query == "" {
		return Query{}
	}
	values, err := url.ParseQuery(query)
	if err != nil {
		err = errors.New("the query is malformed")
	}
	return Query{values, err}
}

// Only finds fault with any parameter but the named ones, and with a repeat.
func (q *Query) Only(names ...string) {
	for name := range q.Values {
		q.Text(name)
		if !slices.Contains(names, name) {
			q.Err = fmt.Errorf("this call takes no query parameter %.64q", name)
		}
	}
}

// Text returns a parameter, which may be given once at most.
func (q *Query) Text(name string) string {
	if len(q.Values[name]) > 1 {
		q.Err = fmt.Errorf("%.64s is given more than once", name)
	}
	return q.Get(name)
}

// Number returns a parameter that is a whole number of 63 bits, or 0 if it is absent.
func (q *Query) Number(name string) int64 {
	if !q.Has(name) {
		return 0
	}
	n, err := strconv.ParseUint(q.Text(name), 10, 63)
	if err != nil {
		q.Err = fmt.Errorf("%.64s must be a whole number from 0 to 2^63-1", name)
		return 0
	}
	return int64(n)
}
