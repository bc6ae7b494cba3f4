package replica

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// The comparison with etcd's Raft lets each send entries at its own pace. These tests are of that pace.

const (
	pacedTerm     = 9
	pacedFollower = 2
)

// A pacer leads a group of three, and the test plays one follower.
type pacer struct {
	peer
	t       *testing.T
	appends []span
}

// A span is an append: the entries after one log index, and up to another.
type span struct{ after, last uint64 }

// newPacer returns a leader that has won its term with entries of these terms.
func newPacer(t *testing.T, terms ...uint64) *pacer {
	p := &pacer{peer: peer{loop: loop.New(1)}, t: t}
	var had wal.Record
	had.Term, had.Vote = pacedTerm, 1
	for _, term := range terms {
		had.Entries = append(had.Entries, wal.Entry{Term: term})
	}
	a := &record.Access{
		Loop: p.loop, Logger: slog.New(slog.DiscardHandler), Shards: p, Meter: new(mail.Meter),
		Group: group.Group{Shards: make([]int, 3)}, Self: 1, Claim: store.Claim{Incarnation: 1},
	}
	p.Replica = new(Replica).Init(Config{Record: a, Log: wal.Open(a, had, nothing), Owner: p})
	p.lead()
	return p
}

func (p *pacer) Send(m mail.Raft) {
	if m.Type == mail.MsgApp && m.To == pacedFollower {
		p.appends = append(p.appends, span{m.Index, m.Index + uint64(len(m.Entries))})
	}
}

func (p *pacer) hear(m mail.Raft) {
	m.From, m.To, m.Term = pacedFollower, 1, pacedTerm
	p.Step(&m, 0, 0)
}

func (p *pacer) accept(logIndex uint64) { p.hear(mail.Raft{Type: mail.MsgAppResp, Index: logIndex}) }

func (p *pacer) reject(logIndex, hint, hintTerm uint64) {
	p.hear(mail.Raft{Type: mail.MsgAppResp, Reject: true, Index: logIndex, RejectHint: hint, LogTerm: hintTerm})
}

// hasSent demands just these appends since it was last called.
func (p *pacer) hasSent(when string, want ...span) {
	p.t.Helper()
	if !slices.Equal(p.appends, want) {
		p.t.Fatalf("%s, the leader sends %v, and should %v", when, p.appends, want)
	}
	p.appends = nil
}

// singly returns an append for each entry after one log index, and up to another.
func singly(after, last uint64) (appends []span) {
	for ; after < last; after++ {
		appends = append(appends, span{after, after + 1})
	}
	return appends
}

func TestAFollowerIsSentAWindowOfEntries(t *testing.T) {
	const window = maxFlying / MaxAppend
	p := newPacer(t)
	p.accept(1)
	p.hasSent("at first", span{0, 1})
	for range 3*window - 1 {
		p.Propose(make([]byte, MaxAppend-entryWeight))
	}
	p.hasSent("with no answer", singly(1, 1+window)...)
	p.hear(mail.Raft{Type: mail.MsgHeartbeatResp})
	p.hasSent("with its window full", span{1 + window, 1 + window})
	p.accept(3)
	p.hasSent("once two are acknowledged", singly(1+window, 3+window)...)
	if p.Replicating(pacedFollower) {
		t.Error("a follower that has not been sent the whole log could take over")
	}
	p.accept(3 + window)
	p.hasSent("once all are acknowledged", singly(3+window, 3+2*window)...)
	p.accept(3 + 2*window)
	p.hasSent("at the end", singly(3+2*window, 3*window)...)
	if !p.Replicating(pacedFollower) {
		t.Error("a follower that has been sent the whole log could not take over")
	}
}

func TestALeaderProbesWithOneAppendAtATime(t *testing.T) {
	p := newPacer(t, 1, 1, 1, 4, 4, 4, 4)
	p.hasSent("before any answer", span{7, 8})
	p.reject(5, 1, 1)
	p.hasSent("if another append is rejected")
	p.reject(7, 6, 2)
	p.hasSent("if the follower's log ends in term 2", span{3, 8})
	p.Propose(nil)
	p.hasSent("while that is unanswered")
	p.hear(mail.Raft{Type: mail.MsgHeartbeatResp})
	p.hasSent("if that may be lost", span{3, 9})
	p.accept(9)
	p.Propose(nil)
	p.Propose(nil)
	p.hasSent("once the logs agree", singly(9, 11)...)
	p.reject(10, 9, pacedTerm)
	p.hasSent("if one was lost", span{9, 11})
	p.accept(10)
	p.hasSent("if only a part is acknowledged", span{10, 11})
	p.Restarted(pacedFollower)
	p.hear(mail.Raft{Type: mail.MsgHeartbeatResp})
	p.hasSent("to the follower's next worker", span{10, 11})
	p.reject(10, 3, 1)
	p.hasSent("if a zombie rejects that")
}

func TestATermsFirstEntriesDoNotWaitForItsProbe(t *testing.T) {
	p := newPacer(t, 1, 1)
	p.Propose(nil)
	p.Propose(nil)
	p.hasSent("before any answer", singly(2, 5)...)
	p.reject(3, 2, 1)
	p.hasSent("if one has overtaken the probe")
	p.accept(3)
	p.hasSent("once the probe is answered", span{3, 5})

	p = newPacer(t, 1, 1)
	p.hasSent("at first", span{2, 3})
	for _, n := range []group.Node{1, 3} {
		p.accepted(&mail.Raft{From: n, Index: 3})
	}
	p.Propose(nil)
	p.hasSent("once the others have committed without it")
}

func TestAFollowerBehindTheLogIsLeftToCopyASnapshot(t *testing.T) {
	p := newPacer(t, 1, 1, 1, 1)
	p.log.SetRoot(state.Root{LogIndex: 3, Term: 1})
	p.log.Forget(3)
	p.hasSent("at first", span{4, 5})
	p.reject(4, 2, 1)
	p.hear(mail.Raft{Type: mail.MsgHeartbeatResp})
	if p.hasSent("without the entry that is due"); !p.NeedsSnapshot(pacedFollower) {
		t.Error("the follower needs no snapshot")
	}
	p.accept(3)
	if p.hasSent("after the copy", span{3, 5}); p.NeedsSnapshot(pacedFollower) {
		t.Error("the follower still needs a snapshot")
	}
}
