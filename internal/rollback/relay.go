package rollback

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

const (
	// SectionSize is how many machines a relay asks, on average.
	SectionSize = 32
	// maxDirect is how many a chief asks itself. Relays cost a round trip, which is longer than it takes to send so many.
	maxDirect = 4 * SectionSize
	// maxRounds is how many rounds of censuses a chief may have under way.
	maxRounds = 8
	// lagRounds is about how many censuses a chief averages, so that a hiccup does not pass for an overload.
	lagRounds = 4
)

// sectionsOf returns how many sections a cluster has.
func sectionsOf(machines int) int {
	if machines <= maxDirect {
		return 1
	}
	return machines/SectionSize + 1
}

// A Site is what a relay knows of its machine and its cluster.
type Site interface {
	// Meet has this machine meet some standings.
	Meet([]Standing) []Finding
	// Machines is how many the cluster has, and Sections deals out the others.
	Machines() int
	Sections(n int) [][]Machine
}

// A Relay is one machine's part in censuses. It is not safe for concurrent use.
//
// A census is one round that asks every machine of a large cluster about many shards at once. Shards ask one chief to take it.
// That splits the cluster into sections, and has a relay in each ask the rest of it. No census depends on another,
// so any machine can take one, and several may at once.
type Relay struct {
	poller
	site Site

	jobs    []job
	busy    map[uint64]bool // the numbers of the questions that are being worked on
	waiting []petition      // for the next census
	rounds  int             // under way
	next    time.Duration   // when another may begin
	lag     time.Duration   // of the last few censuses
	gauged  time.Duration   // when the last of those was over
	through map[int]string  // the relay of each section
	stutter stutterGauge
	slacks  slacks
}

type job struct {
	*poll
	done func(now time.Duration)
}

type petition struct {
	Standing
	reply func(Finding)
}

// NewRelay returns a relay that has been asked nothing.
func NewRelay(site Site, post Post, draw func() uint64) *Relay {
	return &Relay{poller: newPoller(post, draw), site: site, busy: map[uint64]bool{}, next: never, through: map[int]string{}, stutter: stutterGauge{quickAt: never, badAt: never}}
}

// Obey takes a question whose duty is ToRelay or ToCensus. It ignores a datagram's copy while it works on the first.
func (r *Relay) Obey(now time.Duration, q Question, byCall bool, reply func(Answer)) {
	if !byCall {
		if r.busy[q.Number] {
			return
		}
		r.busy[q.Number] = true
	}
	answer := func(next time.Duration, found ...Finding) {
		delete(r.busy, q.Number)
		reply(Answer{Number: q.Number, Findings: found, Next: next, Pause: r.pause(), Stutters: r.stutter.isBad()})
	}
	if q.Duty == ToCensus {
		r.slacks.note(now, q.Standings[0].Shard, q.Slack)
		r.waiting = append(r.waiting, petition{q.Standings[0], func(f Finding) { answer(r.next-now, f) }})
		return
	}
	r.slack = q.Slack
	r.askAll(now, r.site.Sections(q.Sections)[q.Section], q.Standings, func(_ time.Duration, p *poll) {
		//guard:relay-adds-what-it-knows join(p.found, r.site.Meet(q.Standings)) => p.found
		answer(p.usual, join(p.found, r.site.Meet(q.Standings))...)
	})
}

// Hear takes an answer.
func (r *Relay) Hear(now time.Duration, a *Answer, byCall bool) {
	if !byCall {
		r.timeDatagram(now, a.Number)
	}
	if p, s := r.find(a.Number); p != nil {
		if s.heardBy(now, p.began, byCall); byCall {
			s.served = s.calls
		}
		p.hear(now, s, a)
	}
}

// Refused is told that a call has failed.
func (r *Relay) Refused(number uint64) {
	if p, s := r.find(number); p != nil {
		s.served = 0
		p.refuse(s)
	}
}

// Tend does what is due, and reports whether there is more to do.
func (r *Relay) Tend(now time.Duration) (busy bool) {
	r.stutter.tick(now)
	r.expire(now, func(*poll) {})
	var over []job
	r.jobs = slices.DeleteFunc(r.jobs, func(j job) bool {
		if r.pursue(now, j.poll) {
			over = append(over, j)
		}
		return j.over
	})
	for _, j := range over {
		j.done(now)
	}
	// Some machine is nearly always slow, so a round does not wait for the last to be over.
	//guard:call-shares-no-census-that-began-before-it insert if r.rounds > 0 { for _, p := range r.waiting { p.reply(Finding{}) }; r.waiting = nil }
	if r.rounds < maxRounds && len(r.waiting) > 0 && now >= r.next {
		r.takeAll(now)
	}
	// A chief goes on until its next census is due, or it would miss the pauses that begin between two.
	r.stutter.busy = len(r.jobs)+len(r.waiting) > 0 || now < r.next
	return r.stutter.busy
}

