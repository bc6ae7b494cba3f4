package logs

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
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
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	cmd.Env, cmd.Stderr = append(os.Environ(), "LOGS_TEST_CRASH=1"), socket
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 2 {
		t.Errorf("the process that crashed ended with %v", err)
	}
}
