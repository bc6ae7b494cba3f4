package rsm

import (
	"bytes"
	"iter"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Nothing is stored for a feed. The machine works its changes out from the history, and its items from
// the state, when it is asked. See journal/decisions/feed.md.

const (
	// feedSteps bounds the commands, and the items, that one answer passes, and so the time for which customers wait.
	feedSteps = 2500
	// A command that changes more than either of these is listed as state.ManyItems.
	fewItems, fewBytes = 32, 64 << 10
)

// NoFeed is the answer of a Failed outcome, if the machine is not Feeding.
const NoFeed = "the state machine offers no feed: it lacks the methods of mayfly.Feeding"

// A feeder makes one try of an answer to a feed.
type feeder struct {
	*State
	txn  *lsm.Txn
	size int // at which a page is full

	page, item codec.Writer
	steps      int
	until      int64         // see tx.until
	refusal    state.Outcome // if it has a Status
}

func (s *State) feeder(txn *lsm.Txn, size int) *feeder {
	f := &feeder{State: s, txn: txn, size: size}
	if s.cfg.Release.Feed == nil {
		f.refusal = state.Outcome{Status: state.Failed, Answer: []byte(NoFeed)}
	}
	return f
}

// TailChanges is Tail for a page of changes.
func (s *State) TailChanges(from, last uint64) state.Outcome {
	f := s.feeder(s.tree.BeginCall(nil), maxTail)
	page := f.changes(from, last)
	if f.txn.Missed() || f.refusal.Status != 0 || state.NextOfPage(page) <= last {
		return state.Outcome{Status: state.Behind}
	}
	return state.Outcome{Status: state.Decided, Index: last, Answer: page}
}

// Feed answers with a page of changes from an index on, or with an encoded state.Sight if it is given
// a view. The index may then be 0, for no changes. until is as for Query.
func (s *State) Feed(from uint64, view []byte, size int) (o state.Outcome, until int64, ok bool) {
	name := func() string { return "feed " + strconv.FormatUint(from, 10) + " " + string(view) }
	o, ok = s.read(name, func(txn *lsm.Txn) state.Outcome {
		f := s.feeder(txn, size)
		answer := f.answer(from, view)
		if until = f.until; f.refusal.Status != 0 {
			return f.refusal
		}
		return state.Outcome{Status: state.Decided, Index: s.applied.Index, At: s.applied.At, Answer: answer}
	})
	if !ok || o.Status != state.Decided {
		until = 0
	}
	return o, until, ok
}

func (f *feeder) answer(from uint64, view []byte) []byte {
	if len(view) == 0 {
		return f.changes(max(from, 1), f.applied.Index)
	}
	v, err := state.DecodeView(view)
	if err != nil {
		f.refusal = state.Outcome{Status: state.Failed, Answer: []byte("the feed's view cannot be read")}
	}
	var sight state.Sight
	if from > 0 {
		sight.Changes = f.changes(from, f.applied.Index)
	}
	f.page, f.steps = codec.Writer{0}, 0
	if f.refusal.Status == 0 {
		sight.Next, sight.More = f.view(v)
	}
	sight.Items = f.page
	return sight.Encode()
}

func (f *feeder) full() bool {
	return f.steps >= feedSteps || f.steps > 0 && len(f.page) >= f.size || f.refusal.Status != 0
}

func (f *feeder) trimmed() {
	f.refusal = state.Outcome{Status: state.Trimmed, Index: f.tree.Trimmed() + 1, At: f.applied.At}
}

// changes returns the page from one index to another, or a first part of it.
func (f *feeder) changes(from, last uint64) []byte {
	//guard:feed-skips-no-trimmed-change false
	if from <= f.tree.Trimmed() {
		f.trimmed()
		return nil
	}
	next := max(from, last+1)
	for index, data := range f.txn.History(from) {
		if index > last {
			break
		}
		if f.full() {
			next = index
			break
		}
		start, steps := len(f.page), f.steps
		f.command(decodeNote(index, data), "", func(c *state.Change, item state.Item) bool {
			if f.add(c, item, true); f.steps-steps <= fewItems && (f.steps-steps == 1 || len(f.page)-start <= fewBytes) {
				return true
			}
			f.page = f.page[:start]
			many := state.Change{Index: c.Index, At: c.At, Name: state.Name{Scope: c.Scope}, Kind: state.ManyItems}
			many.Encode(&f.page, &f.item)
			return false
		})
		f.steps = max(f.steps, steps+1)
	}
	if f.txn.Missed() {
		f.txn.Anticipate(from, from+feedSteps, f.size)
	}
	page := make(codec.Writer, 0, len(f.page)+10)
	page.Uint(next)
	return append(page, f.page...)
}

// command shows take the items that a command has changed.
func (f *feeder) command(n note, from string, take func(*state.Change, state.Item) bool) {
	if n.outcome.Status != state.Decided {
		return
	}
	then := f.applied
	then.Index, then.At = n.outcome.Index, n.outcome.At
	f.run(string(n.scope), then, take, func(tx state.Tx) iter.Seq[state.Item] {
		if f.tx.envelope = n.envelope; f.tx.settling() && f.tx.lingers() == n.outcome.Index { // the machine may not know that
			return slices.Values([]state.Item{{Retired: true}})
		}
		return f.cfg.Release.Feed.Changes(tx, bytes.Clone(n.body), bytes.Clone(n.outcome.Answer), from)
	})
}

// items shows take a scope's items. Those of a retired one are as it left them.
func (f *feeder) items(from state.Name, take func(*state.Change, state.Item) bool) {
	at := f.applied
	f.tx.begin(f.txn, from.Scope, at, false)
	retired := f.tx.retired()
	if retired {
		last := f.txn.Noted(f.tx.lingers())
		if last == nil {
			f.trimmed()
			return
		}
		at.Index = f.tx.lingers()
		at.At = decodeNote(at.Index, last).outcome.At
	}
	f.run(from.Scope, at, take, func(tx state.Tx) iter.Seq[state.Item] { return f.cfg.Release.Feed.Items(tx, from.Key) })
	if !retired {
		f.until = earlier(f.until, f.tx.until)
	}
}

func (f *feeder) run(scope string, at lsm.Progress, take func(*state.Change, state.Item) bool, items func(state.Tx) iter.Seq[state.Item]) {
	tx := f.tx
	tx.begin(f.txn, scope, at, false)
	//guard:feed-reads-no-scope-whose-rows-are-going false
	if tx.retired() && tx.lingers() == 0 {
		f.trimmed()
		return
	}
	o := tx.run(func(state.Tx, []byte) []byte {
		for item := range items(tx) {
			if len(item.Key) > state.MaxKey {
				tx.breach(state.KeyLimit)
			} else if len(item.Value) > state.MaxAnswer {
				tx.breach(state.AnswerLimit)
			}
			if !take(&state.Change{Index: at.Index, At: at.At, Name: state.Name{Scope: scope, Key: item.Key}, Due: item.Due}, item) {
				break
			}
		}
		return nil
	}, nil)
	switch o.Status {
	case state.OverLimit:
		f.refusal = state.Outcome{Status: state.Failed, Answer: []byte("an item breaks a limit: " + state.Breached(o.Answer).String())}
	case state.Failed:
		f.refusal = o
	}
}

// add appends an item of the scope that is being run.
func (f *feeder) add(c *state.Change, item state.Item, withValue bool) {
	switch c.Kind = state.ItemSet; {
	case item.Retired:
		c.Kind = state.ScopeRetired
	case item.Value == nil:
		c.Kind = state.ItemGone
	case item.Lapsed:
		c.Kind = state.ItemLapsed
	}
	if withValue {
		if c.Value = item.Value; item.Quote != 0 && item.Quote <= c.Index {
			c.Value = append(bytes.Clone(c.Value), f.tx.kept(item.Quote, f.tree.Trimmed())...)
		}
	}
	c.Encode(&f.page, &f.item)
	f.steps++
}

// view adds a view's items, and returns where it goes on, if it does.
func (f *feeder) view(v state.View) (next state.Name, more bool) {
	onlyDue := v.Kind == state.ViewDue || v.Kind == state.ViewDueInside
	take := func(c *state.Change, item state.Item) bool {
		switch next, more = c.Name, f.full(); {
		case more:
		case onlyDue && item.Due <= v.Since:
			f.steps++
		default:
			f.add(c, item, !onlyDue)
		}
		return !more
	}
	switch v.Kind {
	case state.ViewCommand:
		if data := f.txn.Noted(v.Index); data != nil {
			f.command(decodeNote(v.Index, data), v.From.Key, take)
		} else {
			f.trimmed()
		}
	case state.ViewDueInside:
		f.items(state.Name{Scope: v.From.Scope, Key: max(v.From.Key, v.Least)}, take)
	case state.ViewNames:
		for _, name := range v.Names {
			if f.full() {
				return name, true
			}
			f.items(name, func(c *state.Change, item state.Item) bool {
				if c.Name == name {
					f.add(c, item, true)
				}
				return false
			})
		}
	default:
		f.tx.begin(f.txn, "", f.applied, false)
		for scope := range f.tx.Listed(v.From.Scope) {
			from := state.Name{Scope: scope, Key: v.Least}
			if scope == v.From.Scope {
				from.Key = max(from.Key, v.From.Key)
			}
			if f.full() {
				return from, true
			}
			if f.items(from, take); more {
				break
			}
			f.steps++
		}
	}
	return next, more
}

// lingerFrom returns the index of a command, if a scope that it retires is to stay readable for feeds, and otherwise 0.
// A group that has no room needs that at once, and its feeds are reset if they are behind.
func (s *State) lingerFrom(index uint64) uint64 {
	//guard:retired-scope-stays-for-feed true
	if !s.tx.retiring || s.cfg.Release.Feed == nil || s.tree.Outgrown() {
		return 0
	}
	return index
}
