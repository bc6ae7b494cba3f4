package sim

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// withCorrespondents runs a test on three routes with workers of their own. The first has sent the second a message.
func withCorrespondents(t *testing.T, test func(d idleGroups, from, to *route)) {
	withCorrespondentsIn(t, 1, test)
}

// withCorrespondentsIn has so many of those routes share each worker.
func withCorrespondentsIn(t *testing.T, nodesPerWorker int, test func(d idleGroups, from, to *route)) {
	t.Parallel()
	for seed := range uint64(2) {
		opt := options()
		if *traced {
			opt.Trace = os.Stdout
		}
		w := newWorld(newDice(seed), plan{
			sizes: []int{3, 3, 3}, nodesPerWorker: nodesPerWorker, keepers: 1, scale: 1, messages: true, wary: true,
			retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 5 * ms, P99: 10 * ms}, mailDelay: ms,
		}, opt)
		w.startKeeper(0, w.newHost("keeper"))
		d, from, to := idleGroups{&service{w, t, w.routes[0]}}, w.routes[0], w.routes[1]
		d.runFor(recovery, nil)
		d.askNow(from.post(sendTo(to, "a")), 0)
		d.runFor(time.Second, nil)
		test(d, from, to)
		w.awaitMessages()
		w.readBack()
		if f := w.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

func sendTo(r *route, name string) string {
	return fmt.Sprintln("send", name, r.Name, 0, postScope, 0, 0)
}

func (r *route) post(command string) *operation {
	op := &operation{route: r}
	op.Verb, op.Scope, op.ID, op.Body = mail.Write, postScope, r.nextKey(), []byte(command)
	return op
}

func (d idleGroups) start(op *operation) *operation {
	d.begin(op, d.gateways[0], func() {})
	return op
}

// silence has all mail to a route's workers lost, until the function that it returns is called.
func (d idleGroups) silence(r *route) (end func()) {
	for _, n := range r.Nodes() {
		d.stalled[r.slot(n).Address().Name] = nil
	}
	return func() { clear(d.stalled) }
}

// refuses reports whether a route refuses a write at once, for overload.
func (d idleGroups) refuses(op *operation) (refused bool) {
	g, logged := d.gateways[1], len(op.route.decisions)
	g.post(func() {
		g.groupClient.Do(op.route.Group, op.Request, func(_ state.Outcome, err error) { refused = err == groupclient.ErrBusy })
	})
	d.runFor(50*ms, nil)
	return refused && len(op.route.decisions) == logged
}

func TestWritesThatWaitForASilentRouteHoldUpNoOthers(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		term, end := from.term, d.silence(to)
		for i := range 200 {
			d.start(from.post([]string{sendTo(to, fmt.Sprint(i)), "await"}[i%2]))
		}
		for range 12 { // longer than a call lasts
			d.runFor(time.Second, nil)
			booking, elsewhere := d.start(from.operation("s1", open)), d.start(from.post(sendTo(d.routes[2], "b")))
			d.demand("other writes are answered", 200*ms, func() bool { return booking.answered && elsewhere.answered })
		}
		if !d.refuses(from.post(sendTo(to, "a"))) {
			t.Error("a write that sends to a silent route is taken")
		}
		if from.term != term {
			t.Error("the leader has resigned")
		}
		if s := d.keepers[0].summary(); s.MessagesOwed != 100 || s.MessagesOverdue != 100 {
			t.Errorf("the keeper knows of %d messages, of which %d are overdue", s.MessagesOwed, s.MessagesOverdue)
		}
		end()
	})
}

// Bug WE4. Every worker and shard is well.
func TestAMessageFindsItsWayWithoutAKeeper(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		h, cuts := d.keepers[0].host, d.cuts
		d.cuts = append(d.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
		arrives := func(r *route) bool {
			op := d.start(from.post(sendTo(r, "b")))
			return d.runFor(recovery, func() bool { return op.answered && len(from.latest().outbox) == 0 })
		}
		if !arrives(to) {
			t.Fatal("a route that the worker knows has not replied")
		}
		if !arrives(d.routes[2]) {
			t.Error("a first message has no reply")
		}
		d.cuts = cuts
	})
}

func TestARouteIsOwedOnlySoManyReplies(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end, batch := d.silence(to), ""
		for i := range 64 {
			batch += sendTo(to, fmt.Sprint(i))
		}
		for range 16 {
			d.start(from.post(batch))
		}
		d.demand("they are logged", time.Second, func() bool { return len(from.latest().outbox) == 1024 })
		if !d.refuses(from.post(sendTo(to, "a"))) {
			t.Error("a client adds a message to 1,024")
		}
		d.askNow(from.post("later"+sendTo(to, "a")[len("send"):]), 1)
		d.demand("a timer adds one", time.Second, func() bool { return len(from.latest().outbox) == 1025 })
		end()
	})
}

