package gateway

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Answers are judged a window at a time, which lasts until it has enough of them.
	window        = 40 * time.Millisecond
	windowAnswers = 128
	// The trend of their waits is judged a period at a time, by its fastest window.
	// Two periods that differ by less than tolerance are level.
	period    = 500 * time.Millisecond
	tolerance = 25 * time.Millisecond

	// target is the typical wait that overload is held to, unless the store is slower.
	target = 70 * time.Millisecond

	// Calls surge when they come so many times faster than usual. Their rate is taken over
	// long enough that a pause, and the rush that makes up for it, cancel out.
	surge        = 1.6
	demandMemory = 300 * time.Millisecond
	usualMemory  = 10 * time.Second
	// A load is light if fewer calls than this have been answered within the usual's memory.
	// It says nothing of what could be carried, and its backlog after an outage soon drains.
	lightLoad = 3000
	// A steep surge shows sooner in the backlog than in the waits: it is so many times
	// what can be answered in the time aimed at.
	steepBacklog = 3
	// Without a surge, waits must have risen for so many periods, and to this length.
	patientPeriods = 3
	patientWait    = 500 * time.Millisecond

	// The overload is over after so many periods with less than this share of their calls
	// refused. If it ended at the first lull, the next queue would come without a surge.
	calmPeriods = 4
	calmShare   = 0.05
	// If a queue grows again when shedding is given up, it was real after all.
	undoEvery = 30 * time.Second

	// Calls that have waited so long, while none was answered, were in an outage. Its backlog
	// is given so many times as long to drain, which is enough if a fifth of the capacity is spare.
	outageAfter = 500 * time.Millisecond
	catchUp     = 4

	// Retries keep an overload up if, for so many periods, they are so many times the usual calls,
	// and fewer than those are answered. Their backlog is then let in for a while.
	stormPeriods = 4
	stormDemand  = 3
	stormCatchUp = 20 * time.Second

	// A route that has answered nothing for so long is idle or down.
	silence = 2 * time.Second
	// So few calls in flight are no queue worth refusing anyone for.
	leastRoom = 64
	// leastQuota still lets in enough calls to learn from.
	leastQuota = 1.0 / 16
)

// An adaptiveLimit sheds the overload of one worker, or of the whole cluster.
//
// It refuses nothing until it sees a queue grow. Slow answers alone are no sign of one:
// after a pause they drain by themselves, and with a slow store they stay level.
//
// It then gives every route the same quota of calls in flight, chosen so that together
// they have as many as are answered in the time aimed at. A call is refused only for what
// its own route has in flight, so a route that is down or in demand crowds out no other.
type adaptiveLimit struct {
	quota            atomic.Uint64             // the bits of a float64; zero while nothing is shed
	offered, refused atomic.Int64              // in this window
	draining         atomic.Bool               // a backlog is being let in, here or by the cluster's limit
	cluster          *adaptiveLimit            // of a worker's limit; nil for the cluster's own
	judged           atomic.Pointer[time.Time] // when the last window ended

	mu     sync.Mutex
	routes map[*share]time.Time // when each last answered
	window tally
	period tally
	outage outage
	logs   float64 // the sum of the logarithms of this window's waits

	demand     float64       // calls offered a second, just now
	recent     float64       // how many calls have been answered, each forgotten as the usual is
	usual      float64       // calls answered a second, for a longer while and without overload
	throughput float64       // calls answered a second, of late
	aim        time.Duration // the target, or half as much again as the wait that is no queue of ours
	level      time.Duration // the last period's wait
	began      time.Time     // when the shedding last did
	undone     time.Time     // when shedding was last given up as useless
	calm       int           // periods in a row with few refusals
	stormy     int           // periods in a row in which retries have kept the overload up
	rises      int           // periods in a row whose wait and backlog have both risen
}

// A tally is what has happened since its start.
type tally struct {
	start                     time.Time
	offered, refused, answers int64
	// A window's wait is the geometric mean, which a few stragglers hardly move.
	// A period's is that of its fastest window.
	wait time.Duration
}

// An outage is the last long gap between two answers.
//
// The calls that it has held back come as a surge, but one that ends. A long queue is served in large
// batches, and so drains soon. Under a quota it is not, and the retries of all whom that refuses cost
// so much that fewer calls may be answered than usually arrive. Then the backlog never drains.
type outage struct {
	answered     time.Time // when the last call was
	began, ended time.Time
	drained      time.Time // when its backlog should have gone
}

