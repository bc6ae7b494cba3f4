package crew

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

const ms = time.Millisecond

// A rig is five monitors on one loop. The leader mails each follower twenty times a second,
// and each answers. A leader that is unfit passes the lead to the next worker.
type rig struct {
	loop     *loop.Loop
	monitors [6]*Monitor
	leader   group.Node
	delay    func(from group.Node) time.Duration // of the mail
	moves    int
	surveys  int
}

// An outlet is one worker's way to send mail.
type outlet struct {
	*rig
	from group.Node
}

func (o outlet) Send(to mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	receiver := group.Node(to.Name[len(to.Name)-1] - '0')
	o.loop.After(o.delay(o.from), func() {
		o.monitors[receiver].Receive(messages[0].(*mail.Pulse))
		if o.from == o.leader {
			o.monitors[receiver].Mailing(o.from)
		}
	})
}

func newRig() *rig {
	r := &rig{loop: loop.New(1), leader: 1, delay: func(group.Node) time.Duration { return ms }}
	for n := group.Node(1); n <= 5; n++ {
		out := mail.NewOutbox(r.loop, outlet{r, n})
		r.monitors[n] = New(Config{Slot: group.Slot{Crew: 1, Node: n}, Size: 5, Loop: r.loop, Outbox: out, Judged: func() { r.surveys++ }})
	}
	r.loop.After(0, r.lead)
	r.run(5 * time.Second)
	return r
}

func (r *rig) lead() {
	if r.monitors[r.leader].Unfit() {
		r.leader = r.leader%5 + 1
		r.moves++
	}
	r.monitors[r.leader].Busy()
	for n := group.Node(1); n <= 5; n++ {
		if n != r.leader {
			r.monitors[r.leader].Mailing(n)
		}
	}
	r.loop.After(50*ms, r.lead)
}

func (r *rig) run(d time.Duration) {
	end := r.loop.Now() + d
	for at, _ := r.loop.Next(); at <= end; at, _ = r.loop.Next() {
		r.loop.Turn(at, 0)
	}
}

// lag has the workers for which slow holds send everything 60 ms late.
func (r *rig) lag(slow func(group.Node) bool) {
	r.delay = func(from group.Node) time.Duration {
		if slow(from) {
			return 60 * ms
		}
		return ms
	}
}

func TestAHealthyCrewHoldsNoSurvey(t *testing.T) {
	r := newRig()
	r.run(10 * time.Minute)
	if r.surveys > 0 {
		t.Errorf("%d surveys", r.surveys)
	}
}

func TestEveryWorkerLearnsWhichIsSlow(t *testing.T) {
	for slow := group.Node(1); slow <= 2; slow++ { // the leader, and a follower
		r := newRig()
		r.lag(func(n group.Node) bool { return n == slow })
		for _, wait := range []time.Duration{2 * time.Second, time.Minute} {
			r.run(wait)
			for i, m := range r.monitors[1:] {
				found := slices.DeleteFunc(slices.Collect(m.nodes), func(n group.Node) bool { return !m.Slow(n) })
				if !slices.Equal(found, []group.Node{slow}) || m.Unfit() != (group.Node(i+1) == slow) {
					t.Errorf("worker %d is slow; worker %d finds %v, and is unfit: %v", slow, i+1, found, m.Unfit())
				}
			}
		}
		r.lag(func(group.Node) bool { return false })
		r.run(15 * time.Second)
		if r.monitors[3].Slow(slow) {
			t.Errorf("worker %d is still avoided", slow)
		}
	}
}

func TestWhenAllAreSlowNoneIs(t *testing.T) {
	r := newRig()
	r.lag(func(group.Node) bool { return true })
	r.run(10 * time.Minute)
	if r.moves > 0 || r.surveys > 5*15 {
		t.Errorf("%d changes of leader, and %d surveys a worker", r.moves, r.surveys/5)
	}
}

// Bug K280. The others' surveys end first, and being idle they forget how late they were.
func TestAVerdictGoesByWhatTheSurveyHasShown(t *testing.T) {
	r := newRig()
	r.lag(func(group.Node) bool { return true })
	m := r.monitors[1]
	r.run(time.Minute / 2)
	m.startSurvey(surveyFor)
	for n := group.Node(2); n <= 5; n++ {
		m.Receive(&mail.Pulse{From: n, Lag: m.Lag(), Survey: ms})
		m.Receive(&mail.Pulse{From: n, Lag: ms})
	}
	if m.judge(); m.Slow(1) {
		t.Error("it is slow, with the lag that all had")
	}
}

func TestSlownessThatComesWithTheLeadershipMovesItOnce(t *testing.T) {
	r := newRig()
	r.lag(func(n group.Node) bool { return n == r.leader })
	r.run(10 * time.Minute)
	if r.moves != 1 {
		t.Errorf("%d changes of leader", r.moves)
	}
}

// A pulse that arrives after the survey that it calls for has ended must not start another.
func TestASurveyEndsAlthoughTheMailTakesLonger(t *testing.T) {
	r := newRig()
	r.delay = func(group.Node) time.Duration { return surveyFor }
	r.run(time.Minute)
	if r.surveys > 5*5 {
		t.Errorf("%d surveys a worker", r.surveys/5)
	}
}

// Congestion comes in waves, and a survey in each would add to it.
func TestLagsThatSwingTogetherStartFewSurveys(t *testing.T) {
	r := newRig()
	r.lag(func(group.Node) bool { return r.loop.Now()%(6*time.Second) < 4*time.Second })
	r.run(10 * time.Minute)
	if r.moves > 0 || r.surveys > 5*15 {
		t.Errorf("%d changes of leader, and %d surveys a worker", r.moves, r.surveys/5)
	}
}

// Bug O6. An average outlasts the congestion. A survey would then find those slow who had suffered most.
func TestACongestionThatHasPassedStartsNoSurvey(t *testing.T) {
	r := newRig()
	for _, m := range r.monitors[1:] {
		m.surveyed = r.loop.Now() // all rest until the congestion has just passed
	}
	r.delay = func(from group.Node) time.Duration { return time.Duration(from) * 30 * ms }
	r.run(surveyRest - 500*ms)
	r.delay = func(group.Node) time.Duration { return ms }
	r.run(time.Minute)
	if r.surveys > 0 {
		t.Errorf("%d surveys", r.surveys)
	}
}

// Bug O12. One survey in a crew is ten times its usual mail, and every crew has the same cause.
func TestARecoveryEndsASurveyAndPutsOffTheNext(t *testing.T) {
	r := newRig()
	r.lag(func(n group.Node) bool { return n == 2 })
	for r.monitors[2].surveyUntil == 0 {
		r.run(50 * ms)
	}
	for _, m := range r.monitors[1:] {
		m.Recovering()
	}
	if r.run(surveyRest + surveyFor); r.surveys > 0 {
		t.Errorf("%d surveys during the recovery", r.surveys)
	}
	if r.run(5 * time.Second); !r.monitors[1].Slow(2) {
		t.Error("the slow worker is not found after it")
	}
}

// Bug O12. The letters of a stop all come at once, and their round trips say nothing of the workers.
func TestAStopOfTheMailStartsNoSurvey(t *testing.T) {
	r := newRig()
	resumes := r.loop.Now() + 2*time.Second
	r.delay = func(group.Node) time.Duration { return max(resumes-r.loop.Now(), 0) + ms }
	r.run(time.Minute)
	if r.surveys > 0 {
		t.Errorf("%d surveys", r.surveys)
	}
}
