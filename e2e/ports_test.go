package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

func TestNobodyTakesAPortWhileItsServerIsDown(t *testing.T) {
	t.Parallel()
	// The machine's own address is 127.0.0.1, so the gateways' ports are on another.
	listen := must(port.Reserve("127.0.0.2:0"))
	defer listen.Release()
	c := startWith(t, spawn.Options{Listen: listen.Address, Flags: []string{"--gateways", "2", "--routes", "1"}})
	addresses := append(must(datadir.ReadCard(c.Dir)).Store.Shards[:1], c.Listen)
	down := append(c.processes(admin.KindGateway), c.process("store-0"))
	var revivals []func()
	for _, p := range down {
		if revivals = append(revivals, c.keepDead(p.ID)); p.Address != "" {
			addresses = append(addresses, p.Address)
		}
	}
	for _, addr := range addresses {
		eventually(t, "nothing listens at "+addr, func() bool {
			conn, err := net.Dial("tcp", addr)
			if err == nil {
				conn.Close()
			}
			return err != nil
		})
		if l, err := net.Listen("tcp", addr); err == nil { // with SO_REUSEADDR, as any user may
			l.Close()
			t.Errorf("a stranger could listen at %s", addr)
		}
	}

	out, err := command(t, nil, "up", "--data", filepath.Join(t.TempDir(), "data"), "--listen", c.Listen, "--admin", "127.0.0.1:0", "--routes", "1", "--gateways", "2")
	if err == nil || !strings.Contains(out, "the port is in use") {
		t.Errorf("a second cluster with the same --listen: %v\n%s", err, out)
	}

	for _, revive := range revivals {
		revive()
	}
	check(t, c.WaitReady(deadline(t)))
}

func TestTLSCoversAnOutsideNATSAndPostgreSQL(t *testing.T) {
	t.Parallel()
	theirs := keyring.New(keyring.NewSecret(), true).Public("", "127.0.0.1")
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(ca, []byte(theirs.CA), 0o644))
	nats := func(t *testing.T, s auth.Security) string {
		server := must(mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0", Security: s}))
		t.Cleanup(server.Close)
		return server.Addr()
	}
	// A route is ready only when its workers have been heard, and have reached their records.
	serves := func(t *testing.T, env []string, flags ...string) {
		startWith(t, spawn.Options{Env: env, Flags: append(flags, "--tls", "--routes", "1")})
	}

	t.Run("--nats-ca, and verify-full", func(t *testing.T) {
		db := pgtest.New(t)
		db.Run("sh", "-c", `umask 077; echo "$0" > data/server.crt; echo "$1" > data/server.key`, theirs.Cert, theirs.Key)
		db.Set("ssl", "on")
		url := strings.Replace(db.URL, "sslmode=disable", "sslmode=verify-full", 1)
		serves(t, []string{"MAYFLY_STORE=" + url + "&sslrootcert=" + ca}, "--nats", nats(t, theirs), "--nats-ca", ca)
		db.Await("(SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name LIKE 'mayfly%')")
	})
	t.Run("tls://, with the system's authorities", func(t *testing.T) {
		serves(t, []string{"SSL_CERT_FILE=" + ca}, "--nats", "tls://"+nats(t, theirs))
	})
	t.Run("in the clear on purpose", func(t *testing.T) {
		url := strings.Replace(pgtest.New(t).URL, "sslmode=disable", "insecure=true", 1)
		serves(t, []string{"MAYFLY_STORE=" + url}, "--nats", fmt.Sprintf("nats://%s?insecure=true", nats(t, auth.Security{})))
	})
}
