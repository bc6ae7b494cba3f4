package streamapi

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/streams"
)

// fork makes a fork in the three steps that package streams describes.
func (x exchange) fork(op streams.Op) (streams.Result, error) {
	//guard:fork-needs-right-to-read-its-source false
	if !x.grant.Allows(auth.StreamRead, op.Origin.Source) {
		return streams.Result{}, gateway.Forbidden(x.grant, auth.StreamRead, "the fork's source")
	}
	ctx, cancel := x.context()
	defer cancel()
	own := x.groupOf(op.Path)
	leave, err := own.admit(len(op.Data))
	if err != nil {
		return streams.Result{}, err
	}
	defer leave()

	op.Origin.Token = newToken()
	claim := op
	claim.Verb, claim.Data = streams.Claim, nil
	r, err := own.batched(&claim)
	if err == errNoGroup {
		err = errNoSource
	}
	if r.Verdict != streams.Claimed {
		return r, err
	}
	// The source may be trimmed or made anew between its read and its pin. That refuses only a fork which names its offset.
	for asked, again := op, true; again; {
		op = asked
		op.Data = bytes.Clone(op.Data) // JSON is compacted in place
		err = x.inherit(ctx, &op)
		again = (!op.HasAt || op.Origin.AtFirst) && (err == refusals[streams.Trimmed] || err == refusals[streams.NoSuchOffset])
	}
	if err == nil {
		r, err = own.upload(ctx, op)
	}
	// After an undecided step the fork may yet be made, so its claim is left to lapse.
	refusal, refused := err.(*gateway.Problem)
	//guard:undecided-fork-keeps-its-pin refused && refusal.Status < 500 => err != nil || refused && refusal.Status < 500
	if err == nil && r.Verdict != streams.Done || refused && refusal.Status < 500 {
		x.upkeep.Release(ctx, streams.GroupOf(op.Path), streams.Entry{Path: op.Origin.Source, Token: op.Origin.Token})
	}
	return r, err
}

// inherit pins a fork's source, and completes the op that is to make the fork.
func (x exchange) inherit(ctx context.Context, op *streams.Op) error {
	q := streams.Query{Kind: streams.Stat, Path: op.Origin.Source}
	if op.HasAt {
		q.Kind, q.HasFrom, q.From, q.Life, q.Kin, q.One = streams.Read, !op.Origin.AtFirst, op.Origin.At, op.Life, op.Kin, true
	}
	source, err := x.read(ctx, q)
	if err != nil {
		return ofSource(err)
	}
	has := source.head.ContentType
	if op.ContentType != "" && streams.MediaType(op.ContentType) != streams.MediaType(has) {
		return wrongType(has, op.ContentType)
	}
	op.ContentType, op.Expiry = cmp.Or(op.ContentType, has), cmp.Or(op.Expiry, source.head.Expiry)
	if op.Data, err = messages(has, op.Data); err != nil {
		return err
	}
	op.Origin.At, op.At = source.from, source.from
	if op.Origin.Sub > 0 {
		n, ok := lengthOf(op.Origin.Sub, source.data, isJSON(has))
		if !ok {
			return badRequest("Stream-Fork-Sub-Offset reaches beyond the append that follows Stream-Fork-Offset")
		}
		op.At = streams.Offset{Position: source.from.Position + n, Index: source.next.Index}
	}
	pin := streams.Op{Verb: streams.Pin, Path: q.Path, ID: source.head.ID, At: op.At, Origin: streams.Origin{Token: op.Origin.Token}}
	pinned, err := x.groupOf(q.Path).alone(ctx, pin)
	for wait := 25 * time.Millisecond; pinned.Verdict == streams.Paused && clock.Sleep(ctx, wait); wait = min(2*wait, time.Second/4) {
		pinned, err = x.groupOf(q.Path).alone(ctx, pin)
	}
	op.First, op.Origin.Segments, op.Origin.Ancestors, op.Origin.SourceID = pinned.From, pinned.Segments, pinned.Ancestors, source.head.ID
	return ofSource(cmp.Or(err, refusals[pinned.Verdict]))
}

// ofSource rewords a refusal that is about a fork's source.
func ofSource(err error) error {
	switch err {
	case errNoStream:
		return errNoSource
	case refusals[streams.Gone]:
		return errSourceDeleted
	}
	return err
}

// lengthOf returns the length of the first so many bytes or messages of an append, if it has them.
func lengthOf(count uint64, data []byte, json bool) (length uint64, ok bool) {
	if !json {
		return count, count <= uint64(len(data))
	}
	for line := range bytes.Lines(data) {
		length += uint64(len(line))
		if count--; count == 0 {
			return length, true
		}
	}
	return 0, false
}
