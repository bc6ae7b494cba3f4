package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/replica"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	// stagger is the time between one follower's campaign and the next's.
	stagger = health.Call / 2
	// A candidate stores its own vote before it asks for others.
	preVoteCalls = 2
	// readTermsCalls is the least time between two rounds of readTerms, in store calls, if each takes over health.Doubt.
	readTermsCalls = 12
	// checkOwnAfter is how many campaigns must have failed before readTerms looks at the node's own record too.
	checkOwnAfter = 3
	// electionWait is the time for an election on a usual store.
	electionWait = health.ElectionCalls * health.Call
)

// An election decides when to campaign, in place of Raft's randomized election timeout
// (thesis 3.4). It acts on evidence that the leader is gone:
// a keeper's word, a successor's greeting, or a probe that the leader does not answer.
// Silence is only a reason to probe. Nothing here bears on safety.
type election struct {
	// Each of the leader's messages changes these.
	m          *member
	heard      time.Duration // from the leader
	tries      int           // campaigns since the last leader was known
	early      *mail.Peer    // a pre-vote that came while this node still had its leader. The keeper's word, or the end of its own probe, may be a moment behind it
	campaign   loop.Timer
	leaderGone bool
	resigned   uint64 // the last term whose leader has said that it is over

	probed     time.Duration // when it was last asked for a sign of life
	termsRead  time.Duration // see readTerms
	former     group.Node    // the last leader known
	voted      group.Node    // who last had this node's vote since then
	standsLast bool          // this node was that leader, and another may do better
	alone      bool          // since then, all the other workers have been dead at once

	backed  backing
	quiet   time.Duration            // until when a rival that has this node's pre-vote is left alone
	stood   time.Duration            // when this node last asked for pre-votes
	gaveWay bool                     // to a better rival, since then
	granted [group.MaxNodes + 1]bool // who has had its pre-vote, since anything changed

	reading [group.MaxNodes + 1]bool // whose records readTerms waits for

	probing loop.Timer
}

// A backing is the time that a candidate is left, once it has this node's pre-vote or vote. That
// is a usual time, or a number of store calls if those take longer. The zero value is over.
type backing struct {
	candidate    group.Node
	since, until time.Duration // until is 0 for a pre-vote, which holds back nobody but this node
	calls        int
	votesDue     time.Duration // see termStored
	extended     bool          // see startCampaign
}

func (e *election) start(m *member) {
	e.m = m
	e.probing = *m.job.Loop.NewTimer(e.checkProbe)
	e.campaign = *m.job.Loop.NewTimer(e.startCampaign)
	if m.cfg.Group.Size() == 1 {
		e.campaign.Reset(0)
	} else if m.cfg.Waking {
		m.cfg.Waking = false
		e.campaign.Reset(e.campaignDelay())
	} else {
		e.campaign.Reset(2*health.Call + e.campaignDelay()) // a leader has time to greet a new worker
	}
}

func (e *election) leaderless() bool { return e.m.replica.Leader == 0 || e.leaderGone }

// campaignDelay returns how long to leave to the nodes that go before this one: the former
// leader if it still lives, whose cache is warm, and then the rest in a ring.
//
// Groups enter the ring at different nodes, and go round it in different strides. So a crew's
// first leaders, and those that follow a dead worker's, are spread over its workers. Every
// stride visits every node, since a group's size is prime.
//
// A lone survivor needs the successors anyway, so it keeps its place among them.
// A slow worker goes last, and so does a former leader that was getting nowhere. Otherwise
// a shard that keeps
// restarting, and so raising the term, would have it elected again each time.
func (e *election) campaignDelay() (wait time.Duration) {
	m := e.m
	size, ordinal := m.cfg.Group.Size(), m.cfg.Group.Ordinal()
	if e.standsLast || m.cfg.Crew.Slow(m.cfg.Self) {
		return time.Duration(size)*(stagger+m.cfg.Crew.Delay()/2) + health.Retry
	}
	if e.shardInDoubt() {
		wait = time.Duration(size) * (stagger + m.cfg.Crew.Delay()/2)
	}
	n := cmp.Or(e.former, group.Node(1+ordinal%size))
	if e.leaderGone {
		n = e.next(n)
	}
	// After a restart all rejoin within a moment. The worker that is first would lead, and replay, most of a crew's groups.
	together := e.former == 0 && m.restarted != 0 && m.crowded()
	for ; n != m.cfg.Self; n = e.next(n) {
		switch p := &m.peers[n]; {
		case together && p.heardSince(m.restarted):
			wait += 3 * stagger
		case !p.rejoining && (p.heardSince(0) || e.former != n && !p.gone || e.alone):
			wait += stagger + m.cfg.Crew.Delay()/2
		}
	}
	return wait
}

