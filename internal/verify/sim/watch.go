package sim

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// The checks in this file take nobody's word. They watch the disks and the mail.

// A ballot is one chance to vote. A node that is rolled back forgets its vote, and
// may cast another in its next epoch: candidates must see to it that the two
// never both count, and OneLeader checks that they do.
type ballot struct {
	epoch wal.Epoch
	term  uint64
}

type vote struct {
	candidate group.Node
	stored    bool
}

func (w *world) voted(m *member, b ballot, v vote) {
	earlier, ok := m.votes[b]
	w.count(ballotSeenAgain, ok)
	w.count(voteSent, !v.stored)
	switch {
	case ok && earlier.candidate != v.candidate:
		w.fail(OneVote, "%s votes for %d and for %d in term %d", m, earlier.candidate, v.candidate, b.term)
	case !earlier.stored && !v.stored:
		w.fail(StoredFirst, "%s sends a vote for %d in term %d that it has not stored", m, v.candidate, b.term)
	}
	m.votes[b] = vote{v.candidate, v.stored || earlier.stored}
}

// written is told of each write that lands.
func (w *world) written(c *call) {
	m := w.members[c.claim.Partition]
	w.count(writeLanded, true)
	if *c.claim != m.owner || c.claim.Boot != m.shard.boot {
		w.fail(NewestWriter, "%s writes %s as incarnation %d, after a newer claim or a restart", c.from, m, c.claim.Incarnation)
	}
	if c.claim.Incarnation == store.LastIncarnation {
		w.erased(m)
		return
	}
	if c.from.stored != nil { // a worker
		w.noteLive(c.from, m.route)
	}
	if m.route.givenUp {
		m.rereadHead()
		return
	}
	_, values := m.items()
	root, trusted := m.head.Root, m.trusted()
	for _, it := range c.batch.Puts {
		head, err := wal.DecodeHead(m.name, it)
		if err != nil {
			w.checkPiece(m, it)
			continue
		}
		c.from.noteTerm(m, head.Term)
		if head.Vote != 0 && head.Joined != 0 {
			w.voted(m, ballot{head.Joined, head.Term}, vote{head.Vote, true})
		}
		if bytes.Equal(it.Key, values[len(values)-1].Key) {
			m.head = head
		}
	}
	if m.route.succeeded {
		w.checkPredecessor(m)
		return
	}
	if m.head.Generation() > m.born {
		w.follow(m.route, m.head.Placement) // of which a worker may have heard first
	}
	m.joining = m.joining && !m.trusted()
	w.recovered(m, c.batch)
	if w.pastGivenUp {
		return
	}
	w.checkSurvival(m.route)
	rejoined := !trusted && m.trusted()
	if rejoined {
		w.noteRejoined(m)
	}
	w.noteStored(m)
	w.checkPromises(m.route)
	w.checkPastPlacements(m.route)
	if len(c.batch.Deletes) > 0 || m.head.Root != root {
		w.checkRecord(m)
	}
	switch deletes := c.batch.Deletes; {
	case m.head.Root != root && m.head.Root.LogIndex == root.LogIndex:
		w.reach("a record takes a merged or trimmed snapshot")
	case m.head.Root != root:
		w.reach("a record takes a newer snapshot")
	case len(deletes) > 0 && deletes[0][0] < logPrefix:
		w.reach("tables are collected")
	}
	switch {
	case rejoined:
		w.tempt(c.from, atTrusted)
	case !trusted:
		w.tempt(c.from, atRejoin)
	}
}

// inspect is told of each letter that is sent.
func (w *world) inspect(l letter) {
	if l.from.stored == nil {
		return // not a worker
	}
	messages, err := mail.Decode(l.bytes)
	if err != nil {
		w.fail(Crash, "%s sends a letter that does not decode: %v", l.from, err)
	}
	// A letter may hold any number of messages, so a storm of them can take few events.
	w.messages += len(messages)
	if w.messages > maxEvents {
		w.fail(Liveness, "still busy after %d messages", maxEvents)
	}
	for _, message := range messages {
		p, ok := message.(*mail.Peer)
		switch {
		case ok && p.Raft != nil:
			w.inspectRaft(l.from, w.byID[p.Group].member(p.From).in(p.Generation), p)
		case ok && p.Signal == mail.SignalAdvanceTerm:
			w.tempt(l.from, atRaise)
		}
	}
}

func (w *world) inspectRaft(from *process, m *member, p *mail.Peer) {
	kind, term := p.Raft.Type, p.Raft.Term
	if kind == mail.MsgPreVote || kind == mail.MsgPreVoteResp {
		return
	}
	w.count(termSent, true)
	if term > from.stored[m] {
		w.fail(StoredFirst, "%s sends %v at term %d, and has only had term %d in %s", from, kind, term, from.stored[m], m)
	}
	if kind == mail.MsgVoteResp && !p.Raft.Reject {
		w.voted(m, ballot{wal.Epoch(p.Epoch), term}, vote{candidate: p.Raft.To})
	}
	w.checkAcknowledgment(from, m, p.Raft)
	switch {
	case kind == mail.MsgVote:
		w.tempt(from, atCampaign)
	case kind == mail.MsgVoteResp:
		w.tempt(from, atVote)
	case kind == mail.MsgApp && len(p.Raft.Entries) > 0:
		w.tempt(from, atAppend)
	case kind == mail.MsgAppResp && !p.Raft.Reject:
		w.tempt(from, atAcknowledge)
	}
}

