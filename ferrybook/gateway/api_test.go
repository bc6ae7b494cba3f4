package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

func backendOf(c *ledgertest.Cluster) Backend { return Backend{Courier: c, Catalog: c, Ready: c.Ready} }

// serve runs g for the length of the test, and returns its address.
func serve(t testing.TB, g *Gateway) string {
	l, err := g.security.Listen("127.0.0.1:0", "h2", "http/1.1")
	if err != nil {
		t.Fatal(err)
	}
	return serveOn(t, g, l)
}

func serveOn(t testing.TB, g *Gateway, l net.Listener) string {
	done := make(chan struct{})
	go func() { g.Serve(t.Context(), l); close(done) }()
	t.Cleanup(func() { <-done })
	return l.Addr().String()
}

func clientOf(t testing.TB, http2 bool) *http.Client {
	var p http.Protocols
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	c := &http.Client{Transport: &http.Transport{Protocols: &p, MaxIdleConnsPerHost: 1000}}
	t.Cleanup(c.CloseIdleConnections)
	return c
}

var document = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err == nil {
		err = doc.Validate(context.Background())
	}
	if err != nil {
		panic(err)
	}
	return doc
})

// conform checks an answer against the OpenAPI document, and the request too if
// it succeeded with a body.
func conform(t testing.TB, req *http.Request, sent string, status int, header http.Header, body []byte) {
	t.Helper()
	var c call
	c.find(req.Method, req.URL.EscapedPath())
	if c.endpoint == nil {
		var v any
		json.Unmarshal(body, &v)
		err := document().Components.Schemas["Problem"].Value.VisitJSON(v)
		if err != nil || header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s %s: %s is not a problem document: %v", req.Method, req.URL, body, err)
		}
		return
	}
	item := document().Paths.Find(c.endpoint.path)
	route := &routers.Route{Spec: document(), PathItem: item, Method: req.Method, Operation: item.GetOperation(req.Method)}
	in := &openapi3filter.RequestValidationInput{Request: req, Route: route}
	err := openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: in, Status: status, Header: header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if want := route.Operation.RequestBody; err == nil && status < 300 && want != nil && sent != "" {
		req.Body = io.NopCloser(strings.NewReader(sent))
		req.Header.Set("Content-Type", "application/json")
		err = openapi3filter.ValidateRequestBody(context.Background(), in, want.Value)
	}
	if err != nil {
		t.Errorf("%s %s: %d %s departs from openapi.json: %v", req.Method, req.URL, status, body, err)
	}
}

