package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file is the model's side of messages between groups. messages.go has the checks.

// A correspondence is a model's outbox, peers and era. Its list and map are replaced, never changed.
type correspondence struct {
	outbox []*posting // oldest first
	peers  map[peering]bool
	era    uint64
}

type peering struct{ group, scope string }

// A posting is a message, or with no address a recheck, or with no scope either a sweep.
type posting struct {
	id          rsm.LetterID
	scope, name string
	to          state.Address
	command     []byte
	expires     int64
}

func (t *tx) Era() uint64        { return t.m.era }
func (t *tx) Wait()              { t.d.waits = true }
func (t *tx) Note(answer []byte) { t.d.Answer = bytes.Clone(answer) }

func (t *tx) Sender() (state.Address, bool) {
	if !t.d.Is(state.Message) {
		return state.Address{}, false
	}
	return t.d.Envelope.From, true
}

func (t *tx) Send(name string, to state.Address, command []byte, within time.Duration) {
	p := posting{scope: t.name, name: name, to: to, command: bytes.Clone(command)}
	if within > 0 {
		p.expires = t.m.at + within.Milliseconds()
	}
	t.m.post(p)
	t.m.notePeer(to.Group, t.name)
}

func (m *model) post(p posting) {
	p.id = rsm.LetterID{Index: m.index, Ordinal: uint8(len(m.postedAt(m.index)))}
	m.outbox = append(slices.Clip(m.outbox), &p)
}

// postedAt returns what the command at an index has left in the outbox.
func (m *model) postedAt(index uint64) []*posting {
	return slices.DeleteFunc(slices.Clone(m.outbox), func(p *posting) bool { return p.id.Index != index })
}

func (m *model) notePeer(group, scope string) {
	m.peers = maps.Collect(maps.All(m.peers))
	m.peers[peering{group, scope}], m.peers[peering{"", scope}] = true, true
}

// settles returns what a settlement is for, or nil.
func (m *model) settles(c state.Command) *posting {
	for _, p := range m.outbox {
		if (&rsm.Letter{ID: p.id}).Settlement(state.Response{}).ID == c.ID && p.scope == c.Scope {
			return p
		}
	}
	return nil
}

// concludeRetirement follows the machine's run. A scope with letters is retired only with the last of them.
func (m *model) concludeRetirement(s *scope, d *decision) {
	if s.retiring = s.retiring || s.retired; !s.retiring {
		return
	}
	first := slices.IndexFunc(m.outbox, func(p *posting) bool { return p.scope == d.Scope })
	s.retired = first < 0
	d.waits = d.waits || first >= 0 && m.outbox[first].id.Index < m.index && d.Envelope == nil && d.Due == 0
}

func decodeEra(c state.Command) (era uint64, setBack []string) {
	r := codec.NewReader(c.Body)
	era, _ = r.Uint(), r.Uint()
	for r.Len() > 0 {
		setBack = append(setBack, r.String())
	}
	return era, setBack
}

func responseIn(c state.Command) state.Response {
	r := codec.NewReader(c.Body)
	return state.DecodeResponse(&r)
}

// settle is apply for a settlement or a new era. No run has so many scopes that a sweep needs a second.
func (m *model) settle(c state.Command) (*model, state.Outcome) {
	next, s := m.fork(c.Scope)
	next.fired = &firing{c, m.index, m.leaps, m.fired}
	d := &decision{Decision: state.Decision{Index: m.index, At: m.at, Command: state.Command{Scope: c.Scope, Envelope: c.Envelope}}, leaps: m.leaps, before: s.last}
	if c.Is(state.NewEra) {
		var setBack []string
		next.era, setBack = decodeEra(c)
		for _, group := range setBack[:len(setBack)*min(len(m.peers), 1)] {
			next.post(posting{name: group})
		}
		return next, outcomeOf(&d.Decision)
	}
	p := m.settles(c)
	if p == nil {
		return next, state.Outcome{Status: state.Expired}
	}
	next.outbox, d.ID = slices.DeleteFunc(slices.Clone(m.outbox), func(other *posting) bool { return other == p }), p.name
	machine, _ := m.machine.(state.Correspondent)
	switch t := (&tx{next, c.Scope, s, d}); {
	case p.scope == "":
		for _, name := range slices.Sorted(maps.Keys(m.scopes)) {
			if m.peers[peering{p.name, name}] && !m.scopes[name].retired {
				next.post(posting{scope: name, name: p.name})
			}
		}
	case machine == nil:
	case p.to.Group == "":
		machine.Recheck(t, p.name)
	default:
		machine.Replied(t, p.name, bytes.Clone(p.command), result.ReplyOf(responseIn(c)))
	}
	if next.concludeRetirement(s, d); len(d.Answer) > 0 || s.retired {
		next.decided, s.last = next.decided+1, d
	}
	return next, outcomeOf(&d.Decision)
}

// Alarm changes no answer, so the model keeps no count.
func (t *tx) Alarm(string, int) {}
