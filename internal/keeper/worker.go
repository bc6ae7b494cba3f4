package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	// crashLoopAge is the age below which a death counts against the launch.
	crashLoopAge = health.Silence
	// rememberDeadFor is how long a dead worker is remembered, so that its last reports,
	// overtaken by the news of its exit, do not bring it back.
	rememberDeadFor = 10 * health.Tick
)

// A worker is one process, as it last described itself.
type worker struct {
	mail.Report
	slot     *slot
	launcher *launcherState // nil once it has ended, or if no known launcher started it
	state    workerState

	heard        time.Duration // when its latest report came
	heardAgain   time.Duration // when one last came after a silence that may explain its dead links
	beforeGap    []mail.Link   // those that were silent already
	deadline     time.Duration // when the platform will kill it
	forgotten    time.Duration // when the keeper will forget it, unless it is alive
	rollCall     rollCall      // open while its life is in doubt
	launcherDown bool          // its launcher does not answer
	missed       bool          // it has been silent, and may be a zombie
	dismissed    bool          // it has been asked to make room
	cutOff       []int         // the shards that answer the keeper, and not it
	quickAt      time.Duration // when it last was not slow, or had leaders to make it so
	lagging      bool          // it has been slow for long since
	standing     time.Duration // since when one of its nodes has stood in vain, or 0
	apart        bool          // that is longer than any election takes

	has, runs   int          // nodes; see slot.settle
	launchedFor launchReason // nothing, unless this keeper was expecting it
}

type workerState uint8

const (
	alive  workerState = iota
	silent             // given up, though it may be paused and speak again
	ended
)

func (w *worker) age(now time.Duration) time.Duration { return w.Age + now - w.heard }

func (s *slot) worker(name string) *worker {
	for _, w := range s.workers {
		if w.Worker == name {
			return w
		}
	}
	return nil
}

func (k *Keeper) heardReport(s *slot, r *mail.Report) {
	now := k.loop.Now()
	s.heard = now
	w := s.worker(r.Worker)
	switch {
	case w == nil:
		w = k.meet(s, r)
	case w.state == ended || r.Age < w.Age:
		return // overtaken
	default:
		k.totals.count(&w.Report, r)
		if now-w.heard > health.Silence {
			// A gap in its mail may be a partition, which would explain its silent links. But not if they were
			// found dead while its mail still came. At worst that moves a worker whose machine has had both faults.
			if len(w.cutOff) == 0 {
				w.heardAgain, w.beforeGap = now, w.Links
			}
			k.awaitReturn(w)
		}
	}
	if took, ok := k.sinceRollCall(r.RollCall); ok && r.RollCall != w.RollCall {
		k.congestion.Observe(took, now)
	}
	had := w.has
	// A report can only be late, so the earliest deadline is the truest.
	w.Report, w.heard, w.deadline = *r, now, min(w.deadline, now+r.Life)
	k.checkLife(w)
	s.settle()
	if w.has < had && now < s.leaving {
		s.leaving = now + health.Absence // a large worker leaves node by node
	}
	if w.has > 0 && !w.straggler() { // or a stream of those would keep the slot empty
		s.knownVacant, s.rollCall, s.spoke = false, rollCall{}, 0
	}
	k.release(s)
	k.recall(w)
	k.checkLinks(w)
	k.checkSpeed(w)
	for i := range s.crew.slots {
		for _, peer := range s.crew.slots[i].workers {
			k.checkVotes(peer)
		}
	}
	if w == s.holder && w.Age > crashLoopAge {
		s.failures, s.notBefore, w.missed = 0, 0, false
	}
	if had > 0 && s.staff == 0 && w.Age < crashLoopAge {
		s.fail()
	}
}

// awaitReturn gives a worker that was given up, and speaks again, the time to answer a roll call
// before its successor is launched.
func (k *Keeper) awaitReturn(w *worker) {
	if s := w.slot; w.state == silent && s.empty() {
		s.spoke = k.loop.Now()
	}
}

// mayFill reports whether an empty slot's waits are over. The allowance is the present one: when
// the worker spoke, the keeper may just have woken, and have taken its own pause for late mail.
func (k *Keeper) mayFill(s *slot) bool {
	now := k.loop.Now()
	return now >= s.notBefore && (s.spoke == 0 || now >= s.spoke+health.Stall+k.allowance())
}

// checkLife takes a report for a sign of life, unless that is in doubt. Then only an answer
// to the roll call will do.
func (k *Keeper) checkLife(w *worker) {
	switch {
	case k.answers(&w.Report, w.rollCall):
		if w.state == silent {
			k.shortage.since = k.loop.Now() // the rest of those that hold the places may be about to wake too
		}
		w.state, w.rollCall, w.launcherDown = alive, rollCall{}, false
	case w.state == silent:
		if k.loop.Now() > w.rollCall.first+health.Stall+k.allowance() {
			w.rollCall = rollCall{} // an answer to that one would be old news too
		}
		k.callRoll(w.slot, &w.rollCall)
	}
}

