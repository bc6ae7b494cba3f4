package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A Cause is a kind of reason why a node or a group does not serve. There are
// few, so that metrics can be labelled with them. The zero value is no reason.
type Cause string

// The causes. All but the last three are nodes', which a group then shares.
const (
	Unheard     Cause = "unheard"      // all that is known of it is out of date
	Trouble     Cause = "trouble"      // the node gives a reason of its own
	ShardSilent Cause = "shard_silent" // its shard confirms none of its writes
	Crashing    Cause = "crashing"     // launch after launch comes to nothing
	NoLauncher  Cause = "no_launcher"  // it has no worker, and no launcher answers
	NoWorker    Cause = "no_worker"    // it has no worker yet
	Suspect     Cause = "suspect"      // its record has yet to rejoin
	Starting    Cause = "starting"     // its worker is claiming or reading its record
	NoLeader    Cause = "no_leader"    // a majority could vote, and has elected nobody
	NoCommit    Cause = "no_commit"    // there is a leader, whose writes do not commit
	NoPlace     Cause = "no_place"     // it sleeps, and as many as may be awake are in use
)

// Causes lists every cause, the most telling first.
var Causes = []Cause{Unheard, Trouble, ShardSilent, Crashing, NoLauncher, NoWorker, Suspect, Starting, NoLeader, NoCommit, NoPlace}

// Abnormal reports whether the cause is worth a word even while the group
// serves. The others come and go each time that a worker is replaced.
func (c Cause) Abnormal() bool {
	return c == Trouble || c == ShardSilent || c == Crashing || c == NoLauncher
}

// crashLoop is how many launches in a row must fail to be more than bad luck.
const crashLoop = 3

// canVote reports whether the node can store a vote or an entry. A node in
// trouble may: one that cannot run its group's state machine still keeps its log.
func (n *node) canVote() bool {
	return n.report != nil && n.report.Role != mail.Recovering && !n.report.ShardSilent
}

// unheard reports whether the node's last report is too old to go by. A keeper that
// hears no mail gives up no worker, so it would otherwise repeat their last words for ever.
func (n *node) unheard(now time.Duration) bool {
	return n.report != nil && now-n.worker.heard > health.Absence
}

// nodeCause returns what is wrong with a node, which runs in the slot s.
func (k *Keeper) nodeCause(n *node, s *slot) Cause {
	r := n.report
	switch {
	case n.unheard(k.loop.Now()):
		return Unheard
	case r != nil && r.Trouble != "":
		return Trouble
	case r != nil && r.ShardSilent:
		return ShardSilent
	case n.canVote():
		return ""
	case s.failures >= crashLoop:
		return Crashing
	case r == nil && k.fleet.failing == len(k.fleet.byName):
		return NoLauncher
	case r == nil:
		return NoWorker
	case r.Suspect:
		return Suspect
	}
	return Starting
}

// groupCause returns the chief reason why a group that does not serve does not.
// While a majority can vote, only a node's own word, the want of it or a crash loop explains it.
func (k *Keeper) groupCause(g *crewGroup, c *crew) Cause {
	chief := NoCommit
	if _, leader, _ := g.lead(k.loop.Now()); leader == 0 {
		chief = NoLeader
	}
	quorate := g.voters() >= g.Quorum()
	for i := range g.Size() {
		cause := k.nodeCause(&g.nodes[i], &c.slots[i])
		explains := cause == Unheard || cause == Trouble || cause == Crashing || cause != "" && !quorate
		if explains && slices.Index(Causes, cause) < slices.Index(Causes, chief) {
			chief = cause
		}
	}
	return chief
}

func (g *crewGroup) voters() (count int) {
	for i := range g.Size() {
		if g.nodes[i].canVote() {
			count++
		}
	}
	return count
}
