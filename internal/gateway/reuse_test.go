package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A pushing cluster offers a Tail its pages, as the group client does.
type pushing struct{ *ledgertest.Cluster }

func (p pushing) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	for {
		o, err := p.Cluster.Do(ctx, g, r)
		if r.Take == nil || o.Status != state.Decided || state.IsEmptyPage(o.Answer) || !r.Take(o) {
			return o, err
		}
		r.From = state.NextOfPage(o.Answer)
	}
}

// Each customer has a route, a connection and lengths of its own. They share the gateway's spare replies, viewers and streams.
func TestCustomersAtOnceGetOnlyTheirOwnBytes(t *testing.T) {
	routes := strings.Split("abcdefghijkl", "")
	cluster := ledgertest.New(routes...)
	backend := backendOf(cluster)
	backend.GroupClient = pushing{cluster}
	addr := serve(t, New(Bookings, backend, auth.Security{}, Limits{}))
	var customers sync.WaitGroup
	for i, route := range routes {
		customers.Go(func() {
			t.Run(route, func(t *testing.T) { shop(t, apitest.NewCaller(t, addr, i%3 > 0), route, 1+i%2, 1+4*i) })
		})
	}
	customers.Wait()
}

// shop makes holds of so many seats, and checks each in its answer, in a read and in every watcher's event.
func shop(t *testing.T, c *apitest.Caller, route string, watchers, seats int) {
	type hold struct {
		Seats    []int  `json:"seats"`
		Customer string `json:"customer"`
		Details  string `json:"details"`
	}
	same := func(a, b hold) bool {
		return a.Customer == b.Customer && a.Details == b.Details && slices.Equal(a.Seats, b.Seats)
	}
	path := "/v1/routes/" + route
	c.Expect("PUT "+path+`/sailings/s k {"seats":5000}`, 201, "")
	var logs []func() (id, data string)
	for range watchers {
		logs = append(logs, eventsOf(send(t, c, "GET", path+"/log?from=2", "", "Accept", sse.MediaType)))
	}
	for n := range 60 {
		want := hold{Customer: fmt.Sprint(route, n), Details: strings.Repeat(route, 1+(seats*37+n*101)%1000)}
		for seat := range seats {
			want.Seats = append(want.Seats, n*seats+seat+1)
		}
		name, key := fmt.Sprint("b", n+2), fmt.Sprint(route, "-key-", n)
		check := func(resp *http.Response) string {
			var got struct {
				hold
				Booking string
			}
			body, _ := io.ReadAll(resp.Body)
			if json.Unmarshal(body, &got) != nil || !same(got.hold, want) || got.Booking != name || resp.Header.Get("X-Request-Id") != key {
				t.Fatalf("%s gets %v %s", key, resp.Header, body)
			}
			return string(body)
		}
		body, _ := json.Marshal(want)
		check(send(t, c, "POST", path+"/sailings/s/bookings", string(body), "Idempotency-Key", key, "X-Request-Id", key))

		read := send(t, c, "GET", path+"/sailings/s/bookings/"+name, "", "X-Request-Id", key)
		text := check(read)
		sum := sha256.Sum256([]byte(text[strings.Index(text, `,"booking"`):]))
		if tag := read.Header.Get("Etag"); tag != `W/"`+base64.RawURLEncoding.EncodeToString(sum[:15])+`"` {
			t.Fatalf("%s has the tag %s", text, tag)
		}

		for _, next := range logs {
			var got struct {
				Key, Booking string
				Body         hold
			}
			if _, data := next(); json.Unmarshal([]byte(data), &got) != nil || !same(got.Body, want) || got.Key != key || got.Booking != name {
				t.Fatalf("the event of %s is %s", key, data)
			}
		}
	}
}

func TestACopiedAnswerOutlivesItsOriginal(t *testing.T) {
	var original, copied Reply
	write := func(value string) {
		original.Begin(200)
		original.Header("name", value)
		original.tag = original.keep(value)
	}
	write("grown")
	write("first")
	copied.copy(&original)
	if write("other"); copied.tag != "first" || copied.extra[0].Value != "first" {
		t.Errorf("the copy has another's %s and %v", copied.tag, copied.extra)
	}
}

func TestSharedEventsOutliveTheAnswerThatMadeThem(t *testing.T) {
	l := logWatcher{Route: &Route{route: new(route)}, endpoint: &Endpoint{Entry: func(out *Reply, d *state.Decision) error {
		out.Text("", d.ID)
		return nil
	}}}
	l.watchers.inside.Store(2)
	o := state.Outcome{Answer: state.Page{Next: 2, Decisions: []state.Decision{{Index: 1, Command: state.Command{ID: "mine"}}}}.Encode()}
	var out Reply
	l.events(o, &out)
	out.Bytes(200, "text/plain", []byte("another customer's answer"))
	if events, err := l.events(o, new(Reply)); err != nil || string(events) != "id: 1\ndata: \"mine\"\n\n" {
		t.Errorf("the second watcher gets %q, %v", events, err)
	}
}
