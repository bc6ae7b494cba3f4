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
	"sync"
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
	"runtime"
	"syscall"
	"unsafe"
)

func init() {
	path, _ := syscall.Getenv("` + envHidden + `")
	if fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
		memory, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		runtime.Hidden = (*int64)(unsafe.Pointer(&memory[0]))
	}
}

func Hidden() Duration { return Duration(*runtime.Hidden) }
func Now() Time        { return trueNow().Add(-Hidden()) }
`

// buildWithClocksThatHide returns a folder with programs whose clocks and timers can leave out a freeze.
func buildWithClocksThatHide(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	put := func(path, text string) {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		check(t, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	edit := func(path, from, to string) {
		text := string(must(os.ReadFile(path)))
		if !strings.Contains(text, from) {
			t.Fatalf("%s no longer has %q", path, from)
		}
		put(path, strings.Replace(text, from, to, 1))
	}
	standard := filepath.Join(strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output()))), "src")
	put(filepath.Join(standard, "runtime", "hidden.go"), "package runtime\n\nvar none int64\nvar Hidden = &none\n")
	edit(filepath.Join(standard, "runtime", "time_nofake.go"), "return nanotime1()", "return nanotime1() - *Hidden")
	put(filepath.Join(standard, "time", "hidden.go"), hiddenSource)
	edit(filepath.Join(standard, "time", "time.go"), "func Now() Time {", "func trueNow() Time {")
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

// Every machine of fourteen is stopped for six seconds. Those of the leader and of a gateway hide that. The other workers wake last.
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
			all, hosts := beginWithClocksThatHide(t, s, programs, machines)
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
				hideTime(t, s.data(i), freeze)
			}
			for _, m := range append(all[:firstLauncher:firstLauncher], all[leader], all[gateway]) {
				m.Signal(syscall.SIGCONT)
			}
			defer time.AfterFunc(100*time.Millisecond, func() {
				for _, m := range all {
					m.Signal(syscall.SIGCONT)
				}
			}).Stop()

			wantTimelyStamps(t, sailing)
		})
	}
}

// Bug U40. Three machines with launchers are off. The other two have all the workers, and hide a freeze. Their launchers do not wake, so only the shards can show it.
func TestTheShardsOutvoteTheFrozenMachinesOfAllWorkers(t *testing.T) {
	t.Parallel()
	const machines, firstLauncher, freeze = 10, 5, 6 * time.Second
	secret := filepath.Join(t.TempDir(), "secret")
	must(command(t, nil, "secret", secret))
	s := newSite(t, fmt.Sprintf(`[settings]
secret-file = %q
routes = 1
[[machines]]
hosts = ['NET[1-5]']
shards = 1
keepers = 1
mailboxes = 1
[[machines]]
hosts = ['NET[6-10]']
launchers = 1
gateways = 1
`, secret))
	all, hosts := beginWithClocksThatHide(t, s, buildWithClocksThatHide(t), machines)
	frozen := all[firstLauncher : firstLauncher+2]
	check(t, frozen[0].WaitReady(deadline(t)))
	for _, m := range all[firstLauncher+2:] {
		m.Kill()
	}
	all, hosts = all[:firstLauncher+2], hosts[:firstLauncher+2]
	eventually(t, "the two machines have all the workers", func() bool {
		for _, n := range frozen[0].settled("route-1").Nodes {
			if !slices.Contains(hosts, frozen[0].process(n.Worker).Host) {
				return false
			}
		}
		return true
	})
	sailing := frozen[0].client().Route("route-1").Sailing("morning")
	must(sailing.Open(deadline(t), seats))
	processes := frozen[0].processes("worker", "gateway")

	for _, m := range all {
		m.Signal(syscall.SIGSTOP)
		defer m.Signal(syscall.SIGCONT)
	}
	time.Sleep(freeze)
	for i := range frozen {
		hideTime(t, s.data(firstLauncher+i), freeze)
	}
	for _, m := range all[:firstLauncher] {
		m.Signal(syscall.SIGCONT)
	}
	for _, p := range processes {
		if slices.Contains(hosts[firstLauncher:], p.Host) {
			frozen[0].signal(p, syscall.SIGCONT)
		}
	}
	wantTimelyStamps(t, sailing)
}

// beginWithClocksThatHide starts and founds a site's machines.
func beginWithClocksThatHide(t *testing.T, s site, programs string, machines int) (all []cluster, hosts []string) {
	for i := range machines {
		host, hidden := s.host(i), s.data(i)+".hidden"
		check(t, os.WriteFile(hidden, make([]byte, 8), 0o600))
		hosts, all = append(hosts, host), append(all, beginIn(t, s.data(i), spawn.Options{
			Program: filepath.Join(programs, "mayfly"), Env: []string{envHidden + "=" + hidden},
			Listen: host + ":8080", Admin: host + ":8081", Flags: []string{"--cluster", s.file(), "--machine", host},
		}))
	}
	all[0].found()
	return all, hosts
}

// hideTime has the clocks of the machine with a data folder leave out some time.
func hideTime(t *testing.T, data string, freeze time.Duration) {
	f := must(os.OpenFile(data+".hidden", os.O_WRONLY, 0))
	check(t, binary.Write(f, binary.NativeEndian, freeze))
	f.Close()
}

func wantTimelyStamps(t *testing.T, sailing client.Sailing) {
	var holds sync.WaitGroup
	defer holds.Wait()
	for range 20 {
		holds.Go(func() {
			began := time.Now()
			b, err := sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada"})
			if early := began.Sub(time.UnixMilli(int64(b.At))); err != nil {
				t.Error(err)
			} else if early > 2*time.Second {
				t.Errorf("a hold is stamped %v before it began", early)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
}
