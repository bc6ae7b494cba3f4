package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// envHidden names a file with the nanoseconds that a machine's clocks leave out.
const envHidden = "HIDDEN_TIME"

const hiddenSource = `package time

import (
	"syscall"
	"unsafe"
)

var hidden = func() *int64 {
	path, _ := syscall.Getenv("` + envHidden + `")
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return new(int64)
	}
	memory, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	return (*int64)(unsafe.Pointer(&memory[0]))
}()

func Hidden() Duration { return Duration(*hidden) }
func Now() Time        { return trueNow().Add(-Hidden()) }
`

// buildWithClocksThatHide returns a folder with programs whose clocks, the monotonic ones too, can leave out a freeze.
func buildWithClocksThatHide(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	put := func(path, text string) {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		check(t, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	edit := func(path string, pairs ...string) {
		text := string(must(os.ReadFile(path)))
		for pair := range slices.Chunk(pairs, 2) {
			if !strings.Contains(text, pair[0]) {
				t.Fatalf("%s no longer has %q", path, pair[0])
			}
		}
		put(path, strings.NewReplacer(pairs...).Replace(text))
	}
	standard := filepath.Join(strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output()))), "src", "time")
	put(filepath.Join(standard, "hidden.go"), hiddenSource)
	edit(filepath.Join(standard, "time.go"), "func Now() Time {", "func trueNow() Time {", "runtimeNano()-startNano", "runtimeNano()-startNano-*hidden")
	edit(must(filepath.Abs("../internal/proto/vouch/vouch.go")), "return t.Nano() /", "return (t.Nano() - int64(time.Hidden())) /")

	overlay := filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", dir+"/", "../cmd/mayfly", "../cmd/mayfly-worker")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, out)
	}
	return dir
}

// Every machine of fourteen is stopped for six seconds. Those of the leader and of a gateway hide that, and wake first.
func TestALargeClustersFrozenMachinesStampNothingLate(t *testing.T) {
	t.Parallel()
	const machines, firstLauncher, freeze = 14, 8, 6 * time.Second
	programs := buildWithClocksThatHide(t)
	for name, c := range map[string]struct{ replicas, gatewayAfterLeader int }{
		"M4: the gateway is on the leader's machine": {5, 0},
		"M10: it is on another":                      {5, 1},
		"U40: the route has one node":                {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			secret := filepath.Join(t.TempDir(), "secret")
			must(command(t, nil, "secret", secret))
			s := newSite(t, fmt.Sprintf(`[settings]
secret-file = %q
routes = 1
replicas = %d
[[machines]]
hosts = ['NET[1-5]']
shards = 1
[[machines]]
hosts = ['NET[6-8]']
keepers = 1
mailboxes = 1
[[machines]]
hosts = ['NET[9-14]']
launchers = 1
gateways = 1
`, secret, c.replicas))
			var all []cluster
			var hosts []string
			for i := range machines {
				host, hidden := s.host(i), s.data(i)+".hidden"
				check(t, os.WriteFile(hidden, make([]byte, 8), 0o600))
				hosts, all = append(hosts, host), append(all, beginIn(t, s.data(i), spawn.Options{
					Program: filepath.Join(programs, "mayfly"), Env: []string{envHidden + "=" + hidden},
					Listen: host + ":8080", Admin: host + ":8081", Flags: []string{"--cluster", s.file(), "--machine", host},
				}))
			}
			all[0].found()
			for _, m := range all[firstLauncher:] {
				check(t, m.WaitReady(deadline(t)))
			}
			route := all[firstLauncher].settled("route-1")
			leader := slices.Index(hosts, all[firstLauncher].process(route.Nodes[route.Leader-1].Worker).Host)
			gateway := firstLauncher + (leader-firstLauncher+c.gatewayAfterLeader)%(machines-firstLauncher)
			sailing := all[gateway].client().Route("route-1").Sailing("morning")
			must(sailing.Open(deadline(t), seats))

			for _, m := range all {
				m.Signal(syscall.SIGSTOP)
				defer m.Signal(syscall.SIGCONT)
			}
			time.Sleep(freeze)
			for _, i := range []int{leader, gateway} {
				f := must(os.OpenFile(s.data(i)+".hidden", os.O_WRONLY, 0))
				check(t, binary.Write(f, binary.NativeEndian, freeze))
				f.Close()
			}
			all[leader].Signal(syscall.SIGCONT)
			all[gateway].Signal(syscall.SIGCONT)
			// A route's only worker has no peer to wait for, so it needs just the mailbox servers to be asked too soon.
			for _, m := range all[5:firstLauncher] {
				m.Signal(syscall.SIGCONT)
			}
			defer time.AfterFunc(100*time.Millisecond, func() {
				for _, m := range all {
					m.Signal(syscall.SIGCONT)
				}
			}).Stop()

			for range 20 {
				began := time.Now()
				b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada"}))
				if early := began.Sub(time.UnixMilli(int64(b.At))); early > 2*time.Second {
					t.Fatalf("a hold is stamped %v before it began", early)
				}
			}
		})
	}
}
