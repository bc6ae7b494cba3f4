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

// A page is full at any of these, and says where the next begins. They bound the time for which
// customers wait, and the memory that it pins. What its first step costs comes on top, so that it always gets on.
const (
	feedSteps  = 2500 // commands and items, whether they are sent or not
	feedRows   = 10_000
	feedRead   = 8 << 20 // bytes of rows and of history
	feedPinned = 4 << 20
)

const (
	// A command that changes more than either of these is listed as state.ManyItems.
	fewItems, fewBytes = 32, 64 << 10
	// nearItems is how many are passed on the way to one that is asked for by name, before a new start is cheaper.
	nearItems = 16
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
	first      lsm.Cost      // what the page's first step has taken
	history    int           // bytes that it has passed
	until      int64         // see tx.until
	refusal    state.Outcome // if it has a Status
}

func (s *State) feeder(txn *lsm.Txn, size int) *feeder {
	f := &feeder{State: s, txn: txn, size: size}
	switch {
	case s.cfg.Release.Feed == nil:
		f.refusal = state.Outcome{Status: state.Failed, Answer: []byte(NoFeed)}
	case s.diverged && s.saved < s.mayDiverge: // until a snapshot has it, the next leader may work out something else again
		f.refusal = state.Outcome{Status: state.Overloaded}
	case s.applied.Index < s.applied.Past.Diverged: // a tick will give the new positions an index that no old one has
		f.until = 1
	}
	return f
}

// TailChanges is Tail for a page of changes.
func (s *State) TailChanges(from, last uint64) state.Outcome {
	f := s.feeder(s.tree.BeginPage(nil), maxTail)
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
	//guard:feeds-pages-crowd-out-no-customer BeginPage => BeginCall
	o, ok = s.readAs((*lsm.Tree).BeginPage, name, func(txn *lsm.Txn) state.Outcome {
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
	if f.page = (codec.Writer{0}); f.refusal.Status == 0 {
		sight.Next, sight.More = f.view(v)
	}
	if sight.Items = f.page; from == 0 {
		return sight.Encode()
	}
	// The changes may end short, since the caller can ask for the rest by themselves.
	f.page, f.steps, f.size = nil, 0, max(f.size-len(sight.Items), f.size/4)
	//guard:feeds-answer-fits-a-letter false
	if sight.Changes = f.changes(from, f.applied.Index); len(sight.Items)+len(sight.Changes) > state.MaxSight {
		sight.Changes = state.Page{Next: from}.Encode()
	}
	return sight.Encode()
}

func (f *feeder) step() {
	if f.steps++; f.steps == 1 {
		f.first = f.txn.Spent()
	}
}

func (f *feeder) full() bool {
	return f.steps >= feedSteps || f.steps > 0 && (len(f.page) >= f.size || f.spent()) || f.refusal.Status != 0
}

// spent reports whether the page has read as much as it may.
func (f *feeder) spent() bool {
	c := f.txn.Spent()
	//guard:feeds-page-ends-by-what-it-reads c.Bytes-f.first.Bytes+f.history >= feedRead => false
	return c.Rows-f.first.Rows >= feedRows || c.Bytes-f.first.Bytes+f.history >= feedRead || c.Pinned-f.first.Pinned >= feedPinned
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
	//guard:feed-is-reset-by-an-accepted-divergence false
	if from <= f.applied.Past.Diverged {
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
			f.add(c, item, true)
			if n := f.steps - steps; n == 1 || n <= fewItems && len(f.page)-start <= fewBytes && !f.spent() {
				return true
			}
			f.page = f.page[:start]
			many := state.Change{Index: c.Index, At: c.At, Name: state.Name{Scope: c.Scope}, Kind: state.ManyItems}
			many.Encode(&f.page, &f.item)
			return false
		})
		if f.history += len(data); f.steps == steps {
			f.step()
		}
	}
	if f.txn.Missed() {
		f.txn.Anticipate(from, from+feedSteps, min(max(f.size, 2*f.history), feedPinned))
	}
	page := make(codec.Writer, 0, len(f.page)+10)
	page.Uint(next)
	return append(page, f.page...)
}