// next returns the node after n in the group's ring.
func (e *election) next(n group.Node) group.Node {
	size := e.m.cfg.Group.Size()
	stride := 1 + e.m.cfg.Group.Ordinal()%max(size-1, 1)
	return group.Node((int(n)-1+stride)%size + 1)
}

func (e *election) tick() {
	if e.m.now()-e.heard > health.Silence {
		e.probeLeader()
	}
	if e.leaderless() && e.tries > 1 {
		e.readTerms()
	}
}

// readTerms takes up the terms of suspect records. A peer that rejoins may be waiting
// for this node to store it, and its mail may not arrive. On a slow store it leaves an
// election its time first, and between rounds: the votes need the store's connections more.
// When a machine is short of cores every node is without a leader, so it reads no more than it must.
func (e *election) readTerms() {
	m := e.m
	if call := m.cfg.Shard.Typical(); call > health.Doubt && m.now() < max(e.heard, e.termsRead)+readTermsCalls*call {
		return
	}
	e.termsRead = m.now()
	if e.tries > checkOwnAfter {
		e.checkOwnRecord()
	}
	for _, n := range m.cfg.Group.Nodes() {
		if n == m.cfg.Self || e.reading[n] || m.peers[n].heardSince(m.now()-health.Tick) {
			continue
		}
		e.reading[n] = true
		wal.PeekHardState(m.job, n, func(v wal.View, err error) {
			e.reading[n] = false
			if v.Generation() > m.generation {
				m.learn(v.Placement)
			} else if err == nil && !v.Trusted() {
				m.replica.AdvanceTerm(v.Term)
			}
		})
	}
}

// checkOwnRecord writes this node's record again if its newest value is damaged. A peer that
// rejoins may be waiting to read it, and the letter that says so may not arrive.
func (e *election) checkOwnRecord() {
	m, self := e.m, e.m.cfg.Self
	if e.reading[self] {
		return
	}
	e.reading[self] = true
	wal.Peek(m.job, self, func(_ wal.View, err error) {
		e.reading[self] = false
		if errors.Is(err, codec.ErrDamaged) {
			m.reached("record rewritten")
			m.log.Rewrite()
		}
	})
}

func (e *election) probeLeader() {
	if !e.leaderless() && !e.probing.Active() {
		e.m.signal(e.m.replica.Leader, mail.SignalPing)
		e.probed = e.m.now()
		e.probing.Reset(health.Retry)
	}
}

// checkProbe gives the leader up, once it has had the time to answer.
func (e *election) checkProbe() {
	m, crew := e.m, e.m.cfg.Crew
	// The answer needs no store call. But mail that has just been held up may be again, for twice as long.
	limit := max(health.Doubt+2*max(crew.LongestTrip(m.replica.Leader), crew.Delay()), health.Retry+crew.Allowance())
	switch left := e.probed + limit - m.now(); {
	case left > 0:
		e.probing.Reset(min(left, health.Doubt))
		if m.cfg.Unanswered != nil {
			m.cfg.Unanswered(m.replica.Leader, e.probed)
		}
	case left < -health.Doubt: // the mail has only just come back, or this worker has
		e.probeLeader()
	default:
		m.reached("leader failed its test")
		e.leaderLost()
	}
}

