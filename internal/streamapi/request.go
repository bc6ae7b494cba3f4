package streamapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrybook/mayfly/internal/streams"
)

// The protocol's headers, in canonical form.
const (
	headerNext          = "Stream-Next-Offset"
	headerUpToDate      = "Stream-Up-To-Date"
	headerClosed        = "Stream-Closed"
	headerCursor        = "Stream-Cursor"
	headerSeq           = "Stream-Seq"
	headerTTL           = "Stream-Ttl"
	headerExpiresAt     = "Stream-Expires-At"
	headerForkedFrom    = "Stream-Forked-From"
	headerForkOffset    = "Stream-Fork-Offset"
	headerForkSubOffset = "Stream-Fork-Sub-Offset"
	headerProducerID    = "Producer-Id"
	headerProducerEpoch = "Producer-Epoch"
	headerProducerSeq   = "Producer-Seq"

	// These are Mayfly's own.
	headerFirst = "Stream-First-Offset"
	headerKey   = "Idempotency-Key"
)

const (
	defaultType = "application/octet-stream"
	jsonType    = "application/json"
	maxNumber   = 1<<53 - 1
	maxTTL      = 100 * 365 * 24 * 60 * 60 // seconds
)

func checkPath(path string) error {
	if len(path) > streams.MaxPath || !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
		return badRequest("a stream's path is at most %d bytes of UTF-8, with no control characters", streams.MaxPath)
	}
	for part := range strings.SplitSeq(path, "/") {
		if part == "" || part == "." || part == ".." {
			return badRequest(`no part of a stream's path may be empty, "." or ".."`)
		}
	}
	if first, _, _ := strings.Cut(path, "/"); first == "__ds" {
		return problem(http.StatusNotImplemented, "not_implemented", "paths under __ds are reserved for subscriptions, which Mayfly does not have")
	}
	return nil
}

// A headers reads a request's headers. After the first that is wrong, it keeps that error.
type headers struct {
	all http.Header
	err error
}

func (h *headers) fail(format string, args ...any) {
	if h.err == nil {
		h.err = badRequest(format, args...)
	}
}

func (h *headers) has(name string) bool { return len(h.all[name]) > 0 }

// text returns a header's value, or "" if there is none.
func (h *headers) text(name string, limit int) string {
	switch values := h.all[name]; {
	case len(values) == 0:
	case len(values) > 1 || values[0] == "" || len(values[0]) > limit:
		h.fail("%s must be given once, with 1 to %d bytes", name, limit)
	default:
		return values[0]
	}
	return ""
}

func (h *headers) label(name string) string { return h.text(name, streams.MaxLabel) }

func (h *headers) number(name string, limit uint64) uint64 {
	text := h.label(name)
	n, err := strconv.ParseUint(text, 10, 64)
	if text != "" && (err != nil || n > limit || len(text) > 1 && text[0] == '0') {
		h.fail("%s must be a whole number from 0 to %d, with no sign or leading zero", name, limit)
	}
	return n
}

func (h *headers) offset(name, text string) streams.Place {
	o, err := streams.ParseOffset(text)
	if err != nil {
		h.fail("%s: %v", name, err)
	}
	return o
}

func (h *headers) closes() bool { return strings.EqualFold(h.all.Get(headerClosed), "true") }

// refuse fails if there is any of some headers. To ignore a condition would do what its sender has ruled out.
func (h *headers) refuse(names ...string) {
	for _, name := range names {
		if h.has(name) {
			h.fail("this call takes no %s", name)
		}
	}
}

func (h *headers) expiry() streams.Expiry {
	switch {
	case h.has(headerTTL) && h.has(headerExpiresAt):
		h.fail("give Stream-TTL or Stream-Expires-At, and not both")
	case h.has(headerTTL):
		return streams.Expiry{Kind: streams.Sliding, Millis: 1000 * int64(h.number(headerTTL, maxTTL))}
	case h.has(headerExpiresAt):
		at, err := time.Parse(time.RFC3339, h.label(headerExpiresAt))
		if err != nil {
			h.fail("Stream-Expires-At must be an RFC 3339 time, such as 2030-01-31T12:00:00Z")
		}
		return streams.Expiry{Kind: streams.Fixed, Millis: at.UnixMilli()}
	}
	return streams.Expiry{}
}

func (h *headers) producer() streams.Producer {
	if id := h.has(headerProducerID); id != h.has(headerProducerEpoch) || id != h.has(headerProducerSeq) {
		h.fail("give all of Producer-Id, Producer-Epoch and Producer-Seq, or none")
	}
	if !h.has(headerProducerID) {
		return streams.Producer{}
	}
	return streams.Producer{ID: h.label(headerProducerID), Epoch: h.number(headerProducerEpoch, maxNumber), Seq: h.number(headerProducerSeq, maxNumber)}
}

// expect reads If-Match, which is an offset with or without quotes, or the ETag of a read. A proxy
// that compresses makes that weak, which says nothing of the offset and the stream's ID in it.
func (h *headers) expect(op *streams.Op) {
	tag := h.label("If-Match")
	if tag == "" || tag == "*" {
		return
	}
	if strings.Contains(tag, ",") {
		h.fail("If-Match takes one offset")
	}
	parts := strings.Split(strings.Trim(strings.TrimPrefix(tag, `W/"`), `"`), ":")
	p := h.offset("If-Match", parts[0])
	op.HasAt, op.At, op.Life, op.Kin = true, p.Offset, p.Life, p.Kin
	if len(parts) > 1 {
		id, err := strconv.ParseUint(parts[1], 16, 64)
		if op.ID = streams.ID(id); err != nil {
			h.fail("If-Match is neither an offset nor a read's ETag")
		}
	}
}

