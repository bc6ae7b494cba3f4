package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// The faults in this file start the cluster with a worker program that is not the one
// which wrote its logs. The history shows whether any answer changed.

// MistakenWorker is the command of mayfly that runs a Mistaken machine.
const MistakenWorker = "mistaken-worker"

// A Mistaken machine is a ledger that understands no command from before some time, so it
// would undo every booking that it replayed.
type Mistaken struct {
	ledger.Ledger
	Named string
	Until int64 // in Unix milliseconds
}

// Name returns the name that the machine pretends to.
func (m Mistaken) Name() string { return m.Named }

// Apply carries out a write, if it is recent enough.
func (m Mistaken) Apply(tx mayfly.Tx, command []byte) []byte {
	if tx.Now() < m.Until {
		command = nil
	}
	return m.Ledger.Apply(tx, command)
}

// wrongWorker runs another application's program, which understands nothing.
func wrongWorker(t *trial) { t.mistaken("another", time.Now().Add(time.Hour)) }

// changedWorker runs a program that passes for the ledger. It gets new commands right,
// because a route with nothing to replay is right to let it lead.
func changedWorker(t *trial) { t.mistaken(ledger.Name, time.Now()) }

// mistaken restarts the cluster with a Mistaken machine for a while, and then as it was.
func (t *trial) mistaken(name string, until time.Time) {
	t.owned()
	if t.err != nil {
		return
	}
	usual := t.own.Flags
	t.sleep(clockDoubt) // so that no new entry is stamped before until
	t.do(func() error {
		dir, err := os.MkdirTemp("", "mayfly-worker")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		worker := filepath.Join(dir, "worker")
		program := "'" + strings.ReplaceAll(t.own.Program, "'", `'\''`) + "'"
		script := fmt.Appendf(nil, "#!/bin/sh\nexec %s %s %s %d\n", program, MistakenWorker, name, until.UnixMilli())
		if err := os.WriteFile(worker, script, 0o700); err != nil {
			return err
		}
		t.own.Kill()
		t.own.Flags = append(slices.Clip(usual), "--worker", worker)
		if err := t.own.BeginAgain(); err != nil {
			return err
		}
		t.awaitObjection()
		return nil
	})
	t.restart(usual)
	t.recovers(0)
}

// clockDoubt is the most by which logged time trails the real.
const clockDoubt = 2 * time.Second

// awaitObjection waits until a node has refused the program, and for an outage more.
func (t *trial) awaitObjection() {
	for began := time.Now(); t.err == nil && !t.objected(); t.sleep(100 * time.Millisecond) {
		if time.Since(began) > 4*promised {
			t.err = skip("no node objected to the program")
			return
		}
	}
	t.sleep(t.Outage)
}

func (t *trial) objected() bool {
	view, _ := t.target.View(t.ctx) // the cluster may not be up yet
	for _, r := range view {
		if strings.Contains(r.Trouble, "state machine") {
			return true
		}
	}
	return false
}
