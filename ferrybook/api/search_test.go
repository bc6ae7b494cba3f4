package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

type found struct {
	DepartsAt      int64 `json:"departs_at"`
	Route, Sailing string
}

// A fleet counts the bytes that its routes answer with. The route "silent" never answers, and "busy" refuses.
// The directory of "long" comes in parts, which are those of "long", "long-" and "long--".
type fleet struct {
	*ledgertest.Cluster
	*testing.T
	url      string
	answered atomic.Int64
}

func newFleet(t *testing.T, routes ...string) *fleet {
	f := &fleet{Cluster: ledgertest.New(routes...), T: t}
	f.Upgrade()
	l, err := auth.Security{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		gateway.New(Endpoints, gateway.Backend{GroupClient: f, Catalog: f.Cluster}, auth.Security{}, gateway.Limits{}).Serve(t.Context(), l)
	})
	t.Cleanup(serving.Wait)
	f.url = "http://" + l.Addr().String() + "/v1/availability?routes=" + strings.Join(routes, ",")
	return f
}

func (f *fleet) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	switch g.Name {
	case "silent":
		if r.Wait <= 0 || r.Wait > searchPatience { // bug ZM1
			f.Errorf("a search's read has a wait of %v, and so outlasts the search", r.Wait)
		}
		<-f.Context().Done()
		return state.Outcome{}, groupclient.ErrTimeout
	case "busy":
		return state.Outcome{}, groupclient.ErrBusy
	case "long":
		return f.searchPart(ctx, r)
	}
	o, err := f.Cluster.Do(ctx, g, r)
	f.answered.Add(int64(len(o.Answer)))
	return o, err
}

func (f *fleet) searchPart(ctx context.Context, r mail.Request) (state.Outcome, error) {
	c, _ := ledger.DecodeCommand(r.Body)
	part := cmp.Or(c.Wanted.Names, "long")
	c.Wanted.Names = ""
	r.Body = c.Encode()
	o, _ := f.Cluster.Do(ctx, group.Group{Name: part}, r)
	a, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	if part != "long--" {
		a.Found.Rest = part + "-"
	}
	o.Answer = a.Encode(c)
	return o, err
}

// open takes a departure of 0 for none.
func (f *fleet) open(s found, seats int, pools ledger.Amounts) {
	c := ledger.Command{Op: ledger.Open, Capacity: seats, Pools: pools, DepartsAt: s.DepartsAt}
	if s.DepartsAt > 0 {
		c.Given = ledger.GivenDeparture
	}
	f.Cluster.Do(f.Context(), group.Group{Name: s.Route}, mail.Request{Verb: mail.Write, Command: state.Command{Scope: s.Sailing, ID: "open", Body: c.Encode()}})
}

func (f *fleet) search(query string) (all []found, unavailable []string, pages int) {
	for cursor := ""; pages == 0 || cursor != ""; pages++ {
		resp, err := apitest.NewClient(f, false).Get(f.url + query + "&cursor=" + cursor)
		if err != nil {
			f.Fatal(err)
		}
		var page struct {
			Sailings    []found
			Next        string
			Unavailable []string
		}
		err = json.NewDecoder(resp.Body).Decode(&page)
		if resp.Body.Close(); err != nil || resp.StatusCode != http.StatusOK || len(page.Sailings) > 1000 || pages > 100 {
			f.Fatalf("page %d is %s, with %d sailings: %v", pages, resp.Status, len(page.Sailings), err)
		}
		all, unavailable, cursor = append(all, page.Sailings...), append(unavailable, page.Unavailable...), page.Next
	}
	return all, unavailable, pages
}

func names(n int) (routes []string) {
	for i := range n {
		routes = append(routes, fmt.Sprint("r", i))
	}
	return routes
}

