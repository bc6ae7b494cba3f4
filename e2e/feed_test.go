package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A consumer keeps all that a feed has told it.
type consumer struct {
	t *testing.T

	mu        sync.Mutex
	positions map[string]string
	bookings  map[string][]client.Booking // by route/sailing/name
	events    []string                    // all else but positions
}

func newConsumer(t *testing.T) *consumer {
	return &consumer{t: t, positions: map[string]string{}, bookings: map[string][]client.Booking{}}
}

// follow goes on from the stored positions, in so many parts.
func (k *consumer) follow(api *client.Client, parts int) (stop func()) {
	ctx, cancel := context.WithCancel(k.t.Context())
	var running sync.WaitGroup
	after := maps.Clone(k.positions)
	for part := range parts {
		running.Go(func() {
			for u, err := range api.Follow(ctx, client.Feed{After: after, Part: part, Parts: parts}) {
				if err == nil {
					k.store(u)
				} else if ctx.Err() == nil {
					k.t.Errorf("the feed has ended: %v", err)
				}
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	k.t.Cleanup(stop)
	return stop
}

func (k *consumer) store(u client.Update) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.positions[u.Route] = u.Position; u.Reset || u.Deleted {
		maps.DeleteFunc(k.bookings, func(name string, _ []client.Booking) bool { return strings.HasPrefix(name, u.Route+"/") })
	}
	if u.Deleted {
		k.events = append(k.events, u.Route+" deleted")
		delete(k.positions, u.Route)
	} else if u.Reset {
		k.events = append(k.events, u.Route+" reset")
	}
	for _, c := range u.Changes {
		switch sailing := u.Route + "/" + c.Sailing; {
		case c.Journey != nil: // its legs are bookings
		case c.Retired:
			k.events = append(k.events, sailing+" retired")
		case c.Timetable != nil:
			k.events = append(k.events, fmt.Sprint(sailing, " ", c.Timetable.Seats, " ", c.Timetable.Cancelled))
		case slices.Contains(k.events, sailing+" retired"):
			k.t.Errorf("%+v comes after its sailing's retirement", c.Booking)
		default:
			k.bookings[sailing+"/"+c.Booking.Name] = append(k.bookings[sailing+"/"+c.Booking.Name], *c.Booking)
		}
	}
}

func (k *consumer) await(what string, ok func() bool) {
	k.t.Helper()
	eventually(k.t, "the consumer "+what, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return ok()
	})
}

// expect waits for some events, and demands that there have been no others since the last time.
func (k *consumer) expect(events ...string) {
	k.t.Helper()
	k.await(fmt.Sprintf("has %q", events), func() bool {
		if len(k.events) < len(events) {
			return false
		}
		if got := slices.Sorted(slices.Values(k.events)); !slices.Equal(got, slices.Sorted(slices.Values(events))) {
			k.t.Fatalf("the consumer is told %q, want %q", k.events, events)
		}
		k.events = nil
		return true
	})
}

// awaitLists waits until the consumer holds what some routes' lists show, and returns how many bookings those are.
func (k *consumer) awaitLists(c cluster, routes ...string) (count int) {
	k.t.Helper()
	listed := map[string]client.Booking{}
	for _, route := range routes {
		for l, err := range c.client().Route(route).Sailings(deadline(k.t), "") {
			check(k.t, err)
			for from, more := "", true; more; {
				var page struct {
					Bookings []client.Booking
					Next     string
				}
				c.decided("GET", fmt.Sprintf("/v1/routes/%s/sailings/%s/bookings?limit=1000%s", route, l.Name, from), "", &page)
				for _, b := range page.Bookings {
					listed[route+"/"+l.Name+"/"+b.Name] = b
				}
				from, more = "&from="+page.Next, page.Next != ""
			}
		}
	}
	k.await("holds what the lists show", func() bool {
		for name, b := range listed {
			if states := k.bookings[name]; len(states) == 0 || !sameState(states[len(states)-1], b) {
				return false
			}
		}
		return true
	})
	return len(listed)
}

func sameState(a, b client.Booking) bool {
	a.Place = b.Place
	return string(must(json.Marshal(a))) == string(must(json.Marshal(b)))
}

// decided repeats a call until it succeeds.
func (c cluster) decided(method, path, body string, answer any) {
	c.t.Helper()
	key := rand.Text()
	eventually(c.t, path+" is decided", func() bool {
		status, text := c.request(method, c.URL()+path, body, "Idempotency-Key", key)
		if status/100 == 4 && status != http.StatusTooManyRequests {
			c.t.Fatalf("%s %s: %s", method, path, text)
		}
		return status/100 == 2 && json.Unmarshal([]byte(text), answer) == nil
	})
}

func (c cluster) gatewayClient() *client.Client {
	var gateways []string
	for _, p := range c.processes(admin.KindGateway) {
		gateways = append(gateways, p.Address)
	}
	api := must(client.New(client.Config{Gateways: gateways, Patience: patience}))
	c.t.Cleanup(api.Close)
	return api
}

func TestTheFeedHasEachChangeOnceUnderKills(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "3", "--gateways", "2")
	api, k, routes := c.gatewayClient(), newConsumer(t), []string{"route-1", "route-2", "route-3"}
	stop := k.follow(api, 2)
	k.expect("route-1 reset", "route-2 reset", "route-3 reset")

	var (
		mu      sync.Mutex
		truth   = map[string][]client.Booking{}
		writing sync.WaitGroup
		enough  atomic.Bool
		holds   atomic.Int64
	)
	defer writing.Wait()
	defer enough.Store(true)
	for i := range 6 {
		route, name := routes[i%3], fmt.Sprint("s", i/3)
		s := api.Route(route).Sailing(name)
		must(s.Open(deadline(t), 5000))
		writing.Go(func() {
			note := func(b client.Booking, err error) client.Booking {
				if err != nil {
					t.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				truth[route+"/"+name+"/"+b.Name] = append(truth[route+"/"+name+"/"+b.Name], b)
				return b
			}
			for n := 0; !enough.Load() && n < 4000; n++ {
				ttl := []time.Duration{time.Hour, time.Hour, time.Hour, 2 * time.Second}[n%4]
				b := note(s.Hold(t.Context(), client.Hold{Count: 1, Customer: fmt.Sprint("c", n), Details: rand.Text(), TTL: ttl}))
				switch holds.Add(1); n % 8 {
				case 0:
					note(s.Sell(t.Context(), b.Name))
					note(s.Refund(t.Context(), b.Name))
				case 1, 4, 5:
					note(s.Sell(t.Context(), b.Name))
				case 2:
					note(s.Release(t.Context(), b.Name))
				case 6:
					note(s.Extend(t.Context(), b.Name, 2*time.Hour))
				}
			}
		})
	}
	progress := func() {
		target := holds.Load() + 150
		eventually(t, "there are more holds", func() bool { return holds.Load() >= target })
	}
	for round := range 4 {
		progress()
		r := c.settled(routes[round%3])
		c.signal(c.process(r.Nodes[r.Leader-1].Worker), syscall.SIGKILL)
		progress()
		eventually(t, "both gateways run", func() bool {
			all := c.processes(admin.KindGateway)
			return len(all) == 2 && alive(all[round%2].PID)
		})
		c.signal(c.processes(admin.KindGateway)[round%2], syscall.SIGKILL)
		progress()
		stop()
		progress()
		stop = k.follow(api, 1+round)
	}

	t.Log("while the consumer is away, holds expire, and each route has a sailing cancelled and one route its retirement")
	stop()
	progress()
	enough.Store(true)
	writing.Wait()
	time.Sleep(2 * time.Second)
	cancelled := map[string]client.Place{}
	for _, route := range routes {
		var place client.Place
		c.decided("POST", "/v1/routes/"+route+"/sailings/s0/cancel", "", &place)
		cancelled[route+"/s0"] = place
	}
	must(api.Route("route-1").Sailing("s0").Retire(deadline(t)))
	c.killWorkers()
	k.follow(api, 2)
	k.expect("route-1/s0 5000 false", "route-2/s0 5000 false", "route-3/s0 5000 false", "route-1/s1 5000 false", "route-2/s1 5000 false",
		"route-3/s1 5000 false", "route-1/s0 5000 true", "route-2/s0 5000 true", "route-3/s0 5000 true", "route-1/s0 retired")
	k.awaitLists(c, routes...)

	k.mu.Lock()
	defer k.mu.Unlock()
	for name, want := range truth {
		got, last := k.bookings[name], want[len(want)-1]
		place, ended := cancelled[name[:strings.LastIndex(name, "/")]]
		switch brief := last.ExpiresAt-last.At < 10_000; {
		case last.State == client.Held && brief:
			last.State = client.Expired
			if n := len(want); len(got) > n && got[n].At >= last.ExpiresAt && got[n].Index > last.Index {
				last.Place = got[n].Place
			}
			want = append(want, last)
		case ended && (last.State == client.Held || last.State == client.Sold):
			last.Place, last.Cancelled = place, true
			last.State = map[client.State]client.State{client.Held: client.Released, client.Sold: client.Refunded}[last.State]
			want = append(want, last)
		}
		if !slices.EqualFunc(got, want, func(a, b client.Booking) bool { return a.Place == b.Place && sameState(a, b) }) {
			t.Fatalf("the consumer has\n%+v\nof %s, want\n%+v", got, name, want)
		}
	}
	if len(k.bookings) != len(truth) {
		t.Errorf("the consumer has %d bookings, of %d", len(k.bookings), len(truth))
	}
}

func TestTheFeedIsResetByWhatUndoesAPosition(t *testing.T) {
	t.Parallel()
	flags := []string{"--routes", "3", "--log-retention", "3s"}
	c := start(t, flags...)
	for _, route := range []string{"route-1", "route-2", "route-3"} {
		c.seatIsFree(route)
	}
	k := newConsumer(t)
	stop := k.follow(c.client(), 1)
	k.expect("route-1 reset", "route-1/noon 10 false", "route-2 reset", "route-2/noon 10 false", "route-3 reset", "route-3/noon 10 false")

	t.Log("routes come and go under it")
	check(t, c.admin("PUT", "/v1/routes/later", nil, nil))
	k.expect("later reset")
	check(t, c.admin("DELETE", "/v1/routes/later", nil, nil))
	k.expect("later deleted")

	t.Log("and while it is away, when a log is trimmed too")
	stop()
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	check(t, c.admin("DELETE", "/v1/routes/route-3", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-3", nil, nil))
	b := must(c.client().Route("route-1").Sailing("noon").Hold(deadline(t), client.Hold{Count: 1, Customer: "bob", Details: "a bicycle"}))
	eventually(t, "the log is trimmed", func() bool {
		status, _ := c.request("GET", fmt.Sprint(c.URL(), "/v1/routes/route-1/log?from=", b.Index), "")
		return status == http.StatusGone
	})
	stop = k.follow(c.client(), 1)
	k.expect("route-1 reset", "route-1/noon 10 false", "route-2 deleted", "route-3 reset")
	if k.awaitLists(c, "route-1") != 2 {
		t.Fatal("the list lacks a booking")
	}

	t.Log("a restore undoes a booking that it has")
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", backup, "--data", c.Dir)
	must(c.client().Route("route-1").Sailing("noon").Hold(deadline(t), client.Hold{Count: 1, Customer: "cy"}))
	k.awaitLists(c, "route-1")
	stop()
	check(t, c.Stop())
	succeeds(t, "", "restore", backup, "--data", dir)
	c = beginIn(t, dir, spawn.Options{Flags: append(flags, "--random-kills", "0")})
	check(t, c.WaitReady(deadline(t)))
	k.follow(c.client(), 1)
	k.expect("route-1 reset", "route-1/noon 10 false", "route-3 reset")
	k.await("has lost that booking", func() bool { return len(k.bookings) == 2 })
}

func TestTheFeedGoesOnPastARouteThatIsLostAndResetsIt(t *testing.T) {
	t.Parallel()
	c := start(t, "--replicas", "1", "--routes", "5")
	routes := get[admin.Routes](c, "/v1/routes").Routes
	lost := routes[0]
	other := routes[slices.IndexFunc(routes, func(r admin.Route) bool { return r.Nodes[0].StoreShard != lost.Nodes[0].StoreShard })].Route
	c.seatIsFree(lost.Route)
	k := newConsumer(t)
	k.follow(c.client(), 1)
	k.expect("route-1 reset", "route-2 reset", "route-3 reset", "route-4 reset", "route-5 reset", lost.Route+"/noon 10 false")

	c.wipeAndForget(lost.Nodes[0].StoreShard)
	c.waitsForDisks(lost.Route)
	c.seatIsFree(other)
	k.expect(other + "/noon 10 false")
	c.mustAcceptLoss("The loss is accepted", lost.Route)
	k.expect(lost.Route + " reset")
}

func TestAFeedThatHasCaughtUpWakesNoRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "3", "--idle-after", "1s", "--gateways", "2", "--nodes-per-worker", "auto")
	gateways := c.processes(admin.KindGateway)
	first, second := c.client(gateways[0].Address), c.client(gateways[1].Address)
	sailing := first.Route("route-1").Sailing("noon")
	must(sailing.Open(deadline(t), 10))
	must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", TTL: time.Hour}))
	k := newConsumer(t)
	stop := k.follow(first, 1)
	k.expect("route-1 reset", "route-1/noon 10 false", "route-2 reset", "route-3 reset")
	c.awaitSleep()
	stayAsleep := func(when string) {
		t.Helper()
		for until := time.Now().Add(12 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			if routes := get[admin.Routes](c, "/v1/routes").Routes; slices.ContainsFunc(routes, func(r admin.Route) bool { return !r.Asleep }) {
				t.Fatalf("a route has woken %s: %+v", when, routes)
			}
		}
	}
	stayAsleep("under the feed")
	stop()
	k.follow(second, 1)
	stayAsleep("when the feed called another gateway")

	t.Log("a write wakes one, and its expiry is told when the route next wakes")
	must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "bob", TTL: 8 * time.Second}))
	k.await("has the hold", func() bool { return len(k.bookings) == 2 })
	c.awaitSleep()
	stayAsleep("for an expiry")
	eventually(t, "the hold has expired", func() bool { return must(sailing.Seats(deadline(t))).Free == 9 })
	k.awaitLists(c, "route-1")
	k.expect()
}

