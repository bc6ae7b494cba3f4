package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// newCaller serves the endpoints for the length of a test.
func newCaller(t testing.TB, c *ledgertest.Cluster, s auth.Security, http2 bool) *apitest.Caller {
	l, err := s.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	g := gateway.New(Endpoints, gateway.Backend{GroupClient: c, Catalog: c, Ready: c.Ready}, s, gateway.Limits{})
	serving.Go(func() { g.Serve(t.Context(), l) })
	t.Cleanup(serving.Wait)
	return apitest.NewCaller(t, l.Addr().String(), http2)
}

func TestOpenAPIListsEveryEndpoint(t *testing.T) {
	served, described := []string{"ready GET /readyz"}, []string(nil)
	for _, e := range Served() {
		served = append(served, e.Name+" "+e.Method+" "+strings.Replace(e.Path, "...}", "}", 1))
	}
	for path, item := range apitest.Document().Paths.Map() {
		for method, op := range item.Operations() {
			described = append(described, op.OperationID+" "+method+" "+path)
		}
	}
	slices.Sort(served)
	slices.Sort(described)
	if !slices.Equal(served, described) {
		t.Errorf("served:\n%q\ndescribed:\n%q", served, described)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	const hold = `POST sailings/s/bookings k `
	const maxBody = 64 << 10
	const open, amend = `PUT sailings/s k {"seats":5,`, `POST sailings/s/bookings/b1/amend k `
	const list, search = `GET sailings/s/bookings?`, `GET /v1/availability?`
	long := strings.Repeat
	seventeen, routes := `{"`+strings.Join(strings.Split("abcdefghijklmnopq", ""), `":1,"`)+`":1}`, "r"
	for i := range 100 {
		routes += fmt.Sprint(",r", i)
	}
	for _, http2 := range []bool{false, true} {
		c := newCaller(t, ledgertest.New("r"), auth.Security{}, http2)
		for _, line := range []string{
			`PUT sailings/s k`, `PUT sailings/s k {`, `PUT sailings/s k []`, `PUT sailings/s k null`, `PUT sailings/s k {}`,
			`PUT sailings/s k {"seats":0}`, `PUT sailings/s k {"seats":5001}`, `PUT sailings/s k {"seats":-1}`,
			`PUT sailings/s k {"seats":"5"}`, `PUT sailings/s k {"seats":1.5}`, `PUT sailings/s k {"seats":5}x`,
			`PUT sailings/s k {"seats":5,"seats":6}`, `PUT sailings/s k {"seats":5,"sets":6}`,
			`PUT sailings/s  {"seats":5}`, `PUT sailings/s é {"seats":5}`, `PUT sailings/s ` + long("k", 65) + ` {"seats":5}`,
			`PUT sailings/a.b k {"seats":5}`, `PUT sailings/a%2Fb k {"seats":5}`, `PUT sailings/%2541 k {"seats":5}`,
			`PUT sailings/` + long("s", 65) + ` k {"seats":5}`, `GET /v1/routes/$catalog/log`, `GET sailings/$sailings`,
			hold + `{"customer":"c"}`, hold + `{"seats":[1],"count":1,"customer":"c"}`, hold + `{"seats":[1],"count":0,"customer":"c"}`,
			hold + `{"seats":[],"customer":"c"}`, hold + `{"seats":[],"count":1,"customer":"c"}`, hold + `{"seats":[0],"customer":"c"}`,
			hold + `{"seats":[-1],"customer":"c"}`, hold + `{"seats":[1,2,1],"customer":"c"}`, hold + `{"seats":[null],"customer":"c"}`,
			hold + `{"seats":[` + long("1,", 50) + `1],"customer":"c"}`, hold + `{"count":0,"customer":"c"}`, hold + `{"count":51,"customer":"c"}`,
			hold + `{"count":1}`, hold + `{"count":1,"customer":"` + long("é", 65) + `"}`, hold + "{\"count\":1,\"customer\":\"\xff\"}",
			hold + `{"count":1,"customer":"c","ttl_ms":0}`, hold + `{"count":1,"customer":"c","ttl_ms":99}`,
			hold + `{"count":1,"customer":"c","ttl_ms":86400001}`, hold + `{"count":1,"customer":"c","details":"` + long("d", 1025) + `"}`,
			`POST sailings/s/bookings/b1/sell`, `POST sailings/s/bookings/b!/sell k`, `POST sailings/s/bookings/b1/sell k {`,
			`POST sailings/s/bookings/b1/extend k {"ttl_ms":1}`, `DELETE sailings/s`,
			`GET log?from=-1`, `GET log?from=x`, `GET log?from=`, `GET log?limit=-1`, `GET log?limit=1.5`, `GET log?wait_ms=-5`,
			`GET log?from=1&from=2`, `GET log?from=%zz`, `GET sailings?limit=-1`, `GET sailings?from=a.b`,
			`PUT sailings/s k ` + long(" ", maxBody),

			`PUT sailings/s k {"pools":{"a":1}}`, open + `"pools":{"a":-1}}`, open + `"pools":{"a":1000000001}}`, open + `"pools":{"a.b":1}}`,
			open + `"pools":{"":1}}`, open + `"pools":{"a":1,"a":2}}`, open + `"pools":{"a":1.5}}`, open + `"pools":[1]}`, open + `"pools":` + seventeen + `}`,
			open + `"departs_at":-1}`, open + `"departs_at":9007199254740992}`, open + `"departs_at":"noon"}`, open + `"selling":true}`,
			open + `"details":"` + long("d", 1025) + `"}`,
			`PATCH sailings/s k`, `PATCH sailings/s k {}`, `PATCH sailings/s k {"seats":null}`, `PATCH sailings/s k {"seats":0}`, `PATCH sailings/s  {"seats":5}`,
			`PATCH sailings/s k {"pools":{}}`, `PATCH sailings/s k {"pools":{"a":null}}`,
			`PATCH sailings/s k {"selling":"no"}`, `PATCH sailings/s k {"cancelled":true}`, `PATCH sailings/s k {"pools":` + seventeen + `}`,
			`POST sailings/s/cancel`, `POST sailings/s/cancel k {"bookings":["b2"]}`,
			hold + `{"take":{},"customer":"c"}`, hold + `{"take":{"a":0},"customer":"c"}`, hold + `{"take":{"a":-1},"count":1,"customer":"c"}`,
			hold + `{"take":{"a":1},"count":0,"customer":"c"}`, hold + `{"take":{"a":1},"seats":[1],"count":1,"customer":"c"}`,
			hold + `{"take":{"a b":1},"customer":"c"}`, hold + `{"take":` + seventeen + `,"customer":"c"}`,
			amend + `{}`, amend + `{"if_revision":0}`, amend + `{"seats":[1],"if_revision":-1}`, amend + `{"count":1}`, amend + `{"customer":"c"}`,
			amend + `{"seats":[0]}`, amend + `{"seats":[1,1]}`, amend + `{"take":{"a":0}}`, amend + `{"details":"` + long("d", 1025) + `"}`,
			list + `state=`, list + `state=paid`, list + `state=sold&state=held`, list + `customer=`, list + `customer=` + long("c", 129),
			list + `from=a.b`, list + `from=morning`, list + `limit=-1`,
			`GET /v1/availability`, search + `routes=`, search + `routes=r,`, search + `routes=a.b`, search + `routes=r&routes=r`, search + `routes=` + routes,
			search + `routes=r&from=-1`, search + `routes=r&to=x`, search + `routes=r&count=1.5`, search + `routes=r&limit=5`, search + `routes=r&cursor=x`,
			search + `routes=r&take=a`, search + `routes=r&take=a:0`, search + `routes=r&take=:1`, search + `routes=r&take=a:1,a:2`, search + `routes=r&take=`,
		} {
			c.Expect(line, 400, "bad_request")
		}
		c.Expect(`PUT sailings/s k `+long(" ", maxBody+1), 413, "body_too_large")
		c.Expect(`POST sailings/s/bookings/b1/sell k `+long(" ", 4<<20), 413, "body_too_large")
		c.Expect(`PUT /v1/routes/nowhere/sailings/s k {"seats":5}`, 404, "no_such_route")
		for _, path := range []string{"/", "/v1", "sailings/s/", "sailings//bookings", "sailings/s/bookings/b1/steal", "a/b/c/d/e/f/g/h/i/j"} {
			c.Expect("GET "+path, 404, "not_found")
		}
		if allow := c.Expect(`POST sailings/s`, 405, "method_not_allowed").Get("Allow"); allow != "GET, PUT, PATCH, DELETE" {
			t.Errorf("Allow: %s", allow)
		}
		if _, _, log := c.Call(`GET log`); string(log) != `{"entries":[],"next":1}`+"\n" {
			t.Errorf("the log is %s", log)
		}
	}
}

// It goes over the table of endpoints, so a new one is tested too.
func TestNoCallTakesWhatItWouldIgnore(t *testing.T) {
	bodies := map[string]string{"open": `"seats":5`, "hold": `"count":1,"customer":"c"`, "extend": `"ttl_ms":700000`, "alter": `"selling":false`, "amend": `"seats":[2]`}
	names := strings.NewReplacer("availability", "availability?routes=r", "{route}", "r", "{sailing}", "s", "{booking}", "b2")
	for _, http2 := range []bool{false, true} {
		c := newCaller(t, ledgertest.New("r"), auth.Security{}, http2)
		for _, e := range append([]gateway.Endpoint{{Method: "GET", Path: "/readyz"}}, Endpoints...) {
			call := func(query, body string) string {
				return e.Method + " " + strings.Replace(names.Replace(e.Path)+query, "=r?", "=r&", 1) + " k " + body
			}
			valid := bodies[e.Name]
			with := func(member string) string { return "{" + strings.TrimPrefix(valid+","+member, ",") + "}" }
			wrong := []string{with(`"places":[2]`), with(`"places":null`), "{" + valid + "}{}", "{" + valid + "}]", "[2]", "2", `"s"`, "\u00a0"}
			if valid == "" {
				wrong = append(wrong, `{"seats":[2]}`, `{"ttl_ms":700000}`)
			} else {
				wrong = append(wrong, with(valid), "{"+strings.ToUpper(valid)+"}")
			}
			for _, body := range wrong {
				c.Expect(call("", body), 400, "bad_request")
			}
			if e.Machine != "" {
				for _, query := range []string{"?seats=2", "?after=100", "?From=1", "?a=%zz"} {
					c.Expect(call(query, "{"+valid+"}"), 400, "bad_request")
				}
			}
		}
		for _, parameter := range []string{"log?from=", "log?limit=", "log?wait_ms=", "sailings?limit="} {
			for _, number := range []string{"9223372036854775808", "18446744073709551616", strings.Repeat("9", 99), "-0", "%2B1", "1e3", "0x1", "1_0"} {
				c.Expect("GET "+parameter+number, 400, "bad_request")
			}
		}
		c.Expect("GET sailings?from=a&from=b", 400, "bad_request")
		if _, _, log := c.Call(`GET log?limit=9223372036854775807`); string(log) != `{"entries":[],"next":1}`+"\n" {
			t.Errorf("the log is %s", log)
		}
		c.Expect("GET log?from=9223372036854775807", 200, "")
		for _, nothing := range []string{"", " ", "{}", "null"} {
			c.Expect("POST sailings/s/bookings/b2/refund k "+nothing, 404, "no_such_sailing")
		}
	}
}

func TestAConditionThatWouldBeIgnoredIsRefused(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		c := newCaller(t, ledgertest.New("r"), auth.Security{}, http2)
		send := func(method, header, body string) int {
			req, _ := http.NewRequest(method, c.Base+"/v1/routes/r/sailings/s", strings.NewReader(body))
			req.Header = http.Header{"Idempotency-Key": {"k"}, header: {`"999"`}}
			resp, err := apitest.NewClient(t, http2).Do(req) // a new connection begins on the fast path
			if err != nil {
				t.Fatal(err)
			}
			resp.Body.Close()
			return resp.StatusCode
		}
		for _, header := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
			if status := send("PUT", header, `{"seats":5}`); status != 400 {
				t.Errorf("a write with %s gets %d", header, status)
			}
		}
		if status := send("GET", "If-Match", ""); status != 400 {
			t.Errorf("a read with If-Match gets %d", status)
		}
		if status := send("GET", "If-None-Match", ""); status != 404 {
			t.Errorf("a cache's read of the sailing that was never opened gets %d", status)
		}
	}
}

