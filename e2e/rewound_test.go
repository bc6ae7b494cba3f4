package e2e

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The log keeps its route_id, as after a restore.
func TestAfterAnAcceptedLossOldNamesLeadNowhereAndFollowersAreTold(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	route := c.client().Route("route-1")
	sailing := route.Sailing("dawn")
	book := func(customer string, n int) (names []string) {
		must(sailing.Open(deadline(t), 20))
		for range n {
			names = append(names, must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: customer})).Name)
		}
		return names
	}
	lost := book("ada", 3)
	byHTTP, byLibrary := pull(t, route.Follow(t.Context(), 1)), pull(t, c.library().Follow(t.Context(), "route-1", 1))
	for range 1 + len(lost) {
		check(t, errors.Join(byHTTP(), byLibrary()))
	}

	c.wipeAndForget(shardsOf(c.route("route-1"))...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("The loss is accepted", "route-1")
	book("grace", 10)

	for _, name := range lost {
		if b, err := sailing.Release(deadline(t), name); !errors.Is(err, client.ErrNoSuchBooking) {
			t.Errorf("ada's release of %s gets %+v, %v", name, b, err)
		}
	}
	if err := byHTTP(); !errors.Is(err, client.ErrRewound) {
		t.Errorf("the Go client's follower gets %v", err)
	}
	if err := byLibrary(); !errors.Is(err, mayfly.ErrRewound) {
		t.Errorf("the library's follower gets %v", err)
	}
}

func TestNoIndexComesAgainAfterARestoreAnAcceptedLossOrARoutesSecondLife(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(oldFolders, "v1", "data"))))
	c := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "0", "--shards", "5", "--replicas", "1", "--random-kills", "0", "--store-latency", "0,0"}})
	check(t, c.WaitReady(deadline(t)))
	ask := func(method, route string) {
		if status, body := c.request(method, c.AdminURL()+"/v1/routes/"+route, ""); status >= 300 {
			t.Fatalf("%s %s: %s", method, route, body)
		}
	}
	last, sailings := map[string]uint64{}, 0
	book := func(route, when string) {
		t.Helper()
		sailings++
		sailing := c.client().Route(route).Sailing(fmt.Sprint("s", sailings))
		must(sailing.Open(deadline(t), 20))
		b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada"}))
		if b.Index <= last[route] || b.Index >= 1<<53 {
			t.Errorf("%s, %s has index %d, after %d", when, route, b.Index, last[route])
		}
		if got := must(sailing.Sell(deadline(t), b.Name)); got.Customer != "ada" {
			t.Errorf("%s, the sale of %s is answered %+v", when, b.Name, got)
		}
		last[route] = b.Index
	}
	ask("PUT", "isles")
	ask("PUT", "firth")
	book("isles", "at first")
	book("firth", "at first")
	if last["isles"] > 100 {
		t.Errorf("a route with no past begins at %d", last["isles"])
	}
	ask("DELETE", "firth")
	ask("PUT", "firth")
	book("firth", "in a second life")

	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup"}}
	runbook.run("Backup", 0)
	ask("PUT", "sound")
	routes := []string{"isles", "firth", "sound"}
	for _, route := range routes {
		book(route, "after the backup")
	}
	c.Kill()
	runbook.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	check(t, c.WaitReady(deadline(t)))
	ask("PUT", "sound")
	for _, route := range routes {
		book(route, "after the restore")
	}

	c.wipeAndForget(shardsOf(c.route("isles"))...)
	c.waitsForDisks("isles")
	c.mustAcceptLoss("The loss is accepted", "isles")
	book("isles", "after an accepted loss")
}

// pull returns a function that takes a follower one entry on.
func pull[T any](t *testing.T, entries iter.Seq2[T, error]) func() error {
	next, stop := iter.Pull2(entries)
	t.Cleanup(stop)
	return func() error {
		if _, err, ok := next(); ok {
			return err
		}
		return errors.New("the follower has stopped")
	}
}
