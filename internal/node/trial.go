package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// noticeLeaves is how long a letter takes to leave its process, while the mail is quick.
const noticeLeaves = 5 * time.Millisecond

// A trial is one run of a call that its group client suspects of ending leaders: see groupclient/suspects.go.
//
// A worker that hangs or has ended can say nothing. So the leader names the call to its group client beforehand, and says when the machine
// has returned. From the first notice until the second has left, it runs no other call, timer or reply, for which this one might be blamed.
type trial struct {
	leader  *leader
	request *mail.Request
	stage   trialStage
	timer   *loop.Timer
}

type trialStage uint8

const (
	named    trialStage = iota // the first notice is leaving
	runnable                   // it has left
	returned                   // the second is leaving
)

// mayRun is asked before the machine runs a call. One that may not must be offered again.
func (l *leader) mayRun(r *mail.Request) bool {
	if t := l.trial; t != nil {
		return t.request == r && t.stage == runnable
	}
	if r.Trial {
		l.node.reached("a suspect is named")
		l.trial = &trial{leader: l, request: r}
		l.trial.timer = l.job.Loop.NewTimer(l.trial.advance)
		l.trial.tell(mail.Running)
	}
	return !r.Trial
}

// ran is told when the machine has returned from a call that mayRun has let through.
func (l *leader) ran() {
	if t := l.trial; t != nil {
		t.stage = returned
		t.tell(mail.Returned)
	}
}

func (t *trial) tell(v mail.Verdict) {
	t.leader.member.reply(t.request, mail.Reply{Verdict: v})
	t.timer.Reset(noticeLeaves + min(t.leader.node.cfg.Crew.Delay(), health.Retry))
}

func (t *trial) advance() {
	l := t.leader
	switch t.stage {
	case named:
		t.stage = runnable
		t.timer.Reset(health.Retry)
	case runnable: // something else keeps it waiting, and it will be named again
		l.ran()
		return
	case returned:
		l.trial = nil
	}
	l.propose()
	l.readIndex.evaluateWaiting()
}
