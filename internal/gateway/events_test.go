package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func inBothVersions(t *testing.T, test func(t *testing.T, http2 bool)) {
	t.Run("HTTP1", func(t *testing.T) { test(t, false) })
	t.Run("HTTP2", func(t *testing.T) { test(t, true) })
}

// send makes a request with headers, which are names and values in turn.
func send(t *testing.T, c *apitest.Caller, method, path, body string, headers ...string) *http.Response {
	t.Helper()
	req, _ := http.NewRequestWithContext(t.Context(), method, c.Base+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := c.Client.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { resp.Body.Close() })
	return resp
}

// watching returns a function that waits for the next event with data, which is empty at the stream's end.
func watching(t *testing.T, c *apitest.Caller, path string, headers ...string) func() (id, data string) {
	t.Helper()
	resp := send(t, c, "GET", "/v1/routes/r/"+path, "", append(headers, "Accept", sse.MediaType)...)
	if resp.StatusCode != 200 || resp.Header.Get("Content-Type") != sse.MediaType {
		t.Fatalf("%s: %s, %v", path, resp.Status, resp.Header)
	}
	return eventsOf(resp)
}

func eventsOf(resp *http.Response) func() (id, data string) {
	stream := bufio.NewScanner(resp.Body)
	stream.Split(sse.Split)
	return func() (id, data string) {
		for stream.Scan() {
			if e := sse.Parse(stream.Bytes()); e.Data != nil {
				return string(e.ID), string(e.Data)
			}
		}
		return "", ""
	}
}

func TestTheLogIsSentAsEvents(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		routes := ledgertest.New("r")
		c := newCaller(t, New(Bookings, backendOf(routes), auth.Security{}, Limits{}), http2)
		open := func(n int) { c.Expect(fmt.Sprintf(`PUT sailings/s%d k {"seats":5}`, n), 201, "") }
		expect := func(next func() (string, string), from, to int) {
			t.Helper()
			for index := from; index <= to; index++ {
				_, _, page := c.Call(fmt.Sprintf("GET log?limit=1&from=%d", index))
				if id, data := next(); id != fmt.Sprint(index) || !strings.HasPrefix(string(page), `{"entries":[`+data+`]`) {
					t.Fatalf("the event is %s %s, where the log has %s", id, data, page)
				}
			}
		}
		early := watching(t, c, "log")
		for n := range 20 {
			open(n)
		}
		late, resumed := watching(t, c, "log?from=3"), watching(t, c, "log?from=3", "Last-Event-ID", "18")
		open(20)
		expect(early, 1, 21)
		expect(late, 3, 21)
		expect(resumed, 19, 21)

		routes.Trim("r", 10)
		for path, want := range map[string]int{"r/log?from=9": 410, "none/log": 404, "r/log?since=1": 400} {
			if resp := send(t, c, "GET", "/v1/routes/"+path, "", "Accept", sse.MediaType); resp.StatusCode != want {
				t.Errorf("%s: %s", path, resp.Status)
			}
		}
		if resp := send(t, c, "GET", "/v1/routes/r/log", "", "Accept", sse.MediaType, "Last-Event-ID", "x"); resp.StatusCode != 400 {
			t.Errorf("a bad id: %s", resp.Status)
		}
	})
}

func TestAWatcherThatDoesNotReadHoldsUpNobody(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		c := newCaller(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), http2)
		c.Client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10}
		c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
		slow, prompt := watching(t, c, "log?from=2"), watching(t, c, "log?from=2")
		const writes = 300
		for n := range writes {
			c.Call(fmt.Sprintf(`POST sailings/s/bookings k%d {"count":1,"customer":"c","details":%q}`, n, strings.Repeat("x", 1000)))
			if id, _ := prompt(); id != fmt.Sprint(n+2) {
				t.Fatalf("write %d is followed by event %q", n, id)
			}
		}
		for n := range writes {
			if id, _ := slow(); id != fmt.Sprint(n+2) {
				t.Fatalf("the slow watcher's event %d is %q", n, id)
			}
		}
	})
}

