package remote

import (
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/postgres"
	"github.com/ferrybook/mayfly/store/wire"
)

// A claimant is a process that has a claim.
type claimant struct {
	first
	t      *testing.T
	claim  store.Claim
	halted atomic.Bool
}

func newClaimant(t *testing.T) *claimant {
	addr, _ := serve(t, memstore.New(), shard.Config{})
	p := dialAs(t, Config{Shards: []string{addr}})
	var err error
	if p.claim, err = p.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1, Token: 1}); err != nil {
		t.Fatal(err)
	}
	return p
}

func dialAs(t *testing.T, cfg Config) *claimant {
	p := &claimant{first: dial(t, cfg), t: t}
	p.halt = func() { p.halted.Store(true) }
	return p
}

// image returns the process as it will be if it is resumed from an image that is taken now.
func (p *claimant) image() *claimant {
	s, clone := p.conns[0].session, dialAs(p.t, p.cfg)
	s.mu.Lock()
	defer s.mu.Unlock()
	clone.claim, clone.conns[0] = p.claim, &conn{failed: true, session: &session{id: s.id, marks: slices.Clone(s.marks), first: s.first}}
	return clone
}

func (p *claimant) put(value string) error {
	return p.Write(p.t.Context(), p.claim, store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte(value)}}})
}

func (p *claimant) mustPut(value string) {
	p.t.Helper()
	if err := p.put(value); err != nil || p.halted.Load() {
		p.t.Fatalf("a process that has forgotten nothing cannot write: %v", err)
	}
}

func (p *claimant) mustHalt() {
	p.t.Helper()
	for range 3 {
		if p.put("other bytes") == nil {
			p.t.Fatal("a process has overwritten what it does not remember writing")
		}
	}
	if !p.halted.Load() {
		p.t.Error("it goes on")
	}
}

func TestAResumedProcessWritesNothing(t *testing.T) {
	p := newClaimant(t)
	resumed := p.image()
	p.mustPut("a sale")
	p.Close()
	resumed.mustHalt()
}

// Bug K181. A shard has its sessions only in memory, so no claim may outlast it.
func TestAResumedProcessWritesNothingAfterItsShardHasRestarted(t *testing.T) {
	url := pgtest.New(t).URL
	addr, stop := serve(t, golden.Must(postgres.Open(t.Context(), url, "shard")), shard.Config{})
	p := dialAs(t, Config{Shards: []string{addr}})
	persist := func(call func() error) (err error) { // a busy database may be late
		for range 20 {
			if err = call(); err == nil {
				break
			}
		}
		return err
	}
	golden.Must(0, persist(func() (err error) {
		p.claim, err = p.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1, Token: 1})
		return err
	}))
	early, late := p.image(), p.image()
	golden.Must(0, persist(func() error { return p.put("a sale") }))
	p.Close()
	if persist(func() error { return early.put("other bytes") }) == nil {
		t.Fatal("a resumed process writes even with no restart")
	}

	stop()
	next := golden.Must(postgres.Open(t.Context(), url, "shard"))
	golden.Must(0, persist(func() error { _, err := next.Read(t.Context(), store.Counter("p")); return err })) // so it knows the server's boot
	serve(t, next, shard.Config{Listen: addr})
	err := persist(func() error { return late.put("other bytes") })
	if err == nil {
		err = errors.New("it has overwritten the sale")
	} else if late.halted.Load() || errors.Is(err, store.ErrRestarted) {
		err = nil
	}
	if err != nil {
		t.Error(err)
	}
}

func TestOnlyOneOfTwoClonesWrites(t *testing.T) {
	p := newClaimant(t)
	clone := p.image()
	clone.mustPut("a sale")
	p.mustHalt()
	clone.mustPut("another")
}

func TestASessionOutlastsConnectionsThatEndAmidCalls(t *testing.T) {
	p := newClaimant(t)
	for i := range 20 {
		ended := make(chan error, i)
		for range i {
			p.Client.Write(0, p.claim, store.Batch{}, func(err error) { ended <- err })
		}
		for range i / 3 {
			<-ended
		}
		p.conns[0].fail(errSilent)
		for p.put("a sale") != nil && !p.halted.Load() { // the calls of the last connection may overtake this one
		}
	}
	p.mustPut("the last")
	if kept := len(p.image().conns[0].session.marks); kept != 1 {
		t.Errorf("the marks of %d calls are kept, and all have been answered", kept)
	}
}

// The kernel goes on sending for a connection that its process has given up.
func TestASessionsFirstCallsMayComeLast(t *testing.T) {
	p := newClaimant(t)
	p.mustPut("a sale")
	late, err := net.Dial("tcp", p.cfg.Shards[0])
	if err != nil {
		t.Fatal(err)
	}
	defer late.Close()
	opening := wire.Call{Number: resumeNumber, Op: wire.Resume, Session: p.conns[0].session.id, Opens: true}
	bid := wire.Call{Number: 1, Op: wire.Claim, Bid: store.Bid{Partition: "p", Incarnation: 1, Token: 1}}
	late.Write(bid.Append(opening.Append(wire.Hello{}.Append(nil))))
	for range 2 { // until both are answered, or the shard hangs up
		wire.ReadBody(late, wire.MaxAnswer)
	}
	p.mustPut("another")
}

// Bug CA2. It is the shard that has gone back, so it names a call which the process has long seen arrive.
func TestAProcessOutlivesAShardThatIsResumed(t *testing.T) {
	p := newClaimant(t)
	s := p.image().conns[0].session
	early := s.marks[len(s.marks)-1]
	p.mustPut("a sale")
	p.mustPut("another")
	next := &conn{client: p.Client, session: p.image().conns[0].session, opening: []byte("hello"), wake: make(chan struct{}, 1)}
	if next.resumed(early) == nil {
		t.Fatal("it goes on under its claims")
	}
	var ended error
	if p.halted.Load() {
		ended = errors.New("the process panics")
	}
	knownissue.Expect(t, "CA2", "panics", ended)
}
