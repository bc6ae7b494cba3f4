package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

const (
	// MachinesPath answers with Machines.
	MachinesPath = "/v1/machines"
	// JoinPath answers with a Door.
	JoinPath = "/v1/join"
)

// The states of a machine.
const (
	MachineUp       = "up"
	MachineSilent   = "silent" // it does not answer now
	MachineDead     = "dead"   // it has not for --move-after
	MachineDraining = "draining"
	MachineGone     = "gone"
)

// Machines is the list of machines, as the one that is asked has it on its disk.
type Machines struct {
	Revision uint64    `json:"revision"`
	Machines []Machine `json:"machines"`
}

// A Machine is one of those.
type Machine struct {
	Host    string   `json:"host"`
	Zone    string   `json:"zone,omitempty"`
	State   string   `json:"state"`
	Seed    bool     `json:"seed"`
	Servers []string `json:"servers"` // their process IDs
	Records int      `json:"records"` // on its shards, the catalog's too
	Workers int      `json:"workers"`
}

func (s *Server) getMachines(w http.ResponseWriter, r *http.Request) {
	asked := s.processes.join()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	c := s.Catalog()
	c.Refresh(ctx) // or else the copies say
	<-asked.done
	list, workers := s.Topology().List, map[string]int{}
	for _, p := range asked.value.Processes {
		if p.Kind == KindWorker {
			workers[p.Host]++
		}
	}
	view, records := Machines{Revision: list.Revision}, s.records()
	for _, m := range list.Machines {
		shown := Machine{Host: m.Host, Zone: m.Zone, State: stateOf(m, asked.value.Unreachable), Seed: list.IsSeed(m), Servers: []string{}, Workers: workers[m.Host]}
		for _, k := range members.Kinds {
			for _, n := range m.Servers[k] {
				if shown.Servers = append(shown.Servers, members.ID(k, n)); k == members.Store {
					shown.Records += records[n]
				}
			}
		}
		view.Machines = append(view.Machines, shown)
	}
	httpjson.Answer(w, view)
}

// records returns how many each shard is needed for. A seed has one until this machine's
// list has followed the catalog away from it, since a restart would wait for it until then.
func (s *Server) records() map[int]int {
	c := s.Catalog()
	needed := c.Listed().Needed(c.Own())
	for _, r := range s.Topology().List.Catalog {
		needed[r.Shard] = max(needed[r.Shard], 1)
	}
	return needed
}

func stateOf(m members.Machine, silent []string) string {
	switch {
	case m.Gone:
		return MachineGone
	case m.Draining:
		return MachineDraining
	case m.Dead:
		return MachineDead
	case slices.Contains(silent, m.Host):
		return MachineSilent
	}
	return MachineUp
}

// WriteTable prints a line for each machine.
func (v Machines) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	zoned := slices.ContainsFunc(v.Machines, func(m Machine) bool { return m.Zone != "" })
	zone := func(cell string) string {
		if zoned {
			return "\t" + strings.Map(printable, cell)
		}
		return ""
	}
	fmt.Fprintf(t, "MACHINE%s\tSTATE\tSEED\tRECORDS\tWORKERS\tSERVERS\n", zone("ZONE"))
	count := map[string]int{}
	for _, m := range v.Machines {
		seed := "-"
		if count[m.State]++; m.Seed {
			seed = "seed"
		}
		fmt.Fprintf(t, "%s%s\t%s\t%s\t%d\t%d\t%s\n", m.Host, zone(m.Zone), m.State, seed, m.Records, m.Workers, strings.Join(m.Servers, " "))
	}
	var sums []string
	for _, state := range []string{MachineUp, MachineSilent, MachineDead, MachineDraining, MachineGone} {
		if count[state] > 0 {
			sums = append(sums, fmt.Sprint(count[state], " ", state))
		}
	}
	fmt.Fprintf(t, "\n%s.\n", strings.Join(sums, ", "))
	return t.Flush()
}

// HasMachines returns an error until the catalog has its list of machines.
func (s *Server) HasMachines(ctx context.Context) error {
	l, err := s.Catalog().Members(ctx)
	if err == nil && l.Revision == 0 {
		err = errors.New("the catalog has no list of machines yet")
	}
	return err
}

// A Door tells a machine that joins where to show the cluster's secret.
type Door struct {
	Cluster string `json:"cluster"`
	Control string `json:"control"` // this machine's port
	Caller  string `json:"caller"`  // the address that the question came from
}

func (s *Server) getDoor(w http.ResponseWriter, r *http.Request) {
	if s.Door == "" {
		httpjson.Refuse(w, http.StatusConflict, "lone_machine", "this cluster was started without a cluster file, so its servers listen on loopback only: "+
			"to let machines join, restart it with a file that lists this one")
		return
	}
	caller, _, _ := net.SplitHostPort(r.RemoteAddr)
	httpjson.Answer(w, Door{s.Cluster, s.Door, caller})
}

// UnfoundedDoor serves JoinPath for a machine that has no cluster yet, and so no Server.
func UnfoundedDoor(control string) http.Handler {
	return strictly(http.HandlerFunc((&Server{Config: Config{Door: control}}).getDoor))
}
