package streamapi

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
)

// A page is a stretch of a stream that begins at an offset, and ends between appends.
type page struct {
	head       streams.Head
	from, next streams.Offset
	data       []byte // it may be shared, and must not be changed
	index      uint64 // of the last command that head reflects
	renew      bool
}

func (p *page) upToDate() bool { return p.next == p.head.Tail }
func (p *page) ended() bool    { return p.upToDate() && p.head.Closed }

// following returns the query for the next page.
func (p *page) following(path string) streams.Query {
	return streams.Query{Kind: streams.Read, Path: path, HasFrom: true, From: p.next, Life: p.head.Life}
}

// read answers a query of Stat or Read, with all that it takes to Fetch.
func (x exchange) read(ctx context.Context, q streams.Query) (page, error) {
	for {
		// A trim may overtake a read from the first offset, which then has another.
		if p, err := x.tryRead(ctx, q); q.HasFrom || err != refusals[streams.Trimmed] {
			return p, err
		}
	}
}

func (x exchange) tryRead(ctx context.Context, q streams.Query) (page, error) {
	a, index, err := x.groupOf(q.Path).ask(ctx, q)
	if err := cmp.Or(err, refusals[a.Verdict]); err != nil {
		return page{}, err
	}
	p := page{head: a.Head, from: a.From, index: index, renew: a.Renew}
	if a.Rest.ID != 0 && !a.Within { // the bytes are inherited
		a, _, err = x.groups[a.Rest.Group].ask(ctx, streams.Query{Kind: streams.Fetch, Segment: a.Rest, From: a.Next, One: q.One, Text: a.Head.IsPlainText(), Cut: a.Head.CutOf(q)})
	}
	if a.Within {
		a, err = x.complete(ctx, a)
	}
	if err != nil {
		return page{}, err
	}
	if a.Verdict != streams.Done {
		return page{}, x.whyNotFetched(ctx, q.Path, p, a.Verdict)
	}
	p.data, p.next = slices.Clip(a.Data), a.Next
	return p, nil
}

// whyNotFetched explains why the bytes of a page that was begun are not there.
func (s *server) whyNotFetched(ctx context.Context, path string, p page, verdict streams.Verdict) error {
	now, _, err := s.groupOf(path).ask(ctx, streams.Query{Kind: streams.Stat, Path: path})
	switch {
	case err != nil || now.Verdict != streams.Done:
		return cmp.Or(err, refusals[now.Verdict])
	case now.Head.ID != p.head.ID:
		return errNoStream // so it was, between the two
	case p.from.Position < now.Head.First.Position:
		return refusals[streams.Trimmed]
	case verdict == streams.Trimmed:
		return errInheritedLost
	}
	return refusals[verdict]
}

// A read goes on from one segment of a fork to the next only within these.
const (
	joinBytes = 128 << 10
	joinTime  = time.Second
)

// view is read for a client's own reading, which renews a sliding expiry.
func (x exchange) view(q streams.Query) (page, error) {
	ctx, cancel := x.context()
	defer cancel()
	began := time.Now()
	p, err := x.read(ctx, q)
	for err == nil && !p.upToDate() && p.next.Position <= p.head.Base.Position && len(p.data) < joinBytes && time.Since(began) < joinTime {
		more, err := x.read(ctx, p.following(q.Path))
		if err != nil || more.head.ID != p.head.ID || more.head.First.Position > p.from.Position || *x.holds != nil { // a long append is shared, and not copied
			break // the client will meet that when it asks for more
		}
		more.from, more.data = p.from, append(p.data, more.data...)
		p = more
	}
	if err == nil && p.renew {
		var renewed streams.Result
		renewed, err = x.write(&streams.Op{Verb: streams.Renew, Path: q.Path, ID: p.head.ID})
		//guard:read-that-renews-nothing-is-refused refusals[renewed.Verdict] => refusals[renewed.Verdict*0]
		err = cmp.Or(err, refusals[renewed.Verdict])
	}
	return p, err
}

