package rollback

import (
	"slices"
	"time"
)

// A question's number is its poll's, which is a multiple of maxAsked, plus its machine's place.
// A look's repeat adds repeatBit, so that a lost question does not pass for a late answer. That bounds the machines of a poll.
const maxAsked, repeatBit = 1 << 16, 1 << 15

// A poll is one question to some machines.
type poll struct {
	Question
	pace
	began, expires time.Duration
	to             []slot
	left           int           // that have neither answered nor been done without
	heardAt        time.Duration // when the last answer came
	quickest       time.Duration // how long the first took
	sentBy         time.Duration // the first turn after its questions left

	// usual is how long half of the machines took to answer or be done without, beyond the quickest. Or a relay has said so of its own.
	usual time.Duration
	// nearly is how long all but the slowest few took, or the relay.
	nearly time.Duration

	found   []Finding
	first   *peer // to have answered
	over    bool  // so those two no longer change
	isLook  bool  // its questions show how prompt a machine is
	isTimed bool  // its answers are, however late

	earlier []*poll   // that were asking the same of the same machines when it began
	carried standings // those that a later poll has asked about again
}

type slot struct {
	*peer
	due           time.Duration // from the poll's beginning
	again         time.Duration // likewise, less the round trip
	repeatedAt    time.Duration // if it is a look's
	answeredLater standings     // in a later poll
	ended, called bool
	heard, timed  bool
	late          bool // its answer was
	answered      bool // a look, though it may not vouch for the shard's clock
}

func (p *poll) end(s *slot) {
	if !s.ended {
		s.ended, p.left = true, p.left-1
	}
}

// given is told of each turn, and of the one in which the questions were sent. It returns how long the machines have surely had.
// The asker may have been held up between reading its clock and sending, so that is counted from its next turn.
func (p *poll) given(now, sent time.Duration) time.Duration {
	if p.sentBy <= sent {
		//guard:askers-pause-uses-up-no-machines-time now => sent
		p.sentBy = now
	}
	return now - p.sentBy
}

// A poller keeps track of questions, until their answers can no longer be expected.
type poller struct {
	post Post
	// draw gives a number that a snapshot of the machine's memory would not give again.
	draw  func() uint64
	peers map[[2]string]*peer // by host and address
	polls map[uint64]*poll    // by number
	order []*poll
	// pursued are the polls of censuses that were open when the last began.
	pursued []*poll
	slackGauge
}

func newPoller(post Post, draw func() uint64) poller {
	return poller{post: post, draw: draw, peers: map[[2]string]*peer{}, polls: map[uint64]*poll{}}
}

func (r *poller) peer(m Machine) *peer {
	key := [2]string{m.Host, m.Address}
	if r.peers[key] == nil {
		r.peers[key] = newPeer(m)
	}
	o := r.peers[key]
	o.Machine = m
	return o
}

func (r *poller) peersOf(machines []Machine) []*peer {
	all := make([]*peer, len(machines))
	for i, m := range machines {
		all[i] = r.peer(m)
	}
	return all
}

// open returns a poll that has yet to ask anyone.
func (r *poller) open(now time.Duration, q Question, to []*peer, pace pace) *poll {
	//guard:answer-to-shards-other-life-is-ignored r.draw() => uint64(len(r.polls) + 1)
	q.Number, q.Slack = r.draw()*maxAsked, min(r.slack, maxWait)
	p := &poll{Question: q, pace: pace, began: now, to: make([]slot, len(to)), left: len(to), found: make([]Finding, len(q.Standings))}
	for i, o := range to {
		p.to[i] = slot{peer: o, due: pace.patience, again: pace.again}
	}
	if r.polls[q.Number] = p; pace != canvass { // whose calls may take longer
		r.forgetSoon(now, p)
	}
	return p
}

func (r *poller) forgetSoon(now time.Duration, p *poll) {
	p.expires, r.order = now+Longest, append(r.order, p)
}

func (r *poller) send(now time.Duration, p *poll, i int) {
	own := uint64(i)
	if p.to[i].repeatedAt > 0 {
		own += repeatBit
	}
	p.Number += own
	r.post.Send(p.to[i].Machine, &p.Question, p.to[i].isUnheard(now))
	p.Number -= own
}

func (r *poller) call(now time.Duration, p *poll, i int) {
	q, s := p.Question, &p.to[i]
	q.Number, s.called, s.calledAt = q.Number+uint64(i), true, now
	r.post.Call(s.Machine, q)
}

