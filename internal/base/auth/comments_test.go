package auth

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestAHeadingInATokenFileIsNoToken(t *testing.T) {
	for _, line := range []string{"[shop]", "[[tokens]]", "shop:", "---", "=======", "```", "```text", "}", "//old", ";shop", "--shop--", "EOF", "log", ",log:route-1", "seats,log"} {
		if _, err := fromFile(t, "name=shop token=sesame allow=sell\n"+line); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q is a token with every right: %v", line, err)
		}
	}
	for _, token := range []string{"//0k3Jx+Qm1vZ8aT4w5bYg==", "--x_Q3k9", "[p4$$w0rd!", "user:secret", "logbook"} {
		if s, err := fromFile(t, "first\n"+token); err != nil || !s.Admits(token) {
			t.Errorf("%q is no token: %v", token, err)
		}
	}
}
