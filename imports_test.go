package mayfly_test

import (
	"maps"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/ferrybook/mayfly"

// layout returns each package's row in ARCHITECTURE.md's table, from the top.
func layout(t *testing.T) map[string]int {
	text, err := os.ReadFile("ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "## Layout")
	names := regexp.MustCompile("`([^`{]*)(?:{(.*?)})?`") // `a`, or `a/{b,c}`
	rows := map[string]int{}
	for row, cell := range regexp.MustCompile(`(?m)^\|.*?\|`).FindAllString(table, -1) {
		for _, name := range names.FindAllStringSubmatch(cell, -1) {
			for last := range strings.SplitSeq(name[2], ",") {
				rows[name[1]+last] = row
			}
		}
	}
	return rows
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
	rows := layout(t)
	unseen := maps.Clone(rows)
	for pkg, imports := range list(t, "Imports", "./...") {
		pkg = path.Clean(pkg)
		row, named := rows[pkg]
		if delete(unseen, pkg); !named {
			t.Errorf("ARCHITECTURE.md does not name %s", pkg)
		}
		for _, imported := range imports {
			if other, named := rows[path.Clean(imported)]; within(imported, ".") && named && other < row {
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			}
		}
	}
	for pkg := range unseen {
		t.Errorf("ARCHITECTURE.md names %s, which is no package", pkg)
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
		./store/diskstore ./store/postgres
		github.com/nats-io/nats-server github.com/jackc github.com/aws
		github.com/prometheus github.com/spf13 net/http/pprof testing`)
	for _, dep := range list(t, "Deps", "./cmd/mayfly-worker")["./cmd/mayfly-worker"] {
		if slices.ContainsFunc(servers, func(server string) bool { return within(dep, server) }) {
			t.Errorf("the worker links %s", dep)
		}
	}
}
