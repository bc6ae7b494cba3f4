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

	"github.com/ferrybook/mayfly/internal/sim"
)

var remove = flag.Bool("remove", false, "build and run the simulator without each guard")

// A guard is something that the promises rest on, and the edits that remove it.
type guard struct {
	name  string
	edits []edit
	story string // that must catch it; otherwise the seeds must
	// despite lists the checks that look at the guard itself. They are turned off,
	// to show that its loss does real harm.
	despite []sim.Check
}

// An edit replaces text that occurs once in a file.
type edit struct{ file, old, new string }

const root = "../../.."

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

var caught = regexp.MustCompile(`UNSAFE: .*(\n\s*seed \d+)?`)

func TestEachGuardIsNeeded(t *testing.T) {
	for _, g := range guards {
		t.Run(g.name, func(t *testing.T) {
			overlay := g.overlay(t) // even a plain run finds edits that have gone stale
			if !*remove {
				return
			}
			t.Parallel()
			ignore := string(sim.Crash)
			for _, c := range g.despite {
				ignore += "," + string(c)
			}
			args := []string{"test", "-overlay", overlay, "-vet=off", "./internal/sim", "-sim.ignore", ignore}
			if g.story != "" {
				args = append(args, "-run", "^TestStory$/^"+strings.ReplaceAll(g.story, " ", "_")+"$")
			} else {
				args = append(args, "-run", "^TestSeeds$", "-cpu", "4", "-sim.hunt", "-sim.seeds", "20000")
			}
			cmd := exec.CommandContext(t.Context(), "go", args...)
			cmd.Dir = root
			out, _ := cmd.CombinedOutput()
			breach := caught.Find(out)
			if breach == nil {
				t.Fatalf("no check of safety missed this guard:\n%s", out)
			}
			t.Log(strings.Join(strings.Fields(string(breach)), " "))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