// Bug ZB2. No call lasts until the gateway's wait at the log's end runs out.
func TestAFeedOfShortCallsWakesNoRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--idle-after", "1s", "--gateways", "2", "--nodes-per-worker", "auto")
	gateways, k := c.processes(admin.KindGateway), newConsumer(t)
	first, second := c.client(gateways[0].Address), c.client(gateways[1].Address)
	must(first.Route("route-1").Sailing("noon").Open(deadline(t), 10))
	sleepsThrough := func(api *client.Client, calls int) bool {
		asleep := true
		for range calls {
			stop := k.follow(api, 1)
			for until := time.Now().Add(time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
				asleep = get[admin.Routes](c, "/v1/routes").Routes[0].Asleep && asleep
			}
			stop()
		}
		return asleep
	}
	eventually(t, "the route sleeps under the feed", func() bool { return sleepsThrough(first, 4) })
	k.expect("route-1 reset", "route-1/noon 10 false")
	if !sleepsThrough(second, 4) {
		t.Error("the route has woken when the feed called another gateway")
	}
}

func TestOldBookingsAreFed(t *testing.T) {
	t.Parallel()
	eachOldFolder(t, "data", func(t *testing.T, old oldFolder) {
		c, k := old.begin(t), newConsumer(t)
		check(t, c.WaitReady(deadline(t)))
		k.follow(c.client(), 1)
		if k.awaitLists(c, "route-1") == 0 {
			t.Error("the folder has no booking")
		}
	})
}

