package mayfly_test

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/ferrybook/mayfly"

// layout returns each folder's row in ARCHITECTURE.md's tree, from the top.
func layout(t *testing.T) map[string]int {
	text, err := os.ReadFile("ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	_, tree, _ := strings.Cut(string(text), "## Layout")
	rows := map[string]int{}
	for row, folders := range regexp.MustCompile(`(?m)^    (\S+/ )+`).FindAllString(tree, -1) {
		for folder := range strings.FieldsSeq(folders) {
			rows[path.Clean(folder)] = row
		}
	}
	return rows
}

// top returns the folder that stands for a package in that tree.
func top(pkg string) string {
	first, rest, _ := strings.Cut(path.Clean(pkg), "/")
	if first != "internal" {
		return first
	}
	second, _, _ := strings.Cut(rest, "/")
	return first + "/" + second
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
	for pkg, imports := range list(t, "Imports", "./...") {
		row, named := rows[top(pkg)]
		if !named {
			t.Errorf("ARCHITECTURE.md does not name %s", top(pkg))
		}
		for _, imported := range imports {
			if within(imported, ".") && rows[top(imported)] < row {
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			}
		}
	}
}

// Others may create a node's record, but only a worker runs one.
func TestOnlyWorkersRunNodes(t *testing.T) {
	recordFormats := []string{"./internal/node/lsm", "./internal/node/record", "./internal/node/wal"}
	for pkg, imports := range list(t, "Imports", "./...") {
		if slices.Contains([]string{"internal/node", "internal/worker", "internal/verify"}, top(pkg)) {
			continue
		}
		for _, imported := range imports {
			if pkg == "./internal/records" && slices.Contains(recordFormats, imported) {
				continue
			}
			if within(imported, "./internal/node") {
				t.Errorf("%s imports %s", pkg, imported)
			}
		}
	}
}

// There are ten thousand workers, and each is started again every few minutes.
func TestTheWorkerLinksNoServer(t *testing.T) {
	servers := strings.Fields(`
		./internal/gateway ./internal/keeper ./internal/daemon/admin ./internal/daemon ./internal/base/httpjson
		./internal/platform ./internal/platform/launcher ./mailbox/mailserver ./internal/shard
		./store/diskstore ./store/postgres
		github.com/nats-io/nats-server github.com/jackc github.com/aws
		github.com/prometheus github.com/spf13 net/http/pprof testing`)
	for _, dep := range list(t, "Deps", "./cmd/mayfly-worker")["./cmd/mayfly-worker"] {
		if dep == "./internal/daemon/datadir" || dep == "./internal/shard/stamp" {
			continue // how the library's client finds a cluster
		}
		if slices.ContainsFunc(servers, func(server string) bool { return within(dep, server) }) {
			t.Errorf("the worker links %s", dep)
		}
	}
}

// It is the oracle of one test, and no more.
func TestNoPackageImportsEtcdsRaft(t *testing.T) {
	for pkg, imports := range list(t, "Imports", "./...") {
		if slices.ContainsFunc(imports, func(imported string) bool { return within(imported, "go.etcd.io") }) {
			t.Errorf("%s imports etcd's Raft", pkg)
		}
	}
}
