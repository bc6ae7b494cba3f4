package auth

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestOnlyLoopbackDoesWithoutAToken(t *testing.T) {
	for addr, exposed := range map[string]bool{
		"127.0.0.1:80": false, "127.9.9.9:80": false, "[::1]:80": false, "localhost:80": false,
		":80": true, "0.0.0.0:80": true, "[::]:80": true, "10.0.0.1:80": true, "localhost.example.com:80": true,
	} {
		if err := (Security{}).CheckListen(addr); errors.Is(err, ErrExposed) != exposed {
			t.Errorf("%s without a token: %v", addr, err)
		}
		if err := (Security{Token: "t"}).CheckListen(addr); err != nil {
			t.Errorf("%s with a token: %v", addr, err)
		}
	}
}

func TestAdmits(t *testing.T) {
	s := Security{Token: "sesame"}
	for token, want := range map[string]bool{"sesame": true, "": false, "sesam": false, "sesame ": false} {
		if s.Admits(token) != want {
			t.Errorf("%q: want %t", token, want)
		}
	}
}

func TestSecretsAreNotPrintedOrPassedToClients(t *testing.T) {
	s := Security{Token: "sesame", Cert: "cert", Key: "sesame"}
	if text := fmt.Sprintf("%v %+v", s, struct{ S Security }{s}); strings.Contains(text, "sesame") {
		t.Error(text)
	}
	if s.Client().Key != "" {
		t.Error("a client gets the server's key")
	}
}
