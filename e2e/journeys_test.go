package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// noon returns the sailing that these tests have on each route.
func (c cluster) noon(route string) client.Sailing { return c.client().Route(route).Sailing("noon") }

func (c cluster) openNoon(seats int, routes ...string) {
	c.t.Helper()
	for _, route := range routes {
		must(c.noon(route).Open(deadline(c.t), seats, client.WithKey("open")))
	}
}

// sameSeat asks for one seat on each route.
func sameSeat(seat int, routes ...string) client.Trip {
	trip := client.Trip{Customer: "ada", TTL: time.Hour}
	for _, route := range routes {
		trip.Legs = append(trip.Legs, client.Wish{Route: route, Sailing: "noon", Seats: []int{seat}})
	}
	return trip
}

// sellTrip's home is its first leg's sailing.
func (c cluster) sellTrip(trip client.Trip) client.Journey {
	c.t.Helper()
	home := c.noon(trip.Legs[0].Route)
	return must(home.SellJourney(deadline(c.t), must(home.HoldJourney(deadline(c.t), trip)).Name))
}

func (c cluster) awaitLeg(l client.Leg, what string, wanted func(client.Booking) bool) {
	c.t.Helper()
	eventually(c.t, what, func() bool {
		b, err := c.noon(l.Route).Booking(deadline(c.t), l.Booking)
		return err == nil && wanted(b)
	})
}

// Bug WE4. No worker has sent a message yet.
func TestAFirstJourneyIsSoldWhileTheKeeperIsPaused(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--replicas", "3")
	c.openNoon(1, "route-1", "route-2")
	for _, keeper := range c.processes("keeper") {
		c.signal(keeper, syscall.SIGSTOP)
		defer syscall.Kill(keeper.PID, syscall.SIGCONT)
	}
	c.sellTrip(sameSeat(1, "route-1", "route-2"))
}

// Customers fight over a few seats, so that many holds are refused on one leg only.
func TestJourneysAreWholeThoughWorkersAreKilled(t *testing.T) {
	t.Parallel()
	routes := []string{"route-1", "route-2", "route-3"}
	c := start(t, "--routes", "3", "--nodes-per-worker", "3", "--replicas", "3")
	c.openNoon(12, routes...)
	api := c.client()
	noon := func(route string) client.Sailing { return api.Route(route).Sailing("noon") }
	fed := c.followJourneys()

	legsAre := func(j client.Journey, err error) client.Journey {
		if err != nil {
			t.Error(err)
		}
		for _, l := range j.Legs {
			if b, err := noon(l.Route).Booking(deadline(t), l.Booking); err != nil || b.State != j.State || !slices.Equal(b.Seats, l.Seats) {
				t.Errorf("%+v was answered, and its leg is then %+v: %v", j, b, err)
			}
		}
		return j
	}
	var customers sync.WaitGroup
	var orders, refusals atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	for customer := range 8 {
		customers.Go(func() {
			for n := 0; ctx.Err() == nil && !t.Failed(); n++ {
				from, to := routes[(customer+n)%3], routes[(customer+n+1)%3]
				trip, home, key := sameSeat(1+n%3, from, to), noon(from), client.WithKey(rand.Text())
				held, err := home.HoldJourney(deadline(t), trip, key)
				if errors.Is(err, client.ErrLegRefused) {
					refusals.Add(1)
					continue
				}
				j := legsAre(home.SellJourney(deadline(t), legsAre(held, err).Name))
				if n%2 == 0 {
					change := client.Trip{Customer: "ben", TTL: time.Hour, Legs: []client.Wish{{Keep: 1}, {Route: to, Sailing: "noon", Seats: []int{4 + customer}}}}
					if j, err = home.ChangeJourney(deadline(t), j.Name, change); err == nil {
						j, err = home.SellJourney(deadline(t), j.Name)
					}
					legsAre(j, err)
				}
				legsAre(home.RefundJourney(deadline(t), j.Name))
				if again, err := home.HoldJourney(deadline(t), trip, key); !reflect.DeepEqual(again, held) {
					t.Errorf("%+v became %+v: %v", held, again, err)
				}
				orders.Add(1)
			}
		})
	}
	for range 4 {
		before := orders.Load()
		eventually(t, "orders go on", func() bool { return orders.Load() >= before+10 || t.Failed() })
		c.killWorkers()
	}
	stop()
	customers.Wait()
	if refusals.Load() == 0 {
		t.Error("no hold was refused")
	}
	for _, route := range routes {
		if m := must(noon(route).Seats(deadline(t))); m.Free != m.Seats {
			t.Errorf("%s is left with %s", route, m.Map)
		}
		eventually(t, "every journey has settled, and the feed has it as the list does", func() bool {
			for j, err := range noon(route).Journeys(deadline(t), client.JourneyFilter{}) {
				check(t, err)
				got, _ := fed.Load(route + j.Name)
				if j.Place = (client.Place{}); !j.Settled || !reflect.DeepEqual(got, j) {
					return false
				}
			}
			return true
		})
	}
}

