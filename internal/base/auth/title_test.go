package auth

import (
	"strings"
	"testing"
)

// Bug K141.
func TestATitleAmongShortSecretsGrantsNothing(t *testing.T) {
	const kiosk = "name=kiosk allow=seats token=kiosk-123"
	files := []string{"n", "nam\n", "Token"} // which are cut short
	for _, title := range []string{"shop-2027", "production-tokens-of-the-shop-2027-and-of-the-kiosks-in-the-harbour"} {
		files = append(files, title+"\n\n"+kiosk, title+"\nkiosk-123", title+"\n# "+kiosk)
	}
	for _, file := range files {
		if _, err := parseTokenFile([]byte(file)); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("line 1 of %q is a token with every right: %v", file, err)
		}
	}
	if _, err := parseTokenFile([]byte("\r\nkiosk-123\r\n\r\n")); err != nil {
		t.Errorf("a file that is only a secret is refused: %v", err)
	}
}
