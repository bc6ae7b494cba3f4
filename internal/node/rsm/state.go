// Package rsm applies a group's log to a Machine: once for each request ID,
// in one order, at logged time, over data that is fetched only when touched.
//
// A leader runs commands before it logs them (draft.go), and the entry carries a
// digest of what they did. Every later leader runs them again and compares
// (replay.go). So no answer is ever given that the log cannot vouch for.
package rsm

import (
	"cmp"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Config is what a State needs.
type Config struct {
	Shelf     *lsm.Shelf
	Release   state.Release
	Version   uint32        // of the machine, until the log says otherwise
	Retention time.Duration // how long the history stays readable; 0 means for ever
	// Wake is told that a fetch has ended, so a call that reported a miss may
	// now succeed. It is never called from within a method of State.
	Wake func()
	// Checkpointed is given each new snapshot, once all of it is on the shelf.
	Checkpointed func(state.Root)
	// Panicked, if set, is told of each call that fails because the machine panicked.
	Panicked func(*state.Panic)
	// MayReplay, if set, is asked before each command that Replay runs. A no counts as a miss, but for the Wake.
	MayReplay func() bool
	MayWarm   func() bool // see lsm.TreeConfig
	// Era is the one that the group's own last setback began, or 0.
	Era uint64
	// Backlogged, if set, reports whether a client's command that sends to a group is to be refused.
	Backlogged func(group string) bool
	Shared     *Shared // may be nil
}

// Shared is memory that the states on one loop use in turn, so that it stays in the processor's cache. The zero value is ready for use.
type Shared struct{ tx tx }

// A State is a snapshot and the entries applied since. Methods that return
// ok == false have missed: they changed nothing, and have started the fetches.
type State struct {
	tree    *lsm.Tree
	applied lsm.Progress // all but LogIndex and Term may be partway into the next entry
	next    int          // the first command of that entry that is not applied
	digest  digest       // of the commands before that one
	tx      *tx
	decided uint64      // the index of the last decision among those before it, or 0
	decider commandName // and its command
	written Written
	ended   int64 // the logged time at the end of the last whole entry
	purged  int64 // and at the last purge
	timers
	called   bool                    // a message has come: see OwesEra
	attempts rare[LetterID, Attempt] // see attempt.go

	// See deadline.go.
	notesStarts  bool  // in the entry whose commands are being run
	startsPurged int64 // a logged time

	// See Name.
	lastOpened uint64  // the index of the last decision in the snapshot that was opened, or 0
	named      Written // that snapshot's end
	sought     bool    // named has been given that decision, if it can be

	// These are log indexes.
	saved      uint64 // of the newest snapshot
	obsolete   uint64 // see Cover
	mayDiverge uint64 // see Waive

	diverged bool // it has taken an entry otherwise than that was answered

	holds   rare[commandName, *lsm.Hold] // of commands that have missed, until they are applied
	idle    int                          // see maxIdle
	quoting rare[uint64, *lsm.Hold]      // of outcomes that wait for their quotations, by index
	waiting rare[string, waiter]         // reads that missed, by what they ask
	now     int64                        // as of the last Maintain

	cfg Config
}

// A rare map is nil whenever it is empty, as it is for most calls. An empty one would be cold memory.
type rare[K comparable, V any] map[K]V

func (m *rare[K, V]) put(key K, value V) {
	if *m == nil {
		*m = rare[K, V]{}
	}
	(*m)[key] = value
}

func (m *rare[K, V]) remove(key K) {
	if delete(*m, key); len(*m) == 0 {
		*m = nil
	}
}

type commandName struct {
	scope, id    string
	expires, due int64
	receipt      bool
}

func nameOf(c state.Command) commandName {
	return commandName{c.Scope, c.ID, c.Expires, c.Due, c.HasReceipt()}
}

// lasting returns the name if its receipt lasts as long as its scope, and otherwise none.
func (n commandName) lasting() commandName {
	//guard:receipt-that-has-expired-is-no-loss false
	if n.expires != 0 || !n.receipt {
		return commandName{}
	}
	return n
}

// entryOverhead is about what a log entry takes beyond its commands.
const entryOverhead = 64

// Open starts to load root's manifest, and then, in the background and within a
// few megabytes, the filters and newest pieces that first calls are likely to need.
func Open(cfg Config, root state.Root) *State {
	s := &State{
		cfg:     cfg,
		tx:      &cmp.Or(cfg.Shared, new(Shared)).tx,
		applied: lsm.Progress{LogIndex: root.LogIndex, Term: root.Term, Version: cmp.Or(root.Version, cfg.Version)},
		saved:   root.LogIndex,
	}
	s.tree = lsm.Open(lsm.TreeConfig{
		Shelf:        cfg.Shelf,
		Retention:    time.Duration(earlier(int64(cfg.Retention), int64(cfg.Release.Retention))),
		Salvage:      s.salvage,
		Rare:         archived,
		Shared:       [][]byte{wholeDirectory, expiring, outboxRows, peerRows, queue},
		Names:        wholeDirectory,
		Owner:        owner,
		Bulk:         bulkOf(cfg),
		Opened:       s.opened,
		Wake:         cfg.Wake,
		MayWarm:      cfg.MayWarm,
		Checkpointed: s.checkpointed,
	}, root)
	return s
}

// longestErasure is how long a bulk machine's deleted rows wait at most. Each erasure rewrites all that its group has.
const longestErasure = 24 * time.Hour

func bulkOf(cfg Config) *lsm.Bulk {
	if !cfg.Release.Bulk {
		return nil
	}
	return &lsm.Bulk{Abridge: abridge, Erasure: time.Duration(earlier(int64(cfg.Retention), int64(longestErasure)))}
}

func (s *State) opened(p lsm.Progress) {
	//guard:unconfirmed-leaps-are-in-snapshot p.Timeline => state.Timeline{}
	s.applied.Index, s.applied.At, s.applied.Timeline = p.Index, p.At, p.Timeline
	//guard:timers-outlive-snapshot p.Timer => 0
	s.applied.Timer, s.applied.Expiring, s.ended = p.Timer, p.Expiring, p.At
	//guard:outbox-outlives-snapshot p.Outbox => lsm.Outbox{}
	s.applied.Outbox = p.Outbox
	//guard:feeds-past-outlives-snapshot skip
	s.applied.Past = p.Past
	s.written = Written{LogIndex: p.LogIndex, Term: p.Term, Index: p.Index, At: p.At}
	s.lastOpened, s.named = s.tree.LastStored(), s.written
}

func (s *State) checkpointed(root state.Root) {
	s.saved = root.LogIndex
	s.cfg.Checkpointed(root)
}

// Full reports whether the next entry must wait for a checkpoint to free memory.
func (s *State) Full() bool { return s.next == 0 && s.tree.Full() }

// Unflushed returns about how many bytes of memory the changes take that no checkpoint holds.
func (s *State) Unflushed() int { return s.tree.Unflushed() }

// Outgrown reports whether the state is so large that it takes no write but a retirement.
func (s *State) Outgrown() bool { return s.tree.Outgrown() }

// Close cancels every fetch and job. No callback runs afterwards.
func (s *State) Close() { s.tree.Close() }

// Warm reports whether what Open started has been loaded.
func (s *State) Warm() bool { return s.tree.Warm() }

// Next returns how many commands of the entry after LogIndex are applied.
func (s *State) Next() int { return s.next }

// LogIndex returns the log index of the last log entry that is wholly applied.
func (s *State) LogIndex() uint64 { return s.applied.LogIndex }

// Index returns the index of the last command or tick that is applied.
func (s *State) Index() uint64 { return s.applied.Index }

// At returns the logged time of that index.
func (s *State) At() int64 { return s.applied.At }

// Timeline returns what the entries so far say of the clock.
func (s *State) Timeline() *state.Timeline { return &s.applied.Timeline }

// Ages reports whether the state has anything that it gives up in time, or a timer.
func (s *State) Ages() bool { return s.tree.Ages() || s.applied.Timer != 0 }

// Written names the last decision and its entry, or the end of the snapshot that was opened if there is none since.
type Written struct {
	Term, LogIndex uint64
	Index          uint64
	At             int64
	Decided        bool   // so the history has a decision at that index
	Scope, ID      string // of its command, if that has a receipt for good
}

// Written returns the last write.
func (s *State) Written() Written { return s.written }

// maxHolds bounds looking ahead: so many commands may be keeping what they fetch.
const maxHolds = 128

// maxIdle is how many commands in a row may miss only what is on its way, before looking ahead is left until that has come.
const maxIdle = 4

// Anticipate is Prefetch for the commands that Replay will soon meet, in their
// order. It reports whether looking further is worthwhile.
//
// It fetches only what it keeps. Otherwise, in a long backlog, each command's fetches
// would evict those of the ones before it, and the next look would fetch them all again.
func (s *State) Anticipate(c state.Command) (more bool) {
	hold := s.holds[nameOf(c)]
	if !s.tree.Ready() || hold == nil && len(s.holds) >= maxHolds {
		return false
	}
	if hold != nil && hold.Waiting() {
		return true
	}
	fetches := s.tree.Fetches()
	if s.try(c, s.applied); !s.tx.txn.Missed() || s.tree.Fetches() > fetches {
		s.idle = 0
		return true
	}
	s.idle = (s.idle + 1) % maxIdle
	return s.idle != 0
}

// try is decide for a command that is in the log. After a miss, c has a hold.
func (s *State) try(c state.Command, before lsm.Progress) (o state.Outcome, first bool) {
	key := nameOf(c)
	hold := s.holds[key]
	o, first = s.decide(s.tree.Begin(hold), c, before)
	if s.tx.txn.Missed() && hold == nil {
		s.holds.put(key, new(lsm.Hold))
		return s.decide(s.tree.Begin(s.holds[key]), c, before)
	}
	return o, first
}

// decide runs c as the command after before.Index, without committing. first is
// true if the machine was asked. Both results are void if the transaction has missed.
func (s *State) decide(txn *lsm.Txn, c state.Command, before lsm.Progress) (o state.Outcome, first bool) {
	o, first = s.decideWith(txn, c, before, ages{})
	//guard:new-lease-is-told-from-inherited-ones false
	if unknown := s.tx.ages.unknown; len(unknown) > 0 && !txn.Missed() {
		txn.Discard()
		s.decideWith(txn, c, before, ages{probe: 1, asked: map[int64]bool{}})
		txn.Discard()
		return s.decideWith(txn, c, before, ages{young: s.tx.ages.moved(unknown)})
	}
	return o, first
}

func (s *State) decideWith(txn *lsm.Txn, c state.Command, before lsm.Progress, a ages) (o state.Outcome, first bool) {
	tx, at := s.tx, before
	at.Index++
	tx.begin(txn, c.Scope, at, true)
	tx.notesStarts, tx.ages = s.notesStarts, a
	if c.Due != 0 {
		return tx.fire(c, s.cfg.Release.Apply)
	}
	if tx.envelope, tx.client, tx.expires = c.Envelope, c.Envelope == nil, c.Expires; !c.HasReceipt() {
		return tx.settle(c, s.cfg.Release.Correspondent)
	}
	if tx.retired() {
		return tx.outcome(state.Retired, nil), false
	}
	//guard:expired-id-is-refused false
	if c.Expires != 0 && c.Expires <= at.At {
		return tx.outcome(state.Expired, nil), false
	}
	if before, found := tx.recall(c); found {
		return before, false
	}
	if tx.id = c.ID; c.Envelope != nil {
		return tx.receive(c, s.cfg.Release.Apply), true
	}
	return tx.run(s.cfg.Release.Apply, c.Body), true
}

// under returns the progress with the time and version at which b's commands run.
func (s *State) under(b state.Batch) lsm.Progress {
	p := s.applied
	if b.Anchor.Boot != 0 && s.next == 0 {
		p.Timeline = p.Timeline.After(b, p.At)
	}
	if p.Index == 0 { // a successor's log may begin below its group's version
		p.Version = cmp.Or(b.Version, p.Version)
	}
	p.At, p.Version = max(p.At, b.Stamp), max(p.Version, b.Version)
	return p
}

// take makes the command that was last decided the next of the entry b.
func (s *State) take(b state.Batch, c state.Command, o state.Outcome, first bool) state.Outcome {
	s.digest.addOutcome(o)
	if first {
		s.digest.addWrites(s.tx.txn, s.tx.retiring, s.tx.keeping)
		if s.tx.commit(c, s.lingerFrom(o.Index)); c.Due != 0 {
			c.Body = s.tx.fired
		}
		if s.applied.Outbox = s.tx.outbox; !s.tx.settling() {
			o = s.record(c, o)
		} else if len(o.Answer) > 0 || s.tx.retiring {
			o = s.record(state.Command{Scope: c.Scope, ID: s.tx.id, Envelope: c.Envelope}, o)
		}
	} else {
		if c.Due != 0 {
			s.digest.addWrites(s.tx.txn, false, false)
			s.tx.txn.Commit()
		}
		s.tx.txn.Pass()
	}
	s.step(b)
	if s.queuedAt(s.tx.earliest); first && c.Expires != 0 {
		s.noteExpiring(c.Expires)
	}
	s.applied.Timeline.Awaited = s.tx.timeline.Awaited
	s.next++
	return o
}

// record adds the command that was last decided to the history.
func (s *State) record(c state.Command, o state.Outcome) state.Outcome {
	txn := s.tx.txn
	txn.Scratch = appendNote(txn.Scratch[:0], c, o, s.tx.keeping)
	note := s.tree.Note(o.Index, o.At-s.tx.timeline.Skipped, txn.Scratch)
	s.decided, s.decider = o.Index, nameOf(c).lasting()
	o.Answer = note[len(note)-len(o.Answer):] // the machine may reuse its buffer
	return o
}

// step gives the next index to a command of the entry b, or to b itself.
func (s *State) step(b state.Batch) {
	if b.Version > s.applied.Version {
		s.Cover(s.applied.LogIndex)
		s.endVersion()
	}
	s.applied = s.under(b)
	s.applied.Index++
}

// finish ends the entry b, whose commands have all been taken. Every command takes
// one index, and so does a batch with a Stamp and no commands. One with neither takes none.
func (s *State) finish(term uint64, b state.Batch) {
	if len(b.Commands) == 0 && b.Stamp != 0 {
		s.step(b)
	} else if len(b.Commands) == 0 {
		s.applied.Timeline = s.under(b).Timeline
	}
	if b.Leap() != 0 {
		s.applied.Index = max(s.applied.Index, b.Leap())
		s.Cover(s.applied.LogIndex + 1) // records.RecordReached finds a leap only in a snapshot
	}
	size := entryOverhead
	for _, c := range b.Commands {
		size += c.Size()
	}
	s.applied.LogIndex, s.applied.Term = s.applied.LogIndex+1, term
	if s.decided != 0 {
		// After a divergence, the next program may decide otherwise again.
		s.written = Written{term, s.applied.LogIndex, s.decided, s.applied.At, uint64(s.digest) == b.Digest, s.decider.scope, s.decider.id}
	}
	s.next, s.digest, s.decided, s.ended = 0, 0, 0, s.applied.At
	s.purge()
	s.purgeStarts(b)
	s.undoFeeds()
	s.tree.Advance(s.applied, size)
}

// failed tells the owner of the panic that has just failed a call.
func (s *State) failed() {
	if s.cfg.Panicked != nil && s.tx.panicked != nil {
		s.cfg.Panicked(s.tx.panicked)
	}
}

// Query answers a read from the state as it is. If the answer would differ at a
// later logged time, until is the earliest such time; otherwise it is 0.
func (s *State) Query(scope string, query []byte) (o state.Outcome, until int64, ok bool) {
	if o, until, ok = s.Evaluate(scope, query); ok {
		o, ok = s.AddQuotation(scope, o)
	}
	return o, until, ok
}

// Evaluate is Query, but leaves any quotation to [State.AddQuotation].
func (s *State) Evaluate(scope string, query []byte) (o state.Outcome, until int64, ok bool) {
	name := func() string { return strconv.Itoa(len(scope)) + " " + scope + string(query) }
	o, ok = s.read(name, func(txn *lsm.Txn) state.Outcome { return s.query(txn, scope, query) })
	if !ok || o.Status == state.Overloaded || o.Status == state.Failed {
		return o, 0, ok
	}
	return o, s.tx.until, true
}

func (s *State) query(txn *lsm.Txn, scope string, query []byte) state.Outcome {
	s.tx.begin(txn, scope, s.applied, false)
	if s.tx.retired() {
		return s.tx.outcome(state.Retired, nil)
	}
	o := s.tx.run(s.cfg.Release.Query, query)
	o.Answer = s.tx.clone(o.Answer) // it is kept for a while, and the machine may reuse its buffer
	return o
}

// Maintain starts a checkpoint, a merge step or a trim of the history if one is
// due and none is running, and carries on while more are due. Only a leader
// calls it: after applying, and about once a second. now is the group's time, less any leap that is not yet logged.
func (s *State) Maintain(now int64) {
	//guard:unconfirmed-leap-ages-no-history skip
	now -= s.applied.Timeline.Skipped
	if now/1000 != s.now/1000 {
		for key, w := range s.waiting {
			if now-w.tried > abandoned || w.idle && w.hold.Crowds() {
				w.hold.Release()
				s.waiting.remove(key)
				continue
			}
			w.idle = !w.hold.Waiting()
			s.waiting.put(key, w)
		}
	}
	s.now = now
	s.tree.Maintain(now)
	if s.saved < s.obsolete {
		s.tree.Flush()
	}
}

// Cover has Maintain see to it that a snapshot covers the entries up to a log index, so
// that no later leader has to run them again.
func (s *State) Cover(logIndex uint64) { s.obsolete = max(s.obsolete, logIndex) }

// Flush starts a checkpoint of all that has been applied, due or not, unless one
// is being written or an entry is half applied.
func (s *State) Flush() { s.tree.Flush() }

// ReplayBytes returns the size of the blocks that commands have read since the last flush
// began. A replay of those commands must fetch them.
func (s *State) ReplayBytes() int { return s.tree.ReplayBytes() }

// Busy reports whether a checkpoint or a merge is under way.
func (s *State) Busy() bool { return s.tree.Busy() }
