package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/wire"
)

// A Server answers store calls.
type Server struct {
	store    starter
	multi    store.MultiStore // nil if the store is none
	walker   store.Walker     // nil if the store is none
	lister   store.Lister     // likewise
	disk     *diskstore.Store // likewise
	database *pinned          // likewise
	bucket   *bucket.Store    // likewise
	security auth.Security
	identity wire.Hello // what a caller must name
	machine  string     // see Config.Host
	limits   listener.Limits
	delays   *delays
	budget   budget
	meter    meter
	auditor  *auditor
	lease    *Lease // nil if there are no witnesses
}

// NewServer returns a server of st. It uses cfg's Cluster, Instance, Number, Host,
// Security, and the fields about delays.
func NewServer(st store.Store, cfg Config) *Server {
	s := &Server{store: blocking{st}, security: cfg.Security, machine: cfg.Host, delays: newDelays(cfg)}
	s.identity = wire.Hello{Cluster: cfg.Cluster, Instance: cfg.Instance, Shard: cfg.Number}
	s.multi, _ = st.(store.MultiStore)
	s.walker, _ = st.(store.Walker)
	s.lister, _ = st.(store.Lister)
	s.disk, _ = st.(*diskstore.Store)
	s.database, _ = st.(*pinned)
	if s.bucket, _ = st.(*bucket.Store); s.bucket != nil {
		s.bucket.Delay(s.delays.own)
		s.delays.inStore = true
	}
	s.auditor = &auditor{store: st, begin: cfg.Audit, flawed: map[string]*finding{}}
	s.limits = listener.Data()
	s.budget.limit = int64(s.limits.Bytes)
	if st, ok := st.(starter); ok {
		s.store = st
	}
	return s
}

// Serve accepts connections until ctx is done, and then closes them and l.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	defer l.Close()
	pair, err := socketPair()
	if err != nil {
		return err
	}
	door := &door{bell: pair, arrivals: make(chan arrival, 256)}
	defer door.close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { <-ctx.Done(); l.Close(); door.ring() })
	running.Go(func() {
		pool := listener.NewPool(s.limits)
		for {
			c, ticket, err := pool.Accept(l)
			if err != nil {
				cancel()
				return
			}
			running.Go(func() {
				lan.Tune(c)
				guest, err := s.greet(ctx, c)
				ticket.Leave() // the loop counts the connections that it is given
				if err == nil {
					err = door.enter(ctx, c, guest)
				}
				if err != nil {
					c.Close()
				}
			})
		}
	})
	start := time.Now()
	return newLoop(s, func() time.Duration { return time.Since(start) }).run(ctx, door)
}

// greet reads a connection's hello, and not a byte more. It reports whether the caller is only a guest.
func (s *Server) greet(ctx context.Context, c net.Conn) (guest bool, _ error) {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	c.SetDeadline(time.Now().Add(s.security.Patience(patience)))
	hello, err := readHello(c)
	if err == nil && hello.Challenge != "" {
		c.Write((&wire.Answer{Proof: s.security.Prove(hello.Challenge, strconv.Itoa(s.identity.Shard))}).Append(nil))
		hello, err = readHello(c)
	}
	if err == nil {
		err = s.admitHello(hello)
	}
	if err == nil && s.meter.connections.Load() >= int64(s.limits.Trusted) {
		err = errBusy
	}
	if err != nil {
		c.Write((&wire.Answer{Err: err}).Append(nil))
		// Closing with calls unread would reset the connection, and could lose the
		// reason.
		io.CopyN(io.Discard, c, wire.MaxCall)
		return false, err
	}
	return !s.security.Admits(hello.Token), c.SetDeadline(time.Time{})
}

func readHello(c net.Conn) (wire.Hello, error) {
	body, err := wire.ReadBody(c, wire.MaxHello)
	if err != nil {
		return wire.Hello{}, err
	}
	return wire.ParseHello(body)
}

// admitHello returns an error unless a hello has the token, or a guest's, and is meant for this shard.
func (s *Server) admitHello(hello wire.Hello) error {
	switch own := s.identity; {
	case !s.security.Admits(hello.Token) && !s.security.Guest().Admits(hello.Token):
		return errors.New("wrong token")
	case hello.Cluster != own.Cluster:
		return fmt.Errorf("this shard belongs to cluster %s", own.Cluster)
	case hello.Shard != own.Shard:
		return fmt.Errorf("this is shard %d", own.Shard)
	//guard:stored-lineage-keeps-originals-client-out false
	case !group.SameLineage(group.LineageOf(hello.Instance), group.LineageOf(own.Instance)): // a client would take it for a restart
		return errors.New("this shard belongs to another instance of the cluster, and a restore has parted the two")
	case hello.Instance != own.Instance:
		return &wire.OtherInstanceError{Running: own.Instance}
	}
	return nil
}

// A door passes greeted connections to the loop.
type door struct {
	bell
	arrivals chan arrival
}

type arrival struct {
	fd    int
	guest bool
}

func (d *door) enter(ctx context.Context, c net.Conn, guest bool) error {
	fd, err := detach(ctx, c)
	if err != nil {
		return err
	}
	select {
	case d.arrivals <- arrival{fd, guest}:
		d.ring()
		return nil
	case <-ctx.Done():
		return errors.Join(ctx.Err(), unix.Close(fd))
	}
}

func (d *door) close() {
	for len(d.arrivals) > 0 {
		unix.Close((<-d.arrivals).fd)
	}
	d.bell.close()
}

// A starter is a store that needs no goroutine to wait in.
type starter interface {
	StartClaim(store.Bid, func(store.Claim, error))
	StartWrite(store.Claim, store.Batch, func(error))
	StartRead(store.Query, func(store.Page, error))
	// Together lets the calls that start starts share an fsync.
	Together(start func())
}

// blocking makes a starter of any store.
type blocking struct{ store.Store }

// start gives a call until well after its caller has stopped waiting. A claim needs that: it is two calls
// of a database, and its bidder hears of it at a repeat.
func (blocking) start(call func(context.Context)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*(store.Timeout+store.Grace))
		defer cancel()
		call(ctx)
	}()
}

func (blocking) Together(start func()) { start() }

func (s blocking) StartClaim(b store.Bid, done func(store.Claim, error)) {
	s.start(func(ctx context.Context) { done(s.Claim(ctx, b)) })
}

func (s blocking) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	s.start(func(ctx context.Context) { done(s.Write(ctx, c, b)) })
}

func (s blocking) StartRead(q store.Query, done func(store.Page, error)) {
	s.start(func(ctx context.Context) { done(s.Read(ctx, q)) })
}

var errBusy = errors.New("shard is overloaded")

// A budget bounds the bytes that calls and unsent answers hold. What does not
// fit is refused with errBusy, and callers try again.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take reserves n bytes if they fit. Large transfers leave a quarter of the
// budget alone, so that a flood of tables cannot shut out votes and appends.
func (b *budget) take(n int) bool {
	limit := b.limit
	if n > 64<<10 {
		limit -= limit / 4
	}
	if b.used.Add(int64(n)) > limit {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) force(n int) { b.used.Add(int64(n)) }
func (b *budget) give(n int)  { b.used.Add(-int64(n)) }
