package witness

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file is a machine's answer to the questions of package rollback.

// laterRun stands for a count in a run that has followed the asker's.
const laterRun = math.MaxUint64

// furthest returns the count that a run has been seen to reach, if the machine knows better, and otherwise zero.
func (r recollection) furthest(own Run) uint64 {
	i := r.History.index(own.Boot)
	switch {
	case i < 0, r.beyond(own).History == nil:
		return 0
	//guard:folder-from-copy-fails-no-census false
	case !r.knowsBetter(append(r.History[:i:i], own)):
		return 0
	//guard:census-tells-of-later-run false
	case r.History[i+1:].heldRecords():
		return laterRun
	}
	return r.History[i].Count
}

// meet returns the mark that a machine which knows so much is to hold, and what it has against a standing.
func (r recollection) meet(s *rollback.Standing) (holds rollback.Mark, f rollback.Finding) {
	run, _ := r.History.find(s.Run)
	holds, f = s.Meet(run.mark())
	f.Count = r.furthest(Run{Boot: s.Run, Count: s.Count})
	// A mark of a shard that has been replaced would put its successor behind.
	//guard:census-spreads-no-step-of-earlier-run false
	if r.History.last().Boot != s.Run {
		holds = run.mark()
	}
	return holds, f
}

// answerTo returns all of such a machine's answer to a look or a save, but what it has saved.
func (r recollection) answerTo(q *rollback.Question, f rollback.Finding) rollback.Answer {
	s := &q.Standings[0]
	return rollback.Answer{
		Number: q.Number, Findings: []rollback.Finding{f}, Run: s.Run, Runs: r.beyond(Run{Boot: s.Run, Count: s.Count}).encode(),
		Time: time.Duration(time.Now().UnixNano()), Steady: steadyTime(),
	}
}

// meet's caller holds mu.
func (m *Mirror) meet(s *rollback.Standing) (holds mark, f rollback.Finding) {
	held, f := recollection{m.remembered[s.Shard], m.firstHand[s.Shard]}.meet(s)
	holds = mark{s.Shard, s.Run, held}
	//guard:machine-remembers-steps-of-census skip
	m.remembered.takeMarks(holds)
	return holds, f
}

// meetAll has the machine remember the marks of a census. So it knows of nearly every write, though it hears of counts late.
func (m *Mirror) meetAll(standings []rollback.Standing) []rollback.Finding {
	found := make([]rollback.Finding, len(standings))
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range standings {
		_, found[i] = m.meet(&standings[i])
	}
	return found
}

// answer calls reply once at most, at once or on another goroutine. It does not block.
func (m *Mirror) answer(q rollback.Question, byCall bool, reply func(rollback.Answer, error)) {
	switch q.Duty {
	case rollback.ToMeet:
		reply(rollback.Answer{Number: q.Number, Findings: m.meetAll(q.Standings)}, nil)
	case rollback.ToRelay, rollback.ToCensus:
		m.bureau.obey(q, byCall, func(a rollback.Answer) { reply(a, nil) })
	default:
		if a, isLater, err := m.hold(&q, reply); !isLater {
			reply(a, err)
		}
	}
}

// hold answers a look or a save, or has reply told once the mark is saved.
func (m *Mirror) hold(q *rollback.Question, reply func(rollback.Answer, error)) (_ rollback.Answer, isLater bool, _ error) {
	s := &q.Standings[0]
	m.mu.Lock()
	defer m.mu.Unlock()
	holds, f := m.meet(s)
	a := recollection{m.remembered[s.Shard], m.firstHand[s.Shard]}.answerTo(q, f)
	if a.Unbroken = m.unbroken(); q.Duty == rollback.ToLook || holds.Step < s.Mark.Step && f != (rollback.Finding{}) {
		return a, false, nil
	}
	a.Saved = holds.Mark
	err := m.attest(holds, func(err error) { reply(a, err) })
	return rollback.Answer{}, err == nil, err
}

// unbroken returns for how long the mirror has run without a gap.
func (m *Mirror) unbroken() time.Duration {
	return min(uptime()-m.pulse.lastPause().back, time.Since(m.started))
}

// answerCall is answer for a caller that waits.
func (m *Mirror) answerCall(ctx context.Context, q rollback.Question) (rollback.Answer, error) {
	outcome := make(chan reply[rollback.Answer], 1)
	m.answer(q, true, func(a rollback.Answer, err error) { outcome <- reply[rollback.Answer]{answer: a, err: err} })
	select {
	case <-ctx.Done():
		return rollback.Answer{}, ctx.Err()
	case r := <-outcome:
		return r.answer, r.err
	}
}

// ServeDatagrams answers other machines' questions at addr (host:port), until ctx is done.
func (m *Mirror) ServeDatagrams(ctx context.Context, addr string) {
	for {
		server, err := datagram.Listen(addr, m.cfg.Link)
		if err == nil {
			server.ServeAskers(ctx, func(question []byte, from datagram.Asker) []byte { return m.serveDatagram(question, from.Answer) })
			return
		}
		slog.Warn("other machines' store calls cost more than they need, because this one cannot take datagrams", "err", err)
		if !clock.Sleep(ctx, time.Minute) {
			return
		}
	}
}

// serveDatagram returns the answer if that is ready at once, and otherwise gives it to later.
func (m *Mirror) serveDatagram(question []byte, later func([]byte)) []byte {
	q, err := rollback.ParseQuestion(question)
	switch {
	case err != nil:
	case q.Duty == rollback.ToMeet:
		return (&rollback.Answer{Number: q.Number, Findings: m.meetAll(q.Standings)}).Append(nil)
	case q.Duty == rollback.ToLook:
		a, _, _ := m.hold(&q, nil)
		return a.Append(nil)
	default:
		m.answer(q, false, func(a rollback.Answer, err error) {
			if err == nil {
				later(a.Append(nil))
			}
		})
	}
	return nil
}
