// Package remote reaches a cluster's shards over TCP.
//
// A client keeps at most one connection to each shard, made on first use and
// dropped when idle. Any number of calls share it, and those made together
// share a system call. An idle client has no timer running and never wakes.
package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// Config says how to reach the shards.
type Config struct {
	Shards   []string      `json:"shards"` // host:port, by shard number; empty for one that is gone
	Security auth.Security `json:"security"`
	// A shard answers only a caller that knows its cluster, its instance and its
	// number.
	Cluster  string `json:"cluster"`
	Instance string `json:"instance"`
	// Bandwidth caps the MB/s that the client moves, to and from all shards
	// together. Zero means no cap.
	Bandwidth float64 `json:"bandwidth,omitempty"`
}

var (
	errClosed    = errors.New("client closed")
	errSilent    = fmt.Errorf("no answer in %v", store.Timeout)
	errParts     = errors.New("the answer does not have the call's parts")
	errForgotten = errors.New("the session has had calls that this process has forgotten")
	errIdle      = errors.New("idle")
)

// redial is the least time between two attempts to connect to one shard. It doubles while
// they fail, up to lastRedial, which is so the longest that a call to a dead shard takes to fail.
const (
	redial     = 25 * time.Millisecond
	lastRedial = 8 * redial
)

// A Client is a [store.Shards], a [store.MultiShards], a [store.Clocks] and a [store.Rooms]. It is safe for concurrent use. Callbacks run on
// its own goroutines, and must not block.
type Client struct {
	cfg      Config
	dial     func(ctx context.Context, addr string, protocols ...string) (net.Conn, error)
	throttle *throttle                          // nil without a cap
	shards   atomic.Pointer[[]string]           // in place of cfg.Shards
	frames   atomic.Uint64                      // numbers them
	rooms    atomic.Pointer[map[int]store.Room] // nil while every shard has always had ample
	halt     func()                             // tests have another

	mu     sync.Mutex
	conns  map[int]*conn // the latest to each shard, live or not
	closed bool
}

// Dial returns a client. It connects to nothing yet.
func Dial(cfg Config) (*Client, error) {
	if len(cfg.Shards) == 0 {
		return nil, errors.New("remote: no shards")
	}
	if cfg.Bandwidth < 0 {
		return nil, fmt.Errorf("remote: bandwidth of %v MB/s", cfg.Bandwidth)
	}
	if _, err := cfg.Security.ClientTLS(); err != nil {
		return nil, err
	}
	cfg.Security.Own = true // no shard is anyone else's
	dial := func(ctx context.Context, addr string, _ ...string) (net.Conn, error) {
		return cfg.Security.DialWith(ctx, lan.Dialer(store.Timeout), addr)
	}
	c := &Client{cfg: cfg, dial: dial, halt: halt, throttle: newThrottle(cfg.Bandwidth * 1e6), conns: map[int]*conn{}}
	c.SetShards(cfg.Shards)
	return c, nil
}

// SetShards replaces Config.Shards. It ends no call.
func (c *Client) SetShards(addresses []string) { c.shards.Store(&addresses) }

// Count returns how many shards there are, or have been.
func (c *Client) Count() int { return len(*c.shards.Load()) }

// Room implements [store.Rooms].
func (c *Client) Room(shard int) store.Room {
	if rooms := c.rooms.Load(); rooms != nil {
		return (*rooms)[shard]
	}
	return store.Ample
}

func (c *Client) setRoom(shard int, room store.Room) {
	c.mu.Lock()
	defer c.mu.Unlock()
	rooms := map[int]store.Room{}
	if last := c.rooms.Load(); last != nil {
		maps.Copy(rooms, *last)
	}
	rooms[shard] = room
	c.rooms.Store(&rooms)
}

// IsHolding implements [store.Holding].
func (c *Client) IsHolding(shard int) bool {
	c.mu.Lock()
	conn := c.conns[shard]
	c.mu.Unlock()
	if conn == nil {
		return false
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return time.Since(conn.held) < 2*store.Timeout
}

// Close ends every call with an unknown outcome.
func (c *Client) Close() error {
	c.mu.Lock()
	conns := c.conns
	c.conns, c.closed = nil, true
	c.mu.Unlock()
	for _, conn := range conns {
		conn.fail(errClosed)
	}
	c.throttle.lift()
	return nil
}

func (c *Client) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	c.start(shard, wire.Call{Op: wire.Claim, Bid: b}, b.Check(), callback{page: func(p store.Page, err error) {
		if err != nil {
			done(store.Claim{}, err)
			return
		}
		done(store.Claim{Partition: b.Partition, Boot: p.Boot, Incarnation: b.Incarnation}, nil)
	}})
}

func (c *Client) Write(shard int, claim store.Claim, b store.Batch, done func(error)) {
	c.start(shard, wire.Call{Op: wire.Write, Claim: claim, Batch: b}, claim.Check(b), callback{bare: done})
}

