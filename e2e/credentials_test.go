package e2e

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestTokensAndSettingsWorkAsPeopleSaveAndTypeThem(t *testing.T) {
	t.Parallel()
	env := []string{"MAYFLY_TOKEN=book\n", "MAYFLY_ADMIN_TOKEN=\ufeff adm \r\n", "MAYFLY_STORE=disk:\n"}
	c := startWith(t, spawn.Options{Env: env, Flags: []string{"--log-retention", "7d", "--lifetime", "1.5d"}})
	for url, header := range map[string]string{c.URL() + "/v1/routes/route-1/log": "Bearer book", c.AdminURL() + "/v1/routes": "bearer  adm"} {
		if status, answer := c.request("GET", url, "", "Authorization", header); status != 200 {
			t.Errorf("%s: %d %s", url, status, answer)
		}
	}
	_, err := c.client().Route("route-1").Sailing("noon").Open(deadline(t), 8) // which is given the newline
	check(t, err)
	for _, args := range [][]string{{"hold", "route-1", "noon", "--count", "1", "--customer", "ada", "--ttl", "1d"}, {"status", "route-1", "--admin", c.Admin}} {
		if out, err := command(t, append(env, "MAYFLY_GATEWAY="+c.Listen+", "+c.Listen+"\n"), args...); err != nil {
			t.Errorf("%s: %v: %s", args[0], err, out)
		}
	}
}

func TestATokenThatCannotWorkIsRefused(t *testing.T) {
	t.Parallel()
	for _, variable := range []string{"MAYFLY_TOKEN=\n", "MAYFLY_ADMIN_TOKEN=a\x1bb", "MAYFLY_TOKEN_FILE=" + os.DevNull, "MAYFLY_ADMIN_TOKEN_FILE=/no/such/file"} {
		name, _, _ := strings.Cut(variable, "=")
		out, err := command(t, []string{variable}, "up", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0")
		if err == nil || !strings.Contains(out, name) {
			t.Errorf("%q: %v: %s", variable, err, out)
		}
	}
}

func TestATokenIsChangedWhileTheClusterRuns(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tokens")
	save := func(tokens string) { check(t, os.WriteFile(file, []byte(tokens), 0o600)) }
	save("old\r\n")
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_TOKEN_FILE=" + file, "MAYFLY_ADMIN_TOKEN_FILE=" + file}})
	gets := func(token string, want int) bool {
		for _, base := range []string{c.URL() + "/v1", c.AdminURL() + "/v1/live"} {
			if status, _ := c.request("GET", base+"/routes/route-1/sailings", "", "Authorization", "Bearer "+token); status != want {
				return false
			}
		}
		return true
	}
	save("name=n allow=all token=new\r\nname=o allow=all token=old\r\n")
	eventually(t, "both are admitted", func() bool { return gets("new", 200) && gets("old", 200) })
	save("new")
	eventually(t, "the old one is refused", func() bool { return gets("old", 401) })
	save("")
	eventually(t, "up and the gateway have complained", func() bool { return strings.Count(c.Output(), "the token is blank") >= 2 })
	if !gets("", 401) || !gets("new", 200) {
		t.Error("an empty file has changed who is admitted")
	}
}

func TestARenewedCertificateIsServedWithNoRestart(t *testing.T) {
	t.Parallel()
	cert, key := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	authority := keyring.New(keyring.NewSecret(), true)
	old, renewed := authority.Public("", "old.test", "127.0.0.1"), authority.Public("", "new.test", "127.0.0.1")
	save := func(path, pem string) { check(t, os.WriteFile(path, []byte(pem), 0o600)) }
	save(cert, old.Cert)
	save(key, old.Key)
	c := begin(t, spawn.Options{Flags: []string{"--routes", "1", "--tls", "--tls-cert", cert, "--tls-key", key}})
	eventually(t, "it is ready", func() bool { return strings.Contains(c.Output(), "Ready") })
	trust, err := auth.Security{CA: authority.CA()}.ClientTLS()
	check(t, err)
	serves := func(name string) bool {
		trust.ServerName = name
		for _, addr := range []string{c.Listen, c.Admin} {
			conn, err := tls.Dial("tcp", addr, trust)
			if err != nil {
				return false
			}
			conn.Close()
		}
		return true
	}

	save(cert, renewed.Cert)
	eventually(t, "it has complained", func() bool { return strings.Contains(c.Output(), "does not match") })
	if !serves("old.test") {
		t.Error("half a renewal has taken the old certificate away")
	}
	save(key, renewed.Key)
	eventually(t, "both ports serve the new certificate", func() bool { return serves("new.test") })

	api, err := httpjson.NewClient(auth.Security{CA: authority.CA()})
	check(t, err)
	defer api.Close()
	check(t, api.Get(deadline(t), c.Admin, "/v1/live/routes/route-1/sailings", nil))
	if strings.Contains(c.Output(), "server="+admin.KindGateway) {
		t.Error("the gateway was restarted")
	}

	save(key, old.Key)
	check(t, api.Do(deadline(t), "POST", c.Admin, "/v1/processes/gateway-0/signal", admin.Signal{Signal: "KILL"}, nil))
	eventually(t, "the gateway has ended", func() bool { return strings.Contains(c.Output(), "server="+admin.KindGateway) })
	eventually(t, "a gateway serves again", func() bool {
		conn, err := tls.Dial("tcp", c.Listen, &tls.Config{RootCAs: trust.RootCAs})
		return err == nil && conn.Close() == nil
	})
	if !serves("new.test") {
		t.Error("a gateway that starts beside unusable files has gone back to the first certificate")
	}
}

// So it cannot matter whether `up` or the gateway is the first to reload their file.
func TestTheLivePageReliesOnNoBookingToken(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_TOKEN=name=accounts allow=log token=book", "MAYFLY_ADMIN_TOKEN=adm"}})
	if status, answer := c.request("GET", c.AdminURL()+"/v1/live/routes/route-1/sailings", "", "Authorization", "Bearer adm"); status != 200 {
		t.Errorf("%d %s", status, answer)
	}
}
