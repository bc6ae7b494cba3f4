package groupclient

import "github.com/ferrybook/mayfly/internal/proto/mail"

// cue has the followers that a leader has named tell it the time for a write that is about to leave.
// That is one letter sooner than the leader could ask them: see node/cue.go.
//
// A repeat gets none. Something is wrong by then, and more mail would not help. Nor does a call
// to a group that has never answered, whose leader is a guess.
func (c *Core) cue(k *call) {
	d := k.to
	if k.Verb != mail.Write || d.relay != 0 || d.answered < 0 || d.gate.tellers == (mail.Tellers{}) {
		return
	}
	//guard:each-cue-has-its-own-nonce 1
	k.Nonce = c.loop.Rand().Uint64() | 1<<63
	for _, n := range d.gate.tellers {
		if d.Has(n) {
			c.out.Send(d.slots[n-1], &mail.Cue{Group: d.ID, Leader: d.leader, Nonce: k.Nonce})
		}
	}
}
