package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

// stoppedOriginal returns a cluster whose server has restarted since, so its boot no longer shows that it is the original.
func stoppedOriginal(t *testing.T) (c cluster, db *pgtest.Server, backup string) {
	db = pgtest.New(t)
	c = start(t, "--routes", "1", "--store", db.URL)
	c.seatIsFree("route-1")
	backup = filepath.Join(t.TempDir(), "backup")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)
	c.Kill()
	db.Stop()
	db.Start()
	return c, db, backup
}

func TestATrialIsRefusedTheOriginalsDatabaseBehindAPooler(t *testing.T) {
	t.Parallel()
	c, db, backup := stoppedOriginal(t)
	fails(t, "it is the very store", "restore", backup, "--data", t.TempDir(), "--store", db.Pooler("").URL)

	t.Log("a copy of the server's files is taken once its database has a new name")
	copied := pgtest.Reserve(t)
	copied.Run("pg_basebackup", "--pgdata=data", "--checkpoint=fast", "--no-sync", "--dbname", db.URL)
	copied.Start()
	fails(t, "must first be given a new name", "restore", backup, "--data", t.TempDir(), "--store", copied.URL)
	copied.Run("psql", copied.URLOf("template1"), "--command", "ALTER DATABASE postgres RENAME TO trial")
	succeeds(t, "Restored and checked", "restore", backup, "--data", t.TempDir(), "--store", copied.URLOf("trial"))

	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

func TestATrialIsRefusedTheOriginalsDatabaseUnderAnotherName(t *testing.T) {
	t.Parallel()
	c, db, backup := stoppedOriginal(t)
	for _, url := range []string{strings.Replace(db.URL, "127.0.0.1", "localhost", 1), pgtest.URLOfAny(db, pgtest.Reserve(t))} {
		fails(t, "it is the very store", "restore", backup, "--data", t.TempDir(), "--store", url)
	}
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

// A point-in-time recovery of a table that was in use is always behind.
func TestATableThatIsBehindIsRestoredOnlyIntoAnEmptyFolder(t *testing.T) {
	cloud := awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	c := start(t, "--routes", "1", "--store-latency", "0,0", "--store", url)
	c.seatIsFree("route-1")
	original := c.id()
	c.Kill()
	copied := copyTable(t, cloud, name)
	check(t, c.Restart(deadline(t)))
	c.runsOn()

	fails(t, "it is behind", c.inPlace("--store", copied)...)
	check(t, c.Restart(deadline(t))) // so nothing has changed

	restore := c.inPlace("--store", copied, "--cluster-id", original)
	check(t, os.RemoveAll(c.Dir))
	check(t, os.Mkdir(c.Dir, 0o700))
	succeeds(t, "Restored in place", restore...)
	c.Flags[len(c.Flags)-1] = copied
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}
