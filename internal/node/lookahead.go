package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
)

const (
	lookAhead      = 4096 // commands and entries
	lookAheadEvery = 5 * time.Millisecond
)

// A lookahead runs the commands behind a replay's miss dry, so that their fetches overlap: a new leader
// has a whole tail to apply, and nothing in its cache.
//
// That costs as much as the replay does. So it is done only while none of the worker's replays can go on.
type lookahead struct {
	applier *applier
	work    loop.Background

	again time.Duration // when another look may begin

	// Where this one has come to, and how many more steps it may take.
	logIndex uint64
	command  int
	left     int
}

func (k *lookahead) start(a *applier) {
	k.applier, k.work = a, *a.job.Loop.NewBackground(k.resume)
	k.work.Rank = longestSpan + 1
}

// missed begins a look from the command at which the replay has stopped.
func (k *lookahead) missed() {
	a := k.applier
	if a.now() < k.again || k.work.Waiting() {
		return
	}
	k.again, k.logIndex, k.left = a.now()+lookAheadEvery, 0, lookAhead
	k.work.Wait()
}

func (k *lookahead) resume() {
	a := k.applier
	if a.applier != a || a.broken || a.state.LogIndex() >= a.replayEnd() {
		return
	}
	if at := a.state.LogIndex() + 1; k.logIndex < at || k.logIndex == at && k.command < a.state.Next() {
		k.logIndex, k.command = at, a.state.Next()
	}
	for ; k.left > 0 && k.logIndex <= a.log.Head().Last; k.logIndex, k.command, k.left = k.logIndex+1, 0, k.left-1 {
		for commands := a.batch(k.logIndex).Commands; k.command < len(commands); k.command, k.left = k.command+1, k.left-1 {
			if !k.work.MayStep() || !a.state.Anticipate(commands[k.command]) {
				return
			}
		}
	}
}
