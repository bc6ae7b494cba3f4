package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

// -record-incidents pins what some programs store after restores and accepted losses. It is off because
// an old folder must never be recorded anew. See journal/formats.md.
var incidentsToRecord = flag.String("record-incidents", "", "record data folders with the programs in this `folder`")

func TestRecordIncidents(t *testing.T) {
	if *incidentsToRecord == "" {
		t.Skip("it only records")
	}
	bin = *incidentsToRecord
	for name, story := range map[string]func(*incident){
		"plain": func(r *incident) { r.readAll() },
		"restored": func(r *incident) {
			r.restore()
			r.goOn()
		},
		"restored-unstarted": func(r *incident) {
			r.readAll()
			r.restore()
		},
		"restored-postgres": func(r *incident) {
			r.restore()
			r.goOn()
		},
		"route-lost": func(r *incident) {
			r.loseRoute()
			r.mustAcceptLoss("It goes on from the log", "--all")
			r.tradeOnBoth()
			r.allSettled("route-1", "route-2", "$catalog")
			r.wipe(shardsOf(r.route("route-1"))[:2]...)
			r.waitsForDisks("route-1")
			time.Sleep(3 * time.Second) // for the memos
			r.mustAcceptLoss("The loss is accepted", "--all")
			r.goOn()
		},
		"route-lost-before-leap": func(r *incident) {
			r.readAll()
			r.loseRoute()
			r.settled("$catalog")
			r.signal(r.process("launcher-0"), syscall.SIGSTOP)
			r.mustAcceptLoss("It goes on from the log", "--all")
		},
		"catalog-lost": func(r *incident) {
			r.lost = r.exchanges
			r.exchanges = slices.DeleteFunc(slices.Clone(r.exchanges), func(e exchange) bool { return strings.HasPrefix(e.Path, "route-2/") })
			r.lost = slices.DeleteFunc(r.lost, func(e exchange) bool { return !strings.HasPrefix(e.Path, "route-2/") })
			shards := shardsOf(r.route("route-2"))
			r.Kill()
			r.unmount(shards...)
			check(r.t, r.BeginAgain())
			r.waitsForDisks("$catalog")
			r.mustAcceptLoss("Everything is lost", "--all")
			r.write("PUT", "route-2/sailings/"+lastingSailing, `{"seats":300}`)
			r.goOn()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			into := filepath.Join(oldFolders, "v2-"+name)
			check(t, os.Mkdir(into, 0o755))
			r := beginIncident(t, strings.HasSuffix(name, "postgres"))
			story(r)
			r.finish(into)
		})
	}
}

// An incident is a recorder whose cluster goes through a restore or a loss.
type incident struct {
	recorder
	db   *pgtest.Server
	lost []exchange
}

// beginIncident makes two routes with snapshots, a log after those and live holds, and deletes a third.
func beginIncident(t *testing.T, postgres bool) *incident {
	r := new(incident)
	flags := []string{"--routes", "3", "--replicas", "3", "--log-retention", "16s", "--store-latency", "0,0"}
	if postgres {
		r.db = pgtest.New(t)
		flags = append(flags, "--store", r.db.URL+"&pool_max_conns=4")
	}
	r.cluster = start(t, flags...)
	for n := 1; n <= 3; n++ {
		r.write("PUT", fmt.Sprint("route-", n, "/sailings/", lastingSailing), `{"seats":300}`)
	}
	check(t, r.admin("DELETE", "/v1/routes/route-3", nil, nil))
	r.isNoRoute("route-3")
	r.exchanges[2] = r.send(r.exchanges[2])
	r.tradeOnBoth()
	eventually(t, "every record has a snapshot", func() bool {
		return !slices.Contains(append(r.snapshotsOf("route-1"), r.snapshotsOf("route-2")...), 0)
	})
	r.Kill()
	r.Flags = slices.Concat(r.Flags, keepHistory, []string{"--routes", "2"})
	check(t, r.Restart(deadline(t)))
	r.tradeOnBoth()
	r.allSettled("route-1", "route-2", "$catalog")
	return r
}

func (r *incident) tradeOnBoth() {
	for _, route := range []string{"route-1", "route-2"} {
		r.trade(route+"/sailings/"+lastingSailing, fmt.Sprint("customer ", len(r.exchanges)))
		night := fmt.Sprint(route, "/sailings/night-", len(r.exchanges))
		r.write("PUT", night, `{"seats":10}`)
		r.write("POST", night+"/bookings", fmt.Sprintf(`{"customer":%q,"count":2,"ttl_ms":86400000}`, undecidedCustomer))
	}
}

func (r *incident) goOn() {
	if r.State() != "running" {
		check(r.t, r.Restart(deadline(r.t)))
	}
	r.tradeOnBoth()
	r.readAll()
}

