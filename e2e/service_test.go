package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// service starts `up` as a service manager would, and returns its output once that has a word in it.
func service(t *testing.T, attributes syscall.SysProcAttr, word string, flags ...string) (*exec.Cmd, io.Closer) {
	t.Helper()
	data := filepath.Join(t.TempDir(), "data")
	_, err := command(t, nil, "init", "--data", data)
	check(t, err)
	up := exec.CommandContext(deadline(t), program("mayfly"), append([]string{"up", "--data", data, "--routes", "1", "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0"}, flags...)...)
	log, err := up.StdoutPipe()
	check(t, err)
	up.Stderr, up.SysProcAttr = up.Stdout, &attributes
	if err := up.Start(); err != nil && attributes.Cloneflags != 0 {
		t.Skipf("this user may make no namespace: %v", err)
	} else {
		check(t, err)
	}
	t.Cleanup(func() { up.Wait() })
	var said string
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if said += lines.Text() + "\n"; strings.Contains(said, word) {
			return up, log
		}
	}
	t.Fatalf("up has ended:\n%s", said)
	return nil, nil
}

func stopsCleanly(t *testing.T, up *exec.Cmd) {
	t.Helper()
	check(t, up.Process.Signal(syscall.SIGTERM))
	check(t, up.Wait())
}

// children returns those whose command lines have a word.
func children(parent int, word string) (pids []int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, _ := p.Stat(); stat.PPID == parent {
			if args, _ := p.CmdLine(); strings.Contains(strings.Join(args, " "), word) {
				pids = append(pids, p.PID)
			}
		}
	}
	return pids
}

// restartLauncher kills the launcher, which `up` logs, and returns its workers once there is another.
func restartLauncher(t *testing.T, up *exec.Cmd) (workers []int) {
	t.Helper()
	was := children(up.Process.Pid, "launcher-0")[0]
	workers = children(was, "")
	check(t, syscall.Kill(was, syscall.SIGKILL))
	eventually(t, "the launcher has been restarted", func() bool {
		return slices.ContainsFunc(children(up.Process.Pid, "launcher-0"), func(pid int) bool { return pid != was })
	})
	return workers
}

func TestUpOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	up, log := service(t, syscall.SysProcAttr{}, "Ready")
	log.Close()
	restartLauncher(t, up)
	stopsCleanly(t, up)
}

func TestAsAContainersFirstProcessUpReapsOrphans(t *testing.T) {
	t.Parallel()
	up, _ := service(t, syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWPID | syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}, "Ready")
	orphans := restartLauncher(t, up)
	eventually(t, "the launcher's workers are gone", func() bool {
		return len(orphans) > 0 && !slices.ContainsFunc(orphans, func(pid int) bool { return syscall.Kill(pid, 0) == nil })
	})
	stopsCleanly(t, up)
}

func TestUpStopsCleanlyWhileItWaitsForItsStore(t *testing.T) {
	t.Parallel()
	up, _ := service(t, syscall.SysProcAttr{}, "waiting", "--store", pgtest.Reserve(t).URL)
	stopsCleanly(t, up)
}

func TestSIGHUPToTheWholeGroupEndsNothing(t *testing.T) {
	t.Parallel()
	c := start(t)
	check(t, syscall.Kill(-c.PID(), syscall.SIGHUP))
	eventually(t, "up has answered", func() bool { return strings.Contains(c.Output(), "SIGHUP") })
	_, err := c.client().Route("route-1").Sailing("noon").Open(deadline(t), 8)
	check(t, err)
	if strings.Contains(c.Output(), "hangup") || c.totals().Counters[admin.WorkersKilled] > 0 {
		t.Error("it has ended a server or a worker")
	}
}

func TestRoutesBeyondAServicesLimitsAreRefused(t *testing.T) {
	t.Parallel()
	out, err := exec.CommandContext(deadline(t), "sh", "-c", `ulimit -n 128; exec "$0" up --nodes-per-worker 1 --data "$1"`, program("mayfly"), t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "open files") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestALoadBalancersHealthChecksAreAnsweredAndNotLogged(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_TOKEN=book", "MAYFLY_ADMIN_TOKEN=adm"}, Flags: []string{"--tls"}})
	for _, addr := range []string{c.Listen, c.Admin} {
		bare, err := net.Dial("tcp", addr)
		check(t, err)
		bare.Close()
		for _, line := range []string{"GET /readyz HTTP/1.0", "HEAD /readyz HTTP/1.0", "HEAD /readyz HTTP/1.1\r\nHost: ferry\r\nConnection: close"} {
			conn, err := auth.Security{CA: c.CA()}.Dial(deadline(t), addr, strings.ToLower(strings.Fields(line)[2]))
			check(t, err)
			fmt.Fprint(conn, line+"\r\n\r\n")
			answer, _ := io.ReadAll(conn)
			conn.Close()
			if head, body, _ := strings.Cut(string(answer), "\r\n\r\n"); !strings.Contains(head, " 200 OK") || (body == "") != strings.HasPrefix(line, "HEAD") {
				t.Errorf("%q at %s gets %q", line, addr, answer)
			}
		}
		if strings.Contains(c.Output(), bare.LocalAddr().String()) {
			t.Error("a bare connection was logged")
		}
	}
}
