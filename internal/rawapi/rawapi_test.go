package rawapi_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mayflytest"
)

// An echo answers with its scope and its input.
type echo struct{}

func (e echo) Apply(tx mayfly.Tx, command []byte) []byte {
	switch string(command) {
	case "retire":
		tx.Retire()
	case "remind":
		tx.SetTimer("alarm", tx.Now(), []byte("ring"))
	}
	return e.Query(tx, command)
}

// tooLong is made once. Under the race detector on busy cores, to allocate it in
// each of a call's rehearsals can take longer than the cluster lets a leader live.
var tooLong = make([]byte, state.MaxAnswer+1)

func (echo) Query(tx mayfly.Tx, query []byte) []byte {
	switch string(query) {
	case "panic":
		panic("as told")
	case "much":
		return tooLong
	case "nothing":
		return nil
	}
	return append([]byte(tx.Scope()+":"), query...)
}

// start returns the address of a gateway, whose route r is an echo and whose route ferry is a ledger.
func start(t testing.TB) string {
	if testing.Short() {
		t.Skip("it waits in real time")
	}
	c := mayflytest.NewCluster(t, func() mayfly.Machine { return echo{} }, func() mayfly.Machine { return ledger.Ledger{} })
	if err := c.Client.Create(t.Context(), "r"); err != nil {
		t.Fatal(err)
	}
	if err := c.Client.CreateFor(t.Context(), ledger.Name, "ferry"); err != nil {
		t.Fatal(err)
	}
	return strings.TrimPrefix(c.URL, "http://")
}

// inBothVersions runs a test over HTTP/1.1 and HTTP/2. Every answer is held to the OpenAPI document.
func inBothVersions(t *testing.T, test func(*testing.T, *apitest.Caller)) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		t.Run(fmt.Sprint("http2=", http2), func(t *testing.T) {
			t.Parallel()
			test(t, apitest.NewCaller(t, start(t), http2))
		})
	}
}

// An entry has each text in one of two members.
type entry struct {
	Index                   uint64
	Scope, Key, Timer, Code string
	Command, Answer         string
	ScopeBytes              []byte `json:"scope_base64"`
	CommandBytes            []byte `json:"command_base64"`
	AnswerBytes             []byte `json:"answer_base64"`
}

func history(t testing.TB, c *apitest.Caller, query string) []entry {
	t.Helper()
	var page struct{ Entries []entry }
	if status, _, body := c.Call("GET history" + query); status != 200 || json.Unmarshal(body, &page) != nil {
		t.Fatalf("the history is %d %s", status, body)
	}
	return page.Entries
}

// roundTrip sends some bytes by each call, and looks for them in the answers and in the history.
func roundTrip(t testing.TB, c *apitest.Caller, scope, key, body string) {
	t.Helper()
	path, want := "scopes/"+url.PathEscape(scope), scope+":"+body
	lines := []string{"POST " + path + "/commands " + key + " " + body, "POST " + path + "/queries  " + body}
	if len(body) < 1000 {
		lines = append(lines, "GET "+path+"?query="+url.QueryEscape(body))
	}
	var first http.Header
	for _, line := range append(lines, lines[0]) {
		status, header, answer := c.Call(line)
		if status != 200 || string(answer) != want {
			t.Fatalf("%.100q got %d %.100q", line, status, answer)
		}
		if first == nil {
			first = header
		} else if line == lines[0] && (header.Get("Mayfly-Index") != first.Get("Mayfly-Index") || header.Get("Mayfly-At") != first.Get("Mayfly-At")) {
			t.Errorf("a retry got %v after %v", header, first)
		}
	}
	e := history(t, c, "?limit=1&from="+first.Get("Mayfly-Index"))[0]
	if fmt.Sprint(e.Index) != first.Get("Mayfly-Index") || e.Key != key || e.Scope+string(e.ScopeBytes) != scope || e.Command+string(e.CommandBytes) != body || e.Answer+string(e.AnswerBytes) != want {
		t.Errorf("%.100q is listed as %.100v", body, e)
	}
}

func TestBytesPassAsTheyAre(t *testing.T) {
	inBothVersions(t, func(t *testing.T, c *apitest.Caller) {
		for i, body := range []string{"", "a=1&b=%20+", "\ufeff{ \"é\" : \"<&>\u2028\" }\r\n", "\x00\xff\xfe", strings.Repeat("x", mayfly.MaxCommand)} {
			roundTrip(t, c, "s", fmt.Sprint(i), body)
		}
		for _, scope := range []string{"a/b", "a b+c%41?#", "é", "\xff", "..", "commands", strings.Repeat("s", mayfly.MaxScope)} {
			roundTrip(t, c, scope, mayfly.NewID(time.Hour), "x")
		}
		if status, _, answer := c.Call("POST scopes/s/queries  nothing"); status != 200 || len(answer) != 0 {
			t.Errorf("an empty answer is %d %q", status, answer)
		}
		if _, _, answer := c.Call("GET scopes/s"); string(answer) != "s:" {
			t.Errorf("an empty query got %q", answer)
		}
	})
}

