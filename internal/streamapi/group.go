package streamapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

const (
	// maxInline is the most bytes that an op carries itself. The rest of a command is room for its other fields, and a trail.
	maxInline = state.MaxBody - 8<<10
	// pace is the least time between a gateway's batches to a group. A leader's entries are further apart
	// than that, so it delays little. An append to a quiet group goes at once.
	pace = 2 * time.Millisecond
	// window is how many batches a group has yet to answer, at most. Beyond that they grow.
	window = 64
	// maxWaiting bounds the bytes of a group's writes that are in this gateway. Each counts for opCost more.
	maxWaiting = 32 << 20
	opCost     = 2 << 10
	// partsAtOnce is about as many parts as a leader has room for. More would only be refused, and back off for ever longer.
	partsAtOnce = 4
	// turnWait is how long a long append waits for its turn to be staged.
	turnWait = 6500 * time.Millisecond
	// maxReads bounds a group's reads that are on their way.
	maxReads = 4096
	// idLasts is how long a command may take effect for, and so leaves a receipt for.
	idLasts = time.Minute
	// mostDrift is how far the clock may be set before an ID that it dates is in doubt.
	mostDrift = 5 * time.Second
)

// A group is one of the groups of streams, and what this gateway has outstanding with it.
type group struct {
	server *server
	name   string
	feed   feed
	skew   state.Skew
	trail  trail

	created chan struct{} // see noteCreation

	dating *semaphore.Weighted
	dated  atomic.Pointer[time.Time] // when skew was last put to the test

	waiting, reads atomic.Int64

	uploads *semaphore.Weighted // the bytes that are being staged
	staging atomic.Int64        // how long the last upload took

	mu       sync.Mutex
	queue    []*queued
	batching bool
	inFlight chan struct{}
}

// A queued op waits to share a command.
type queued struct {
	encoded []byte
	began   time.Time
	result  streams.Result
	err     error
	done    sync.WaitGroup
}

func (g *group) init(s *server, name string) {
	g.server, g.name, g.inFlight = s, name, make(chan struct{}, window)
	g.uploads = semaphore.NewWeighted(streams.MaxAppend)
	g.created, g.dating = make(chan struct{}, 1), semaphore.NewWeighted(1)
	g.feed.init(g)
}

// admit makes room for a write of so many bytes.
func (g *group) admit(bytes int) (leave func(), err error) {
	cost := int64(bytes + opCost)
	if g.waiting.Add(cost) > maxWaiting {
		g.waiting.Add(-cost)
		return nil, errOverloaded
	}
	return func() { g.waiting.Add(-cost) }, nil
}

// batched carries out a small op together with whatever others are waiting, in the order of their arrival.
func (g *group) batched(op *streams.Op) (streams.Result, error) {
	q := &queued{encoded: op.AppendTo(make([]byte, 0, 64+len(op.Path)+len(op.Data))), began: time.Now()}
	q.done.Add(1)
	g.mu.Lock()
	g.queue = append(g.queue, q)
	if !g.batching {
		g.batching = true
		go g.batch()
	}
	g.mu.Unlock()
	q.done.Wait()
	return q.result, q.err
}

// batch sends what is queued, for as long as there is any.
func (g *group) batch() {
	for {
		g.inFlight <- struct{}{}
		ops, size, more := g.take()
		if len(ops) == 0 {
			<-g.inFlight
			return
		}
		go func() {
			defer func() { <-g.inFlight }()
			g.send(ops, size)
		}()
		if !more {
			time.Sleep(pace)
		}
	}
}

// take removes as many ops from the queue as fit in a command, beside its trail.
func (g *group) take() (ops []*queued, size int, more bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := 0
	for ; n < min(len(g.queue), streams.MaxOps-1) && size+len(g.queue[n].encoded) <= state.MaxBody-streams.MaxTrailBytes; n++ {
		size += len(g.queue[n].encoded)
	}
	if ops, g.queue = g.queue[:n], g.queue[n:]; len(g.queue) == 0 {
		g.queue = nil
	}
	g.batching = n > 0
	return ops, size, len(g.queue) > 0
}

