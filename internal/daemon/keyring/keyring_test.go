package keyring

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestOneSecretMakesTheSameCredentialsEverywhere(t *testing.T) {
	secret := NewSecret()
	a, b := New(secret, true), New(secret[:len(secret)-1], true) // with and without the newline
	if a.Link("store") != b.Link("store") {
		t.Error("two machines disagree on a link")
	}
	if a.Link("store").Admits(a.Link("mail").Token) {
		t.Error("one link's token opens another")
	}
	if a.Link("store").Admits(New(NewSecret(), true).Link("store").Token) {
		t.Error("another cluster's token is admitted")
	}
}

func TestAClientTrustsOnlyItsOwnLink(t *testing.T) {
	k := New(NewSecret(), true)
	for _, tc := range []struct {
		name           string
		server, client auth.Security
		want           bool
	}{
		{"same link", k.Link("store"), k.Link("store").Client(), true},
		{"another link", k.Link("mail"), k.Link("store").Client(), false},
		{"another cluster", New(NewSecret(), true).Link("store"), k.Link("store").Client(), false},
		{"public port", k.Public("", "localhost", "127.0.0.1"), auth.Security{CA: k.CA()}, true},
		{"public port of another host", k.Public("", "elsewhere"), auth.Security{CA: k.CA()}, false},
	} {
		t.Run(tc.name, func(t *testing.T) {
			l, err := tc.server.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			go func() {
				if c, err := l.Accept(); err == nil {
					c.(*tls.Conn).Handshake()
					c.Close()
				}
			}()
			c, err := tc.client.Dial(t.Context(), l.Addr().String())
			if err == nil {
				c.Close()
			}
			if (err == nil) != tc.want {
				t.Errorf("dial: %v", err)
			}
		})
	}
}

func TestReadSecretRefusesWeakFiles(t *testing.T) {
	for _, tc := range []struct {
		secret []byte
		mode   os.FileMode
		want   bool
	}{{NewSecret(), 0o600, true}, {NewSecret(), 0o644, false}, {[]byte("hunter2"), 0o600, false}} {
		path := filepath.Join(t.TempDir(), "secret")
		os.WriteFile(path, tc.secret, 0o600)
		os.Chmod(path, tc.mode)
		if _, err := ReadSecret(path); (err == nil) != tc.want {
			t.Errorf("%d bytes, mode %v: %v", len(tc.secret), tc.mode, err)
		}
	}
}

func TestASecretMayBeOpenOnlyToAGroupOfTheProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	os.WriteFile(path, NewSecret(), 0o600)
	for _, mode := range []os.FileMode{0o660, 0o440} { // a volume's, and a mounted secret's
		os.Chmod(path, mode)
		if _, err := ReadSecret(path); err != nil {
			t.Errorf("mode %v: %v", mode, err)
		}
	}
	if os.Chown(path, -1, 54321) != nil {
		t.Skip("only root can give a file to another group")
	}
	if _, err := ReadSecret(path); err == nil {
		t.Error("a secret that another group may read is taken")
	}
}
