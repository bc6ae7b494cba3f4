package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The token files are those of the manual, and each of five machines has its own copy.
func TestTokensAreLimitedAndRotatedAsTheManualSays(t *testing.T) {
	t.Parallel()
	manual := string(must(os.ReadFile("../docs/operate/secure.md")))
	made := strings.NewReplacer("SECRET-1", strings.Repeat("5ec1", 16)) // which is alone on its line
	example := func(name string) string {
		return regexp.MustCompile(`# /etc/mayfly/` + name + `(\n    .*)+`).FindString(manual)
	}
	save := func(file, text string) { check(t, os.WriteFile(file, []byte(made.Replace(text)), 0o600)) }
	s := newSite(t, fiveMachines(t, "routes = 2", "mailboxes = 1"))
	var machines []cluster
	for i := range 5 {
		host, booking, admin := fmt.Sprint(s.network, i+1), filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "admin-token")
		save(booking, example("token"))
		save(admin, example("admin-token"))
		machines = append(machines, begin(t, spawn.Options{
			Listen: host + ":8080", Admin: host + ":8081", Flags: []string{"--cluster", s.file(), "--machine", host, "--random-kills", "0", "--log-level", "info"},
			Env: []string{"MAYFLY_TOKEN_FILE=" + booking, "MAYFLY_ADMIN_TOKEN_FILE=" + admin},
		}))
	}
	c := machines[0]
	call := func(secret int, method, url, body string, headers ...string) int {
		status, _ := c.request(method, url, body, append(headers, "Authorization", made.Replace(fmt.Sprint("Bearer SECRET-", secret)), "Idempotency-Key", method)...)
		return status
	}
	want := func(status, secret int, method, url, body string, headers ...string) {
		t.Helper()
		got := 0
		eventually(t, url+" is decided", func() bool { got = call(secret, method, url, body, headers...); return got < 500 && got != 429 })
		if got != status && (status != 200 || got/100 != 2) {
			t.Errorf("%s %s with SECRET-%d: %d, want %d", method, url, secret, got, status)
		}
	}
	answers := func(url string) bool {
		resp, err := c.http().Get(url + "/readyz")
		return err == nil && resp.Body.Close() == nil
	}
	eventually(t, "the admin port is open", func() bool { return answers(c.AdminURL()) })
	want(403, 6, "POST", c.AdminURL()+"/v1/init", "")
	eventually(t, "it is founded", func() bool {
		out, err := command(t, []string{"MAYFLY_ADMIN_TOKEN=SECRET-5"}, "init", "--admin", c.Admin)
		return err == nil || strings.Contains(out, "exists already")
	})
	for _, m := range machines {
		check(t, m.WaitReady(deadline(t)))
	}

	t.Log("each token has its rights")
	sailing, stream := c.URL()+"/v1/routes/route-1/sailings/noon", c.URL()+"/v1/stream/"
	want(403, 2, "PUT", sailing, `{"seats":9}`)
	want(201, 1, "PUT", sailing, `{"seats":9}`)
	want(201, 2, "POST", sailing+"/bookings", `{"count":1,"customer":"c"}`)
	want(403, 2, "GET", c.URL()+"/v1/routes/route-1/log", "")
	want(403, 3, "GET", c.URL()+"/v1/routes/route-1/history", "")
	want(200, 4, "GET", sailing, "")
	want(403, 4, "GET", c.URL()+"/v1/routes/route-2/sailings", "")
	want(403, 4, "PUT", stream+"boards/a", "")
	want(200, 1, "PUT", stream+"boards/a", "")
	want(200, 4, "PUT", stream+"kiosk/a", "", "Stream-Forked-From", "/v1/stream/boards/a")
	want(403, 4, "GET", stream+"kiosk/a", "")
	want(200, 4, "GET", c.URL()+"/v1/streams?prefix=boards/", "")
	want(200, 6, "GET", c.AdminURL()+"/metrics", "")
	want(403, 6, "DELETE", c.AdminURL()+"/v1/routes/route-2", "")
	eventually(t, "a monitor has the status", func() bool {
		_, err := command(t, []string{"MAYFLY_ADMIN_TOKEN=SECRET-6"}, "status", "--admin", c.Admin)
		return err == nil
	})
	want(200, 5, "DELETE", c.AdminURL()+"/v1/routes/route-2", "")
	for _, line := range []string{`forbidden".* token=prometheus .*DELETE /v1/routes/route-2`, `answered".* token=ada .*DELETE /v1/routes/route-2" status=2`, `token=ada .*POST /v1/init`} {
		eventually(t, "the log has "+line, func() bool { return regexp.MustCompile(line).MatchString(c.Output()) })
	}

	t.Log("the kiosk's token is rotated while it calls")
	var fronts []cluster
	_, processes := c.request("GET", c.AdminURL()+"/v1/processes", "", "Authorization", "Bearer SECRET-6")
	for i, m := range machines {
		if i == 0 || strings.Contains(processes, m.Listen) {
			fronts = append(fronts, m)
		}
	}
	watch := must(http.NewRequest("GET", stream+"boards/a?offset=-1&live=sse", nil))
	watch.Header.Set("Authorization", "Bearer SECRET-4")
	events := bufio.NewReader(must(c.http().Do(watch)).Body)
	must(events.ReadString('\n'))
	var (
		moving   sync.RWMutex
		secret   = 4
		finished atomic.Bool
		callers  sync.WaitGroup
	)
	stop := func() { finished.Store(true); callers.Wait() }
	defer stop()
	for _, m := range fronts {
		api := c.http()
		callers.Go(func() {
			for !finished.Load() {
				moving.RLock()
				req := must(http.NewRequest("GET", m.URL()+"/v1/routes/route-1/sailings/noon", nil))
				req.Header.Set("Authorization", fmt.Sprint("Bearer SECRET-", secret))
				resp, err := api.Do(req)
				moving.RUnlock()
				if err != nil || resp.Write(io.Discard) != nil || resp.StatusCode == 401 || resp.StatusCode == 403 {
					t.Errorf("a call has failed: %+v, %v", resp, err)
					return
				}
			}
		})
	}
	loads := func() int { return strings.Count(c.Output(), `"loaded credentials" process=up `) }
	everywhere := func(text string, secret, status int) {
		before := loads()
		defer eventually(t, "up has reloaded the file", func() bool { return loads() > before })
		for _, m := range machines {
			save(m.env("MAYFLY_TOKEN_FILE"), text)
		}
		for _, m := range fronts {
			eventually(t, "the file is reloaded", func() bool { return call(secret, "GET", m.URL()+"/v1/routes/route-1/sailings", "") == status })
		}
	}
	everywhere(example("token")+"\nname=kiosk allow=seats token=SECRET-7", 7, 200)
	moving.Lock()
	secret = 7
	moving.Unlock()
	everywhere("name=kiosk allow=seats token=SECRET-7", 4, 401)
	stop()
	_, err := io.Copy(io.Discard, events)
	check(t, err)

	t.Log("a gateway that starts beside a bad file has the last good tokens")
	save(c.env("MAYFLY_TOKEN_FILE"), "SECRET-4 seats")
	eventually(t, "up and the gateway have complained", func() bool { return strings.Count(c.Output(), "line 1 has several words") >= 2 })
	want(200, 5, "POST", c.AdminURL()+"/v1/processes/gateway-0/signal", `{"signal":"KILL"}`)
	eventually(t, "the gateway is back", func() bool {
		_, processes := c.request("GET", c.AdminURL()+"/v1/processes", "", "Authorization", "Bearer SECRET-6")
		return strings.Contains(processes, c.Listen+`","restarts":1`) && answers(c.URL())
	})
	want(401, 4, "GET", sailing, "")
	want(200, 7, "GET", sailing, "")
	if strings.Contains(c.Output(), "SECRET-") || strings.Contains(c.Output(), made.Replace("SECRET-1")) {
		t.Error("a secret is logged")
	}
}
