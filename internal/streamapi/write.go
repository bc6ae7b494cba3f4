package streamapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/streams"
)

// newToken returns a name for an upload or a fork.
func newToken() uint64 { return max(chance.Source{}.Uint64(), 1) }

// write carries out an op of any size. A trim may have to fetch much first, so like a deletion it shares no command.
func (x exchange) write(op *streams.Op) (streams.Result, error) {
	g := x.groupOf(op.Path)
	leave, err := g.admit(len(op.Data))
	if err != nil {
		return streams.Result{}, err
	}
	defer leave()
	if len(op.Data) <= maxInline && op.Verb != streams.Trim {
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
	if err := g.stage(ctx, &op); err != nil {
		return streams.Result{}, err
	}
	// A producer sends a few appends at once, and a later one may be staged first. It is given a moment
	// for the others to arrive, which costs less than to have it sent again.
	for wait := 25 * time.Millisecond; ; wait *= 2 {
		r, err := g.alone(ctx, op)
		if r.Verdict != streams.Gap || wait > time.Second || !clock.Sleep(ctx, wait) {
			return r, err
		}
	}
}

// stage turns an op's bytes into an upload, when it is its turn. If all that wait shared the group's rate, none
// might be whole in time. For the same reason, one whose turn comes too late is not begun.
func (g *group) stage(ctx context.Context, op *streams.Op) error {
	waiting, stop := context.WithTimeout(ctx, turnWait)
	defer stop()
	weight := int64(min(len(op.Data), streams.MaxAppend)) // a JSON message has gained a line end
	if g.uploads.Acquire(waiting, weight) != nil {
		return errOverloaded
	}
	defer g.uploads.Release(weight)
	began, needs := time.Now(), min(2*time.Duration(g.staging.Load()), patience-time.Second)
	if deadline, _ := ctx.Deadline(); deadline.Sub(began) < needs {
		return errOverloaded
	}
	defer func() { g.staging.Store(int64(time.Since(began))) }()
	op.Upload.Token = newToken()
	var staging errgroup.Group
	staging.SetLimit(partsAtOnce)
	for part := range slices.Chunk(op.Data, maxInline) {
		stage := streams.Op{Verb: streams.Stage, Upload: op.Upload, Data: part}
		op.Upload.Parts++
		staging.Go(func() error {
			_, err := g.alone(ctx, stage)
			return err
		})
	}
	op.Data = nil
	return staging.Wait()
}

// place sets the headers that say where a stream ends.
func (x exchange) place(tail string, closed bool) {
	x.set(headerNext, tail)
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
	defer x.groupOf(x.path).noteCreation()
	try := x.createAfresh
	if op.Origin.Source != "" {
		try = x.fork
	}
	first := op
	first.Data = slices.Clone(op.Data) // a try compacts JSON in place
	r, err := try(first)
	if r.Verdict == streams.Gone { // its last fork may have expired since the last sweep
		x.releaseLapsed()
		if r, err = try(op); r.Verdict == streams.Gone {
			r.Verdict = streams.Differs
		}
	}
	if err := cmp.Or(err, refusals[r.Verdict]); err != nil {
		return err
	}
	x.place(r.End().String(), r.Closed)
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

// releaseWait is how long a call waits for sources to be unpinned. A sweep does what is left.
const releaseWait = 2 * time.Second

func (s *server) releaseLapsed() {
	ctx, cancel := context.WithTimeout(context.Background(), releaseWait)
	defer cancel()
	var all sync.WaitGroup
	for n := range s.groups {
		all.Go(func() { s.upkeep.ReleaseLapsed(ctx, n) })
	}
	all.Wait()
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
		x.place(r.End().String(), r.Closed)
		if op.HasAt {
			x.set("Etag", `"`+r.End().String()+`"`)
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
	h.refuse("If-None-Match", "If-Unmodified-Since", "Range")
	if x.r.ContentLength != 0 || x.r.URL.RawQuery != "" {
		h.fail("this call takes no body and no query")
	}
	return h.err
}

func (x exchange) delete() error {
	h := headers{all: x.r.Header}
	op := streams.Op{Verb: streams.Delete, Path: x.path, Key: h.label(headerKey)}
	h.expect(&op)
	h.refuse(headerFirst)
	if err := x.bare(&h); err != nil {
		return err
	}
	ctx, cancel := x.context()
	defer cancel()
	if op.Key == "" && op.ID == 0 && op.Life == 0 {
		// The deletion is for the stream that was there while its client still waited, however late it lands.
		p, err := x.read(ctx, streams.Query{Kind: streams.Stat, Path: x.path})
		if err != nil {
			return err
		}
		//guard:deletion-whose-client-has-left-is-not-begun x.r.Context().Err() != nil => false
		if op.ID = p.head.ID; x.r.Context().Err() != nil {
			return errClientLeft
		}
	}
	g := x.groupOf(x.path)
	leave, err := g.admit(0)
	if err != nil {
		return err
	}
	defer leave()
	r, err := g.alone(ctx, op)
	if err == errNoGroup && op.Key != "" { // it takes a group to remember the key
		if err = x.cluster.Create(ctx); err == nil {
			r, err = g.alone(ctx, op)
		}
	}
	if r.Verdict == streams.Moved {
		x.place(r.End().String(), r.Closed)
	}
	if err := cmp.Or(err, refusals[r.Verdict]); err != nil {
		return err
	}
	if r.Lapses { // so that its source's path is as a rule free by the time of the answer
		ctx, cancel := context.WithTimeout(ctx, releaseWait)
		defer cancel()
		x.upkeep.ReleaseLapsed(ctx, streams.GroupOf(x.path))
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
	h.refuse("If-Match")
	if err := x.bare(&h); err != nil {
		return err
	}
	ctx, cancel := x.context()
	defer cancel()
	p, err := x.read(ctx, streams.Query{Kind: streams.Read, Path: x.path, HasFrom: true, From: first.Offset, Life: first.Life, Kin: first.Kin, One: true})
	if err == nil {
		var r streams.Result
		r, err = x.write(&streams.Op{Verb: streams.Trim, Path: x.path, ID: p.head.ID, At: first.Offset})
		err = cmp.Or(err, refusals[r.Verdict])
	}
	if err != nil && err != refusals[streams.Trimmed] {
		return err
	}
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}
