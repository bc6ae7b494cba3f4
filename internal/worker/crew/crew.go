// Package crew lets the workers of a crew measure each other.
//
// A worker's lag is how late its timers run, plus its round trip to the quickest of the
// others. What all its round trips have in common is its own doing, or its host's, or the
// mailbox server's. The last is the same for the whole crew. So a worker whose lag is far
// above the others' is slow, and if everything is slow nobody is.
//
// Where most workers keep stopping, a round trip is short between two that happen to stop together, and
// long between any others. So as much of it as their stops may explain is no part of a lag.
//
// Round trips are timed by pulses, which ride in letters that go anyway. Those pass only
// between leaders and followers, and cannot show which end is at fault. So a worker with
// a long lag starts a survey, in which all mail all for a moment. A healthy crew has none.
//
// Nothing here bears on safety.
package crew

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	// longLag is the least lag that shows in a write's wait.
	longLag = health.Retry / 10
	// A round trip may wait out a stop at each end, and a stop is about three times the lateness that it causes.
	stopsPerTrip = 2 * 3
	// pulseEvery is the least time between two pulses to one worker.
	pulseEvery = health.Retry / 2
	// A survey lasts for enough pulses to fill most of a health.Latency.
	surveyFor = health.Stall
	// surveyPace is the time between a survey's pulses, as a multiple of the lag.
	surveyPace = 16
	// A survey's letters add to any congestion, and congestion lengthens every lag. So a
	// worker rests after one, and after its own start, when it is always late.
	surveyRest = health.Absence
	// A worker whose lag stays long starts another survey after these times: sooner if it was
	// found slow, and later if the whole crew was.
	verdictStands   = 10 * health.Tick
	acquittalStands = 60 * health.Tick
)

// Config is what a Monitor needs.
type Config struct {
	Slot   group.Slot
	Size   int // of the crew
	Loop   *loop.Loop
	Outbox *mail.Outbox
	// Judged is told when a survey has ended.
	Judged func()
}

// A Monitor is one worker's view of its crew. The worker's nodes share it.
type Monitor struct {
	// load says how much work each worker has as a leader, by node number. The nodes keep
	// their own worker's sum, and note the others' from the mail.
	load [group.MaxNodes + 1]int

	cfg     Config
	workers [group.MaxNodes + 1]worker
	// origin is added to the times that the others echo. It is random, so that an echo
	// that is meant for another worker of this slot does not pass for this one's.
	origin time.Duration
	echo   *mail.Echo

	lateness  health.Latency
	late      time.Duration // the latest
	timer     *loop.Timer   // runs while the worker has calls, and during a survey
	due       time.Duration
	busyUntil time.Duration

	surveyUntil  time.Duration // 0 unless one is under way
	surveyed     time.Duration // when the last one ended, or the worker began
	recoverUntil time.Duration // see Recovering
	explained    time.Duration // this worker's lag then
	// overworked says that this worker became slow just after another was found so, which has
	// since recovered. So the slowness comes with the leadership, and would go along with it.
	overworked bool
}

// A worker is one of the crew.
type worker struct {
	address   mailbox.Address
	roundTrip health.Latency
	measured  time.Duration // when that was last added to
	trip      time.Duration // the latest, however long it was
	pulsed    time.Duration // when it was last sent a pulse

	last      mail.Pulse    // that came from it
	heard     time.Duration // when
	surveying time.Duration // when it last said that it was in a survey
	lag, late time.Duration // as it then said. One that is idle forgets its lateness once its own survey has ended.
	slow      bool          // by the last survey
}

// New returns a monitor.
func New(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, origin: mail.NewOrigin(cfg.Loop.Rand())}
	m.surveyed, m.echo = m.now(), mail.NewEcho(cfg.Outbox, m.origin, health.Stall) // workers are many, and their letters pile up
	m.timer = cfg.Loop.NewTimer(m.sample)
	for n := range m.nodes {
		m.workers[n] = worker{address: group.Slot{Crew: cfg.Slot.Crew, Node: n}.Address(), pulsed: -pulseEvery}
	}
	return m
}

func (m *Monitor) now() time.Duration { return m.cfg.Loop.Now() }

// nodes yields the numbers of the crew's workers, this one's too.
func (m *Monitor) nodes(yield func(group.Node) bool) {
	for n := range group.Node(m.cfg.Size) {
		if !yield(n + 1) {
			return
		}
	}
}

