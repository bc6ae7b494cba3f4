package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/daemon/keyring"
)

func TestTLSRefusesAnOutsideLinkThatIsNotVerified(t *testing.T) {
	const nats, postgres = "needs a tls:// URL", "needs sslmode=verify-full"
	for _, c := range []struct{ flags, env, refusal string }{
		{"--nats nats://n1:4222", "", ""},
		{"--store postgres://db/mayfly", "", ""},

		{"--tls --nats nats://n1:4222", "", nats},
		{"--tls --nats n1:4222", "", nats},
		{"--tls --nats ws://n1:4222", "", nats},
		{"--tls --nats tls://n1:4222,nats://user:hunter2@n2:4222", "", nats},
		{"--tls --nats tls://n1:4222", "", ""},
		{"--tls --nats nats://n1:4222 --nats-ca ca.pem", "", ""},
		{"--tls --nats nats://n1:4222?insecure=true", "", ""},

		{"--tls --store postgres://user:hunter2@db/mayfly", "", postgres},
		{"--tls", "MAYFLY_STORE=postgresql://db/mayfly", postgres},
		{"--tls --store postgres://db/mayfly?sslmode=allow", "", postgres},
		{"--tls --store postgres://db/mayfly?sslmode=prefer", "", postgres},
		{"--tls --store postgres://db/mayfly?sslmode=require", "", postgres},
		{"--tls --store postgres://db/mayfly?sslmode=verify-ca", "", postgres},
		{"--tls --store postgres://db/verify-full", "", postgres},
		{"--tls --store postgres://db/mayfly", "PGSSLMODE=disable", postgres},
		{"--tls --store postgres://db/mayfly?sslmode=require", "PGSSLMODE=verify-full", postgres},
		{"--tls --store postgres://db1/mayfly?sslmode=verify-full --store postgres://db2/mayfly", "", postgres},
		{"--tls --store postgres://db1,db2/mayfly?sslmode=verify-full", "", ""},
		{"--tls --store postgres://db/mayfly", "PGSSLMODE=verify-full", ""},
		{"--tls --store postgres:///mayfly?host=/run/postgresql", "", ""},
		{"--tls --store postgres://db/mayfly?sslmode=disable", "", ""},
		{"--tls --store postgres://db/mayfly?sslmode=require&insecure=true", "", ""},
	} {
		t.Run(c.env+" "+c.flags, func(t *testing.T) {
			t.Setenv("PGSSLMODE", "")
			if name, value, ok := strings.Cut(c.env, "="); ok {
				t.Setenv(name, value)
			}
			var s Settings
			flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
			s.Bind(flags)
			if err := flags.Parse(append(strings.Fields(c.flags), "--data", t.TempDir())); err != nil {
				t.Fatal(err)
			}
			switch err := s.Complete(flags); {
			case err == nil && c.refusal != "":
				t.Error("it was let through")
			case err != nil && (c.refusal == "" || !strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), "hunter2")):
				t.Errorf("it was refused: %v", err)
			}
		})
	}
}

// An empty authority or certificate would mean a link without TLS.
func TestAnEmptyAuthorityOrCertificateIsRefused(t *testing.T) {
	empty := filepath.Join(t.TempDir(), "empty.pem")
	if err := os.WriteFile(empty, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	for flag, s := range map[string]Settings{"--nats-ca": {NATSCA: empty}, "--tls-cert": {CertFile: empty, KeyFile: empty}} {
		m := &machine{Settings: s}
		if _, err := m.makeLinks(keyring.New(keyring.NewSecret(), true)); err == nil || !strings.Contains(err.Error(), "is empty") {
			t.Errorf("%s: %v", flag, err)
		}
	}
}
