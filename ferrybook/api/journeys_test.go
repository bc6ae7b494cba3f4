package api

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// A network is the catalog and the group client of some routes that send each other messages.
type network struct {
	sync.Mutex
	*solo.Network
	asked func(mail.Request) // if set, it is told of each request first

	deleted, known map[group.ID]bool // routes, and those that the gateway has heard of
	behind         bool              // it has not lately read the catalog
	catalogDown    bool
}

func newNetwork(t *testing.T, s auth.Security, http2 bool, routes ...string) (*network, *apitest.Caller) {
	release, _ := state.Describe(ledger.Ledger{})
	n := &network{deleted: map[group.ID]bool{}, Network: solo.NewNetwork(solo.Config{
		Release: release, Version: release.Newest, Now: ledgertest.Epoch,
		Panicked: func(p *state.Panic) { t.Errorf("%v\n%s", p, p.Stack) }, Stuck: func(why error) { t.Error(why) },
	})}
	for _, route := range routes {
		n.Create(route)
	}
	l, err := s.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		gateway.New(Endpoints, gateway.Backend{GroupClient: n, Catalog: n, Deleted: n.deletedRoutes, Refresh: n.refresh}, s, gateway.Limits{}).Serve(t.Context(), l)
	})
	t.Cleanup(serving.Wait)
	return n, apitest.NewCaller(t, l.Addr().String(), http2)
}

func (n *network) Cached(name string) (group.Group, bool) {
	n.Lock()
	defer n.Unlock()
	if n.Group(name) == nil {
		return group.Group{}, false
	}
	return group.Group{ID: group.ID(n.RouteID(name)), Name: name, Shards: []int{0}, Machine: ledger.Name, Version: 3}, true
}

func (n *network) delete(name string) {
	n.deleted[group.ID(n.RouteID(name))] = true
	n.Delete(name)
}

func (n *network) deletedRoutes() (map[group.ID]bool, bool) {
	n.Lock()
	defer n.Unlock()
	if !n.behind {
		n.known = maps.Clone(n.deleted)
	}
	return n.known, !n.behind
}

func (n *network) refresh(context.Context) error {
	n.Lock()
	defer n.Unlock()
	if n.catalogDown {
		return groupclient.ErrTimeout
	}
	n.known = maps.Clone(n.deleted)
	return nil
}

func (n *network) Lookup(_ context.Context, name string) (group.Group, error) {
	if g, ok := n.Cached(name); ok {
		return g, nil
	}
	return group.Group{}, catalog.ErrNotFound
}

func (n *network) Do(_ context.Context, g group.Group, r mail.Request) (o state.Outcome, _ error) {
	n.Lock()
	defer n.Unlock()
	if n.asked != nil {
		n.asked(r)
	}
	switch r.Verb {
	case mail.Write:
		o = n.Write(g.Name, r.Command)
	case mail.Read:
		o = n.Group(g.Name).Read(r.Scope, r.Body)
	case mail.History:
		o = n.Group(g.Name).History(r.From, min(r.Limit, ledgertest.PageSize))
	default: // a leader pushes a little at a time
		o = n.Group(g.Name).History(r.From, 1)
	}
	if o.Status == state.Waiting {
		return o, groupclient.ErrTimeout
	}
	return o, nil
}

// do runs f while no request is.
func (n *network) do(f func()) {
	n.Lock()
	defer n.Unlock()
	f()
}

