package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// It runs alone, since its build takes every core.
func TestAnArchiveThatIsInstalledAsTheManualSaysSellsASeat(t *testing.T) {
	dist, installed := t.TempDir(), t.TempDir()
	release := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), "../scripts/release.sh", dist, "linux/"+runtime.GOARCH).CombinedOutput()
	}
	if out, err := release(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if out, err := release(); err == nil || !strings.Contains(string(out), "not empty") {
		t.Fatalf("a second release in that folder: %v\n%s", err, out)
	}

	steps := regexp.MustCompile(`(?s)    tar -xzf.*?\n\n`).Find(must(os.ReadFile("../docs/operate/install.md")))
	shell := exec.CommandContext(t.Context(), "bash", "-ec", "sha256sum -c SHA256SUMS\n"+strings.NewReplacer("amd64", runtime.GOARCH, "/usr/local/bin", installed).Replace(string(steps)))
	shell.Dir, shell.Env = dist, append(os.Environ(), "PATH="+installed+":"+os.Getenv("PATH"))
	if out, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(out), fmt.Sprintf("(protocol %d, ", protocol.Number)) {
		t.Fatalf("%v\n%s", err, out)
	}

	wantLinksToLeadSomewhere(t, filepath.Dir(must(filepath.Glob(filepath.Join(dist, "*", "README.md")))[0]))

	check(t, os.RemoveAll(dist))
	c := startWith(t, spawn.Options{Program: filepath.Join(installed, "mayfly"), Flags: []string{"--demo"}})
	morning := c.client().Route("route-1").Sailing("morning")
	eventually(t, "a seat is sold", func() bool {
		sailing, err := morning.Seats(deadline(t))
		return err == nil && strings.Contains(sailing.Map, "S")
	})
}

// Bug VA4. The repository's own test of its links is run in the unpacked archive.
func wantLinksToLeadSomewhere(t *testing.T, unpacked string) {
	test := filepath.Join(t.TempDir(), "test")
	if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", test, "..").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	links := exec.CommandContext(t.Context(), test, "-test.v", "-test.run=^TestLinksLeadSomewhere$")
	links.Dir = unpacked
	if out, err := links.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS") {
		t.Errorf("%d links in the archive lead nowhere: %v\n%.1000s", strings.Count(string(out), " links to "), err, out)
	}
}
