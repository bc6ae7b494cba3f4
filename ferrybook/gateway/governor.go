package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A governor judges the answers of one window at a time.
	window      = 40 * time.Millisecond
	windowLeast = 10 // answers, or it stays open

	// The typical waits that overload is held to. One worker's is the shorter, so
	// that when only some workers are overloaded, only their routes are refused.
	workerTarget  = 70 * time.Millisecond
	clusterTarget = 90 * time.Millisecond

	// So few calls are no queue worth refusing anyone for.
	workerNarrowest  = 32
	clusterNarrowest = 256

	// Calls surge when they come so much faster than they have lately been answered.
	surge       = 1.6
	surgeMemory = 80 * time.Millisecond
	usualMemory = 3 * time.Second

	// Without a surge, slow answers get settling to reach their level. They mean
	// overload if, after as long again, they have risen by a factor of worsening.
	settling  = 500 * time.Millisecond
	worsening = 1.5

	baseMemory = 10 * time.Second

	// The overload is over when a whole period has had less than this share of its calls
	// refused. Waiting for none would keep the gate narrow through every burst after it.
	calmPeriod = time.Second
	calmShare  = 0.2
)

// A governor sheds load by queue delay. It leaves its gate wide open until it sees
// overload, and then keeps it at the width at which answers take its target time.
//
// Slow answers alone are not overload. After an election or a pause they are a backlog
// that drains by itself, and with a slow store they are steady: refusing calls would
// cure neither. Overload is a queue that grows while it is being served. If calls have
// surged, that is believed at once, since every moment of doubt admits calls that will
// wait long. If not, the waits must go on rising for a second.
type governor struct {
	gate
	target            time.Duration
	narrowest, widest int64
	surging           *atomic.Bool // calls to the whole cluster are

	offered, refused atomic.Int64 // in this window

	mu      sync.Mutex
	opened  time.Time // this window
	answers int
	logs    float64 // the sum of the logarithms of their waits

	usual, asked float64 // calls a second: answered over seconds, and offered just now
	wait         float64 // typical nanoseconds, over a few windows
	base         float64 // the part of that which shedding has been found not to cure
	baseFound    time.Time
	slow         slowSpell
	shed         shedding
	whole        bool // it governs all calls, and so sets surging
}

// A slowSpell is a run of windows whose answers were slow. It is zero if the last was not.
type slowSpell struct {
	since   time.Time
	windows int
	growth  int64   // calls offered, less those answered
	settled float64 // the wait, when the spell was as old as settling
}

// shedding is zero while the gate is wide open.
type shedding struct {
	since       time.Time
	futileSince time.Time // since when answers are slow even at the narrowest

	period           time.Time // when the present one began
	offered, refused int64     // in it
}

// A tally is what happened in one window.
type tally struct {
	end                       time.Time
	length                    time.Duration
	offered, refused, answers int64
	// wait is the geometric mean in nanoseconds, which a few stragglers hardly move.
	wait float64
}

// newGovernor returns the governor of all the calls to a cluster.
func newGovernor(widest int) *governor {
	v := &governor{target: clusterTarget, narrowest: clusterNarrowest, widest: int64(widest), surging: new(atomic.Bool), whole: true}
	v.limit.Store(v.widest)
	return v
}

// forWorker returns a governor for those of v's calls that go to one worker.
func (v *governor) forWorker() *governor {
	w := &governor{target: workerTarget, narrowest: workerNarrowest, widest: v.widest, surging: v.surging}
	w.limit.Store(w.widest)
	return w
}

// admit is enter, for a call whose answer will be observed.
func (v *governor) admit(s *share) bool {
	admitted := v.enter(s)
	v.count(admitted)
	return admitted
}

// count takes note of a call that was offered.
func (v *governor) count(admitted bool) {
	v.offered.Add(1)
	if !admitted {
		v.refused.Add(1)
	}
}

