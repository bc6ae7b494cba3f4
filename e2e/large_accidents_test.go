package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// withBystanders has more machines with a launcher than its five shards have in their circles.
var withBystanders = spawn.Layout{Machines: 24, Shards: 5}

func (s largeSite) parse() topology.File { return must(topology.Parse(must(os.ReadFile(s.file())))) }

// bystanders returns the machines that are in no shard's circle.
func (s largeSite) bystanders() (found []int) {
	all, members := topology.New(s.parse().Machines), map[string]bool{}
	for i := range s.Shards {
		for _, m := range circle.Of(all, s.host(i)).Members {
			members[m.Host] = true
		}
	}
	for i := s.FirstLauncher(); i < s.Machines; i++ {
		if !members[s.host(i)] {
			found = append(found, i)
		}
	}
	return found
}

// knowBetter tells some machines that every shard has come a minute further, as if all the others had gone back with their memory.
func (s largeSite) knowBetter(machines ...int) {
	_, secret, _ := strings.Cut(string(must(os.ReadFile(s.file()))), `secret-file = "`)
	secret, _, _ = strings.Cut(secret, `"`)
	control := must(httpjson.NewFleetClient(keyring.New(must(keyring.ReadSecret(secret)), false).Link("control").Client()))
	defer control.Close()
	further := must(witness.Recall(s.data(s.FirstFront())))
	for _, h := range further {
		h[len(h)-1].Count += 60
	}
	for told, i := range machines {
		err := control.Do(deadline(s.t), http.MethodPost, s.host(i)+":12000", "/v1/progress/mirror", further, nil)
		// The first may have stopped a shard already, and this one have heard of its next run.
		if p, ok := errors.AsType[*httpjson.Problem](err); told == 0 || !ok || p.Code != "behind" {
			check(s.t, err)
		}
	}
}

// Bug A19. We have no hypervisor, so it is the machines that know better which are moved.
func TestALargeClusterGoesBackWithItsMemory(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, knowing func(largeSite) []int) (acknowledged int) {
		s, machines, front := startLarge(t, withBystanders, "routes = 1")
		sailing := front.client().Route("route-1").Sailing("morning")
		must(sailing.Open(deadline(t), seats))
		front.allSettled("route-1")
		front.runsOn()

		s.knowBetter(knowing(s)...)
		told, last := time.Now(), time.Duration(0)
		for ; time.Since(told) < patience; acknowledged++ {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err := sailing.Hold(ctx, client.Hold{Count: 1, Customer: "ada"})
			if cancel(); err != nil {
				break
			}
			last = time.Since(told)
		}
		t.Logf("%d more holds were acknowledged, in %v", acknowledged, last)
		for _, m := range machines[:s.Shards] {
			m.says("the shard's disk is behind")
		}
		front.waitsForDisks("route-1")
		return acknowledged
	}
	t.Run("but for the machines in front", func(t *testing.T) {
		if n := story(t, func(s largeSite) []int { return []int{s.FirstFront(), s.FirstFront() + 1, s.FirstFront() + 2} }); n > 0 {
			t.Errorf("%d more holds were acknowledged", n)
		}
	})
	// A census gives it only 100 ms, so on busy cores it may be heard late. The holds until then are part of N4.
	t.Run("but for a bystander", func(t *testing.T) {
		story(t, func(s largeSite) []int { return s.bystanders()[:1] })
	})
}

// Bug A32. Every machine is reverted to a snapshot of its disk, but for one with a launcher that no shard calls.
func TestABystanderKnowsThatALargeClustersDisksAreBehind(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stays up", "comes late"} {
		t.Run("it "+how, func(t *testing.T) {
			s, machines, front := startLarge(t, withBystanders, "routes = 1")
			i := s.bystanders()[0]
			knows, reverted := machines[i], slices.Delete(slices.Clone(machines), i, i+1)
			front.group("route-1")
			front.allSettled("route-1")
			copyTogether(reverted, func(i int) string { return reverted[i].Dir + ".snapshot" })
			front.seatIsFree("route-1")
			knows.runsOn()

			if killAll(reverted); how == "comes late" {
				knows.Kill()
			}
			for _, m := range reverted {
				mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
				check(t, m.BeginAgain())
			}
			if how == "comes late" {
				check(t, front.WaitReady(deadline(t)))
				front.runsOn()
				check(t, knows.BeginAgain())
			}
			for _, m := range machines[:s.Shards] {
				m.says("the shard's disk is behind")
			}
			front.waitsForDisks("route-1")
		})
	}
}

// writeCalls returns how often a process has written to a socket or a file.
func writeCalls(pid int) int {
	_, after, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/io", pid)))), "syscw: ")
	return must(strconv.Atoi(strings.Fields(after)[0]))
}

// Each call that an `up` makes or answers is a write, and so is each save. An ordinary machine has only a launcher.
func TestAnOrdinaryMachinesMessagesDoNotGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	perSecond := func(l spawn.Layout) float64 {
		s, machines, front := startLarge(t, l, "routes = 1")
		defer killAll(machines)
		front.runsOn()
		ordinary, began := machines[s.FirstLauncher():], time.Now()
		writes := make([]int, len(ordinary))
		for i, m := range ordinary {
			writes[i] = -writeCalls(m.PID())
		}
		front.runsOn()
		for i, m := range ordinary {
			writes[i] += writeCalls(m.PID())
		}
		slices.Sort(writes)
		return float64(writes[len(writes)/2]) / time.Since(began).Seconds()
	}
	few, many := perSecond(spawn.Layout{Machines: 20, Shards: 5, Fronts: 3}), perSecond(spawn.Layout{Machines: 60, Shards: 15, Fronts: 9})
	if t.Logf("%.1f writes a second among 20 machines, and %.1f among 60", few, many); many > 1.5*few || many > 15 {
		t.Error("an ordinary machine's messages grow with the cluster")
	}
}