// origin reads what a fork is to be made of.
func (h *headers) origin(op *streams.Op) {
	if !h.has(headerForkedFrom) {
		if h.has(headerForkOffset) || h.has(headerForkSubOffset) {
			h.fail("Stream-Fork-Offset and Stream-Fork-Sub-Offset need Stream-Forked-From")
		}
		return
	}
	escaped, ours := strings.CutPrefix(h.text(headerForkedFrom, len(Prefix)+3*streams.MaxPath), Prefix)
	source, err := url.PathUnescape(escaped)
	if !ours || err != nil || checkPath(source) != nil {
		h.fail("Stream-Forked-From must be the path of a stream's URL, such as %sorders", Prefix)
	}
	op.Origin = streams.Origin{Source: source, Sub: h.number(headerForkSubOffset, maxNumber)}
	switch at := h.label(headerForkOffset); at {
	case "", "now":
	case "-1":
		op.HasAt, op.Origin.AtFirst = true, true
	default:
		p := h.offset(headerForkOffset, at)
		op.HasAt, op.Origin.At, op.Life, op.Kin = true, p.Offset, p.Life, p.Kin
	}
}

// body returns the request's body, which the gateway has received whole.
func (x exchange) body() ([]byte, error) {
	if coding := x.r.Header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") {
		return nil, problem(http.StatusUnsupportedMediaType, "content_encoding", "a body takes no Content-Encoding")
	}
	if x.r.ContentLength < 0 {
		return io.ReadAll(x.r.Body)
	}
	body := make([]byte, x.r.ContentLength)
	_, err := io.ReadFull(x.r.Body, body)
	return body, err
}

func (x exchange) parseCreate() (streams.Op, error) {
	h := headers{all: x.r.Header}
	op := streams.Op{Verb: streams.Create, Path: x.path, ContentType: h.label("Content-Type"), Close: h.closes(), Expiry: h.expiry(), Key: h.label(headerKey)}
	h.origin(&op)
	h.refuse("If-Match", "If-None-Match", "If-Unmodified-Since")
	if media, _, err := mime.ParseMediaType(op.ContentType); op.ContentType != "" && (err != nil || !strings.Contains(media, "/")) {
		h.fail("Content-Type must be a media type, such as text/plain")
	}
	body, err := x.body()
	op.Data = body
	return op, cmp.Or(h.err, err)
}

func (x exchange) parseAppend() (streams.Op, error) {
	h := headers{all: x.r.Header}
	op := streams.Op{Verb: streams.Append, Path: x.path, Close: h.closes(), Seq: h.label(headerSeq), Producer: h.producer(), Key: h.label(headerKey)}
	h.expect(&op)
	h.refuse("If-None-Match", "If-Unmodified-Since")
	body, err := x.body()
	switch {
	case err != nil:
		return op, err
	case len(body) == 0 && !op.Close:
		h.fail("an append needs a body, unless it has Stream-Closed: true")
	case len(body) > 0 && !h.has("Content-Type"):
		h.fail("an append needs the stream's Content-Type")
	case len(body) > 0:
		op.ContentType = h.label("Content-Type")
		if op.Data, err = messages(op.ContentType, body); err == nil && len(op.Data) == 0 {
			h.fail("an empty JSON array appends nothing")
		}
	}
	return op, cmp.Or(h.err, err)
}

func isJSON(contentType string) bool { return streams.MediaType(contentType) == jsonType }

// messages returns a body as its stream stores it. For JSON that is each element of an array, or else
// the one value, without spaces and on a line of its own. Numbers and strings stay as they were written.
func messages(contentType string, body []byte) ([]byte, error) {
	if len(body) == 0 || !isJSON(contentType) {
		return body, nil
	}
	value := jsontext.Value(bytes.TrimPrefix(body, []byte("\ufeff")))
	if !utf8.Valid(value) {
		return nil, badRequest("the body is not JSON, since it is not UTF-8")
	}
	if err := value.Compact(); err != nil {
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			return nil, badRequest("the body is not one JSON value: %v, at byte %d. Send several messages as an array", syntax.Err, syntax.ByteOffset)
		}
		return nil, badRequest("the body is not one JSON value")
	}
	if value.Kind() != '[' {
		return append(value, '\n'), nil
	}
	lines := make([]byte, 0, len(value))
	// JavaScript writes half a surrogate pair as an escape, which is valid JSON.
	d := jsontext.NewDecoder(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	d.ReadToken()
	for d.PeekKind() != ']' {
		element, err := d.ReadValue()
		if err != nil {
			return nil, err
		}
		lines = append(append(lines, element...), '\n')
	}
	return lines, nil
}

// parameters returns the query. Those that matter may be given once, and the protocol has others ignored.
func (x exchange) parameters(names ...string) (url.Values, error) {
	q, err := url.ParseQuery(x.r.URL.RawQuery)
	if err != nil {
		return nil, badRequest("the query cannot be read: %v", err)
	}
	for _, name := range names {
		if len(q[name]) > 1 {
			return nil, badRequest("%s may be given once", name)
		}
	}
	return q, nil
}