func TestBadCallsChangeNothing(t *testing.T) {
	inBothVersions(t, func(t *testing.T, c *apitest.Caller) {
		farOff := fmt.Sprintf("until-%d-x", time.Now().AddDate(0, 0, 32).UnixMilli())
		for _, line := range []string{
			"POST scopes/s/commands  x", "POST scopes/s/commands é x", "POST scopes/s/commands " + strings.Repeat("k", 65), "POST scopes/s/commands " + farOff,
			"POST scopes/" + strings.Repeat("s", mayfly.MaxScope+1) + "/commands k", "POST scopes/s/commands?query=x k", "POST scopes/s/queries?query=x",
			"GET scopes/s?q=x", "GET scopes/s?query=a&query=b", "GET scopes/s?query=%zz", "GET scopes/s  body", "GET history?from=-1", "GET history?scope=s",
			"POST /v1/routes/$catalog/scopes/s/commands k", "GET /v1/routes/$streams-1/history",
		} {
			c.Expect(line, 400, "bad_request")
		}
		for _, kind := range []string{"commands", "queries"} {
			c.Expect("POST scopes/s/"+kind+" k "+strings.Repeat("x", mayfly.MaxCommand+1), 413, "body_too_large")
			c.Expect("POST /v1/routes/nowhere/scopes/s/"+kind+" k", 404, "no_such_route")
			c.Expect("POST /v1/routes/ferry/scopes/s/"+kind+" k", 404, "no_such_route")
			c.Expect("POST scopes/s/"+kind+" k panic", 500, "machine_failed")
			c.Expect("GET scopes/s/"+kind, 405, "method_not_allowed")
			c.Expect("POST scopes//"+kind+" k", 404, "not_found")
		}
		c.Expect(`PUT /v1/routes/ferry/sailings/s k {"seats":5}`, 201, "")
		c.Expect("POST /v1/routes/ferry/scopes/s/commands k", 404, "no_such_route") // now that the gateway knows the route
		c.Expect(`PUT sailings/s k {"seats":5}`, 404, "no_such_route")
		c.Expect("POST scopes/s/commands until-1700000000000-x", 410, "key_expired")
		c.Expect("POST scopes/s/queries  much", 422, "over_limit")
		if listed := history(t, c, ""); len(listed) > 0 {
			t.Errorf("the history has %v", listed)
		}
	})
}

func TestRefusalsThatAGroupDecides(t *testing.T) {
	inBothVersions(t, func(t *testing.T, c *apitest.Caller) {
		_, _, first := c.Call("POST scopes/s/commands big much")
		if status, _, again := c.Call("POST scopes/s/commands big much"); status != 422 || !bytes.Equal(first, again) || !bytes.Contains(first, []byte(`"index":1,`)) {
			t.Errorf("%s and then %s", first, again)
		}
		if listed := history(t, c, ""); len(listed) != 1 || listed[0].Code != "over_limit" {
			t.Errorf("the history has %v", listed)
		}
		c.Expect("POST scopes/s/commands big other", 422, "key_reused")
		c.Call("POST scopes/s/commands end retire") // which gets a 410 itself if its first answer dies with its worker
		c.Expect("POST scopes/s/commands late x", 410, "scope_retired")
		c.Expect("GET scopes/s", 410, "scope_retired")
	})
}

func TestAFollowerMissesNothingWhileLeadersAreKilled(t *testing.T) {
	inBothVersions(t, func(t *testing.T, c *apitest.Caller) {
		req, _ := http.NewRequestWithContext(t.Context(), "GET", c.Base+"/v1/routes/r/history", nil)
		req.Header.Set("Accept", "text/event-stream")
		resp, err := apitest.NewClient(t, c.Client.Transport.(*http.Transport).Protocols.UnencryptedHTTP2()).Do(req)
		if err != nil || resp.StatusCode != 200 {
			t.Fatal(resp, err)
		}
		defer resp.Body.Close()
		defer time.AfterFunc(time.Minute, func() { resp.Body.Close() }).Stop()
		events := bufio.NewReader(resp.Body)
		next := func() (e entry) {
			for {
				line, err := events.ReadString('\n')
				if data, ok := strings.CutPrefix(line, "data:"); err != nil || ok {
					if err != nil || json.Unmarshal([]byte(data), &e) != nil {
						t.Fatalf("the event is %q: %v", line, err)
					}
					return e
				}
			}
		}
		for n, began := 0, time.Now(); time.Since(began) < 3*time.Second; n++ {
			index := c.Expect(fmt.Sprintf("POST scopes/s/commands %d a\nb", n), 200, "").Get("Mayfly-Index")
			if e := next(); e.Key != strconv.Itoa(n) || fmt.Sprint(e.Index) != index || e.Command != "a\nb" {
				t.Fatalf("command %d at index %s was followed as %+v", n, index, e)
			}
		}
		c.Expect("POST scopes/s/commands last remind", 200, "")
		if set, fired := next(), next(); set.Key != "last" || fired.Timer != "alarm" || fired.Key != "" || fired.Answer != "s:ring" {
			t.Errorf("a timer was followed as %+v and %+v", set, fired)
		}
	})
}

func FuzzCalls(f *testing.F) {
	f.Add("s", "k", "text")
	f.Add("a/\xff%", "until-1700000000000-", "\x00\xff\"\\")
	f.Add("", "until-9999999999999-x", "")
	addr, n := start(f), 0
	f.Fuzz(func(t *testing.T, scope, key, body string) {
		c := apitest.NewCaller(t, addr, n%2 == 0)
		if n++; 0 < len(scope) && len(scope) <= mayfly.MaxScope && len(body) < mayfly.MaxCommand {
			roundTrip(t, c, scope, mayfly.NewID(time.Minute), "."+body)
		}
		// The same text as it stands in a URL and a header: whatever it means, it is nobody's fault but the sender's.
		req, err := http.NewRequest("POST", c.Base+"/v1/routes/r/scopes/"+scope+"/commands", strings.NewReader("."+body))
		if err != nil {
			return
		}
		req.Header.Set("Idempotency-Key", key)
		if resp, err := c.Client.Do(req); err == nil {
			defer resp.Body.Close()
			if text, _ := io.ReadAll(resp.Body); resp.StatusCode >= 500 || resp.StatusCode != 200 && !json.Valid(text) {
				t.Errorf("%s: %s", resp.Status, text)
			}
		}
	})
}
