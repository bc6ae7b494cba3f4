package agent

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAProcessStuttersUntilItIsRemoved(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	pid := sleeper.Process.Pid
	stopped := func() bool { return stat(pid).State == "T" }

	var s stutter
	s.add("sleeper", pid)
	for _, want := range []bool{true, false, true, false, true} {
		for deadline := time.Now().Add(time.Minute); stopped() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("stopped never became %t", want)
			}
		}
	}

	s.remove([]string{"sleeper"})
	sleeper.Process.Signal(syscall.SIGCONT)
	for range 20 {
		time.Sleep(stutterPeriod / 8)
		if stopped() {
			t.Fatal("it was stopped again")
		}
	}

	sleeper.Process.Kill()
	sleeper.Wait()
	if s.add("sleeper", pid) {
		t.Error("a process that has ended was made to stutter")
	}
}
