package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// Every old folder has a sailing of this name on route-1, with seats to spare.
const lastingSailing = "morning"

// A recorder makes calls, and keeps them with their answers.
type recorder struct {
	cluster
	exchanges []exchange
	bookings  []string // their paths
	retired   []string // the paths of sailings
	shown     []string // other paths that are read at the end
	feed      oldFeed

	streamCalls []streamExchange
	givenUp     []exchange // see givenUpFile
}

func (r *recorder) write(method, path, body string) (answer map[string]any) {
	key := fmt.Sprint("key-", len(r.exchanges))
	if len(r.exchanges)%2 == 0 {
		key = "a-key-that-is-stored-as-its-hash-" + key
	}
	e := r.send(exchange{Method: method, Path: path, Key: key, Body: json.RawMessage(body)})
	r.exchanges = append(r.exchanges, e)
	return e.Answer
}

func (r *recorder) read(path string) (answer map[string]any) {
	e := r.send(exchange{Method: "GET", Path: path})
	r.exchanges = append(r.exchanges, e)
	return e.Answer
}

// trade takes bookings on a sailing through every state, and meets every refusal.
func (r *recorder) trade(sailing, customer string) {
	hold := func(members string) string {
		booking := r.write("POST", sailing+"/bookings", fmt.Sprintf(`{"customer":%q,%s}`, customer, members))["booking"]
		if booking != nil {
			r.bookings = append(r.bookings, fmt.Sprint(sailing, "/bookings/", booking))
		}
		return fmt.Sprint(sailing, "/bookings/", booking)
	}
	sold, refunded, released := hold(`"count":2,"details":"a car and a caravan"`), hold(`"count":1`), hold(`"count":3`)
	r.write("POST", sold+"/extend", `{"ttl_ms":700000}`)
	r.write("POST", sold+"/sell", "")
	r.write("POST", refunded+"/sell", "")
	r.write("POST", refunded+"/refund", "")
	r.write("DELETE", sailing, "")
	r.write("POST", released+"/release", "")
	r.write("POST", released+"/sell", "")
	r.write("POST", sailing+"/bookings/b0/sell", "")
	r.write("PUT", sailing, `{"seats":1}`)
	hold(`"seats":[1]`)
	hold(`"seats":[4000]`)
	hold(`"count":1,"ttl_ms":100`) // left to expire
}

// sail opens a sailing, trades on it, and retires it.
func (r *recorder) sail(sailing string) {
	r.write("PUT", sailing, `{"seats":10}`)
	r.write("POST", sailing+"/bookings", `{"customer":"a coach party","count":11}`)
	booking := r.write("POST", sailing+"/bookings", `{"customer":"ada","seats":[3,1]}`)["booking"]
	r.write("POST", fmt.Sprint(sailing, "/bookings/", booking, "/sell"), "")
	r.write("DELETE", sailing, "")
	r.retired = append(r.retired, sailing)
}

// leaveHolds makes holds that are still live at the end, on a sailing that is not read.
func (r *recorder) leaveHolds(sailing string) {
	r.write("PUT", sailing, `{"seats":10}`)
	for range 2 {
		r.write("POST", sailing+"/bookings", fmt.Sprintf(`{"customer":%q,"count":2,"ttl_ms":86400000}`, undecidedCustomer))
	}
}

// readAll reads some paths, every booking and every retired sailing.
func (r *recorder) readAll(paths ...string) {
	time.Sleep(3 * time.Second) // until reads show every short hold as ended
	r.settleRetries()
	for _, path := range slices.Concat(paths, r.bookings, r.retired, r.shown) {
		if answer := r.read(path); answer["state"] == "held" || strings.Contains(fmt.Sprint(answer["map"]), "H") {
			r.t.Fatalf("%s shows a hold, and so will be answered otherwise one day", path)
		}
	}
	r.readStreams()
}

// tradeBriefly makes one of everything on two routes, on both sides of a restart.
func (r *recorder) tradeBriefly(restart func()) {
	morning, other := "route-1/sailings/"+lastingSailing, "route-2/sailings/noon"
	r.write("PUT", morning, `{"seats":300}`)
	r.trade(morning, "an early customer")
	r.tradeInShop("early-")
	restart()
	r.notePositions()
	r.tradeInShop("late-")
	r.breakAJourney()
	r.write("PUT", other, `{"seats":300}`)
	r.trade(other, "a customer elsewhere")
	r.sail("route-1/sailings/retired")
	r.leaveHolds("route-2/sailings/pending")
	r.writeStreams("late/")
	r.noteChanges()
	r.readAll(morning, other, "route-1/sailings", "route-1/log", "route-2/log")
}

func mustBeNew(t *testing.T, into string) {
	if err := os.Mkdir(into, 0o755); err != nil {
		t.Fatalf("an old folder is never replaced: %v", err)
	}
}

