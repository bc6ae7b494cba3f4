package linktest

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// outerVariable names the namespace of the process that has started this one.
const outerVariable = "MAYFLY_LINKTEST_OUTSIDE"

// A Network is a namespace that has only loopback, and only one test in it.
type Network struct {
	t   *testing.T
	cut atomic.Bool
}

// Run runs the calling test again, in a process with a network of its own, where it calls body.
// A test that has cut a link fails unless a packet was dropped. Without nft or
// a namespace it is skipped, unless CI=true.
func Run(t *testing.T, body func(*Network)) {
	here, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		t.Fatal(err)
	}
	if outer := os.Getenv(outerVariable); outer == "" || outer == here {
		runInside(t, here)
		return
	}
	if err := raiseLoopback(); err != nil {
		cannot(t, err)
	}
	if _, err := nft(rules); err != nil {
		cannot(t, err)
	}
	n := &Network{t: t}
	body(n)
	if count, err := nft("list counter ip cuts dropped"); err != nil || n.cut.Load() && strings.Contains(count, "packets 0 ") {
		t.Errorf("no packet was dropped, so the test has not met its fault (%v)", err)
	}
}

func runInside(t *testing.T, here string) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run="+pattern, "-test.v", "-test.timeout=5m", fmt.Sprint("-test.short=", testing.Short()))
	cmd.Env = append(os.Environ(), outerVariable+"="+here, "PATH="+os.Getenv("PATH")+":/usr/sbin")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if uid, gid := os.Getuid(), os.Getgid(); uid != 0 { // it keeps its name, since PostgreSQL will not run as root
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		cmd.SysProcAttr.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN}
	}
	out, err := cmd.CombinedOutput()
	if cmd.Process == nil {
		cannot(t, err)
	}
	told := "| " + strings.ReplaceAll(string(out), "\n", "\n| ") // so that no tool takes its verdicts for this run's
	switch {
	case err == nil && strings.Contains(told, "--- PASS: "+t.Name()+" ("):
		t.Log(told)
	case err == nil && strings.Contains(told, "--- SKIP: "+t.Name()+" ("):
		t.Skip(told)
	default:
		t.Errorf("in its own network: %v\n%s", err, told)
	}
}

func cannot(t *testing.T, err error) {
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI must not skip a test that needs a network namespace and nftables: %v", err)
	}
	t.Skipf("it needs a network namespace and nftables (apt-get install nftables): %v", err)
}

func raiseLoopback() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	lo, _ := unix.NewIfreq("lo")
	lo.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, lo)
}

// nft runs some commands as one transaction.
func nft(commands ...string) (string, error) {
	out, err := exec.Command("nft", strings.Join(commands, "\n")).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("nft: %w: %s", err, out)
	}
	return string(out), nil
}