// pong ends a probe. Other mail from the leader does not: it may be able to send
// and not to receive.
func (e *election) pong(from group.Node) {
	if from == e.m.replica.Leader {
		e.probing.Stop()
		e.heardLeader()
	}
}

func (e *election) heardLeader() {
	e.heard, e.leaderGone, e.tries, e.early = e.m.now(), false, 0, nil
	e.campaign.Stop()
}

func (e *election) gone(n group.Node) {
	lives := func(other group.Node) bool { return other != e.m.cfg.Self && !e.m.peers[other].gone }
	e.alone = e.alone || !slices.ContainsFunc(e.m.cfg.Group.Nodes(), lives)
	if n == e.m.replica.Leader {
		e.leaderLost()
	} else if e.leaderless() && (n == e.backed.candidate || !e.backing()) {
		e.backed = backing{}
		e.campaign.Within(e.campaignDelay())
	}
}

func (e *election) hello(from group.Node, reborn bool) {
	clear(e.granted[:]) // the newcomer may give a candidate its majority
	switch {
	case from == e.m.replica.Leader && reborn:
		e.leaderLost()
	case e.m.replica.Canvass(from):
		e.vote(e.m.cfg.Self) // the newcomer's vote takes as long as the others' did
	case e.former == 0 && e.tries == 0 && e.m.asked != 0 && e.m.now() < e.m.asked+health.Stall:
		// This node is new too, and its worker is busy loading the rest. Whoever has asked is greeted as well, and has its state ready.
	case e.leaderless() && !e.backing():
		e.campaign.Within(e.campaignDelay()) // the newcomer may complete a quorum
	}
}

func (e *election) leaderLost() {
	e.leaderGone = true
	e.probing.Stop()
	e.campaign.Within(e.campaignDelay())
	if early := e.early; early != nil {
		e.early = nil
		e.m.step(early) // as if the mail had been slower
	}
}

// backing reports whether a vote is under way, which another campaign would spoil.
func (e *election) backing() bool {
	return e.backed.until != 0 && (e.m.now() < e.backed.until || e.storeWait() > 0)
}

// storeWait returns how much longer the backed candidate's store calls may take, by
// the latency as it is now. A voter goes by its own shard, or by its write if that is
// still under way. The candidate needs a majority's too. So if the slow nodes are
// needed they hold everyone back, and if not the fast ones elect without them.
func (e *election) storeWait() time.Duration {
	m, b := e.m, e.backed
	latency := m.storeDelay()
	if b.candidate == m.cfg.Self {
		latency = max(latency, m.quorumLatency(e.stood))
	}
	return max(b.since+time.Duration(b.calls)*latency, b.votesDue) - m.now()
}

// termStored leaves the other votes twice as long as this node's has taken. In a large cluster that
// is far longer than a usual call, and a campaign that began before they came would throw them away.
func (e *election) termStored() {
	if m, b := e.m, &e.backed; b.until != 0 && m.storedTerm == m.replica.Term {
		b.votesDue = m.now() + min(2*(m.now()-b.since), health.Stall)
	}
}

// announce tells the others that this node is a candidate, for as long as it is storing its own vote and its shard
// answers other calls. It may not ask for their votes until then, and a rival that stood meanwhile would split them.
// It first waits, since a vote that is quicker than the mail is not worth the letters.
func (e *election) announce(term uint64, wait time.Duration) {
	m := e.m
	m.job.Loop.After(wait, func() {
		if m.replica.Role != replica.Candidate || m.replica.Term != term || m.log.StoredTerm() >= term || m.stalled() {
			return
		}
		for _, n := range m.cfg.Group.Nodes() {
			if n != m.cfg.Self && !m.peers[n].gone && !e.shardInDoubt() {
				m.send(n, mail.Peer{Signal: mail.SignalStanding, Term: term})
			}
		}
		e.announce(term, (electionWait+m.cfg.Crew.Delay())/2)
	})
}

