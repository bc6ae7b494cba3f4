package sim

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// With Options.Messages, half the calls go to scopes that send each other messages, in the same routes as the bookings.
// The checks here hold for any machine's messages.

const (
	postScope = "post"
	sore      = "sore" // the name of a message whose Replied a test may have fail
)

// A postLedger is the ledger, but for those scopes. Each has a checksum of all that it has been told, in order.
type postLedger struct{ ledger.Ledger }

func isPost(scope string) bool { return strings.HasPrefix(scope, postScope) }

func (m postLedger) Query(tx state.Tx, query []byte) []byte {
	if !isPost(tx.Scope()) {
		return m.Ledger.Query(tx, query)
	}
	sum, _ := tx.Get("sum")
	return sum
}

func tell(tx state.Tx, news ...any) []byte {
	sum, _ := tx.Get("sum")
	sum = fmt.Append(nil, crc32.ChecksumIEEE(fmt.Appendln(sum, news...)))
	tx.Put("sum", sum)
	return sum
}

// owe counts the scope's messages that have no reply.
func owe(tx state.Tx, more int) int {
	stored, _ := tx.Get("owed")
	owed, _ := strconv.Atoi(string(stored))
	tx.Put("owed", fmt.Append(nil, owed+more))
	return owed + more
}

// Apply takes lines. A message's command is a number, and unless that is 0 it is passed back with one less.
func (m postLedger) Apply(tx state.Tx, command []byte) []byte {
	if !isPost(tx.Scope()) {
		return m.Ledger.Apply(tx, command)
	}
	send := func(name string, to state.Address, hops int, within time.Duration) {
		owe(tx, +1)
		tx.Send(name, to, fmt.Append(nil, hops), within)
	}
	from, isMessage := tx.Sender()
	if hops, _ := strconv.Atoi(string(command)); isMessage && hops > 0 {
		send("back", from, hops-1, 0)
	}
	for line := range strings.Lines(string(command)) {
		var verb, name string
		var to state.Address
		var hops int
		var within time.Duration
		switch fmt.Sscan(line, &verb, &name, &to.Group, &to.ID, &to.Scope, &hops, &within); verb {
		case "send":
			send(name, to, hops, within)
		case "later":
			tx.SetTimer(name, tx.Now()+200, []byte("send"+line[len(verb):]))
		case "await":
			if owe(tx, 0) > 0 {
				tx.Wait()
			}
		case "alarm":
			tx.Alarm(name, 1)
		case "retire":
			tx.Retire()
		}
	}
	return tell(tx, from, command[:min(len(command), 1000)], tx.Era()) // a long one is slow to print
}

func (m postLedger) Replied(tx state.Tx, name string, command []byte, r state.Reply) {
	if !isPost(tx.Scope()) {
		any(m.Ledger).(state.Correspondent).Replied(tx, name, command, r)
		return
	}
	if sum := tell(tx, name, command, r); owe(tx, -1) == 0 {
		tx.Note(sum)
	}
}

func (m postLedger) Recheck(tx state.Tx, group string) {
	if !isPost(tx.Scope()) {
		any(m.Ledger).(state.Correspondent).Recheck(tx, group)
		return
	}
	if tell(tx, "recheck", group); group != "" {
		owe(tx, +1)
		tx.Send("recheck", state.Address{Group: group, Scope: tx.Scope()}, []byte("0"), 0)
	}
}

func (p *plan) withMessages(d dice) {
	p.messages, p.deployments = true, false
	if len(p.sizes) == 1 {
		p.sizes, p.nodesPerWorker = append(p.sizes, p.sizes[0]), pick(d, 1, 2)
	}
}

func (w *world) inventPost(r *route) *operation {
	scope := func() string { return fmt.Sprint(postScope, w.IntN(3)) }
	op := &operation{route: r}
	if op.Verb, op.Scope = mail.Read, scope(); w.chance(0.15) {
		return op
	}
	op.Verb, op.ID = mail.Write, r.nextKey()
	if w.chance(0.4) {
		op.Expires = genesis + (w.now + w.span(10*ms, 4*longestWait)).Milliseconds()
	}
	switch {
	case op.Scope == postScope+"2" && w.chance(0.1):
		op.Body = []byte("retire")
		return op
	case w.chance(0.15):
		op.Body = []byte("await\n")
	}
	for range 1 + w.IntN(3) {
		to := pick(w.dice, w.routes...)
		name, id := to.Name, pick(w.dice, 0, 0, 0, 0, to.RouteID(), to.RouteID(), to.RouteID(), to.RouteID()+77)
		if w.chance(0.05) {
			name, id = "nowhere", 0
		} else if w.catalog != nil && w.chance(0.3) {
			name, id = pick(w.dice, w.catalog.names...), 0 // which may be about to be made
		}
		verb, within := pick(w.dice, "send", "send", "send", "send", "later"), pick(w.dice, 0, 0, w.span(ms, longestWait).Round(ms))
		op.Body = fmt.Appendln(op.Body, verb, pick(w.dice, "a", "b"), name, uint64(id), scope(), pick(w.dice, 0, 0, 1, 2), int64(within))
	}
	return op
}