func TestAFeedEndsWithItsToken(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "token")
	all, some, seats := strings.Repeat("a11e", 16), strings.Repeat("50e", 16), strings.Repeat("5ea", 16)
	kept := all + "\nname=kiosk allow=seats token=" + seats + "\n"
	check(t, os.WriteFile(file, []byte(kept+"name=depot allow=log:route-2 token="+some+"\n"), 0o600))
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_TOKEN_FILE=" + file}})
	for _, bad := range []struct {
		status            int
		token, path, body string
	}{
		{401, "wrong", "feed", ""}, {403, seats, "feed", ""}, {403, some, "feeds/m", ""}, {404, all, "feeds/ferrybook", ""},
		{400, all, "feed?part=0", ""}, {400, all, "feed", `{"from":1}`}, {400, all, "feed", `{"parts":0}`}, {400, all, "feed", `{"part":2,"parts":2}`},
		{400, all, "feed", `{"after":{"route-1":"x"}}`}, {413, all, "feed", strings.Repeat(" ", 16<<20+1)},
	} {
		if status, text := c.request("POST", c.URL()+"/v1/"+bad.path, bad.body, "Authorization", "Bearer "+bad.token); status != bad.status {
			t.Errorf("%s %.40q: %d %s, want %d", bad.path, bad.body, status, text, bad.status)
		}
	}

	var answers []*bufio.Reader
	for _, major := range []int{1, 2} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(major == 1)
		transport.Protocols.SetUnencryptedHTTP2(major == 2)
		req := must(http.NewRequestWithContext(deadline(t), "POST", c.URL()+"/v1/feed", strings.NewReader(strings.Repeat(" ", 16<<20-2)+"{}")))
		req.Header.Set("Authorization", "Bearer "+some)
		resp := must(transport.RoundTrip(req))
		defer resp.Body.Close()
		if resp.ProtoMajor != major || resp.Header.Get("Content-Type") != "application/x-ndjson" {
			t.Fatalf("in HTTP/%d: %+v", major, resp)
		}
		answer := bufio.NewReader(resp.Body)
		for line := ""; !strings.Contains(line, "position"); {
			if line = must(answer.ReadString('\n')); line != "{}\n" && !strings.HasPrefix(line, `{"route":"route-2",`) {
				t.Errorf("the token is shown %s", line)
			}
		}
		answers = append(answers, answer)
	}
	check(t, os.WriteFile(file, []byte(kept), 0o600))
	for _, answer := range answers {
		if rest, err := io.ReadAll(answer); err != nil || strings.Contains(string(rest), "route-1") {
			t.Errorf("after the revocation: %s %v", rest, err)
		}
	}
}

