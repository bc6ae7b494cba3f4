package e2e

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

func TestABadStartIsExplainedAndChangesNothing(t *testing.T) {
	t.Parallel()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer busy.Close()
	files := t.TempDir()
	file := func(name, text string) string {
		check(t, os.WriteFile(filepath.Join(files, name), []byte(text), 0o600))
		return filepath.Join(files, name)
	}
	const five = "[[machines]]\nhosts = ['m[1-5]']\nshards = 1\nlaunchers = 1\nkeepers = 1\nmailboxes = 1\n"

	for flags, want := range map[string]string{
		"--rutes 3":                         "unknown flag: --rutes",
		"--routes -1":                       "--routes must be from 0",
		"--routes many":                     `"--routes"`,
		"--replicas 4":                      "--replicas must be 1, 3 or 5",
		"--nodes-per-worker 0":              "--nodes-per-worker",
		"--lifetime 0s":                     "--lifetime",
		"--random-kills NaN":                `"--random-kills" flag: want a decimal number`,
		"--random-kills 1.5":                "--random-kills must be between 0 and 1",
		"--store-latency 80ms,10ms":         "--store-latency",
		"--mail-faults theft=1":             `"theft" is not loss`,
		"--shards 4":                        "there must be at least 5",
		"--keepers 0":                       "keepers: there are 0",
		"--listen 8080":                     "--listen must be host:port",
		"--listen 0.0.0.0:0":                "set MAYFLY_TOKEN",
		"--admin :0":                        "set MAYFLY_ADMIN_TOKEN",
		"--listen " + busy.Addr().String():  "--listen " + busy.Addr().String() + ": the port is in use",
		"--admin " + busy.Addr().String():   "the port is in use",
		"--worker /no/such/program":         "--worker",
		"--store password=secret":           `unknown kind of store "password":`,
		"--store floppy://a":                `unknown kind of store "floppy"`,
		"--data " + file("plain", ""):       "not a directory",
		"--secret-file " + file("s", "abc"): "shorter than",
		"surplus":                           "surplus",

		"--store postgres://db?failover=never":    "failover must be",
		"--store postgres://db?failover=minority": "db:5432 has 5 shards",

		"--cluster /no/such/file":                                            "no such file",
		"--cluster " + file("1", "[[machines]\n"):                            "line",
		"--cluster " + file("2", "[settings]\nrutes = 3\n"+five):             `unknown setting "rutes"`,
		"--cluster " + file("wc7", "[settings]\nmachine = 'a'\n"+five):       "give --machine on the command line",
		"--cluster " + file("wc7z", "[settings]\nzone = 'a'\n"+five):         "belongs in a [[machines]] table",
		"--cluster " + file("3", "[settings]\nreplicas = 4\n"+five):          "replicas must be 1, 3 or 5",
		"--cluster " + file("4", strings.Replace(five, "1-5", "1-4", 1)):     "on 4 machines",
		"--cluster " + file("5", five):                                       "must share a secret",
		"--cluster " + file("6", five) + " --secret-file s --machine m6":     "no host called m6",
		"--cluster " + file("7", five) + " --shards 9":                       "[[machines]]",
		"--cluster " + file("8", "[settings]\nnats = 'n1:4222'\n"+five) + "": "nats replaces them",
	} {
		data := filepath.Join(t.TempDir(), "data")
		out, err := command(t, nil, strings.Fields("up --listen 127.0.0.1:0 --admin 127.0.0.1:0 --data "+data+" "+flags)...)
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("up %s: %v; want %q in:\n%s", flags, err, want, out)
		}
		if _, err := os.Stat(data); err == nil {
			t.Errorf("up %s made the data folder", flags)
		}
	}
}

func TestAFolderIsNotSharedOrShrunk(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6")
	list := func() []string {
		names, _ := fs.Glob(os.DirFS(c.Dir), "*")
		// A running cluster keeps replacing its own files.
		return slices.DeleteFunc(names, func(name string) bool { return c.State() == "running" && strings.HasSuffix(name, stamp.Unfinished) })
	}
	refused := func(want string, flags ...string) {
		t.Helper()
		card, _ := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
		names := list()
		out, err := command(t, nil, append([]string{"up", "--data", c.Dir, "--listen", c.Listen, "--admin", c.Admin}, flags...)...)
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("%v; want %q in:\n%s", err, want, out)
		}
		cardNow, _ := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
		if namesNow := list(); !slices.Equal(names, namesNow) || !slices.Equal(card, cardNow) {
			t.Errorf("a refused start changed the folder, from %s and %s to %s and %s", names, card, namesNow, cardNow)
		}
	}
	crowd := gather(t, c.client(), "route-1")
	refused("the data folder is in use")
	c.Kill()
	refused("there were 6 store shards and there would be 5", "--shards", "5")
	refused("the records would not follow", "--store", "postgres://elsewhere")

	c.Flags = append(c.Flags, "--shards", "7")
	check(t, c.Restart(deadline(t)))
	crowd.audit()
}

func TestABadRequestIsExplainedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := start(t)
	route := c.client().Route("route-1")
	_, err := route.Sailing("s").Open(deadline(t), 10)
	check(t, err)

	const hold = `{"count":1,"customer":"ada"}`
	bookings := c.URL() + "/v1/routes/route-1/sailings/s/bookings"
	for _, tc := range []struct {
		name, method, url, body, key string
		status                       int
	}{
		{"malformed JSON", "POST", bookings, `{"count":`, "k", 400},
		{"a huge body", "POST", bookings, strings.Repeat(" ", 100<<10) + hold, "k", 413},
		{"a bad name", "PUT", c.URL() + "/v1/routes/route-1/sailings/a%20b", `{"seats":5}`, "k", 400},
		{"no key", "POST", bookings, hold, "", 400},
		{"an unknown route", "POST", strings.Replace(bookings, "route-1", "route-3", 1), hold, "k", 404},
		{"a bad route name", "PUT", c.AdminURL() + "/v1/routes/a%20b", "", "", 400},
		{"the catalog's name", "PUT", c.AdminURL() + "/v1/routes/$catalog", "", "", 400},
		{"an unknown path", "GET", c.AdminURL() + "/v2/routes", "", "", 404},
		{"an unknown method", "PATCH", c.AdminURL() + "/v1/routes/route-1", "", "", 405},
	} {
		if status, answer := c.request(tc.method, tc.url, tc.body, "Idempotency-Key", tc.key); status != tc.status || !strings.Contains(answer, `"code":`) {
			t.Errorf("%s: %d %s", tc.name, status, answer)
		}
	}
	if status, _ := c.request("PUT", c.AdminURL()+"/v1/routes/planted", "", "Sec-Fetch-Site", "cross-site"); status != 403 {
		t.Errorf("a call from another site's page got %d", status)
	}

	for entry, err := range route.Log(deadline(t), 2) {
		t.Errorf("the log has %+v (%v)", entry, err)
	}
	if routes := get[admin.Routes](c, "/v1/routes").Routes; len(routes) != 2 {
		t.Errorf("routes: %+v", routes)
	}
}
