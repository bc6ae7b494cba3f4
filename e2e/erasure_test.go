package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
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
