package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Bug WC2. The page's commands are typed into the cluster that `make run` leaves.
func TestTheFerryLinesDayCanBeTypedAsItIsWritten(t *testing.T) {
	t.Parallel()
	c := start(t, "--demo")
	eventually(t, "the first seat is sold", func() bool { return strings.Contains(c.Output(), "Sold seat") })

	page := string(must(os.ReadFile("../docs/build/ferries.md")))
	script := ""
	for _, line := range regexp.MustCompile(`(?m)^    (?:\$ )?((?:booking=|bin/mayfly ).*)`).FindAllStringSubmatch(page, -1) {
		if strings.Contains(line[1], "hold-journey") { // a reader copies the name that it prints
			line[1] = "journey=$(" + line[1] + " | sed -n '1s/ .*//p')"
		}
		script += strings.NewReplacer("bin/mayfly", program("mayfly"), "j9-5k2hq0xa", "$journey").Replace(line[1]) + "\n"
	}
	shell := exec.CommandContext(deadline(t), "bash", "-exo", "pipefail", "-c", script)
	shell.Env = append(os.Environ(), "MAYFLY_GATEWAY="+c.URL())
	if out, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(out), `,sold,1+2+3,"cabins=1,lane_cm=700",ada,blue estate,1,false,`) {
		t.Fatalf("%v\n%s", err, out)
	}
}
