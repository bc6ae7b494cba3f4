package deploy_test

import (
	"os"
	"strings"
	"testing"
)

// Bug XF8. By default systemd stops the whole unit when the kernel kills any of its processes for want of memory.
func TestTheUnitOutlivesAWorkerThatRunsOutOfMemory(t *testing.T) {
	text, err := os.ReadFile("mayfly.service")
	check(t, err)
	_, service, _ := strings.Cut(string(text), "[Service]")
	if service, _, _ = strings.Cut(service, "\n["); !strings.Contains(service, "\nOOMPolicy=continue\n") {
		t.Error("a worker's death would stop its machine's shards and gateways")
	}
}