// A dispatch is a message that has been committed, and what has become of it.
type dispatch struct {
	*posting
	homeless bool            // its address had no route then
	triedIn  map[uint64]bool // the eras in which its receiver has logged it
	outcomes []state.Outcome // of those tries
}

func (w *world) named(name string) *route {
	if i := slices.IndexFunc(w.routes, func(r *route) bool { return r.Name == name }); i >= 0 {
		return w.routes[i]
	}
	return nil
}

func (r *route) hasAddress(a state.Address) bool {
	return r != nil && r.Name == a.Group && (a.ID == 0 || a.ID == uint64(r.RouteID()))
}

// checkMessages is told of each command that is committed, with the models before and after it.
func (w *world) checkMessages(r *route, before, after *model, c state.Command, o state.Outcome) {
	switch {
	case c.Is(state.Message):
		w.checkDelivery(r, before, after, c, o)
	case rsm.IsNotice(c):
		w.reach("a notice is logged")
	case c.Is(state.Settlement):
		w.checkSettlement(r, before, c)
	case c.Is(state.NewEra):
		era, setBack := decodeEra(c)
		for _, s := range w.eras.Setbacks {
			if before.era < s.Era && s.Era <= era && !slices.Contains(setBack, s.Group) && !slices.Contains(setBack, "") {
				w.fail(Messages, "%s begins era %d, and does not recheck %s", r.Name, era, s.Group)
			}
		}
	}
	for _, p := range after.postedAt(after.index) {
		if r.sent == nil {
			r.sent = map[rsm.LetterID]*dispatch{}
		}
		r.sent[p.id] = &dispatch{posting: p, homeless: !w.named(p.to.Group).hasAddress(p.to), triedIn: map[uint64]bool{}}
	}
}

// overtakes reports whether a message of the same name is still ahead of one.
func (m *model) overtakes(p *posting) bool {
	first := slices.IndexFunc(m.outbox, func(o *posting) bool { return o.scope == p.scope && o.name == p.name && o.to.Group != "" })
	return first >= 0 && slices.Index(m.outbox, p) > first
}

func (w *world) checkDelivery(r *route, before, after *model, c state.Command, o state.Outcome) {
	var index uint64
	var ordinal int
	if parts := strings.Split(c.ID, "-"); len(parts) == 4 {
		index, _ = strconv.ParseUint(parts[1], 36, 64)
		ordinal, _ = strconv.Atoi(parts[3])
	}
	e, from := c.Envelope, w.named(c.Envelope.From.Group)
	d := from.sent[rsm.LetterID{Index: index, Ordinal: uint8(ordinal)}]
	switch w.reach("a message is logged"); {
	case d == nil || !from.hasAddress(e.From) || d.scope != e.From.Scope || !bytes.Equal(d.command, c.Body) || d.expires != c.Expires:
		w.fail(Messages, "%s logs the message %q, which %s has not committed", r.Name, c.ID, from.Name)
	case !r.hasAddress(d.to) || d.to.Scope != c.Scope:
		w.fail(Messages, "%s/%s logs a message for %+v", r.Name, c.Scope, d.to)
	case from.latest().overtakes(d.posting):
		w.fail(Messages, "the message %q of %s overtakes another of its name", c.ID, from.Name)
	case e.Era < r.Era && !r.succeeded && r.log[len(r.log)-1].Term > r.inherited, e.Era < before.era, e.Era > before.era && len(before.peers) > 0:
		w.fail(Messages, "%s logs a message of era %d in era %d", r.Name, e.Era, max(before.era, r.Era))
	default:
		if after.decided == before.decided {
			w.reach("a message is logged again")
		}
		d.triedIn[e.Era], d.outcomes = true, append(d.outcomes, o)
	}
}

func (w *world) checkSettlement(r *route, m *model, c state.Command) {
	switch p := m.settles(c); {
	case p == nil:
		w.fail(Messages, "%s logs a reply or a recheck that its outbox does not wait for", r.Name)
	case p.to.Group == "":
		w.reach("a recheck is logged")
	case m.overtakes(p):
		w.fail(Messages, "%s logs a reply that overtakes another of its name", r.Name)
	case !w.isTrue(r.sent[p.id], responseIn(c)):
		w.fail(Messages, "%s logs the reply %+v to %+v, which it was never given", r.Name, responseIn(c), *p)
	case responseIn(c).Status != state.Gone && !r.sent[p.id].triedIn[m.era]:
		w.fail(Messages, "%s logs a reply in era %d, which it was given in another", r.Name, m.era)
	default:
		w.reach("a reply is logged with status " + strconv.Itoa(int(responseIn(c).Status)))
	}
}

