// Package node runs one node of a group, with no clock, goroutine or socket of
// its own.
//
// A node claims its partition, reads its record, rejoins if the record is
// suspect, and then is a member of its group. A member watches its leader
// (watch.go) and copies its snapshots (follow.go), or leads (reign.go, read.go)
// until it hands over (handover.go). Only a leader, or one about to be, applies
// entries: a follower holds a short log and never loads the state.
package node

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/mail"
	"github.com/ferrybook/mayfly/internal/record"
	"github.com/ferrybook/mayfly/internal/rejoin"
	"github.com/ferrybook/mayfly/internal/snapshot"
	"github.com/ferrybook/mayfly/internal/state"
	"github.com/ferrybook/mayfly/internal/wal"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// TickEvery is how often a node's owner calls Tick. Everything periodic hangs
// off that one call, so an idle worker wakes once for all of it.
const TickEvery = time.Second

// maxAskers bounds the couriers that wait to hear of a leader. The rest find out
// by asking again.
const maxAskers = 256

// Config is what a Node needs.
type Config struct {
	Group       group.Group
	Self        group.Node
	Incarnation store.Incarnation // to bid for
	Deadline    time.Duration     // when the worker is killed, on Loop's clock
	Machine     state.Machine
	Retention   time.Duration
	Scale       int // see snapshot.Config

	Loop   *loop.Loop
	Shards store.Shards
	Outbox *mail.Outbox
	Cache  *snapshot.Cache
	Log    *slog.Logger
	Trace  Trace // may be nil

	Changed func() // told that Report has news
	Stopped func() // told once, when the node has been fenced or has handed over
}

// A Node is one worker's hold on one of a group's identities.
type Node struct {
	cfg    Config
	peers  [group.MaxNodes + 1]peer
	clock  clock
	askers []string // couriers to tell when a leader is known
	report mail.NodeReport

	// All below belongs to one claim. Closing life ends it.
	life   *loop.Loop
	access *record.Access // nil until claimed
	log    *wal.Log       // nil until read
	stint  *record.Access // for all that rests on the record; closed if that is abandoned
	shelf  *snapshot.Shelf
	member *member // nil until trusted
	wrote  uint64  // Meter.Writes at the last tick

	stopped bool
}

// A peer is what the node has heard from another of its group.
type peer struct {
	address     mailbox.Address
	incarnation store.Incarnation
	heard       time.Duration // when; 0 if never, or if it is known to be gone
	sent        time.Duration // its last Sent, to echo
	deadline    time.Duration
	gone        bool // a keeper has said so, and it has not been heard since
}

// New returns a node that only notes who asks for it until Start.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, life: cfg.Loop.Child()}
	n.cfg.Log = cfg.Log.With("route", cfg.Group.Name, "node", cfg.Self)
	n.report.Group = cfg.Group.Number
	n.clock = clock{loop: cfg.Loop, group: cfg.Group, self: cfg.Self, origin: time.Duration(1+cfg.Loop.Rand().IntN(1<<26)) * time.Millisecond}
	for _, p := range cfg.Group.Nodes() {
		n.peers[p].address = cfg.Group.Slot(p).Address()
	}
	return n
}

// Start claims the node, which fences every earlier worker of it.
func (n *Node) Start() { n.claim(n.cfg.Incarnation) }

// claim forgets everything and bids. Reading only after the claim is what makes
// the record whole: an earlier worker's write has either landed by then, and is
// read, or never will.
func (n *Node) claim(incarnation store.Incarnation) {
	n.drop()
	life := n.cfg.Loop.Child()
	n.life = life
	bid := store.Bid{Partition: n.cfg.Group.Partition(n.cfg.Self), Incarnation: incarnation, Token: life.Rand().Uint64()}
	var try func()
	try = func() {
		n.cfg.Shards.Claim(n.cfg.Group.Shard(n.cfg.Self), bid, func(c store.Claim, err error) {
			switch {
			case life.Closed():
			case errors.Is(err, store.ErrFenced):
				n.cfg.Log.Info("lost the claim to another worker", "incarnation", incarnation)
				n.reached("claim lost")
				n.stop()
			case err != nil:
				life.After(life.Jitter(record.Backoff), try)
			default:
				n.claimed(c)
			}
		})
	}
	try()
	n.cfg.Changed()
}

