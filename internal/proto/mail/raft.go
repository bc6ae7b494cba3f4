package mail

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// raftTypes lists the types of Raft message that are mailed. A type goes by its
// place in the list, from 1, and not by the number that the library gives it.
var raftTypes = [...]raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp,
	raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
	raftpb.MsgVote, raftpb.MsgVoteResp,
	raftpb.MsgTimeoutNow,
}

// unknownRaftType stands for any type that is not in the list. Replicas ignore it.
const unknownRaftType raftpb.MessageType = -1

func encodeRaftType(t raftpb.MessageType) byte { return byte(slices.Index(raftTypes[:], t) + 1) }

func decodeRaftType(code byte) raftpb.MessageType {
	if code == 0 || int(code) > len(raftTypes) {
		return unknownRaftType
	}
	return raftTypes[code-1]
}

// encodeRaft writes the fields that Mayfly's use of Raft needs. There are no
// snapshots, forwarded proposals or configuration changes in the mail.
func encodeRaft(w *codec.Writer, m *raftpb.Message) {
	w.Byte(encodeRaftType(m.GetType()))
	w.Byte(byte(m.GetTo()))
	w.Uint(m.GetTerm())
	w.Uint(m.GetLogTerm())
	w.Uint(m.GetIndex())
	w.Uint(m.GetCommit())
	w.Uint(m.GetRejectHint())
	w.Bool(m.GetReject())
	w.Uint(uint64(len(m.Entries)))
	for _, e := range m.Entries {
		w.Uint(e.GetTerm())
		w.Bytes(e.Data)
	}
}

func decodeRaft(r *codec.Reader, from group.Node, room *raftRoom) *raftpb.Message {
	m := room.fill(raftFields{
		Type: decodeRaftType(r.Byte()), From: uint64(from), To: uint64(r.Byte()),
		Term: r.Uint(), LogTerm: r.Uint(), Index: r.Uint(), Commit: r.Uint(), RejectHint: r.Uint(), Reject: r.Bool(),
	})
	for range r.Count() {
		room.addEntry(r.Uint(), r.Bytes())
	}
	return m
}

// raftFields are those of a Raft message that are mailed, but for its entries.
type raftFields struct {
	Type                                               raftpb.MessageType
	From, To, Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                             bool
}

// A raftRoom holds one Raft message at a time. The library's messages have a pointer for each
// field, and a room can be filled again and again with no allocation.
type raftRoom struct {
	message raftpb.Message
	fields  raftFields

	// The first entry, which is the only one as a rule.
	entries [1]*raftpb.Entry
	first   entryRoom
}

// fill returns a message with no entries, which is good until the next fill.
func (room *raftRoom) fill(fields raftFields) *raftpb.Message {
	m, f := &room.message, &room.fields
	if m.Type == nil {
		m.Type, m.From, m.To, m.Term, m.LogTerm = &f.Type, &f.From, &f.To, &f.Term, &f.LogTerm
		m.Index, m.Commit, m.RejectHint, m.Reject = &f.Index, &f.Commit, &f.RejectHint, &f.Reject
	}
	*f, m.Entries, room.first.entry.Data = fields, nil, nil
	return m
}

// addEntry gives the message one more entry.
func (room *raftRoom) addEntry(term uint64, data []byte) {
	m := &room.message
	logIndex := room.fields.Index + 1 + uint64(len(m.Entries))
	if len(m.Entries) > 0 {
		m.Entries = append(m.Entries, NewEntry(logIndex, term, data))
		return
	}
	room.entries[0], m.Entries = room.first.fill(logIndex, term, data), room.entries[:]
}

// CopyRaft returns a message that shares only its entries' data with m.
func CopyRaft(m *raftpb.Message) *raftpb.Message {
	room := new(raftRoom)
	c := room.fill(raftFields{m.GetType(), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), m.GetReject()})
	for _, e := range m.Entries {
		room.addEntry(e.GetTerm(), e.Data)
	}
	return c
}

// NewEntry returns a Raft entry, in one allocation.
func NewEntry(logIndex, term uint64, data []byte) *raftpb.Entry {
	return new(entryRoom).fill(logIndex, term, data)
}

// An entryRoom is a raftRoom for one entry.
type entryRoom struct {
	entry          raftpb.Entry
	logIndex, term uint64
}

// fill returns an entry, which is good until the next fill.
func (room *entryRoom) fill(logIndex, term uint64, data []byte) *raftpb.Entry {
	room.logIndex, room.term = logIndex, term
	room.entry.Index, room.entry.Term, room.entry.Data = &room.logIndex, &room.term, data
	return &room.entry
}
