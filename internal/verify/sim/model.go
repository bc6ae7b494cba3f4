package sim

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A model is what a group should behave like: one machine, in one place, that
// keeps everything in memory and never fails. It shares only the Machine with
// the code under test. A model never changes; apply returns the next one.
type model struct {
	machine state.Machine
	index   uint64
	at      int64
	leaps   []state.ClockLeap // every one that stands
	version uint32
	decided int // how many commands the machine has answered
	scopes  map[string]*scope
	fired   *firing // the last command that is no client's
	correspondence
}

type scope struct {
	keys     map[string][]byte
	timers   map[string]timer
	last     *decision
	label    []byte
	listed   bool
	retired  bool
	retiring bool // with its last letter
}

type decision struct {
	state.Decision
	kept   bool
	waits  bool
	leaps  []state.ClockLeap // that stood when it was made
	before *decision
}

// recall returns the first decision under a command's ID, or nil.
func (m *model) recall(c state.Command) *state.Decision {
	for d := m.scope(c.Scope).last; d != nil; d = d.before {
		if d.ID == c.ID && d.Expires == c.Expires && d.HasReceipt() {
			return &d.Decision
		}
	}
	return nil
}

func (m *model) scope(name string) *scope {
	if s := m.scopes[name]; s != nil {
		return s
	}
	return &scope{}
}

// tick returns the model at a later index and time, with nothing else changed.
func (m model) tick(index uint64, at int64) *model {
	m.index, m.at = index, at
	return &m
}

// leap takes note of a leap of the clock. One backwards undoes as much of those before it as no stamp has reached.
func (m *model) leap(l state.ClockLeap) {
	m.leaps = slices.Clone(m.leaps)
	if l.To > l.From {
		m.leaps = append(m.leaps, l)
	}
	for i, back := len(m.leaps)-1, l.From-l.To; i >= 0 && back > 0; i-- {
		was := m.leaps[i]
		m.leaps[i].To = min(was.To, max(was.To-back, was.From, m.at))
		back -= was.To - m.leaps[i].To
	}
}

// apply carries out a command at the model's index and time.
func (m *model) apply(c state.Command) (*model, state.Outcome) {
	if c.Due != 0 {
		return m.fire(c)
	}
	if !c.HasReceipt() {
		return m.settle(c)
	}
	if m.scope(c.Scope).retired {
		return m, state.Outcome{Status: state.Retired}
	}
	if c.Expires != 0 && c.Expires <= m.at {
		return m, state.Outcome{Status: state.Expired}
	}
	if d := m.recall(c); d != nil {
		if !bytes.Equal(d.Body, c.Body) {
			return m, state.Outcome{Status: state.Reused}
		}
		return m, outcomeOf(d)
	}
	next, s := m.fork(c.Scope)
	if c.Envelope != nil {
		next.fired, next.era = &firing{c, m.index, m.leaps, m.fired}, c.Envelope.Era
		next.notePeer(c.Envelope.From.Group, c.Scope)
	}
	return next, next.decide(s, c)
}

// fork returns a copy of the model, and of a scope in it, that may be changed.
func (m *model) fork(name string) (*model, *scope) {
	next, s := *m, *m.scope(name)
	s.keys, s.timers = maps.Collect(maps.All(s.keys)), maps.Collect(maps.All(s.timers))
	next.scopes = maps.Collect(maps.All(m.scopes))
	next.scopes[name] = &s
	return &next, &s
}

// decide runs the machine, in a fork.
func (m *model) decide(s *scope, c state.Command) state.Outcome {
	m.decided++
	d := &decision{Decision: state.Decision{Index: m.index, At: m.at, Command: c}, leaps: m.leaps, before: s.last}
	d.Answer = m.machine.Apply(&tx{m, c.Scope, s, d}, c.Body)
	if m.concludeRetirement(s, d); d.waits {
		return state.Outcome{Status: state.Waiting}
	}
	if s.last = d; c.Envelope != nil {
		d.Quote = 0
	}
	return outcomeOf(&d.Decision)
}

// outcomeOf returns a decision's outcome as a leader works it out, with no quotation yet.
func outcomeOf(d *state.Decision) state.Outcome {
	return state.Outcome{Status: state.Decided, Index: d.Index, At: d.At, Answer: d.Answer, Quote: d.Quote}
}

// complete returns an outcome as a client must get it.
func (s *scope) complete(o state.Outcome) state.Outcome {
	if o.Quote != 0 {
		o.Answer, o.Quote = slices.Concat(o.Answer, s.kept(o.Quote)), 0
	}
	return o
}

func (s *scope) kept(index uint64) []byte {
	for d := s.last; d != nil; d = d.before {
		if d.Index == index && d.kept {
			return d.Body
		}
	}
	return nil
}

func (m *model) query(c state.Command) state.Outcome {
	s := m.scope(c.Scope)
	if s.retired {
		return state.Outcome{Status: state.Retired}
	}
	d := &decision{Decision: state.Decision{Index: m.index, At: m.at}}
	d.Answer = m.machine.Query(&tx{m, c.Scope, s, d}, c.Body)
	return s.complete(outcomeOf(&d.Decision))
}

// same reports whether two outcomes tell a client the same thing.
func same(a, b state.Outcome) bool {
	return a.Status == b.Status &&
		(a.Status != state.Decided || a.Index == b.Index && a.At == b.At && a.Quote == b.Quote && bytes.Equal(a.Answer, b.Answer))
}

// tx is the model's state.Tx.
type tx struct {
	m    *model
	name string
	s    *scope
	d    *decision // that the call is making
}

func (t *tx) Scope() string                { return t.name }
func (t *tx) Index() uint64                { return t.m.index }
func (t *tx) Version() int                 { return int(t.m.version) }
func (t *tx) Now() int64                   { return t.m.at }
func (t *tx) Reached(at int64) bool        { return t.m.at >= at }
func (t *tx) Put(key string, value []byte) { t.s.keys[key] = value }
func (t *tx) Delete(key string)            { delete(t.s.keys, key) }
func (t *tx) List(label []byte)            { t.s.label, t.s.listed = label, true }
func (t *tx) Keep()                        { t.d.kept = true }
func (t *tx) Quote(index uint64)           { t.d.Quote = index }
func (t *tx) Retire()                      { t.s.retired = true }

func (t *tx) Kept(index uint64) []byte { return bytes.Clone(t.s.kept(index)) }

func (t *tx) Visit(name string, read func()) {
	defer func(was tx) { *t = was }(*t)
	if t.name, t.s = name, t.m.scope(name); !t.s.retired {
		read()
	}
}

func (t *tx) Deadline(at int64) int64 {
	return (&state.Timeline{Leaps: t.m.leaps}).Deadline(at)
}

func (t *tx) DeadlineSince(since, at int64) int64 {
	return (&state.Timeline{Leaps: t.m.leaps}).DeadlineSince(since, at)
}

func (t *tx) Get(key string) ([]byte, bool) {
	value, ok := t.s.keys[key]
	return bytes.Clone(value), ok
}

func (t *tx) Scan(from string) iter.Seq2[string, []byte] { return inOrder(t.s.keys, from) }

func (t *tx) Listed(from string) iter.Seq2[string, []byte] {
	labels := map[string][]byte{}
	for name, s := range t.m.scopes {
		if s.listed && !s.retired {
			labels[name] = s.label
		}
	}
	return inOrder(labels, from)
}

func inOrder(m map[string][]byte, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if key >= from && !yield(key, m[key]) {
				return
			}
		}
	}
}
