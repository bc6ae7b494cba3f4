package auth

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestACommentInATokenFileIsNoToken(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(file, []byte("# new\r\nfirst#1\u00a0\r\n\r\n  # old\r\nsecond\r\n#"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TOKEN_FILE", file)
	s, err := FromEnv("TOKEN")
	if err != nil || s.Token != "first#1" || !slices.Equal(s.Gate().list.Load().tokens, []string{"first#1", "second"}) {
		t.Errorf("it presents %q, and admits %q: %v", s.Token, s.Gate().list.Load().tokens, err)
	}
}