// find returns the slot of a question, or nil.
func (r *poller) find(number uint64) (*poll, *slot) {
	i := number % repeatBit
	if p := r.polls[number-number%maxAsked]; p != nil && i < uint64(len(p.to)) {
		return p, &p.to[i]
	}
	return nil, nil
}

// heardBy is told how a machine's answer, or its refusal of a call, has come.
func (o *peer) heardBy(now, asked time.Duration, call bool) {
	if o.unreached = false; !call {
		o.datagramAt, o.calls, o.served = now, 0, 0
	} else if o.datagramAt < asked {
		o.calls++
	}
}

// hear takes an answer to a census or a canvass.
func (p *poll) hear(now time.Duration, s *slot, a *Answer) {
	if now-p.began < p.ifSlow || p.ifSlow == 0 {
		s.silent, s.lates = false, 0
	} else if !s.late {
		s.late = true
		s.answeredLate(now, p.began)
	}
	if p.over || len(a.Findings) != len(p.found) {
		return
	}
	join(p.found, a.Findings)
	p.settleEarlier(now, int(a.Number%repeatBit), a)
	p.take(now, s, a)
}

// take is told that a machine has answered for every standing.
func (p *poll) take(now time.Duration, s *slot, a *Answer) {
	if p.first == nil {
		p.first, p.quickest = s.peer, now-p.began
	}
	if s.heard, p.heardAt = true, now; p.Duty == ToRelay {
		p.usual = a.Next
	}
	p.end(s)
}

// refuse is told that a call of a census or a canvass has failed.
func (p *poll) refuse(s *slot) {
	s.silent = s.silent || !s.ended
	p.end(s)
}

// expire forgets the polls that are too old to be answered, and tells of each.
func (r *poller) expire(now time.Duration, each func(*poll)) {
	for ; len(r.order) > 0 && now >= r.order[0].expires; r.order = r.order[1:] {
		delete(r.polls, r.order[0].Number)
		r.keepOverdue(r.order[0])
		each(r.order[0])
		r.order[0] = nil
	}
}

// begin asks some machines for their part in a census.
func (r *poller) begin(now time.Duration, q Question, to []*peer, pace pace) *poll {
	p := r.open(now, q, to, pace)
	p.isTimed = q.Duty == ToMeet
	for i, o := range to {
		if o.silent && pace.ifSlow > 0 {
			p.to[i].due = pace.ifSlow
		}
		r.send(now, p, i)
	}
	r.pursued = slices.DeleteFunc(r.pursued, func(e *poll) bool { return e.over })
	for _, e := range r.pursued {
		p.carry(e)
	}
	r.pursued = append(r.pursued, p)
	return p
}

// pursue follows up such a poll, and reports whether each machine has answered, failed or had its time.
func (r *poller) pursue(now time.Duration, p *poll) (over bool) {
	waited, given := now-p.began, p.given(now, p.began)
	// It asks again soon if another machine has answered, so that a loss is likelier than an overload.
	repeats := p.first != nil || waited >= Prompt
	for i := 0; i < len(p.to) && p.left > 0; i++ {
		s := &p.to[i]
		if s.ended {
			continue
		}
		tries := waited >= Prompt && s.isUnheard(now) && now-s.calledAt > Longest
		//guard:census-calls-machine-that-gets-no-datagrams !s.called => false
		if !s.called && (s.served > 0 && s.isUnheard(now) || tries) {
			r.call(now, p, i)
		}
		// No answer is overdue before a round trip, and later rounds take the place of the early tries, unless there is time for no others.
		overdue := waited - p.Slack/2 - p.quickest
		//guard:machine-that-is-late-is-asked-by-every-round p.Duty != ToMeet => true
		isCarried := p.carried == p.all() && (overdue < Prompt || p.Duty != ToMeet)
		//guard:machine-with-little-time-keeps-all-its-tries false
		if s.due < p.patience {
			overdue, isCarried = waited-p.Slack/2, false
		}
		switch {
		//guard:census-gives-each-machine-its-time true
		case given >= s.due+p.Slack || waited >= Longest:
			p.refuse(s)
		//guard:census-repeats-summons-that-may-be-lost false
		case repeats && !isCarried && overdue >= s.again:
			s.again = 2 * overdue
			r.send(now, p, i)
		}
	}
	if p.usual == 0 && p.left <= len(p.to)/2 && p.Duty == ToMeet {
		p.usual = max(waited-p.quickest, 1)
	}
	if p.nearly == 0 && p.left <= min(1+len(p.to)/32, len(p.to)-1) {
		p.nearly = waited
	}
	if p.over = p.left == 0; p.over {
		p.earlier = nil
	}
	return p.over
}