func TestOpenAPIListsEveryEndpoint(t *testing.T) {
	var served, described []string
	for _, e := range endpoints {
		served = append(served, e.name+" "+e.method+" "+e.path)
	}
	for path, item := range document().Paths.Map() {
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

// A caller makes requests, and checks every answer against the document.
type caller struct {
	t             testing.TB
	client        *http.Client
	base          string
	authorization string
}

func newCaller(t testing.TB, g *Gateway, http2 bool) *caller {
	return &caller{t: t, client: clientOf(t, http2), base: "http://" + serve(t, g)}
}

// call sends "METHOD PATH KEY BODY", where the last two are optional. A path that
// does not start with a slash is under route r.
func (c *caller) call(line string) (status int, header http.Header, body []byte) {
	c.t.Helper()
	words := append(strings.SplitN(line, " ", 4), "", "")
	path := words[1]
	if !strings.HasPrefix(path, "/") {
		path = "/v1/routes/r/" + path
	}
	req, _ := http.NewRequest(words[0], c.base+path, strings.NewReader(words[3]))
	if words[2] != "" {
		req.Header.Set("Idempotency-Key", words[2])
	}
	if c.authorization != "" {
		req.Header.Set("Authorization", c.authorization)
	}
	resp, err := c.client.Do(req)
	if err != nil {
		c.t.Errorf("%.200s: %v", line, err)
		return 0, nil, nil
	}
	defer resp.Body.Close()
	body, _ = io.ReadAll(resp.Body)
	conform(c.t, req, words[3], resp.StatusCode, resp.Header, body)
	return resp.StatusCode, resp.Header, body
}

// expect calls, and requires a status and a problem's code.
func (c *caller) expect(line string, status int, code string) http.Header {
	c.t.Helper()
	got, header, body := c.call(line)
	if got != status || code != "" && !bytes.Contains(body, fmt.Appendf(nil, `"code":%q`, code)) {
		c.t.Errorf("%.200s\n got %d %s\nwant %d %s", line, got, body, status, code)
	}
	return header
}

func TestBadRequestsChangeNothing(t *testing.T) {
	const hold = `POST sailings/s/bookings k `
	long := strings.Repeat
	for _, http2 := range []bool{false, true} {
		c := newCaller(t, New(backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), http2)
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
		} {
			c.expect(line, 400, "bad_request")
		}
		c.expect(`PUT sailings/s k `+long(" ", maxBody+1), 413, "body_too_large")
		c.expect(`POST sailings/s/bookings/b1/sell k `+long(" ", 4<<20), 413, "body_too_large")
		c.expect(`PUT /v1/routes/nowhere/sailings/s k {"seats":5}`, 404, "no_such_route")
		for _, path := range []string{"/", "/v1", "sailings/s/", "sailings//bookings", "sailings/s/bookings/b1/steal", "a/b/c/d/e/f/g/h/i/j"} {
			c.expect("GET "+path, 404, "not_found")
		}
		if allow := c.expect(`PATCH sailings/s`, 405, "method_not_allowed").Get("Allow"); allow != "GET, PUT, DELETE" {
			t.Errorf("Allow: %s", allow)
		}
		if _, _, log := c.call(`GET log`); string(log) != `{"entries":[],"next":1}`+"\n" {
			t.Errorf("the log is %s", log)
		}
	}
}

// It goes over the table of endpoints, so a new one is tested too.
func TestNoCallTakesWhatItWouldIgnore(t *testing.T) {
	bodies := map[string]string{"open": `"seats":5`, "hold": `"count":1,"customer":"c"`, "extend": `"ttl_ms":700000`}
	names := strings.NewReplacer("{route}", "r", "{sailing}", "s", "{booking}", "b2")
	for _, http2 := range []bool{false, true} {
		c := newCaller(t, New(backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), http2)
		for _, e := range endpoints {
			call := func(query, body string) string { return e.method + " " + names.Replace(e.path) + query + " k " + body }
			valid := bodies[e.name]
			with := func(member string) string { return "{" + strings.TrimPrefix(valid+","+member, ",") + "}" }
			wrong := []string{with(`"places":[2]`), with(`"places":null`), "{" + valid + "}{}", "{" + valid + "}]", "[2]", "2", `"s"`, "\u00a0"}
			if valid == "" {
				wrong = append(wrong, `{"seats":[2]}`, `{"ttl_ms":700000}`)
			} else {
				wrong = append(wrong, with(valid), "{"+strings.ToUpper(valid)+"}")
			}
			for _, body := range wrong {
				c.expect(call("", body), 400, "bad_request")
			}
			if e.writes() {
				c.expect(call("?seats=2", "{"+valid+"}"), 400, "bad_request")
			} else if !e.public {
				c.expect(call("?a=%zz", ""), 400, "bad_request")
			}
		}
		for _, parameter := range []string{"log?from=", "log?limit=", "log?wait_ms=", "sailings?limit="} {
			for _, number := range []string{"9223372036854775808", "18446744073709551616", strings.Repeat("9", 99), "-0", "%2B1", "1e3", "0x1", "1_0"} {
				c.expect("GET "+parameter+number, 400, "bad_request")
			}
		}
		c.expect("GET sailings?from=a&from=b", 400, "bad_request")
		if _, _, log := c.call(`GET log?limit=9223372036854775807&cache=1`); string(log) != `{"entries":[],"next":1}`+"\n" {
			t.Errorf("the log is %s", log)
		}
		c.expect("GET log?from=9223372036854775807", 200, "")
		for _, nothing := range []string{"", " ", "{}", "null"} {
			c.expect("POST sailings/s/bookings/b2/refund k "+nothing, 404, "no_such_sailing")
		}
	}
}

func TestToken(t *testing.T) {
	c := newCaller(t, New(backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{}), false)
	for _, c.authorization = range []string{"", "secret", "Bearer", "Bearer secre", "Basic secret"} {
		c.expect(`PUT sailings/s k {"seats":5}`, 401, "unauthorized")
		c.expect(`GET /v1/routes/nowhere/log`, 401, "unauthorized")
		c.expect(`GET /readyz`, 200, "")
		c.expect(`GET /openapi.json`, 200, "")
	}
	c.authorization = "bearer secret"
	c.expect(`PUT sailings/s k {"seats":5}`, 201, "")
}