func TestWhatAcceptsEvents(t *testing.T) {
	for accept, want := range map[string]bool{
		"text/event-stream": true, "application/json, Text/Event-Stream; q=0.5": true,
		"text/event-stream;q=0": false, "text/event-streams": false, "*/*": false,
	} {
		if acceptsEvents(accept) != want {
			t.Errorf("%q", accept)
		}
	}
}

func TestAHandlerAnswersByItself(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		left := make(chan struct{})
		echo := func(g *Gateway, w http.ResponseWriter, r *http.Request) {
			if _, err := g.Route(r.Context(), r.PathValue("route"), "ferrybook"); err != nil && r.PathValue("route") == "none" {
				Refuse(w, err)
				return
			}
			w.Header().Set("Said", r.PathValue("rest")+" "+r.URL.Query().Get("q")+" "+r.Header.Get("If-Match"))
			io.Copy(w, r.Body)
		}
		wait := func(_ *Gateway, w http.ResponseWriter, r *http.Request) {
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
			close(left)
		}
		c := newCaller(t, New([]Endpoint{
			{Name: "echo", Method: "POST", Path: "/v1/echo/{route}/{rest...}", Serve: echo, MaxBody: 1 << 20},
			{Name: "wait", Method: "GET", Path: "/v1/wait", Serve: wait, Open: true},
		}, backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{}), http2)
		post := func(path string, size int) *http.Response {
			return send(t, c, "POST", "/v1/echo/"+path, strings.Repeat("x", size), "Authorization", "Bearer secret", "If-Match", "7")
		}
		for _, size := range []int{0, 10, 1 << 20} {
			resp := post("r/a/b%20c/d/e/f/g/h/i/j?q=1", size)
			if body, _ := io.ReadAll(resp.Body); len(body) != size || resp.Header.Get("Said") != "a/b c/d/e/f/g/h/i/j 1 7" {
				t.Errorf("%s with %d of %d bytes, and %v", resp.Status, len(body), size, resp.Header)
			}
		}
		for resp, want := range map[*http.Response]int{post("r/a", 1<<20+1): 413, post("none/a", 1): 404, send(t, c, "POST", "/v1/echo/r/a", ""): 401} {
			if resp.StatusCode != want || resp.Header.Get("Content-Type") != "application/problem+json" {
				t.Errorf("%s, want %d", resp.Status, want)
			}
		}
		send(t, c, "GET", "/v1/wait", "").Body.Close()
		<-left
	})
}

// The watcher is offered nothing until the log is longer than its window, and reads nothing until it has declined a page.
func TestAWatcherGoesOnAfterThePagesThatItHasTaken(t *testing.T) {
	b := backendOf(ledgertest.New("r"))
	var taken atomic.Int64
	written, offer := context.WithCancel(t.Context())
	declined, decline := context.WithCancel(t.Context())
	b.Dispatch = func(g group.Group, r mail.Request, done func(state.Outcome, error)) {
		go func() {
			if r.Take != nil && declined.Err() == nil {
				<-written.Done()
				r.Verb = mail.History // which never says that the watcher is behind
			}
			for r.Limit = 1; ; taken.Add(1) {
				o, err := b.GroupClient.Do(t.Context(), g, r)
				if r.Take == nil || err != nil || state.IsEmptyPage(o.Answer) {
					done(o, err)
					return
				}
				if !r.Take(o) {
					decline()
					done(state.Outcome{Status: state.Behind}, nil)
					return
				}
				r.From = state.NextOfPage(o.Answer)
			}
		}()
	}
	c := newCaller(t, New(Bookings, b, auth.Security{}, Limits{}), true)
	c.Client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10}
	const writes = 100
	next := watching(t, c, "log")
	for n := range writes {
		c.Expect(fmt.Sprintf(`PUT sailings/s%d k {"seats":5}`, n), 201, "")
	}
	offer()
	select {
	case <-declined.Done():
	case <-time.After(time.Minute):
		t.Fatal("no page was declined")
	}
	for n := range writes {
		if id, _ := next(); id != fmt.Sprint(n+1) {
			t.Fatalf("event %d is %q", n+1, id)
		}
	}
	if taken.Load() == 0 {
		t.Error("no page was taken")
	}
}
