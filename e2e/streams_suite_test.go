package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/streams"
)

// node returns a command of Node.js, in a copy of testdata/durablestreams that has the protocol's own
// packages. If they are not installed the test is skipped, or fails if this is CI.
func node(t *testing.T, args ...string) *exec.Cmd {
	modules, err := filepath.Abs("../bin/durablestreams/node_modules")
	if err == nil {
		_, err = os.Stat(filepath.Join(modules, "vitest"))
	}
	if err != nil {
		give := t.Skip
		if os.Getenv("CI") == "true" {
			give = t.Fatal
		}
		give("the Durable Streams suite and client are not installed: run `make streams-suite`, which needs Node.js 20.19 or later")
	}
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir = t.TempDir()
	check(t, os.CopyFS(cmd.Dir, os.DirFS("testdata/durablestreams")))
	check(t, os.Symlink(modules, filepath.Join(cmd.Dir, "node_modules")))
	return cmd
}

// The cluster has the usual store delay, and has never had a stream. Some cases make hundreds of calls one
// after another, a random number of them, so they get more than the runner's usual five seconds.
func TestTheDurableStreamsSuitePasses(t *testing.T) {
	const core, forks = 250, 82
	suite := node(t, "node_modules/vitest/vitest.mjs", "run", "--testTimeout=60000", "--reporter=json", "--outputFile=report.json")
	c := start(t)
	suite.Env = append(os.Environ(), "GATEWAY="+c.URL())
	output, _ := suite.CombinedOutput()
	data, err := os.ReadFile(filepath.Join(suite.Dir, "report.json"))
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var report struct {
		TestResults []struct {
			AssertionResults []struct {
				FullName, Status string
				FailureMessages  []string
			}
		}
	}
	check(t, json.Unmarshal(data, &report))
	passed := map[bool]int{}
	for _, file := range report.TestResults {
		for _, r := range file.AssertionResults {
			switch r.Status {
			case "passed":
				passed[strings.HasPrefix(r.FullName, "Fork - ")]++
			case "failed":
				t.Errorf("%s:\n%.600s", r.FullName, strings.Join(r.FailureMessages, "\n"))
			}
		}
	}
	if passed[false] != core || passed[true] != forks {
		t.Errorf("%d of %d core cases passed, and %d of %d on forks\n%s", passed[false], core, passed[true], forks, output)
	}
}

// streamLeaders returns the workers that lead the groups of some streams, once those have settled.
func (c cluster) streamLeaders(paths ...string) (workers []admin.Process) {
	for _, path := range paths {
		name := streams.GroupNames()[streams.GroupOf(path)]
		eventually(c.t, name+" exists", func() bool { return c.admin("GET", "/v1/routes/"+name, nil, nil) == nil })
		r := c.settled(name)
		if p := c.process(r.Nodes[r.Leader-1].Worker); !slices.ContainsFunc(workers, func(w admin.Process) bool { return w.ID == p.ID }) {
			workers = append(workers, p)
		}
	}
	return workers
}

func TestTheStockStreamsClientOutlivesLeaders(t *testing.T) {
	const kills = 6
	stock := node(t, "stock.js")
	c := start(t)
	var output bytes.Buffer
	stock.Env, stock.Stdout, stock.Stderr = append(os.Environ(), "GATEWAY="+c.URL()), &output, &output
	input, err := stock.StdinPipe()
	check(t, err)
	check(t, stock.Start())
	for range kills {
		time.Sleep(time.Second)
		for _, leader := range c.streamLeaders("stock/plain", "stock/producer", "stock/bulk") {
			c.signal(leader, syscall.SIGKILL)
		}
	}
	time.Sleep(time.Second)
	input.Close()
	defer time.AfterFunc(patience, func() { stock.Process.Kill() }).Stop()
	if err := stock.Wait(); err != nil || strings.Count(output.String(), "each read once") != 3 {
		t.Errorf("%v: %.4000s", err, &output)
	}
	t.Logf("%.500s", &output)
}
