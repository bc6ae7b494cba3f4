package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func (c cluster) secretFile() string { return must(datadir.ReadCard(c.Dir)).SecretFile }

// join starts one of the site's machines with no cluster file.
func (s site) join(i int, by cluster, flags ...string) cluster {
	host := s.host(i)
	flags = append([]string{"--join", by.Admin, "--secret-file", by.secretFile(), "--machine", host, "--random-kills", "0"}, flags...)
	return beginIn(s.t, s.data(i), spawn.Options{Listen: host + ":8080", Admin: host + ":8081", Flags: flags, Env: by.Env})
}

// machine returns the zero Machine if there is none with the host.
func (c cluster) machine(host string) admin.Machine {
	for _, m := range get[admin.Machines](c, admin.MachinesPath).Machines {
		if m.Host == host {
			return m
		}
	}
	return admin.Machine{}
}

func (c cluster) awaitMachine(host, state string) {
	c.t.Helper()
	eventually(c.t, host+" is "+state, func() bool { return c.machine(host).State == state })
}

// pidOf waits until a server is listed, which it is not while its machine is slow to answer.
func (c cluster) pidOf(id string) (pid int) {
	c.t.Helper()
	eventually(c.t, id+" is listed", func() bool { pid = c.process(id).PID; return pid != 0 })
	return pid
}

func TestAMachineJoinsWithNoFileAndRestartsNoServer(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1\ntls = true", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")

	t.Log("mistakes")
	contact := machines[4]
	contact.Kill()
	contact.Env = []string{"MAYFLY_ADMIN_TOKEN=the-admins-token"}
	check(t, contact.Restart(deadline(t)))
	other := start(t, "--routes", "0")
	join := []string{"--join", c.Admin, "--tls", "--machine", s.host(5), "--secret-file", c.secretFile()}
	for want, flags := range map[string][]string{
		"set MAYFLY_ADMIN_TOKEN":     {"--join", contact.Admin},
		"--secret-file is the":       {"--secret-file", other.secretFile()},
		"needs the cluster's secret": {"--secret-file", ""},
		"every machine needs --tls":  {"--join", "https://" + c.Admin, "--tls=false"},
		"needs --tls":                {"--tls=false"},
		"no running cluster answers": {"--join", s.host(7) + ":8081"},
		"without a cluster file":     {"--join", other.Admin, "--tls=false"},
		"has a zone":                 {"--zone", "north"},
		"--cluster-id is another":    {"--cluster-id", "another"},
	} {
		refusesToStart(t, s.data(5), want, slices.Concat(join, flags)...)
	}
	other.Kill()
	other.refuses("belongs to cluster "+other.id(), join...)

	t.Log("it joins")
	servers := c.processes("store", "mailbox", "launcher", "keeper", "gateway")
	sixth := s.join(5, contact, "--tls", "--mailboxes", "1")
	check(t, sixth.WaitReady(deadline(t)))
	c.awaitMachine(s.host(5), admin.MachineUp)
	route := c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	sixth.seatIsFree(route)
	for _, p := range servers {
		if c.pidOf(p.ID) != p.PID {
			t.Errorf("%s has been restarted", p.ID)
		}
	}

	t.Log("the join is repeated: by a folder that has lost all of it, and with no flags")
	listed := c.machine(s.host(5)).Servers
	sixth.Kill()
	check(t, os.RemoveAll(sixth.Dir))
	check(t, sixth.Restart(deadline(t)))
	sixth.Kill()
	sixth.Flags = []string{"--random-kills", "0"}
	check(t, sixth.Restart(deadline(t)))
	if now := sixth.machine(s.host(5)).Servers; !slices.Equal(now, listed) {
		t.Errorf("it ran %v, and now %v", listed, now)
	}
	sixth.seatIsTaken(route)
	eventually(t, "`mayfly machines` shows it", func() bool {
		out, _ := command(t, nil, "machines", "--admin", c.Admin, "--ca", filepath.Join(c.Dir, datadir.CAFile))
		return strings.Contains(out, "6 up")
	})
	crowd.audit()
}

// Only the first two machines are given a keeper or a mailbox server, and only the first five a launcher.
func TestTheClusterOutlivesItsFirstSeedsAndAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1\nmove-after = '2s'", "mailboxes = 1"))
	first := s.foundAll()
	check(t, first[0].WaitReady(deadline(t)))
	var joined []cluster
	for i := 5; i < 10; i++ {
		joined = append(joined, s.join(i, first[0], "--launchers", "0"))
	}
	for _, m := range joined {
		check(t, m.WaitReady(deadline(t)))
	}
	c := joined[4]
	c.allSettled("route-1")
	crowd := gather(t, c.client(), "route-1")
	first[0].copyTo(first[0].Dir + ".snapshot")

	for i, m := range first {
		m.Kill()
		eventually(t, s.host(i)+" has been healed", func() bool {
			now := c.machine(s.host(i))
			return now.State == admin.MachineDead && now.Records == 0
		})
		crowd.progress()
	}
	c.seatIsFree("route-1")

	t.Log("the power is cut")
	killAll(joined)
	for _, m := range joined {
		check(t, m.BeginAgain())
	}
	check(t, c.WaitReady(deadline(t)))
	crowd.progress()

	t.Log("three of the first seeds come back, one with an older disk")
	mountOver(t, first[0].Dir, first[0].Dir+".snapshot", first[0].Dir+".newer")
	for _, m := range first[:3] {
		check(t, m.BeginAgain())
	}
	for i := range 3 {
		c.awaitMachine(s.host(i), admin.MachineUp)
	}
	first[0].seatIsTaken("route-1")
	crowd.audit()
}

func TestAClusterWhoseFirstShardIsGoneIsRestored(t *testing.T) {
	t.Parallel()
	text := fiveMachines(t, "routes = 1", "mailboxes = 1")
	s := newSite(t, text)
	machines := s.foundAll()
	c := machines[1]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	machines = append(machines, s.join(5, c))
	c.awaitMachine(s.host(5), admin.MachineUp)
	succeeds(t, "", "drain", s.host(0), "--admin", c.Admin)
	machines[0].says("has left the cluster")
	machines[0].Kill()
	for _, m := range machines[1:] {
		m.awaitMachine(s.host(0), admin.MachineGone)
	}
	backup := filepath.Join(s.dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)

	t.Log("in place")
	killAll(machines[1:])
	succeeds(t, "Restored in place", "restore", "--in-place", "--data", s.data(5))
	for i := 1; i < 5; i++ {
		succeeds(t, "Restored in place", machines[i].inPlace("--cluster", s.file(), "--machine", s.host(i))...)
	}
	for _, m := range machines[1:] {
		check(t, m.BeginAgain())
	}
	c.found()
	c.seatIsTaken("route-1")
	killAll(machines[1:])

	t.Log("from the backup, on five other machines")
	s = newSite(t, text)
	for i := range 5 {
		succeeds(t, "Restored", "restore", backup, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	c = s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}
