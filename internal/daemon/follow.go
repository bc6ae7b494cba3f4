package daemon

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file has a running machine follow the list of machines, and its own cluster file.

const (
	// lookEvery, times the machines, is how long an unchanged cluster file is left alone, if that is over a second.
	lookEvery = 5 * time.Millisecond
	// askPatience is how long another machine has to answer.
	askPatience = 3 * time.Second
)

// followList starts and stops servers as the list changes, until ctx is done.
func (r *running) followList(ctx context.Context) error {
	var retry <-chan time.Time
	for {
		var card <-chan time.Time
		if r.cardOwed {
			card = time.After(time.Second)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-card:
			if err := r.writeCard(); err != nil {
				return err
			}
			continue
		case <-r.member.Changed():
		case <-retry:
		}
		next := *r.machine
		list := r.member.List()
		next.returned = r.member.Returned()
		if !list.Has(r.self) {
			continue // which ends its instance
		}
		if err := next.goBy(list); err != nil {
			slog.Error("this machine cannot run what the list of machines gives it", "err", err)
			retry = time.After(10 * time.Second)
			continue
		}
		if own, _ := list.Machine(r.self); list.IsSeed(own) {
			logChanges(r.topology.List, list)
		}
		r.machine = &next
		if err := r.apply(); err != nil {
			return err
		}
	}
}

// logChanges says what has become of each machine.
func logChanges(before, after members.List) {
	for _, m := range after.Machines {
		switch was, _ := before.Machine(m.Host); {
		case !m.Gone && !before.Has(m.Host):
			slog.Warn("a machine has joined", "host", m.Host)
		case m.Gone && before.Has(m.Host):
			slog.Warn("a machine has been drained, and has left", "host", m.Host)
		case m.Dead && !was.Dead:
			slog.Warn("a machine has been silent for --move-after, and counts as dead", "host", m.Host)
		case was.Dead && !m.Dead:
			slog.Warn("a machine that was dead is back", "host", m.Host)
		case after.IsSeed(m) && !before.IsSeed(was):
			slog.Warn("a machine has become a seed", "host", m.Host)
		}
	}
}

// goBy maps the cluster from a list, takes its settings, and reserves this machine's ports.
func (m *machine) goBy(list members.List) error {
	m.topology = topology.Of(list, m.self, m.returned...)
	m.takeCommon(list)
	return m.takePorts()
}

// tend makes the machine's changes to the catalog's list, until ctx is done.
func (r *running) tend(ctx context.Context, m *machine) {
	hasWorkers := func(ctx context.Context, host string) bool {
		ctx, cancel := context.WithTimeout(ctx, askPatience)
		defer cancel()
		var running admin.Processes
		r.api.Control.Get(ctx, m.ports.of(host, 0), "/v1/processes", &running) // nobody can use the workers of a silent one
		return slices.ContainsFunc(running.Processes, func(p admin.Process) bool { return p.Kind == admin.KindWorker })
	}
	t := membership.Tender{Catalog: r.api.Catalog(), Store: m.cache, Peers: r.member, HasWorkers: hasWorkers, CheckLastLogs: r.api.CheckLastLogs}
	t.Replaced = slices.Collect(maps.Keys(m.outside()))
	t.Run(ctx)
}

// followFile turns changes to the cluster file's machines into edits. A file with a mistake is reported, and leaves all as it was.
func (r *running) followFile(ctx context.Context, m *machine) {
	var seen, taken []byte
	var complaint string
	for wait := time.Duration(0); clock.Sleep(ctx, wait); {
		text, err := os.ReadFile(m.File)
		if wait = time.Second; bytes.Equal(text, taken) {
			wait = max(wait, time.Duration(len(m.topology.Machines))*lookEvery)
		}
		steady := bytes.Equal(text, seen) // half a file can be a valid one
		if seen = text; err != nil || !steady || bytes.Equal(text, taken) {
			continue
		}
		switch err := r.takeFile(ctx, m); {
		case err == nil:
			taken, complaint = text, ""
		case err.Error() != complaint:
			taken, complaint = nil, err.Error()
			slog.Error("ignoring a change to the cluster file", "err", err)
		}
		r.fileText.Store(&text)
	}
}

func (r *running) takeFile(ctx context.Context, m *machine) error {
	s := m.Settings
	s.cached = m.cache.Get()
	specs, err := s.fileSpecs()
	if err != nil || slices.Equal(specs, s.cached.File) {
		return err
	}
	edits, _ := membership.Diff(s.cached.File, specs)
	for _, e := range edits {
		if e.Rename.From != "" && r.member.Answers(ctx, e.Rename.From) {
			return e.Rename.ErrRunning()
		}
	}
	m.cache.Update(func(c *membership.Cache) { s.noteFile(c, specs) })
	r.member.Redraw()
	return nil
}

// hasReadFile reports whether followFile has dealt with the cluster file as it now is, if there is one.
func (r *running) hasReadFile(m *machine) bool {
	text, err := os.ReadFile(m.File)
	read := r.fileText.Load()
	return err != nil || read != nil && bytes.Equal(text, *read)
}
