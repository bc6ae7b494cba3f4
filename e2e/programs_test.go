package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A deployment is a cluster whose worker program is replaced as the runbook says.
type deployment struct {
	cluster
	worker string
}

func deploy(t *testing.T, first string, flags ...string) deployment {
	d := deployment{cluster{t: t}, filepath.Join(t.TempDir(), "worker")}
	d.install(first)
	d.cluster = start(t, append(flags, "--worker", d.worker)...)
	return d
}

func (d deployment) install(name string) {
	rehearsal{d.t, bin, []string{"NEW=" + name, "WORKER=" + d.worker}}.run("Upgrading a worker program", 0)
}

// roll installs a program, and waits until every worker runs it. They are replaced as
// their lives end or, if the test cannot wait for that, killed.
func (d deployment) roll(name string, kill bool) {
	d.t.Helper()
	d.install(name)
	installed := must(os.Stat(d.worker))
	eventually(d.t, "every worker runs "+name, func() bool {
		done := true
		for _, p := range d.processes(admin.KindWorker) {
			running, err := os.Stat(fmt.Sprintf("/proc/%d/exe", p.PID))
			if err != nil || os.SameFile(running, installed) {
				continue
			}
			done = false
			if kill {
				syscall.Kill(p.PID, syscall.SIGKILL)
			}
		}
		return done
	})
}

func (c cluster) library() *mayfly.Client {
	api, err := mayfly.Dial(c.Dir)
	check(c.t, err)
	c.t.Cleanup(func() { api.Close() })
	return api
}

func (c cluster) mayfly(args ...string) (string, error) {
	return command(c.t, nil, append(args, "--admin", c.Admin)...)
}

// stops waits until a route serves nothing for a reason, and checks that health, status
// and the log all say so. It returns the status.
func (c cluster) stops(route, reason string) (status string) {
	c.t.Helper()
	eventually(c.t, route+" has stopped because "+reason, func() bool {
		status, _ = c.mayfly("status", route)
		code, health := c.request("GET", c.AdminURL()+"/healthz", "")
		return strings.Contains(status, "is not serving") && strings.Contains(status, reason) &&
			code == http.StatusServiceUnavailable && strings.Contains(health, reason)
	})
	if !strings.Contains(c.Output(), reason) {
		c.t.Errorf("the log does not say %q", reason)
	}
	return status
}

// depositors pay into the bank without pause, and keep every answer.
type depositors struct {
	t       *testing.T
	api     *mayfly.Client
	answers sync.Map // of mayfly.Result, by deposit
	count   atomic.Int64
	stop    func()
}

type deposit struct{ route, id string }

func (d deposit) send(ctx context.Context, api *mayfly.Client) (mayfly.Result, error) {
	return api.Write(ctx, d.route, "account", d.id, nil)
}

func startDepositors(c cluster, routes []string) *depositors {
	d := &depositors{t: c.t, api: c.library()}
	var all sync.WaitGroup
	var stopped atomic.Bool
	for i := range 8 {
		all.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				next := deposit{routes[i%len(routes)], fmt.Sprint(i, "-", n)}
				r, err := next.send(c.t.Context(), d.api)
				if err != nil {
					return // the test is over, or the history will show the gap
				}
				d.answers.Store(next, r)
				d.count.Add(1)
			}
		})
	}
	d.stop = func() { stopped.Store(true); all.Wait() }
	return d
}

func (d *depositors) progress() {
	d.t.Helper()
	before := d.count.Load()
	eventually(d.t, "deposits are answered", func() bool { return d.count.Load() > before+50 })
}

// audit checks that a route's balance rose by ten up to some index and by nine after it,
// that the history holds just the answers given, and that retries get them again.
func (d *depositors) audit(route string) (firstFee uint64) {
	balance, found := 0, 0
	for decision, err := range d.api.History(deadline(d.t), route, 1) {
		check(d.t, err)
		next := must(strconv.Atoi(string(decision.Answer)))
		if next == balance+9 && firstFee == 0 {
			firstFee = decision.Index
		}
		if rise := next - balance; rise != 10 && firstFee == 0 || rise != 9 && firstFee != 0 {
			d.t.Fatalf("%s: the balance went from %d to %d at index %d", route, balance, next, decision.Index)
		}
		balance = next
		found++
		results := []mayfly.Result{{}}
		if given, ok := d.answers.LoadAndDelete(deposit{route, decision.ID}); ok {
			results[0] = given.(mayfly.Result)
		}
		if found%50 == 0 {
			results = append(results, must(deposit{route, decision.ID}.send(deadline(d.t), d.api)))
		}
		for _, r := range results {
			if r.Index != decision.Index || string(r.Answer) != string(decision.Answer) {
				d.t.Errorf("%s: %s was answered %+v, and the history has %+v", route, decision.ID, r, decision.Result)
			}
		}
	}
	return firstFee
}

