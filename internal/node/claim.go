package node

import (
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// claim forgets everything and bids for an incarnation. That number is a fencing token:
// it goes with every write, and the store refuses all but the highest. Reading only after
// the claim is what makes the record whole: an earlier worker's write has either landed
// by then, and is read, or never will.
func (n *Node) claim(incarnation store.Incarnation) {
	n.drop()
	n.phase = claiming
	n.tenure = &tenure{life: *n.cfg.Loop.Child()}
	life := &n.tenure.life
	n.life = life
	bid := store.Bid{Partition: n.cfg.Group.Partition(n.cfg.Self), Incarnation: incarnation, Token: life.Rand().Uint64()}
	// A bid is harmless to repeat, so one that was lost need not be waited out. But a shard that is slow to answer
	// has the bids of hundreds of nodes, and their repeats would keep it so.
	bidding := life.Child()
	var try func()
	patience := 2 * health.Retry
	again := bidding.NewTimer(func() { try() })
	try = func() {
		again.Reset(bidding.Jitter(patience))
		if n.crowded() {
			patience = min(3*patience, store.Timeout)
		}
		n.cfg.Shards.Claim(n.cfg.Group.Shard(n.cfg.Self), bid, func(c store.Claim, err error) {
			switch {
			case bidding.Closed():
			case errors.Is(err, store.ErrFenced):
				n.cfg.Logger.Info("lost the claim to another worker", "incarnation", incarnation)
				n.reached("claim lost")
				n.testify()
				n.stop()
			case err != nil:
				patience = 2 * health.Retry
				again.Within(bidding.Jitter(health.Retry))
			default:
				again.Stop()
				bidding.Close()
				n.claimed(c)
			}
		})
	}
	//guard:claim-before-read try() => $1
	try()
	n.cfg.Changed()
}

// waitWhileClosed is for a node that has been given no bid, since its keeper found the record closed. It
// only says so. Were it to stop, its worker would be replaced again and again, with all its other nodes.
func (n *Node) waitWhileClosed() {
	shard := n.cfg.Group.Shard(n.cfg.Self)
	n.cfg.Shards.Read(shard, store.Counter(n.cfg.Group.Partition(n.cfg.Self)), func(p store.Page, err error) {
		switch {
		case n.life.Closed():
			return
		case err != nil:
		case p.Incarnation != store.LastIncarnation:
			n.stop() // the disk has been changed, and its keeper will find it a bid
			return
		default:
			n.setTrouble(fmt.Sprintf("its record on store-%d was closed by a deletion or an accepted loss, and can never be used again: "+
				"give that shard an empty disk if its routes can spare it, or see `mayfly accept-loss`", shard))
		}
		n.life.After(health.Tick, n.waitWhileClosed)
	})
}

func (n *Node) claimed(c store.Claim) {
	c.Partition, n.access = memory.String(n.tenure.partition[:], c.Partition), &n.tenure.access
	*n.access = record.Access{
		Loop: n.life, Shards: n.cfg.Shards, Logger: n.cfg.Logger.With("incarnation", c.Incarnation),
		Group: n.cfg.Group, Self: n.cfg.Self, Claim: c, Fenced: n.fenced, Meter: &n.meter, Memory: record.Memory{Test: forProof{n}, Value: forVerdict{n}},
		//guard:reads-of-tables-are-rationed Scheduler: n.cfg.Scheduler, =>
		Scheduler: n.cfg.Scheduler, Latency: &n.cfg.Shard.Latency, Queue: n.cfg.Queue,
	}
	n.phase = loading
	n.incarnation = c.Incarnation
	n.cfg.Changed()
	n.load(false)
}

func (n *Node) load(again bool) {
	if n.had.Term() == 0 { // a new worker starts its nodes at its own pace
		n.read(again)
		return
	}
	n.cfg.Shared.reloads.join(n, reloadsAtOnce, func() { n.read(again) })
}

func (n *Node) read(again bool) {
	a := n.access
	wal.Load(a, a.Self, func(r wal.Record, err error) {
		n.cfg.Shared.reloads.leave(n, reloadsAtOnce)
		//guard:claim-before-read insert $2
		switch damaged := errors.Is(err, codec.ErrDamaged); {
		case errors.Is(err, codec.ErrVersion):
			n.setTrouble("cannot read the record: " + err.Error())
			n.life.After(health.Tick, func() { n.load(false) })
		case err != nil && !damaged:
			n.life.After(n.life.Jitter(health.Retry), func() { n.load(false) })
		case r.Boot != a.Claim.Boot:
			n.fenced(store.ErrRestarted)
		case r.Incarnation != a.Claim.Incarnation:
			n.fenced(store.ErrFenced)
		case damaged && !again:
			n.load(true) // the damage may have happened on the way
		case damaged && a.Group.Size() == 1:
			n.setTrouble("the record is damaged and has no peer, so restore it from a backup or see `mayfly accept-loss`: " + err.Error())
			n.life.After(health.Tick, func() { n.load(false) })
		default:
			n.setTrouble("")
			if damaged {
				r.Root, r.Entries = state.Root{}, nil
			}
			n.setGroup(n.cfg.Group.In(r.Placement)) // the orders may be older than the record
			n.log = n.tenure.log.Init(a, r, logOwner{n})
			if damaged {
				n.abandon(err)
				return
			}
			if r.Trusted() {
				n.testify()
			}
			//guard:worker-remembers-what-its-record-held skip
			n.checkAgainstMemory(r)
			n.enter()
			n.resume()
		}
	})
}

// checkAgainstMemory mends a record that has gone back since this worker last wrote it, or else
// marks it as lost. A shard's own count shows that only to within a second. To mend is the safer:
// the mark stops a group only if a majority of its workers have lived to make it.
//
// A record that is lost, by that mark or any other, is given a saved tail of what it held.
//
// None of this need be waited for. No rejoin counts this record before it has stored
// a new term, and the value that has the term has this change too.
func (n *Node) checkAgainstMemory(r wal.Record) {
	switch {
	case r.Lost():
	//guard:worker-remembers-until-its-saved-tail-is-stored insert defer func() { n.had = n.had.WithoutLog() }()
	case r.Trusted() || !n.log.Lacks(n.had):
		n.had = n.had.WithoutLog()
	//guard:worker-mends-its-record-from-memory false
	case n.log.Mend(n.had):
		n.access.Logger.Error("the record lacks writes that its shard had confirmed, so they are written again from memory")
		n.reached("record mended from memory")
	default:
		n.access.Logger.Error("the record lacks writes that its shard had confirmed, so it counts as lost")
		n.reached("record found behind")
		n.log.Lose()
	}
	if n.log.Head().Lost() {
		//guard:lost-record-is-given-saved-tail skip
		n.log.Remember(n.had, r.SavedTails)
	}
	// The group must go on above this term, in which a zombie may still lead. If another
	// disk has gone back unseen, no other record may show it.
	if head := n.log.Head(); head.Lost() && head.Term < n.had.Term() {
		//guard:lost-record-is-given-term-that-its-worker-remembers skip
		n.log.SetVote(n.had.Term(), 0)
	}
}

// abandon gives up a record that cannot be used, and has it rebuilt from peers.
func (n *Node) abandon(cause error) {
	if n.cfg.Group.Size() == 1 {
		n.access.Logger.Error("the snapshot is damaged and has no peer", "error", cause)
		n.setTrouble(mail.SnapshotLost)
		return
	}
	n.access.Logger.Error("the record is damaged: rebuilding it from peers", "error", cause)
	n.reached("record abandoned")
	n.empty()
	if lost := (*lsm.LostError)(nil); errors.As(cause, &lost) {
		//guard:record-names-table-that-its-node-missed skip
		n.log.Blame(lost.Table)
	}
}

// abandonForRoom gives up a record whose snapshot is in the way of a newer one.
func (n *Node) abandonForRoom() {
	n.access.Logger.Warn("the disk has no room for the old record beside the new: rebuilding it from peers")
	n.reached("record abandoned for want of room")
	n.empty()
}

func (n *Node) empty() {
	n.leave()
	n.phase = abandoning
	n.log.Abandon()
}

// resume goes on from a record that is all in the store.
func (n *Node) resume() {
	head := n.log.Head()
	n.recordAccess = n.access.Job()
	n.tables = lsm.NewShelf(lsm.Config{
		Record: n.recordAccess, Cache: n.cfg.Cache, Scale: n.cfg.Scale, Lost: n.abandon, Reclaim: n.reclaim,
		RewriteLog: n.log.Rewrite, Hint: wal.BedtimeKey, Missing: n.log.Missing(), Life: n.cfg.Deadline - n.now(),
		Lacking: func(to group.Node, id state.TableID) {
			n.send(to, mail.Peer{Signal: mail.SignalLacking, Table: id})
		},
	}, head.Root)
	n.phase = rejoining
	if head.Joined == head.Epoch(n.access.Claim.Boot) {
		n.join()
		return
	}
	n.reached("rejoin")
	//guard:new-worker-counts-its-shards-restart false
	if n.restarted == 0 && head.Joined != wal.Provisioned {
		n.noteRestart() // its shard has restarted under an earlier worker, which may have seen a crash loop
	}
	n.cfg.Crew.Recovering()
	n.peerArrived = rejoin.Start(rejoin.Config{
		Record: n.recordAccess, Log: n.log, Shelf: n.tables, Registry: n.cfg.Registry, NotBefore: n.rejoinAt,
		Trouble: n.setTrouble, Reached: n.reached, Done: n.join, Moved: n.learn, Inherited: n.inherited, Remember: n.remember,
		Abandon: n.abandonForRoom, AwaitTurn: n.awaitRaise,
		AdvanceTerm: func(to group.Node, term uint64) {
			if to == n.cfg.Self {
				n.advanceTerm(term)
			} else {
				n.send(to, mail.Peer{Signal: mail.SignalAdvanceTerm, Term: term})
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
		n.report.BytesToVote = n.meter.BytesRead
	}
	n.had, n.peerArrived = n.had.WithoutLog(), nil
	_, stored := n.log.Stored()
	//guard:node-is-not-shown-as-well-before-its-loss-is-stored stored.Lost()
	n.refilling = stored.Joined != n.log.Head().Joined
	n.room = n.shardsRoom()
	n.member = newMember(n)
	n.phase = joined
	n.cfg.Changed()
}

// logOwner is a node as its log sees it.
type logOwner struct{ *Node }

func (n logOwner) Stored() {
	version, head := n.log.Stored()
	switch {
	case n.phase == joined:
		if n.refilling && head.Joined == n.log.Head().Joined {
			n.refilling = false
			n.cfg.Changed()
		}
		m := n.member
		if head.Root != m.storedRoot {
			m.storedRoot = head.Root
			n.tables.Stored(head.Root)
		}
		if head.Term != m.storedTerm {
			m.storedTerm = head.Term
			m.election.termStored()
		}
		m.replica.Stored()
	case n.phase == abandoning && version == n.log.Version():
		n.reclaim() // to start from a clean slate, tables and all
	}
}

func (n logOwner) Tested() {
	if n.phase == joined {
		n.member.sendProofs()
	}
}

func (n *Node) fenced(err error) {
	if errors.Is(err, store.ErrRestarted) {
		n.access.Logger.Info("the shard has restarted: claiming again")
		if n.cfg.Restarted != nil {
			n.cfg.Restarted(n.access.Claim.Boot)
		}
		if n.phase == joined && n.member.leader != nil {
			n.member.leader.takeLeave()
		}
		n.noteRestart()
		n.reclaim()
		return
	}
	n.access.Logger.Info("fenced by a newer incarnation")
	n.reached("fenced")
	n.stop()
}

// noteRestart puts off the rejoin of a record whose shard keeps restarting. Each rejoin costs
// the group an election, so it would otherwise do more harm than if it stayed down.
func (n *Node) noteRestart() {
	if n.restarted != 0 && n.now()-n.restarted < crashLoopWindow {
		n.rejoinAt = n.now() + health.Absence
	}
	n.restarted = n.now()
}

// crashLoopWindow is how soon after one restart of a shard another makes a crash loop.
const crashLoopWindow = 3 * health.Absence

// reclaim starts over in the same worker. If the node has a successor by now,
// the bid loses to it.
func (n *Node) reclaim() {
	if n.handingOver || n.destination != nil {
		n.stop() // its successor waits, and would bid the same
		return
	}
	n.reached("claim in place")
	n.claim(n.access.Claim.Incarnation + 1)
}

// leave ends the node's part in its group, but keeps its claim.
func (n *Node) leave() {
	if n.phase == joined {
		n.member.close()
	}
	if n.phase >= rejoining {
		n.recordAccess.Loop.Close()
		n.leaveRaises()
	}
	n.member, n.recordAccess, n.tables = nil, nil, nil
	n.cfg.Changed()
}

// drop lets go of the claim and of all that was learned under it.
func (n *Node) drop() {
	n.leave()
	if n.log != nil {
		n.had = n.log.Mark(n.had)
	}
	n.life.Close()
	n.cfg.Shared.reloads.leave(n, reloadsAtOnce)
	n.tenure, n.access, n.log, n.wakingUntil = nil, nil, nil, 0
}

// stop ends the node's work on its record, and the node too unless it has another to go to.
func (n *Node) stop() {
	if n.destination != nil && !n.handingOver {
		n.depart()
		return
	}
	if n.phase != stopped {
		n.drop()
		n.phase = stopped
		n.cfg.Stopped()
	}
}