// observe takes note of an answered call.
func (v *governor) observe(start, now time.Time) {
	logarithm := math.Log(float64(max(now.Sub(start), time.Millisecond)))
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.opened.IsZero() {
		v.opened = start
	}
	v.answers++
	v.logs += logarithm
	length := now.Sub(v.opened)
	if v.answers < windowLeast || length < window {
		return
	}
	v.judge(tally{
		end: now, length: length, wait: math.Exp(v.logs / float64(v.answers)),
		offered: v.offered.Swap(0), refused: v.refused.Swap(0), answers: int64(v.answers),
	})
	v.opened, v.answers, v.logs = now, 0, 0
}

func (v *governor) judge(t tally) {
	v.usual = t.smooth(v.usual, t.rate(t.answers), usualMemory)
	v.asked = t.smooth(v.asked, t.rate(t.offered), surgeMemory)
	v.wait += (t.wait - v.wait) / 4
	v.base = min(v.base, t.wait)
	if v.whole {
		v.surging.Store(v.asked > surge*v.usual)
	}
	if !v.shed.since.IsZero() {
		v.steer(t)
		return
	}
	v.extendSpell(t)
	if v.overloaded(t) {
		// By Little's law, so many calls inside wait for as long as is aimed at.
		v.resize(max(v.usual, t.rate(t.answers)) * time.Duration(v.aim()).Seconds())
		v.slow, v.shed = slowSpell{}, shedding{since: t.end, period: t.end}
	}
}

func (t tally) rate(calls int64) float64 { return float64(calls) / t.length.Seconds() }

// smooth moves an average toward the window's value.
func (t tally) smooth(average, value float64, memory time.Duration) float64 {
	return value + (average-value)*math.Exp(-t.length.Seconds()/memory.Seconds())
}

// aim returns the wait, in nanoseconds, above which answers are slow.
func (v *governor) aim() float64 { return max(float64(v.target), 2*v.base) }

func (v *governor) extendSpell(t tally) {
	s := &v.slow
	if t.wait <= v.aim() {
		*s = slowSpell{}
		return
	}
	if s.windows == 0 {
		s.since = t.end
	}
	s.windows++
	s.growth += t.offered - t.answers
	if s.settled == 0 && t.end.Sub(s.since) >= settling {
		s.settled = v.wait
	}
}

func (v *governor) overloaded(t tally) bool {
	s := &v.slow
	switch {
	case s.windows < 2 || t.offered <= t.answers || s.growth < v.narrowest:
		return false
	case v.surging.Load():
		return true
	}
	// Waits cannot rise once even the widest gate is full.
	return t.end.Sub(s.since) >= 2*settling && (v.wait > worsening*s.settled || t.refused > 0)
}

// steer moves the gate's width toward that at which answers take the time aimed at.
func (v *governor) steer(t tally) {
	s := &v.shed
	s.offered += t.offered
	s.refused += t.refused
	if t.refused > 0 && t.end.Sub(v.baseFound) > baseMemory {
		v.base = 0 // the queue would hide it, if the store had recovered
	}
	slow := t.wait > v.aim()
	if !slow && t.end.Sub(s.period) >= calmPeriod {
		if float64(s.refused) <= calmShare*float64(s.offered) {
			*s = shedding{}
			v.limit.Store(v.widest)
			return
		}
		s.period, s.offered, s.refused = t.end, 0, 0
	}
	limit := v.limit.Load()
	switch {
	case !slow || limit > v.narrowest:
		s.futileSince = time.Time{}
	case s.futileSince.IsZero():
		s.futileSince = t.end
	case t.end.Sub(s.futileSince) > settling+time.Duration(t.wait):
		v.base, v.baseFound, s.futileSince = t.wait, t.end, time.Time{} // the wait is not a queue of our making
	}

	// A change shows only a wait later, so each window corrects a part of the error. The
	// slower its answers, the more windows will report the same error, and the less each may do.
	ratio := v.aim() / t.wait
	factor := min(math.Pow(ratio, min(ratio, 1)/4), 1.2)
	backlog := t.end.Sub(s.since) < time.Duration(t.wait) // these were admitted before shedding began
	if !backlog && (slow || t.refused > 0) {
		v.resize(float64(limit) * factor)
	}
}

func (v *governor) resize(limit float64) {
	v.limit.Store(min(max(int64(math.Round(limit)), v.narrowest), v.widest))
}
