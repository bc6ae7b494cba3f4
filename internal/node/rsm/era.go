package rsm

import (
	"bytes"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Receipts make a message take effect once only while neither group goes back. So each setback begins an era, no
// message crosses from one era to another, and the scopes that it may concern are told. A group that has no peers logs none of that.

// peerRows has a row for each group and each scope that has corresponded with it. The empty name stands for any group.
var peerRows = lsm.AppendFamily(nil, peerFamily, "")

func peerKey(group, scope string) []byte {
	key := append(make([]byte, 0, len(peerRows)+1+len(group)+len(scope)), peerRows...)
	return append(append(append(key, byte(len(group))), group...), scope...)
}

func scopeOfPeer(key []byte) string {
	names := key[len(peerRows):]
	return string(names[1+names[0]:])
}

func (t *tx) notePeer(group string) {
	if key := peerKey(group, t.scope); t.txn.Peek(key) == nil {
		t.txn.Put(key, []byte{})
		t.txn.Put(peerKey("", t.scope), []byte{})
		t.outbox.Peers = true
	}
}

// admits reports whether a message may be applied now, by an entry under a version. If not, its sender tries again.
func (s *State) admits(e *state.Envelope, version uint32) bool {
	s.called = true
	switch box := s.applied.Outbox; {
	//guard:message-waits-for-receivers-version false
	case e.Version > version:
		return false
	//guard:group-that-is-set-back-takes-no-message-before-its-era false
	case s.OwesEra():
		return false
	case !box.Peers && e.Era > box.Era: // it has nothing to recheck, so it takes the sender's word
		return true
	default:
		//guard:message-stays-in-its-era true
		return e.Era == box.Era
	}
}

// OwesEra reports whether the group's own setback must be logged before any other command: see OwnEra.
func (s *State) OwesEra() bool {
	box := &s.applied.Outbox
	return box.Own != s.cfg.Era && (box.Peers || s.called)
}

// OwnEra returns the command that logs the group's own setback. Any era in its log is from before that, whatever its number.
func (s *State) OwnEra() state.Command { return eraCommand(s.cfg.Era, s.cfg.Era, []string{""}) }

// NextEra returns the command that takes the group to the catalog's era, unless it is there.
func (s *State) NextEra(eras state.Eras) (c state.Command, due bool) {
	box := s.applied.Outbox
	if !box.Peers || eras.Era <= box.Era || s.OwesEra() {
		return c, false
	}
	return eraCommand(eras.Era, box.Own, eras.After(box.Era)), true
}

func eraCommand(era, own uint64, setBack []string) state.Command {
	var w codec.Writer
	w.Uint(era)
	w.Uint(own)
	for _, group := range setBack[:min(len(setBack), state.MaxSetbacks)] {
		w.String(group)
	}
	return state.Command{ID: "era", Body: w, Envelope: newEra}
}

// beginEra reads nothing, so it never waits for a fetch.
func (t *tx) beginEra(body []byte) {
	r := codec.NewReader(body)
	t.outbox.Era, t.outbox.Own = r.Uint(), r.Uint()
	for r.Len() > 0 && t.outbox.Peers {
		//guard:new-era-has-peers-rechecked t.post(letter{Letter: Letter{kind: sweepLetter, Name: r.String()}}) => _ = r.String()
		t.post(letter{Letter: Letter{kind: sweepLetter, Name: r.String()}})
	}
}

// sweep leaves a recheck for the next few of a group's peers, and a sweep for the rest. Whether a
// retired scope's row is still there differs from leader to leader, so it counts for nothing.
func (t *tx) sweep(l letter) {
	var scopes []string
	all := peerKey(l.Name, "")
	for key := range t.txn.Scan(peerKey(l.Name, string(l.command))) {
		if !bytes.HasPrefix(key, all) || len(scopes) > state.MaxSent {
			break
		}
		if scope := scopeOfPeer(key); !t.txn.Retired(owner(key, nil)) {
			scopes = append(scopes, scope)
		}
	}
	for i, scope := range scopes {
		if i == state.MaxSent {
			t.enter("")
			t.post(letter{Letter: Letter{kind: sweepLetter, Name: l.Name}, command: []byte(scope)})
			return
		}
		t.enter(scope)
		t.post(letter{Letter: Letter{kind: recheckLetter, Name: l.Name}})
	}
	t.enter("")
}
