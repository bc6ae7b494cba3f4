package logs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// That is what systemd gives a service.
func TestACrashDoesNotWaitForASocket(t *testing.T) {
	if os.Getenv("LOGS_TEST_CRASH") != "" {
		NeverWait()
		for syscall.Sendto(syscall.Stderr, []byte("\n"), syscall.MSG_DONTWAIT, nil) == nil {
		}
		panic("a crash")
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(ends[0])
	socket := os.NewFile(uintptr(ends[1]), "log")
	defer socket.Close()
	crash(t, socket)
}

// Ctrl-S stops one.
func TestACrashDoesNotWaitForATerminal(t *testing.T) {
	if os.Getenv("LOGS_TEST_CRASH") != "" {
		NeverWait()
		panic("a crash")
	}
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer master.Close()
	n, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)); err != nil {
		t.Fatal(err)
	}
	fd, err := syscall.Open(fmt.Sprint("/dev/pts/", n), syscall.O_WRONLY|syscall.O_NOCTTY|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	terminal := os.NewFile(uintptr(fd), "log")
	defer terminal.Close()
	if err := unix.IoctlSetInt(fd, unix.TCXONC, unix.TCOOFF); err != nil {
		t.Fatal(err)
	}
	crash(t, terminal)
}

// crash runs the test again in a process that is to crash, and must end.
func crash(t *testing.T, stderr *os.File) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	cmd.Env, cmd.Stderr = append(os.Environ(), "LOGS_TEST_CRASH=1"), stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 2 {
		t.Errorf("the process that crashed ended with %v", err)
	}
}