func (c *Client) Read(shard int, q store.Query, done func(store.Page, error)) {
	c.start(shard, wire.Call{Op: wire.Read, Query: q}, q.Check(), callback{page: done})
}

func (c *Client) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	call, size := wire.Call{Op: wire.WriteFrames, Frames: make([]wire.WriteFrame, len(frames))}, 0
	var invalid error
	for i, f := range frames {
		if f.Sent == nil {
			if invalid = store.CheckWrites(f.Writes); invalid != nil {
				break
			}
			encoded := wire.EncodeFrame(f.Encoded, c.frames.Add(1), f.Writes)
			f.Sent, f.Encoded = encoded, encoded.Body
		}
		call.Frames[i] = f.Sent.(wire.WriteFrame)
		size += len(call.Frames[i].Body)
	}
	if len(frames) == 0 || len(frames) > store.MaxFrames || size > wire.MaxCall-wire.MaxHello*2 {
		invalid = fmt.Errorf("%w: %d bytes in %d frames", store.ErrInvalid, size, len(frames))
	}
	c.start(shard, call, invalid, callback{frames: frames, verdicts: done})
}

func (c *Client) MultiRead(shard int, queries []store.Query, done func([]store.Result)) {
	call := wire.Call{Op: wire.MultiRead, Queries: queries}
	c.start(shard, call, store.CheckQueries(queries), callback{count: len(queries), parts: done})
}

func (c *Client) Time(shard int, done func(store.Time, error)) {
	c.start(shard, wire.Call{Op: wire.Time}, nil, callback{time: done})
}

// A callback is a caller's done, in one of its five shapes.
type callback struct {
	time  func(store.Time, error)
	bare  func(error)
	page  func(store.Page, error)
	parts func([]store.Result)
	count int // of the parts

	verdicts func([]store.Verdicts)
	frames   []*store.Frame
}

func (cb callback) run(a wire.Answer) {
	switch {
	case cb.bare != nil:
		cb.bare(a.Err)
	case cb.time != nil:
		cb.time(a.Time, a.Err)
	case cb.page != nil:
		cb.page(a.Page, a.Err)
	case cb.verdicts != nil && a.Err == nil && slices.EqualFunc(a.Verdicts, cb.frames, judges):
		cb.verdicts(a.Verdicts)
	case cb.verdicts != nil:
		cb.verdicts(store.FailAll(cb.frames, cmp.Or(a.Err, errParts)))
	case a.Err == nil && len(a.Parts) == cb.count:
		cb.parts(a.Parts)
	default:
		cb.parts(slices.Repeat([]store.Result{{Err: cmp.Or(a.Err, errParts)}}, cb.count))
	}
}

func judges(v store.Verdicts, f *store.Frame) bool { return len(v) == 0 || len(v) == len(f.Writes) }

func (cb callback) fail(err error) { cb.run(wire.Answer{Err: err}) }

// framing is what the cap charges for a call beyond its keys and values.
const framing = 64

// sizeOf returns what the cap charges for a call. Each part of a multi-call pays for its
// partition's name and its claim or bounds.
func sizeOf(call *wire.Call) int {
	size := framing + call.Batch.Size() + framing/2*len(call.Queries)
	for _, f := range call.Frames {
		size += len(f.Body)
	}
	return size
}

func (c *Client) start(shard int, call wire.Call, invalid error, done callback) {
	if invalid != nil {
		go done.fail(invalid)
		return
	}
	if size := sizeOf(&call); c.throttle.pass(size) {
		c.send(shard, &call, done)
	} else {
		held := call // so that only a call that waits is moved to the heap
		c.throttle.hold(size, func() { c.send(shard, &held, done) })
	}
}

func (c *Client) send(shard int, call *wire.Call, done callback) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch conn, shards := c.conns[shard], *c.shards.Load(); {
	case c.closed:
		go done.fail(errClosed)
	case shard < 0 || shard >= len(shards):
		go done.fail(fmt.Errorf("no shard %d among %d", shard, len(shards)))
	case shards[shard] == "":
		go done.fail(store.ErrGone)
	//guard:bid-for-one-boot-reaches-no-other false
	case call.Bid.Boot != 0:
		// A shard hangs up when its boot ends, so a connection reaches only the one that it has shown.
		if conn == nil || store.Boot(conn.boot.Load()) != call.Bid.Boot || !conn.send(call, done) {
			go done.fail(store.ErrRestarted)
		}
	case conn == nil || !conn.send(call, done):
		dialAt, pause := time.Now(), redial
		if conn != nil && !conn.everAnswered() {
			pause = min(2*conn.pause, lastRedial)
		}
		if conn != nil && dialAt.Sub(conn.dialAt) < conn.pause {
			dialAt = conn.dialAt.Add(conn.pause)
		}
		var s *session
		if conn != nil {
			s = conn.session // which only send sets
		}
		conn = newConn(c, shard, shards[shard], dialAt, s)
		conn.pause = pause
		c.conns[shard] = conn
		conn.send(call, done)
		go conn.run()
	}
}
