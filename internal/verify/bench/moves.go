package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The scenarios in which records move between shards. Each has a phase before, one in which the moves must end, and one after.
const (
	Drain    = "drain"    // one shard is drained, and its disk is then destroyed
	Grow     = "grow"     // half the shards are kept empty until the load has begun
	Comeback = "comeback" // a shard, or a fleet's machine, is dead until it has been replaced, and returns with an older disk
)

// MoveScenarios lists them.
var MoveScenarios = []string{Drain, Grow, Comeback}

// moving names the mark, and the added phase, of the seconds in which records moved.
const moving = "moving"

// Shards returns the shards and their records.
func (t *Target) Shards(ctx context.Context) (view admin.Shards, err error) {
	err = t.Ask(ctx, http.MethodGet, admin.ShardsPath, nil, &view)
	return view, err
}

// SetDraining begins to drain some shards, or calls that off.
func (t *Target) SetDraining(ctx context.Context, on bool, shards ...string) error {
	for _, id := range shards {
		if err := t.Ask(ctx, map[bool]string{true: http.MethodPut, false: http.MethodDelete}[on], admin.ShardsPath+"/"+id+"/drain", nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// AreEmpty returns a test of whether some shards have no records.
func AreEmpty(shards ...string) func(admin.Shards) bool {
	return func(view admin.Shards) bool {
		return !slices.ContainsFunc(view.Shards, func(s admin.Shard) bool { return s.Records > 0 && slices.Contains(shards, s.ID) })
	}
}

// AreEven reports whether nothing is moving, and each shard's records are within a fifth of the mean, or within one of it.
func AreEven(view admin.Shards) bool {
	view.Shards = slices.DeleteFunc(slices.Clone(view.Shards), func(s admin.Shard) bool { return s.Draining && s.Records == 0 })
	mean := 0.0
	for _, s := range view.Shards {
		mean += float64(s.Records) / float64(len(view.Shards))
	}
	return view.Moving == 0 && !slices.ContainsFunc(view.Shards, func(s admin.Shard) bool { return math.Abs(float64(s.Records)-mean) > max(mean/5, 1) })
}

// AwaitShards waits until the shards are as wanted.
func (t *Target) AwaitShards(ctx context.Context, wanted func(admin.Shards) bool) error {
	for last := "the admin port does not answer"; ; {
		if view, err := t.Shards(ctx); err == nil && wanted(view) {
			return nil
		} else if err == nil {
			last = fmt.Sprintf("%d records are moving, and %d must leave their shards. %s", view.Moving, view.ToMove, view.Waiting)
		}
		if err := Sleep(ctx, 250*time.Millisecond); err != nil {
			return fmt.Errorf("%w: %s", err, last)
		}
	}
}

// levelShards comes before any load. It empties the shards that are to be added later, and lets the others even out.
func (t *Target) levelShards(ctx context.Context, scenario string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	view, err := t.Shards(ctx)
	if err != nil {
		return err
	}
	if len(view.Shards) <= group.MaxNodes {
		return fmt.Errorf("the scenario %s needs more --shards", scenario)
	}
	if scenario == Grow {
		if err := t.SetDraining(ctx, true, laterShards(view)...); err != nil {
			return err
		}
	}
	return t.AwaitShards(ctx, AtRest())
}

// AtRest returns a test of whether records have stopped moving.
func AtRest() func(admin.Shards) bool {
	const ifEven, otherwise = 5 * time.Second, 25 * time.Second // which is longer than a keeper waits after a shard's start
	lastMoved := time.Now()
	return func(view admin.Shards) bool {
		if view.Moving+view.ToMove > 0 {
			lastMoved = time.Now()
		}
		return AreEven(view) && time.Since(lastMoved) > ifEven || time.Since(lastMoved) > otherwise
	}
}

func laterShards(view admin.Shards) (ids []string) {
	for _, s := range view.Shards[len(view.Shards)/2:] {
		ids = append(ids, s.ID)
	}
	return ids
}

// A reshaping is one of those scenarios.
type reshaping struct {
	begin, after func(context.Context) error // after may be nil
	ended        func(admin.Shards) bool
}

func (l *Load) planMoves(ctx context.Context, scenario string) (steps []step, err error) {
	steps = []step{{name: scenario, pace: 1}, {name: "after", pace: 1, length: 25 * time.Second}}
	if !l.Part.first() {
		return steps, nil
	}
	r, err := l.prepareReshaping(ctx, scenario)
	ended := make(chan struct{})
	steps[0].enter = func(ctx context.Context) error {
		l.flows.Go(func() {
			var began time.Duration
			if l.target.AwaitShards(l.arriving, func(view admin.Shards) bool {
				if view.Moving > 0 {
					began = cmp.Or(began, l.Elapsed())
				}
				return began != 0 && r.ended(view)
			}) == nil {
				l.Mark(moving, began)
				close(ended)
			}
		})
		return r.begin(ctx)
	}
	steps[1].enter = func(ctx context.Context) error {
		select {
		case <-ended:
		default:
			return errors.New("the records have not all moved: give a longer --duration, or a shorter --move-after")
		}
		if r.after == nil {
			return nil
		}
		return r.after(ctx)
	}
	return steps, err
}

// prepareReshaping aims at the shard under the leader of the first route, which is the busiest.
func (l *Load) prepareReshaping(ctx context.Context, scenario string) (r reshaping, _ error) {
	t := l.target
	if scenario == Grow {
		view, err := t.Shards(ctx)
		return reshaping{ended: AreEven, begin: func(ctx context.Context) error { return t.SetDraining(ctx, false, laterShards(view)...) }}, err
	}
	v, err := l.findVictim(ctx)
	if r.ended = AreEmpty(v.ID); err != nil {
		return r, err
	}
	if scenario == Drain {
		r.begin = func(ctx context.Context) error { return t.SetDraining(ctx, true, v.ID) }
		r.after = func(ctx context.Context) error { return cmp.Or(v.signal(ctx, "KILL"), os.RemoveAll(v.DataDir)) }
		return r, nil
	}
	older := v.DataDir + ".older"
	r.begin = func(ctx context.Context) error { return v.signal(ctx, "KILL") }
	r.after = func(ctx context.Context) error {
		return cmp.Or(os.RemoveAll(v.DataDir), os.Rename(older, v.DataDir), v.revive(ctx))
	}
	// The pause is for system calls to finish.
	return r, cmp.Or(v.signal(ctx, "STOP"), Sleep(ctx, 200*time.Millisecond), os.CopyFS(older, os.DirFS(v.DataDir)), v.signal(ctx, "CONT"))
}

// A victim is a shard, and in a fleet its whole machine.
type victim struct {
	admin.Process // with the machine's DataDir, if there is one
	load          *Load
	machine       *spawn.Cluster
}

func (l *Load) findVictim(ctx context.Context) (victim, error) {
	leader, err := l.target.firstLeader(ctx)
	if err != nil {
		return victim{}, err
	}
	shards, err := l.target.Processes(ctx, admin.KindStore)
	i := slices.IndexFunc(shards, func(p admin.Process) bool { return p.ID == leader.StoreShard })
	if err != nil || i < 0 || shards[i].DataDir == "" || l.target.cluster == nil {
		return victim{}, cmp.Or(err, errors.New("this scenario destroys a disk, so it needs a cluster that it has started, with no --store"))
	}
	v := victim{Process: shards[i], load: l}
	if f := l.target.Fleet; f != nil {
		v.DataDir = filepath.Dir(v.DataDir)
		v.machine = f.Ups[slices.IndexFunc(f.Ups, func(m *spawn.Cluster) bool { return m.Dir == v.DataDir })]
	}
	return v, nil
}

// signal keeps what it kills dead.
func (v victim) signal(ctx context.Context, name string) error {
	s := admin.Signal{Signal: name}
	switch number, _ := s.Number(); {
	case v.machine != nil && name == "KILL":
		v.machine.Kill()
		return nil
	case v.machine != nil:
		v.machine.Signal(number)
		return nil
	case name == "KILL":
		s.DownMS = (24 * time.Hour).Milliseconds()
		defer Sleep(ctx, 200*time.Millisecond) // for it to end
	}
	return v.load.strike(ctx, s, v.ID)
}

func (v victim) revive(ctx context.Context) error {
	if v.machine != nil {
		return v.machine.BeginAgain()
	}
	return v.signal(ctx, "CONT")
}

// addMoving gives the seconds in which records moved a phase of their own, so that the calm ones do not flatter them.
func (r *Result) addMoving() {
	for _, m := range r.Marks {
		if m.Name == moving {
			r.Phases = append(r.Phases, Phase{Name: moving, From: int(m.From), To: int(m.To) + 1})
		}
	}
}

func (r *Result) printMoves(w io.Writer, p *Phase) {
	before, during := &r.Phases[0], &r.Phases[len(r.Phases)-1]
	if during.Name != moving {
		return
	}
	fmt.Fprintf(w, "%s: %d records and %d MB moved in %d s, with %v; write p99 was %v before, %v meanwhile (ratio %.2f; p99.9 %v; longest gap %v), and %v after\n",
		p.Name, p.Cost.Counters[admin.Moved], p.Cost.Counters[admin.MoveCopiedBytes]/1e6, during.To-during.From, p.churn(),
		before.Writes.P99, during.Writes.P99, float64(during.Writes.P99/before.Writes.P99), during.Writes.P999, during.Gap.Length, r.Phases[len(r.Phases)-2].Writes.P99)
}
