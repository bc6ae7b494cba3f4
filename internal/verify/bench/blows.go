package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// A choice picks the processes that a fault strikes.
type choice func(context.Context, *Target, *rand.Rand) (ids []string, err error)

// kills says whom each scenario kills. Whatever is killed comes back by itself.
var kills = map[string]choice{
	KillLeader:       firstLeadersWorker,
	Storm:            threeWorkersInTen,
	RestartShards:    every(admin.KindStore),
	RestartMailboxes: every(admin.KindMailbox),
	RestartAll:       everyProcess,
}

// isBlow reports whether a phase begins with a fault that is soon over.
func isBlow(phase string) bool { return kills[phase] != nil || phase == Stall || phase == PauseLeader }

func firstLeadersWorker(ctx context.Context, t *Target, _ *rand.Rand) ([]string, error) {
	leader, err := t.firstLeader(ctx)
	return []string{leader.Worker}, err
}

func threeWorkersInTen(ctx context.Context, t *Target, rng *rand.Rand) (ids []string, err error) {
	workers, err := t.Processes(ctx, admin.KindWorker)
	for _, i := range rng.Perm(len(workers))[:(3*len(workers)+9)/10] {
		ids = append(ids, workers[i].ID)
	}
	return ids, err
}

func every(kind string) choice {
	return func(ctx context.Context, t *Target, _ *rand.Rand) (ids []string, err error) {
		found, err := t.Processes(ctx, kind)
		for _, p := range found {
			ids = append(ids, p.ID)
		}
		return ids, err
	}
}

// killer returns the step that kills processes, and then asks every route for a new hold.
func (l *Load) killer(scenario string) func(context.Context) error {
	rng := l.dice(diceOfFaults)
	return func(ctx context.Context) error {
		if !l.Part.first() {
			return nil
		}
		ids, err := kills[scenario](ctx, l.target, rng)
		if err != nil {
			return err
		}
		struck := l.Elapsed()
		if err := l.strike(ctx, admin.Signal{Signal: "KILL"}, ids...); err != nil {
			return err
		}
		l.Mark(scenario, struck)
		l.HoldEverywhere(struck)
		return nil
	}
}

// stall stops every shard for a second, and then asks every route for a new hold.
func (l *Load) stall(ctx context.Context) error {
	if !l.Part.first() {
		return nil
	}
	ids, err := every(admin.KindStore)(ctx, l.target, nil)
	if err != nil {
		return err
	}
	// A signal that was given up on might arrive after the one that heals.
	struck, always := l.Elapsed(), context.WithoutCancel(ctx)
	if err = l.strike(always, admin.Signal{Signal: "STOP"}, ids...); err == nil {
		err = Sleep(ctx, time.Second)
	}
	err = errors.Join(err, l.strike(always, admin.Signal{Signal: "CONT"}, ids...))
	l.Mark(Stall, struck)
	l.HoldEverywhere(l.Elapsed())
	return err
}

// leaderPause is long enough for the keeper to give the worker up.
const leaderPause = 3 * time.Second

// pauseLeader stops the worker that leads the first route, asks every route for a new hold, and later lets that worker go on.
func (l *Load) pauseLeader(ctx context.Context) error {
	if !l.Part.first() {
		return nil
	}
	ids, err := firstLeadersWorker(ctx, l.target, nil)
	if err != nil {
		return err
	}
	struck, always := l.Elapsed(), context.WithoutCancel(ctx) // as in stall
	if err = l.strike(always, admin.Signal{Signal: "STOP"}, ids...); err == nil {
		l.Mark(PauseLeader, struck)
		l.HoldEverywhere(struck)
		err = Sleep(ctx, leaderPause)
	}
	return errors.Join(err, l.strike(always, admin.Signal{Signal: "CONT"}, ids...))
}
