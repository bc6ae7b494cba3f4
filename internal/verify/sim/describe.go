package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// say writes a line of the trace. Tracing draws no dice, so it changes nothing.
func (w *world) say(who, format string, a ...any) {
	if w.trace != nil && w.result.Failure == nil {
		fmt.Fprintf(w.trace, "%10.6f %-11s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, a...))
	}
}

// A diary is a process's log. It goes into the trace, and each message that is
// worth an operator's attention counts as a rare path.
type diary struct {
	w     *world
	name  string
	attrs []slog.Attr
}

func (d diary) Enabled(_ context.Context, l slog.Level) bool {
	return l >= slog.LevelInfo || d.w.trace != nil
}

func (d diary) WithGroup(string) slog.Handler { return d }

func (d diary) WithAttrs(attrs []slog.Attr) slog.Handler {
	d.attrs = slices.Concat(d.attrs, attrs)
	return d
}

func (d diary) Handle(_ context.Context, r slog.Record) error {
	attrs := slices.AppendSeq(slices.Clip(d.attrs), r.Attrs)
	if d.w.catalog == nil && slices.ContainsFunc(attrs, aboutCatalog) {
		return nil
	}
	if r.Level >= slog.LevelInfo {
		d.w.reach("log: " + r.Message)
	}
	d.w.say(d.name, "%v %s %v", r.Level, r.Message, attrs)
	return nil
}

// aboutCatalog picks out a keeper's complaints that the catalog is not staffed, in a run
// that has none.
func aboutCatalog(a slog.Attr) bool {
	slot, ok := a.Value.Any().(group.Slot)
	return ok && slot.Crew == group.Catalog.Crew
}

func outcome(err error) any {
	if err == nil {
		return "ok"
	}
	return err
}

func describe(letter []byte) string {
	messages, err := mail.Decode(letter)
	if err != nil {
		return err.Error()
	}
	var parts []string
	for _, m := range messages {
		parts = append(parts, describeMessage(m))
	}
	return strings.Join(parts, "; ")
}

func describeMessage(message mail.Message) string {
	switch m := message.(type) {
	case *mail.Peer:
		if r := m.Raft; r != nil {
			s := fmt.Sprintf("r%v %v term=%d at=%d/t%d", m.Group, r.Type, r.Term, r.Index, r.LogTerm)
			if len(r.Entries) > 0 {
				s += fmt.Sprintf(" +%d", len(r.Entries))
			}
			if m.Root.LogIndex > 0 {
				s += fmt.Sprintf(" root=%d", m.Root.LogIndex)
			}
			if r.Reject {
				s += " REJECT"
			}
			return s
		}
		return fmt.Sprintf("r%v %s term=%d", m.Group, name(m.Signal, "", "raise", "hello", "ping", "pong", "warm", "warmed", "damaged", "lacking", "resigned", "behind", "prove", "proved", "ask time", "time", "placement", "no room", "standing"), m.Term)
	case *mail.Request:
		return fmt.Sprintf("r%v %s #%d %s %s", m.Group, name(m.Verb, "", "write", "read", "history", "find leader", "upgrade", "accept divergence", "follow", "tail", "remind"), m.Serial, m.Scope, m.ID)
	case *mail.Reply:
		return fmt.Sprintf("r%v %s #%d leader=%d term=%d", m.Group, name(m.Verdict, "", "answered", "not leader", "busy", "later", "held", "no room", "running", "returned"), m.Serial, m.Leader, m.Term)
	case *mail.Cue:
		return fmt.Sprintf("r%v cue %x for %d", m.Group, m.Nonce, m.Leader)
	case *mail.CuedTime:
		return fmt.Sprintf("r%v cued time %x", m.Group, m.Nonce)
	case *mail.Pulse:
		return fmt.Sprintf("pulse lag=%v", m.Lag.Round(ms))
	case *mail.Report:
		s := "report"
		for _, n := range m.Nodes {
			s += fmt.Sprintf(" r%v:%s/inc%d/t%d", n.Group, n.Role, n.Incarnation, n.Term)
		}
		if len(m.Links) > 0 {
			s += fmt.Sprintf(" links %+v", m.Links)
		}
		return s
	}
	return strings.TrimPrefix(fmt.Sprintf("%T %+v", message, message), "*mail.")
}

func name[T ~uint8](v T, names ...string) string {
	if int(v) < len(names) && names[v] != "" {
		return names[v]
	}
	return fmt.Sprintf("%T(%d)", v, uint8(v))
}

func describeKey(key []byte) string {
	if len(key) == 17 && key[0] == logPrefix {
		return fmt.Sprintf("w%d.%d", binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[9:]))
	}
	if len(key) >= 14 { // a table's name, or one of its pieces
		return fmt.Sprintf("%c%x-%d.%d", key[0], key[1:3], binary.BigEndian.Uint32(key[9:]), key[13])
	}
	return fmt.Sprintf("%q", key)
}

func describeItem(partition string, it store.Item) string {
	h, err := wal.DecodeHead(partition, it)
	if err != nil {
		return describeKey(it.Key)
	}
	return fmt.Sprintf("%s{placement=%d term=%d vote=%d root=%d last=%d/t%d joined=%04x}",
		describeKey(it.Key), h.Generation(), h.Term, h.Vote, h.Root.LogIndex, h.Last, h.LastTerm, uint16(h.Joined))
}

func describeWrite(c store.Claim, b store.Batch) string {
	s := c.Partition
	for _, it := range b.Puts {
		s += " " + describeItem(c.Partition, it)
	}
	for _, key := range b.Deletes {
		s += " -" + describeKey(key)
	}
	return s
}

func describeRead(q store.Query, p store.Page) string {
	s := fmt.Sprintf("%s from %s: boot=%04x incarnation=%d, %d items", q.Partition, describeKey(q.From), uint16(p.Boot), p.Incarnation, len(p.Items))
	if n := len(p.Items); n > 0 {
		s += " to " + describeItem(q.Partition, p.Items[n-1])
	}
	return s
}

func (op *operation) String() string {
	if op.route.Number == group.Catalog.Number {
		return fmt.Sprintf("%s %s %q", op.route.Name, op.ID, op.Body)
	}
	if op.lists() {
		return fmt.Sprintf("%s history from %d", op.route.Name, op.From)
	}
	return strings.Join(strings.Fields(fmt.Sprintln(op.route.Name, op.Scope, op.booking.Op, op.booking.Booking, op.ID)), " ")
}

func describeOutcome(op *operation) string {
	o := op.outcome
	if o.Status != state.Decided || op.lists() || op.route.Number == group.Catalog.Number {
		return name(o.Status, "", "listed", "key reused", "retired", "trimmed", "over a limit", "failed", "overloaded", "behind")
	}
	a, _ := ledger.DecodeAnswer(op.booking, o.Index, o.At, o.Answer)
	return strings.TrimSpace(fmt.Sprintf("index %d %v %s %v", o.Index, a.Code, a.Booking.Name, a.Map))
}