func (k *Keeper) meet(s *slot, r *mail.Report) *worker {
	now := k.loop.Now()
	w := &worker{slot: s, deadline: never}
	s.workers, s.listed = append(s.workers, w), false
	w.joinLauncher(k.fleet.launcherOf(r.Invocation))
	switch {
	case s.awaits(r.Invocation):
		w.launchedFor = s.launch.reason
		k.queue.lastStart = now - s.launch.at
		k.noteStart(k.queue.lastStart)
		k.congestion.Observe(max(k.queue.lastStart-k.opt.ColdStart, 0), now)
		k.endLaunch(s)
	case s.rollCall.open:
		k.membership.lastFound = now
	}
	// A stranger's report may be the last word of a dead worker.
	switch {
	case w.launchedFor != nothing:
	case k.listening(s) > health.Silence:
		k.callRoll(s, &w.rollCall)
	case s.rollCall.open:
		// All are strangers so soon after a takeover. Each has just been asked, and that answer will do.
		w.rollCall = s.rollCall
		w.rollCall.grace = now + health.Stall
	}
	// What a worker did before this keeper had the bucket was another's to count.
	if r.Age <= now-s.crew.bucket.taken {
		k.totals.count(&mail.Report{}, r)
	}
	return w
}

func (k *Keeper) heardExit(s *slot, e *mail.Exit) {
	w := s.worker(e.Worker)
	if w == nil {
		w = &worker{Report: mail.Report{Worker: e.Worker}, slot: s, heard: k.loop.Now()}
		s.workers, s.listed = append(s.workers, w), false
	}
	if w.state == ended {
		return
	}
	if w.missed && e.Clean {
		k.totals.Zombies++
		k.opt.Logger.Info("a silent worker woke, found itself fenced and left", "slot", s.Slot, "worker", w.Worker)
	}
	if s.awaits(e.Invocation) {
		k.endLaunch(s)
		s.fail()
		s.knownVacant = s.knownVacant && !e.Clean
	}
	if e.Clean {
		// It was relieved or outbid, by a worker that may not have been heard yet.
		k.markGone(w, ended)
	} else {
		k.markFailed(w, ended, "exited", &k.totals.Died)
	}
}

// examine calls the roll for a worker whose life is in doubt, and gives up one that does
// not answer or has outlived its deadline.
func (k *Keeper) examine(w *worker) {
	now := k.loop.Now()
	if now >= w.deadline {
		k.markFailed(w, ended, "ran out of time", &k.totals.Died)
		return
	}
	overdue := now >= w.heard+health.Silence
	if !overdue && !w.rollCall.open && !w.launcherDown && (now < w.heard+health.Doubt || !w.deposed()) {
		return
	}
	k.callRoll(w.slot, &w.rollCall)
	if overdue && w.launcher != nil && w.has > 0 {
		k.listWorkers(w.launcher)
		k.tryLaunchers()
	}
	timeout := health.Stall
	if w.launcherDown || overdue && w.missedByPeers() {
		timeout = health.Doubt // the keeper's is not the only evidence
	}
	if now < max(w.rollCall.first+timeout+k.allowance(), w.rollCall.grace) {
		return
	}
	k.markFailed(w, silent, "fell silent", &k.totals.Silent)
	if !w.launcher.heardSince(now - health.Silence) {
		k.hostOf(w).blame(hostSilent, now) // it is not just the one process
	}
}

// deposed reports whether a group that the worker last claimed to lead has elected another. It would have said so, if it were well.
func (w *worker) deposed() bool {
	return slices.ContainsFunc(w.slot.crew.groups, func(g *crewGroup) bool {
		own := &g.nodes[w.slot.Node-1]
		leadsLater := func(n node) bool {
			return n.report != nil && n.report.Role == mail.Leader && n.report.Term > own.report.Term
		}
		return own.worker == w && (own.report.Role == mail.Leader || own.report.Role == mail.Candidate) && slices.ContainsFunc(g.nodes[:], leadsLater)
	})
}

// missedByPeers reports whether some group is stuck, by the word of another of its nodes.
func (w *worker) missedByPeers() bool {
	stuck := func(n node) bool {
		r := n.report
		return r != nil && n.worker != w && (r.Role == mail.Candidate || r.Role == mail.Leader && !r.Serving)
	}
	return slices.ContainsFunc(w.slot.crew.groups, func(g *crewGroup) bool { return slices.ContainsFunc(g.nodes[:], stuck) })
}

