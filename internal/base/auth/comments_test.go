package auth

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestACommentInATokenFileIsNoToken(t *testing.T) {
	file, second := filepath.Join(t.TempDir(), "tokens"), strings.Repeat("2", 64)
	if err := os.WriteFile(file, []byte("# new\r\nname=a allow=all token=first#001\u00a0\r\n\r\n  # old\r\n"+second+"\r\n#"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TOKEN_FILE", file)
	s, err := FromEnv("TOKEN")
	if err != nil || s.Token != "first#001" || !slices.Equal(s.Gate().list.Load().tokens, []string{"first#001", second}) {
		t.Errorf("it presents %q, and admits %q: %v", s.Token, s.Gate().list.Load().tokens, err)
	}
}

func TestAHeadingInATokenFileIsNoToken(t *testing.T) {
	for _, line := range []string{"[shop]", "[[tokens]]", "shop:", "---", "=======", "```", "```text", "}", "//old", ";shop", "--shop--", "EOF", "log", ",log:route-1", "seats,log"} {
		if _, err := fromFile(t, "name=shop token=sesame allow=sell\n"+line); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q is a token with every right: %v", line, err)
		}
	}
	for _, token := range []string{"0k3//x+Qm1vZ8aT4w5bYg==", "x--_Q3k9", "p4$$w0rd[!", "user:secret", "logbook7"} {
		if s, err := fromFile(t, token+"\n"); err != nil || !s.Admits(token) {
			t.Errorf("%q is no token: %v", token, err)
		}
	}
}

func TestASlipInATokenFileGrantsNothing(t *testing.T) {
	secret, other := strings.Repeat("0a1b", 16), strings.Repeat("2c3d", 16)
	const kiosk = "name=kiosk allow=seats token="
	slips := []string{kiosk + "kiosk-1\n\nw", kiosk + "kiosk-1\n\nProduction"}
	for _, word := range []string{"kiosks", "w", "1", "name", "production-tokens-2027", "//" + other, ";" + other, "!" + other} {
		slips = append(slips, "\n\n"+word+"\n"+kiosk+secret, "\n"+kiosk+secret+"\n"+word, "\n"+secret+"\n"+word)
	}
	for cut := 1; cut < len(secret); cut++ {
		slips = append(slips, "\n"+kiosk+secret[:cut]+"\r\n"+secret[cut:])
	}
	for _, file := range slips {
		if _, err := parseTokenFile([]byte(file)); err == nil || !strings.Contains(err.Error(), "line 3") || strings.Contains(err.Error(), "2c3d") {
			t.Errorf("line 3 of %q is a token with every right: %v", file, err)
		}
	}
	for _, file := range []string{other, secret + "\n" + other, other + "\n" + kiosk + secret, kiosk + secret + "\n" + other, kiosk + "k\n\n" + other} {
		if l, err := parseTokenFile([]byte(file)); err != nil || !l.grants[digestOf(other)].Has(All) {
			t.Errorf("%q: %v", file, err)
		}
	}
}