// Mailing is told that a letter is being written to a worker, and adds a pulse if one is due.
func (m *Monitor) Mailing(to group.Node) {
	w, now := &m.workers[to], m.now()
	if now < w.pulsed+pulseEvery {
		return
	}
	w.pulsed = now
	m.cfg.Outbox.Send(w.address, &mail.Pulse{
		From: m.cfg.Slot.Node, Sent: now + m.origin, Echo: w.last.Sent, Held: now - w.heard,
		Lag: m.Lag(), Late: m.lateness.Average(), Survey: max(m.surveyUntil-now, 0),
	})
}

// Receive takes another worker's pulse.
func (m *Monitor) Receive(p *mail.Pulse) {
	if p.From == 0 {
		m.echo.Receive(p)
	}
	if p.From < 1 || int(p.From) > m.cfg.Size || p.From == m.cfg.Slot.Node {
		return
	}
	w, now := &m.workers[p.From], m.now()
	w.last, w.heard = *p, now
	if sent := p.Echo - m.origin; p.Echo != 0 && sent >= 0 && sent <= now {
		if now > w.measured+health.Absence {
			w.roundTrip = health.Latency{}
		}
		w.measured, w.trip = now, max(now-sent-p.Held, 0)
		w.roundTrip.Observe(min(w.trip, health.Doubt))
		if w.trip > health.Stall { // the mail has stopped, which is not slowness
			m.Recovering()
		}
	}
	if p.Survey != 0 {
		w.surveying, w.lag, w.late = now, p.Lag, p.Late
	}
	if p.Survey > surveyFor/2 && m.rested() {
		m.startSurvey(min(p.Survey, surveyFor))
	}
	m.checkLag()
}

// Busy is told of each call. An idle worker is spared the timer that measures its lateness.
func (m *Monitor) Busy() {
	m.busyUntil = m.now() + health.Absence
	if !m.timer.Active() {
		m.schedule()
	}
}

// schedule sets the timer for a random moment, which nothing that recurs can keep in step with.
func (m *Monitor) schedule() {
	wait := m.cfg.Loop.Jitter(health.Retry)
	if m.surveyUntil != 0 {
		wait = m.cfg.Loop.Jitter(pulseEvery)
	}
	m.due = m.now() + wait
	m.timer.Reset(wait)
}

func (m *Monitor) sample() {
	now := m.now()
	m.late = min(now-m.due, health.Doubt)
	m.lateness.Observe(m.late)
	if m.surveyUntil != 0 && now >= m.surveyUntil {
		m.judge()
	}
	m.checkLag()
	if m.surveyUntil == 0 && now >= m.busyUntil {
		m.lateness, m.late = health.Latency{}, 0
		return
	}
	m.schedule()
	if m.surveyUntil == 0 {
		return
	}
	for n := range m.nodes {
		if n != m.cfg.Slot.Node && m.surveyDue(&m.workers[n]) {
			m.Mailing(n)
		}
	}
}

// surveyDue reports whether a survey may spend a letter on a worker. When the mail is congested
// every crew holds one at once, at ten times its usual mail. So each pulse after the first waits
// for an answer, and two workers that both have a long lag mail each other seldom.
func (m *Monitor) surveyDue(w *worker) bool {
	answered := w.pulsed < m.surveyUntil-surveyFor || w.heard >= w.pulsed
	unknown := w.measured == 0 || m.now() > w.measured+health.Absence
	return answered && (unknown || m.now() >= w.pulsed+surveyPace*min(m.Lag(), w.last.Lag))
}

// RoundTrip returns how long the mail takes to the quickest of the others and back, as
// far as that has lately been measured.
func (m *Monitor) RoundTrip() (quickest time.Duration) {
	for i := range m.workers {
		w := &m.workers[i]
		if w.measured == 0 || m.now() > w.measured+health.Absence {
			continue
		}
		if trip := max(w.roundTrip.Average(), 1); quickest == 0 || trip < quickest {
			quickest = trip
		}
	}
	return quickest
}

// Delay returns how long a round trip to the quickest of the others takes just now, up to a
// limit. It follows congestion at once, both ways, so it suits the timers that cause mail.
func (m *Monitor) Delay() time.Duration {
	delay, known := health.Stall, false
	for i := range m.workers {
		if w := &m.workers[i]; w.measured != 0 && m.now() <= w.measured+health.Absence {
			delay, known = min(delay, w.trip), true
		}
	}
	if !known {
		delay = 0
	}
	return min(max(delay, 2*m.echo.Delay()), health.Stall)
}

// Allowance is [mail.Echo.Allowance] for this worker.
func (m *Monitor) Allowance() time.Duration {
	return m.echo.Allowance(m.workers[m.cfg.Slot.Node].address)
}

// LongestTrip returns the longest of the recent round trips to a worker.
func (m *Monitor) LongestTrip(to group.Node) time.Duration { return m.workers[to].roundTrip.Longest() }

