package node

// Leading is most of a busy worker's work, and a worker has one core. So a crew spreads its
// leaders by the work that they measure. Nothing here bears on safety.

// Work is counted in requests. These are what else a leader does, by the processor time it takes.
const (
	entryWork = 2 // to replicate an entry
	idleWork  = 1 // a tick's heartbeats
)

// weigh updates the group's demand, which is its work in a tick, averaged over the last few.
func (l *leader) weigh() {
	m := l.member
	demand := (m.demand + l.work + idleWork) / 2
	m.cfg.Crew.Load[m.cfg.Self] += demand - m.demand
	m.demand, l.work = demand, 0
}

// Demand returns how much of its worker's load is this node's.
func (n *Node) Demand() int {
	if n.phase != joined || n.member.leader == nil {
		return 0
	}
	return n.member.demand
}

// Shed hands the leadership over if the follower that would take it has a load below a
// limit, and reports whether it did.
func (n *Node) Shed(limit int) bool {
	if n.Demand() == 0 {
		return false
	}
	l := n.member.leader
	if l.handover != nil || !l.serving() {
		return false
	}
	trial := handover{leader: l}
	to := trial.best(trial.candidates())
	if to == 0 || n.cfg.Crew.Load[to] >= limit {
		return false
	}
	n.reached("leader sheds load")
	l.handOver()
	return true
}
