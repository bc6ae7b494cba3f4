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

// Ctrl-S stops one. Where no terminal can be made, another device shows that a write would not wait.
func TestACrashDoesNotWaitForATerminal(t *testing.T) {
	if os.Getenv("LOGS_TEST_CRASH") != "" {
		NeverWait()
		if flags, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK == 0 {
			os.Exit(1)
		}
		panic("a crash")
	}
	device, err := stoppedTerminal(t)
	if err != nil {
		t.Logf("%s stands in for a terminal: %v", os.DevNull, err)
		if device, err = openDevice(t, os.DevNull); err != nil {
			t.Fatal(err)
		}
	}
	crash(t, device)
}

func stoppedTerminal(t *testing.T) (*os.File, error) {
	master, err := openDevice(t, "/dev/ptmx")
	if err != nil {
		return nil, err
	}
	n, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)); err != nil {
		return nil, err
	}
	terminal, err := openDevice(t, fmt.Sprint("/dev/pts/", n))
	if err != nil {
		return nil, err
	}
	return terminal, unix.IoctlSetInt(int(terminal.Fd()), unix.TCXONC, unix.TCOOFF)
}

// openDevice opens one so that writes wait, as a shell does.
func openDevice(t *testing.T, path string) (*os.File, error) {
	fd, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NOCTTY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	f := os.NewFile(uintptr(fd), path)
	t.Cleanup(func() { f.Close() })
	return f, nil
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
