package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// buildNextProtocol returns a folder with programs that differ from today's only in their protocol's number.
func buildNextProtocol(t *testing.T) string {
	dir := t.TempDir()
	source := must(filepath.Abs("../internal/base/protocol/protocol.go"))
	edited, overlay := filepath.Join(dir, "protocol.go"), filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(edited, []byte(strings.Replace(string(must(os.ReadFile(source))), "Number = ", "Number = 1 + ", 1)), 0o600))
	check(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{source: edited}})), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", dir+"/", "../cmd/mayfly", "../cmd/mayfly-worker")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, out)
	}
	return dir
}

func namesBothProtocols(text string) bool {
	return strings.Contains(text, fmt.Sprint("protocol ", protocol.Number)) && strings.Contains(text, fmt.Sprint("protocol ", protocol.Number+1))
}

func TestProgramsOfTwoProtocolsRefuseEachOther(t *testing.T) {
	t.Parallel()
	next := buildNextProtocol(t)

	t.Run("a machine", func(t *testing.T) {
		f := startFleet(t)
		crowd := gather(t, f.machines[0].client(), "route-1")
		last, host := f.machines[4], f.network+"5"
		last.Kill()
		other := must(spawn.Begin(spawn.Options{
			Program: filepath.Join(next, "mayfly"), Dir: last.Dir, Listen: host + ":8080", Admin: host + ":8081",
			Flags: []string{"--cluster", f.file, "--machine", host},
		}))
		defer other.Kill()
		eventually(t, "it says why it runs nothing", func() bool { return namesBothProtocols(other.Output()) })
		for _, p := range f.machines[0].processes(admin.KindStore) {
			if p.Host == host {
				t.Errorf("it runs %s", p.ID)
			}
		}
		crowd.progress()
		other.Kill()
		check(t, last.Restart(deadline(t)))
		crowd.audit()
	})

	t.Run("a worker", func(t *testing.T) {
		c := begin(t, spawn.Options{Flags: []string{"--routes", "1", "--worker", filepath.Join(next, "mayfly-worker")}})
		eventually(t, "it says why it leaves", func() bool { return namesBothProtocols(c.Output()) })
	})

	// Bug S51. The worker's file is replaced under records that the other program has written.
	t.Run("a worker beside old records", func(t *testing.T) {
		d := deploy(t, "mayfly-worker", "--routes", "1")
		ada, g := d.sellSeat("route-1", "ada"), d.group("route-1")
		revive := d.withoutWorkers()
		d.install(filepath.Join(next, "mayfly-worker"))
		revive()
		eventually(t, "it says why it leaves", func() bool { return namesBothProtocols(d.Output()) })
		before := d.records(g)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := d.holdSeat(ctx, "route-1", "eve"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a call gets %v", err)
		}
		if after := d.records(g); !reflect.DeepEqual(after, before) {
			t.Errorf("the records were %+v, and are %+v", before, after)
		}
		d.install("mayfly-worker")
		d.hasSale("route-1", ada)
	})

	// Bug Z58.
	t.Run("a seed of a restored cluster", func(t *testing.T) {
		s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
		machines := s.foundAll()
		check(t, machines[0].WaitReady(deadline(t)))
		ada := machines[0].sellSeat("route-1", "ada")
		killAll(machines)
		for i, m := range machines {
			succeeds(t, "Restored in place", m.inPlace("--cluster", s.file(), "--machine", s.host(i))...)
		}
		seed := s.foundAll()[0]
		check(t, seed.WaitReady(deadline(t)))
		seed.Kill()
		seed.Program = filepath.Join(next, "mayfly")
		check(t, seed.BeginAgain())
		eventually(t, "it says why it runs nothing", func() bool { return namesBothProtocols(seed.Output()) })
		seed.Kill()
		seed.Program = program("mayfly")
		check(t, seed.Restart(deadline(t)))
		seed.hasSale("route-1", ada)
	})

	t.Run("a server whose file was replaced", func(t *testing.T) {
		serve := exec.CommandContext(deadline(t), filepath.Join(next, "mayfly"), "serve", "store-0", fmt.Sprint("--protocol=", protocol.Number))
		if out, err := serve.CombinedOutput(); err == nil || !namesBothProtocols(string(out)) {
			t.Errorf("%v: %s", err, out)
		}
	})

	t.Run("a library client, and a backup", func(t *testing.T) {
		other := must(spawn.Begin(spawn.Options{Program: filepath.Join(next, "mayfly"), Dir: filepath.Join(t.TempDir(), "data"), Flags: []string{"--routes", "1"}}))
		defer other.Stop()
		check(t, other.WaitReady(deadline(t)))
		library := must(mayfly.Dial(other.Dir))
		defer library.Close()
		for range 2 {
			ctx := deadline(t)
			if _, err := library.Read(ctx, "route-1", "morning", nil); err == nil || ctx.Err() != nil || !namesBothProtocols(err.Error()) {
				t.Fatal("its read ends with:", err)
			}
		}
		// Bug OP11.
		if out, err := command(t, nil, "backup", "--data", other.Dir, t.TempDir()); err == nil || !namesBothProtocols(out) {
			t.Errorf("%v: %s", err, out)
		}
	})
}
