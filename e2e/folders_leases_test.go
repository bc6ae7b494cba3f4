package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// An old folder of examples/locks has the notes that Tx.Deadline makes, which the ledger does not use.
const (
	locksFolder = "locks"
	leasesFile  = "leases.jsonl"
	longLease   = 4_000_000_000 // milliseconds
)

type oldLease struct {
	Lock, Owner, Answer string
	NotBefore           time.Time // it ends
}

func (c cluster) onLock(lock, call, key, body string) (answer string) {
	c.t.Helper()
	eventually(c.t, lock+" answers", func() bool {
		var status int
		status, answer = c.request("POST", c.URL()+"/v1/routes/route-1/scopes/"+lock+"/"+call, body, "Idempotency-Key", key)
		return status == 200
	})
	return answer
}

func (c cluster) acquire(lock, owner string) string {
	return c.onLock(lock, "commands", owner, fmt.Sprint("acquire ", owner, " ", longLease))
}

func recordLeases(t *testing.T, into string) {
	mustBeNew(t, into)
	const retention = 8 * time.Second // see recordFolder: the early notes are in tables, and the last in the log
	c := startWith(t, spawn.Options{StateHome: t.TempDir(), Flags: []string{"--routes", "1", "--worker", program("locks"), "--log-retention", retention.String()}})
	var leases []oldLease
	for i := range 4 {
		time.Sleep(retention/4 + time.Second)
		l := oldLease{Lock: fmt.Sprint("door-", i), Owner: "ada", NotBefore: time.Now().Add(longLease*time.Millisecond - 2*time.Second).UTC()}
		l.Answer = c.acquire(l.Lock, l.Owner)
		leases = append(leases, l)
	}
	c.Kill()
	c.saveFolder(filepath.Join(into, locksFolder))
	writeLines(t, filepath.Join(into, leasesFile), leases)
}

func TestOldDataFoldersKeepTheirLeases(t *testing.T) {
	t.Parallel()
	if *folderToRecord != "" {
		recordLeases(t, filepath.Join(oldFolders, *folderToRecord+"-leases"))
	}
	eachOldFolder(t, locksFolder, func(t *testing.T, old oldFolder) {
		dir, state := filepath.Join(t.TempDir(), "data"), t.TempDir()
		old.install(t, locksFolder, dir, state)
		c := beginIn(t, dir, spawn.Options{StateHome: state, Flags: slices.Concat(asItWas, []string{"--worker", program("locks")})})
		check(t, c.WaitReady(deadline(t)))
		for _, l := range readLines[oldLease](t, old.path(leasesFile)) {
			if again := c.acquire(l.Lock, l.Owner); again != l.Answer {
				t.Errorf("%s was answered %q, and is now answered %q", l.Lock, l.Answer, again)
			}
			if rival := c.acquire(l.Lock, "grace"); !strings.Contains(rival, "held by "+l.Owner) && time.Now().Before(l.NotBefore) {
				t.Errorf("the lease of %s lasts until %v, and a rival is answered %q", l.Lock, l.NotBefore, rival)
			}
		}
	})
}