func (g *group) send(ops []*queued, size int) {
	ctx, cancel := context.WithDeadline(context.Background(), ops[0].began.Add(patience))
	defer cancel()
	command := make([]byte, 0, size+512) // and a usual trail
	for _, q := range ops {
		command = append(command, q.encoded...)
	}
	results, err := g.traced(ctx, command, len(ops))
	for i, q := range ops {
		if q.err = err; err == nil {
			q.result = results[i]
		}
		q.done.Done()
	}
}

// alone carries out an op in a command of its own. That is for those which may write or answer much.
func (g *group) alone(ctx context.Context, op streams.Op) (streams.Result, error) {
	send := g.command
	if op.Verb == streams.Append || op.Verb == streams.Create && op.Origin.Source == "" { // a fork's claim has had the trail
		send = g.traced
	}
	results, err := send(ctx, op.AppendTo(nil), 1)
	if err != nil {
		return streams.Result{}, err
	}
	return results[0], nil
}

// write has a request carry a command with a new ID. If the group refuses that for its date, the next will be right.
func (g *group) write(ctx context.Context, body []byte, r mail.Request) (state.Outcome, error) {
	r.Verb, r.Command = mail.Write, state.Command{
		Scope: streams.Scope, ID: state.RandomID(chance.Source{}), Expires: g.skew.Expiry(time.Now().UnixMilli(), idLasts), Body: body,
	}
	o, err := g.call(ctx, r)
	g.skew.Heed(time.Now().UnixMilli(), o)
	return o, err
}

// checkDate risks only a greeting on a clock that is new, or has been set. A command that is refused
// for its date cannot be sent again, since an earlier copy of it may have taken effect.
func (g *group) checkDate(ctx context.Context) error {
	trusted := func() bool {
		now, dated := time.Now(), g.dated.Load()
		return dated != nil && (now.Round(0).Sub(dated.Round(0))-now.Sub(*dated)).Abs() < mostDrift
	}
	if trusted() {
		return nil
	}
	if err := g.dating.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.dating.Release(1)
	if began := time.Now(); !trusted() {
		if o, err := g.write(ctx, greeting, mail.Request{}); o.Status == 0 {
			return err
		}
		g.dated.Store(&began)
	}
	return nil
}

// command has the group apply a command of so many ops, at most once.
func (g *group) command(ctx context.Context, body []byte, ops int) ([]streams.Result, error) {
	if err := g.checkDate(ctx); err != nil {
		return nil, err
	}
	o, err := g.write(ctx, body, mail.Request{})
	if err != nil {
		return nil, err
	}
	results, err := streams.DecodeResults(o.Answer)
	if err != nil || len(results) != ops {
		return nil, broken(g.name, errors.Join(err, errors.New("not one result for each op")))
	}
	return results, nil
}

// ask returns the answer to a query, and the index of the last command that it reflects.
func (g *group) ask(ctx context.Context, q streams.Query) (streams.Answer, uint64, error) {
	defer g.reads.Add(-1)
	if g.reads.Add(1) > maxReads {
		return streams.Answer{}, 0, errOverloaded
	}
	o, err := g.call(ctx, mail.Request{Verb: mail.Read, Command: state.Command{Scope: streams.Scope, Body: q.Encode()}})
	if err != nil {
		return streams.Answer{}, 0, err
	}
	a, err := streams.DecodeAnswer(o.Answer)
	if err != nil || a.Rest.Group >= streams.Groups {
		return streams.Answer{}, 0, broken(g.name, err)
	}
	return a, o.Index, nil
}

// call repeats a request while the group is busy, since the protocol's stock producer gives up at a 429. No wait would make room on its disks.
func (g *group) call(ctx context.Context, r mail.Request) (state.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return state.Outcome{}, err
	}
	o, err := g.server.cluster.Do(ctx, g.name, r)
	for wait := 20 * time.Millisecond; errors.Is(err, groupclient.ErrBusy) && !errors.Is(err, groupclient.ErrNoRoom); wait = min(2*wait, time.Second) {
		if !clock.Sleep(ctx, wait/2+rand.N(wait/2)) {
			break
		}
		o, err = g.server.cluster.Do(ctx, g.name, r)
	}
	if err != nil {
		return o, err
	}
	switch o.Status {
	case state.Decided:
		return o, nil
	case state.Expired:
		return o, errUnavailable
	case state.Failed:
		return o, problem(errInternal.Status, errInternal.Code, string(o.Answer)+retryAdvice)
	}
	return o, broken(g.name, errors.New("the outcome has an unexpected status"))
}
