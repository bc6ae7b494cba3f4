package e2e

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly"
)

func TestALibraryClientFollowsAChangeOfNodesPerWorker(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 2\nnodes-per-worker = 1", "mailboxes = 1"))
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	library := must(mayfly.Dial(machines[4].Dir))
	defer library.Close()
	read := func(ctx context.Context) error {
		_, err := library.Read(ctx, "route-2", "morning", nil) // whose crew is about to change
		return err
	}
	check(t, read(deadline(t)))

	for _, m := range machines {
		m.Kill()
	}
	text := strings.Replace(string(must(os.ReadFile(s.file()))), "nodes-per-worker = 1", "nodes-per-worker = 4", 1)
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	check(t, s.beginAll()[0].WaitReady(deadline(t)))
	check(t, read(deadline(t)))
}