func (n *Node) claimed(c store.Claim) {
	n.access = &record.Access{
		Loop: n.life, Shards: n.cfg.Shards, Log: n.cfg.Log.With("incarnation", c.Incarnation),
		Group: n.cfg.Group, Self: n.cfg.Self, Claim: c, Fenced: n.fenced, Meter: &n.report.Meter,
	}
	n.report.Incarnation = c.Incarnation
	n.cfg.Changed()
	n.load(false)
}

func (n *Node) load(again bool) {
	a := n.access
	wal.Load(a, a.Self, func(r wal.Record, err error) {
		switch damaged := errors.Is(err, codec.ErrDamaged); {
		case errors.Is(err, codec.ErrVersion):
			a.Log.Error("cannot read the record", "error", err)
			n.life.After(TickEvery, func() { n.load(false) })
		case err != nil && !damaged:
			n.life.After(n.life.Jitter(record.Backoff), func() { n.load(false) })
		case r.Boot != a.Claim.Boot:
			n.fenced(store.ErrRestarted)
		case r.Incarnation != a.Claim.Incarnation:
			n.fenced(store.ErrFenced)
		case damaged && !again:
			n.load(true) // the damage may have happened on the way
		case damaged && a.Group.Size() == 1:
			a.Log.Error("the record is damaged and has no peer: restore from a backup", "error", err)
			n.life.After(TickEvery, func() { n.load(false) })
		default:
			if damaged {
				r.Root, r.Entries = snapshot.Root{}, nil
			}
			n.log = wal.Open(a, r, n.stored)
			if damaged {
				n.abandon(err)
				return
			}
			n.resume()
		}
	})
}

// abandon gives up a record that cannot be used, and has it rebuilt from peers.
func (n *Node) abandon(cause error) {
	if n.cfg.Group.Size() == 1 {
		n.access.Log.Error("the snapshot is damaged and has no peer: restore from a backup", "error", cause)
		return
	}
	n.access.Log.Error("the record is damaged: rebuilding it from peers", "error", cause)
	n.reached("record abandoned")
	n.leave()
	n.log.Abandon()
}

// resume goes on from a record that is all in the store.
func (n *Node) resume() {
	head := n.log.Head()
	n.stint = n.access.Job()
	n.shelf = snapshot.NewShelf(snapshot.Config{
		Record: n.stint, Cache: n.cfg.Cache, Scale: n.cfg.Scale, Lost: n.abandon, Reclaim: n.reclaim,
		Lacking: func(to group.Node, id snapshot.TableID) {
			n.send(to, mail.Peer{Signal: mail.SignalLacking, Table: id})
		},
	}, head.Root)
	if head.Joined == head.Epoch(n.access.Claim.Boot) {
		n.join()
		return
	}
	n.reached("rejoin")
	rejoin.Start(rejoin.Config{
		Record: n.stint, Log: n.log, Shelf: n.shelf, Reached: n.reached, Done: n.join,
		Raise: func(to group.Node, term uint64) {
			if to == n.cfg.Self {
				n.raise(term)
			} else {
				n.send(to, mail.Peer{Signal: mail.SignalRaise, Term: term})
			}
		},
		Damaged: func(to group.Node) {
			if to == n.cfg.Self {
				n.log.Rewrite()
			} else {
				n.signal(to, mail.SignalDamaged)
			}
		},
	})
}

func (n *Node) join() {
	if n.report.BytesToVote == 0 {
		n.report.BytesToVote = n.report.BytesRead
	}
	n.member = newMember(n)
	n.cfg.Changed()
}

func (n *Node) stored() {
	version, head := n.log.Stored()
	switch {
	case n.member != nil:
		n.shelf.Stored(head.Root)
		n.member.replica.Stored()
	case n.abandoning() && version == n.log.Version():
		n.reclaim() // to start from a clean slate, shelf and all
	}
}

// abandoning reports whether the node is only waiting for an Abandon to be stored.
func (n *Node) abandoning() bool { return n.log != nil && n.shelf == nil }

// raise stores a higher term. Even a suspect does that much.
func (n *Node) raise(term uint64) {
	switch {
	case n.member != nil:
		n.member.replica.Raise(term)
	case n.log != nil && term > n.log.Head().Term:
		n.log.SetVote(term, 0)
	}
}

func (n *Node) fenced(err error) {
	if errors.Is(err, store.ErrRestarted) {
		n.access.Log.Info("the shard has restarted: claiming again")
		n.reclaim()
		return
	}
	n.access.Log.Info("fenced by a newer incarnation")
	n.reached("fenced")
	n.stop()
}

