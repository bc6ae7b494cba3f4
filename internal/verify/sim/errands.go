package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Errands are the calls that use what the ledger does not: timers, deleted ranges and IDs that expire.
// They have scopes of their own, in the same routes as the bookings.

const (
	errandScope = "errands"
	errandKeys  = 30
	longestWait = 8 * time.Second // of a timer or an ID
)

// An errandLedger is the ledger, but for the errands' scopes.
type errandLedger struct{ ledger.Ledger }

func (m errandLedger) Query(tx state.Tx, query []byte) []byte {
	if !strings.HasPrefix(tx.Scope(), errandScope) {
		return m.Ledger.Query(tx, query)
	}
	var answer []byte
	for key, value := range tx.Scan("") {
		answer = fmt.Appendf(answer, "%s=%s ", key, value)
	}
	return answer
}

// Apply takes a verb and three numbers. Every answer shows some of the keys.
func (m errandLedger) Apply(tx state.Tx, command []byte) []byte {
	if !strings.HasPrefix(tx.Scope(), errandScope) {
		return m.Ledger.Apply(tx, command)
	}
	var verb string
	var from, to, wait int
	fmt.Sscan(string(command), &verb, &from, &to, &wait)
	key, timer := func(n int) string { return fmt.Sprintf("%02d", n) }, fmt.Sprint("t", from%3)
	switch verb {
	case "fill":
		for n := from; n < to; n++ {
			tx.Put(key(n), fmt.Append(nil, tx.Index()))
		}
	case "clear":
		tx.DeleteRange(key(from), key(to))
	case "fill-later", "clear-later":
		tx.SetTimer(timer, tx.Now()+int64(wait), fmt.Appendln(nil, strings.TrimSuffix(verb, "-later"), from, to))
	case "stop":
		tx.StopTimer(timer)
	}
	first, _ := tx.Get(key(from / 2))
	for key := range tx.Scan(key(from)) {
		return append(first, key...)
	}
	return first
}

func (w *world) inventErrand(r *route) *operation {
	op := &operation{route: r}
	op.Verb, op.Scope = mail.Read, fmt.Sprint(errandScope, w.IntN(2))
	if w.chance(0.25) {
		return op
	}
	verb := pick(w.dice, "fill", "fill", "fill", "clear", "clear", "fill-later", "clear-later", "stop")
	from := w.IntN(errandKeys)
	op.Verb, op.ID = mail.Write, r.nextKey()
	op.Body = fmt.Appendln(nil, verb, from, from+w.IntN(errandKeys), w.span(ms, longestWait).Milliseconds())
	if w.plan.details > ledger.MaxDetails && w.chance(0.25) { // in the runs that meet the bounds on letters and values
		op.Body = append(op.Body, make([]byte, state.MaxBody-len(op.Body))...)
	}
	if w.chance(0.8) {
		op.Expires = genesis + (w.now + w.span(10*ms, longestWait)).Milliseconds()
	}
	return op
}

// expiresTooFarAhead reports whether a write's refusal names the time of an entry that was committed during the call,
// by which the write had not been carried out, and its ID had too long to live. An errand's has that only by wrong clocks.
func (op *operation) expiresTooFarAhead() bool {
	at := op.outcome.At
	return op.Expires > at+state.MaxLifetime.Milliseconds() && slices.ContainsFunc(op.route.log[op.logAtStart:], func(e entry) bool {
		return at != 0 && e.after.at == at && e.after.recall(op.Command) == nil
	})
}

// A timer is one that the model has set.
type timer struct {
	due     int64
	command []byte
	failing int64 // since when it has been put off, or 0
}

// A firing is a command in the log that is no client's, and the model's index and leaps there.
type firing struct {
	state.Command
	index  uint64
	leaps  []state.ClockLeap
	before *firing
}

func (t tx) DeleteRange(from, to string) {
	maps.DeleteFunc(t.s.keys, func(key string, _ []byte) bool { return key >= from && (key < to || to == "") })
}

func (t tx) SetTimer(name string, at int64, command []byte) {
	t.s.timers[name] = timer{max(at, t.m.at), command, 0}
}

func (t tx) StopTimer(name string) { delete(t.s.timers, name) }

// fire is apply for a timer's command. A leader may log one for a timer that has been stopped or moved.
func (m *model) fire(c state.Command) (*model, state.Outcome) {
	next, s := m.fork(c.Scope)
	next.fired = &firing{c, m.index, m.leaps, m.fired}
	t := s.timers[c.ID]
	if s.retired || t.due != c.Due {
		return next, state.Outcome{Status: state.Expired}
	}
	if deadline := (&tx{m: m}).Deadline(t.due); deadline > m.at {
		s.timers[c.ID] = timer{deadline, t.command, t.failing}
		return next, state.Outcome{Status: state.Expired}
	}
	if len(c.Body) > 0 { // the leader has put it off
		failing := cmp.Or(t.failing, m.at)
		s.timers[c.ID] = timer{m.at + min(max(m.at-failing, 1000), time.Hour.Milliseconds()), t.command, failing}
		return next, state.Outcome{Status: state.Expired}
	}
	delete(s.timers, c.ID)
	c.Body = t.command
	return next, next.decide(s, c)
}

// withTimers returns the model after the log's timers, messages and replies since its index, up to another.
func (m *model) withTimers(logged []*model, index uint64) *model {
	var due []*firing
	for f := modelAt(logged, index).fired; f != nil && f.index > m.index; f = f.before {
		due = append(due, f)
	}
	for _, f := range slices.Backward(due) {
		set := modelAt(logged, f.index)
		m = m.tick(f.index, set.at)
		m.machine, m.version, m.leaps = set.machine, set.version, f.leaps
		m, _ = m.apply(f.Command)
	}
	return m
}

// awaitTimers demands that every timer fires, though nobody calls. One that a leap has put off for long is excused.
func (w *world) awaitTimers() {
	limit := genesis + (w.now + 2*longestWait).Milliseconds()
	for _, r := range w.viable() {
		fired := func() bool {
			for _, s := range r.latest().scopes {
				for _, t := range s.timers {
					if (&tx{m: r.latest()}).Deadline(t.due) < limit {
						return false
					}
				}
			}
			return true
		}
		if w.timely(r) && !w.runFor(patience, fired) && w.timely(r) {
			w.fail(Liveness, "a timer of %s has not fired after %v without faults", r.Name, patience)
		}
	}
}