// followJourneys keeps the last state that the feed has sent of each journey, by its route and name.
func (c cluster) followJourneys() *sync.Map {
	var fed sync.Map
	var following sync.WaitGroup
	c.t.Cleanup(following.Wait)
	api := c.client()
	following.Go(func() {
		for u := range api.Follow(c.t.Context(), client.Feed{}) {
			for _, change := range u.Changes {
				if j := change.Journey; j != nil {
					j.Place = client.Place{}
					fed.Store(u.Route+j.Name, *j)
				}
			}
		}
	})
	return &fed
}

func TestAJourneyExpiresAndBreaksWithNoClientWhileItsRoutesSleep(t *testing.T) {
	t.Parallel()
	c := start(t, "--idle-after", "1s")
	c.openNoon(4, "route-1", "route-2")
	sold, brief := c.sellTrip(sameSeat(1, "route-1", "route-2")), sameSeat(2, "route-1", "route-2")
	brief.TTL = 8 * time.Second
	fed := c.followJourneys() // which wakes nobody
	held := must(c.noon("route-1").HoldJourney(deadline(t), brief))
	eventually(t, "the hold expires on both routes", func() bool {
		j, _ := fed.Load("route-1" + held.Name)
		return j != nil && j.(client.Journey).State == client.Expired && j.(client.Journey).Settled
	})
	if m := must(c.noon("route-2").Seats(deadline(t))); m.Map != "S..." {
		t.Errorf("the other route has %s", m.Map)
	}

	c.awaitSleep()
	must(c.noon("route-2").Cancel(deadline(t)))
	shows := func(alarms int) {
		t.Helper()
		eventually(t, fmt.Sprint("status and the metrics show broken journeys: ", alarms), func() bool {
			status, _ := c.mayfly("status")
			_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
			return strings.Contains(status, "route-1 is serving, but it has broken journeys (1)") == (alarms == 1) &&
				strings.Contains(metrics, fmt.Sprintf("\nmayfly_alarms %d\n", alarms))
		})
	}
	shows(1)
	eventually(t, "only the route with an alarm stays awake", func() bool { return c.route("route-2").Asleep && !c.route("route-1").Asleep })
	c.restart()
	shows(1)
	succeeds(t, "noon "+sold.Name+` sold for "ada", broken`, "journeys", "route-1", "--broken", "--gateway", c.URL())
	must(c.noon("route-1").Retire(deadline(t)))
	shows(0)
	c.awaitSleep()
}

