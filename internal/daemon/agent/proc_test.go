package agent

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestAChildIsCountedOnceAliveAndOnceReaped(t *testing.T) {
	self := os.Getpid()
	base := familyCPU(self, nil)
	child := exec.Command("/bin/sh", "-c", "while :; do :; done")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	children := []int{child.Process.Pid}
	for familyCPU(self, children) < base+0.2 {
		time.Sleep(10 * time.Millisecond)
	}
	child.Process.Kill()
	child.Wait()
	used := (child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Seconds()
	if got := familyCPU(self, children) - base; got < used-0.03 || got > used+0.03 {
		t.Errorf("it used %.2f s, and %.2f s were counted", used, got)
	}
}
