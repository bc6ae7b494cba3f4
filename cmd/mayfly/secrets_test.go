package main

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/daemon"
)

func TestAPasswordIsWarnedOfAndNeverQuoted(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	file := filepath.Join(t.TempDir(), "cluster.toml")
	os.WriteFile(file, []byte("[settings]\nnats = ['nats://u:sesame\"@h:1']\n[[machines]]\nhosts = ['m1']\nshards = 5\n"), 0o600)
	for arg, want := range map[string]string{
		"--store=postgres://u:sesame@h/db?sslpassword=sesame": "command line", "--store=postgres://u@h/db?password=a@sesame": "command line",
		"--nats=u:sesame@h:1": "command line", "--nats=nats://sesame@h:1": "command line", "--cluster=" + file: "nats",
		"--store=postgres://u:a@sesame@h/db": "%40", "--store=postgres://u:1/sesame@h/db": "%2F", "--store=postgres://u:1?sesame@h/db": "%3F",
		"--nats=nats://u:sesame/@h:1": "%2F", "--nats=nats://u:sesame,a@h:1": "%2C",
	} {
		var said strings.Builder
		slog.SetDefault(slog.New(slog.NewTextHandler(&said, nil)))
		var s daemon.Settings
		flags := pflag.NewFlagSet("up", pflag.PanicOnError)
		s.Bind(flags)
		flags.Parse([]string{arg, "--data", t.TempDir()})
		if err := s.Complete(flags); err != nil {
			said.WriteString(err.Error())
		}
		if !strings.Contains(said.String(), want) || strings.Contains(said.String(), "sesame") {
			t.Errorf("%s gives %q, want %q", arg, &said, want)
		}
	}
	if said := run(t, `up --nats nats://u:sesame"@h:1`); !strings.Contains(said, "--nats") || strings.Contains(said, "sesame") {
		t.Errorf("a quote in a password gives %q", said)
	}
}

func TestAWritersTextCannotSteerTheTerminal(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/streams" {
			w.WriteHeader(http.StatusConflict)
		}
		io.WriteString(w, `{"streams":[{"path":"é\u202e","content_type":"a/b;c=\"\u009b2J\""}],"detail":"é\u202e\u009b2J"}`)
	}))
	defer gateway.Close()
	for _, line := range []string{"streams --gateway ", "append s text --gateway ", "status --admin "} {
		if got := run(t, line+gateway.Listener.Addr().String()); strings.ContainsAny(got, "\u009b\u202e") || !strings.Contains(got, `é\u202e`) || !strings.Contains(got, `\u009b2J`) {
			t.Errorf("mayfly %sprints %q", line, got)
		}
	}
}
