package sim

import (
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A mishap delays one letter or call, and its retry then gets through. The deep bugs
// need more: that one worker goes on missing one kind of news, from some of its peers,
// while everything else moves. This file blocks links in that way.

// traffic is a set of kinds of thing that cross a link.
type traffic uint8

const (
	voteMail   traffic = 1 << iota // pre-votes, votes and their answers
	appendMail                     // appends and heartbeats
	ackMail                        // their answers
	signalMail                     // what is not Raft's, and the keepers' mail
	clientMail
	storeWrites
	storeReads

	raftMail   = voteMail | appendMail | ackMail
	peerMail   = raftMail | signalMail
	storeCalls = storeWrites | storeReads
)

// farEnds is a set of node numbers, each of which stands for that node's workers and
// its record. Gateways and keepers are number 0.
type farEnds uint8

const everyEnd farEnds = math.MaxUint8

func endOf(n group.Node) farEnds { return 1 << n }

// A fate is what a block does with what it stops.
type fate int

const (
	delayed fate = iota // it goes on when the block is lifted
	dropped
	refused // a store call fails at once; mail is dropped
)

// A block stops some of one worker's traffic.
type block struct {
	worker  *process
	out, in traffic // what it sends, and what it is sent. A store's reply comes in
	far     farEnds
	spared  []*process // whose mail passes whatever their node
	fate    fate
	room    int // how many more it will stop
	kept    []func()
}

// A crossing is a letter, a store call or a reply, at one worker's end of a link.
type crossing struct {
	worker  *process
	inbound bool
	far     group.Node
	peer    *process // nil for the store
	traffic func() traffic
}

func (b *block) stops(c crossing) bool {
	kinds := b.out
	if c.inbound {
		kinds = b.in
	}
	return b.worker == c.worker && b.room > 0 && b.far&endOf(c.far) != 0 &&
		!slices.Contains(b.spared, c.peer) && kinds != 0 && kinds&c.traffic() != 0
}

// blockAt returns the block that stops c, or nil.
func (w *world) blockAt(c crossing) *block {
	for _, b := range w.blocks {
		if b.stops(c) {
			return b
		}
	}
	return nil
}

// take stops one thing, which resume would send on.
func (b *block) take(resume func()) {
	b.room--
	if b.fate == delayed {
		b.kept = append(b.kept, resume)
	}
}

// lift removes a block, and sends on what it kept, in order.
func (w *world) lift(b *block) {
	w.blocks = slices.DeleteFunc(w.blocks, func(other *block) bool { return other == b })
	for _, resume := range b.kept {
		w.after(0, resume)
	}
}

// passLetter gives a letter to one listener, unless a block at either end stops it.
func (w *world) passLetter(l letter, to *process) {
	b := w.blockAt(crossing{l.from, false, to.node, to, l.traffic})
	if b == nil {
		b = w.blockAt(crossing{to, true, l.from.node, l.from, l.traffic})
	}
	if b == nil {
		to.receive(l)
		return
	}
	b.take(func() { w.passLetter(l, to) })
}

// passCall lets a store call or its reply go on, unless a block stops it. The caller
// gives up at the timeout, and a call that was delayed lands all the same.
func (w *world) passCall(c *call, inbound bool, timeout time.Duration, goOn func()) {
	b := w.blockAt(crossing{c.from, inbound, w.nodeOf(c), nil, c.traffic})
	if b == nil {
		goOn()
		return
	}
	b.take(func() { w.passCall(c, inbound, timeout, goOn) })
	if b.fate == refused {
		c.answer(c.failure(errRefused), ms)
		return
	}
	w.after(timeout-w.now, func() { c.answer(c.failure(errTimeout), 0) })
}

// nodeOf returns whose record a call is for.
func (w *world) nodeOf(c *call) group.Node {
	if c.query == nil {
		return c.from.node
	}
	if m := w.members[c.query.Partition]; m != nil {
		return m.node
	}
	return 0
}

func (c *call) traffic() traffic {
	if c.query != nil {
		return storeReads
	}
	return storeWrites
}

func (l letter) traffic() (kinds traffic) {
	messages, _ := mail.Decode(l.bytes) // a garbled letter is no kind of traffic
	for _, m := range messages {
		kinds |= trafficOf(m)
	}
	if kinds == 0 && len(messages) > 0 {
		return signalMail // a pulse that travels alone must not slip through every block
	}
	return kinds
}

func trafficOf(message mail.Message) traffic {
	switch m := message.(type) {
	case *mail.Request, *mail.Reply, *mail.Cue:
		return clientMail
	case *mail.CuedTime:
		return ackMail
	case *mail.Pulse:
		return 0 // it rides in letters of every kind, and shares their fate
	case *mail.Peer:
		switch m.Signal {
		case mail.SignalRaft:
			return raftTraffic(m.Raft.Type)
		case mail.SignalProve, mail.SignalAskTime:
			return appendMail
		case mail.SignalProved, mail.SignalTime:
			return ackMail
		}
	}
	return signalMail
}

func raftTraffic(kind mail.RaftType) traffic {
	switch kind {
	case mail.MsgApp, mail.MsgHeartbeat:
		return appendMail
	case mail.MsgAppResp, mail.MsgHeartbeatResp:
		return ackMail
	}
	return voteMail
}

// A hindrance is a fault that lasts until end is called.
type hindrance struct{ end func() }

// hinder notes a fault that lasts. The nemesis ends it at a step of its choosing. In a
// run without one it ends by itself.
func (w *world) hinder(end func()) {
	h := &hindrance{end}
	w.hindrances = append(w.hindrances, h)
	if w.nemesis == nil {
		w.after(w.trouble(), func() { w.release(h) })
	}
}

// release ends a hindrance, unless it has ended already.
func (w *world) release(h *hindrance) {
	i := slices.Index(w.hindrances, h)
	if i >= 0 {
		w.hindrances = slices.Delete(w.hindrances, i, i+1)
		h.end()
	}
}

// impose puts blocks in place, to be lifted together.
func (w *world) impose(blocks ...*block) {
	for _, b := range blocks {
		w.say("FAULT", "%s: blocked out %07b, in %07b, with nodes %06b", b.worker, b.out, b.in, b.far&0b111111)
	}
	w.blocks = append(w.blocks, blocks...)
	w.hinder(func() {
		for _, b := range blocks {
			w.say("FAULT", "%s: lifted out %07b, in %07b; %d go on", b.worker, b.out, b.in, len(b.kept))
			w.lift(b)
		}
	})
}

// someEnds draws a set of g's nodes that is not empty.
func (w *world) someEnds(g group.Group) (ends farEnds) {
	share := pick(w.dice, 0.3, 0.6, 1)
	for ends == 0 {
		for _, n := range g.Nodes() {
			if w.chance(share) {
				ends |= endOf(n)
			}
		}
	}
	return ends
}

// randomBlock draws a block of some of the given traffic.
func (w *world) randomBlock(t target, among ...traffic) *block {
	b := &block{
		worker: t.worker.process, far: w.someEnds(t.member.route.Group),
		fate: pick(w.dice, delayed, delayed, delayed, dropped, refused),
		room: pick(w.dice, math.MaxInt, math.MaxInt, math.MaxInt, 1+w.IntN(3)),
	}
	kinds := pick(w.dice, among...)
	switch w.IntN(4) {
	case 0:
		b.in = kinds
	case 1:
		b.in, b.out = kinds, kinds
	default:
		b.out = kinds
	}
	if kinds == storeWrites {
		b.far = everyEnd // it writes to one record only
	}
	return b
}

// blockLinks returns a strike that blocks one of the given kinds of traffic.
func blockLinks(among ...traffic) func(*world, target) bool {
	return func(w *world, t target) bool {
		w.impose(w.randomBlock(t, among...))
		return true
	}
}

// holdSent delays what a step has just sent, or the answers to it, to some peers or all.
func holdSent(w *world, t target) bool {
	if t.sent == 0 {
		return blockLinks(raftMail, storeCalls)(w, t)
	}
	b := &block{worker: t.worker.process, out: t.sent, far: everyEnd, room: math.MaxInt}
	if t.sent != storeWrites && w.chance(0.5) {
		b.far = w.someEnds(t.member.route.Group)
	}
	if w.chance(0.35) {
		b.out, b.in = 0, answerTo(t.sent)
	}
	w.impose(b)
	return true
}

func answerTo(sent traffic) traffic {
	if sent == appendMail {
		return ackMail
	}
	return sent
}

// freeze stops a worker in mid-turn. What comes meanwhile waits in several sockets, and
// the worker reads those in any order when it wakes.
func freeze(w *world, t target) bool {
	p := t.worker.process
	if p.paused {
		return false
	}
	p.pause(false)
	var sockets []*block
	for _, kinds := range []traffic{voteMail | appendMail | signalMail, ackMail, clientMail, storeWrites, storeReads} {
		sockets = append(sockets, &block{worker: p, in: kinds, far: everyEnd, room: math.MaxInt})
	}
	sockets[0].fate = pick(w.dice, delayed, dropped)
	w.blocks = append(w.blocks, sockets...)
	w.hinder(func() {
		for _, i := range w.Perm(len(sockets)) {
			w.lift(sockets[i])
		}
		w.after(0, p.resume)
	})
	return true
}
