package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A client's command is refused if it sends to a group that owes clients so many replies, or has given none for so long.
	maxUnanswered, maxSilence = 1024, 2 * time.Second
	// So many messages, and bytes, may be on their way to one group.
	maxFlying, maxFlyingBytes = 256, 1 << 20
	// A letter whose command fails is put off for as long as it has been failing, within these.
	leastPutOff, mostPutOff = time.Second, time.Hour
)

// A Messenger carries messages to other groups.
type Messenger interface {
	// Deliver has a message applied by the group of a machine at an address. It calls done once, in a later event, unless
	// asker is closed by then. The response is Overloaded if there was none, and Failed if the message has failed or keeps ending that group's leaders.
	Deliver(asker *loop.Loop, machine string, to state.Address, message state.Command, done func(state.Response))
	// Hosts reports whether this worker has, or has had, a node of a group.
	Hosts(group string) bool
}

// An outbox is what a leader keeps in memory of its state's: see rsm/letter.go. Only a group with peers has one.
//
// A letter waits for its turn among those of its name, and then for a commit. It is then sent until there is a
// reply, which waits to be logged. Nothing here outlasts the term: the next leader sends all again, and the receipts answer.
type outbox struct {
	*leader
	state *rsm.State

	letters map[rsm.LetterID]*letter // until their settlements are committed
	loaded  bool                     // they are all that the state has
	unread  rsm.LetterID             // otherwise, the first that may be missing
	threads map[thread]*letter       // the last of each
	peers   map[string]*correspondent

	uncommitted []*letter        // in the order of after
	sending     []*correspondent // those that have letters ready
	settling    []*letter        // for the next entry
	unfetched   []*letter        // likewise, after a fetch
	retry       loop.Timer

	eras    state.Eras // the latest that a keeper has told of
	summary mail.Correspondence
	heldWrites
	notices
}

// A thread is a scope's messages of one name.
type thread struct{ scope, name string }

type letter struct {
	rsm.Letter
	phase    letterPhase
	after    uint64 // the index whose commit it waits for
	next     *letter
	to       *correspondent // nil unless it is a message
	response state.Response
	failing  time.Duration // since when, or 0
	waiting  []*hold       // for its reply

	repliedFailed bool // on its response
	inherited     bool // see inherit.go
	onTrial       bool // likewise
}

type letterPhase uint8

const (
	letterUnanswered letterPhase = iota
	letterHeard
	letterSettled // in an entry that may yet be lost
	letterDone
)

// A correspondent is a group that owes replies.
type correspondent struct {
	name          string
	owed, awaited int // replies, and those of them that are to clients' commands
	ready         turns
	flying, bytes int
	listed        bool          // in sending
	asked         time.Duration // since when it has been sent messages and has answered none, or 0
	pause         time.Duration // after the last that it did not answer
	paused        bool
}

// openOutbox may be called only once the state has applied all that earlier leaders logged.
func (l *leader) openOutbox() *outbox {
	if l.outbox == nil {
		b := &outbox{
			leader: l, state: l.applier.state, letters: map[rsm.LetterID]*letter{}, threads: map[thread]*letter{}, peers: map[string]*correspondent{},
		}
		b.retry = *l.job.Loop.NewTimer(func() { b.fetched(); b.advance() })
		l.outbox = b
		l.node.cfg.Changed() // so that its keeper tells it the era
	}
	return l.outbox
}

// correspond goes on with the group's messages, if it has ever had any.
func (l *leader) correspond() {
	if s := l.applier.state; l.replayed && (l.outbox != nil || s.Outbox().Peers || s.Outbox().Alarms > 0 || s.OwesEra()) {
		l.openOutbox().advance()
	}
}

// posted takes the letters of the command that a draft has just added.
func (l *leader) posted() {
	s := l.applier.state
	if len(s.Posted()) == 0 {
		return
	}
	b := l.openOutbox()
	if b.loaded = b.loaded || len(b.letters) == 0 && s.Outbox().Rows == uint64(len(s.Posted())); b.loaded {
		b.add(s.Posted(), false)
	}
}