// TestScriptOfJourneys is as TestScripts, on the routes r and back. $A is the first journey, and $A2 its second leg. $1 is
// the first plain booking. Between "pause" and "resume" no message is delivered.
func TestScriptOfJourneys(t *testing.T) {
	const path = "testdata/journeys.script"
	script, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, http2 := range []bool{false, true} {
		n, c := newNetwork(t, auth.Security{}, http2, "r", "back")
		var out strings.Builder
		names, journeys, bookings := map[string]string{}, 0, 0
		for line := range strings.Lines(string(script)) {
			if strings.HasPrefix(line, " ") {
				continue
			}
			out.WriteString(line)
			var ms int64
			if _, err := fmt.Sscanf(line, "pass %d", &ms); err == nil {
				n.do(func() { n.Advance(time.Duration(ms) * time.Millisecond) })
			} else if line = strings.TrimSpace(line); line == "pause" || line == "resume" {
				n.do(func() { n.Paused = line == "pause"; n.Run() })
			} else if line != "" && line[0] != '#' {
				status, _, body := c.Call(regexp.MustCompile(`\$\w+`).ReplaceAllStringFunc(line, func(name string) string { return names[name] }))
				var made struct {
					Journey, Booking string
					Legs             []struct{ Booking string }
				}
				json.Unmarshal(body, &made)
				if letter := string(rune('A' + journeys)); status == 201 && made.Journey != "" && made.Journey != names["$"+string(rune('A'+journeys-1))] {
					journeys++
					names["$"+letter] = made.Journey
					for i, l := range made.Legs {
						names[fmt.Sprint("$", letter, i+1)] = l.Booking
					}
				} else if status == 201 && made.Booking != "" {
					bookings++
					names[fmt.Sprint("$", bookings)] = made.Booking
				}
				fmt.Fprintf(&out, "  %d %s", status, strings.ReplaceAll(string(body), `{"index"`, "\n      {\"index\""))
			}
		}
		got := strings.ReplaceAll(out.String(), " \n      ", " ")
		if *rewrite {
			os.WriteFile(path, []byte(got), 0o644)
		} else if got != string(script) {
			t.Errorf("the answers differ; run with -rewrite and read the diff. They were:\n%s", got)
		}
	}
}

const aReturn = `{"legs":[{"route":"r","sailing":"s","seats":[1]},{"route":"back","sailing":"s","seats":[1]}],"customer":"c"}`

func openBoth(c *apitest.Caller) {
	c.Expect(`PUT sailings/s open {"seats":4}`, 201, "")
	c.Expect(`PUT /v1/routes/back/sailings/s open {"seats":4}`, 201, "")
}

func made(t *testing.T, c *apitest.Caller, line string) (j struct {
	Journey, State string
	Legs           []struct{ Booking string }
}) {
	t.Helper()
	if status, _, body := c.Call(line); status/100 != 2 || json.Unmarshal(body, &j) != nil {
		t.Fatalf("%s: %d %s", line, status, body)
	}
	return j
}

func TestBadJourneysChangeNothing(t *testing.T) {
	_, c := newNetwork(t, auth.Security{}, false, "r", "back")
	const own, other = `{"route":"r","sailing":"s","count":1}`, `{"route":"back","sailing":"s"`
	hold := func(legs ...string) string {
		return `POST sailings/s/journeys k {"customer":"c","legs":[` + strings.Join(legs, ",") + `]}`
	}
	change := func(legs ...string) string {
		return strings.Replace(hold(legs...), "journeys", "journeys/j1/change", 1)
	}
	for _, line := range []string{
		`POST sailings/s/journeys k`, `POST sailings/s/journeys  ` + aReturn, `POST sailings/elsewhere/journeys k ` + aReturn, `POST sailings/s/journeys?x=1 k ` + aReturn,
		`POST /v1/routes/a.b/sailings/s/journeys k ` + aReturn, `POST sailings/s/journeys k ` + strings.Replace(aReturn, `"c"`, `""`, 1),
		`POST sailings/s/journeys k ` + strings.Replace(aReturn, `"c"`, `"c","ttl_ms":99`, 1), `POST sailings/s/journeys k ` + strings.Replace(aReturn, `"c"`, `"c","seats":[1]`, 1),
		hold(), hold(own), hold(own, own, own, own, own, own, own, own, own), hold(own, `null`), hold(own, `{"keep":1}`), hold(own, `{"count":1}`),
		hold(own, other+`}`), hold(own, other+`,"seats":[]}`), hold(own, other+`,"seats":[0]}`), hold(own, other+`,"seats":[1,1]}`), hold(own, other+`,"count":51}`),
		hold(own, other+`,"count":1,"seats":[1]}`), hold(own, other+`,"take":{"a":0}}`), hold(own, other+`,"count":1,"customer":"d"}`),
		hold(own, `{"route":"$catalog","sailing":"s","count":1}`), hold(own, `{"route":"back","sailing":"$sailings","count":1}`),
		change(), change(`{"keep":1}`), change(`{"keep":1}`, `{"keep":2}`), change(own, `{"keep":0}`), change(own, `{"keep":9}`), change(own, `{"keep":-1}`),
		change(own, `{"keep":1}`, `{"keep":1}`), change(own, `{"keep":1,"count":1}`), change(own, other+`,"keep":1}`), change(`{"keep":1,"seats":[2,2]}`),
		`POST sailings/s/journeys/j!/sell k`, `POST sailings/s/journeys/j1/sell`, `POST sailings/s/journeys/j1/refund k {"legs":[1]}`,
		`POST sailings/s/journeys/j1/extend k {"ttl_ms":1}`, `POST sailings/s/bookings/b!/detach k`, `POST sailings/s/bookings/%2541/change k ` + aReturn,
		`GET sailings/s/journeys/j1?x=1`, `GET sailings/s/journeys?broken=false`, `GET sailings/s/journeys?from=b1`, `GET sailings/s/journeys?state=sold`,
	} {
		c.Expect(line, 400, "bad_request")
	}
	if _, _, body := c.Call("GET log"); !strings.Contains(string(body), `"entries":[]`) {
		t.Errorf("the log has %s", body)
	}
}

