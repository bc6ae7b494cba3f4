package daemon

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/linktest"
)

// Bug VP4. The contact sees a load balancer's address.
func TestAMachineNamesItself(t *testing.T) {
	linktest.Run(t, func(*linktest.Network) {
		const own, lost, control = "192.0.2.1", "192.0.2.7", "192.0.2.2:12000"
		for _, address := range []string{own + "/24", "192.0.2.2/24"} { // the first is the source of all that is sent
			if out, err := exec.Command("ip", "address", "add", address, "dev", "lo").CombinedOutput(); err != nil {
				t.Skipf("it needs iproute2: %v: %s", err, out)
			}
		}
		list := members.First([]members.Spec{{Host: lost, Roles: members.Roles{Shards: 2}}}, nil)
		list.Cluster, list.Revision = "ours", 1
		secret, folder := keyring.NewSecret(), golden.Must(datadir.Lock(t.TempDir()))
		defer folder.Unlock()
		folder.Write(datadir.SecretFile, secret)
		var leadsTo atomic.Value // the machine's host name, from the contact
		contact := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case admin.JoinPath:
				httpjson.Answer(w, admin.Door{Cluster: "ours", Control: control, Caller: "192.0.2.200"})
			case addressesPath:
				httpjson.Answer(w, leadsTo.Load())
			default:
				httpjson.Answer(w, welcome{Settings: map[string][]string{}, List: list})
			}
		})
		link := keyring.New(secret, false).Link("control")
		go httpjson.ServeFleet(t.Context(), control, link, contact)
		go httpjson.ServeFleet(t.Context(), "127.0.0.1:8081", auth.Security{}, contact)
		for get(time.Minute, link, control, welcomePath, nil) != nil || get(time.Minute, auth.Security{}, "127.0.0.1:8081", welcomePath, nil) != nil {
			time.Sleep(time.Millisecond)
		}
		complete := func(join string) (s Settings, _ error) {
			flags := pflag.NewFlagSet("up", pflag.PanicOnError)
			s.Bind(flags)
			flags.Parse([]string{"--data", folder.Path(), "--join", join})
			s.joinPatience = time.Minute
			err := s.Complete(flags)
			return s, err
		}

		leadsTo.Store([]string{own})
		if name := systemName(); name != golden.Must(os.Hostname()) {
			t.Errorf("it takes %q for the system's host name", name)
		}
		hostname := "3f2a9c1d7b60"
		systemName = func() string { return hostname } // this process runs no other test
		if s, err := complete("127.0.0.1:8081"); err != nil || s.cached.Self.Host != own {
			t.Errorf("a container is called %q, which the next will not be (QK1): %v", s.cached.Self.Host, err)
		}
		hostname = "ip-1.ferry.test"
		first, err := complete("127.0.0.1:8081")
		if err != nil || first.cached.Self.Host != hostname {
			t.Errorf("its host name leads to it, and it is called %q: %v", first.cached.Self.Host, err)
		}
		leadsTo.Store([]string{"192.0.2.99"})
		if s, err := complete("127.0.0.1:8081"); err != nil || s.cached.Self.Host != own {
			t.Errorf("its host name leads elsewhere, and it is called %q: %v", s.cached.Self.Host, err)
		}

		membership.NewStore(folder, membership.Cache{Self: list.Machines[0].Spec, List: list, Settings: map[string][]string{"base-port": {"12000"}}})
		folder.WriteCard(datadir.Card{Cluster: "ours", LastInstance: "instance", Path: folder.Path(), Birth: datadir.BirthOf(folder.Path())})
		s, err := complete("127.0.0.1:8081")
		if c := s.cached; err != nil || c.Self.Host != own || c.Self.Roles.Shards != 2 || !c.Edits.On(c.List).Has(own) {
			t.Errorf("at a new address it is %+v, by %+v: %v", c.Self, c.Edits, err)
		}
		if _, err := complete("127.0.0.1:1"); err == nil || !strings.Contains(err.Error(), "no longer has the address "+lost) {
			t.Error("with no contact:", err)
		}

		// Bug QK1. Its volume is now that of a machine with another host name.
		named := first.cached
		named.List, named.Settings = list.Clone(), map[string][]string{"base-port": {"12000"}}
		named.List.Rename(lost, hostname)
		named.List.Revision++
		membership.NewStore(folder, named)
		leadsTo.Store([]string{own})
		hostname = "ip-2.ferry.test"
		s, err = complete("127.0.0.1:8081")
		if c := s.cached; err != nil || c.Self.Host != hostname || c.NamedAfter != hostname || !c.Edits.On(c.List).Has(hostname) {
			t.Errorf("under a new host name it is %+v, by %+v: %v", c.Self, c.Edits, err)
		}
		if s, err := complete("127.0.0.1:1"); err != nil || s.cached.Self.Host != named.Self.Host || s.cached.NamedAfter != named.NamedAfter {
			t.Errorf("with no contact it is called %q, and not by the old name, which may still lead here: %v", s.cached.Self.Host, err)
		}
	})
}
