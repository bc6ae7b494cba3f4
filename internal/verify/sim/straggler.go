package sim

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A straggler is a gateway that is behind with the news, and sends its calls to leaders
// that have been deposed. A real group client asks all round and soon knows better, so by
// itself it would seldom put a stale leader to the test.
type straggler struct {
	*process
	calls []*operation // by serial
}

var stragglerAddress = mailbox.Address{Lane: mailbox.AnyLane, Name: "straggler"}

func (w *world) startStraggler() {
	s := &straggler{process: w.spawn(stragglerAddress.Name, w.gateways[0].host), calls: []*operation{nil}}
	s.deliver = s.hear
	s.listen(stragglerAddress)
	w.straggler = s
}

// askTheDeposed sends a call to each of a route's deposed leaders.
func (w *world) askTheDeposed(r *route) {
	if len(r.sailings) == 0 {
		return
	}
	for _, k := range w.deposed(r) {
		op := w.invent(r)
		if w.chance(0.85) {
			op = r.operation(pick(w.dice, r.sailings...), readOfSeats)
		}
		if w.plan.followers > 0 && w.chance(0.5) {
			op = r.follow(w.Uint64N(uint64(len(r.models))+1), mail.Hold)
		}
		w.reach("a deposed leader is sent a call")
		w.straggler.ask(k, op)
	}
}

// ask sends a call to one worker. In time its client gives up, and tries a real gateway.
func (s *straggler) ask(k *instance, op *operation) {
	w := s.w
	w.open(op, s.name, func() {})
	request := op.Request
	request.Group = op.route.ID
	request.GroupClient, request.Serial = s.name, uint64(len(s.calls))
	request.Wall = genesis + w.now.Milliseconds()
	s.calls = append(s.calls, op)
	w.passLetter(letter{s.process, k.Slot.Address(), mail.Encode(&request)}, k.process)
	w.after(2*time.Second, func() { w.try(op, pick(w.dice, w.gateways...)) })
}

func (s *straggler) hear(letter []byte) {
	messages, _ := mail.Decode(letter) // a damaged letter is a lost letter
	for _, m := range messages {
		reply, ok := m.(*mail.Reply)
		if !ok {
			continue
		}
		s.w.reach("a deposed leader replies to a call")
		op := s.calls[reply.Serial]
		if op == nil { // the reply only names a leader
			continue
		}
		read, shared := op.Verb != mail.Write, s.w.plan.nodesPerWorker > 1
		s.w.count(deposedLeaderRead, read && !shared)
		s.w.count(deposedSharedLeaderRead, read && shared)
		if reply.Verdict != mail.Answered {
			continue
		}
		if read && reply.Term < op.beganIn {
			s.w.fail(ConfirmedLeader, "%v is answered in term %d, and term %d had a leader before it began", op, reply.Term, op.beganIn)
		}
		if !op.answered {
			s.w.settle(op, s.name, reply.Outcome)
		}
	}
}