func TestAJourneyNeedsItsRightOverEachRouteThatItTouches(t *testing.T) {
	_, c := newNetwork(t, auth.Security{Token: "all", Tokens: `
name=a allow=all token=all
name=b allow=sell:r token=home
name=c allow=sell:back token=leg
name=d allow=sell:r,sell:back token=both`}, false, "r", "back")
	as := func(token string) *apitest.Caller {
		c.Authorization = "Bearer " + token
		return c
	}
	refused := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			as("home").Expect(line, 403, "forbidden")
			as("leg").Expect(line, 403, "forbidden")
		}
	}
	openBoth(as("all"))
	refused(`POST sailings/s/journeys h ` + aReturn)
	first := made(t, as("both"), `POST sailings/s/journeys h `+aReturn)
	j := "sailings/s/journeys/" + first.Journey
	refused("GET "+j, "POST "+j+"/sell s", "POST "+j+"/release s", "POST "+j+"/extend s")
	made(t, as("both"), "POST "+j+"/sell s")

	const stayHome = ` c {"legs":[{"keep":1},{"route":"r","sailing":"s","count":1}],"customer":"c"}`
	refused("POST "+j+"/refund r", "POST "+j+"/change"+stayHome, "POST /v1/routes/back/sailings/s/bookings/"+first.Legs[1].Booking+"/detach d")
	next := "sailings/s/journeys/" + made(t, as("both"), "POST "+j+"/change"+stayHome).Journey
	refused("POST " + next + "/sell s2") // which would refund the leg on the other route
	made(t, as("both"), "POST "+next+"/sell s2")
	made(t, as("home"), "POST "+next+"/refund r")
	as("home").Expect("POST sailings/s/journeys/j1/sell s3", 404, "no_such_journey")
}

func TestARefusedHoldIsAnsweredOnceItsSeatsAreFree(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	openBoth(c)
	c.Expect(`POST /v1/routes/back/sailings/s/bookings rival {"seats":[1],"customer":"rival"}`, 201, "")
	n.do(func() { n.Paused = true })
	c.Expect(`POST sailings/s/journeys h `+aReturn, 504, "timeout")
	n.do(func() {
		for _, vote := range n.Steps() {
			n.Take(vote, false)
		}
		reads := 0
		n.asked = func(r mail.Request) {
			if reads++; r.Verb == mail.Read && reads > 3 {
				n.Paused = false
				n.Run()
			}
		}
	})
	c.Expect(`POST sailings/s/journeys h `+aReturn, 409, "leg_refused")
	n.do(func() {
		if len(n.Steps()) > 0 {
			t.Error("the refusal came while a seat was still held")
		}
	})
}

