package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A line is a real cluster, with the usual delays and no kills but those that are asked for.
//
//	go test ./e2e -run '^$' -bench Line -benchtime 3x
type line struct {
	*testing.B
	*client.Client
	up *spawn.Cluster
}

func startLine(b *testing.B, routes int) line {
	l := line{B: b}
	var err error
	l.up, err = spawn.Start(b.Context(), spawn.Options{
		Program: program("mayfly"), Dir: filepath.Join(b.TempDir(), "data"),
		Flags: []string{"--routes", fmt.Sprint(routes), "--nodes-per-worker", fmt.Sprint(routes), "--random-kills", "0"},
	})
	l.check(err)
	b.Cleanup(func() { l.up.Stop() })
	l.Client, err = client.New(client.Config{Gateways: []string{l.up.URL()}})
	l.check(err)
	b.Cleanup(l.Close)
	return l
}

func (l line) check(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

// each makes many calls at once.
func (l line) each(n int, call func(i int) error) {
	var calls errgroup.Group
	calls.SetLimit(500)
	for i := range n {
		calls.Go(func() error { return call(i) })
	}
	l.check(calls.Wait())
}

// sell opens the sailings s0, s1 and so on, and sells each so many bookings, in turn. Beyond the seats, those take from a pool.
func (l line) sell(sailings, bookings, details int) {
	sailing := func(i int) client.Sailing { return l.Route("route-1").Sailing(fmt.Sprint("s", i%sailings)) }
	l.each(sailings, func(i int) error {
		_, err := sailing(i).Schedule(l.Context(), client.Timetable{Seats: 5000, Pools: client.Amounts{"deck": int64(bookings)}})
		return err
	})
	l.each(sailings*bookings, func(i int) error {
		h := client.Hold{Count: 1, Customer: fmt.Sprint("customer-", i), Details: strings.Repeat("x", details)}
		if i/sailings >= 5000 {
			h.Count, h.Take = 0, client.Amounts{"deck": 1}
		}
		b, err := sailing(i).Hold(l.Context(), h)
		if err == nil {
			_, err = sailing(i).Sell(l.Context(), b.Name)
		}
		return err
	})
}

func (l line) workers() []admin.Process {
	api, err := httpjson.NewClient(auth.Security{})
	l.check(err)
	var view admin.Processes
	l.check(api.Get(l.Context(), l.up.Admin, "/v1/processes", &view))
	return slices.DeleteFunc(view.Processes, func(p admin.Process) bool { return p.Kind != "worker" })
}

// chill kills every worker, and waits for the first answer from a new leader.
func (l line) chill() {
	for _, p := range l.workers() {
		syscall.Kill(p.PID, syscall.SIGKILL)
	}
	_, err := l.Route("route-1").Sailing("s0").Seats(l.Context())
	l.check(err)
}

// reportMemory reports the most that any living worker has had.
func (l line) reportMemory() {
	most := 0.0
	for _, p := range l.workers() {
		status, _ := os.ReadFile(fmt.Sprint("/proc/", p.PID, "/status"))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		var kilobytes float64
		fmt.Sscan(peak, &kilobytes)
		most = max(most, kilobytes/1024)
	}
	l.ReportMetric(most, "worker-MB")
}

// timeManifest lists s0, which must have so many bookings in a state.
func (l line) timeManifest(bookings int, state client.State) time.Duration {
	began := time.Now()
	for b, err := range l.Route("route-1").Sailing("s0").Bookings(l.Context(), client.Filter{}) {
		if l.check(err); b.State != state || !strings.HasPrefix(b.Customer, "customer-") {
			l.Fatalf("it lists %+v", b)
		}
		bookings--
	}
	if bookings != 0 {
		l.Fatalf("%d bookings are missing", bookings)
	}
	return time.Since(began)
}

func (l line) report(d time.Duration, name string) { l.ReportMetric(d.Seconds()*1000, name+"-ms") }

func BenchmarkLineManifest(b *testing.B) {
	for _, size := range []struct{ sailings, bookings, details int }{{1, 500, 100}, {1, 5000, 100}, {1, 50_000, 100}, {1, 5000, 1024}, {10, 5000, 100}, {50, 5000, 100}, {100, 5000, 100}} {
		b.Run(fmt.Sprintf("%d sailings of %d with %d bytes", size.sailings, size.bookings, size.details), func(b *testing.B) {
			l := startLine(b, 1)
			l.sell(size.sailings, size.bookings, size.details)
			var cold, warm []time.Duration
			for b.Loop() {
				l.chill()
				cold, warm = append(cold, l.timeManifest(size.bookings, client.Sold)), append(warm, l.timeManifest(size.bookings, client.Sold))
			}
			l.reportMemory()
			began := time.Now()
			_, err := l.Route("route-1").Sailing("s0").Cancel(b.Context())
			l.check(err)
			l.report(time.Since(began), "cancel")
			l.timeManifest(size.bookings, client.Refunded)
			l.report(slices.Min(cold), "best-cold")
			l.report(slices.Max(cold), "worst-cold")
			l.report(slices.Max(warm), "worst-warm")
		})
	}
}

func BenchmarkLineSearch(b *testing.B) {
	for _, size := range []struct{ routes, sailings int }{{10, 85}, {100, 85}, {10, 850}} {
		b.Run(fmt.Sprintf("%d routes of %d", size.routes, size.sailings), func(b *testing.B) {
			l, monday := startLine(b, size.routes), time.Date(2030, 6, 3, 0, 0, 0, 0, time.UTC)
			const week = 7 * 24 * time.Hour
			s := client.Search{From: monday, To: monday.Add(week), Count: 2, Take: client.Amounts{"lane_cm": 450}}
			for i := range size.routes {
				s.Routes = append(s.Routes, fmt.Sprint("route-", i+1))
			}
			l.each(2*size.routes*size.sailings, func(i int) error { // two weeks' sailings
				n := i / size.routes
				departs := client.Time(monday.Add(week*time.Duration(n)/time.Duration(size.sailings)).UnixMilli() + 1)
				sailing := l.Route(s.Routes[i%size.routes]).Sailing(fmt.Sprint("s", n))
				_, err := sailing.Schedule(b.Context(), client.Timetable{Seats: 500, Pools: client.Amounts{"lane_cm": 90_000, "cabins": 40}, DepartsAt: &departs})
				if err == nil {
					_, err = sailing.Hold(b.Context(), client.Hold{Count: 4, Take: s.Take, Customer: "c"})
				}
				return err
			})
			search := func() time.Duration {
				began := time.Now()
				found, err := l.Search(b.Context(), s)
				if l.check(err); len(found.Sailings) != size.routes*size.sailings {
					b.Fatalf("it finds %d, and no answer came from %v", len(found.Sailings), found.Unavailable)
				}
				return time.Since(began)
			}
			var times []time.Duration
			for b.Loop() {
				for range 100 {
					times = append(times, search())
				}
			}
			slices.Sort(times)
			l.report(times[len(times)/2], "p50")
			l.report(times[len(times)*99/100], "p99")
		})
	}
}
