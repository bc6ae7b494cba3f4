package inprocess

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker/process"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/memstore"
)

const (
	lifetime = 10 * time.Minute
	// Each of a crew's three workers then lives long enough for its keeper not to take it for one that crashes.
	killEvery = 750 * time.Millisecond
)

// A launcher is a keeper's platform, which runs each worker on a goroutine.
type launcher struct {
	life       context.Context
	keepers    mailbox.Sender
	shards     memstore.Shards
	log        *slog.Logger
	newProgram func() (state.Program, error)

	mu       sync.Mutex
	launched int
	workers  []*worker // the oldest first
}

type worker struct {
	platform.Process
	kill  func()
	ended chan struct{}
}

// Launch starts a worker.
func (l *launcher) Launch(_ context.Context, _ string, p invocation.Payload) error {
	var mailConfig natsbox.Config
	program, err := l.newProgram()
	if err := errors.Join(err, json.Unmarshal(p.Mail, &mailConfig)); err != nil {
		return err
	}
	post, err := natsbox.Dial(mailConfig)
	if err != nil {
		return err
	}

	deadline := time.Now().Add(lifetime)
	ctx, kill := context.WithDeadline(l.life, deadline)
	w := &worker{kill: kill, ended: make(chan struct{}), Process: platform.Process{
		Host: host, Slot: p.Orders.Slot, Invocation: p.Orders.Invocation, StartedAt: time.Now().UnixMilli(), Deadline: deadline.UnixMilli(),
	}}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.launched++
	w.ID, l.workers = "worker-"+strconv.Itoa(l.launched), append(l.workers, w)
	go func() {
		defer close(w.ended)
		defer kill()
		process.Run(ctx, process.Config{
			Orders: p.Orders, Name: w.ID, Host: host, Clock: mail.HostOf(host), Deadline: deadline,
			Program: program, Shards: l.shards, Post: post, Log: l.log,
		})
		exit := mail.Exit{Slot: w.Slot, Worker: w.ID, Invocation: w.Invocation, Clean: ctx.Err() == nil}
		post.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.workers = slices.DeleteFunc(l.workers, func(other *worker) bool { return other == w })
		l.keepers.Send(w.Slot.Crew.Keeper(), mail.Encode(&exit))
	}()
	return nil
}

// ListWorkers lists the workers that run.
func (l *launcher) ListWorkers(context.Context, string) (list []platform.Process, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.workers {
		list = append(list, w.Process)
	}
	return list, nil
}

// kill ends some workers, and waits until they have. It offers the oldest first.
func (l *launcher) kill(chosen func(group.Crew) bool) {
	l.mu.Lock()
	var killed []*worker
	for _, w := range l.workers {
		if chosen(w.Slot.Crew) {
			w.kill()
			killed = append(killed, w)
		}
	}
	l.mu.Unlock()
	for _, w := range killed {
		<-w.ended
	}
}

// KillAll kills every worker but the catalog's.
func (l *launcher) KillAll() { l.kill(func(c group.Crew) bool { return c != group.Catalog.Crew }) }

// killInTurn kills the oldest worker of each crew but the catalog's, again and again. So no leader lasts.
// It spares a crew that lacks a worker, which a slow test might otherwise never let serve.
func (l *launcher) killInTurn() {
	for clock.Sleep(l.life, killEvery) {
		running, _ := l.ListWorkers(l.life, host)
		sizes := map[group.Crew]int{}
		for _, w := range running {
			sizes[w.Slot.Crew]++
		}
		l.kill(func(c group.Crew) bool {
			defer delete(sizes, c)
			return c != group.Catalog.Crew && sizes[c] >= replicas
		})
	}
}