// Rest returns how soon a relay that is busy needs another turn.
func (r *Relay) Rest(now time.Duration) time.Duration {
	if rest := relayPoll + r.pause()/16; r.next <= now || r.next > now+rest {
		return rest
	}
	return r.next - now
}

// pause is what an overload adds to the time between two rounds. The shards are told, and ask as much less.
func (r *Relay) pause() time.Duration { return max(min(2*(r.lag-bearable), Late), r.slack) }

// gauge is told of the polls of a census's sections. On full processors most machines are still quick, but each section
// has some that are not. A machine that keeps being slow is hardly waited for, so the median machine counts too.
func (r *Relay) gauge(began, now time.Duration, polls []*poll) {
	// Rounds that overlap meet the same stall, which must count once.
	if began < r.gauged {
		return
	}
	r.gauged = now
	lags := make([]time.Duration, len(polls))
	for i, p := range polls {
		lags[i] = max(p.nearly, 3*p.usual)
	}
	slices.Sort(lags)
	lag := min(lags[(len(lags)-1)/2], Late)
	r.lag += (lag - r.lag) / lagRounds
	if lag < Prompt {
		r.stutter.quickAt = now
	}
}

// takeAll begins as many censuses as the standings that wait fill. A shard that has asked twice is in one, with its last.
func (r *Relay) takeAll(now time.Duration) {
	r.slack = r.slacks.median(now)
	if now-r.next > Late { // no shard is in step with it
		r.next = now
	}
	r.next = onGrid(r.next, now, census.after(r.site.Machines())+r.pause())
	left := 0
	take := func(standings []Standing, replies [][]petition) {
		if left++; left == 1 {
			r.rounds++
		}
		r.take(now, standings, replies, func() {
			if left--; left == 0 {
				r.rounds--
			}
		})
	}
	all := r.waiting
	slices.SortStableFunc(all, func(a, b petition) int {
		if a.Shard != b.Shard {
			return a.Shard - b.Shard
		}
		return b.Mark.compare(a.Mark)
	})
	var standings []Standing
	var replies [][]petition
	var size codec.Writer
	for _, p := range all {
		if n := len(standings) - 1; n >= 0 && standings[n].Shard == p.Shard && standings[n].Run == p.Run {
			replies[n] = append(replies[n], p)
			continue
		}
		if p.write(&size); len(size) > MaxSize-headerSize || len(standings) == maxStandings {
			take(standings, replies)
			standings, replies, size = nil, nil, nil
			p.write(&size)
		}
		standings, replies = append(standings, p.Standing), append(replies, []petition{p})
	}
	r.waiting = nil
	take(standings, replies)
}

func (r *Relay) take(began time.Duration, standings []Standing, replies [][]petition, done func()) {
	sections, found := r.site.Sections(sectionsOf(r.site.Machines())), r.site.Meet(standings)
	var polls []*poll // of the sections that are over
	for i, s := range sections {
		r.askSection(began, s, Question{Duty: ToRelay, Section: i, Sections: len(sections), Standings: standings}, func(now time.Duration, p *poll) {
			join(found, p.found)
			if polls = append(polls, p); len(polls) < len(sections) {
				return
			}
			r.gauge(began, now, polls)
			done()
			for i, shared := range replies {
				for _, p := range shared {
					p.reply(found[i].join(standings[i].asFinding()))
				}
			}
		})
	}
}

// askSection asks through the section's relay. If that fails, or has long been slow, it asks them all itself, and the first to answer is the next relay.
func (r *Relay) askSection(now time.Duration, machines []Machine, q Question, done func(time.Duration, *poll)) {
	itself := func(now time.Duration) {
		r.askAll(now, machines, q.Standings, func(now time.Duration, p *poll) {
			if delete(r.through, q.Section); p.first != nil {
				r.through[q.Section] = p.first.Host
			}
			done(now, p)
		})
	}
	i := slices.IndexFunc(machines, func(m Machine) bool { return m.Host == r.through[q.Section] })
	if i < 0 || q.Sections == 1 {
		itself(now)
		return
	}
	p := r.begin(now, q, r.peersOf(machines[i:i+1]), relays.expecting(r.lag))
	r.jobs = append(r.jobs, job{p, func(now time.Duration) {
		//guard:section-of-silent-relay-is-asked-all-the-same true
		if p.first != nil {
			if p.to[0].isFarRelay(now, p.began) {
				delete(r.through, q.Section)
			}
			done(now, p)
		} else {
			itself(now)
		}
	}})
}

func (r *Relay) askAll(now time.Duration, machines []Machine, standings []Standing, done func(time.Duration, *poll)) {
	p := r.begin(now, Question{Duty: ToMeet, Standings: standings}, r.peersOf(machines), section)
	r.jobs = append(r.jobs, job{p, func(now time.Duration) { done(now, p) }})
}
