package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Each of the old folders holds a data folder, and what its cluster answered. Most have its backup too.
const (
	oldFolders   = "testdata/folders"
	answersFile  = "answers.jsonl"
	lostFile     = "lost.jsonl"     // the answers that a restore or an accepted loss has undone, if any
	givenUpFile  = "given-up.jsonl" // the answers that only the predecessor of lostRoute has, if it has one
	databaseFile = "postgres.dump"  // for a cluster on PostgreSQL
)

// undecidedCustomer has the holds that were live when a folder was recorded.
const undecidedCustomer = "an undecided customer"

const lostRoute = "lost"

// sleepy is the flag under which a folder's last calls are recorded.
var sleepy = []string{"--idle-after", "2s"}

// keepHistory is the flag that keeps an old folder's log from being trimmed.
var keepHistory = []string{"--log-retention", "2000000h"}

// -record-folder pins what this version stores; there is no gain to measure. It is off because an old folder
// must never be recorded anew. Use it, by `make data-folder`, for a new format. See journal/decisions/formats.md.
var folderToRecord = flag.String("record-folder", "", "first record a new data folder of this `name`")

// An exchange is one call of the booking API.
type exchange struct {
	Method string          `json:"method"`
	Path   string          `json:"path"`
	Key    string          `json:"key,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
	Status int             `json:"status"`
	Answer map[string]any  `json:"answer"`
}

// send returns the exchange with its answer, once that is decided.
func (c cluster) send(e exchange) exchange {
	c.t.Helper()
	var answer string
	eventually(c.t, e.Path+" is decided", func() bool {
		e.Status, answer = c.request(e.Method, c.URL()+"/v1/routes/"+e.Path, string(e.Body), "Idempotency-Key", e.Key)
		return e.Status < 500 && e.Status != 429
	})
	e.Answer = nil
	check(c.t, json.Unmarshal([]byte(answer), &e.Answer))
	delete(e.Answer, "title") // these are for people, and may be reworded
	delete(e.Answer, "detail")
	return e
}

// extends reports whether a JSON value is an old one, but for members that it adds.
func extends(now, old any) bool {
	switch old := old.(type) {
	case map[string]any:
		members, ok := now.(map[string]any)
		for name := range old {
			ok = ok && extends(members[name], old[name])
		}
		return ok
	case []any:
		elements, ok := now.([]any)
		ok = ok && len(elements) == len(old)
		for i := range old {
			ok = ok && extends(elements[i], old[i])
		}
		return ok
	}
	return reflect.DeepEqual(now, old)
}

// wantAgain repeats an exchange. A write must get its first answer. A read reflects
// later entries by now, and so may have a later index and time.
func (c cluster) wantAgain(old exchange) {
	c.t.Helper()
	now := c.send(old)
	if old.Method == "GET" {
		for _, name := range []string{"index", "at", "next"} {
			then, had := old.Answer[name].(float64)
			if later, _ := now.Answer[name].(float64); had && later >= then {
				now.Answer[name] = then
			}
		}
	}
	if now.Status != old.Status || !extends(now.Answer, old.Answer) {
		c.t.Errorf("%s %s %s was answered\n%d %.500s\nand is now answered\n%d %.500s",
			old.Method, old.Path, old.Key, old.Status, fmt.Sprint(old.Answer), now.Status, fmt.Sprint(now.Answer))
	}
}

func (c cluster) wantAllAgain(exchanges []exchange) {
	var callers sync.WaitGroup
	for some := range slices.Chunk(exchanges, 20) {
		callers.Go(func() {
			for _, e := range some {
				c.wantAgain(e)
			}
		})
	}
	callers.Wait()
}

func readLines[T any](t *testing.T, path string) (exchanges []T) {
	for line := range bytes.Lines(must(os.ReadFile(path))) {
		var e T
		check(t, json.Unmarshal(line, &e))
		exchanges = append(exchanges, e)
	}
	return exchanges
}

// An oldFolder is the path of one of the old folders.
type oldFolder string

func (f oldFolder) path(name string) string { return filepath.Join(string(f), name) }

func (f oldFolder) has(name string) bool {
	_, err := os.Stat(f.path(name))
	return err == nil
}

// eachOldFolder runs a test for each old folder that has a file or a folder of some name.
func eachOldFolder(t *testing.T, with string, test func(*testing.T, oldFolder)) {
	paths := must(filepath.Glob(filepath.Join(oldFolders, "*", with)))
	if len(paths) == 0 {
		t.Fatalf("no old folder has %q", with)
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			t.Parallel()
			test(t, oldFolder(filepath.Dir(path)))
		})
	}
}

// emptyStores makes a store like the folder's, unless that is disks, and returns the flags that name it.
func (f oldFolder) emptyStores(t *testing.T) []string {
	switch {
	case f.has(shardsPrefix):
		return []string{"--store", awstest.StartS3(t).URL("restored")}
	case f.has(databaseFile):
		return []string{"--store", pgtest.New(t).URL + "&pool_max_conns=4"}
	}
	return nil
}

// stores loads the folder's database or bucket, if it has one, and returns the flags that name it.
func (f oldFolder) stores(t *testing.T) []string {
	if f.has(shardsPrefix) {
		return []string{"--store", f.upload(t, shardsPrefix)}
	}
	if !f.has(databaseFile) {
		return nil
	}
	db := pgtest.New(t)
	check(t, os.WriteFile(filepath.Join(db.Dir, databaseFile), must(os.ReadFile(f.path(databaseFile))), 0o644))
	db.Run("pg_restore", "--no-owner", "--dbname="+db.URL, databaseFile)
	return []string{"--store", db.URL + "&pool_max_conns=4"}
}

// asItWas asks for no route, so the old catalog must list them.
var asItWas = append([]string{"--routes", "0", "--shards", "5", "--random-kills", "0", "--store-latency", "0,0"}, keepHistory...)

// begin starts a cluster on a copy of the data folder.
func (f oldFolder) begin(t *testing.T, flags ...string) cluster {
	dir, state := filepath.Join(t.TempDir(), "data"), t.TempDir()
	f.install(t, "data", dir, state)
	if !f.has("data" + landmarkSuffix) {
		state = ""
	}
	return beginIn(t, dir, spawn.Options{StateHome: state, Flags: slices.Concat(f.stores(t), asItWas, flags)})
}

// No recorded answer depends on today's date: no read shows a hold that had not ended.
func TestOldDataFoldersGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	if *folderToRecord != "" {
		recordOnPostgreSQL(t, filepath.Join(oldFolders, *folderToRecord+"-postgres"))
		recordOnABucket(t, filepath.Join(oldFolders, *folderToRecord+"-bucket"))
		recordFolder(t, filepath.Join(oldFolders, *folderToRecord))
	}
	eachOldFolder(t, "data", func(t *testing.T, old oldFolder) {
		c := old.begin(t)
		c.goesOnFrom(old)
		c.wantFeedAgain(old)
	})
}

func TestOldBackupsGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	restoreEach(t, "backup")
}

func TestOldBackupsInASeriesGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	restoreEach(t, "series")
}

func restoreEach(t *testing.T, saved string) {
	eachOldFolder(t, saved, func(t *testing.T, old oldFolder) { old.restore(t, old.path(saved)) })
}

// restore checks that a backup, at a path or a URL, has all of the old folder.
func (f oldFolder) restore(t *testing.T, from string) {
	chosen, release, err := backup.Choose(t.Context(), from)
	check(t, err)
	manifest := must(backup.ReadManifest(t.Context(), chosen))
	release()
	dir := filepath.Join(t.TempDir(), "data")
	restore := []string{"restore", from, "--data", dir}
	if manifest.Began.After(time.Now()) { // it was recorded by a clock that is ahead of this one
		restore = append(restore, "--misdated")
	}
	var stores []string
	if manifest.Shards[0].Dump == nil {
		stores = f.stores(t)
	} else if stores = f.emptyStores(t); stores != nil {
		restore = append(restore, stores...)
	}
	succeeds(t, "", restore...)
	if manifest.TakesAnyCopies() && must(datadir.ReadCard(dir)).NoCopies {
		t.Error("copies of several stores would be refused, and its release made no others")
	}
	beginIn(t, dir, spawn.Options{Flags: append(stores, asItWas...)}).goesOnFrom(f)
}

func TestOldSleepersWakeAndOldPredecessorsCanBeRevertedTo(t *testing.T) {
	t.Parallel()
	eachOldFolder(t, givenUpFile, func(t *testing.T, old oldFolder) {
		c := old.begin(t, sleepy...)
		c.goesOnFrom(old)
		var earlier []admin.Predecessor
		eventually(t, "the predecessor's log is found", func() bool {
			earlier = c.predecessors(lostRoute)
			return len(earlier) == 1 && earlier[0].Returned
		})
		succeeds(t, "goes on from that log", c.onPredecessor("revert", lostRoute, earlier[0].ID, "--yes")...)
		c.wantAllAgain(readLines[exchange](t, old.path(givenUpFile)))
	})
}

// goesOnFrom checks that a cluster which is starting has all of an old folder, and can add to it.
func (c cluster) goesOnFrom(old oldFolder) {
	t, exchanges := c.t, readLines[exchange](c.t, old.path(answersFile))
	check(t, c.WaitReady(deadline(t)))
	c.wantAllAgain(exchanges)
	c.wantLiveHolds(exchanges)
	if old.has(streamsFile) {
		c.wantStreamsAgain(old)
	}

	given := exchanges
	if old.has(lostFile) {
		given = append(readLines[exchange](t, old.path(lostFile)), exchanges...)
	}
	for route, highest := range highestIndexes(given) {
		if next := must(c.client().Route(route).Sailing("new").Open(deadline(t), 20)).Index; next <= highest {
			t.Errorf("%s goes on from index %d, and had come to %d", route, next, highest)
		}
	}

	// The route goes on from where it was, and this version's records beside the old
	// ones change none of the old answers.
	sailing := c.client().Route("route-1").Sailing(lastingSailing)
	before := must(sailing.Seats(deadline(t)))
	b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "newcomer"}))
	if b.Index <= before.Index || before.Map[b.Seats[0]-1] != '.' {
		t.Errorf("a new hold got %+v, after index %d and the map %s", b, before.Index, before.Map)
	}
	c.wantListedAndAmended(sailing)
	c.Kill()
	check(t, c.Restart(deadline(t)))
	c.wantAllAgain(slices.DeleteFunc(exchanges, func(e exchange) bool { return e.Method == "GET" }))
}

// wantLiveHolds checks that the holds which were live are still there, and do not end early.
func (c cluster) wantLiveHolds(exchanges []exchange) {
	for _, e := range exchanges {
		if e.Answer["customer"] != undecidedCustomer {
			continue
		}
		now := c.send(exchange{Method: "GET", Path: fmt.Sprint(e.Path, "/", e.Answer["booking"])}).Answer
		due := time.Now().UnixMilli() >= int64(e.Answer["expires_at"].(float64))
		if now["state"] != "held" && (now["state"] != "expired" || !due) || !extends(now["seats"], e.Answer["seats"]) {
			c.t.Errorf("%s: the hold %v is now %v", e.Path, e.Answer, now)
		}
	}
}

// highestIndexes returns the highest index that each route has answered with.
func highestIndexes(exchanges []exchange) map[string]uint64 {
	highest := map[string]uint64{}
	for _, e := range exchanges {
		if index, ok := e.Answer["index"].(float64); ok {
			route, _, _ := strings.Cut(e.Path, "/")
			highest[route] = max(highest[route], uint64(index))
		}
	}
	return highest
}
