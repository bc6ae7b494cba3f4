package rollback

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A Shard is what an asker needs of the one that it speaks for. Nothing in it blocks.
type Shard interface {
	Post
	// SaveAtHome has the machine's own folder save a mark, and SavedAtHome told of the outcome.
	SaveAtHome(Standing)
	// Lacks reports whether the shard lacks something in an answer's Runs.
	Lacks(runs []byte) bool
	// Recount has the last count noted again, and Noted told of that.
	Recount()
	// Warn is told of what an operator should know about a machine.
	Warn(Warning, Machine)
}

// A Warning is about another machine.
type Warning int

const (
	ClockLeapt Warning = iota
	NoDatagrams
)

// blockedAfter is how many calls must stand in for datagrams, before an operator is told.
const blockedAfter = 500

// A Circle is whom a shard asks.
type Circle struct {
	// Members are asked by the shard itself. In a small cluster they are all the other machines.
	Members []Machine
	// Quorum is how many of the seeds among them are most seeds, with the shard's own machine if that is one.
	Quorum int
	// A large cluster has Seats, each with the hosts that can fill it, Chiefs that take a census, and the Rest.
	Seats        [][]string
	Chiefs, Rest []Machine
	// Shards is how many the cluster has.
	Shards int
}

// Calls are numbered as they come. A Demand says what a shard's answers wait for, and a Grant which may leave.
type (
	Demand struct {
		Calls    uint64 // the last that has come
		Critical uint64 // the last of those by which one forgetful record does harm
		Step     Step
		// Leisure is how long a call may wait at little cost, since the store takes that long anyway.
		Leisure time.Duration
	}
	Grant struct {
		Calls, Critical uint64
		Step            Step
		// Slow says that the rest are held up by an overload, so that their callers had better wait than ask again.
		Slow bool
	}
)

// A Fate is why a shard must start again. It is for good.
type Fate int

const (
	Serves Fate = iota
	// Behind means that some machine knows better.
	Behind
	// Absent means that its machine may have been resumed, and too few can say that it was not.
	Absent
)

// An Asker is a shard's part. It grants nothing until it has been seated. It is not safe for concurrent use.
type Asker struct {
	poller
	shard Shard
	own   Standing // with no Follows
	mark  Mark     // the last that is durable
	past  past
	fate  Fate
	// forked says that a machine holds a mark which the shard did not make.
	forked bool

	seated          bool
	circle          Circle
	members, chiefs []*peer
	seats           [][]*peer
	byHost          map[string]*peer // the members, and those of the rest that have been looked for

	looking
	canvassing
	petitioning
	saving
}

// NewAsker returns that of a shard whose disk is at a step.
func NewAsker(shard Shard, number int, at Step, draw func() uint64) *Asker {
	return &Asker{
		poller: newPoller(shard, draw), shard: shard, own: Standing{Shard: number}, past: past{forgotten: at},
		looking:     looking{noted: never, leapt: never, last: never, next: never, retry: never, wary: never, swept: never, absence: absence{noticed: never}},
		canvassing:  canvassing{owes: never},
		petitioning: petitioning{last: never, next: never, failedAt: map[*peer]time.Duration{}},
		saving:      saving{number: draw() * maxAsked, next: never, spreadAt: never},
	}
}

// Counted is told of the shard's run and count, before any machine is.
func (a *Asker) Counted(run store.Boot, count uint64) { a.own.Run, a.own.Count = run, count }

// Committed is told of a mark that is durable.
func (a *Asker) Committed(m Mark) {
	if m.Step > a.mark.Step {
		a.mark = m
	}
}

// Seat is told whom to ask.
func (a *Asker) Seat(c Circle) {
	a.seated, a.circle, a.members, a.chiefs = true, c, a.peersOf(c.Members), a.peersOf(c.Chiefs)
	a.seats, a.byHost = make([][]*peer, len(c.Seats)), map[string]*peer{}
	for _, o := range a.members {
		a.byHost[o.Host] = o
	}
	if len(c.Seats) == 0 {
		a.petitioning.pause, a.petitioning.took, a.slackGauge = 0, 0, slackGauge{}
	}
	for i, seat := range c.Seats {
		for _, host := range seat {
			a.seats[i] = append(a.seats[i], a.byHost[host])
		}
	}
}

// Fate says whether the shard may go on.
func (a *Asker) Fate() Fate { return a.fate }

// HasForked reports whether the shard has been shown a mark which it did not make.
func (a *Asker) HasForked() bool { return a.forked }

// FindBehind is told that a machine knows better.
func (a *Asker) FindBehind() { a.fate = Behind }

// FindForked is told that a machine has held a mark which the shard's disk did not make.
func (a *Asker) FindForked() { a.fate, a.forked = Behind, true }

