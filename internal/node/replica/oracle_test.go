package replica

import (
	"bytes"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An oracle is etcd's Raft, which is given every input of one replica. Nobody hears what it sends.
//
// It is a plain Raft, so what a replica puts off is put off for it too: an append that is early, the votes
// until they are confirmed, and the leader's own copy until it is stored. Beyond that the two differ in two rules: see give.
type oracle struct {
	*raft.RawNode
	disk oracleDisk
	self group.Node

	early []*mail.Raft
	votes []*raftpb.Message
	own   []*raftpb.Message // acknowledgments of its own entries
	owed  []owed
}

// An owed message is one that the oracle has sent, and the replica has yet to.
type owed struct {
	mail.Raft
	superseded bool // by an acknowledgment of as much, so it need not be sent
}

type oracleDisk struct {
	*raft.MemoryStorage
	voters *raftpb.ConfState
}

func (d oracleDisk) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard, _, err := d.MemoryStorage.InitialState()
	return hard, d.voters, err
}

func (oracleDisk) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

var (
	theirTypes = []raftpb.MessageType{
		mail.MsgApp: raftpb.MsgApp, mail.MsgAppResp: raftpb.MsgAppResp,
		mail.MsgHeartbeat: raftpb.MsgHeartbeat, mail.MsgHeartbeatResp: raftpb.MsgHeartbeatResp,
		mail.MsgPreVote: raftpb.MsgPreVote, mail.MsgPreVoteResp: raftpb.MsgPreVoteResp,
		mail.MsgVote: raftpb.MsgVote, mail.MsgVoteResp: raftpb.MsgVoteResp, mail.MsgTimeoutNow: raftpb.MsgTimeoutNow,
	}
	ourRoles = map[raft.StateType]Role{
		raft.StateFollower: Follower, raft.StatePreCandidate: PreCandidate, raft.StateCandidate: Candidate, raft.StateLeader: Leader,
	}
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newOracle(g group.Group, self group.Node, r wal.Record) *oracle {
	o := &oracle{self: self, disk: oracleDisk{raft.NewMemoryStorage(), &raftpb.ConfState{AutoLeave: new(false)}}}
	for _, n := range g.Nodes() {
		o.disk.voters.Voters = append(o.disk.voters.Voters, uint64(n))
	}
	check(o.disk.ApplySnapshot(o.snapshot(r.Root)))
	check(o.disk.Append(theirEntries(r.Root.LogIndex, r.Entries)))
	check(o.disk.SetHardState(&raftpb.HardState{Term: &r.Term, Vote: new(uint64(r.Vote)), Commit: &r.Root.LogIndex}))
	o.restart()
	return o
}

func (o *oracle) restart() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(o.self), Storage: o.disk, AsyncStorageWrites: true, PreVote: true, HeartbeatTick: 1, ElectionTick: 1 << 30,
		MaxSizePerMsg: MaxAppend, MaxInflightMsgs: 256, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	check(err)
	*o = oracle{RawNode: node, disk: o.disk, self: o.self}
	o.drain()
}

func (o *oracle) snapshot(root state.Root) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &root.LogIndex, Term: &root.Term, ConfState: o.disk.voters}}
}

func theirEntries(after uint64, ours []mail.Entry) (theirs []*raftpb.Entry) {
	for i, e := range ours {
		theirs = append(theirs, &raftpb.Entry{Index: new(after + 1 + uint64(i)), Term: &e.Term, Data: e.Data})
	}
	return theirs
}

func theirMessage(m mail.Raft) *raftpb.Message {
	return &raftpb.Message{
		Type: new(theirTypes[m.Type]), From: new(uint64(m.From)), To: new(uint64(m.To)), Term: &m.Term, Reject: &m.Reject,
		Index: &m.Index, LogTerm: &m.LogTerm, Commit: &m.Commit, RejectHint: &m.RejectHint, Entries: theirEntries(m.Index, m.Entries),
	}
}

