// Package worker is the pure core of a worker process: it runs the nodes of one
// slot, takes them over from its predecessor and hands them to its successor.
package worker

import (
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/invocation"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/state"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// Config is what a Worker needs.
type Config struct {
	invocation.Orders
	Name, Host string        // the platform's names for the process and its machine
	Life       time.Duration // until the platform kills the process

	Loop    *loop.Loop
	Shards  store.Shards // answers on Loop
	Mail    mailbox.Sender
	Log     *slog.Logger
	Machine func(group.Group) state.Machine
	Scale   int        // see snapshot.Config
	Trace   node.Trace // may be nil
	Done    func()     // told when no node is left to run
}

// A Worker runs the nodes of one slot.
type Worker struct{}

// Start starts a worker. It must be called within a turn of cfg.Loop, by a
// driver that already listens at cfg.Slot.Address().
func Start(cfg Config) *Worker { return &Worker{} }

// Deliver hands the worker a letter from its slot's mailbox.
func (w *Worker) Deliver(letter []byte) {}