func recordOnPostgreSQL(t *testing.T, into string) {
	mustBeNew(t, into)
	db := pgtest.New(t)
	r := &recorder{cluster: startWith(t, spawn.Options{StateHome: t.TempDir(), Flags: append([]string{"--store", db.URL + "&pool_max_conns=4"}, keepHistory...)})}
	r.tradeBriefly(func() {
		r.Kill()
		check(t, r.Restart(deadline(t)))
	})
	succeeds(t, "Backed up", "backup", filepath.Join(into, "backup"), "--data", r.Dir)
	r.Kill()
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	check(t, os.WriteFile(filepath.Join(into, databaseFile), must(os.ReadFile(filepath.Join(db.Dir, "dump"))), 0o644))
	r.saveFolder(filepath.Join(into, "data"))
	r.saveAnswers(into)
}

// recordFolder makes a small data folder that has some of everything, and its answers.
func recordFolder(t *testing.T, into string) {
	mustBeNew(t, into)
	// A leader takes a snapshot when its history has waited for a quarter of the retention.
	// So each round makes one, some are merged, and early history is trimmed.
	const rounds, retention = 18, 8 * time.Second
	r := &recorder{cluster: startWith(t, spawn.Options{StateHome: t.TempDir(), Flags: []string{"--log-retention", retention.String()}})}
	morning, evening, other := "route-1/sailings/"+lastingSailing, "route-1/sailings/evening", "route-2/sailings/noon"
	r.write("PUT", morning, `{"seats":300}`)
	r.write("PUT", evening, `{"seats":20}`)
	r.trade(evening, "an early customer")
	r.writeStreams("early/")
	r.tradeInShop("early-")
	for round := range rounds {
		r.trade(morning, fmt.Sprint("customer ", round))
		if round%5 == 0 {
			r.sail(fmt.Sprint("route-1/sailings/retired-", round))
		}
		time.Sleep(retention/4 + time.Second)
	}

	// All that follows this restart stays in the routes' logs.
	r.Kill()
	r.compact("store-*")
	r.Flags = slices.Concat(r.Flags, keepHistory, []string{"--replicas", "3"})
	check(t, r.Restart(deadline(t)))
	server := awstest.StartS3(t)
	addToSeries := func() {
		succeeds(t, "", "backup", filepath.Join(into, "series"), "--data", r.Dir, "--incremental")
		succeeds(t, "", "backup", server.URL(seriesPrefix), "--data", r.Dir, "--incremental")
	}
	addToSeries()
	r.giveUpASale()
	addToSeries()
	r.Kill()
	r.compact("store-*")
	r.Flags = append(r.Flags, sleepy...)
	check(t, r.Restart(deadline(t)))
	r.writeStreams("late/")
	r.notePositions()
	r.tradeInShop("late-")
	r.write("PUT", other, `{"seats":3000}`)
	r.trade(other, "a customer elsewhere")
	r.trade(morning, "a late customer")
	r.sail("route-1/sailings/retired-late")
	r.write("POST", "route-1/sailings/unopened/bookings", `{"customer":"too early","count":1}`)
	r.leaveHolds("route-2/sailings/pending")
	r.noteChanges()
	r.readAll(morning, evening, other, "route-1/sailings", "route-2/log")
	r.read(fmt.Sprint("route-1/log?from=", r.read("route-1/log")["first"]))
	eventually(t, "every route is asleep", func() bool { // streams with a TTL keep their groups awake
		return !slices.ContainsFunc(get[admin.Routes](r.cluster, "/v1/routes").Routes, func(r admin.Route) bool { return !r.Asleep || r.Nodes[0].Role != admin.Asleep })
	})
	addToSeries()
	succeeds(t, "Backed up", "backup", filepath.Join(into, "backup"), "--data", r.Dir)
	saveObjects(t, server, seriesPrefix, into)
	first := r.group("route-1")
	r.Kill()
	r.compact("store-[^0]") // one keeps its log as the kill left it
	r.saveFolder(filepath.Join(into, "data"))
	r.saveAnswers(into)
	checkRecord(t, filepath.Join(r.Dir, "store-0"), first, rounds)
}

