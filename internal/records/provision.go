// Package records gives a group's records their first value.
//
// An empty record cannot say whether its group is new or its disk is gone. So a
// node never takes one for new: while a majority of its group's records are lost,
// it waits (see package rejoin). Only this package creates records, and only for a
// group that has never run: a new one, or the successor of one that has ended.
//
// That goes in three steps. The caller inspects the records (inspect.go), then makes sure that it
// may create them, and then does (create.go). Only disks that have stayed in place since
// the first step are written to, so a caller that is held up for hours after the
// second cannot cover up a loss that came meanwhile. Nothing is left behind but
// the records themselves, so there is nothing to excuse a later loss either.
//
// A successor begins with the best log that a predecessor's records and saved tails make (survey.go),
// which is chosen once those are closed (succession.go). They are only read.
package records

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A Provisioner is a pure core. Its methods must be called within a turn of Loop.
type Provisioner struct {
	Loop   *loop.Loop
	Shards store.Shards      // answers on Loop
	Pace   *record.Scheduler // shares a bandwidth among the calls of Prepare, for their reads and writes together; may be nil
	Era    uint64            // the catalog's, for CheckSleeper

	gate       gate
	takesTurns func(shard int) bool // where even the newest values are read through the gate; may be nil
}

func (p Provisioner) access(g group.Group, self group.Node) *record.Access {
	return &record.Access{Loop: p.Loop.Child(), Shards: p.Shards, Logger: slog.Default(), Group: g, Self: self, Meter: &mail.Meter{}}
}

// ErrUnreachable means that nothing was written, because a shard did not answer.
var ErrUnreachable = errors.New("one of its shards does not answer")

// sideBySide does something for each item at once, and gives done the first error.
func sideBySide[T any](l *loop.Loop, items []T, do func(T, func(error)), done func(error)) {
	if len(items) == 0 {
		l.Defer(func() { done(nil) })
	}
	var first error
	waiting := len(items)
	for _, item := range items {
		do(item, func(err error) {
			first = cmp.Or(first, err)
			if waiting--; waiting == 0 {
				done(first)
			}
		})
	}
}
