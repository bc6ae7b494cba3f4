package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Reply is an answer being written. Its JSON is appended member by member to
// a buffer that is used again, so that answering allocates nothing.
type Reply struct {
	status int
	allow  string
	kind   string // the body's media type, unless it is JSON
	extra  []h2.Field
	tag    string // its ETag, if any
	placed int    // where json goes on after the index and time
	json   []byte
	wire   []byte     // all of it, as plain HTTP/1.1
	values []byte     // of extra and tag
	page   state.Page // that is being rendered as events

	receipt receipt
}

// An answer is written and sent in one go, so a few warm buffers serve all the
// exchanges that wait.
var spareReplies = sync.Pool{New: func() any { return new(Reply) }}

func (r *Reply) release() {
	if cap(r.json) <= smallBody {
		spareReplies.Put(r)
	}
}

func (r *Reply) contentType() string {
	if r.kind != "" {
		return r.kind
	}
	if r.status >= 400 {
		return "application/problem+json"
	}
	return "application/json"
}

// header returns the header that the status calls for, if any.
func (r *Reply) header() (name, value string) {
	switch r.status {
	case http.StatusUnauthorized:
		return "www-authenticate", "Bearer"
	case http.StatusMethodNotAllowed:
		return "allow", r.allow
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return "retry-after", "1"
	}
	return "", ""
}

// usualFields is room for what appendHeaders appends.
const usualFields = 7

// appendHeaders appends all but Date and Content-Length. They hold until the Reply is released.
func (r *Reply) appendHeaders(fields []h2.Field) []h2.Field {
	// No cache may keep an answer, even one with an ETag: after a 304, it would give the old index and time.
	fields = append(fields, h2.Field{Name: "cache-control", Value: "no-store"})
	if r.status != http.StatusNotModified && r.status != http.StatusNoContent {
		fields = append(fields, h2.Field{Name: "content-type", Value: r.contentType()})
	}
	if name, value := r.header(); name != "" {
		fields = append(fields, h2.Field{Name: name, Value: value})
	}
	return r.receipt.appendFields(append(fields, r.extra...))
}

func (r *Reply) setHeaders(h http.Header) {
	for _, f := range r.appendHeaders(nil) {
		h.Set(f.Name, strings.Clone(f.Value))
	}
}

func (r *Reply) writeTo(w http.ResponseWriter) {
	w.Header().Set("Content-Length", strconv.Itoa(len(r.json)))
	r.setHeaders(w.Header())
	w.WriteHeader(r.status)
	w.Write(r.json)
}

// Begin starts the answer afresh.
func (r *Reply) Begin(status int) {
	r.status, r.allow, r.kind, r.extra, r.json = status, "", "", r.extra[:0], append(r.json[:0], '{')
	r.tag, r.placed, r.values = "", 0, r.values[:0]
}

func (r *Reply) copy(from *Reply) {
	r.Bytes(from.status, from.kind, from.json)
	r.tag = r.keep(from.tag)
	for _, f := range from.extra {
		//guard:copied-answer-has-its-own-headers skip
		f.Value = r.keep(f.Value)
		r.extra = append(r.extra, f)
	}
}

// keep returns a copy of a header's value, which holds until the answer is begun afresh.
func (r *Reply) keep(value string) string {
	r.values = append(r.values, value...)
	kept := r.values[len(r.values)-len(value):]
	return unsafe.String(unsafe.SliceData(kept), len(kept))
}

// Bytes makes the answer a body of any media type, in place of Begin and End.
func (r *Reply) Bytes(status int, mediaType string, body []byte) {
	r.Begin(status)
	r.kind, r.json = mediaType, append(r.json[:0], body...)
}

// Header adds a header, after Begin or Bytes. The name is in lower case, and the value seldom repeats.
func (r *Reply) Header(name, value string) {
	r.extra = append(r.extra, h2.Field{Name: name, Value: r.keep(value), Sensitive: true})
}

// End ends the answer.
func (r *Reply) End() { r.json = append(r.json, '}', '\n') }

// next starts a member, or with no name an element.
func (r *Reply) next(name string) {
	if last := r.json[len(r.json)-1]; last != '{' && last != '[' && last != ' ' { // a space begins an event's data
		r.json = append(r.json, ',')
	}
	if name != "" {
		r.json = append(append(append(r.json, '"'), name...), '"', ':')
	}
}

// Raw appends a member whose value is JSON already, or an opening bracket.
func (r *Reply) Raw(name, value string) {
	r.next(name)
	r.json = append(r.json, value...)
}

// Close appends a closing bracket.
func (r *Reply) Close(bracket byte) { r.json = append(r.json, bracket) }

// Number appends a member that is a number.
func (r *Reply) Number(name string, n int64) {
	r.next(name)
	r.json = strconv.AppendInt(r.json, n, 10)
}

// PlainText appends a string that needs no escapes, which a function appends in place.
func (r *Reply) PlainText(name string, appendTo func([]byte) []byte) {
	r.Raw(name, `"`)
	r.json = append(appendTo(r.json), '"')
}

// Text appends a member that is a string.
func (r *Reply) Text(name, s string) {
	r.next(name)
	if text.NeedsNoEscape(s) {
		r.json = append(append(append(r.json, '"'), s...), '"')
	} else {
		r.json, _ = jsontext.AppendQuote(r.json, s) // bad UTF-8 is replaced
	}
}

// Place appends an answer's index and logged time.
func (r *Reply) Place(index uint64, at int64) {
	r.Number("index", int64(index))
	r.Number("at", at)
	r.placed = cmp.Or(r.placed, len(r.json))
}

// refuse answers with a problem that no route decided.
func (r *Reply) refuse(p *Problem) {
	if p.rendered != nil {
		r.copy(p.rendered)
		return
	}
	r.Begin(p.Status)
	r.allow = p.allow
	r.Problem(p.Code, p.Detail)
	if p.first > 0 {
		r.Number("first", int64(p.first))
	}
	r.End()
}

// Problem appends the members of a problem document.
func (r *Reply) Problem(code, detail string) {
	r.Raw("type", `"about:blank"`)
	r.Text("title", http.StatusText(r.status))
	r.Number("status", int64(r.status))
	r.Text("code", code)
	r.Text("detail", detail)
}