func TestAByteOrderMarkMakesNoOtherRequestButQuotesMakeAnotherKey(t *testing.T) {
	c := newCaller(t, ledgertest.New("r"), auth.Security{}, false)
	c.Expect("PUT sailings/s k \ufeff"+`{"seats":5}`, 201, "")
	c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
	c.Expect(`PUT sailings/s "k" {"seats":5}`, 409, "sailing_exists")
	c.Expect("DELETE sailings/s end \ufeff\r\n", 200, "")
}

func TestToken(t *testing.T) {
	c := newCaller(t, ledgertest.New("r"), auth.Security{Token: "secret"}, false)
	for _, c.Authorization = range []string{"", "secret", "Bearer", "Bearer secre", "Basic secret"} {
		c.Expect(`PUT sailings/s k {"seats":5}`, 401, "unauthorized")
		c.Expect(`GET /v1/routes/nowhere/log`, 401, "unauthorized")
		c.Expect(`GET /readyz`, 200, "")
		c.Expect(`GET /openapi.json`, 200, "")
	}
	c.Authorization = "bearer secret"
	c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
}

// Bugs BD9 and BE10.
func TestAListKeepsItsETagAndANullInTakeIsAbsent(t *testing.T) {
	routes := ledgertest.New("r")
	routes.Upgrade()
	c := newCaller(t, routes, auth.Security{}, false)
	c.Expect(`PUT sailings/s k {"seats":5,"pools":{"a":9,"b":9}}`, 201, "")
	_, _, held := c.Call(`POST sailings/s/bookings h {"take":{"a":1},"customer":"c"}`)
	_, name, _ := strings.Cut(string(held), `"booking":"`)
	name, _, _ = strings.Cut(name, `"`)
	c.Expect(`POST sailings/s/bookings/`+name+`/amend m {"take":{"a":2}}`, 200, "")
	tag := func() string { return c.Expect("GET sailings/s/bookings", 200, "").Get("ETag") }
	before := tag()

	routes.Pass(1)
	for _, retry := range [][3]string{{"", "h", `{"take":{"a":1,"b":null},"customer":"c"}`}, {"/" + name + "/amend", "m", `{"take":{"a":2,"b":null}}`}} {
		req, _ := http.NewRequest("POST", c.Base+"/v1/routes/r/sailings/s/bookings"+retry[0], strings.NewReader(retry[2]))
		req.Header.Set("Idempotency-Key", retry[1])
		resp, err := c.Client.Do(req) // the document has no null anywhere
		if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); resp.StatusCode/100 != 2 {
			t.Errorf("%s gets %s", retry[2], resp.Status)
		}
	}
	c.Expect(`POST sailings/s/bookings n {"take":{"a":null},"customer":"c"}`, 400, "bad_request")
	if tag() != before {
		t.Error("a list that has not changed has another tag")
	}
	if c.Expect(`POST sailings/s/bookings/`+name+`/sell l`, 200, ""); tag() == before {
		t.Error("a list that has changed has the same tag")
	}
}