// asOf returns what the machine was shown of the command that has an outcome.
func (f *feeder) asOf(o state.Outcome) lsm.Progress {
	then := f.applied
	then.Index, then.At = o.Index, o.At
	//guard:feed-reads-a-command-as-its-own-version skip
	then.Version = f.applied.VersionAt(o.Index)
	return then
}

// command shows take the items that a command has changed, and last the retirement of its scope. The machine
// cannot tell which command that was: a scope with messages under way lives on until their last reply.
func (f *feeder) command(n note, from string, take func(*state.Change, state.Item) bool) {
	settling := n.envelope != nil && n.envelope.Kind != state.Message
	decided := n.outcome.Status == state.Decided
	if !decided && !settling { // 0.4.0 logged a last reply that broke a limit, and retired its scope
		return
	}
	f.run(string(n.scope), f.asOf(n.outcome), take, func(tx state.Tx) iter.Seq[state.Item] {
		return func(yield func(state.Item) bool) {
			f.tx.envelope = n.envelope
			if decided && (!settling || len(n.outcome.Answer) > 0) {
				for item := range f.cfg.Release.Feed.Changes(tx, bytes.Clone(n.body), bytes.Clone(n.outcome.Answer), from) {
					//guard:feed-retires-only-what-is-retired !item.Retired => true
					if !item.Retired && !yield(item) {
						return
					}
				}
			}
			if f.tx.retired() && f.tx.lingers() == n.outcome.Index {
				yield(state.Item{Retired: true})
			}
		}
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
		at = f.asOf(decodeNote(f.tx.lingers(), last).outcome)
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
	defer f.step()
	switch c.Kind = state.ItemSet; {
	case item.Skipped:
		return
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
}

// view adds a view's items, and returns where it goes on, if it does.
func (f *feeder) view(v state.View) (next state.Name, more bool) {
	onlyDue, onlyLapsed := v.Kind == state.ViewDue, v.Kind == state.ViewLapsedInside
	take := func(c *state.Change, item state.Item) bool {
		switch next, more = c.Name, f.full() && !item.Retired; {
		case more:
		case (onlyDue || onlyLapsed) && item.Due <= v.Since, onlyLapsed && !item.Lapsed:
			f.step()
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
	case state.ViewLapsedInside:
		f.items(state.Name{Scope: v.From.Scope, Key: max(v.From.Key, v.Least)}, take)
	case state.ViewNames:
		return f.named(v.Names)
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
			f.step()
		}
	}
	return next, more
}

// named adds the items that have some names, which are in order. Those that lie near each other share a run of the machine.
func (f *feeder) named(names []state.Name) (next state.Name, more bool) {
	for len(names) > 0 {
		if f.full() {
			return names[0], true
		}
		from, rest, passed := names[0], names, 0
		f.items(from, func(c *state.Change, item state.Item) bool {
			for len(rest) > 0 && rest[0].Before(c.Name) {
				rest = rest[1:]
			}
			if passed++; len(rest) > 0 && rest[0] == c.Name {
				f.add(c, item, true)
				rest, passed = rest[1:], 0
			}
			return len(rest) > 0 && rest[0].Scope == from.Scope && passed < nearItems && !f.full()
		})
		if len(rest) == len(names) {
			rest = rest[1:]
		}
		names = rest
		f.step()
	}
	return next, false
}

// endVersion notes that the next command is of a later version.
func (s *State) endVersion() {
	if past := &s.applied.Past; s.applied.Index > 0 {
		past.Versions = append(slices.Clip(past.Versions), lsm.PastVersion{Version: s.applied.Version, Last: s.applied.Index})
	}
}

// undoFeeds follows each entry. After a divergence, a consumer may have had its
// position from the old program at any index up to the end of the log that was accepted.
func (s *State) undoFeeds() {
	if s.diverged && s.applied.LogIndex <= s.mayDiverge {
		s.applied.Past.Diverged = s.applied.Index + 1
	}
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
