package guards

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/sim"
)

// -remove shows that a test notices the loss of each safety rule; there is no gain in speed. It is off because
// it builds the code anew for each. `make guards` and CI turn it on. See journal/search.md.
var remove = flag.Bool("remove", false, "build and run the simulator without each guard")

// A guard is something that the promises rest on, and the edits that remove it.
type guard struct {
	name  string
	edits []edit
	// The story or else the test must catch it. If there is neither, the seeds must.
	story string
	test  test
	// A guard of speed has a bound instead, the story of TestBound that must fail, or
	// else says that it is one. No check of safety could miss it.
	bound string
	speed bool
	// despite lists the checks that look at the guard itself. They are turned off,
	// to show that its loss does real harm.
	despite []sim.Check
}

// An edit replaces text that occurs once in a file.
type edit struct{ file, old, new string }

// A test is one of the project's tests, by its package's folder and its name.
type test struct{ folder, name string }

const root = "../../../.."

// overlay writes the edited files, and returns the compiler's list of them.
func (g guard) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range g.edits {
		path, err := filepath.Abs(filepath.Join(root, e.file))
		must(t, err)
		source, edited := replace[path]
		if !edited {
			source, replace[path] = path, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		}
		text, err := os.ReadFile(source)
		must(t, err)
		if n := strings.Count(string(text), e.old); n != 1 {
			t.Fatalf("%s has this text %d times, not once. If the guard has moved, move its edit too:\n%s", e.file, n, e.old)
		}
		must(t, os.WriteFile(replace[path], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o666))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	name := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(name, list, 0o666))
	return name
}

// ignored lists the checks that must not be what catches g.
func (g guard) ignored() string {
	names := []string{string(sim.Crash)}
	for _, c := range g.despite {
		names = append(names, string(c))
	}
	return strings.Join(names, ",")
}

var (
	unsafe  = regexp.MustCompile(`UNSAFE: .*(\n\s*seed \d+)?`)
	tooSlow = regexp.MustCompile(`liveness: broken at .*`)
	failed  = regexp.MustCompile(`(--- FAIL: .*\n\s*)+\w+_test\.go:.*`)
)

// trial returns the arguments of the go test that must fail without g, and what it
// must then say.
func (g guard) trial() (args []string, objection *regexp.Regexp) {
	simulator := []string{"./internal/verify/sim", "-sim.ignore", g.ignored()}
	switch {
	case g.story != "":
		return append(simulator, "-run", only("TestStory/"+g.story)), unsafe
	case g.bound != "":
		return []string{"./internal/verify/sim", "-run", only("TestBound/" + g.bound)}, tooSlow
	case g.test.name != "":
		return []string{"./" + g.test.folder, "-run", only(g.test.name)}, failed
	}
	return append(simulator, "-run", only("TestSeeds"), "-cpu", "4", "-sim.hunt", "-sim.seeds", "20000"), unsafe
}

// only returns the pattern that runs one test or subtest.
func only(name string) string {
	return "^" + strings.NewReplacer(" ", "_", "/", "$/^").Replace(name) + "$"
}

// goTool runs the go command at the project's root, and returns all that it printed.
func goTool(t *testing.T, args ...string) []byte {
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = root
	out, _ := cmd.CombinedOutput() // it is meant to fail
	return out
}

func TestEachGuardIsNeeded(t *testing.T) {
	for _, g := range guards {
		t.Run(g.name, func(t *testing.T) {
			overlay := g.overlay(t) // even a plain run finds edits that have gone stale
			if !*remove {
				return
			}
			t.Parallel()
			args, objection := g.trial()
			out := goTool(t, append([]string{"test", "-overlay", overlay, "-vet=off"}, args...)...)
			said := objection.Find(out)
			if said == nil {
				t.Fatalf("no check missed this guard:\n%s", out)
			}
			t.Log(strings.Join(strings.Fields(string(said)), " "))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