// A touchy machine panics at a message with 9 hops, and at the reply to a sore one, for as long as it is unwell.
type touchy struct {
	postLedger
	well *bool
}

func (m touchy) Apply(tx state.Tx, command []byte) []byte {
	if string(command) == "9" && !*m.well {
		panic("a message")
	}
	return m.postLedger.Apply(tx, command)
}

func (m touchy) Replied(tx state.Tx, name string, command []byte, r state.Reply) {
	if name == sore && !*m.well {
		panic("a reply")
	}
	m.postLedger.Replied(tx, name, command, r)
}

func TestAPanicHoldsUpOnlyItsOwnName(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		well := false
		d.program = programOf(touchy{well: &well})
		d.killWorkers()
		d.start(from.post(fmt.Sprintln("send a", to.Name, 0, postScope, 9, 0) + sendTo(to, "a") + sendTo(to, sore) + sendTo(to, sore)))
		d.runFor(10*time.Second, nil)
		if d.askNow(from.post(sendTo(to, "b")), 0); d.runFor(time.Second, nil) || len(from.latest().outbox) != 4 {
			t.Errorf("%d messages wait, and should be 4", len(from.latest().outbox))
		}
		if panics := d.result.Paths["the machine panicked"]; panics < 4 || panics > 12 {
			t.Errorf("the machine has panicked %d times in 10 s", panics)
		}
		well = true
	})
}

// Bug BC4. A reply that a group is gone may change, for as long as it is not saved.
func TestAWriteWhoseRepliedPanicsIsAnsweredAndSoIsItsRetry(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		well := false
		d.program = programOf(touchy{well: &well})
		d.killWorkers()
		first := d.start(from.post(sendTo(to, sore)))
		d.demand("the write is answered", 2*recovery, func() bool { return first.answered })
		d.runFor(40*time.Second, nil)
		retry := d.start(&operation{route: from, Request: first.Request, repeat: true})
		d.demand("its retry is answered", 200*ms, func() bool { return retry.answered })

		lost := from.post(fmt.Sprintln("send", sore, "nowhere", 0, postScope, 0, 0))
		lost.Scope += "1"
		d.start(lost)
		d.runFor(2*time.Second, nil)
		well = true
	})
}

// A wasteful machine's Replied and Recheck break a limit, for as long as it is unwell.
type wasteful struct {
	postLedger
	well *bool
}

func (m wasteful) Replied(tx state.Tx, name string, command []byte, r state.Reply) {
	m.postLedger.Replied(tx, name, command, r)
	m.waste(tx)
}

func (m wasteful) Recheck(tx state.Tx, group string) {
	m.postLedger.Recheck(tx, group)
	m.waste(tx)
}

func (m wasteful) waste(tx state.Tx) {
	if !*m.well {
		tx.Put(strings.Repeat("k", state.MaxKey+1), nil)
	}
}

// Bug BC8.
func TestAReplyOrRecheckThatBreaksALimitIsShownAndTriedAgain(t *testing.T) {
	for _, name := range []string{"reply", "recheck"} {
		t.Run(name, func(t *testing.T) {
			withCorrespondents(t, func(d idleGroups, from, to *route) {
				well := true
				d.program = programOf(wasteful{well: &well})
				d.killWorkers()
				d.call(hold, recovery)
				if well = false; name == "reply" {
					d.start(from.post(sendTo(to, sore) + "retire"))
				} else {
					d.eras = state.Eras{Era: 1, Setbacks: []state.Setback{{Group: to.Name, Era: 1}}}
					d.relist()
				}
				d.runFor(mail.Overdue+3*time.Second, nil)
				if s := d.keepers[0].summary(); len(from.latest().outbox) != 1 || s.MessagesOverdue != 1 || d.result.Paths["the machine panicked"] == 0 {
					t.Errorf("it is dropped in silence: %d letters wait, and %d are overdue", len(from.latest().outbox), s.MessagesOverdue)
				}
				well = true
				d.runFor(time.Minute, nil)
			})
		})
	}
}

