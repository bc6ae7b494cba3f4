package main

import (
	"encoding/binary"
	"testing"

	sm "github.com/lni/dragonboat/v4/statemachine"
)

// A local peer answers at once.
type local func(*request) outcome

func (l local) send(r *request) { r.finish(l(r)) }
func (local) close()            {}

func TestVerifyCanFail(t *testing.T) {
	ledger, held := newSeats(0, 0), map[uint32]bool{}
	for name, tc := range map[string]struct {
		peer  local
		right bool
	}{
		"right":               {func(r *request) outcome { return outcome(must(ledger.Update(sm.Entry{Cmd: r.command[:]})).Value) }, true},
		"grants a seat twice": {func(*request) outcome { return granted }, false},
		"refuses a free seat": {func(*request) outcome { return taken }, false},
		"forgets request ids": {func(r *request) outcome {
			defer func() { held[r.seat()] = true }()
			return outcomeOf(!held[r.seat()])
		}, false},
	} {
		var reqs []*request
		for i := range uint32(20) {
			r := &request{command: newCommand(0)}
			binary.BigEndian.PutUint32(r.command[16:], i/2) // two ask for each seat
			reqs = append(reqs, r)
		}
		offer(tc.peer, reqs, now())
		if v := verify(tc.peer, reqs); (v.wrong == 0) != tc.right {
			t.Errorf("a peer that is %q: %v", name, v)
		}
	}
}
