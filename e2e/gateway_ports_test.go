package e2e

import (
	"net"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func TestALoneMachinesGatewaysKeepTheirAddresses(t *testing.T) {
	t.Parallel()
	c := start(t, "--gateways", "2")
	before := c.processes(admin.KindGateway)
	c.Kill()
	var taken net.Listener
	eventually(t, "a gateway's port is free", func() bool {
		taken, _ = net.Listen("tcp", before[1].Address)
		return taken != nil
	})
	defer taken.Close()
	check(t, c.Restart(deadline(t)))
	for i, was := range before {
		// Another test's server may take the first port too, and then `up` must say so.
		kept, told := c.process(was.ID).Address == was.Address, strings.Contains(c.Output(), "was="+was.Address)
		if kept == told || kept && i == 1 {
			t.Errorf("%s has kept its address: %t; the log says that it has not: %t", was.ID, kept, told)
		}
	}
}
