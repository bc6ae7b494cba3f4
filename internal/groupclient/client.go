package groupclient

import (
	"context"
	"runtime"
	"sync"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A Client is a Core for goroutines. It is safe for concurrent use.
type Client struct {
	runner      *loop.Runner
	groupClient *Core
	life        context.Context

	// Calls reach the loop in a list that is used again. A closure for each would be 400 bytes of cold memory.
	mu                sync.Mutex
	dispatched, taken []dispatched
	letters, opened   [][]byte
	take              func() // takeAll, bound once
}

type dispatched struct {
	to      group.Group
	request mail.Request
	done    func(state.Outcome, error)
}

// NewClient starts a group client that runs until ctx is done.
func NewClient(ctx context.Context, post mailbox.Post) *Client {
	return NewClientOn(ctx, "", post)
}

// NewClientOn is NewClient on one of the cluster's machines.
func NewClientOn(ctx context.Context, machine string, post mailbox.Post) *Client {
	return newClient(ctx, machine, "", post)
}

// NewGuest is NewClient for a library client.
func NewGuest(ctx context.Context, post mailbox.Post) *Client {
	return newClient(ctx, "", mail.GuestPrefix, post)
}

func newClient(ctx context.Context, machine, prefix string, post mailbox.Post) *Client {
	runner := loop.NewRunner(loop.BusyPeriod)
	c := &Client{runner: runner, groupClient: New(runner.Loop, post), life: ctx}
	c.take, c.groupClient.name = c.takeAll, prefix+c.groupClient.name
	c.groupClient.Wakes, c.groupClient.Echoes = true, true
	c.groupClient.SetHost(mail.HostOf(machine))
	c.groupClient.Crowded = func() {
		// A crowded worker's reads share letters and confirmations without waiting for each other.
		c.groupClient.Linger = 0
	}
	stop := post.Listen(c.groupClient.Address(), func(letter []byte) {
		c.mu.Lock()
		c.letters = append(c.letters, letter)
		c.mu.Unlock()
		runner.Post(c.take)
	})
	go func() {
		defer stop()
		runner.Run(ctx)
	}()
	return c
}

// Waiting is Core.Waiting.
func (c *Client) Waiting() int { return c.groupClient.Waiting() }

// Post runs f in a coming turn. It does not wait.
func (c *Client) Post(f func()) { c.runner.Post(f) }

// Defer runs f at the end of this turn. It is for the done of a Dispatch.
func (c *Client) Defer(f func()) { c.runner.Loop.Defer(f) }

// Timing is Core.Timing, for the done of a Dispatch.
func (c *Client) Timing() Timing { return c.groupClient.Timing() }

type timingKey struct{}

// WithTiming has a Do with the context fill in t.
func WithTiming(ctx context.Context, t *Timing) context.Context {
	return context.WithValue(ctx, timingKey{}, t)
}

// Forget is Core.Forget. It does not wait.
func (c *Client) Forget(g group.ID) { c.runner.Post(func() { c.groupClient.Forget(g) }) }

// Abandon is Core.Abandon. It does not wait.
func (c *Client) Abandon() { c.runner.Post(c.groupClient.Abandon) }

// Move is Core.Move. It does not wait.
func (c *Client) Move(g group.Group) { c.runner.Post(func() { c.groupClient.Move(g) }) }

// Dispatch is Core.Do. done runs on the group client's loop, so it must not wait.
// It may never run, if the client stops.
func (c *Client) Dispatch(g group.Group, r mail.Request, done func(state.Outcome, error)) {
	c.mu.Lock()
	c.dispatched = append(c.dispatched, dispatched{g, r, done})
	c.mu.Unlock()
	c.runner.Post(c.take) // for each, since the runner goes by how many events it has
}

// takeAll sends the calls that have been dispatched before it opens the mail. Answering is most of a gateway's turn.
func (c *Client) takeAll() {
	c.mu.Lock()
	c.opened, c.letters = c.letters, c.opened[:0]
	c.taken, c.dispatched = c.dispatched, c.taken[:0]
	c.mu.Unlock()
	if len(c.taken)+len(c.opened) == 0 {
		return
	}
	for i := range c.taken {
		if i%preloaded == 0 {
			c.groupClient.preloadCalls(c.taken[i:min(i+preloaded, len(c.taken))])
		}
		d := &c.taken[i]
		if l := c.runner.Loop; d.request.Wait > 0 {
			d.request.Wait += l.Worked() - l.Now() // it counts from the turn's start, and the call may have come since
		}
		c.groupClient.Do(d.to, d.request, d.done)
	}
	if len(c.taken) > 0 && len(c.opened) > 0 {
		c.runner.Loop.RunDeferred()
		runtime.Gosched() // to those who write the letters
	}
	c.groupClient.deliver(c.opened...)
	clear(c.taken)
	clear(c.opened)
}

// Do is Core.Do, and waits. Giving up through ctx does not take r back, but it is not repeated after that.
func (c *Client) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	type result struct {
		state.Outcome
		err    error
		timing Timing
	}
	done := make(chan result, 1)
	var t ticket // only on the loop
	c.runner.Post(func() {
		t = c.groupClient.do(g, r, func(o state.Outcome, err error) { done <- result{o, err, c.Timing()} })
	})
	select {
	case res := <-done:
		if wanted, ok := ctx.Value(timingKey{}).(*Timing); ok {
			*wanted = res.timing
		}
		return res.Outcome, res.err
	case <-ctx.Done():
		c.runner.Post(func() { c.groupClient.giveUp(t) })
		return state.Outcome{}, ctx.Err()
	case <-c.life.Done():
		return state.Outcome{}, c.life.Err()
	}
}