func TestTheFeedCommand(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	// run returns the command's lines, up to one that has a text.
	run := func(last string, args ...string) (lines []string) {
		cmd := exec.CommandContext(deadline(t), program("mayfly"), append([]string{"feed", "--gateway", c.URL()}, args...)...)
		out := bufio.NewReader(must(cmd.StdoutPipe()))
		check(t, cmd.Start())
		for len(lines) == 0 || !strings.Contains(lines[len(lines)-1], last) {
			lines = append(lines, must(out.ReadString('\n')))
		}
		check(t, cmd.Process.Signal(os.Interrupt))
		check(t, cmd.Wait())
		return lines
	}
	lines := run("position", "--json")
	var last struct{ Position string }
	check(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	if len(lines) != 4 || lines[0] != `{"route":"route-1","reset":true}`+"\n" || !strings.Contains(lines[2], `"customer":"ada"`) {
		t.Errorf("it prints %q", lines)
	}
	after := filepath.Join(t.TempDir(), "positions.json")
	check(t, os.WriteFile(after, fmt.Appendf(nil, `{"route-1":%q}`, last.Position), 0o600))
	must(c.client().Route("route-1").Sailing("noon").Hold(deadline(t), client.Hold{Count: 1, Customer: "bob"}))
	if lines := run("bob", "--after", after); len(lines) != 1 || !strings.Contains(lines[0], `held: seat 2 for "bob"`) {
		t.Errorf("from there it prints %q", lines)
	}

	// Bugs WC1 and WC4: the file is as Windows saves it, and the booking has more than seats.
	check(t, os.WriteFile(after, fmt.Appendf(nil, "\ufeff{\"route-1\":%q}\r\n", last.Position), 0o600))
	noon := c.client().Route("route-1").Sailing("noon")
	must(noon.Alter(deadline(t), client.Alteration{Pools: client.Amounts{"cabins": 2}}))
	must(noon.Hold(deadline(t), client.Hold{Count: 1, Take: client.Amounts{"cabins": 1}, Customer: "eve"}))
	if lines := run("eve", "--after", after); len(lines) != 3 || !strings.Contains(lines[2], `held: seat 3 and cabins=1 for "eve"`) {
		t.Errorf("from there it prints %q", lines)
	}
}
