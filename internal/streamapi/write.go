package streamapi

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/streams"
)

// newToken returns a name for an upload or a fork.
func newToken() uint64 { return max(rand.Uint64(), 1) }

// write carries out an op of any size. Those that free bytes may have to fetch much first, so they share no command.
func (x exchange) write(op *streams.Op) (streams.Result, error) {
	g := x.groupOf(op.Path)
	leave, err := g.admit(len(op.Data))
	if err != nil {
		return streams.Result{}, err
	}
	defer leave()
	if len(op.Data) <= maxInline && op.Verb != streams.Delete && op.Verb != streams.Trim {
		return g.batched(op)
	}
	ctx, cancel := x.context()
	defer cancel()
	return g.upload(ctx, *op)
}

// upload is alone for an op of any size. It stages the bytes of a large one in parts, which nobody sees until the op takes them all.
func (g *group) upload(ctx context.Context, op streams.Op) (streams.Result, error) {
	if len(op.Data) <= maxInline {
		return g.alone(ctx, op)
	}
	op.Upload.Token = newToken()
	var staging errgroup.Group
	for part := range slices.Chunk(op.Data, maxInline) {
		stage := streams.Op{Verb: streams.Stage, Upload: op.Upload, Data: part}
		op.Upload.Parts++
		staging.Go(func() error {
			_, err := g.alone(ctx, stage)
			return err
		})
	}
	if err := staging.Wait(); err != nil {
		return streams.Result{}, err
	}
	op.Data = nil
	// A producer sends a few appends at once, and a later one may be staged first. It is given a moment
	// for the others to arrive, which costs less than to have it sent again.
	for wait := 25 * time.Millisecond; ; wait *= 2 {
		r, err := g.alone(ctx, op)
		if r.Verdict != streams.Gap || wait > time.Second || !clock.Sleep(ctx, wait) {
			return r, err
		}
	}
}

// place sets the headers that say where a stream ends.
func (x exchange) place(tail streams.Offset, closed bool) {
	x.set(headerNext, tail.String())
	if closed {
		x.set(headerClosed, "true")
	}
}

func (x exchange) setNumber(name string, n uint64) { x.set(name, strconv.FormatUint(n, 10)) }

func (x exchange) create() error {
	op, err := x.parseCreate()
	if err != nil {
		return err
	}
	var r streams.Result
	if op.Origin.Source != "" {
		r, err = x.fork(op)
	} else {
		r, err = x.createAfresh(op)
	}
	if err := cmp.Or(err, refusals[r.Verdict]); err != nil {
		return err
	}
	x.place(r.Tail, r.Closed)
	x.set("Content-Type", r.ContentType)
	if r.Verdict == streams.Repeated {
		x.w.WriteHeader(http.StatusOK)
		return nil
	}
	location := url.URL{Scheme: "http", Host: x.r.Host, Path: Prefix + x.path}
	if x.r.TLS != nil || x.r.Header.Get("X-Forwarded-Proto") == "https" {
		location.Scheme = "https"
	}
	x.set("Location", location.String())
	x.w.WriteHeader(http.StatusCreated)
	return nil
}

// createAfresh makes a stream that is no fork. The cluster's first makes the groups too.
func (x exchange) createAfresh(op streams.Op) (r streams.Result, err error) {
	op.ContentType = cmp.Or(op.ContentType, defaultType)
	if op.Data, err = messages(op.ContentType, op.Data); err != nil {
		return r, err
	}
	if r, err = x.write(&op); err != errNoGroup {
		return r, err
	}
	ctx, cancel := x.context()
	defer cancel()
	if err := x.cluster.Create(ctx); err != nil {
		return r, err
	}
	return x.write(&op)
}

func (x exchange) append() error {
	op, err := x.parseAppend()
	if err != nil {
		return err
	}
	r, err := x.write(&op)
	if err != nil {
		return err
	}
	switch r.Verdict {
	case streams.Done, streams.Repeated, streams.Closed, streams.Moved:
		x.place(r.Tail, r.Closed)
		if op.HasAt {
			x.set("Etag", `"`+r.Tail.String()+`"`)
		}
	case streams.WrongType:
		return wrongType(r.ContentType, op.ContentType)
	case streams.StaleEpoch:
		x.setNumber(headerProducerEpoch, r.Epoch)
	case streams.Gap:
		x.setNumber("Producer-Expected-Seq", r.Seq)
		x.setNumber("Producer-Received-Seq", op.Producer.Seq)
	}
	if refusal := refusals[r.Verdict]; refusal != nil {
		return refusal
	}
	status := http.StatusNoContent
	if op.Producer.ID != "" {
		x.setNumber(headerProducerEpoch, r.Epoch)
		x.setNumber(headerProducerSeq, r.Seq)
		if r.Verdict == streams.Done && len(op.Data) > 0 {
			status = http.StatusOK
		}
	}
	x.w.WriteHeader(status)
	return nil
}

// bare refuses whatever could be meant to narrow a deletion or a trim, since to ignore it would lose data.
func (x exchange) bare(h *headers) error {
	h.refuse("If-Match", "If-None-Match", "If-Unmodified-Since", "Range")
	if x.r.ContentLength != 0 || x.r.URL.RawQuery != "" {
		h.fail("this call takes no body and no query")
	}
	return h.err
}

func (x exchange) delete() error {
	h := headers{all: x.r.Header}
	h.refuse(headerFirst)
	if err := x.bare(&h); err != nil {
		return err
	}
	g := x.groupOf(x.path)
	r, err := x.write(&streams.Op{Verb: streams.Delete, Path: x.path})
	if err := cmp.Or(err, refusals[r.Verdict]); err != nil {
		return err
	}
	if r.Lapses {
		ctx, cancel := x.context()
		defer cancel()
		g.sweep(ctx) // so that its source is as a rule free by the time of the answer
	}
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (x exchange) trim() error {
	h := headers{all: x.r.Header}
	if !h.has(headerFirst) {
		h.fail("a trim needs %s, the offset of the first byte to keep", headerFirst)
	}
	first := h.offset(headerFirst, h.label(headerFirst))
	if err := x.bare(&h); err != nil {
		return err
	}
	ctx, cancel := x.context()
	defer cancel()
	p, err := x.read(ctx, streams.Query{Kind: streams.Read, Path: x.path, HasFrom: true, From: first, One: true})
	if err == nil {
		var r streams.Result
		r, err = x.write(&streams.Op{Verb: streams.Trim, Path: x.path, ID: p.head.ID, At: first})
		err = cmp.Or(err, refusals[r.Verdict])
	}
	if err != nil && err != refusals[streams.Trimmed] {
		return err
	}
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}