// markFailed gives up a worker that did not leave of its own accord. If it was running
// nodes, their peers are told, so that they need not wait to miss a leader.
func (k *Keeper) markFailed(w *worker, state workerState, how string, count *uint64) {
	s, now := w.slot, k.loop.Now()
	had, ran := w.has, w.runs
	k.markGone(w, state)
	if had == 0 {
		return
	}
	if w.age(now) < crashLoopAge {
		s.fail()
	}
	if ran == 0 && s.staff > 0 {
		return // a successor or a duplicate that never got to claim
	}
	*count++
	k.opt.Logger.Info("worker "+how, "slot", s.Slot, "worker", w.Worker, "age", w.age(now).Round(time.Millisecond))
	s.knownVacant, k.queue.lastDeath = true, now
	for i := range s.crew.slots {
		if peer := &s.crew.slots[i]; peer != s && peer.size > 0 {
			k.out.Send(peer.Address(), &mail.Gone{Node: s.Node})
		}
	}
	k.release(s)
}

// release tells a successor that is waiting for a handover, if its predecessor
// is no longer there to make one, or if a group that is down waits in vain.
// A node that is cut off from its own shard is never worth the wait: if it heard its successor, it would stop
// at once. Its group may not look down, since such nodes still answer an idle leader's heartbeats.
func (k *Keeper) release(s *slot) {
	alone := func(w *worker) bool { return w.runs < w.has && w.launchedFor.relieves() && s.staff == 1 }
	if k.loop.Now() < s.busyUntil && slices.ContainsFunc(s.workers, alone) {
		k.out.Send(s.Address(), &mail.Gone{Node: s.Node})
		return
	}
	for _, g := range s.crew.groups {
		n := s.node(g.ID)
		if n == nil {
			continue
		}
		if g.down() && n.waitsInVain(s) || s.staff > 1 && n.cutOffFrom(g.Shard(s.Node)) {
			k.out.Send(s.Address(), &mail.HandoverDone{Group: g.ID})
		}
	}
}

// waitsInVain reports whether a successor has nothing to gain from waiting for the node's handover.
// Successors that came twice, late, or from another keeper may be waiting for each other. And a
// worker that has lost a shard or its peers is of little use to the group, and may not hear its successor either.
func (n *node) waitsInVain(s *slot) bool {
	switch {
	case n.report == nil:
		return false
	case n.report.Incarnation == 0:
		return n.worker.Age > health.Doubt
	}
	return s.staff > 1 && (len(n.worker.cutOff) > 0 || n.worker.apart)
}

// cutOffFrom reports whether the node is stalled, and a shard that answers the keeper does not answer its worker.
func (n *node) cutOffFrom(shard int) bool {
	return n.report != nil && n.report.ShardSilent && slices.Contains(n.worker.cutOff, shard)
}

func (k *Keeper) markGone(w *worker, state workerState) {
	now := k.loop.Now()
	w.state, w.forgotten, w.rollCall = state, now+rememberDeadFor, rollCall{}
	if state == silent {
		w.missed = true
		w.forgotten = max(now, min(w.deadline, now+time.Hour)) + rememberDeadFor
	} else {
		w.leaveLauncher()
	}
	// The other keepers go on asking for the place until they have said that it is taken.
	w.slot.leaving = min(w.slot.leaving, now+plan.Refused)
	w.slot.settle()
}

// sweep examines a slot's living workers, and forgets those long dead.
func (k *Keeper) sweep(s *slot) {
	for _, w := range s.workers {
		if w.state == alive {
			k.examine(w)
		}
	}
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool {
		forget := w.state != alive && k.loop.Now() >= w.forgotten
		if forget {
			w.leaveLauncher()
		}
		return forget
	})
}

// count adds what a worker has done between two reports.
func (t *Totals) count(before, after *mail.Report) {
	t.Letters += growth(before.Letters, after.Letters)
	t.Messages += growth(before.Messages, after.Messages)
	// A worker keeps the order of its list, and adds nodes only at the end.
	earlier := before.Nodes
	for i := range after.Nodes {
		old, n := &mail.NodeReport{}, &after.Nodes[i]
		if at := slices.IndexFunc(earlier, func(r mail.NodeReport) bool { return r.Group == n.Group }); at >= 0 {
			old, earlier = &earlier[at], earlier[at+1:]
		}
		t.Panics += growth(old.Panics, n.Panics)
		t.StoreReads += growth(old.Reads, n.Reads)
		t.StoreWrites += growth(old.Writes, n.Writes)
		t.BytesRead += growth(old.BytesRead, n.BytesRead)
		t.BytesWritten += growth(old.BytesWritten, n.BytesWritten)
		t.BytesLogged += growth(old.BytesLogged, n.BytesLogged)
		t.MostBytesToVote = max(t.MostBytesToVote, n.BytesToVote)
		t.MostBytesToAnswer = max(t.MostBytesToAnswer, n.BytesToAnswer)
		if n.Role == mail.Leader && (old.Role != mail.Leader || old.Term != n.Term) {
			t.Elections++
		}
	}
}

// growth allows for a counter that has started again.
func growth(before, after uint64) uint64 {
	if after < before {
		return after
	}
	return after - before
}
