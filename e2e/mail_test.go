package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func TestMailboxServersComeAndGoUnderTheSameWorkers(t *testing.T) {
	t.Parallel()
	const routes = 6
	s := newSite(t, fiveMachines(t, fmt.Sprint("routes = ", routes), ""))
	rest := string(must(os.ReadFile(s.file())))
	placeOn := func(machines ...int) {
		text := rest
		for _, i := range machines {
			text += fmt.Sprintf("[[machines]]\nhosts = [%q]\nmailboxes = 1\n", s.host(i))
		}
		check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	}
	placeOn(0, 1, 2)
	c := s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	var crowds []*crowd
	for i := range routes {
		crowds = append(crowds, gather(t, c.client(), fmt.Sprint("route-", i+1)))
	}
	change := func(machines ...int) {
		gateway := c.pidOf("gateway-0")
		placeOn(machines...)
		eventually(t, "the mailbox servers are those of the file", func() bool {
			return slices.EqualFunc(c.processes(admin.KindMailbox), machines, func(p admin.Process, i int) bool { return p.Host == s.host(i) })
		})
		if c.pidOf("gateway-0") != gateway {
			t.Error("the gateway has been restarted")
		}
		for _, crowd := range crowds {
			crowd.progress()
		}
	}
	oldest := c.settled("route-1").Nodes[0].Worker

	t.Log("two are added")
	change(0, 1, 2, 3, 4)
	if c.process(oldest).PID == 0 {
		t.Errorf("%s has not outlived the change", oldest)
	}

	t.Log("each route gets new workers beside its old ones")
	for i := range routes {
		name := fmt.Sprint("route-", i+1)
		for _, n := range c.settled(name).Nodes[:3] {
			check(t, c.admin("POST", "/v1/processes/"+n.Worker+"/signal", admin.Signal{Signal: "KILL"}, nil))
		}
		crowds[i].progress()
		c.settled(name)
	}

	t.Log("one is removed")
	change(1, 2, 3, 4)

	t.Log("the rest of those that the first workers were started with are removed")
	change(3, 4)
	for _, crowd := range crowds {
		crowd.audit()
	}
}

func TestASlowMailboxServerIsNamed(t *testing.T) {
	t.Parallel()
	c := start(t, "--mailboxes", "3")
	crowd := gather(t, c.client(), "route-1")
	check(t, c.admin("POST", "/v1/processes/mailbox-1/signal", admin.Signal{Signal: admin.Stutter}, nil))
	eventually(t, "the metrics name it", func() bool {
		_, text := c.request("GET", c.AdminURL()+"/metrics", "")
		return strings.Contains(text, `mayfly_avoided{kind="mailbox",part="mailbox-1"} 1`)
	})
	lines := strings.Split(must(command(t, nil, "status", "--admin", c.Admin)), "\n")
	if !slices.ContainsFunc(lines, func(l string) bool { return strings.Contains(l, "slow mailbox") && strings.Contains(l, "mailbox-1") }) {
		t.Errorf("the status does not name it: %q", lines)
	}
	crowd.audit()
}
