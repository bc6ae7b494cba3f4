package e2e

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// installTypeScriptClient packs a copy of the client, and returns a folder where testdata/typescript
// has been compiled against that tarball.
func installTypeScriptClient(t *testing.T) (shop string) {
	tools := must(filepath.Abs("../ferrybook/typescript/node_modules"))
	if _, err := os.Stat(tools); err != nil {
		give := t.Skip
		if os.Getenv("CI") == "true" {
			give = t.Fatal
		}
		give("the TypeScript compiler is not installed: run `make typescript`, which needs Node.js 20 or later")
	}
	root := t.TempDir()
	source, shop := filepath.Join(root, "typescript"), filepath.Join(root, "shop")
	for to, from := range map[string]string{"typescript/src": "../ferrybook/typescript/src", "api/openapi": "../ferrybook/api/openapi", "shop": "testdata/typescript"} {
		check(t, os.CopyFS(filepath.Join(root, to), os.DirFS(from)))
	}
	for _, name := range []string{"package.json", "tsconfig.json", "generate.js", ".gitignore"} {
		check(t, os.WriteFile(filepath.Join(source, name), must(os.ReadFile("../ferrybook/typescript/"+name)), 0o600))
	}
	check(t, os.Symlink(tools, filepath.Join(source, "node_modules")))
	runIn(t, source, "npm", "pack", "--offline")
	runIn(t, shop, "npm", "install", "--offline", "--no-audit", must(filepath.Glob(filepath.Join(source, "*.tgz")))[0])
	runIn(t, shop, filepath.Join(tools, ".bin/tsc"), "--typeRoots", filepath.Join(tools, "@types"))
	return shop
}

func runIn(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(deadline(t), program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}

func TestTheTypeScriptClientSellsAndFollowsUnderKills(t *testing.T) {
	t.Parallel()
	dir := installTypeScriptClient(t)
	runIn(t, dir, "node", "mocks.js")

	c := startWith(t, spawn.Options{Flags: []string{"--gateways", "2"}, Env: []string{"MAYFLY_TOKEN=" + strings.Repeat("5a1e", 16)}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	shop := exec.CommandContext(ctx, "node", "shop.js")
	for _, p := range c.processes(admin.KindGateway) {
		shop.Args = append(shop.Args, "http://"+strings.TrimPrefix(p.Address, "http://"))
	}
	shop.Dir, shop.Env, shop.Stderr = dir, append(os.Environ(), c.Env...), t.Output()
	input, output := must(shop.StdinPipe()), must(shop.StdoutPipe())
	check(t, shop.Start())
	defer shop.Wait()
	defer cancel()
	var rounds atomic.Int64
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			rounds.Add(1)
		}
	}()
	progress := func() {
		target := rounds.Load() + 10
		eventually(t, "the shop has sold more", func() bool { return rounds.Load() >= target })
	}
	for round := range 4 {
		progress()
		r := c.settled([]string{"route-1", "route-2"}[round%2])
		c.signal(c.process(r.Nodes[r.Leader-1].Worker), syscall.SIGKILL)
		progress()
		var gateways []admin.Process
		eventually(t, "both gateways run", func() bool {
			gateways = c.processes(admin.KindGateway)
			return len(gateways) == 2 && alive(gateways[0].PID) && alive(gateways[1].PID)
		})
		revive := c.keepDead(gateways[round%2].ID)
		progress()
		revive()
	}
	check(t, input.Close())
	check(t, shop.Wait())
}
