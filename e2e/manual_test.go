package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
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

// Bug BK3. The image has the programs, and no data on zones.
func TestATimeZoneNeedsNoFiles(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("chroot needs root")
	}
	inImage := func(zone string, args ...string) string {
		cmd := exec.CommandContext(deadline(t), "/mayfly", args...)
		cmd.Env, cmd.Dir, cmd.SysProcAttr = []string{"TZ=" + zone}, "/", &syscall.SysProcAttr{Chroot: bin}
		out, _ := cmd.CombinedOutput()
		return string(out)
	}
	if out := inImage("Europe/Oslo", "open", "route-1", "noon", "--gateway", "127.0.0.1:0", "--departs", "2030-10-27T02:30"); !strings.Contains(out, "02:30+02:00") {
		t.Errorf("Oslo's autumn night is not known: %s", out)
	}
	if out := inImage("Europe/Olso", "sailings", "route-1", "--gateway", "127.0.0.1:0"); !strings.Contains(out, "no time zone") {
		t.Errorf("a misspelt zone passes: %s", out)
	}
}

// Bug BK10. A module that has only what `go get` was asked for must have all that the page offers it.
func TestTheManualGetsEachPackageThatItOffers(t *testing.T) {
	t.Parallel()
	line := regexp.MustCompile(`(?m)^    go get (.*)`).FindStringSubmatch(string(must(os.ReadFile("../docs/operate/install.md"))))[1]
	needs := func(packages ...string) []string {
		list := append([]string{"list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}"}, packages...)
		return strings.Fields(string(must(exec.CommandContext(t.Context(), "go", list...).Output())))
	}
	got := needs(strings.Fields(strings.ReplaceAll(line, "@latest", ""))...)
	for _, module := range needs("..", "../ferrybook/client") {
		if !slices.Contains(got, module) {
			t.Fatalf("go get %s leaves out %s", line, module)
		}
	}
}