// A page that is not at the log's end is never empty, though most of a journey's commands are left out.
func TestTheLogSkipsWhatItLeavesOut(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		_, c := newNetwork(t, auth.Security{}, http2, "r", "back")
		openBoth(c)
		j := made(t, c, `POST sailings/s/journeys h `+aReturn)
		for i := range 10 {
			c.Expect(fmt.Sprintf("POST /v1/routes/back/sailings/s/bookings/%s/detach d%d", j.Legs[1].Booking, i), 409, "in_journey")
		}
		made(t, c, "POST sailings/s/journeys/"+j.Journey+"/sell s")
		for _, wait := range []int{0, 50} {
			var ops []string
			for from := uint64(1); ; {
				var page struct {
					Entries []struct{ Op string }
					Next    uint64
				}
				_, _, body := c.Call(fmt.Sprintf("GET log?from=%d&limit=1&wait_ms=%d", from, wait))
				if json.Unmarshal(body, &page); len(page.Entries) != 1 {
					break
				}
				from, ops = page.Next, append(ops, page.Entries[0].Op)
			}
			if got, want := strings.Join(ops, " "), "open hold_journey leg journey sell_journey leg journey"; got != want {
				t.Errorf("with wait_ms %d the log has %q, want %q", wait, got, want)
			}
		}
	}
}

// Bug ZJ6.
func TestALimitedTokensWriteToNoJourneyIsRemembered(t *testing.T) {
	_, c := newNetwork(t, auth.Security{Token: "all", Tokens: "name=a allow=all token=all\nname=b allow=sell:r token=home"}, false, "r", "back")
	c.Authorization = "Bearer all"
	openBoth(c)
	c.Authorization = "Bearer home"
	const sale = "POST sailings/s/journeys/j1/sell k"
	status, _, first := c.Call(sale)
	c.Expect(`POST sailings/s/bookings k {"count":1,"customer":"c"}`, 422, "key_reused")
	made(t, c, `POST sailings/s/bookings other {"count":1,"customer":"c"}`)
	if _, _, again := c.Call(sale); status != 404 || string(again) != string(first) {
		t.Errorf("%d %s became %s", status, first, again)
	}
}

// Bug WA1.
func TestADetachOnACancelledSailingIsAnsweredAsItIsLogged(t *testing.T) {
	for _, story := range []struct {
		end    string
		status int
		code   string
	}{{"release", 200, ""}, {"sell", 409, "sailing_cancelled"}} {
		n, c := newNetwork(t, auth.Security{}, false, "r", "back")
		openBoth(c)
		j := made(t, c, `POST sailings/s/journeys h `+aReturn)
		made(t, c, "POST sailings/s/journeys/"+j.Journey+"/"+story.end+" e")
		c.Expect("DELETE sailings/s retire", 200, "")
		leg := "/v1/routes/back/sailings/s/bookings/" + j.Legs[1].Booking
		n.do(func() { n.Paused = true })
		c.Expect("POST "+leg+"/detach d", 504, "timeout")
		n.do(func() {
			n.Write("back", state.Command{Scope: "s", ID: "storm", Body: ledger.Command{Op: ledger.Cancel}.Encode()})
			n.Paused = false
			n.Run()
		})
		c.Expect("POST /v1/routes/back/sailings/s/cancel storm", 200, "")

		c.Expect("POST "+leg+"/detach d", story.status, story.code)
		if _, _, read := c.Call("GET " + leg); strings.Contains(string(read), `"home"`) == (story.status == 200) {
			t.Errorf("after a detach that got %d, the booking is %s", story.status, read)
		}
		want := fmt.Sprintf(`"op":"leg","sailing":"s","key":"d","status":%d`, story.status)
		if _, _, log := c.Call("GET /v1/routes/back/log"); !strings.Contains(string(log), want) {
			t.Errorf("the log lacks %s: %s", want, log)
		}
	}
}

// Bug BN1.
func TestACancellationIsAnsweredOnceItsHomesKnow(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	openBoth(c)
	j := made(t, c, `POST sailings/s/journeys h `+aReturn)
	n.do(func() {
		reads := 0
		n.Paused, n.asked = true, func(r mail.Request) {
			if r.Verb == mail.Read {
				reads++
			}
			if reads > 3 || r.ID == "sale" {
				n.Paused = false
			}
			if reads > 3 {
				n.Run()
			}
		}
	})
	c.Expect("POST /v1/routes/back/sailings/s/cancel storm", 200, "")
	c.Expect("POST sailings/s/journeys/"+j.Journey+"/sell sale", 409, "wrong_state")
}

