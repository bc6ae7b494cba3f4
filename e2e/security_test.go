package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

const bookingToken, adminToken = "booking-3f9a71c2", "admin-8be04d55"

// The ports are found by asking the kernel, so none can be forgotten.
func TestEveryPortWantsItsOwnToken(t *testing.T) {
	t.Parallel()
	for _, withTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", withTLS), func(t *testing.T) {
			t.Parallel()
			c := startWith(t, spawn.Options{
				Flags: []string{"--tls=" + strconv.FormatBool(withTLS), "--log-level", "debug"},
				Env:   []string{"MAYFLY_TOKEN=" + bookingToken, "MAYFLY_ADMIN_TOKEN=" + adminToken},
				Log:   must(os.Create(filepath.Join(t.TempDir(), "log"))),
			})
			gather(t, c.client(), "route-1").audit()

			secret := must(keyring.ReadSecret(filepath.Join(c.Dir, "secret")))
			keys := keyring.New(secret, withTLS)
			tokens := map[string]string{"nobody": "", "booking": bookingToken, "admin": adminToken}
			for _, name := range []string{"store", "mail", "control"} {
				tokens[name] = keys.Link(name).Token
			}
			want := map[string][]string{
				"up": {"admin", "control"}, "gateway": {"booking", "control"}, "store": {"control", "store"},
				"mailbox": {"control", "mail"}, "launcher": {"control"}, "keeper": {"control"}, "worker": nil,
			}
			shards := must(datadir.ReadCard(c.Dir)).Store
			var seen strings.Builder // what an onlooker can read
			var knocks sync.WaitGroup
			for _, p := range append(c.processes(), admin.Process{ID: "up", Kind: "up", PID: c.PID()}) {
				commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
				seen.Write(commandLine)
				if p.Kind == "worker" {
					environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", p.PID))
					seen.Write(environment)
				}
				knocks.Go(func() {
					var ports []string
					for _, addr := range listening(p.PID) {
						ports = append(ports, knocker{p.Kind, addr, withTLS, keys, shards}.admits(tokens))
						if withTLS && (knocker{p.Kind, addr, false, keys, shards}).admits(tokens) != "" {
							t.Errorf("%s serves in the clear at %s", p.ID, addr)
						}
					}
					if slices.Sort(ports); !slices.Equal(ports, want[p.Kind]) {
						t.Errorf("the ports of %s admit %q, want %q", p.ID, ports, want[p.Kind])
					}
				})
			}
			knocks.Wait()

			seen.Write(must(os.ReadFile(c.Log.(*os.File).Name())))
			for _, path := range []string{"/v1/processes", "/v1/routes", "/metrics"} {
				_, view := c.request("GET", c.AdminURL()+path, "", "Authorization", "Bearer "+adminToken)
				seen.WriteString(view)
			}
			tokens["secret"], tokens["a key"] = strings.TrimSpace(string(secret)), "PRIVATE KEY"
			for name, token := range tokens {
				if token != "" && strings.Contains(seen.String(), token) {
					t.Errorf("%s is on a command line, in a log, in a view or in a worker's environment", name)
				}
			}
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// listening returns the addresses that a process listens at.
func listening(pid int) (addrs []string) {
	fs := must(procfs.NewDefaultFS())
	var open []string
	if p, err := fs.Proc(pid); err == nil {
		open, _ = p.FileDescriptorTargets()
	}
	if !slices.ContainsFunc(open, func(target string) bool { return strings.HasPrefix(target, "socket:") }) {
		return nil
	}
	//lint:ignore SA1019 netlink is quicker, but would be another dependency
	v6, _ := fs.NetTCP6()
	//lint:ignore SA1019 likewise
	for _, s := range append(must(fs.NetTCP()), v6...) {
		const listen = 10
		if s.St == listen && slices.Contains(open, fmt.Sprintf("socket:[%d]", s.Inode)) {
			addrs = append(addrs, net.JoinHostPort(s.LocalAddr.String(), fmt.Sprint(s.LocalPort)))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

// A knocker tries a port in each protocol, and reports whether it was let in.
type knocker struct {
	kind, addr string
	tls        bool
	keys       *keyring.Keyring
	shards     remote.Config // so that a knock at a shard has all but the token right
}

// admits names the tokens that open the port.
func (k knocker) admits(tokens map[string]string) string {
	admitted := make(chan string, 3*len(tokens))
	var knocks sync.WaitGroup
	for name, token := range tokens {
		for kind, knock := range map[string]func(string) bool{"": k.http, "mailbox": k.nats, "store": k.store} {
			knocks.Go(func() {
				if (kind == "" || kind == k.kind) && knock(token) {
					admitted <- name
				}
			})
		}
	}
	knocks.Wait()
	close(admitted)
	var names []string
	for name := range admitted {
		names = append(names, name)
	}
	return strings.Join(names, " and ")
}

// say returns what the port answers, until it says until or hangs up.
func (k knocker) say(greeted bool, text, until string) string {
	conn := must(net.Dial("tcp", k.addr))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	buf := make([]byte, 4096)
	if greeted {
		conn.Read(buf)
	}
	if k.tls {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	io.WriteString(conn, text)
	var answer string
	for !strings.Contains(answer, until) {
		n, err := conn.Read(buf)
		if answer += string(buf[:n]); err != nil {
			break
		}
	}
	return answer
}

func (k knocker) http(token string) bool {
	answer := k.say(false, "GET /v1/routes/route-1/log HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+token+"\r\n\r\n", "\r\n")
	return strings.HasPrefix(answer, "HTTP/1.1 ") && !strings.HasPrefix(answer, "HTTP/1.1 401") &&
		!strings.HasPrefix(answer, "HTTP/1.1 400") // to another protocol's bytes
}

func (k knocker) nats(token string) bool {
	return strings.Contains(k.say(true, fmt.Sprintf("CONNECT {\"verbose\":false,\"auth_token\":%q}\r\nPING\r\n", token), "\r\n"), "PONG")
}

func (k knocker) store(token string) bool {
	security := auth.Security{}
	if k.tls {
		security = k.keys.Link("store").Client()
	}
	security.Token = token
	cfg := k.shards
	cfg.Security = security
	number := slices.Index(cfg.Shards, k.addr)
	if number < 0 {
		cfg.Shards, number = []string{k.addr}, 0
	}
	shards := must(remote.Dial(cfg))
	defer shards.Close()
	done := make(chan error, 1)
	shards.Read(number, store.Query{Partition: "route-1/1"}, func(_ store.Page, err error) { done <- err })
	return <-done == nil
}