// standing returns the shard's, with the marks that it is to name.
func (a *Asker) standing(follows ...Mark) []Standing {
	s := a.own
	// A mark shows that its run has counted.
	//guard:run-takes-no-step-before-its-first-count true
	if s.Count > 0 {
		s.Mark = a.mark
	}
	for _, m := range follows {
		if m.Step != 0 && m.Step < s.Mark.Step && len(s.Follows) < maxNamed && !slices.Contains(s.Follows, m) {
			s.Follows = append(s.Follows, m)
		}
	}
	a.past.add(s.Mark)
	return []Standing{s}
}

// maxNamed bounds the marks that a question names. The machines that keep up share a few.
const maxNamed = 24

// standingFor names the marks that some members are likely to hold.
func (a *Asker) standingFor(to ...*peer) []Standing {
	follows := append(make([]Mark, 0, maxNamed), a.past.last(4)...)
	for _, o := range to {
		follows = append(follows, o.holds, o.given)
	}
	s := a.standing(follows...)
	for _, o := range to {
		o.given = s[0].Mark
	}
	return s
}

// weigh stops the shard for good if a finding shows that it has gone back. It may have gone on since it asked.
func (a *Asker) weigh(f Finding) {
	//guard:shard-that-is-shown-anothers-mark-is-behind a.past.disowns(f.High) || a.past.disowns(f.Low) => false
	a.forked = a.forked || a.past.disowns(f.High) || a.past.disowns(f.Low)
	if f.Count > a.own.Count || a.forked {
		a.fate = Behind
	}
}

// Hear takes an answer. One that is too late for its round still stops the shard.
func (a *Asker) Hear(now time.Duration, got *Answer, byCall bool) {
	if got.Run == a.own.Run && len(got.Findings) == 1 {
		if a.weigh(got.Findings[0].join(Finding{High: got.Saved})); len(got.Runs) > 0 && a.shard.Lacks(got.Runs) {
			a.fate = Behind
		}
	}
	if a.hearSaved(now, got, byCall) {
		return
	}
	if !byCall {
		if o, took := a.timeDatagram(now, got.Number); slices.Contains(a.chiefs, o) {
			a.timed(o.trip(took))
		}
	}
	p, s := a.find(got.Number)
	if p == nil {
		return
	}
	if s.heardBy(now, p.began, byCall); byCall && s.calls > 0 {
		if s.served++; s.served > blockedAfter {
			a.shard.Warn(NoDatagrams, s.Machine)
		}
	}
	switch {
	case p.Duty == ToLook && (p.Standings[0].Run != a.own.Run || len(got.Findings) != 1): // it has not been weighed
		p.end(s)
	case p.isLook:
		s.learn(p.Standings[0].Mark, got.Findings[0])
		a.hearLook(now, p, s, got)
	default:
		if p.hear(now, s, got); p.Duty == ToCensus && len(a.seats) > 0 {
			a.keepStep(now, p.began, s.peer, got)
		}
	}
}

// Refused is told that a call has failed.
func (a *Asker) Refused(now time.Duration, number uint64) {
	if o := a.witnessOf(number); o != nil {
		o.calling, o.served = false, 0
	} else if p, s := a.find(number); p != nil && p.isLook {
		s.heardBy(now, p.began, true)
		a.failLook(now, p, s)
	} else if p != nil {
		s.served = 0
		p.refuse(s)
	}
}

// Tend does what is due. It returns which answers may leave, and how soon it should be called again.
func (a *Asker) Tend(now time.Duration, d Demand) (g Grant, again time.Duration) {
	if !a.seated {
		return g, Longest
	}
	a.tendSlack(now, a.petitioning.pause, len(a.chiefs))
	a.expire(now, func(p *poll) { a.expireLook(now, p); a.timeSilence(now, p) })
	g, again = Grant{d.Calls, d.Critical, a.saving.cleared, a.slack > 0}, Longest
	looked := d
	//guard:large-clusters-calls-wait-for-census false
	if len(a.seats) > 0 {
		again = a.tendCensus(now, d.Calls)
		// A glance is much the quicker, so it need cover no call before a census does.
		g.Calls, looked.Calls = a.petitioning.cleared, min(d.Calls, max(a.petitioning.covered, a.petitioning.cleared))
	}
	//guard:shards-calls-are-screened-while-another-machine-answers false
	if len(a.members) > 0 {
		again = min(again, a.tendLooks(now, looked))
		g.Calls = min(g.Calls, a.looking.cleared)
	}
	//guard:large-clusters-critical-calls-are-screened false
	//guard:critical-calls-are-screened-though-circle-has-every-machine len(a.circle.Rest) > 0
	if len(a.seats) > 0 {
		again = min(again, a.tendCanvass(now, d.Critical))
		g.Critical = a.canvassing.cleared
	}
	again, g.Step = min(again, a.tendSaves(now, d.Step), a.tendSpread(now)), a.saving.cleared
	//guard:only-look-that-finds-nothing-clears-calls a.fate != Serves => false
	if a.fate != Serves || a.absence.open {
		g = Grant{}
	}
	return g, again
}