func ourMessage(m *raftpb.Message) mail.Raft {
	return mail.Raft{
		Type: mail.RaftType(slices.Index(theirTypes, m.GetType())), From: group.Node(m.GetFrom()), To: group.Node(m.GetTo()), Term: m.GetTerm(),
		Reject: m.GetReject(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(), Commit: m.GetCommit(), RejectHint: m.GetRejectHint(),
	}
}

func (o *oracle) status() Status {
	s := o.BasicStatus()
	return Status{Role: ourRoles[s.RaftState], Leader: group.Node(s.Lead), Term: s.GetTerm(), Commit: s.GetCommit()}
}

func (o *oracle) end() (logIndex, term uint64) {
	logIndex, _ = o.disk.LastIndex()
	term, _ = o.disk.Term(logIndex)
	return logIndex, term
}

// holds reports whether the oracle's log has these entries, after one of a term at a log index.
func (o *oracle) holds(after, term uint64, entries []mail.Entry) bool {
	last, _ := o.end()
	if t, err := o.disk.Term(after); err != nil || t != term || after+uint64(len(entries)) > last {
		return false
	}
	theirs, _ := o.disk.Entries(after+1, after+1+uint64(len(entries)), 1<<62)
	return slices.EqualFunc(entries, theirs, func(a mail.Entry, b *raftpb.Entry) bool { return a.Term == b.GetTerm() && bytes.Equal(a.Data, b.Data) })
}

// give takes a peer's message.
func (o *oracle) give(m mail.Raft) {
	is := o.status()
	last, lastTerm := o.end()
	switch {
	case m.Type == mail.MsgVoteResp && !m.Reject:
		o.votes = append(o.votes, theirMessage(m))
		return
	case m.Type == mail.MsgPreVoteResp && !m.Reject && m.Term != is.Term+1:
		return // etcd's Raft counts a pre-vote for an earlier round too
	case m.Type == mail.MsgHeartbeat && lastTerm != m.Term:
		m.Commit = 0 // it takes a heartbeat's on trust
	case m.Type == mail.MsgHeartbeat:
		m.Commit = min(m.Commit, last)
	}
	o.step(theirMessage(m))
}

func (o *oracle) step(m *raftpb.Message) {
	check(o.Step(m))
	o.drain()
}

// letIn gives the early appends that now fit, or else all. It returns how many had outlived their terms.
func (o *oracle) letIn(all bool) (outlived int) {
	for {
		last, _ := o.end()
		i := slices.IndexFunc(o.early, func(m *mail.Raft) bool { return all || m.Index <= last })
		if i < 0 {
			return outlived
		}
		m := o.early[i]
		if o.early = slices.Delete(o.early, i, i+1); m.Term < o.status().Term {
			outlived++
		}
		o.give(*m)
	}
}

// countVotes gives the votes that have come.
func (o *oracle) countVotes() {
	for _, m := range o.votes {
		o.step(m)
	}
	o.votes = nil
}

// stored gives a leader the acknowledgments of its own entries, as far as a head shows them.
func (o *oracle) stored(head wal.Head) {
	for len(o.own) > 0 && head.IsUpToDate(wal.Head{Last: o.own[0].GetIndex(), LastTerm: o.own[0].GetTerm()}) {
		m := o.own[0]
		o.own = o.own[1:]
		o.step(m)
	}
}

func (o *oracle) drain() {
	for o.HasReady() {
		rd := o.Ready()
		if !raft.IsEmptyHardState(rd.HardState) {
			check(o.disk.SetHardState(rd.HardState))
		}
		if !raft.IsEmptySnap(rd.Snapshot) {
			check(o.disk.ApplySnapshot(rd.Snapshot))
		}
		check(o.disk.Append(rd.Entries))
		for _, m := range rd.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				o.route(m)
			}
			for _, response := range m.Responses {
				o.route(response)
			}
		}
	}
}

func (o *oracle) route(m *raftpb.Message) {
	switch kind := m.GetType(); {
	case kind == raftpb.MsgApp: // each sends entries at its own pace
	case m.GetTo() != uint64(o.self):
		o.owed = append(o.owed, owed{Raft: ourMessage(m)})
	case kind == raftpb.MsgVoteResp:
		o.votes = append(o.votes, m)
	case kind == raftpb.MsgAppResp:
		o.own = append(o.own, m)
	default:
		check(o.Step(m))
	}
}

// allows reports whether the replica may send m, and takes it off what is owed.
func (o *oracle) allows(m mail.Raft) bool {
	switch is := o.status(); {
	case m.Type == mail.MsgApp:
		return is.Role == Leader && m.Term == is.Term && m.Commit <= is.Commit && o.holds(m.Index, m.LogTerm, m.Entries)
	case m.Type == mail.MsgTimeoutNow:
		return is.Role == Leader && m.Term == is.Term
	case m.Grants():
		m.Index, m.LogTerm = 0, 0 // those are for fork.go
	}
	for i := range o.owed {
		o.owed[i].superseded = o.owed[i].superseded || supersedes(&m, &o.owed[i].Raft)
	}
	i := slices.IndexFunc(o.owed, func(w owed) bool {
		return w.Type == m.Type && w.To == m.To && w.Term == m.Term && w.Reject == m.Reject &&
			w.Index == m.Index && w.LogTerm == m.LogTerm && w.Commit == m.Commit && w.RejectHint == m.RejectHint
	})
	if i >= 0 {
		o.owed = slices.Delete(o.owed, i, i+1)
	}
	return i >= 0
}

// unpaid returns what a replica that has stored its log should have sent, and has not.
func (o *oracle) unpaid() []owed {
	term := o.status().Term
	o.owed = slices.DeleteFunc(o.owed, func(w owed) bool { return w.superseded || w.Term < term })
	return o.owed
}
