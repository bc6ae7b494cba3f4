package node

import "github.com/ferrybook/mayfly/internal/base/prefetch"

// survey lists the memory that a booking or a read needs of the node. Some of it moves, so that is done at each tick.
func (m *member) survey() {
	s := &m.memory
	*s = prefetch.Set{}
	prefetch.Add(s, m.Node)
	prefetch.Add(s, m)
	prefetch.Add(s, m.job)
	prefetch.Add(s, m.job.Loop)
	prefetch.Add(s, m.election.probing, m.election.campaign)
	prefetch.AddFirst(s, m.owed)
	m.replica.Survey(s)
	m.log.Survey(s)
}

// survey lists what more it needs of a leader.
func (l *leader) survey() {
	s := &l.memory
	*s = prefetch.Set{}
	prefetch.Add(s, l)
	prefetch.Add(s, l.applier)
	prefetch.Add(s, l.applier.state)
	prefetch.Add(s, l.job)
	prefetch.Add(s, l.job.Loop)
	prefetch.Add(s, l.pacer, l.resend, l.alarm, l.watchdog.timer, l.readIndex.timer, l.tail.timer)
	prefetch.Add(s, l.executing, l.readIndex.evaluating)
	prefetch.AddFirst(s, l.next)
	prefetch.AddFirst(s, l.readIndex.evaluated)
	prefetch.AddFirst(s, l.tail.watches)
	if len(l.tail.watches) > 0 {
		prefetch.Add(s, l.tail.watches[0].Request)
	}
}

// fetch asks for the node's memory, once a turn.
func (n *Node) fetch() {
	if n.fetched == n.now() {
		return
	}
	n.fetched = n.now()
	n.memory.Fetch()
}
