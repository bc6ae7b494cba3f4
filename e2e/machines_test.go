package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A fleet is a cluster of five machines. Each loopback address stands for one.
type fleet struct {
	t          *testing.T
	network    string // a machine's address, but for its number
	file, text string // the cluster file
	machines   []cluster
}

// startFleet starts a fleet, and waits until its first machine is ready.
func startFleet(t *testing.T) *fleet {
	s := newSite(t, fiveMachines(t, "routes = 3\ntls = true", "mailboxes = 1"))
	f := &fleet{t: t, network: s.network, file: s.file(), text: string(must(os.ReadFile(s.file())))}
	for range 5 {
		f.addMachine()
	}
	f.machines[0].found()
	check(t, f.machines[0].WaitReady(deadline(t)))
	return f
}

func (f *fleet) addMachine() {
	host := fmt.Sprint(f.network, len(f.machines)+1)
	flags := []string{"--cluster", f.file, "--machine", host, "--random-kills", "0"}
	f.machines = append(f.machines, begin(f.t, spawn.Options{Listen: host + ":8080", Admin: host + ":8081", Flags: flags}))
}

func TestAClusterOfSeveralMachines(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	network, file, text, machines := f.network, f.file, f.text, f.machines
	c := machines[0]
	crowd := gather(t, c.client(), "route-1")

	t.Log("any machine shows them all, and a route's records and workers are apart")
	for _, name := range []string{"route-1", "route-2", "route-3"} {
		// The first workers go to the launchers that are up by then. A keeper then parts those that are a majority.
		// That may wait for a slow host to be forgiven, which takes up to four minutes.
		for limit := time.Now().Add(4*time.Minute + patience); ; time.Sleep(100 * time.Millisecond) {
			workers, records, most := map[string]int{}, map[string]bool{}, 0
			for _, n := range machines[4].settled(name).Nodes {
				host := machines[4].process(n.Worker).Host
				workers[host]++
				most = max(most, workers[host])
				records[machines[4].process(n.StoreShard).Host] = true
			}
			if len(records) == 5 && !records[""] && workers[""] == 0 && most <= 2 {
				break
			}
			if time.Now().After(limit) {
				t.Fatalf("%s has its workers on %v and its records on %v", name, workers, records)
			}
		}
	}

	t.Log("a machine of every kind is paused")
	machines[1].Signal(syscall.SIGSTOP)
	crowd.progress()
	if silent := get[admin.Processes](c, "/v1/processes").Unreachable; !slices.Equal(silent, []string{network + "2"}) {
		t.Errorf("unreachable: %v", silent)
	}
	check(t, c.WaitReady(deadline(t)))
	machines[1].Signal(syscall.SIGCONT)

	t.Log("a file that would take a shard from a running machine is ignored")
	check(t, os.WriteFile(file, []byte(strings.Replace(text, `[1-5]"`, `[1-4]", "`+network+`9"`, 1)), 0o600))
	eventually(t, "it is reported", func() bool { return strings.Contains(c.Output(), "stop a machine before you replace it") })

	t.Log("a machine is added")
	check(t, os.WriteFile(file, fmt.Appendf(nil, "%s\n[[machines]]\nhosts = ['%s6']\nlaunchers = 1\n", text, network), 0o600))
	f.addMachine()
	routes := 3
	eventually(t, "it runs workers", func() bool {
		if slices.ContainsFunc(c.processes(admin.KindWorker), func(p admin.Process) bool { return p.Host == network+"6" }) {
			return true
		}
		if c.totals().Machines == 6 && routes < 10 {
			routes++
			check(t, c.admin("PUT", fmt.Sprint("/v1/routes/route-", routes), nil, nil))
			c.settled(fmt.Sprint("route-", routes))
		}
		return false
	})

	t.Log("a machine is lost with its disk, and comes back empty")
	was := c.settled("route-1")
	machines[3].Kill()
	check(t, os.RemoveAll(machines[3].Dir))
	crowd.progress()
	check(t, machines[3].Restart(deadline(t)))
	c.refilled("route-1", was, "store-3")
	crowd.audit()
}