// The route that loses everything is one journey's leg, and another's home.
func TestJourneysAfterAcceptedLosses(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "3")
	c.openNoon(4, "route-1", "route-2", "route-3")
	lostLeg, lostHome := c.sellTrip(sameSeat(1, "route-1", "route-2")), c.sellTrip(sameSeat(2, "route-2", "route-3"))
	held := must(c.noon("route-2").HoldJourney(deadline(t), sameSeat(3, "route-2", "route-3")))

	c.hideRecords("route-2")
	hold := func(key string) int {
		status, _ := c.request("POST", c.URL()+"/v1/routes/route-1/sailings/noon/journeys",
			`{"legs":[{"route":"route-1","sailing":"noon","count":1},{"route":"route-2","sailing":"noon","count":1}],"customer":"ben"}`, "Idempotency-Key", key)
		return status
	}
	must(c.noon("route-1").Seats(deadline(t)))
	if first, second := hold("waits"), hold("refused"); first != http.StatusGatewayTimeout || second != http.StatusTooManyRequests {
		t.Errorf("holds with a leg on a route that is down got %d and %d", first, second)
	}
	c.mustAcceptLoss("Everything is lost", "route-2")

	eventually(t, "the journey that has lost a leg is broken", func() bool { return must(c.noon("route-1").Journey(deadline(t), lostLeg.Name)).Broken })
	c.awaitLeg(lostHome.Legs[1], "a sold leg whose home is lost is detached", func(b client.Booking) bool { return b.State == client.Sold && b.Home == nil })
	c.awaitLeg(held.Legs[1], "and a held one is released", func(b client.Booking) bool { return b.State == client.Released })
	if status, m := hold("waits"), must(c.noon("route-1").Seats(deadline(t))); status != http.StatusConflict || m.Map != "S..." {
		t.Errorf("the hold that had waited ends with %d, and leaves %s", status, m.Map)
	}
	c.openNoon(4, "route-2")
	mended := must(c.noon("route-1").ChangeJourney(deadline(t), lostLeg.Name, client.Trip{Customer: "ada", Legs: []client.Wish{{Keep: 1}, sameSeat(1, "route-2").Legs[0]}}))
	if j := must(c.noon("route-1").SellJourney(deadline(t), mended.Name)); j.Broken {
		t.Errorf("the change is %+v", j)
	}
}

// The loss of a leg's route is accepted by mistake, and a rival buys one of its seats. The revert brings back the old legs.
func TestARevertMendsTheJourneysThatAnAcceptedLossHadBroken(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.openNoon(4, "route-1", "route-2")
	kept, refunded := c.sellTrip(sameSeat(1, "route-1", "route-2")), c.sellTrip(sameSeat(2, "route-1", "route-2"))
	first, home := c.group("route-2"), c.noon("route-1")
	putBack := c.hideRecords("route-2")
	c.waitsForDisks("route-2")
	c.mustAcceptLoss("Everything is lost", "route-2")
	eventually(t, "the journey is broken", func() bool { return must(home.Journey(deadline(t), kept.Name)).Broken })
	must(home.RefundJourney(deadline(t), refunded.Name))
	c.openNoon(4, "route-2")
	meanwhile, rival := c.sellTrip(sameSeat(3, "route-1", "route-2")), sameSeat(4, "route-1", "route-2")
	rival.Legs[1].Seats = []int{1}
	loser := c.sellTrip(rival)

	putBack()
	succeeds(t, "goes on from that log", c.onPredecessor("revert", "route-2", first.ID.String(), "--yes")...)
	eventually(t, "the first sale of the seat stands, and the second is broken", func() bool {
		return !must(home.Journey(deadline(t), kept.Name)).Broken && must(home.Journey(deadline(t), loser.Name)).Broken
	})
	c.awaitLeg(refunded.Legs[1], "the refund reaches the old leg", func(b client.Booking) bool { return b.State == client.Refunded })
	c.awaitLeg(meanwhile.Legs[1], "a leg that was sold meanwhile takes its seat again", func(b client.Booking) bool { return b.State == client.Sold })
	if m := must(c.noon("route-2").Seats(deadline(t))); m.Map != "S.S." {
		t.Errorf("the route has %s", m.Map)
	}
}

