package supervisor

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// sleeper copies its input to a file, and waits.
func sleeper(id, file, input string) Spec {
	return Spec{ID: id, Args: []string{"/bin/sh", "-c", `cat >>"$0"; exec sleep 600`, file}, Input: []byte(input)}
}

func await(t *testing.T, file, want string) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if got, _ := os.ReadFile(file); string(got) == want {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("the inputs so far are %q, want %q", got, want)
		}
	}
}

func TestOnlyChangedChildrenAreRestarted(t *testing.T) {
	var s Supervisor
	defer s.Set(nil)
	a, b := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	s.Set([]Spec{sleeper("a", a, "1"), sleeper("b", b, "1")})
	await(t, a, "1")
	await(t, b, "1")
	before := s.Status()

	s.Signal("b", syscall.SIGSTOP, 0)
	s.Set([]Spec{sleeper("a", a, "1"), sleeper("b", b, "2")})
	await(t, b, "12")
	if s.Status()[0] != before[0] || syscall.Kill(before[1].PID, 0) == nil {
		t.Errorf("%+v became %+v", before, s.Status())
	}
}

func TestAKilledChildStaysDownUntilItIsResumed(t *testing.T) {
	var s Supervisor
	defer s.Set(nil)
	file := filepath.Join(t.TempDir(), "a")
	s.Set([]Spec{sleeper("a", file, "1")})
	await(t, file, "1")

	s.Signal("a", syscall.SIGKILL, time.Hour)
	time.Sleep(lastWait)
	if status := s.Status()[0]; status.PID != 0 {
		t.Fatalf("it is running: %+v", status)
	}
	s.Signal("a", syscall.SIGCONT, 0)
	await(t, file, "11")
	if status := s.Status()[0]; status.Restarts != 1 {
		t.Errorf("%+v", status)
	}
}
