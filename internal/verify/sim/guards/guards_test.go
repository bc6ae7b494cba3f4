package guards

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/sim"
)

// -remove shows that a test notices the loss of each safety rule; there is no gain in speed. It is off because
// it runs hundreds of slow tests. `make guards` and CI turn it on. See journal/decisions/guards.md.
var remove = flag.Bool("remove", false, "run each guard's test without the guard")

// A guard is a rule that the promises rest on, and what notices its loss.
type guard struct {
	name string   // as in its markers
	code []string // what they call $1, $2 and so on
	// The story or else the test must catch it. If there is neither, the seeds must.
	story string
	test  test
	// symptom is a regular expression for what the test then says. Any other failure does not count.
	symptom string
	// A guard of speed has a bound instead, the story of TestBound that must fail, or
	// else says that it is one. No check of safety could miss it.
	bound string
	speed bool
	// despite lists the checks that look at the guard itself. They are turned off,
	// to show that its loss does real harm.
	despite []sim.Check
}

// A test is one of the project's tests, by its package's folder and its name.
type test struct{ folder, name string }

const (
	root      = "../../../.."
	simulator = "internal/verify/sim"
)

var projectMarkers = sync.OnceValues(func() ([]marker, error) {
	dir, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	return findMarkers(dir)
})

func (g guard) markers(t *testing.T) []marker {
	t.Helper()
	all, err := projectMarkers()
	must(t, err)
	own := slices.DeleteFunc(slices.Clone(all), func(m marker) bool { return m.guard != g.name })
	if len(own) == 0 {
		t.Fatalf("no source file has the marker %s%s", markerPrefix, g.name)
	}
	return own
}

func (g guard) addTo(t *testing.T, o overlay) {
	t.Helper()
	for _, m := range g.markers(t) {
		must(t, o.add(m, g.code))
	}
}

// ignored lists the checks that must not be what catches g.
func (g guard) ignored() string {
	names := []string{string(sim.Crash)}
	for _, c := range g.despite {
		names = append(names, string(c))
	}
	return strings.Join(names, ",")
}

// A trial is the run of a test that must fail without a guard, and what it must then say.
type trial struct {
	test
	flags   []string
	symptom string
}

func (g guard) trial() trial {
	const unsafe = `UNSAFE: .*(\n\s*seed \d+)?`
	ignore := []string{"-sim.ignore", g.ignored()}
	switch {
	case g.story != "":
		return trial{test{simulator, "TestStory/" + g.story}, ignore, unsafe}
	case g.bound != "":
		return trial{test{simulator, "TestBound/" + g.bound}, nil, "liveness: broken at"}
	case g.test.name != "":
		return trial{g.test, nil, g.symptom}
	}
	return trial{test{simulator, "TestSeeds"}, append(ignore, "-test.cpu", "4", "-sim.hunt", "-sim.seeds", "20000"), unsafe}
}

// only returns the pattern that runs one test or subtest.
func only(name string) string {
	return "^" + strings.NewReplacer(" ", "_", "/", "$/^").Replace(name) + "$"
}

// goTool runs the go command in dir.
func goTool(ctx context.Context, dir string, args ...string) error {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", args[0], err, out)
	}
	return nil
}

// without returns the command for a program that was built with the overlay, with one guard turned off.
func without(ctx context.Context, guard, dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), switchVariable+"="+guard)
	return cmd
}

func TestEachGuardIsNeeded(t *testing.T) {
	// Parallel subtests wait until this function returns. So the overlay is written
	// once it has all the guards that -run chooses, and a broken marker hinders no other run.
	chosen, dir := overlay{}, t.TempDir()
	written := sync.OnceValues(func() (string, error) { return chosen.write(dir) })
	builds := map[string]func() error{}
	ctx := t.Context()
	for _, g := range guards {
		trial := g.trial()
		folder, program := filepath.Join(root, trial.folder), filepath.Join(dir, trial.folder, "guards.test")
		if builds[folder] == nil {
			builds[folder] = sync.OnceValue(func() error {
				list, err := written()
				if err != nil {
					return err
				}
				return goTool(ctx, folder, "test", "-c", "-vet=off", "-overlay", list, "-o", program)
			})
		}
		t.Run(g.name, func(t *testing.T) {
			g.addTo(t, chosen) // even a plain run finds markers that are missing or do not fit
			if !*remove {
				return
			}
			t.Parallel()
			must(t, builds[folder]())
			args := append([]string{"-test.run", only(trial.name), "-test.timeout", "30m"}, trial.flags...)
			list, err := written()
			must(t, err)
			cmd := without(t.Context(), g.name, folder, program, args...)
			cmd.Env = append(cmd.Env, "GOFLAGS=-overlay="+list+" "+os.Getenv("GOFLAGS")) // for the programs that the test builds
			out, failure := cmd.CombinedOutput()
			said, err := trial.objection(out, failure)
			if err != nil {
				t.Fatalf("%v:\n%s", err, out)
			}
			t.Log(said)
		})
	}
}

// objection returns the line in which a run of the trial showed the symptom.
func (tr trial) objection(out []byte, failure error) (string, error) {
	symptom, err := regexp.Compile(".*(?:" + tr.symptom + ").*")
	if err != nil {
		return "", err
	}
	if failure == nil {
		return "", fmt.Errorf("%s passes without this guard", tr.name)
	}
	said := symptom.Find(out)
	if said == nil {
		return "", fmt.Errorf("%s fails without this guard, but does not say %#q", tr.name, tr.symptom)
	}
	return strings.Join(strings.Fields(string(said)), " "), nil
}

func TestEachMarkerIsListed(t *testing.T) {
	listed := map[string]bool{}
	for _, g := range guards {
		if listed[g.name] {
			t.Errorf("two guards are named %s", g.name)
		}
		listed[g.name] = true
	}
	all, err := projectMarkers()
	must(t, err)
	for _, m := range all {
		if !listed[m.guard] {
			t.Errorf("%v: no list of guards has this name", m)
		}
	}
}

func TestEachGuardHasATestAndASymptom(t *testing.T) {
	tests := map[string]string{} // the text of each folder's
	for _, g := range guards {
		trial := g.trial()
		if tests[trial.folder] == "" {
			files, err := filepath.Glob(filepath.Join(root, trial.folder, "*_test.go"))
			must(t, err)
			for _, file := range files {
				text, err := os.ReadFile(file)
				must(t, err)
				tests[trial.folder] += string(text)
			}
		}
		if function, _, _ := strings.Cut(trial.name, "/"); !strings.Contains(tests[trial.folder], "\nfunc "+function+"(") {
			t.Errorf("%s: %s has no %s", g.name, trial.folder, function)
		}
		if always, err := regexp.MatchString(trial.symptom, ""); always || err != nil {
			t.Errorf("%s needs a symptom, a regular expression for what its test says without it: %v", g.name, err)
		}
		if story := cmp.Or(g.story, g.bound); story != "" && !strings.Contains(tests[simulator], `"`+story+`"`) {
			t.Errorf("%s: the simulator has no story %q", g.name, story)
		}
	}
}

func TestTheMarkersCompile(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the whole project")
	}
	all := overlay{}
	for _, g := range guards {
		g.addTo(t, all)
	}
	list, err := all.write(t.TempDir())
	must(t, err)
	must(t, goTool(t.Context(), root, "build", "-overlay", list, "./..."))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