// heardStanding backs a candidate before it asks, unless another is backed.
func (e *election) heardStanding(candidate group.Node, term uint64) {
	if m := e.m; e.leaderless() && term > m.replica.Term && (!e.backing() || e.backed.candidate == candidate) {
		e.gaveWay = true
		e.back(candidate, m.now()+electionWait+m.cfg.Crew.Delay(), preVoteCalls)
	}
}

// shardInDoubt reports whether the node's shard has answered none of its worker's writes for unusually long.
func (e *election) shardInDoubt() bool {
	shard := e.m.cfg.Shard
	return health.Slower(shard.Owed(e.m.now()), shard.Typical(), health.Doubt)
}

// mailWait returns how much longer the answers to this node's last campaign, or a rival's word that it stands, may be in the mail.
func (e *election) mailWait() time.Duration {
	if e.tries == 0 {
		return e.quiet - e.m.now()
	}
	return max(e.quiet, e.stood+e.m.cfg.Crew.Allowance()) - e.m.now()
}

func (e *election) back(candidate group.Node, until time.Duration, calls int) {
	e.backed = backing{candidate: candidate, since: e.m.now(), until: until, calls: calls}
	e.campaign.Reset(e.m.job.Loop.Jitter(e.timeout(electionWait)))
}

// grant notes that a candidate has been given this node's pre-vote, and backs it once.
// One that keeps asking has no majority, perhaps because it hears nobody. Standing
// back for it each time would keep out the nodes that could win. So it is then left only the time
// to announce itself, as is one that gives way to this node.
func (e *election) grant(candidate group.Node) {
	m := e.m
	e.quiet = m.now() + stagger + m.cfg.Crew.Delay()
	if !e.granted[candidate] && (e.gaveWay || m.replica.Role != replica.PreCandidate) {
		e.back(candidate, 0, preVoteCalls)
	}
	e.granted[candidate] = true
}

// vote backs the candidate that has this node's vote. One that had it in the last term
// too, and did not win, may be unable to confirm its votes. It gets no more than the
// usual time, so that it does not always stand again before this node can.
func (e *election) vote(candidate group.Node) {
	e.back(candidate, e.m.now()+electionWait+e.m.cfg.Crew.Delay(), health.ElectionCalls)
	if candidate == e.voted && candidate != e.m.cfg.Self {
		e.campaign.Within(electionWait + e.campaignDelay())
	}
	e.voted = candidate
}

// asked follows a request for this node's vote. If a rejoin had taken it to that term already, nothing else shows that it has voted.
func (e *election) asked(candidate group.Node) {
	if m := e.m; !m.job.Loop.Closed() && m.replica.Leader == 0 && m.log.Head().Vote == candidate && e.backed.until == 0 {
		e.vote(candidate)
	}
}

// timeout lengthens a wait by the mail's round trip, and as campaigns fail in case that is wrong.
// It has a limit, since nodes that wait send no mail, and so cannot see that it is quick again.
func (e *election) timeout(d time.Duration) time.Duration {
	return min(min(d+d*time.Duration(e.tries)/4, health.Stall)+2*e.m.cfg.Crew.Delay(), health.Silence)
}

