package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

func TestMyBookingsHasEachChangeOnceUnderKills(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	c := start(t, "--routes", "4")
	api, db := c.client(), must(pgx.Connect(deadline(t), pg.URL))
	defer db.Close(t.Context())
	example := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), program("mybookings"), args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "DATABASE_URL="+pg.URL), t.Output()
		return cmd
	}
	follow := func() (kill func()) {
		cmd := example("follow", c.URL())
		check(t, cmd.Start())
		kill = sync.OnceFunc(func() {
			cmd.Process.Kill()
			if cmd.Wait(); cmd.ProcessState.Exited() {
				t.Errorf("the follower has ended by itself: %v", cmd.ProcessState)
			}
		})
		t.Cleanup(kill)
		return kill
	}

	t.Log("two routes that will be deleted have a booking each")
	for _, route := range []string{"route-3", "route-4"} {
		c.seatIsFree(route)
	}
	kill := follow()
	pg.Await("(SELECT count(*) FROM routes) = 4 AND (SELECT count(*) FROM bookings) = 2")
	kill()
	check(t, c.admin("DELETE", "/v1/routes/route-3", nil, nil))
	check(t, c.admin("DELETE", "/v1/routes/route-4", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-4", nil, nil))

	var (
		writing   sync.WaitGroup
		enough    atomic.Bool
		sailings  atomic.Int64
		histories sync.Map
	)
	defer writing.Wait()
	defer enough.Store(true)
	routes := []string{"route-1", "route-2"}
	for i := range 8 {
		writing.Go(func() {
			for !enough.Load() && !t.Failed() {
				n := sailings.Add(1)
				tradeOn(t, api, routes[i%2], n, &histories)
			}
		})
	}
	kills := 0
	for ; (kills < 60 || sailings.Load() < 48) && !t.Failed(); kills++ {
		first, second := follow(), follow()
		time.Sleep(rand.N(200 * time.Millisecond))
		first()
		time.Sleep(rand.N(100 * time.Millisecond))
		second()
	}
	var stored int
	check(t, db.QueryRow(deadline(t), `SELECT count(*) FROM bookings WHERE route < 'route-3'`).Scan(&stored))
	t.Logf("%d followers were killed, and had stored %d bookings", 2*kills, stored)
	follow()
	enough.Store(true)
	writing.Wait()

	want, mine := map[string]string{"route-1": "", "route-2": "", "route-4": ""}, 0
	for _, route := range routes {
		for l, err := range api.Route(route).Sailings(deadline(t), "") {
			check(t, err)
			s, name := api.Route(route).Sailing(l.Name), route+"/"+l.Name
			eventually(t, "the brief hold has expired", func() bool { return must(s.Seats(deadline(t))).Map[0] == '.' })
			m := must(s.Seats(deadline(t)))
			want[name] = fmt.Sprint(m.Seats, m.Pools["cabins"].Size, m.Cancelled)
			for b, err := range s.Bookings(deadline(t), client.Filter{}) {
				check(t, err)
				history, _ := histories.Load(name + "/" + b.Name)
				b.Place = client.Place{}
				if want[name+"/"+b.Name] = fmt.Sprint(b, history); b.Customer == "ada" {
					mine++
				}
			}
		}
	}
	var got map[string]string
	defer func() {
		for name := range got {
			if _, listed := want[name]; !listed {
				t.Errorf("the tables have %s, and the lists do not", name)
			}
		}
		for name := range want {
			if got[name] != want[name] {
				t.Errorf("the tables have %q of %s, want %q", got[name], name, want[name])
			}
		}
	}()
	eventually(t, "the tables hold what the lists show", func() bool {
		got = myBookingsTables(t, db)
		return maps.Equal(got, want)
	})

	shown := slices.Collect(strings.Lines(string(must(example("show", "ada").Output()))))
	for _, line := range shown {
		var row struct {
			Booking   client.Booking
			Timetable client.FeedTimetable
		}
		if check(t, json.Unmarshal([]byte(line), &row)); row.Booking.Customer != "ada" || row.Timetable.Seats != 20 {
			t.Errorf("ada is shown %s", line)
		}
	}
	if len(shown) != mine || mine == 0 {
		t.Errorf("ada is shown %d bookings, of %d", len(shown), mine)
	}
}

// tradeOn makes every kind of change on a new sailing, and notes the states that each booking goes through.
// Of three sailings, one is cancelled and one retired.
func tradeOn(t *testing.T, api *client.Client, route string, n int64, histories *sync.Map) {
	ctx, name := t.Context(), fmt.Sprint("s", n)
	s := api.Route(route).Sailing(name)
	ok := func(_ any, err error) {
		if err != nil {
			t.Error(err)
		}
	}
	hold := func(h client.Hold, history ...string) string {
		b, err := s.Hold(ctx, h)
		ok(b, err)
		histories.Store(route+"/"+name+"/"+b.Name, history)
		return b.Name
	}
	ok(s.Schedule(ctx, client.Timetable{Seats: 10, Pools: client.Amounts{"cabins": 2}}))
	ok(s.Alter(ctx, client.Alteration{Seats: new(20), Pools: client.Amounts{"cabins": 4}}))
	history := []string{"held", "held", "sold", "sold"}
	if n%3 == 1 {
		history = append(history, "refunded")
	}
	b := hold(client.Hold{Seats: []int{2, 3}, Take: client.Amounts{"cabins": 1}, Customer: "ada", Details: "a\x00'\n"}, history...)
	ok(s.Extend(ctx, b, time.Hour))
	ok(s.Sell(ctx, b))
	ok(s.Amend(ctx, b, client.Amendment{Seats: []int{3}}))
	ok(s.Release(ctx, hold(client.Hold{Seats: []int{4}, Customer: "b\x00b"}, "held", "released")))
	b = hold(client.Hold{Seats: []int{5}, Customer: "cy"}, "held", "sold", "refunded")
	ok(s.Sell(ctx, b))
	ok(s.Refund(ctx, b))
	switch n % 3 {
	case 0:
		hold(client.Hold{Seats: []int{1}, Customer: "ada", TTL: 100 * time.Millisecond}, "held", "expired")
	case 1:
		hold(client.Hold{Seats: []int{1}, Customer: "di"}, "held", "released")
		ok(s.Cancel(ctx))
	case 2:
		ok(s.Retire(ctx))
	}
}

// myBookingsTables describes each route, sailing and booking that the example has stored.
func myBookingsTables(t *testing.T, db *pgx.Conn) map[string]string {
	var (
		all     = map[string]string{}
		name    string
		state   []byte
		history []string
	)
	rows, _ := db.Query(deadline(t), `SELECT concat_ws('/', route, sailing, booking), latest, history FROM bookings
		UNION ALL SELECT route || '/' || sailing, timetable, NULL FROM sailings UNION ALL SELECT route, NULL, NULL FROM routes`)
	must(pgx.ForEachRow(rows, []any{&name, &state, &history}, func() (err error) {
		switch all[name] = ""; strings.Count(name, "/") {
		case 1:
			var s client.FeedTimetable
			err = json.Unmarshal(state, &s)
			all[name] = fmt.Sprint(s.Seats, s.Pools["cabins"], s.Cancelled)
		case 2:
			var b client.Booking
			err = json.Unmarshal(state, &b)
			b.Place = client.Place{}
			all[name] = fmt.Sprint(b, history)
		}
		return err
	}))
	return all
}
