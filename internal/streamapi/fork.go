package streamapi

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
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
	r, err := own.alone(ctx, claim)
	if err == errNoGroup {
		err = errNoSource
	}
	if r.Verdict != streams.Claimed {
		return r, err
	}
	if err = x.inherit(ctx, &op); err == nil {
		r, err = own.upload(ctx, op)
	}
	// After an undecided step the fork may yet be made, so its claim is left to lapse.
	refusal, refused := err.(*gateway.Problem)
	//guard:undecided-fork-keeps-its-pin refused && refusal.Status < 500 => err != nil || refused && refusal.Status < 500
	if err == nil && r.Verdict != streams.Done || refused && refusal.Status < 500 {
		own.release(ctx, streams.Entry{Path: op.Origin.Source, Token: op.Origin.Token})
	}
	return r, err
}

// inherit pins a fork's source, and completes the op that is to make the fork.
func (x exchange) inherit(ctx context.Context, op *streams.Op) error {
	q := streams.Query{Kind: streams.Stat, Path: op.Origin.Source}
	if op.HasAt {
		q.Kind, q.HasFrom, q.From, q.One = streams.Read, true, op.Origin.At, true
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
	pinned, err := x.groupOf(q.Path).alone(ctx, streams.Op{
		Verb: streams.Pin, Path: q.Path, ID: source.head.ID, At: op.At, Origin: streams.Origin{Token: op.Origin.Token},
	})
	op.First, op.Origin.Segments, op.Origin.SourceID = pinned.From, pinned.Segments, source.head.ID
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

// sweepEvery is how often a gateway looks for lapsed claims and lost forks, in a group that it is calling anyway.
const sweepEvery = 10 * time.Second

// sweepSoon starts a sweep, unless there has been one within some time.
func (g *group) sweepSoon(within time.Duration) {
	last, now := g.swept.Load(), time.Now().UnixNano()
	if time.Duration(now-last).Abs() > within && g.swept.CompareAndSwap(last, now) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			g.sweep(ctx)
			for g.checkDoubt(ctx) {
			}
		}()
	}
}

// sweep releases the group's lapsed claims. What it fails at is left for the next.
func (g *group) sweep(ctx context.Context) {
	for more := true; more; {
		a, _, _ := g.ask(ctx, streams.Query{Kind: streams.Lapses})
		more = len(a.Entries) > 0
		for _, claim := range a.Entries {
			more = g.release(ctx, claim) && more
		}
	}
}

// release unpins the source of a claim that can no longer become a fork, and then drops the claim.
func (g *group) release(ctx context.Context, claim streams.Entry) (done bool) {
	err := g.server.groupOf(claim.Path).unpin(ctx, claim)
	if err == nil {
		_, err = g.alone(ctx, streams.Op{Verb: streams.Settle, Origin: streams.Origin{Token: claim.Token}})
	}
	return err == nil
}

func (g *group) unpin(ctx context.Context, pin streams.Entry) error {
	unpinned, err := g.alone(ctx, streams.Op{Verb: streams.Unpin, Path: pin.Path, Origin: streams.Origin{Token: pin.Token}})
	if unpinned.Lapses { // the source was a deleted fork, and has now gone
		g.sweepSoon(0)
	}
	return err
}

// checkDoubt deals with one source whose forks may have been lost, and reports whether there may be more.
func (g *group) checkDoubt(ctx context.Context) (more bool) {
	pins, _, _ := g.ask(ctx, streams.Query{Kind: streams.Doubts})
	if len(pins.Entries) == 0 {
		return false
	}
	source := pins.Entries[0]
	q := streams.Query{Kind: streams.Heirs, Path: source.Path, Segment: streams.Segment{Group: uint64(streams.GroupOf(source.Path)), ID: source.Head.ID}}
	for i := range g.server.groups {
		a, _, err := g.server.groups[i].ask(ctx, q)
		//guard:silent-group-may-have-forks false
		if err != nil || a.Verdict == streams.Malformed {
			return false
		}
		//guard:fork-that-may-come-back-keeps-its-source a.Verdict == streams.Done
		if a.Verdict == streams.Done || !g.server.cluster.Final(g.server.groups[i].name) {
			_, err = g.batched(&streams.Op{Verb: streams.Vouch, Path: source.Path})
			return err == nil
		}
	}
	for _, pin := range pins.Entries {
		if g.unpin(ctx, pin) != nil {
			return false
		}
	}
	return true
}
