package mayfly_test

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/ferrybook/mayfly"

// layers is ARCHITECTURE.md's table, from the bottom up. A package may import its
// own layer and those below it. A name covers the packages under it, unless a
// longer name does. What is not named (commands, examples, load, faults and
// checks) is on top, where nothing that is named can import it.
var layers = []string{
	"internal/codec internal/link internal/port internal/cloud/delay",
	"store mailbox internal/storewire",
	"internal/loop internal/group internal/record internal/invocation internal/folder",
	"internal/snapshot",
	"internal/wal internal/state",
	"internal/mail internal/replica internal/rejoin",
	"internal/node",
	"internal/worker internal/courier internal/catalog",
	"internal/host .",
	"ferry",
	"internal/cloud/launch",
	"internal/gateway internal/keeper client",
	"internal/cloud internal/aws",
	"internal/admin internal/cluster",
}

func layerOf(pkg string) int {
	layer, longest := len(layers), 0
	for i, names := range layers {
		for name := range strings.FieldsSeq(names) {
			if within(pkg, name) && len(name) > longest {
				layer, longest = i, len(name)
			}
		}
	}
	return layer
}

func within(pkg, name string) bool { return pkg == name || strings.HasPrefix(pkg, name+"/") }

// list returns a field of each matching package, with the module's packages
// named by their folders.
func list(t *testing.T, field string, patterns ...string) map[string][]string {
	args := append([]string{"list", "-buildvcs=false", "-f", `{{.ImportPath}} {{join .` + field + ` " "}}`}, patterns...)
	out, err := exec.Command("go", args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		names := strings.Fields(strings.ReplaceAll(line, module, "."))
		packages[names[0]] = names[1:]
	}
	return packages
}

func TestImportsPointOneWay(t *testing.T) {
	for pkg, imports := range list(t, "Imports", "./...") {
		for _, imported := range imports {
			if within(imported, ".") && layerOf(path.Clean(imported)) > layerOf(path.Clean(pkg)) {
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			}
		}
	}
}

// The simulator replays these from a seed, so they may not reach the world.
func TestCoresHaveNoWayOut(t *testing.T) {
	cores := strings.Fields(`./internal/node ./internal/worker ./internal/replica ./internal/rejoin ./internal/wal
		./internal/state ./internal/snapshot ./internal/record ./internal/mail ./ferry`)
	for pkg, imports := range list(t, "Imports", cores...) {
		for _, imported := range imports {
			if slices.Contains([]string{"net", "net/http", "os", "syscall", "crypto/rand"}, imported) {
				t.Errorf("%s imports %s", pkg, imported)
			}
		}
	}
}

// There are ten thousand workers, and each is started again every few minutes.
func TestTheWorkerLinksNoServer(t *testing.T) {
	servers := strings.Fields(`
		./internal/gateway ./internal/keeper ./internal/admin ./internal/cluster ./internal/link/httplink
		./internal/cloud/launch ./internal/cloud/launcher ./internal/cloud/mailserver ./internal/cloud/shard
		./store/pebblestore ./store/postgres
		github.com/cockroachdb github.com/nats-io/nats-server github.com/jackc github.com/aws
		github.com/prometheus github.com/spf13 net/http/pprof testing`)
	for _, dep := range list(t, "Deps", "./cmd/mayfly-worker")["./cmd/mayfly-worker"] {
		if slices.ContainsFunc(servers, func(server string) bool { return within(dep, server) }) {
			t.Errorf("the worker links %s", dep)
		}
	}
}
