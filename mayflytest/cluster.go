package mayflytest

import (
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/inprocess"
	"github.com/ferrybook/mayfly/internal/verify/rehearsal"
)

// A Cluster is a whole cluster inside a test, with its store in memory and the real clock.
// Its groups have three nodes. Every 750 ms it kills the oldest worker of each group without
// warning, so no leader lasts much over two seconds. It is safe for concurrent use.
type Cluster struct {
	// Client creates groups, and calls them.
	Client *mayfly.Client
	// URL is the base of the HTTP API, as in http://127.0.0.1:41234. It needs no token.
	URL string

	running *inprocess.Cluster
}

// NewCluster starts a cluster that has no group yet, and stops it when the test ends.
// Its worker program has a machine from each of the functions, as given to [mayfly.Main].
func NewCluster(t testing.TB, newMachines ...func() mayfly.Machine) *Cluster {
	t.Helper()
	judge := &rehearsal.Judge{TB: t}
	running, err := inprocess.Start(t, func() (state.Program, error) { return judge.Program(newMachines...) })
	if err != nil {
		t.Fatal("mayflytest:", err)
	}
	client, err := mayfly.Dial(running.Folder)
	if err != nil {
		t.Fatal("mayflytest:", err)
	}
	t.Cleanup(func() { client.Close() })
	return &Cluster{Client: client, URL: running.URL, running: running}
}

// KillWorkers kills every worker of every group at once. Later calls are answered
// by new machines, from what is in the store.
func (c *Cluster) KillWorkers() { c.running.KillAll() }