func (b *outbox) add(letters []rsm.Letter, inherited bool) {
	for _, row := range letters {
		m := &letter{Letter: row, inherited: inherited}
		if b.letters[m.ID] = m; !m.IsMessage() {
			b.awaitCommit(m)
			continue
		}
		if m.to = b.peers[m.To.Group]; m.to == nil {
			m.to = &correspondent{name: m.To.Group}
			b.peers[m.To.Group] = m.to
		}
		if m.to.owed++; m.Awaited {
			m.to.awaited++
		}
		last := b.threads[thread{m.Scope, m.Name}]
		//guard:messages-of-one-name-go-in-order true
		if b.threads[thread{m.Scope, m.Name}] = m; last == nil {
			b.awaitCommit(m)
		} else {
			last.next = m
		}
	}
}

// awaitCommit has a letter go on once all that the state has applied is committed.
func (b *outbox) awaitCommit(m *letter) {
	m.after, b.uncommitted = b.state.Index(), append(b.uncommitted, m)
}

// advance does all that can be done.
func (b *outbox) advance() {
	if !b.replayed {
		return
	}
	b.load()
	committed := b.applier.committedIndex()
	//guard:message-leaves-only-once-it-is-committed b.uncommitted[0].after <= committed => committed >= 0
	for len(b.uncommitted) > 0 && b.uncommitted[0].after <= committed {
		m := b.uncommitted[0]
		b.uncommitted[0], b.uncommitted = nil, b.uncommitted[1:]
		switch {
		case m.phase == letterSettled:
			m.phase = letterDone
			delete(b.letters, m.ID)
			b.tell(m)
		//guard:inherited-message-waits-for-a-notice false
		case m.IsMessage() && m.needsNotice() && b.mayArriveHere(m):
			b.awaitNotice(m)
		case m.IsMessage():
			b.ready(m)
		default:
			b.await(m)
		}
	}
	b.closeNotice(committed)
	b.sending = slices.DeleteFunc(b.sending, func(to *correspondent) bool {
		to.listed = !b.send(to)
		return !to.listed
	})
	if b.collectAgain(); b.wantsEntry() {
		b.schedule()
	}
}

// load reads the next of the letters that earlier leaders have left.
func (b *outbox) load() {
	if b.loaded = b.loaded || b.state.Outbox().Rows == 0; b.loaded {
		return
	}
	page, next, ok := b.state.Letters(b.unread)
	if !ok {
		b.retry.Within(health.Retry)
		return
	}
	b.node.reached("a leader inherits messages")
	b.add(page, true)
	if b.unread, b.loaded = next, next == (rsm.LetterID{}); !b.loaded {
		b.retry.Within(0)
	}
}

func (b *outbox) ready(m *letter) {
	m.to.ready.push(m)
	b.list(m.to)
}

func (b *outbox) list(to *correspondent) {
	if !to.listed && !to.ready.empty() {
		to.listed, b.sending = true, append(b.sending, to)
	}
}

// send sends as many of a group's letters as it may. It reports false if one must first be fetched.
func (b *outbox) send(to *correspondent) bool {
	g := &b.node.cfg.Group
	//guard:group-that-is-set-back-sends-nothing-before-its-era false
	if b.state.OwesEra() {
		return false
	}
	for !to.ready.empty() && !to.paused && to.flying < maxFlying && to.bytes < maxFlyingBytes {
		m := to.ready.first()
		c, ok := b.state.Message(m.ID, g.Name, uint64(g.RouteID()))
		if !ok {
			b.retry.Within(health.Retry)
			return false
		}
		to.ready.pop()
		size, era := c.Size(), c.Envelope.Era
		to.flying, to.bytes, to.asked = to.flying+1, to.bytes+size, cmp.Or(to.asked, b.now())
		b.work++
		b.node.cfg.Messenger.Deliver(b.job.Loop, g.Machine, m.To, c, func(p state.Response) {
			to.flying, to.bytes = to.flying-1, to.bytes-size
			b.hear(m, p, era)
			b.list(to)
			b.advance()
		})
	}
	return true
}