func (x exchange) get() error {
	params, err := x.parameters("offset", "live", "cursor")
	if err != nil {
		return err
	}
	q, offset, live := streams.Query{Kind: streams.Read, Path: x.path}, params.Get("offset"), params.Get("live")
	if params.Has("live") && (live != "long-poll" && live != "sse" || !params.Has("offset")) {
		return badRequest("live must be long-poll or sse, and needs an offset: -1 is the stream's beginning, and now is its end")
	}
	if live == "sse" { // a browser connects again by itself, with the URL that it began with
		offset = cmp.Or(x.r.Header.Get("Last-Event-Id"), offset)
	}
	switch {
	case offset == "now":
		q.Kind = streams.Stat
	case offset != "-1" && params.Has("offset"):
		from, err := streams.ParseOffset(offset)
		if err != nil {
			return badRequest("%v", err)
		}
		q.HasFrom, q.From, q.Life, q.Kin = true, from.Offset, from.Life, from.Kin
	}
	x.set("Cross-Origin-Resource-Policy", "same-site") // pages of other sites must ask, and are then checked
	x.set("Content-Security-Policy", "sandbox")        // a stream of HTML is still only data
	switch live {
	case "long-poll":
		return x.poll(q, params.Get("cursor"))
	case "sse":
		return x.sendEvents(q, params.Get("cursor"))
	}
	p, err := x.view(q)
	if err != nil {
		return err
	}
	if q.Kind == streams.Stat && p.head.IsPlainText() && !p.ended() {
		x.set(headerCursor, newcomersCursor(p.next))
	}
	x.sendPage(p, q.Kind == streams.Read)
	return nil
}

// describe sets the headers that say where a page ends.
func (x exchange) describe(p page) {
	x.place(p.head.Place(p.next).String(), p.ended())
	if p.upToDate() {
		x.set(headerUpToDate, "true")
	}
	if p.head.First.Position > 0 {
		x.set(headerFirst, p.head.Place(p.head.First).String())
	}
}

// sendPage answers with a page. A cache must ask each time whether it still holds, since reads are never stale.
func (x exchange) sendPage(p page, tagged bool) {
	x.describe(p)
	x.set("Cache-Control", "no-store")
	if tagged {
		tag := p.tag()
		x.set("Cache-Control", "no-cache")
		x.set("Etag", tag)
		if slices.ContainsFunc(x.r.Header["If-None-Match"], func(held string) bool { return strings.Contains(held, tag) }) {
			x.w.WriteHeader(http.StatusNotModified)
			return
		}
	}
	length, write := len(p.data), func(w *bufio.Writer) { w.Write(p.data) }
	if isJSON(p.head.ContentType) {
		length, write = arrayLength(p.data), func(w *bufio.Writer) { writeArray(w, p.data) }
	}
	x.set("Content-Type", p.head.ContentType)
	x.set("Content-Length", strconv.Itoa(length))
	x.w.WriteHeader(http.StatusOK)
	sendBody(x.w, write)
}

// tag returns the page's ETag. It begins with the next offset, so that it can be an append's If-Match.
func (p *page) tag() string {
	end := "more"
	if p.ended() {
		end = "closed"
	} else if p.upToDate() {
		end = "open"
	}
	return fmt.Sprintf(`"%v:%x:%x:%s"`, p.head.Place(p.next).String(), p.head.ID, p.from.Position, end)
}

func (x exchange) head() error {
	ctx, cancel := x.context()
	defer cancel()
	x.set("Cache-Control", "no-store")
	p, err := x.read(ctx, streams.Query{Kind: streams.Stat, Path: x.path})
	if err != nil {
		return err
	}
	x.place(p.head.Place(p.head.Tail).String(), p.head.Closed)
	x.set(headerFirst, p.head.Place(p.head.First).String())
	x.set("Content-Type", p.head.ContentType)
	switch e := p.head.Expiry; e.Kind {
	case streams.Sliding:
		x.setNumber(headerTTL, uint64(e.Millis/1000))
	case streams.Fixed:
		x.set(headerExpiresAt, timeOf(e))
	}
	x.w.WriteHeader(http.StatusOK)
	return nil
}

func timeOf(e streams.Expiry) string { return time.UnixMilli(e.Millis).UTC().Format(time.RFC3339Nano) }
