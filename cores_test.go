package mayfly_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// The simulator replays the cores from a seed, so they may not reach the world.
	cores = strings.Fields(`
		./internal/node/... ./internal/worker ./internal/worker/crew ./internal/groupclient ./internal/keeper
		./internal/records ./internal/keeper/disks ./internal/keeper/placement ./internal/keeper/plan ./internal/keeper/reach ./internal/health ./internal/loop ./internal/proto/state ./internal/proto/mail
		./internal/rollback ./ferrybook/ledger`)
	// These files connect a core to the world, and the simulator takes their place.
	edges = strings.Fields(`
		internal/loop/runner.go internal/groupclient/client.go internal/records/behind.go`)

	forbiddenImports = strings.Fields(`
		net os syscall crypto/rand math/rand hash/maphash golang.org/x/sys golang.org/x/sync golang.org/x/time
		./internal/base/clock ./internal/base/rawio`)
	// A core may import these, but for some of their names.
	forbiddenNames = map[string]*regexp.Regexp{
		"time":            regexp.MustCompile(`^(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$`),
		"math/rand/v2":    regexp.MustCompile(`^(N$|Int|Uint|Float|Exp|Norm|Perm|Shuffle)`),
		"context":         regexp.MustCompile(`^(With|AfterFunc|Background|TODO)`), // a task passes on the one that it is given
		"./store":         regexp.MustCompile(`^Await`),
		"sync":            regexp.MustCompile(`^(WaitGroup|Cond|NewCond)$`),
		"./internal/loop": regexp.MustCompile(`Runner$`),
	}
)

// waysOut lists a file's goroutines and its uses of real time, unseeded randomness and the
// operating system. As for [parser.ParseFile], the file is read if text is nil.
func waysOut(t *testing.T, file string, text any) (found []string) {
	files := token.NewFileSet()
	syntax, err := parser.ParseFile(files, file, text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	report := func(n ast.Node, what string) {
		found = append(found, fmt.Sprintf("%v: %s", files.Position(n.Pos()), what))
	}
	imported := map[string]string{} // by its name in this file
	for n := range ast.Preorder(syntax) {
		switch n := n.(type) {
		case *ast.ImportSpec:
			pkg := strings.Replace(strings.Trim(n.Path.Value, `"`), module, ".", 1)
			name := path.Base(strings.TrimSuffix(pkg, "/v2"))
			if n.Name != nil {
				name = n.Name.Name
			}
			switch {
			case forbiddenNames[pkg] != nil && name == ".":
				report(n, "imports all the names of "+pkg)
			case forbiddenNames[pkg] != nil:
				imported[name] = pkg
			case slices.ContainsFunc(forbiddenImports, func(forbidden string) bool { return within(pkg, forbidden) }):
				report(n, "imports "+pkg)
			}
		case *ast.SelectorExpr:
			if x, ok := n.X.(*ast.Ident); ok {
				if pkg, ok := imported[x.Name]; ok && forbiddenNames[pkg].MatchString(n.Sel.Name) {
					report(n, "uses "+pkg+"."+n.Sel.Name)
				}
			}
		case *ast.GoStmt:
			report(n, "starts a goroutine")
		case *ast.SelectStmt:
			report(n, "selects among channels")
		}
	}
	return found
}

func TestCoresHaveNoWayOut(t *testing.T) {
	for pkg, names := range list(t, "GoFiles", cores...) {
		for _, name := range names {
			if file := filepath.Join(pkg, name); !slices.Contains(edges, file) {
				for _, way := range waysOut(t, file, nil) {
					t.Error(way)
				}
			}
		}
	}
}

func TestEachWayOutIsFound(t *testing.T) {
	for code, want := range map[string]string{
		`func f() { go f() }`:                                        "starts a goroutine",
		`func f() { select {} }`:                                     "selects among channels",
		`import "sync"; func f() { new(sync.WaitGroup).Go(f) }`:      "uses sync.WaitGroup",
		`import "time"; func f() { time.Now() }`:                     "uses time.Now",
		`import wall "time"; var since = wall.Since`:                 "uses time.Since",
		`import . "time"; var t = Now()`:                             "imports all the names of time",
		`import "math/rand/v2"; var n = rand.IntN(6)`:                "uses math/rand/v2.IntN",
		`import "math/rand"`:                                         "imports math/rand",
		`import "crypto/rand"`:                                       "imports crypto/rand",
		`import "os/exec"`:                                           "imports os/exec",
		`import "` + module + `/internal/loop"; var r loop.Runner`:   "uses ./internal/loop.Runner",
		`import "time"; const d time.Duration = time.Second`:         "",
		`import "math/rand/v2"; var r = rand.New(rand.NewPCG(1, 2))`: "",
	} {
		if _, got, _ := strings.Cut(strings.Join(waysOut(t, "core.go", "package core; "+code), "; "), ": "); got != want {
			t.Errorf("%s: found %q, want %q", code, got, want)
		}
	}
}