// hear takes what has become of a message that was sent in an era.
func (b *outbox) hear(m *letter, p state.Response, era uint64) {
	to := m.to
	if p.Status == state.Overloaded {
		b.node.reached("a message is sent again")
		if b.ready(m); !to.paused {
			to.paused, to.pause = true, min(max(2*to.pause, health.Call), health.Doubt)
			b.job.Loop.After(b.job.Loop.Jitter(to.pause), func() {
				to.paused = false
				b.list(to)
				b.advance()
			})
		}
		return
	}
	if to.asked, to.pause = 0, 0; to.flying > 0 {
		to.asked = b.now()
	}
	switch {
	//guard:reply-from-earlier-era-is-dropped false
	case era != b.state.Outbox().Era:
		b.awaitCommit(m)
	case p.Status == state.Failed:
		b.putOff(m)
	default:
		m.response = p
		b.await(m)
	}
}

// putOff has a letter tried again later, from the start. It holds up only those of its name.
func (b *outbox) putOff(m *letter) {
	b.node.reached("a letter is put off")
	m.failing = cmp.Or(m.failing, b.now())
	b.startAgain(m, min(max(b.now()-m.failing, leastPutOff), mostPutOff))
}

func (b *outbox) startAgain(m *letter, after time.Duration) {
	m.phase = letterUnanswered
	b.endTrial(m)
	b.job.Loop.After(after, func() {
		b.awaitCommit(m)
		b.advance()
	})
}

// backlogged is the Backlogged of rsm.Config.
func (a *applier) backlogged(group string) bool {
	if a.leader == nil || a.leader.outbox == nil {
		return false
	}
	b := a.leader.outbox
	to, most := b.peers[group], maxUnanswered
	if b.crowded() {
		most = crowdedUnanswered
	}
	//guard:rechecks-have-no-write-refused to.awaited => to.owed
	return len(b.held) >= mostHolds || to != nil && (to.awaited >= most || to.asked != 0 && b.now()-to.asked >= maxSilence)
}

// wantsEntry reports whether there is something to log. It is safe on nil.
func (b *outbox) wantsEntry() bool {
	if b == nil {
		return false
	}
	_, newEra := b.state.NextEra(b.eras)
	return (newEra || b.state.OwesEra() || len(b.settling) > 0 || b.wantsNotice()) && b.maySettle()
}

// maySettle is false while the log takes nothing more. The next commit or tick looks again.
func (b *outbox) maySettle() bool { return !b.cannotCommit() && b.log.Tail() < maxTail }

// logEra begins an entry with a new era, if one is due. The group's own setback so comes before any other command.
func (l *leader) logEra(draft *rsm.Draft, e *execution) {
	s := l.applier.state
	if l.outbox == nil && !s.OwesEra() || draft.Stamp == 0 {
		return
	}
	b := l.openOutbox()
	c, due := s.NextEra(b.eras)
	if s.OwesEra() {
		c, due = s.OwnEra(), true
	}
	if !due {
		return
	}
	o, _ := draft.Add(c) // which needs no fetch
	l.node.reached("an era begins")
	l.noteOutcome(e, o)
	l.posted()
	l.node.cfg.Changed()
	b.fetched()
	dropReply := func(m *letter) bool {
		//guard:unlogged-reply-is-dropped-in-new-era false
		if m.IsMessage() {
			m.phase = letterUnanswered
			b.endTrial(m)
			b.awaitCommit(m)
			return true
		}
		return false
	}
	for _, heard := range []*[]*letter{&b.settling, &b.noticed, &b.unnoticed} {
		*heard = slices.DeleteFunc(*heard, dropReply)
	}
}

