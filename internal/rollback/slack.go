package rollback

import (
	"slices"
	"time"
)

// This file is what a large cluster does when most machines are late. They are then starved, and whatever
// is asked of them makes that worse. So rounds are further apart, and a machine has longer both before and
// after it is asked again. It is called as soon as ever, since its datagrams may have been blocked.

const (
	// maxSlack bounds the time between rounds, and maxWait that which a round adds. A petition must have time for a pause, a census and a repeat in that.
	maxSlack, maxWait = Longest, 400 * ms
	// slackEvery is how long answers are counted before the slack changes, so that no hiccup changes it.
	slackEvery = 200 * ms
	// farthest bounds the round trip of any network. A steady delay beyond it is that of a queue.
	farthest = 250 * ms
	// keptTrips is by how many of its answers a chief's distance is judged.
	keptTrips = 8
	// keptOverdue is how many polls are remembered beyond their time.
	keptOverdue = 64
)

// A slackGauge keeps the slack at about eight times what the median chief's answer takes beyond a bar. The chiefs starve first,
// since they have the most to do. Only answers that come can begin it, so neither dead machines, losses nor a firewall pass for an overload.
type slackGauge struct {
	slack   time.Duration
	since   time.Duration   // when the count began
	took    []time.Duration // the answers since then
	warned  bool            // the last count called for some slack
	overdue []*poll         // some that have expired unanswered. Their answers are the only sign of a deep overload
}

// A tripGauge tells a starved machine from a distant one. A network takes about as long each time, but a turn on a processor may come at once.
type tripGauge struct {
	trips    []time.Duration // the last that its datagrams have made
	lateness time.Duration   // of the last of those
}

// trip is told how long an answer has taken, and returns how much of that counts.
func (g *tripGauge) trip(took time.Duration) time.Duration {
	g.trips, g.lateness = append(g.trips[max(len(g.trips)+1-keptTrips, 0):], took), took
	// None of it counts up to one and a half times the least, and all from three times.
	beyond := func(d, least time.Duration) time.Duration { return 2*d - 3*min(least, farthest) }
	if sorted := slices.Sorted(slices.Values(g.trips)); sorted[0] < farthest {
		// A starved machine's lucky answer is no sign of distance. But if the last few agree, the network has changed.
		last := g.trips[max(len(g.trips)-keptTrips/2, 0):]
		g.lateness = min(beyond(max(took, sorted[len(sorted)/2]), sorted[0]), beyond(slices.Max(last), slices.Min(last)))
	}
	// A little is left, since a slow answer does not show that the processors are free.
	g.lateness = min(max(g.lateness, Prompt/4), took)
	return g.lateness
}

// timed is told how late a chief's answer has been.
func (g *slackGauge) timed(took time.Duration) {
	g.took = append(g.took, took)
}

// tendSlack ends a count, if that is due. It is told the chief's pause, and how many chiefs there are.
func (g *slackGauge) tendSlack(now, pause time.Duration, chiefs int) {
	switch few := len(g.took) <= chiefs/2; {
	case now-g.since < slackEvery, few && now-g.since < Remembered/2:
		return
	case few:
		g.slack, g.warned = 0, false
	default:
		// On full processors a process that has slept is still fairly quick.
		bar := Prompt
		if pause > 0 {
			bar /= 2
		}
		slices.Sort(g.took)
		median := g.took[(len(g.took)-1)/2]
		//guard:late-answers-bring-fewer-questions 8 => 0
		due := 8 * (median - bar)
		if median < bar/4 { // the processors are free
			g.slack = 0
		} else if g.slack > 0 || g.warned { // a calm shard's count may be of one look, and so of one hiccup
			g.slack = max(min(max(due, g.slack/2-Prompt), 2*g.slack+Prompt, maxSlack), 0).Truncate(ms)
		}
		g.warned = due > 0
	}
	g.since, g.took = now, g.took[:0]
}

