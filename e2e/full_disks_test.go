package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Each shard has a small disk of its own, with about 12 MB to go to the mark.
func TestEqualDisksThatFillTogetherLeaveRoomForAllButNewData(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data, wrapper := filepath.Join(dir, "data"), filepath.Join(dir, "mayfly")
	const mounts = `[ "$2" != up ] || for n in 0 1 2 3 4; do mkdir -p "$0/store-$n" && mount -t tmpfs -o size=128m,mode=700 none "$0/store-$n" && mkdir "$0/store-$n/lost+found" && head -c 62M /dev/zero >"$0/store-$n/lost+found/others" || exit; done; exec "$@"`
	check(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nexec unshare -Urm sh -c '%s' %q %q \"$@\"", mounts, data, program("mayfly")), 0o700))
	if out, err := exec.Command("sh", wrapper, "help").CombinedOutput(); err != nil {
		t.Skipf("this needs user namespaces: %v: %s", err, out)
	}
	c := beginIn(t, data, spawn.Options{Program: wrapper, Flags: []string{"--routes", "2", "--shards", "5", "--random-kills", "0", "--store-latency", "0,0"}})
	check(t, c.WaitReady(deadline(t)))
	for _, sailing := range []string{"morning", "evening"} {
		must(c.client().Route("route-1").Sailing(sailing).Open(deadline(t), 100))
	}
	status := func(method, path, body string) int {
		request := must(http.NewRequestWithContext(t.Context(), method, c.URL()+"/v1/routes/"+path, strings.NewReader(body)))
		request.Header.Set("Idempotency-Key", rand.Text())
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		answer.Body.Close()
		return answer.StatusCode
	}
	hold := func(sailing string) int {
		var details strings.Builder
		for range 39 {
			details.WriteString(rand.Text())
		}
		return status("POST", sailing+"/bookings", fmt.Sprintf(`{"count":1,"customer":"c","details":%q}`, details.String()))
	}
	says := func(what string) bool {
		out, _ := command(t, nil, "status", "--admin", c.Admin)
		return strings.Contains(out, what)
	}

	t.Log("one route is booked until the disks are low")
	var done atomic.Bool
	var crowd sync.WaitGroup
	stop := func() { done.Store(true); crowd.Wait() }
	defer stop()
	for i := range 32 {
		sailing := fmt.Sprint("route-2/sailings/s", i)
		must(c.client().Route("route-2").Sailing(fmt.Sprint("s", i)).Open(deadline(t), 5000))
		crowd.Go(func() {
			for !done.Load() {
				if hold(sailing) != http.StatusCreated {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	eventually(t, "status says why", func() bool { return says("takes only reads and deletions") && says("disk nearly full") })
	stop()
	eventually(t, "the other refuses a hold", func() bool { return hold("route-1/sailings/morning") == http.StatusTooManyRequests })

	t.Log("reads, an election, a retirement and a backup go on")
	was := c.route("route-1")
	c.signal(c.process(was.Nodes[was.Leader-1].Worker), syscall.SIGKILL)
	must(c.client().Route("route-1").Sailing("morning").Seats(deadline(t)))
	eventually(t, "a sailing is retired", func() bool { return status("DELETE", "route-1/sailings/evening", "") == http.StatusOK })
	if ready, body := c.request("GET", c.AdminURL()+"/readyz/machine", ""); ready != http.StatusOK {
		t.Errorf("a load balancer would send no reads: %d %s", ready, body)
	}
	saved := filepath.Join(dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", data, saved)
	succeeds(t, "is whole", "restore", saved, "--check")

	t.Log("a deleted route gives its room back")
	eventually(t, "it is deleted", func() bool { return c.admin("DELETE", "/v1/routes/route-2", nil, nil) == nil })
	eventually(t, "a seat is held", func() bool { return hold("route-1/sailings/morning") == http.StatusCreated })
	if strings.Contains(c.Output(), "disk full") {
		t.Error("a disk has been full")
	}
}