// isTrue reports whether a message may have had a response by now.
func (w *world) isTrue(d *dispatch, p state.Response) bool {
	if p.Status == state.Gone {
		return d.homeless && p.From == d.to
	}
	to := w.named(d.to.Group)
	return to.hasAddress(p.From) && p.From.ID != 0 && p.From.Scope == d.to.Scope &&
		slices.ContainsFunc(d.outcomes, func(o state.Outcome) bool { return o.Status == p.Status && bytes.Equal(o.Answer, p.Answer) })
}

// checkReplies is told of each write that is answered as decided.
func (w *world) checkReplies(op *operation) {
	r, got := op.route, op.outcome
	sent := modelAt(r.models, got.Index).postedAt(got.Index)
	if len(sent) != len(got.Replies) {
		w.fail(Messages, "%v has sent %d messages, and is answered with %d replies", op, len(sent), len(got.Replies))
		return
	}
	for i, p := range sent {
		w.reach("a write is answered with a reply")
		switch reply := got.Replies[i]; {
		case !w.isTrue(r.sent[p.id], reply):
			w.fail(Messages, "%v is answered with the reply %+v, which has not been given", op, reply)
		case !slices.Contains(r.latest().outbox, p):
		case reply.Status == state.Gone:
			w.fail(Messages, "%v is told that a group is gone, and may yet be sent to it", op)
		case p.name != sore:
			w.fail(Messages, "%v is answered before its reply is saved, so a read is stale", op)
		}
	}
}

// messagesMayStall reports whether some route may never answer. Clocks that are far apart refuse each other's IDs.
func (w *world) messagesMayStall() bool {
	return slices.ContainsFunc(w.groups(), func(r *route) bool { return r.ruined || !w.timely(r) })
}

// owedAnswers returns those of a route's operations that must be answered once there are no faults.
func (w *world) owedAnswers(r *route) []*operation {
	if !w.plan.messages || !w.messagesMayStall() {
		return r.operations
	}
	return slices.DeleteFunc(slices.Clone(r.operations), func(op *operation) bool { return op.Verb == mail.Write && (isPost(op.Scope) || w.plan.journeys) })
}

// awaitMessages demands that every message is answered and every era is logged, though nobody calls.
func (w *world) awaitMessages() {
	var behind *route
	settled := func() bool {
		i := slices.IndexFunc(w.routes, func(r *route) bool {
			m := r.latest()
			return len(m.outbox) > 0 || len(m.peers) > 0 && m.era != w.eras.Era
		})
		if i >= 0 {
			behind = w.routes[i]
		}
		return i < 0
	}
	if !w.messagesMayStall() && !w.runFor(patience, settled) && !w.messagesMayStall() {
		m := behind.latest()
		w.fail(Liveness, "after %v without faults, %s has %d letters in its outbox, and is in era %d of %d", patience, behind.Name, len(m.outbox), m.era, w.eras.Era)
	}
}

// beginEra is told of a route whose successor has gone live, with a log that ends in a term.
func (w *world) beginEra(r *route, term uint64) {
	w.eras.Era++
	r.First, r.Era, r.inherited = r.predecessor.RouteID(), w.eras.Era, term
	w.eras.Setbacks = append(slices.Clip(w.eras.Setbacks), state.Setback{Group: r.Name, Era: r.Era})
}

// A listing stands in for a keeper's steward in a run with no catalog.
type listing struct {
	w        *world
	registry func([]group.ID, func([]group.Group, error))
	known    []mail.Listed
	eras     state.Eras
}

func (l *listing) refresh() { l.known, l.eras = l.w.listed(), l.w.eras }

func (w *world) listed() (all []mail.Listed) {
	for _, r := range w.routes {
		all = append(all, mail.Listed{Group: r.Group, Revision: uint64(w.now) + 1, Live: !r.ended})
	}
	return all
}

func (l *listing) Eras() state.Eras { return l.eras }

func (l *listing) LookUp(q *mail.Lookup, answer func(*mail.Listing)) {
	answer(&mail.Listing{Number: q.Number, Groups: l.known})
	l.registry(nil, func(_ []group.Group, err error) {
		if err == nil {
			answer(&mail.Listing{Number: q.Number, Groups: l.w.listed(), Confirmed: true})
		}
	})
}

// answerLookups stands in for a gateway's copy of the list, in a run with no catalog.
func (g *gateway) answerLookups(letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		q := m.(*mail.Lookup)
		g.Send(q.Slot.Address(), mail.Encode(&mail.Listing{Number: q.Number, Groups: g.w.listed()}))
	}
}