// observe takes note of an answered call. A gap in which none waited was only a lull.
func (o *outage) observe(start, now time.Time) {
	if now.Sub(o.answered) > outageAfter {
		o.began, o.ended = o.answered, now
	}
	o.answered = now
	waited := min(o.ended.Sub(o.began), o.ended.Sub(start), patience)
	if drained := o.ended.Add(catchUp * waited); waited > outageAfter && drained.After(o.drained) {
		o.drained = drained
	}
}

func newAdaptiveLimit(cluster *adaptiveLimit) *adaptiveLimit {
	return &adaptiveLimit{cluster: cluster, routes: map[*share]time.Time{}, aim: target}
}

func (l *adaptiveLimit) loadQuota() float64       { return math.Float64frombits(l.quota.Load()) }
func (l *adaptiveLimit) storeQuota(calls float64) { l.quota.Store(math.Float64bits(calls)) }
func (l *adaptiveLimit) shedding() bool           { return l.quota.Load() != 0 }

// offer counts a call, and reports whether its route's quota has room for it. A quota's
// fraction is the chance of one call more, since routes may outnumber the calls that fit.
func (l *adaptiveLimit) offer(s *share) bool {
	n := l.offered.Add(1)
	quota := l.loadQuota()
	if quota == 0 || float64(s.inside.Load())+scatter(n) < quota {
		return true
	}
	l.refused.Add(1)
	return false
}

// scatter spreads consecutive numbers evenly between 0 and 1. Unlike dice, it lets a test repeat itself.
func scatter(n int64) float64 {
	_, fraction := math.Modf(float64(n) * math.Phi)
	return fraction
}

// expire ends the shedding if the answers that it rests on are old. A worker that was
// overloaded when it ceased to lead would otherwise meet its next routes with that quota.
func (l *adaptiveLimit) expire(now time.Time) {
	if l.shedding() && now.Sub(*l.judged.Load()) > silence {
		l.storeQuota(0)
	}
}

// observe takes note of an answered call.
func (l *adaptiveLimit) observe(s *share, start, now time.Time) {
	logarithm := math.Log(float64(max(now.Sub(start), time.Millisecond)))
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &l.window
	if w.start.IsZero() {
		w.start, l.period.start = start, start
	}
	l.routes[s] = now
	l.outage.observe(start, now)
	l.logs += logarithm
	w.answers++
	starved := l.shedding() && w.answers >= windowAnswers/4 && now.Sub(w.start) >= period // by the quota itself
	if !starved && (w.answers < windowAnswers || now.Sub(w.start) < window) {
		return
	}
	w.offered, w.refused = l.offered.Swap(0), l.refused.Swap(0)
	w.wait = time.Duration(math.Exp(l.logs / float64(w.answers)))
	l.judged.Store(new(now))
	l.judgeWindow(now)
	l.period.add(*w)
	l.window, l.logs = tally{start: now}, 0
	if now.Sub(l.period.start) >= period {
		l.judgePeriod(now)
		l.period = tally{start: now}
	}
}

func (t *tally) add(w tally) {
	if t.answers == 0 || w.wait < t.wait {
		t.wait = w.wait
	}
	t.offered += w.offered
	t.refused += w.refused
	t.answers += w.answers
}

// backlogRose reports whether enough calls were left unanswered to add the tolerance to a
// queue's wait. A longer delay shows in the waits well after the backlog has ceased to grow.
func (t *tally) backlogRose() bool {
	return float64(t.offered-t.answers) >= float64(t.answers)*tolerance.Seconds()/period.Seconds()
}

func (l *adaptiveLimit) judgeWindow(now time.Time) {
	length := now.Sub(l.window.start)
	offered := float64(l.window.offered) / length.Seconds()
	answered := float64(l.window.answers) / length.Seconds()
	l.demand = smooth(l.demand, offered, length, demandMemory)
	l.throughput = smooth(l.throughput, answered, length, time.Second)
	l.recent = l.recent*kept(length, usualMemory) + float64(l.window.answers)

	// By Little's law, so many calls in flight wait for as long as is aimed at.
	room := max(max(l.throughput, answered)*l.aim.Seconds(), leastRoom)
	quota := l.loadQuota()
	l.draining.Store(now.Before(l.outage.drained) || l.cluster != nil && l.cluster.draining.Load())
	switch {
	case l.shedding():
		// A change shows only a wait later, so each window corrects a part of the error.
		quota *= min(math.Sqrt(room/l.inFlight(quota)), 1.2)
		l.storeQuota(l.fit(min(quota, room), room*3/2))
	case l.draining.Load(): // which says nothing of the usual, either
	case l.overloaded(offered, answered, room):
		l.storeQuota(l.fit(room, room))
		l.calm, l.began = 0, now
	default:
		l.usual = smooth(l.usual, answered, length, usualMemory)
	}
}

