package mail

import (
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Raft message is one of those in the Raft thesis. Snapshots do not go by mail.
type Raft struct {
	Type     RaftType
	From, To group.Node
	Reject   bool   // in an answer
	Term     uint64 // the sender's; in a pre-vote, and an answer that grants it, the term that is asked for

	// Index and LogTerm name an entry: in an append, the one before Entries; in a request for a vote,
	// or an answer that grants it, the sender's last. An answer to an append has the Index up to
	// which it accepts the leader's log, or else the Index that it rejects.
	Index, LogTerm uint64
	// RejectHint is the last position at which the logs may still agree. LogTerm is then that entry's.
	RejectHint uint64
	Commit     uint64 // from a leader
	Entries    []Entry
}

// An Entry is one of a Raft log's.
type Entry struct {
	Term uint64
	Data []byte
}

// A RaftType says what a Raft message is. A replica ignores one that it does not know.
type RaftType uint8

const (
	MsgApp RaftType = iota + 1
	MsgAppResp
	MsgHeartbeat
	MsgHeartbeatResp
	MsgPreVote
	MsgPreVoteResp
	MsgVote
	MsgVoteResp
	MsgTimeoutNow
)

func (t RaftType) String() string {
	if t < MsgApp || t > MsgTimeoutNow {
		return fmt.Sprintf("RaftType(%d)", uint8(t))
	}
	return [...]string{
		"MsgApp", "MsgAppResp", "MsgHeartbeat", "MsgHeartbeatResp", "MsgPreVote", "MsgPreVoteResp", "MsgVote", "MsgVoteResp", "MsgTimeoutNow",
	}[t-MsgApp]
}

// FromLeader reports whether only the leader of its term sends such a message, to say that it leads.
func (m *Raft) FromLeader() bool { return m.Type == MsgApp || m.Type == MsgHeartbeat }

// Accepts reports whether m acknowledges entries.
func (m *Raft) Accepts() bool { return m.Type == MsgAppResp && !m.Reject }

// Grants reports whether m gives a vote or a pre-vote.
func (m *Raft) Grants() bool { return (m.Type == MsgVoteResp || m.Type == MsgPreVoteResp) && !m.Reject }

// Copy returns a message that shares only its entries' data with m.
func (m *Raft) Copy() *Raft {
	c := *m
	if c.Entries = nil; len(m.Entries) > 0 {
		c.Entries = slices.Clone(m.Entries)
	}
	return &c
}

func (m *Raft) encode(w *codec.Writer) {
	w.Byte(byte(m.Type))
	w.Byte(byte(m.To))
	w.Uint(m.Term)
	w.Uint(m.LogTerm)
	w.Uint(m.Index)
	w.Uint(m.Commit)
	w.Uint(m.RejectHint)
	w.Bool(m.Reject)
	w.Uint(uint64(len(m.Entries)))
	for _, e := range m.Entries {
		w.Uint(e.Term)
		w.Bytes(e.Data)
	}
}

// decode writes over m, and over its entries.
func (m *Raft) decode(r *codec.Reader, from group.Node) {
	clear(m.Entries) // so that they keep no letter alive
	m.Type, m.From, m.To = RaftType(r.Byte()), from, group.Node(r.Byte())
	m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint, m.Reject = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Bool()
	m.Entries = m.Entries[:0]
	for range r.Count() {
		m.Entries = append(m.Entries, Entry{r.Uint(), r.Bytes()})
	}
}
