package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The faults in this file harm whole machines, and so need --machines.

const machineSets = "safety machines"

func machineFaults() []fault {
	faults := []fault{
		{"kill-machines", machineSets, "two seeds, a machine in front and a tenth of the launchers' are dead", killMachines},
		{"freeze-machines", machineSets, "such machines are stopped whole, and wake with their zombies", freezeMachines},
		{"wipe-machines", machineSets, "as many shards' machines as may be lost come back with an empty folder", wipeMachines},
		{"roll-back-machines", machineSets, "as many come back with an older folder", rollBackMachines},
	}
	for _, f := range bench.MachineFaults {
		faults = append(faults, fault{f.Name, machineSets, f.About, func(t *trial) { harmMachines(t, f) }})
	}
	return faults
}

// fleet skips the fault, and returns nil, unless this run started many machines.
func (t *trial) fleet() *spawn.Fleet {
	if t.target.Fleet == nil {
		t.do(func() error { return skip("it needs --machines") })
	}
	if t.err != nil {
		return nil
	}
	return t.target.Fleet
}

// harmMachines kills leaders while the fault lasts, so that elections and claims meet it too.
func harmMachines(t *trial, fault bench.MachineFault) {
	fleet, leaders := t.fleet(), t.leaders()
	t.do(func() error {
		heal, err := fault.Start(fleet, 1, t.rng)
		if errors.Is(err, bench.ErrNoVictim) {
			return skip(err.Error())
		} else if err == nil {
			t.later(func(context.Context) error { return heal() })
		}
		return err
	})
	t.sleep(t.Outage / 2)
	t.do(func() error { // those on a machine that is harmed are out of reach
		_, err := t.target.Signal(t.ctx, admin.Signal{Signal: "KILL"}, leaders...)
		return err
	})
	t.sleep(t.Outage / 2)
	t.recovers(0)
}

// someMachines returns machines of every kind, which all routes can spare together. The one whose admin port is in use is not among them.
func (t *trial) someMachines() []*spawn.Cluster {
	f := t.fleet()
	if f == nil {
		return nil
	}
	launchers := f.Ups[f.FirstLauncher():]
	return slices.Concat(
		some(t.rng, f.Ups[:group.MaxNodes], 2),
		some(t.rng, f.Ups[f.FirstFront()+1:f.FirstLauncher()], 1),
		some(t.rng, launchers, (len(launchers)+9)/10))
}

func killMachines(t *trial) {
	t.whileDead(t.someMachines(), func(string) error { return nil })
	t.lasting(t.Outage)
	t.recovers(0)
}

func freezeMachines(t *trial) {
	t.freeze(t.someMachines())
	t.lasting(t.Pause)
	t.recovers(0)
}

// freeze stops machines until the trial heals.
func (t *trial) freeze(machines []*spawn.Cluster) {
	t.struck = t.load.Elapsed()
	for _, m := range machines {
		t.later(func(context.Context) error { m.Signal(syscall.SIGCONT); return nil })
		t.do(func() error { m.Signal(syscall.SIGSTOP); return nil })
	}
}

// whileDead kills machines until the trial heals, and changes each one's folder.
func (t *trial) whileDead(machines []*spawn.Cluster, change func(dir string) error) {
	t.struck = t.load.Elapsed()
	for _, m := range machines {
		t.later(func(context.Context) error { return m.BeginAgain() })
		t.do(func() error { m.Kill(); return change(m.Dir) })
	}
}

// expendableMachines returns those of the shards that may lose data together.
func (t *trial) expendableMachines() (machines []*spawn.Cluster) {
	f := t.fleet()
	for _, s := range t.expendable() {
		if f != nil {
			machines = append(machines, f.Ups[slices.IndexFunc(f.Ups, func(m *spawn.Cluster) bool { return m.Dir == filepath.Dir(s.DataDir) })])
		}
	}
	return machines
}

func wipeMachines(t *trial) { t.forgetMachines(t.expendableMachines(), empty) }

func rollBackMachines(t *trial) {
	machines := t.expendableMachines()
	t.freeze(machines)
	t.sleep(200 * time.Millisecond) // for system calls to finish
	for _, m := range machines {
		defer os.RemoveAll(older(m.Dir))
		t.do(func() error { return os.CopyFS(older(m.Dir), os.DirFS(m.Dir)) })
	}
	t.heal()
	t.forgetMachines(machines, rollBack)
}

func (t *trial) forgetMachines(machines []*spawn.Cluster, change func(dir string) error) {
	t.forgetBy(func() {
		zombies := t.undo
		t.undo = nil
		t.whileDead(machines, change)
		t.heal()
		t.undo = zombies
	})
}