// A backup needs no pause, so it has each route at a moment of its own.
func TestJourneysAreWholeInABackupTakenUnderLoad(t *testing.T) {
	t.Parallel()
	routes := []string{"route-1", "route-2", "route-3"}
	c := start(t, "--routes", "3", "--shards", "8")
	c.openNoon(5000, routes...)
	var (
		customers sync.WaitGroup
		orders    atomic.Int64
		api       = c.client()
	)
	ctx, stop := context.WithCancel(t.Context())
	for customer := range 12 {
		customers.Go(func() {
			from, to := routes[customer%3], routes[(customer+1)%3]
			home := api.Route(from).Sailing("noon")
			for n := 0; ctx.Err() == nil && n < 600; n++ {
				trip := client.Trip{Customer: "ada", TTL: time.Hour, Legs: []client.Wish{{Route: from, Sailing: "noon", Count: 1}, {Route: to, Sailing: "noon", Count: 1}}}
				j, err := home.HoldJourney(deadline(t), trip)
				if err == nil {
					_, err = home.SellJourney(deadline(t), j.Name)
				}
				if orders.Add(1); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	eventually(t, "orders go on", func() bool { return orders.Load() >= 50 })
	acknowledged := orders.Load()
	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	succeeds(t, "", "backup", "--data", c.Dir, backup)
	stop()
	customers.Wait()
	check(t, c.Stop())
	succeeds(t, "", "restore", backup, "--data", restored)
	c = beginIn(t, restored, spawn.Options{Flags: []string{"--routes", "0", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	eventually(t, "the routes have compared their books", func() bool {
		return !slices.ContainsFunc(routes, func(route string) bool { m := c.route(route).Messages; return m == nil || m.Era == 0 || m.Owed > 0 })
	})

	eventually(t, "every leg is as its journey", func() bool {
		legs, sold := map[string]client.State{}, int64(0)
		for _, route := range routes {
			for b, err := range c.noon(route).Bookings(deadline(t), client.Filter{}) {
				if check(t, err); b.Home != nil && (b.State == client.Held || b.State == client.Sold) {
					legs[route+b.Name] = b.State
				}
			}
		}
		for _, route := range routes {
			for j, err := range c.noon(route).Journeys(deadline(t), client.JourneyFilter{}) {
				if check(t, err); j.State == client.Sold && !j.Broken {
					sold++
				}
				for _, l := range j.Legs {
					if occupies := j.State == client.Held || j.State == client.Sold; occupies && !l.Lost && legs[l.Route+l.Booking] != j.State {
						return false
					} else if occupies {
						delete(legs, l.Route+l.Booking)
					}
				}
			}
		}
		return len(legs) == 0 && sold >= acknowledged
	})
}

func TestALegOfADeletedHomeIsFreedOrCanBeDetached(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.openNoon(4, "route-1", "route-2")
	sold, brief := c.sellTrip(sameSeat(1, "route-1", "route-2")), sameSeat(2, "route-1", "route-2")
	brief.TTL = 5 * time.Second
	held := must(c.noon("route-1").HoldJourney(deadline(t), brief))
	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-1", nil, nil))
	c.awaitLeg(held.Legs[1], "the held leg is freed", func(b client.Booking) bool { return b.State != client.Held })
	succeeds(t, "sold: seat 1", "detach", "route-2", "noon", sold.Legs[1].Booking, "--gateway", c.URL())
	must(c.noon("route-2").Refund(deadline(t), sold.Legs[1].Booking))
}

// Bug K213.
func TestAJourneyIsReleasedIfALegsRouteIsDeletedBeforeItsSale(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.openNoon(4, "route-1", "route-2")
	held := must(c.noon("route-1").HoldJourney(deadline(t), sameSeat(1, "route-1", "route-2")))
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-2", nil, nil))
	if _, err := c.noon("route-1").SellJourney(deadline(t), held.Name); !errors.Is(err, client.ErrWrongState) {
		t.Fatalf("the sale got %v", err)
	}
	c.awaitLeg(held.Legs[0], "the other leg is freed", func(b client.Booking) bool { return b.State == client.Released })
	c.openNoon(4, "route-2")
	c.sellTrip(sameSeat(1, "route-1", "route-2"))
}

func TestAJourneysDetailsAreErasedWithItsLastSailing(t *testing.T) {
	t.Parallel()
	c := start(t, "--log-retention", "5s", "--lifetime", "10s")
	c.openNoon(4, "route-1", "route-2")
	trip, refused := sameSeat(1, "route-1", "route-2"), sameSeat(2, "route-1", "route-2")
	trip.Details, refused.Details, refused.Legs[1].Sailing = rand.Text(), rand.Text(), "never-opened"
	j := c.sellTrip(trip)
	if _, err := c.noon("route-1").HoldJourney(deadline(t), refused); !errors.Is(err, client.ErrLegRefused) {
		t.Fatal(err)
	}
	must(c.noon("route-1").Retire(deadline(t)))
	eventually(t, "a refused journey's details leave new backups", func() bool { return len(c.foundInNewBackup(refused.Details)) == 0 })
	if b := must(c.noon("route-2").Booking(deadline(t), j.Legs[1].Booking)); b.Details != trip.Details || len(c.foundInNewBackup(trip.Details)) == 0 {
		t.Fatalf("the leg that is left has the details %q, or the search misses them", b.Details)
	}
	must(c.noon("route-2").Retire(deadline(t)))
	eventually(t, "the details leave new backups", func() bool { return len(c.foundInNewBackup(trip.Details)) == 0 })
}

func TestTheCommandsSellAndChangeAReturnTrip(t *testing.T) {
	t.Parallel()
	c := start(t)
	run := func(want string, args ...string) (name string) {
		t.Helper()
		out, _ := command(t, nil, append(args, "--gateway", c.URL())...)
		if !strings.Contains(out, want) {
			t.Fatalf("mayfly %q printed\n%s\nwithout %q", args, out, want)
		}
		return strings.Fields(out)[0]
	}
	run("opened", "open", "route-1", "friday", "--seats", "4", "--pools", "lane_cm=900")
	run("opened", "open", "route-2", "sunday", "--seats", "4")
	home := func(verb string, args ...string) []string {
		return append([]string{verb, "route-2", "sunday"}, args...)
	}
	hold := func(legs ...string) []string {
		return home("hold-journey", "--customer", "ada", "--leg", legs[0], "--leg", legs[1])
	}
	run("give ROUTE/SAILING", hold("friday", "route-2/sunday")...)
	run("give ROUTE/SAILING", hold("route-1/friday count=1 count=2", "route-2/sunday")...)
	run("Leg 1 was refused: pool_short", hold("route-1/friday take=lane_cm=901", "route-2/sunday")...)
	j := run(": seats 3,4 and lane_cm=450\n  2. route-2 sunday", hold("route-1/friday seats=3,4 take=lane_cm=450", "route-2/sunday count=2")...)
	run(j+" held", home("extend", j, "--ttl", "1h")...)
	run(j+" sold", home("sell", j)...)
	run("a leg of route-2 sunday "+j, "bookings", "route-1", "friday")
	run(",sold,3+4,lane_cm=450,ada,,0,false,"+j+"\n", "bookings", "route-1", "friday", "--csv")
	dropped := run("in place of "+j, home("change", j, "--customer", "ada", "--leg", "keep=2", "--leg", "route-1/friday")...)
	run(dropped+" released", home("release", dropped)...)
	next := run(": seat 3\n", home("change", j, "--customer", "ada", "--leg", "keep=1 seats=3 take=", "--leg", "keep=2 seats=1")...)
	run(next+" sold", home("sell", next)...)
	run("replaced by "+next, home("journey", j)...)
	run("900 of 900 lane_cm free", "seats", "route-1", "friday")
	run("cancelled", home("cancel", "--yes")...)
	run("is the home of sold journeys, so nothing was done", home("retire")...)
	run(next+" refunded", home("refund", next)...)
	run(`"replaces":"`+j, home("journeys", "--json")...)
	run("  leg      friday  b", "log", "route-1")
}