func TestUpgradeAndRollbackUnderLoad(t *testing.T) {
	t.Parallel()
	d := deploy(t, "bank1", "--gateways", "0", "--lifetime", "6s")
	routes := []string{"route-1", "route-2"}
	load := startDepositors(d.cluster, routes)
	load.progress()
	if out, err := d.mayfly("upgrade", "bank", "2"); err == nil || !strings.Contains(out, "not every worker") {
		t.Fatalf("an upgrade that no worker has: %v\n%s", err, out)
	}

	// The new program is tried and taken back. A route made meanwhile does not hinder that.
	d.roll("bank2", false)
	load.progress()
	check(t, load.api.Create(deadline(t), "meanwhile"))
	must(deposit{"meanwhile", "1"}.send(deadline(t), load.api))
	d.roll("bank1", false)
	load.progress()
	must(deposit{"meanwhile", "2"}.send(deadline(t), load.api))

	d.roll("bank2", true)
	before := must(load.api.Read(deadline(t), "route-1", "account", nil)).Index
	eventually(t, "every worker has said that it has version 2", func() bool {
		return get[admin.StateMachines](d.cluster, "/v1/state-machines").StateMachines[0].Possible == 2
	})
	rehearsal{t, bin, []string{"ADMIN=" + d.Admin, "MACHINE=bank", "VERSION=2"}}.run("Upgrading a worker program", 1)
	after := must(deposit{"route-1", "after"}.send(deadline(t), load.api))
	load.answers.Store(deposit{"route-1", "after"}, after)
	load.progress()
	if out, err := d.mayfly("upgrade", "bank", "1"); err == nil || !strings.Contains(out, "never lowered") {
		t.Errorf("a downgrade: %v\n%s", err, out)
	}

	// Now the old program leads nothing, and going forward again mends that.
	d.roll("bank1", true)
	d.stops("route-1", "version 2 of the state machine")
	d.roll("bank2", true)
	load.progress()
	load.stop()

	if firstFee := load.audit("route-1"); firstFee <= before || firstFee > after.Index {
		t.Errorf("version 2 began at index %d, and the upgrade ran from %d to %d", firstFee, before, after.Index)
	}
	load.audit("route-2")
	load.answers.Range(func(lost, _ any) bool {
		t.Errorf("%v was answered, and is not in the history", lost)
		return true
	})
	check(t, load.api.Create(deadline(t), "later"))
	if r := must(deposit{"later", "1"}.send(deadline(t), load.api)); string(r.Answer) != "9" {
		t.Errorf("a new route pays in %s", r.Answer)
	}
}

func TestAnotherProgramNeverChangesAnAnswer(t *testing.T) {
	t.Parallel()
	d := deploy(t, "mayfly-worker", "--routes", "1")
	write := func(method, path, key, body string) string {
		status, answer := d.request(method, d.URL()+"/v1/routes/route-1/sailings/noon"+path, body, "Idempotency-Key", key)
		return fmt.Sprint(status, answer)
	}
	write("PUT", "", "open", `{"seats":8}`)
	held := write("POST", "/bookings", "hold", `{"seats":[1],"customer":"ada"}`)
	booking := "/bookings/" + regexp.MustCompile(`"booking":"([^"]+)"`).FindStringSubmatch(held)[1]
	extended := write("POST", booking+"/extend", "extend", "")

	d.roll("noextend", true)
	d.stops("route-1", "other results than were given")
	d.roll("careless", true) // it carries the ledger too
	eventually(t, "the route serves", func() bool { return d.route("route-1").Serving })
	d.roll("locks", true)
	d.stops("route-1", "is needed, and this worker program has only")
	eventually(t, "the only remedy is to install a program", func() bool {
		status, _ := d.mayfly("status")
		return strings.Contains(status, "remedy: install a worker program") && !strings.Contains(status, "accept-loss")
	})
	d.roll("mayfly-worker", true)
	d.settled("route-1")
	if again := write("POST", booking+"/extend", "extend", ""); again != extended || !strings.HasPrefix(again, "200") {
		t.Errorf("%s became %s", extended, again)
	}
}