// Some other route is set back while a reply is on its way. It comes after the sender has heard of that, or in the same turn.
func TestAReplyDoesNotCrossIntoANewEra(t *testing.T) {
	for name, pause := range map[string]time.Duration{"late": 50 * ms, "unlogged": 0} {
		t.Run(name, func(t *testing.T) {
			withCorrespondents(t, func(d idleGroups, from, to *route) {
				leader, applied := from.leader, len(to.decisions)
				var messenger string
				for messenger = range leader.apart {
					d.stalled[messenger] = nil
				}
				d.start(from.post(sendTo(to, "a")))
				d.demand("the message is applied", time.Second, func() bool { return len(to.decisions) > applied })
				d.runFor(10*ms, nil)
				d.eras = state.Eras{Era: 1, Setbacks: []state.Setback{{Group: "elsewhere", Era: 1}}}
				d.relist()
				replies, news := d.stalled[messenger], letter{d.keepers[0], leader.Slot.Address(), mail.Encode(&mail.NewEra{Groups: []group.ID{from.ID}, Eras: d.eras})}
				clear(d.stalled)
				if pause > 0 {
					leader.receive(news)
					d.runFor(pause, nil)
				}
				for _, l := range replies {
					leader.receive(l)
				}
				leader.post(leader.loop.RunDeferred)
				leader.receive(news)
			})
		})
	}
}

// The sender's log has a message that its receiver has yet to see, and knows nothing of the setback.
func TestASuccessorSendsNothingInItsPredecessorsEra(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end := d.silence(to)
		d.askNow(from.post("later"+sendTo(to, "a")[len("send"):]), 0) // so no client's retry has the era logged early
		d.runFor(time.Second, nil)
		d.killWorkers()
		d.world.end(from, from.Group).finishAtOnce()
		d.runFor(100*ms, nil)
		d.silence(to) // which forgets the predecessor's letters
		d.runFor(recovery, nil)
		eras := map[uint64]bool{}
		for _, l := range slices.Concat(slices.Collect(maps.Values(d.stalled))...) {
			messages, _ := mail.Decode(l.bytes)
			for _, m := range messages {
				if r, ok := m.(*mail.Request); ok && r.Envelope != nil {
					eras[r.Envelope.Era] = true
				}
			}
		}
		if end(); eras[0] || !eras[1] {
			t.Errorf("a successor has sent messages in the eras %v", eras)
		}
	})
}

func TestAnEraWakesOnlyTheSleepersThatHavePeers(t *testing.T) {
	withSleepers(t, 3, func(p *plan) { p.messages = true }, func(d idleGroups) {
		from, to, loner := d.routes[0], d.routes[1], d.routes[2]
		d.askNow(from.post(sendTo(to, "a")), 0)
		d.fallAsleep()
		d.runFor(10*time.Second, nil)
		term := loner.term
		d.world.end(to, to.Group).finishAtOnce()
		d.awaitMessages()
		if d.fallAsleep(); loner.term != term {
			t.Error("a route with no peers was woken")
		}
		d.stayAsleep("an era that has been logged", 30*time.Second)
	})
}

// In a few seeds the sender is given an old list, and the group that has ended replies.
func TestASenderStaysAwakeUntilItsReply(t *testing.T) {
	unanswered := 0
	withSleepersInSeeds(t, 8, 2, func(p *plan) { p.messages = true }, func(d idleGroups) {
		from, to := d.routes[0], d.routes[1]
		succession := d.world.end(to, to.Group)
		d.askNow(from.post("later"+sendTo(to, "a")[len("send"):]), 0)
		d.demand("the message is sent", recovery, func() bool { return len(from.latest().outbox) > 0 })
		if slept := d.runFor(patience, d.allAsleep); len(from.latest().outbox) > 0 {
			if unanswered++; slept {
				t.Error("a route sleeps with a message in its outbox")
			}
		}
		succession.finishAtOnce()
		d.awaitMessages()
	})
	if unanswered == 0 {
		t.Error("every message was answered")
	}
}

// Bug ZF1. There is room for two routes to be awake.
func TestSendersLeaveTheirReceiversAPlace(t *testing.T) {
	withSleepers(t, 4, func(p *plan) { p.messages, p.mostAwake = true, 2 }, func(d idleGroups) {
		for i, from := range d.routes[:2] {
			d.start(from.post("later" + sendTo(d.routes[2+i], "a")[len("send"):]))
		}
		owed := func() int { return len(d.routes[0].latest().outbox) + len(d.routes[1].latest().outbox) }
		d.demand("both have sent", recovery, func() bool { return owed() == 2 })
		d.demand("the messages are answered", 4*patience, func() bool { return owed() == 0 })
	})
}