// checkAcknowledgment demands that a node acknowledges entries only to the leader of its term, and that
// it has stored that leader's own, and not just others at their positions.
func (w *world) checkAcknowledgment(from *process, m *member, msg *mail.Raft) {
	r, term, last := m.route, msg.Term, msg.Index
	if r.starts == nil {
		r.starts = map[uint64]uint64{}
	}
	switch start := r.starts[term]; {
	case w.pastGivenUp, r.givenUp, r.succeeded: // its writes are no longer noted
	case msg.Type == mail.MsgApp && start == 0 && len(msg.Entries) > 0 && msg.Entries[len(msg.Entries)-1].Term == term:
		r.starts[term] = last + uint64(len(msg.Entries))
	case msg.Type != mail.MsgAppResp || msg.Reject || last == 0:
	case r.leaders[term] == nil || r.leaders[term].who.Node != msg.To:
		w.fail(OneLeader, "%s acknowledges entries in term %d to node %d, which has not won it", from, term, msg.To)
	case start != 0 && last >= start && m.longest[term] < last:
		w.fail(StoredFirst, "%s acknowledges position %d of term %d, which it has never had in %s", from, last, term, m)
	}
}

// checkSurvival demands that a majority of the disks hold the last committed
// entry, or held it until a fault took it away.
func (w *world) checkSurvival(r *route) {
	logIndex := len(r.log) - 1
	committed := wal.Head{Last: uint64(logIndex), LastTerm: r.log[logIndex].Term}
	holders := 0
	for _, m := range r.members {
		if m.answersFor(func(m *member) bool { return m.lost || m.head.IsUpToDate(committed) }) {
			holders++
		}
	}
	w.count(noDiskToSpare, logIndex > 0 && holders == r.Quorum() && !r.hasLost())
	if holders < r.Quorum() {
		w.fail(Survival, "position %d of %s is committed, and only %d disks can have it", logIndex, r.Name, holders)
	}
}

// checkRecord demands that a new worker could recover m from its partition alone.
func (w *world) checkRecord(m *member) {
	if len(m.damaged) > 0 {
		return
	}
	_, values := m.items()
	record, err := wal.Assemble(m.name, values)
	if err != nil {
		w.fail(WholeRecord, "%s: %v", m, err)
		return
	}
	log, root := m.route.log, record.Root
	w.count(logRecovered, len(record.Entries) > 0)
	if root.LogIndex >= uint64(len(log)) || log[root.LogIndex].Term != root.Term {
		w.fail(EqualLogs, "%s has a snapshot at position %d of term %d, which is not committed", m, root.LogIndex, root.Term)
		return
	}
	// Two logs that share an entry share all before it.
	shared := false
	for i, e := range slices.Backward(record.Entries) {
		logIndex := int(root.LogIndex) + 1 + i
		shared = shared || logIndex < len(log) && log[logIndex].Term == e.Term
		if shared && (log[logIndex].Term != e.Term || !bytes.Equal(log[logIndex].Data, e.Data)) {
			w.fail(EqualLogs, "%s holds another entry at position %d, of term %d", m, logIndex, e.Term)
		}
	}
	w.checkTables(m, root)
}

// checkTables demands that m's partition holds the whole of a snapshot. Nodes
// read missing pieces from their peers, so no client would notice until too late.
func (w *world) checkTables(m *member, root state.Root) {
	p := m.partition()
	keys, known := w.needs[root]
	if !known {
		var err error
		if keys, err = lsm.Keys(root, p.get); err != nil {
			w.fail(WholeRecord, "%s lacks the manifest of its snapshot: %v", m, err)
			return
		}
		w.needs[root] = keys
	}
	w.count(snapshotRecovered, len(keys) > 0)
	for _, key := range keys {
		if p.get(key) == nil {
			w.fail(WholeRecord, "%s lacks piece %s of its snapshot", m, describeKey(key))
		}
	}
}

// checkPiece demands that a name means the same bytes, on every node and for ever.
func (w *world) checkPiece(m *member, it store.Item) {
	if bytes.Equal(it.Key, wal.BedtimeKey) {
		return
	}
	first, again := w.pieces[string(it.Key)]
	w.count(pieceStoredAgain, again)
	if !again {
		w.pieces[string(it.Key)] = it.Value
	} else if !bytes.Equal(first, it.Value) {
		w.fail(EqualState, "%s stores other bytes as piece %s", m, describeKey(it.Key))
	}
}