// giveUpASale leaves a route with a predecessor, whose disks have come back with a sale that the route lacks.
func (r *recorder) giveUpASale() {
	check(r.t, r.admin("PUT", "/v1/routes/"+lostRoute, nil, nil))
	sailing := lostRoute + "/sailings/noon"
	r.write("PUT", sailing, `{"seats":10}`)
	shards, real, standIns := shardsOf(r.settled(lostRoute)), r.t.TempDir(), r.t.TempDir()
	revive, before := r.keepDead(shards[0]), len(r.exchanges)
	booking := r.write("POST", sailing+"/bookings", `{"customer":"ada","seats":[1]}`)["booking"]
	r.write("POST", fmt.Sprint(sailing, "/bookings/", booking, "/sell"), "")
	r.givenUp, r.exchanges = slices.Clone(r.exchanges[before:]), r.exchanges[:before]

	r.exchangeDisks(real, standIns, r.killWorkers, shards[1:]...)
	revive()
	r.waitsForDisks(lostRoute)
	r.mustAcceptLoss("", lostRoute)
	r.write("PUT", lostRoute+"/sailings/after-the-loss", `{"seats":10}`)
	for _, id := range shards[1:] {
		r.awaitHealth()
		was := r.settled(lostRoute)
		r.exchangeDisks(standIns, real, func() {}, id)
		r.refilled(lostRoute, was, id)
	}
	r.awaitHealth()
}

// compact keeps the sample small: each of a shard's commits takes a page.
func (r *recorder) compact(shards string) {
	var stores []*diskstore.Store
	for _, dir := range must(filepath.Glob(filepath.Join(r.Dir, shards))) {
		r.vitals(filepath.Base(dir))
		stores = append(stores, must(diskstore.Open(dir)))
	}
	for _, st := range stores {
		eventually(r.t, "the shard is purged", func() bool { return st.Usage().OldestFreed.IsZero() })
		check(r.t, st.Close())
	}
}

// settleRetries replaces the answers that a retry no longer gets, which are those of
// retired sailings, and adds a key that is reused.
func (r *recorder) settleRetries() {
	for i, e := range r.exchanges {
		if slices.ContainsFunc(r.retired, func(sailing string) bool { return strings.HasPrefix(e.Path+"/", sailing+"/") }) {
			r.exchanges[i] = unplaced(r.send(e))
		}
	}
	reused := r.exchanges[0]
	reused.Body = json.RawMessage(`{"seats":1}`)
	r.exchanges = append(r.exchanges, unplaced(r.send(reused)))
}

// unplaced leaves out the index and time of an answer that is not remembered.
func unplaced(e exchange) exchange {
	delete(e.Answer, "index")
	delete(e.Answer, "at")
	return e
}

// saveFolder copies the data folder, without its credentials, and its landmark.
func (c cluster) saveFolder(data string) {
	copyMachine(c.t, c.Dir, landmarkOf(c.StateHome, c.Dir), data, data+landmarkSuffix, c.Dir, placeholder)
	for _, needless := range append(must(filepath.Glob(filepath.Join(data, "*", "RESERVE"))), filepath.Join(data, datadir.SecretFile)) {
		check(c.t, os.RemoveAll(needless))
	}
	card := must(os.ReadFile(filepath.Join(data, datadir.CardFile)))
	card = regexp.MustCompile(`("(?:token|secret_file)": )".*"`).ReplaceAll(card, []byte(`$1"removed"`))
	check(c.t, os.WriteFile(filepath.Join(data, datadir.CardFile), card, 0o644))
}

func (r *recorder) saveAnswers(into string) {
	writeLines(r.t, filepath.Join(into, answersFile), r.exchanges)
	writeLines(r.t, filepath.Join(into, streamsFile), r.streamCalls)
	r.saveFeed(into)
	if r.givenUp != nil {
		writeLines(r.t, filepath.Join(into, givenUpFile), r.givenUp)
	}
}

func writeLines[T any](t *testing.T, path string, exchanges []T) {
	var lines []byte
	for _, e := range exchanges {
		lines = append(append(lines, must(json.Marshal(e))...), '\n')
	}
	check(t, os.WriteFile(path, lines, 0o644))
}

// checkRecord demands that a group's record on a shard has a log after its snapshot,
// and fewer tables than snapshots were taken, which only a merge explains.
func checkRecord(t *testing.T, dir string, g group.Group, snapshots int) {
	shard := must(diskstore.Open(dir))
	defer shard.Close()
	for _, node := range g.Nodes() {
		partition := g.Partition(node)
		values := must(shard.Read(t.Context(), store.Query{Partition: partition, From: []byte("w")})).Items
		if len(values) == 0 {
			continue
		}
		record := must(wal.Assemble(partition, values))
		pieces := must(lsm.Keys(record.Root, func(key []byte) []byte {
			return must(shard.Read(t.Context(), store.Key(partition, key))).Items[0].Value
		}))
		tables := len(slices.DeleteFunc(pieces, func(key []byte) bool { return key[len(key)-1] != 0 }))
		if tables == 0 || tables >= snapshots || len(record.Entries) < 20 {
			t.Fatalf("the record has %d tables and %d entries: remove the folder, and see what has changed", tables, len(record.Entries))
		}
		return
	}
	t.Fatalf("the shard has no record of %s", g.Name)
}
