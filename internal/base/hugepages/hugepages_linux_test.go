package hugepages

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// flagsAt returns the kernel's flags for the mapping that holds an address.
func flagsAt(t *testing.T, address uintptr) string {
	text, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	within := false
	for line := range strings.Lines(string(text)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			within = from <= address && address < to
		} else if within && strings.HasPrefix(line, "VmFlags:") {
			return line
		}
	}
	return ""
}

var kept []byte

// This fails if a later Go maps its heap anew, or hands out other addresses first.
func TestTheHeapGrowsIntoHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	heap := Ask(64 << 20)
	kept = bytes.Repeat([]byte{7}, 32<<20)
	if flags := flagsAt(t, rangeOf(kept[16<<20:]).start); !strings.Contains(flags, " hg") {
		t.Errorf("new memory is not advised to be huge: %s", flags)
	}
	heap.Prepare(1 << 30)
	if n := bytes.Count(kept, []byte{7}); n != len(kept) {
		t.Errorf("Prepare changed %d bytes", len(kept)-n)
	}
}