// Lag returns this worker's lag.
func (m *Monitor) Lag() time.Duration {
	return m.lateness.Average() + max(m.RoundTrip()-stopsPerTrip*m.usualLateness(), 0)
}

// usualLateness returns how late the timers of a majority of the crew have run, in a survey that is under way or has just ended.
func (m *Monitor) usualLateness() time.Duration {
	var late [group.MaxNodes]time.Duration
	for n := range m.nodes {
		if w := &m.workers[n]; n == m.cfg.Slot.Node {
			late[n-1] = m.lateness.Average()
		} else if m.now() < w.surveying+health.Absence {
			late[n-1] = w.late
		}
	}
	slices.Sort(late[:m.cfg.Size])
	return late[(m.cfg.Size-1)/2]
}

// checkLag starts a survey if this worker's lag is long, and the last survey does not explain it.
// The explanation holds even if the lag has been short since. Under congestion a lag swings
// widely, and each swing would start a survey that adds to the congestion.
func (m *Monitor) checkLag() {
	// An average outlasts a congestion. A survey would then judge who had suffered most from that.
	lag, stands := min(m.Lag(), m.late+m.Delay()), acquittalStands
	if m.workers[m.cfg.Slot.Node].slow {
		stands = verdictStands
	}
	if m.now() >= m.surveyed+stands {
		m.explained = 0
	}
	if m.rested() && m.cfg.Size > 2 && health.Slower(lag, m.explained, longLag) {
		m.startSurvey(surveyFor)
	}
}

// rested reports whether this worker may start a survey, or join one.
func (m *Monitor) rested() bool {
	return m.surveyUntil == 0 && m.now() >= max(m.surveyed+surveyRest, m.recoverUntil)
}

// Recovering is told when a node must rejoin, has failed to write or to be elected, or was paused. So may
// hundreds of others. They need the mail to elect their leaders, and that is no time for a survey.
func (m *Monitor) Recovering() { m.recoverUntil, m.surveyUntil = m.now()+2*surveyRest, 0 }

func (m *Monitor) startSurvey(length time.Duration) {
	m.surveyUntil = m.now() + length
	if !m.timer.Active() {
		m.schedule()
	}
}

// judge ends a survey. Each worker has by now heard every other's lag, so all come to much
// the same verdict. One that has said nothing is left to the keeper.
func (m *Monitor) judge() {
	var lags [group.MaxNodes + 1]time.Duration
	known := make([]time.Duration, 0, group.MaxNodes)
	for n := range m.nodes {
		switch w := &m.workers[n]; {
		case n == m.cfg.Slot.Node:
			lags[n] = m.Lag()
		case w.surveying != 0 && m.now() < w.surveying+surveyFor/2:
			lags[n] = w.lag
		default:
			continue
		}
		known = append(known, lags[n])
	}
	slices.Sort(known)
	median := known[len(known)/2]
	self := &m.workers[m.cfg.Slot.Node]
	followed := !self.slow && m.othersSlow() && m.now() < m.surveyed+2*health.Absence
	for n := range m.nodes {
		m.workers[n].slow = health.Slower(lags[n], median, longLag)
	}
	m.overworked = self.slow && (followed || m.overworked && !m.othersSlow())
	m.surveyUntil, m.surveyed, m.explained = 0, m.now(), lags[m.cfg.Slot.Node]
	m.cfg.Judged()
}

func (m *Monitor) othersSlow() bool {
	for n := range m.nodes {
		if n != m.cfg.Slot.Node && m.workers[n].slow {
			return true
		}
	}
	return false
}

// Unfit reports whether this worker is still slow, and not merely busy. It should lead nothing.
func (m *Monitor) Unfit() bool {
	slower := func(w worker) bool {
		return m.now() < w.heard+health.Absence && w.last.Lag != 0 && health.Slower(m.Lag(), w.last.Lag, longLag)
	}
	return m.Slow(m.cfg.Slot.Node) && !m.overworked && slices.ContainsFunc(m.workers[:], slower)
}

// Slow reports whether a worker of the crew, which may be this one, is slower than the rest.
// One that still is starts the next survey when this one's verdict runs out.
func (m *Monitor) Slow(n group.Node) bool {
	return m.workers[n].slow && m.now() < m.surveyed+verdictStands+health.Absence
}

// Load returns how much work a worker of the crew has as a leader.
func (m *Monitor) Load(n group.Node) int { return m.load[n] }

// SetLoad notes how much work a worker of the crew has as a leader.
func (m *Monitor) SetLoad(n group.Node, load int) { m.load[n] = load }