func TestASearchListsEachSailingOnceAndInOrder(t *testing.T) {
	var bulky ledger.Amounts
	for i := range ledger.MaxPools {
		bulky = append(bulky, ledger.Amount{Pool: strings.Repeat(string(rune('a'+i)), ledger.MaxName), N: ledger.MaxPoolSize})
	}
	for name, c := range map[string]struct {
		routes, sailings, times int
		busiest                 float64 // the first route's share
		pools                   ledger.Amounts
		pages                   int // of all the sailings; 0 if some must be short
	}{
		"a week":               {10, 850, 10_000, 0, nil, 1},
		"exactly a page":       {7, 1000, 10_000, 0, nil, 1},
		"one busy route":       {100, 900, 10_000, 0.8, nil, 1},
		"many at each time":    {30, 3500, 3, 0.3, nil, 4},
		"too long for answers": {2, 700, 50, 0, bulky, 0},
	} {
		t.Run(name, func(t *testing.T) {
			routes, r := names(c.routes), rand.New(rand.NewPCG(1, 2))
			f := newFleet(t, routes...)
			var all []found
			seats := map[found]int{}
			for i := range c.sailings {
				s := found{r.Int64N(int64(c.times) + 1), routes[r.IntN(c.routes)], fmt.Sprint("s", i)}
				if r.Float64() < c.busiest {
					s.Route = routes[0]
				}
				all, seats[s] = append(all, s), 1+r.IntN(3)
				f.open(s, seats[s], c.pools)
			}
			slices.SortFunc(all, func(a, b found) int {
				return cmp.Or(cmp.Compare(uint64(a.DepartsAt-1), uint64(b.DepartsAt-1)), cmp.Compare(a.Route, b.Route), cmp.Compare(a.Sailing, b.Sailing))
			})
			for query, keep := range map[string]func(found) bool{
				"":         func(found) bool { return true },
				"&count=3": func(s found) bool { return seats[s] == 3 },
				"&from=2":  func(s found) bool { return s.DepartsAt >= 2 },
				"&to=3":    func(s found) bool { return s.DepartsAt == 1 || s.DepartsAt == 2 },
			} {
				want := slices.DeleteFunc(slices.Clone(all), func(s found) bool { return !keep(s) })
				got, unavailable, pages := f.search(query)
				if !slices.Equal(got, want) || unavailable != nil || query == "" && pages != cmp.Or(c.pages, pages) {
					t.Errorf("%q finds %d sailings in %d pages, and not %v; there are %d", query, len(got), pages, unavailable, len(want))
				}
			}
		})
	}
}

func TestASearchMergesThePartsOfALongDirectory(t *testing.T) {
	f, r := newFleet(t, "long", "long-", "long--", "short"), rand.New(rand.NewPCG(1, 2))
	f.url = strings.Replace(f.url, "long-,long--,", "", 1)
	var want []found
	for i := range 4000 {
		s := found{int64(1 + i), []string{"long", "long-", "long-", "long-", "long--", "short"}[r.IntN(6)], fmt.Sprint("s", i)}
		f.open(s, 1, nil)
		s.Route = strings.TrimRight(s.Route, "-")
		want = append(want, s)
	}
	if got, unavailable, _ := f.search(""); !slices.Equal(got, want) || unavailable != nil {
		t.Errorf("it finds %d sailings, and not %v; there are %d", len(got), unavailable, len(want))
	}
}

func TestTenTimesTheRoutesAreTenTimesTheSearch(t *testing.T) {
	cost := func(routes int) int64 {
		f := newFleet(t, names(routes)...)
		for i := range 85 * routes {
			f.open(found{int64(1 + i), fmt.Sprint("r", i%routes), fmt.Sprintf("s%05d", i)}, 500, nil)
		}
		if got, _, _ := f.search(""); len(got) != 85*routes {
			t.Fatalf("it finds %d sailings on %d routes", len(got), routes)
		}
		return f.answered.Load()
	}
	if few, many := cost(10), cost(100); many > 2*10*few*11/10 { // a route is asked for twice its share of a page
		t.Errorf("10 routes answer with %d bytes, and 100 with %d", few, many)
	}
}

func TestARouteThatIsDownIsNamedAndTheRestAreSearched(t *testing.T) {
	f := newFleet(t, "silent", "r", "busy")
	f.open(found{Route: "r", Sailing: "s"}, 5, nil)
	if got, unavailable, _ := f.search(""); len(got) != 1 || !slices.Equal(unavailable, []string{"busy", "silent"}) {
		t.Errorf("it finds %v, and not %v", got, unavailable)
	}
}

func TestASearchRefusesAConditionThatItWouldIgnore(t *testing.T) {
	req, _ := http.NewRequest("GET", newFleet(t, "r").url, nil)
	req.Header.Set("If-Match", `"1"`)
	resp, err := apitest.NewClient(t, false).Do(req)
	if err != nil || resp.StatusCode != http.StatusBadRequest {
		t.Fatalf("it is answered %+v, %v", resp, err)
	}
	resp.Body.Close()
}