// Bug K213.
func TestNoJourneyIsSoldOnceALegsRouteIsDeleted(t *testing.T) {
	for name, then := range map[string]func(*network){
		"it is gone":            func(*network) {},
		"it is made again":      func(n *network) { n.Create("back") },
		"the gateway is behind": func(n *network) { n.behind = true },
	} {
		t.Run(name, func(t *testing.T) {
			n, c := newNetwork(t, auth.Security{}, false, "r", "back")
			openBoth(c)
			j := made(t, c, `POST sailings/s/journeys h `+aReturn)
			n.do(func() { n.delete("back"); then(n) })
			for range 2 {
				c.Expect("POST sailings/s/journeys/"+j.Journey+"/sell sale", 409, "wrong_state")
			}
			if _, _, leg := c.Call("GET sailings/s/bookings/" + j.Legs[0].Booking); !strings.Contains(string(leg), `"state":"released"`) {
				t.Errorf("the other leg is %s", leg)
			}
			if _, _, log := c.Call("GET log"); !regexp.MustCompile(`"op":"journey","sailing":"s","status":200,"journey":"[^"]+","state":"released"`).Match(log) {
				t.Errorf("the log does not show the release: %s", log)
			}
		})
	}
}

func TestASaleWithAUsedKeyReleasesNothing(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	openBoth(c)
	j := made(t, c, `POST sailings/s/journeys h `+aReturn)
	n.do(func() { n.delete("back") })
	c.Expect("POST sailings/s/journeys/"+j.Journey+"/sell h", 422, "key_reused")
	var err error
	if _, _, leg := c.Call("GET sailings/s/bookings/" + j.Legs[0].Booking); !strings.Contains(string(leg), `"state":"held"`) {
		err = fmt.Errorf("the other leg is %s", leg)
	}
	knownissue.Expect(t, "DD3", `"state":"released"`, err)
}

func TestNoChangeIsSoldThatKeepsALegOnADeletedRoute(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	openBoth(c)
	sold := "sailings/s/journeys/" + made(t, c, `POST sailings/s/journeys h `+aReturn).Journey
	c.Expect("POST "+sold+"/sell sale", 200, "")
	change := made(t, c, "POST "+sold+`/change c {"legs":[{"route":"r","sailing":"s","seats":[2]},{"keep":2}],"customer":"c"}`)
	n.do(func() { n.delete("back") })
	var err error
	if status, _, _ := c.Call("POST sailings/s/journeys/" + change.Journey + "/sell sale2"); status != 409 {
		err = fmt.Errorf("the sale gets %d", status)
	}
	knownissue.Expect(t, "K213", "the sale gets 200", err)
}

func TestASaleNeedsWordFromTheCatalogOrItsLegs(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	openBoth(c)
	first, second := made(t, c, `POST sailings/s/journeys h `+aReturn), made(t, c, `POST sailings/s/journeys h2 `+strings.ReplaceAll(aReturn, "[1]", "[2]"))
	n.do(func() { n.behind, n.catalogDown = true, true })
	c.Expect("POST sailings/s/journeys/"+first.Journey+"/sell sale", 200, "")
	n.do(func() { n.delete("back") })
	c.Expect("POST sailings/s/journeys/"+second.Journey+"/sell sale2", 503, "unavailable")
	n.do(func() { n.catalogDown = false })
	c.Expect("POST sailings/s/journeys/"+second.Journey+"/sell sale2", 409, "wrong_state")
	c.Expect("POST sailings/s/journeys/"+first.Journey+"/sell sale", 200, "")
}

func TestAJourneyOnALaterRouteOfADeletedNameIsSold(t *testing.T) {
	n, c := newNetwork(t, auth.Security{}, false, "r", "back")
	n.do(func() { n.delete("back"); n.Create("back") })
	openBoth(c)
	c.Expect("POST sailings/s/journeys/"+made(t, c, `POST sailings/s/journeys h `+aReturn).Journey+"/sell sale", 200, "")
}
