package records

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// This file drives a Provisioner from a task or a goroutine, for many groups at once.
// Each function returns one result for each group, or fails because ctx is done.

// window is how many groups are worked on at a time.
const window = 512

// Inspect is [Provisioner.Inspect].
//
// A record's newest value can be its whole log, and a shard hangs up on a caller that asks for too many of
// those at once. The groups that it has left unanswered are inspected again, a few records at a time. To
// begin that way would take minutes if a shard were slow or silent.
func Inspect(ctx context.Context, shards store.Shards, groups ...group.Group) ([]Inventory, error) {
	return inspectAll(ctx, shards, groups, Provisioner.Inspect)
}

// Survey is [Provisioner.Survey].
func Survey(ctx context.Context, shards store.Shards, groups ...group.Group) ([]Inventory, error) {
	return inspectAll(ctx, shards, groups, Provisioner.Survey)
}

// Choose is [Provisioner.Choose].
func Choose(ctx context.Context, shards store.Shards, successions ...Succession) ([]Choice, error) {
	//guard:acceptance-reads-few-records-at-once gated(Provisioner.Choose) => Provisioner.Choose
	return each(ctx, shards, successions, gated(Provisioner.Choose))
}

// Foresee returns the logs that Choose would now take from some groups, and changes nothing.
func Foresee(ctx context.Context, shards store.Shards, groups ...Remains) ([]Choice, error) {
	return each(ctx, shards, groups, gated(Provisioner.foresee))
}

func inspectAll(ctx context.Context, shards store.Shards, groups []group.Group, inspect func(Provisioner, group.Group, func(Inventory))) ([]Inventory, error) {
	inventories, err := each(ctx, shards, groups, gated(inspect))
	if err != nil {
		return nil, err
	}
	hungUp, down := sortOutSilence(ctx, shards, inventories)
	var again []*Inventory
	for i, inv := range inventories {
		if slices.ContainsFunc(inv.silentShards(), func(shard int) bool { return hungUp[shard] }) {
			again = append(again, &inventories[i])
		}
	}
	if _, err := each(ctx, shards, again, gated(func(p Provisioner, inv *Inventory, done func(any)) {
		//guard:what-shard-has-hung-up-on-is-inspected-again-in-turn !down[shard] => down[shard] && hungUp[shard]
		p.takesTurns = func(shard int) bool { return !down[shard] }
		inspect(p, inv.Group, func(fresh Inventory) {
			*inv = fresh
			done(nil)
		})
	})); err != nil {
		return nil, err
	}
	return inventories, nil
}

// Create is [Provisioner.Create].
func Create(ctx context.Context, shards store.Shards, groups ...Inventory) ([]error, error) {
	return each(ctx, shards, groups, gated(Provisioner.Create))
}

// Found inspects the catalog's records, and is then [Provisioner.Create].
func Found(ctx context.Context, shards store.Shards, catalog group.Group) error {
	errs, err := each(ctx, shards, []group.Group{catalog}, func(p Provisioner, g group.Group, done func(error)) {
		p.Inspect(g, func(inv Inventory) { p.Create(inv, done) })
	})
	if err != nil {
		return err
	}
	return errs[0]
}

// gated has all the calls of do share a gate.
func gated[In, Out any](do func(Provisioner, In, func(Out))) func(Provisioner, In, func(Out)) {
	shared := gate{}
	return func(p Provisioner, input In, done func(Out)) {
		p.gate = shared
		do(p, input, done)
	}
}

func each[In, Out any](ctx context.Context, shards store.Shards, inputs []In, do func(Provisioner, In, func(Out))) ([]Out, error) {
	outputs := make([]Out, len(inputs))
	err := cmp.Or(task.Each(ctx, window, inputs, func(ctx context.Context, i int, input In) (err error) {
		outputs[i], err = one(ctx, shards, func(p Provisioner, done func(Out, error)) { do(p, input, func(out Out) { done(out, nil) }) })
		return err
	})...)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return outputs, nil
}

// Measure is [Provisioner.Measure].
func Measure(ctx context.Context, shards store.Shards, g group.Group, earlier Extent) (Extent, error) {
	return one(ctx, shards, func(p Provisioner, done func(Extent, error)) { p.Measure(g, earlier, done) })
}

// HasJoined is [Provisioner.HasJoined].
func HasJoined(ctx context.Context, shards store.Shards, g group.Group, n group.Node) (bool, error) {
	return one(ctx, shards, func(p Provisioner, done func(bool, error)) { p.HasJoined(g, n, done) })
}

// A Copier has the moves of one loop's tasks share a bandwidth.
type Copier struct{ pace *record.Scheduler }

// NewCopier takes the bytes a second that may be read and written, or 0 for a worker's usual.
func NewCopier(l *loop.Loop, bandwidth float64) Copier {
	return Copier{record.NewScheduler(l, bandwidth)}
}

// Prepare is [Provisioner.Prepare].
func (c Copier) Prepare(ctx context.Context, shards store.Shards, g group.Group, coming group.Record, boot store.Boot) (int64, error) {
	return one(ctx, shards, func(p Provisioner, done func(int64, error)) {
		p.Pace = c.pace
		p.Prepare(g, coming, boot, done)
	})
}

func one[Out any](ctx context.Context, shards store.Shards, do func(Provisioner, func(Out, error))) (out Out, err error) {
	task.Run(ctx, func(ctx context.Context, on *task.Pool) {
		p := Provisioner{Loop: on.Loop.Child(), Shards: loop.Posted(shards, on.Post)}
		defer p.Loop.Close()
		out, err = task.Await(ctx, func(done func(Out, error)) { do(p, done) })
	})
	return out, err
}
