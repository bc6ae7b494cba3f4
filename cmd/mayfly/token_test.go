package main

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// run returns what a command prints, and then its error.
func run(t *testing.T, line string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&out)
	root.SetErr(&out)
	if err := root.ExecuteContext(ctx); err != nil {
		out.WriteString(err.Error())
	}
	return out.String()
}

func TestNoCommandSendsATokenInTheClearToATLSPort(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && r.Header.Get("Authorization") != "" {
				t.Errorf("%s bears a token in the clear", r.URL)
			}
			io.WriteString(conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
			conn.Close()
		}
	}()
	t.Setenv("MAYFLY_TOKEN", "booking")
	t.Setenv("MAYFLY_ADMIN_TOKEN", "admin")
	secret := filepath.Join(t.TempDir(), "secret")
	run(t, "secret "+secret)
	for line, want := range map[string]string{
		"status --admin": "--ca", "bench --admin": "400", "seats r s --gateway": "400", "open r s --json --gateway": "400", "streams --gateway": "400",
		"up --secret-file " + secret + " --data " + t.TempDir() + " --join": "--tls",
	} {
		if got := run(t, line+" "+l.Addr().String()); !strings.Contains(got, want) {
			t.Errorf("mayfly %s printed %q, without %q", line, got, want)
		}
	}
}

func TestNoCommandSendsATokenWhereItsUserDidNotSay(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Errorf("another server is sent a token with %s", r.URL)
		}
		io.WriteString(w, `{"routes":[{"route":"route-7"}]}`)
	}))
	defer other.Close()
	named := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer named.Close()
	t.Setenv("MAYFLY_TOKEN", "booking")
	t.Setenv("MAYFLY_ADMIN_TOKEN", "admin")
	run(t, "seats r s --gateway "+named.URL)
	if got := run(t, "status --admin "+named.Listener.Addr().String()); !strings.Contains(got, "route-7") {
		t.Errorf("the redirect was not followed: %s", got)
	}
}
