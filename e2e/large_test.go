package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A largeSite is a site of over twelve machines, where a shard does not ask them all. It has at most 254.
type largeSite struct {
	site
	spawn.Layout
}

// sixteen has 6 machines with shards (0 to 5), 3 in front (6 to 8), and 7 with a launcher (9 to 15).
var sixteen = spawn.Layout{Machines: 16, Shards: 6}

// newLargeSite writes a cluster file with some lines of settings.
func newLargeSite(t *testing.T, l spawn.Layout, settings string) largeSite {
	check(t, l.Complete())
	secret := filepath.Join(t.TempDir(), "secret")
	must(command(t, nil, "secret", secret))
	tables := l.Tables(func(i int) string { return fmt.Sprint("NET", i+1) })
	return largeSite{newSite(t, fmt.Sprintf("[settings]\nsecret-file = %q\n%s\n%s", secret, settings, tables)), l}
}

func (s largeSite) beginAll() (machines []cluster) {
	for i := range s.Machines {
		machines = append(machines, s.begin(i))
	}
	return machines
}

// startLarge founds a large site, and waits until every machine has joined and every front is ready.
// It returns the machines by number, and the first in front.
func startLarge(t *testing.T, l spawn.Layout, settings string) (s largeSite, machines []cluster, front cluster) {
	s = newLargeSite(t, l, settings)
	machines = s.beginAll()
	machines[0].found()
	for _, m := range machines[s.FirstFront():s.FirstLauncher()] {
		check(t, m.WaitReady(deadline(t)))
	}
	front = machines[s.FirstFront()]
	eventually(t, "every machine has joined", func() bool { return len(front.totals().Unreachable) == 0 })
	return s, machines, front
}

func TestALargeClusterServesWhileMachinesOfEveryKindAreLost(t *testing.T) {
	t.Parallel()
	s, machines, c := startLarge(t, sixteen, "routes = 3")
	crowd := gather(t, c.client(), "route-1")

	t.Log("a seed and a machine in front hang, and a launcher's machine dies")
	hung, dead := []int{1, s.FirstLauncher() - 1}, s.Machines-1
	for _, i := range hung {
		machines[i].Signal(syscall.SIGSTOP)
	}
	machines[dead].Kill()
	crowd.progress()
	want := []string{s.host(hung[0]), s.host(hung[1]), s.host(dead)}
	eventually(t, fmt.Sprint("the view names ", want), func() bool { return slices.Equal(get[admin.Processes](c, "/v1/processes").Unreachable, want) })
	for _, i := range hung {
		machines[i].Signal(syscall.SIGCONT)
	}
	crowd.progress()

	t.Log("every machine is killed, and all but that launcher's come back")
	for _, m := range machines[:dead] {
		m.Kill()
	}
	for _, m := range machines[:dead] {
		check(t, m.BeginAgain())
	}
	check(t, c.WaitReady(deadline(t)))
	crowd.audit()
}