func (r *incident) readAll() {
	time.Sleep(3 * time.Second) // until reads show every short hold as ended
	for _, route := range []string{"route-1", "route-2"} {
		r.read(route + "/sailings/" + lastingSailing)
		r.read(route + "/sailings/lost")
		if first := r.read(route + "/log")["first"]; first != nil {
			r.read(fmt.Sprintf("%s/log?from=%.0f", route, first))
		}
	}
	for _, path := range r.bookings {
		r.read(path)
	}
}

// writeInVain makes writes that are about to be lost.
func (r *incident) writeInVain(routes ...string) {
	doomed := recorder{cluster: r.cluster}
	for _, route := range routes {
		doomed.write("PUT", route+"/sailings/lost", `{"seats":20}`)
		doomed.trade(route+"/sailings/lost", "an unlucky customer")
	}
	r.lost = append(r.lost, doomed.exchanges...)
}

func (r *incident) restore() {
	backup := filepath.Join(r.t.TempDir(), "backup")
	succeeds(r.t, "", "backup", "--data", r.Dir, backup)
	if r.db != nil {
		r.db.Run("pg_dump", "--format=custom", "--file=dump", r.db.URL)
		r.db.Exec("CREATE DATABASE restored")
		r.db.Run("pg_restore", "--dbname="+r.db.URLOf("restored"), "dump")
		r.Flags[slices.Index(r.Flags, "--store")+1] = r.db.URLOf("restored") + "&pool_max_conns=4"
	}
	r.writeInVain("route-1", "route-2")
	r.Kill()
	check(r.t, os.Rename(r.Dir, r.Dir+".old"))
	succeeds(r.t, "", "restore", backup, "--data", r.Dir)
}

// loseRoute leaves route-1 with one record, which lacks its last writes.
func (r *incident) loseRoute() {
	shards := shardsOf(r.route("route-1"))
	revive := r.keepDead(shards[2])
	r.writeInVain("route-1")
	r.wipeAndForget(shards[:2]...)
	revive()
	r.waitsForDisks("route-1")
}

func (r *incident) finish(into string) {
	if r.State() == "running" {
		succeeds(r.t, "", "backup", "--data", r.Dir, filepath.Join(into, "backup"))
		r.Kill()
	}
	if r.db != nil {
		r.db.Run("pg_dump", "--format=custom", "--file=dump", r.db.URLOf("restored"))
		check(r.t, os.WriteFile(filepath.Join(into, databaseFile), must(os.ReadFile(filepath.Join(r.db.Dir, "dump"))), 0o644))
	} else {
		r.compact("store-*")
	}
	r.save(into)
	if r.lost != nil {
		writeExchanges(r.t, filepath.Join(into, lostFile), r.lost)
	}
}

func TestRecordIncidentOnFiveMachines(t *testing.T) {
	if *incidentsToRecord == "" {
		t.Skip("it only records")
	}
	bin = *incidentsToRecord
	into := filepath.Join(oldFolders, "v2-restored-machines")
	check(t, os.Mkdir(into, 0o755))
	r := &incident{db: pgtest.New(t)}
	s := oldSite(t, r.db.URL+"&pool_max_conns=4", 2)
	machines := s.foundAll()
	r.cluster = machines[0]
	check(t, r.WaitReady(deadline(t)))
	for _, route := range []string{"route-1", "route-2"} {
		r.write("PUT", route+"/sailings/"+lastingSailing, `{"seats":300}`)
	}
	r.tradeOnBoth()
	backup := filepath.Join(t.TempDir(), "backup")
	succeeds(t, "", "backup", "--data", r.Dir, backup)
	r.db.Run("pg_dump", "--format=custom", "--file=dump", r.db.URL)
	r.writeInVain("route-1", "route-2")
	killAll(machines)

	r.db.Exec("CREATE DATABASE restored")
	r.db.Run("pg_restore", "--dbname="+r.db.URLOf("restored"), "dump")
	s = oldSite(t, r.db.URLOf("restored")+"&pool_max_conns=4", 2)
	for i := range machines {
		succeeds(t, "", "restore", backup, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	machines = s.beginAll()
	r.cluster = machines[0]
	check(t, r.WaitReady(deadline(t)))
	r.goOn()
	killAll(machines)
	r.db.Run("pg_dump", "--format=custom", "--file=dump", r.db.URLOf("restored"))
	check(t, os.WriteFile(filepath.Join(into, databaseFile), must(os.ReadFile(filepath.Join(r.db.Dir, "dump"))), 0o644))
	check(t, os.Mkdir(filepath.Join(into, "machines"), 0o755))
	for i, m := range machines {
		r.cluster = m
		r.save(into)
		check(t, os.Rename(filepath.Join(into, "data"), filepath.Join(into, "machines", fmt.Sprint(i+1))))
	}
	writeExchanges(t, filepath.Join(into, lostFile), r.lost)
}
