package charttest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A container is what a container runtime is given. It runs as process 1, with no capabilities.
type container struct {
	Hostname, Network string // the latter is the file of a namespace
	Root              string // an empty folder
	Mounts            []mount
	ReadOnly          bool
	User, Group       int
	Groups            []int
	Args, Env         []string
}

type mount struct {
	From, At string
	ReadOnly bool
}

const envContainer = "CHARTTEST_CONTAINER"

func TestMain(m *testing.M) {
	if spec := os.Getenv(envContainer); spec != "" {
		var c container
		do(json.Unmarshal([]byte(spec), &c))
		c.become()
	}
	m.Run()
}

func (c container) command() *exec.Cmd {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = []string{envContainer + "=" + string(must(json.Marshal(c)))}
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWUTS, Unshareflags: unix.CLONE_NEWNS}
	return cmd
}

func do(err error) {
	if err != nil {
		panic(err)
	}
}

func (c container) become() {
	runtime.LockOSThread()
	do(unix.Setns(must(unix.Open(c.Network, unix.O_RDONLY|unix.O_CLOEXEC, 0)), unix.CLONE_NEWNET))
	do(unix.Sethostname([]byte(c.Hostname)))
	do(unix.Mount("root", c.Root, "tmpfs", 0, "mode=755"))
	const readOnly = unix.MS_REMOUNT | unix.MS_BIND | unix.MS_RDONLY
	for _, m := range append(c.Mounts, mount{From: os.DevNull, At: os.DevNull}) {
		at := filepath.Join(c.Root, m.At)
		do(os.MkdirAll(filepath.Dir(at), 0o755))
		if must(os.Stat(m.From)).IsDir() {
			do(os.Mkdir(at, 0o755))
		} else {
			do(os.WriteFile(at, nil, 0o644))
		}
		do(unix.Mount(m.From, at, "", unix.MS_BIND, ""))
		if m.ReadOnly {
			do(unix.Mount("", at, "", readOnly, ""))
		}
	}
	do(os.Mkdir(c.Root+"/proc", 0o755))
	do(unix.Mount("proc", c.Root+"/proc", "proc", 0, ""))
	if c.ReadOnly {
		do(unix.Mount("", c.Root, "", readOnly, ""))
	}
	do(unix.Chroot(c.Root))
	do(unix.Chdir("/"))
	do(syscall.Setgroups(c.Groups))
	do(syscall.Setgid(c.Group))
	do(syscall.Setuid(c.User))
	do(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	panic(fmt.Sprint(c.Args, unix.Exec(c.Args[0], c.Args, c.Env)))
}