func TestAMachineThatIsNotDeterministicStopsItsGroup(t *testing.T) {
	t.Parallel()
	c := start(t, "--worker", program("careless"), "--gateways", "0", "--nodes-per-worker", "2")
	api := c.library()
	guess := func(ctx context.Context) (mayfly.Result, error) {
		return api.Write(ctx, "route-1", "s", "the-id", []byte("guess"))
	}
	must(guess(deadline(t)))
	r := c.settled("route-1")
	c.signal(c.process(r.Nodes[r.Leader-1].Worker), syscall.SIGKILL)

	status := c.stops("route-1", "the-id")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if again, err := guess(brief); err == nil {
		t.Fatalf("the stopped group answered %s", again.Answer)
	}
	must(api.Write(deadline(t), "route-2", "s", "neighbour", nil))

	position := regexp.MustCompile(`ends at position (\d+)`).FindStringSubmatch(status)[1]
	rehearsal{t, bin, []string{"ADMIN=" + c.Admin, "ROUTE=route-1", "POSITION=" + position}}.run("A route refuses its worker program", 0)
	must(guess(deadline(t)))

	// The operator's word does not reach to the next mistake.
	must(api.Write(deadline(t), "route-1", "s", "another-id", []byte("guess")))
	r = c.settled("route-1")
	c.signal(c.process(r.Nodes[r.Leader-1].Worker), syscall.SIGKILL)
	c.stops("route-1", "other results than were given")
}

func TestOneBadCallHarmsNoOther(t *testing.T) {
	t.Parallel()
	// This cluster is expected to print the word "panic", which start would hold against it.
	own, err := spawn.Start(deadline(t), spawn.Options{Program: program("mayfly"), Dir: filepath.Join(t.TempDir(), "data"), Flags: []string{
		"--routes", "2", "--shards", "5", "--random-kills", "0", "--nodes-per-worker", "3", "--worker", program("careless"),
	}})
	check(t, err)
	defer own.Stop()
	c := cluster{own, t}
	api := c.library()

	first, err := api.Write(deadline(t), "route-1", "s", "long", []byte("answer 530000"))
	again, errAgain := api.Write(deadline(t), "route-1", "s", "long", []byte("answer 530000"))
	if !errors.Is(err, mayfly.ErrOverLimit) || !errors.Is(errAgain, mayfly.ErrOverLimit) || first.Index == 0 || again.Index != first.Index {
		t.Errorf("a long answer: %+v, %v; and again: %+v, %v", first, err, again, errAgain)
	}
	for decision := range api.History(deadline(t), "route-1", 1) {
		if !errors.Is(decision.Refusal, mayfly.ErrOverLimit) {
			t.Errorf("the history has %+v", decision)
		}
	}
	began := time.Now()
	if _, err := api.Read(deadline(t), "route-1", "s", []byte("panic")); !errors.Is(err, mayfly.ErrPanicked) {
		t.Errorf("a query that panics: %v", err)
	}
	if _, err := api.Write(deadline(t), "route-1", "s", "poison", []byte("panic")); !errors.Is(err, mayfly.ErrPanicked) {
		t.Errorf("a command that panics: %v", err)
	}
	// The client repeats a call that is late, and the machine then panics again.
	repeats := int(time.Since(began) / health.Retry)
	eventually(t, "health and status name the command", func() bool {
		status, _ := c.mayfly("status")
		code, verdict := c.request("GET", c.AdminURL()+"/healthz", "")
		return strings.Contains(status, "route-1 is serving, but") && strings.Contains(status, "poison") &&
			code == http.StatusServiceUnavailable && strings.Contains(verdict, "poison")
	})
	must(api.Write(deadline(t), "route-1", "s", "next", nil))

	// The same workers carry the ledger, and the gateway serves only its groups.
	check(t, c.admin("PUT", "/v1/routes/ferries?machine=ferrybook", nil, nil))
	for route, want := range map[string]int{"ferries": http.StatusCreated, "route-1": http.StatusNotFound} {
		if status, body := c.request("PUT", c.URL()+"/v1/routes/"+route+"/sailings/noon", `{"seats":8}`, "Idempotency-Key", "k"); status != want {
			t.Errorf("%s: %d %s", route, status, body)
		}
	}
	panics := strings.Count(c.Output(), "careless is about to panic")
	if panics < 2 || panics > 2+repeats {
		t.Errorf("the machine panicked %d times, and there was time for %d repeats", panics, repeats)
	}
	eventually(t, "every panic is counted", func() bool { return c.totals().Counters[admin.MachinePanics] >= uint64(panics) })
	if counters := c.totals().Counters; counters[admin.WorkersCrashed] > 0 || counters[admin.MachinePanics] != uint64(panics) {
		t.Errorf("the machine panicked %d times: %v\n%s", panics, counters, c.Output())
	}
}
