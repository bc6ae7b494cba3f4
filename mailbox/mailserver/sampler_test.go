package mailserver

import (
	"strings"
	"testing"
)

// A version of NATS without that variable would still link.
func TestTheSamplersFileIsWithinReach(t *testing.T) {
	if !strings.HasPrefix(sampledFile, "/proc/") {
		t.Errorf("it is %q", sampledFile)
	}
}
