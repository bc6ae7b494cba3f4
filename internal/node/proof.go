package node

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A shared worker's frames go to every peer in each turn, and from there to every shard. So its reads
// are proved on the way, as quickly as a write is saved, and with no call of their own.
//
// The leader asks each node, itself too, to vouch for its term. A node that has seen no later one then
// has its claim tested, and answers once the store has said that it stands. No successor had the record
// when the question came, so the record then showed no later term either, and it was trusted. That is
// just what the leader would have learned by reading it. A zombie's test fails, and so does that of a
// node whose shard has restarted. Nothing is stored.

// maxOwed bounds the answers that wait for one node's store.
const maxOwed = 32

// An owedProof is an answer that waits for a test of the claim.
type owedProof struct {
	test       uint64
	to         group.Node
	term, read uint64
	reach      uint64 // see mail.Peer
}

// A question is one that has been put to the nodes.
type question struct {
	nonce uint64 // which they echo
	upto  uint64 // the last read that it is for
}

// askProofs begins a confirmation for the reads that have arrived.
func (ri *readIndex) askProofs() {
	l := ri.leader
	read := l.job.Loop.Rand().Uint64()
	ri.questions = slices.DeleteFunc(ri.questions, func(q question) bool { return q.upto <= ri.confirmed })
	memory.Append(&ri.questions, ri.fewQuestions[:], question{read, ri.cover()})
	spared, ask := l.spared(), mail.Peer{Signal: mail.SignalProve, Term: l.term, Read: read}
	for _, n := range l.node.cfg.Group.Nodes() {
		if n != l.node.cfg.Self && n != spared {
			l.node.post(n, &ask)
		}
	}
	l.member.prove(l.node.cfg.Self, l.term, read)
}

// thriftyLoad is the work, as Crew.Load counts it, from which a worker's letters are worth saving.
const thriftyLoad = 50

// PathSpares tells the simulator of each proof for which a follower is not asked.
const PathSpares = "a read is proved without one follower"

// spared returns the follower that is not asked for a proof, or 0. On a worker with few nodes, each that is asked
// costs two letters and a store call. So while all are well, and on machines of their own, one more than a quorum will do.
func (l *leader) spared() (quietest group.Node) {
	n := l.node
	g := &n.cfg.Group
	if n.crowded() || g.Size() < g.Quorum()+2 || n.cfg.Crew.Load(n.cfg.Self) < thriftyLoad || n.clock.machines(l.now()) < g.Size() || l.shortHanded() {
		return 0
	}
	for _, p := range g.Nodes() {
		if n.cfg.Crew.Slow(p) || n.peers[p].stalled || n.peers[p].rejoining {
			return 0
		}
		if p != n.cfg.Self && (quietest == 0 || n.peers[p].news < n.peers[quietest].news) {
			quietest = p // so one that stops is soon the one
		}
	}
	n.reached(PathSpares)
	return quietest
}

// prove answers a leader's question, once the claim has been tested.
func (m *member) prove(to group.Node, term, read uint64) {
	//guard:node-in-later-term-gives-no-proof m.replica.Term > term => false
	if m.replica.Term > term || m.refilling {
		return
	}
	m.owed = m.owed[:min(len(m.owed), maxOwed-1)]
	memory.Append(&m.owed, m.fewOwed[:], owedProof{m.log.TestClaim(), to, term, read, reachIn(m.log.Head(), term)})
	//guard:proof-waits-for-test-of-claim insert m.job.Loop.Defer(m.sendProofs)
	m.reached(PathProves)
}

// PathProves tells the simulator that a node has been asked for a proof, and will give it.
const PathProves = "a claim is tested for a read"

// sendProofs sends the answers whose tests have passed.
func (m *member) sendProofs() {
	//guard:proof-waits-for-test-of-claim m.owed[0].test <= m.log.Tested() => true
	for len(m.owed) > 0 && m.owed[0].test <= m.log.Tested() {
		p := m.owed[0]
		m.owed = m.owed[:copy(m.owed, m.owed[1:])]
		if p.to == m.cfg.Self {
			m.proved(p.to, p.term, p.read, p.reach)
		} else {
			m.post(p.to, &mail.Peer{Signal: mail.SignalProved, Term: p.term, Read: p.read, Reach: p.reach})
		}
	}
}

// proved counts a node's answer, if it is to one of this leader's questions.
func (m *member) proved(from group.Node, term, nonce, reach uint64) {
	l := m.leader
	if l == nil || term != l.term {
		return
	}
	ri := &l.readIndex
	i := slices.IndexFunc(ri.questions, func(q question) bool { return q.nonce == nonce })
	if i < 0 || !ri.witnessed(reach) {
		return
	}
	//guard:proof-is-only-for-earlier-reads max(ri.proved[from], ri.questions[i].upto) => ri.arrived
	ri.proved[from] = max(ri.proved[from], ri.questions[i].upto)
	if upto := majority(ri.proved, m.cfg.Group.Size()); upto > ri.confirmed {
		ri.vouched(upto)
	}
}

// majority returns the highest number that a majority of a group's nodes have reached.
func majority(byNode [group.MaxNodes + 1]uint64, size int) uint64 {
	numbers := byNode[1 : 1+size]
	slices.Sort(numbers)
	//guard:frames-count-majority numbers[size/2] => numbers[min(size/2+1, size-1)]
	return numbers[size/2]
}