// settle adds the replies that have been heard to an entry, and the rechecks that are due. It is safe on nil.
func (b *outbox) settle(draft *rsm.Draft, e *execution) {
	if b == nil || !b.maySettle() {
		return
	}
	taken := 0
	for bytes := 0; taken < len(b.settling) && bytes < maxFlyingBytes/4 && !draft.Full() && b.executing.MayStep(); taken++ {
		m := b.settling[taken]
		c := m.Settlement(m.response)
		switch o, ok := draft.Add(c); {
		case !ok || o.Status == state.Overloaded:
			b.unfetched = append(b.unfetched, m)
			b.retry.Within(health.Retry)
		case o.Status == state.Failed:
			//guard:letter-that-only-fails-is-acquitted m.onTrial => false
			if m.repliedFailed = true; m.onTrial {
				b.acquitOne(m)
			}
			b.putOff(m)
			b.tell(m)
		default:
			bytes += c.Size()
			b.work++
			b.noteOutcome(e, o)
			b.settled(m)
			b.posted()
		}
	}
	if b.settling = slices.Delete(b.settling, 0, taken); !slices.ContainsFunc(b.settling, func(m *letter) bool { return m.inherited }) {
		b.giveNotice(draft, e)
	}
}

// settled follows a letter's settlement. The next of its name waits until that is committed, so that no later leader sends this one after it.
func (b *outbox) settled(m *letter) {
	m.phase = letterSettled
	b.endTrial(m)
	b.awaitCommit(m)
	if b.runAgain(m.Scope); !m.IsMessage() {
		return
	}
	if m.Awaited {
		m.to.awaited--
	}
	if m.to.owed--; m.to.owed == 0 {
		delete(b.peers, m.to.name)
	}
	if m.next == nil {
		delete(b.threads, thread{m.Scope, m.Name})
	} else {
		b.awaitCommit(m.next)
	}
}

// fetched gives the settlements that missed another try. It is safe on nil.
func (b *outbox) fetched() {
	if b != nil && len(b.unfetched) > 0 {
		b.settling, b.unfetched = append(b.unfetched, b.settling...), nil
	}
}

// HearEras takes a keeper's word of the catalog's era.
func (n *Node) HearEras(eras state.Eras) {
	if n.phase != joined || n.member.leader == nil || n.member.leader.outbox == nil {
		return
	}
	l := n.member.leader
	if eras.Era > l.outbox.eras.Era {
		l.outbox.eras = eras
		l.correspond()
	}
}

// survey is called at each tick. It is safe on nil.
func (b *outbox) survey() {
	if b == nil || !b.loaded {
		return
	}
	now, _ := b.loggedTime()
	var oldest *letter
	b.summary = mail.Correspondence{}
	for m := range maps.Values(b.letters) {
		if m.phase >= letterSettled {
			continue
		}
		if now-m.At >= mail.Overdue.Milliseconds() {
			b.summary.Overdue++
		}
		if oldest == nil || cmp.Or(cmp.Compare(m.ID.Index, oldest.ID.Index), cmp.Compare(m.ID.Ordinal, oldest.ID.Ordinal)) < 0 {
			oldest = m
		}
	}
	if oldest != nil {
		b.state.SettledBefore(oldest.ID.Index)
	}
	if b.summary.Overdue > 0 {
		b.summary.To, b.summary.Age = oldest.To.Group, time.Duration(now-oldest.At)*time.Millisecond
	}
}

// correspondence returns nil unless the leader has replayed, and its group has peers.
func (l *leader) correspondence() *mail.Correspondence {
	box := l.applier.state.Outbox()
	if l.outbox == nil || !l.replayed || !box.Peers && box.Alarms == 0 {
		return nil
	}
	c := l.outbox.summary
	c.Era, c.Owed, c.Overdue = box.Era, box.Rows, min(c.Overdue, box.Rows)
	c.Alarms, c.Alarm = box.Alarms, box.Alarm
	return &c
}