// fit lowers a quota, if need be, until no more than so many calls in flight are within it.
func (l *adaptiveLimit) fit(quota, calls float64) float64 {
	for quota > 1 && l.inFlight(quota) > calls {
		quota *= 0.8
	}
	return max(quota, leastQuota)
}

// overloaded reports whether a queue is growing. After a surge that is believed at once,
// since every moment of doubt admits calls that will wait long. Otherwise it looks just
// like a store that is getting slower, except that it does not stop.
func (l *adaptiveLimit) overloaded(offered, answered, room float64) bool {
	slow := l.window.wait > 2*l.aim
	switch {
	case l.recent < lightLoad, offered <= answered:
		return false
	case l.demand > surge*l.usual:
		return slow || l.inFlight(math.Inf(1)) > steepBacklog*room
	}
	return slow && l.rises >= patientPeriods && l.window.wait > patientWait
}

// inFlight returns how many calls the routes that answer have in flight. What one has
// beyond its quota was admitted earlier, and is not held against the others.
func (l *adaptiveLimit) inFlight(quota float64) (calls float64) {
	for s := range l.routes {
		calls += min(float64(s.inside.Load()), math.Ceil(quota))
	}
	return calls
}

func (l *adaptiveLimit) judgePeriod(now time.Time) {
	p := l.period
	change := p.wait - l.level
	l.level = p.wait
	l.rises++
	if change < tolerance || !p.backlogRose() {
		l.rises = 0
	}
	l.calm++
	if float64(p.refused) >= calmShare*float64(p.offered) {
		l.calm = 0
	}
	if l.calm >= calmPeriods {
		l.storeQuota(0)
	}
	l.judgeRetries(now)
	if !l.shedding() && p.wait < target {
		l.undone = time.Time{} // all is well, so the next trouble is another
	}
	// A wait that stays level is no queue of ours, unless it is the quota that holds it so.
	switch held := l.calm == 0 && p.wait < l.aim*5/4; {
	case held:
		l.aim = max(target, l.aim*4/5) // the queue would hide it, if the store had recovered
	case p.wait < target:
		l.aim = target
	case l.shedding() && now.Sub(l.began) < p.wait, !l.shedding() && l.draining.Load():
		// These calls were let in without a quota, so their wait may well be a queue's.
	case l.futile(p.wait, change) && now.Sub(l.undone) > undoEvery:
		// Shedding has bought nothing, and what it has cost says nothing of what can be carried.
		l.storeQuota(0)
		l.aim, l.throughput, l.undone = p.wait*3/2, l.demand, now
	case change.Abs() < tolerance:
		l.aim = p.wait * 3 / 2
	}
	maps.DeleteFunc(l.routes, func(_ *share, answered time.Time) bool { return now.Sub(answered) > silence })
}

// judgeRetries ends a shedding that feeds itself: see outage. If the capacity has really
// fallen, the shedding begins again, and is left alone for a while.
func (l *adaptiveLimit) judgeRetries(now time.Time) {
	answered := float64(l.period.answers) / now.Sub(l.period.start).Seconds()
	l.stormy++
	if !l.shedding() || answered >= l.usual || l.demand < stormDemand*l.usual {
		l.stormy = 0
	}
	if l.stormy >= stormPeriods && now.Sub(l.outage.drained) > undoEvery {
		l.storeQuota(0)
		l.outage.drained = now.Add(stormCatchUp)
		l.draining.Store(true)
	}
}

// futile reports whether calls are being refused, and the others' wait stays level far above the aim.
func (l *adaptiveLimit) futile(wait, change time.Duration) bool {
	return l.shedding() && wait > l.aim*3/2 && change.Abs() < max(tolerance, wait/8)
}

// smooth moves an average, which forgets over memory, toward a value that has held for length.
func smooth(average, value float64, length, memory time.Duration) float64 {
	if average == 0 {
		return value
	}
	return value + (average-value)*kept(length, memory)
}

// kept returns the share of the past that a memory still has after so long.
func kept(length, memory time.Duration) float64 {
	return math.Exp(-length.Seconds() / memory.Seconds())
}