func (e *election) startCampaign() {
	m := e.m
	if m.leader != nil || !e.leaderless() {
		return
	}
	if wait := max(e.storeWait(), e.mailWait()); wait > 0 {
		e.campaign.Reset(m.job.Loop.Jitter(min(wait, health.Doubt)))
		return
	}
	// Votes that are only late, or whose request was lost, would be thrown away by a new term.
	if b := &e.backed; b.candidate == m.cfg.Self && !b.extended && m.replica.AwaitsVotes() {
		b.extended, b.until = true, m.now()+electionWait
		for _, n := range m.cfg.Group.Nodes() {
			if n != m.cfg.Self {
				m.replica.Canvass(n)
			}
		}
		e.campaign.Reset(electionWait)
		return
	}
	// Each campaign that fails doubles the wait. If the mail or the cores are what it lacked,
	// then so did every other group's, and their campaigns are what keeps those short.
	e.campaign.Reset(m.job.Loop.Jitter(e.timeout(health.Retry << min(e.tries, 4))))
	if m.electable() {
		if e.tries++; e.tries > 1 {
			m.cfg.Crew.Recovering()
		}
		e.backed, e.stood, e.gaveWay = backing{}, m.now(), false
		if e.campaignDelay() == 0 && m.copier.cancel == nil {
			m.prepareToLead() // if its majority has died too, it has until their successors are there
		}
		m.replica.Campaign()
	}
}

func (e *election) changed(was replica.Status) {
	m := e.m
	is := m.replica.Status
	e.leaderGone = e.leaderGone && is.Leader == 0
	e.probing.Stop()
	if is.Term != was.Term || is.Leader != 0 {
		clear(e.granted[:])
	}
	switch vote := m.log.Head().Vote; {
	case is.Leader != 0:
		e.former, e.backed, e.voted, e.standsLast, e.alone = is.Leader, backing{}, 0, false, false
		e.heardLeader()
	case is.Term > was.Term && vote != 0:
		e.vote(vote)
		if was.Role == replica.PreCandidate && is.Role == replica.Candidate {
			e.announce(is.Term, max(stagger, m.cfg.Crew.Delay())/2)
		} else if is.Role == replica.Candidate {
			e.announce(is.Term, electionWait/2) // a transferee has no rivals, and need only tell its leader if it takes long
		}
	case is.Term > was.Term:
		e.backed, e.quiet = backing{}, 0
		e.campaign.Reset(e.campaignDelay())
	default:
		e.campaign.Within(m.job.Loop.Jitter(health.Stall))
	}
}

// admit reports whether Raft should see a message.
func (e *election) admit(p *mail.Peer) bool {
	m, from, msg := e.m, p.From, p.Raft
	switch msg.Type {
	case mail.MsgApp, mail.MsgHeartbeat:
		return msg.Term != e.resigned || m.now() >= m.resignedAt+health.Doubt // or else the resignation has overtaken it
	case mail.MsgPreVoteResp:
		return msg.Reject || !e.gaveWay
	case mail.MsgTimeoutNow:
		return m.electable()
	case mail.MsgPreVote:
	default:
		return true
	}
	switch {
	case m.stalled():
		return false // its vote would never arrive
	case msg.Term <= m.replica.Term:
		return true // to be told of the newer term
	case m.leader != nil && msg.Term-1 > m.replica.Term:
		// The sender is in a later term, and would say so if it heard this leader. A rejoin may wait for that.
		m.replica.AdvanceTerm(msg.Term - 1)
		return false
	case m.leader != nil:
		m.replica.Restarted(from) // it has lost sight of its leader
		return false
	case !e.leaderless() && from != m.replica.Leader:
		e.early = p.Copy()
		e.probeLeader()
		return false
	case e.backing():
		return e.backed.candidate == from
	}
	// Two that stand together would split the vote. But each hears the other before it has its own pre-votes, however slow
	// the mail is. So the better log goes on, or else the lower number. As in grant, the other soon stands again.
	ours, theirs := m.log.Head(), wal.Head{Last: msg.Index, LastTerm: msg.LogTerm}
	if !ours.IsUpToDate(theirs) || from < m.cfg.Self && theirs.IsUpToDate(ours) {
		if m.replica.Role == replica.PreCandidate && !e.gaveWay && e.granted[from] && m.now() < e.stood+e.timeout(health.Retry) {
			e.campaign.Within(stagger + m.cfg.Crew.Delay())
		}
		e.gaveWay = true
	}
	return true
}