// timeSilence is told of a poll that has expired. A chief that has been late, and now drops its questions, is later still.
func (a *Asker) timeSilence(now time.Duration, p *poll) {
	for i := 0; i < len(p.to) && p.isTimed && a.slack > 0; i++ {
		//guard:overload-lasts-while-late-chiefs-drop-questions false
		if s := &p.to[i]; !s.timed && s.sinceDatagram(now) < 2*Remembered && slices.Contains(a.chiefs, s.peer) && a.chiefsWereLate() {
			s.timed = true
			a.timed(Longest)
		}
	}
}

// chiefsWereLate reports whether most chiefs' last answers were. Otherwise silence is likelier to be a loss.
func (a *Asker) chiefsWereLate() bool {
	late := slices.DeleteFunc(slices.Clone(a.chiefs), func(o *peer) bool { return o.lateness <= Prompt/2 })
	return 2*len(late) > len(a.chiefs)
}

// keepOverdue is told of a poll that has expired.
func (g *slackGauge) keepOverdue(p *poll) {
	n := len(g.overdue)
	wanted := p.isTimed && (n == 0 || p.began-g.overdue[n-1].began >= Late) || p.pace == canvass && g.slack > 0
	if wanted && slices.ContainsFunc(p.to, func(s slot) bool { return !s.timed }) {
		g.overdue = append(g.overdue[max(len(g.overdue)+1-keptOverdue, 0):], p)
	}
}

// timeDatagram is told of the number in an answer that has come by one.
// It returns its machine and how long it took from its own question, if it is the first of a poll that is timed.
func (r *poller) timeDatagram(now time.Duration, number uint64) (*peer, time.Duration) {
	p, s := r.find(number)
	for _, old := range r.overdue {
		if i := number&^repeatBit - old.Number; p == nil && i < uint64(len(old.to)) {
			p, s = old, &old.to[i]
			s.lateDatagramAt = now
		}
	}
	if p == nil || !p.isTimed || s.timed {
		return nil, 0
	}
	if s.timed = true; number&repeatBit != 0 {
		return s.peer, now - s.repeatedAt
	}
	return s.peer, now - p.began
}

// slacks are those that a chief has been told, by shard.
type slacks []struct{ slack, at time.Duration }

func (s *slacks) note(now time.Duration, shard int, slack time.Duration) {
	if shard >= 0 && shard < maxAsked {
		*s = append(*s, make(slacks, max(shard+1-len(*s), 0))...)
		(*s)[shard].slack, (*s)[shard].at = slack, now+Longest
	}
}

// median returns the chief's own slack. One shard that is starved must not hold up the others.
func (s slacks) median(now time.Duration) time.Duration {
	var recent []time.Duration
	for _, told := range s {
		if now < told.at {
			recent = append(recent, told.slack)
		}
	}
	if slices.Sort(recent); len(recent) == 0 {
		return 0
	}
	return recent[(len(recent)-1)/2]
}

// sinceDatagram returns how long ago the machine last sent one, however late.
func (o *peer) sinceDatagram(now time.Duration) time.Duration {
	return now - max(o.datagramAt, o.lateDatagramAt)
}

// lastingChief returns the first chief that is still there, if the overload is so deep that none is prompt. Otherwise it returns nil.
func (a *Asker) lastingChief(now time.Duration) *peer {
	if a.slack < maxWait/2 {
		return nil
	}
	// It is gone if it has been silent for much longer than most.
	var silences []time.Duration
	for _, o := range a.members {
		silences = append(silences, o.sinceDatagram(now))
	}
	slices.Sort(silences)
	// Beyond maxWait hardly any census is in time, and the chief that takes them is the most starved of all.
	patience := 2*min(silences[len(silences)/2], Remembered) + Longest + 16*max(a.slack-maxWait, 0)
	for _, o := range a.chiefs {
		if o.sinceDatagram(now) < patience && !o.stutters(now) {
			return o
		}
	}
	return nil
}