// reclaim starts over in the same worker. If the node has a successor by now,
// the bid loses to it.
func (n *Node) reclaim() {
	n.reached("claim in place")
	n.claim(n.access.Claim.Incarnation + 1)
}

// leave ends the node's part in its group, but keeps its claim.
func (n *Node) leave() {
	if n.member != nil {
		n.member.close()
	}
	if n.stint != nil {
		n.stint.Loop.Close()
	}
	n.member, n.stint, n.shelf = nil, nil, nil
	n.cfg.Changed()
}

// drop lets go of the claim and of all that was learned under it.
func (n *Node) drop() {
	n.leave()
	n.life.Close()
	n.access, n.log = nil, nil
}

func (n *Node) stop() {
	if !n.stopped {
		n.stopped = true
		n.drop()
		n.cfg.Stopped()
	}
}

// Tick does the node's periodic work.
func (n *Node) Tick() {
	if n.access == nil {
		return
	}
	// A node with nothing to write would never learn that it is a zombie, or that
	// its shard has restarted.
	if n.wrote == n.report.Writes {
		n.access.TryWrite(store.Batch{}, func(error) {})
	}
	n.wrote = n.report.Writes
	if n.member != nil {
		n.member.tick()
	}
}

// Receive takes a message from another node of the group.
func (n *Node) Receive(m *mail.Peer) {
	if !n.cfg.Group.Has(m.From) || m.From == n.cfg.Self {
		return
	}
	p, now := &n.peers[m.From], n.cfg.Loop.Now()
	reborn := m.Incarnation > p.incarnation
	p.incarnation, p.heard, p.sent, p.deadline = m.Incarnation, now, m.Sent, now+m.Life
	p.gone = false
	n.clock.hear(m)
	switch {
	case m.Signal == mail.SignalRaise:
		n.raise(m.Term)
	case m.Signal == mail.SignalDamaged && n.log != nil:
		n.reached("record rewritten")
		n.log.Rewrite()
	case m.Signal == mail.SignalLacking && n.shelf != nil:
		n.shelf.Check(m.Table)
	case n.member != nil:
		n.member.receive(m, reborn)
	}
}

// Gone takes a keeper's word that another node's worker is dead.
func (n *Node) Gone(other group.Node) {
	if !n.cfg.Group.Has(other) || other == n.cfg.Self {
		return
	}
	n.peers[other].heard, n.peers[other].gone = 0, true
	if n.member != nil {
		n.member.watch.gone(other)
	}
}

// Serve takes a request from a courier.
func (n *Node) Serve(r *mail.Request) {
	if m := n.member; m != nil {
		m.serve(r)
	} else {
		n.remember(r.Courier)
	}
}

// remember notes a courier whose requests go unanswered for want of a leader.
func (n *Node) remember(courier string) {
	if len(n.askers) < maxAskers && !slices.Contains(n.askers, courier) {
		n.askers = append(n.askers, courier)
	}
}

// Relieve stops the node for a successor, after handing on its leadership.
func (n *Node) Relieve() {
	if n.member != nil {
		n.member.retire()
	} else {
		n.stop()
	}
}

// Report describes the node to its keeper.
func (n *Node) Report() mail.NodeReport {
	r := n.report
	r.Role = mail.Recovering
	if n.log != nil {
		r.Term = n.log.Head().Term
	}
	if n.member != nil {
		n.member.describe(&r)
	}
	return r
}

func (n *Node) signal(to group.Node, s mail.Signal) { n.send(to, mail.Peer{Signal: s}) }

func (n *Node) send(to group.Node, m mail.Peer) {
	l, p := n.cfg.Loop, &n.peers[to]
	m.Group, m.From, m.Incarnation = n.cfg.Group.Number, n.cfg.Self, n.report.Incarnation
	m.Wall, m.Sent, m.Echo, m.Life = l.Wall(), l.Now()+n.clock.origin, p.sent, n.cfg.Deadline-l.Now()
	n.cfg.Outbox.Send(p.address, &m)
}

func (n *Node) who() Who {
	who := Who{Group: n.cfg.Group.Number, Node: n.cfg.Self}
	if n.access != nil {
		who.Claim = n.access.Claim
	}
	return who
}

func (n *Node) reached(path string) {
	if n.cfg.Trace != nil {
		n.cfg.Trace.Reached(n.who(), path)
	}
}
