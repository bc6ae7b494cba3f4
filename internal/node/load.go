package node

// Leading is most of a busy worker's work, and a worker has one core. So each leader measures its
// work, and a handover goes to the worker that has the least. Nothing here bears on safety.

// Work is counted in requests. These are what else a leader does, by the processor time it takes.
const (
	entryWork = 2 // to replicate an entry
	idleWork  = 1 // a tick's heartbeats
)

// weigh updates the group's demand, which is its work in a tick, averaged over the last few.
func (l *leader) weigh() {
	m := l.member
	demand := (m.demand + l.work + idleWork) / 2
	m.addLoad(demand - m.demand)
	m.demand, l.work = demand, 0
}

// addLoad changes the work that this worker has as a leader.
func (m *member) addLoad(change int) {
	m.cfg.Crew.SetLoad(m.cfg.Self, m.cfg.Crew.Load(m.cfg.Self)+change)
}

// Demand returns the work of leading the group, or 0 unless the node leads it.
func (n *Node) Demand() int {
	if n.phase != joined || n.member.leader == nil {
		return 0
	}
	return n.member.demand
}
