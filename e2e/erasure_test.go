package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func (c cluster) foundInNewBackup(texts ...string) []string {
	dir := filepath.Join(c.t.TempDir(), "backup")
	succeeds(c.t, "Backed up", "backup", "--data", c.Dir, dir)
	return foundIn(c.t, dir, texts...)
}

// The workers' lives are shorter than the usual grace for garbage.
func TestACustomersDetailsAreErasedAfterARetirement(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--log-retention", "5s", "--lifetime", "10s")
	route := c.client().Route("route-1")
	sailed, next := route.Sailing("sailed"), route.Sailing("next")
	early, late, refused, kept := rand.Text(), rand.Text(), rand.Text(), rand.Text()
	keptDetails := kept + strings.Repeat(".", 900)
	must(sailed.Open(deadline(t), 9))
	must(next.Open(deadline(t), 99))

	// The first hold outlives the log, and so moves to a table. Most of that is another sailing's.
	var last client.Booking // not a read's index, which may be that of an entry that the log never lists
	for i := range 20 {
		last = must(next.Hold(deadline(t), client.Hold{Count: 1, Customer: "grace", Details: keptDetails}))
		if i == 10 {
			must(sailed.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", Details: early, TTL: 100 * time.Millisecond}))
		}
	}
	eventually(t, "the log is empty", func() bool {
		status, _ := c.request("GET", c.URL()+"/v1/routes/route-1/log?from="+fmt.Sprint(last.Index), "")
		return status == http.StatusGone
	})
	if len(c.foundInNewBackup(early)) == 0 || len(foundIn(t, c.Dir, early)) == 0 {
		t.Fatal("the search misses details that are still kept")
	}

	b := must(sailed.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", Details: late}))
	must(sailed.Sell(deadline(t), b.Name))
	must(sailed.Retire(deadline(t)))
	eventually(t, "the details leave new backups", func() bool { return len(c.foundInNewBackup(early, late)) == 0 })

	// A call that comes too late is in Raft's log, though not in the history.
	if _, err := sailed.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", Details: refused}); err == nil {
		t.Fatal("a retired sailing takes a hold")
	}
	eventually(t, "a refused call's details leave new backups", func() bool { return len(c.foundInNewBackup(refused)) == 0 })
	eventually(t, "the details leave the shards' files", func() bool { return len(foundIn(t, c.Dir, early, late, refused)) == 0 })
	if len(c.foundInNewBackup(kept)) == 0 {
		t.Error("the other sailing's details are gone too")
	}
	if got := must(next.Booking(deadline(t), last.Name)).Details; got != keptDetails { // the search is content with a trace
		t.Errorf("the other sailing's details are now %q", got)
	}

	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	eventually(t, "a deleted route's details leave the files", func() bool { return len(foundIn(t, c.Dir, kept)) == 0 })
}

// The other tests' blob files are removed whole, since their values are short and all share pages with freed ones.
// Here two routes' tables fill pages of their own in one file, which outlives one of the routes.
func TestADeletedRouteLeavesAFileThatAnotherStillNeeds(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--store-latency", "0,0")
	details := map[string][]string{}
	for _, route := range []string{"route-1", "route-2"} {
		must(c.client().Route(route).Sailing("noon").Open(deadline(t), 600))
	}
	for range 600 { // more than a log holds before it becomes a table
		for _, route := range []string{"route-1", "route-2"} {
			text := rand.Text()
			details[route] = append(details[route], text)
			for len(text) < 900 {
				text += rand.Text() // which does not compress
			}
			must(c.client().Route(route).Sailing("noon").Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", Details: text}))
		}
	}
	eventually(t, "a blob file has details of both routes", func() bool {
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(c.Dir, "*", "*.blob"))), func(file string) bool {
			return len(foundIn(t, file, details["route-1"]...)) > 0 && len(foundIn(t, file, details["route-2"]...)) > 0
		})
	})

	succeeds(t, "", "delete", "route-2", "--yes", "--admin", c.Admin)
	for limit := time.Now().Add(time.Minute + patience); len(foundIn(t, c.Dir, details["route-2"]...)) > 0; time.Sleep(time.Second) { // see docs/operate/erase.md
		if time.Now().After(limit) {
			t.Fatalf("the files still have %d of the deleted route's details", len(foundIn(t, c.Dir, details["route-2"]...)))
		}
	}
	if found := foundIn(t, c.Dir, details["route-1"]...); len(found) != len(details["route-1"]) {
		t.Errorf("only %d of the other route's %d details are left", len(found), len(details["route-1"]))
	}
}
