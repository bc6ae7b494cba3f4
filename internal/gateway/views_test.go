package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A tapped cluster lets a test count and change what its routes answer.
type tapped struct {
	*ledgertest.Cluster
	tap func(mail.Request, *state.Outcome)
}

func (c tapped) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	o, err := c.Cluster.Do(ctx, g, r)
	c.tap(r, &o)
	return o, err
}

func tappedGateway(routes *ledgertest.Cluster, tap func(mail.Request, *state.Outcome)) *Gateway {
	b := backendOf(routes)
	b.GroupClient = tapped{routes, tap}
	return New(Bookings, b, auth.Security{}, Limits{})
}

func TestAReadThatTheClientHasGets304(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		routes := ledgertest.New("r")
		c := newCaller(t, New(Bookings, backendOf(routes), auth.Security{}, Limits{}), http2)
		read := func(tags string, want int) http.Header {
			t.Helper()
			resp := send(t, c, "GET", "/v1/routes/r/sailings/s", "", "If-None-Match", tags)
			body, _ := io.ReadAll(resp.Body)
			if apitest.Conform(t, resp.Request, "", resp.StatusCode, resp.Header, body); resp.StatusCode != want {
				t.Fatalf("%s: %s %s", tags, resp.Status, body)
			}
			return resp.Header
		}
		read("*", 404)
		c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
		free := c.Expect("GET sailings/s", 200, "").Get("ETag")
		c.Expect(`PUT sailings/other k {"seats":5}`, 201, "")
		for _, tags := range []string{free, free[2:], `"x", ` + free, "*"} {
			if h := read(tags, 304); h.Get("ETag") != free || h.Get("Mayfly-Index") != "2" {
				t.Errorf("%s: %v", tags, h)
			}
		}
		c.Expect(`POST sailings/s/bookings k2 {"count":1,"customer":"c","ttl_ms":100}`, 201, "")
		held := read(free, 200).Get("ETag")
		read(held, 304)
		routes.Pass(100)
		read(held, 200)
		read(free, 304)
	})
}

func TestASharedReadIsRenderedAtMostTwice(t *testing.T) {
	g, rendered := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), 0
	c := call{Request: Request{endpoint: g.endpoints[0]}, to: &route{}, render: func(out *Reply, _ state.Command, o state.Outcome) error {
		rendered++
		out.Bytes(200, "text/plain", o.Answer)
		return nil
	}}
	for _, answer := range []string{"one", "two"} {
		o := state.Outcome{Status: state.Decided, Answer: []byte(answer)}
		for range 100 {
			var out Reply
			if g.render(&c, o, &out); string(out.json) != answer || out.tag == "" || len(out.extra) != 1 {
				t.Fatalf("%+v", out)
			}
		}
	}
	if rendered != 4 {
		t.Errorf("two reads were rendered %d times", rendered)
	}
}

func TestWatchersOfASailingShareItsReads(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		routes := ledgertest.New("r")
		var reads, lasts atomic.Int64
		c := newCaller(t, tappedGateway(routes, func(r mail.Request, o *state.Outcome) {
			if r.Verb == mail.Read {
				reads.Add(1)
				o.Lasts = time.Duration(lasts.Load())
			}
		}), http2)
		if resp := send(t, c, "GET", "/v1/routes/r/sailings/s", "", "Accept", sse.MediaType); resp.StatusCode != 404 {
			t.Errorf("before it is open: %s", resp.Status)
		}
		c.Expect(`PUT sailings/s k {"seats":3}`, 201, "")
		var watchers []func() (string, string)
		expect := func(seats string) {
			t.Helper()
			for _, next := range watchers {
				if id, data := next(); !strings.Contains(data, fmt.Sprintf(`"map":%q`, seats)) || !strings.HasPrefix(data, `{"index":`+id+",") {
					t.Fatalf("the event is %s %s, want %s", id, data, seats)
				}
			}
		}
		for range 10 {
			watchers = append(watchers, watching(t, c, "sailings/s"))
		}
		expect("...")
		before := reads.Load()
		c.Expect(`PUT sailings/other k {"seats":3}`, 201, "")
		c.Expect(`POST sailings/s/bookings k1 {"seats":[9],"customer":"c"}`, 409, "")
		lasts.Store(int64(200 * time.Millisecond))
		c.Expect(`POST sailings/s/bookings k2 {"seats":[2],"customer":"c","ttl_ms":200}`, 201, "")
		expect(".H.")
		lasts.Store(0)
		routes.Pass(200)
		expect("...")
		if n := reads.Load() - before; n > 5 {
			t.Errorf("ten watchers took %d reads", n)
		}
		c.Expect(`DELETE sailings/s k3`, 200, "")
		if id, data := watchers[0](); data != "" {
			t.Errorf("after it is retired: %s %s", id, data)
		}
	})
}

// The gateway has yet to hear of the write from the log.
func TestANewWatcherSeesNothingStale(t *testing.T) {
	c := newCaller(t, tappedGateway(ledgertest.New("r"), func(r mail.Request, _ *state.Outcome) {
		if r.Verb == mail.Tail {
			<-t.Context().Done()
		}
	}), true)
	c.Expect(`PUT sailings/s k {"seats":3}`, 201, "")
	watching(t, c, "sailings/s")()
	time.Sleep(3 * viewPace)
	watching(t, c, "sailings/s")() // so that the next read has to wait its turn
	c.Expect(`POST sailings/s/bookings k2 {"seats":[2],"customer":"c"}`, 201, "")
	if _, data := watching(t, c, "sailings/s")(); !strings.Contains(data, `".H."`) {
		t.Errorf("a new watcher begins with %s", data)
	}
}

func TestReadersOfOldPagesAskForOnlySoMuchAtOnce(t *testing.T) {
	var asked, most atomic.Int64
	g := tappedGateway(ledgertest.New("r"), func(r mail.Request, _ *state.Outcome) {
		if now := asked.Add(int64(r.Bytes)); now > most.Load() {
			most.Store(now)
		}
		time.Sleep(5 * time.Millisecond)
		asked.Add(-int64(r.Bytes))
	})
	c, done := newCaller(t, g, true), make(chan bool)
	c.Expect(`PUT sailings/s k {"seats":3}`, 201, "")
	for range 500 {
		go func() { c.Expect("GET log", 200, ""); done <- true }()
	}
	for range 500 {
		<-done
	}
	if n := most.Load(); n < leastPage || n > historyBytes {
		t.Errorf("it asked for %d bytes at once", n)
	}
}

// An answer says how long it lasts from when the leader worked it out, which may be long before it comes.
func TestAWatcherSeesAnExpiryOnTimeAfterASlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall, lasts = 6 * time.Second, 8 * time.Second
		began := time.Now()
		g := tappedGateway(ledgertest.New("r"), func(r mail.Request, o *state.Outcome) {
			if left := lasts - time.Since(began); r.Verb == mail.Read && left > 0 {
				o.Lasts = left
				time.Sleep(stall - time.Since(began))
			} else if r.Verb == mail.History {
				<-t.Context().Done() // so that only time has the view read again
			}
		})
		r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
		if err != nil {
			t.Fatal(err)
		}
		w := r.join(&call{Request: Request{endpoint: g.endpoints[0]}, render: func(out *Reply, _ state.Command, o state.Outcome) error {
			out.Bytes(200, "text/plain", fmt.Append(nil, "held: ", o.Lasts > 0))
			return nil
		}})
		for events := []byte(nil); !strings.Contains(string(events), "held: false"); {
			if events, err = w.next(t.Context(), 0); err != nil {
				t.Fatal(err)
			}
		}
		if late := time.Since(began) - lasts; late > 2*viewPace {
			t.Errorf("the expiry was shown %v late", late)
		}
		w.leave()
		t.Cleanup(func() { time.Sleep(time.Minute) })
	})
}

// Both are on one connection, and the slow one has room for less than two maps.
func TestASlowWatcherOfASailingSkipsToTheNewestMap(t *testing.T) {
	c := newCaller(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), true)
	c.Client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 8 << 10}
	c.Expect(`PUT sailings/s k {"seats":5000}`, 201, "")
	slow, prompt := watching(t, c, "sailings/s"), watching(t, c, "sailings/s")
	prompt()
	const holds = 10
	for n := 1; n <= holds; n++ {
		c.Expect(fmt.Sprintf(`POST sailings/s/bookings k%d {"count":1,"customer":"c"}`, n), 201, "")
		if _, data := prompt(); strings.Count(data, "H") != n {
			t.Fatalf("hold %d is followed by %.100s", n, data)
		}
	}
	for events, held := 1, -1; held < holds; events++ {
		_, data := slow()
		if strings.Count(data, "H") <= held || !strings.HasSuffix(data, `."}`) || events == holds {
			t.Fatalf("the slow watcher's event %d, after %d holds, is %.100s", events, held, data)
		}
		held = strings.Count(data, "H")
	}
}

// A ticking route takes a write every so often.
type ticking struct {
	index, tails atomic.Uint64
}

func (r *ticking) Do(_ context.Context, _ group.Group, request mail.Request) (state.Outcome, error) {
	page := state.Page{Next: r.index.Load() + 1}
	if request.Verb == mail.Tail {
		r.tails.Add(1)
		for until := time.Now().Add(request.Wait); r.index.Load() < request.From && time.Now().Before(until); {
			time.Sleep(time.Millisecond)
		}
		for page.Next = request.From; page.Next <= r.index.Load(); page.Next++ {
			page.Decisions = append(page.Decisions, state.Decision{Index: page.Next})
		}
	}
	return state.Outcome{Status: state.Decided, Index: page.Next - 1, Answer: page.Encode()}, nil
}

func TestAViewKeepsUpWithoutTheLogWhileThatIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		route, backend := new(ticking), backendOf(ledgertest.New("r"))
		backend.GroupClient = route
		g := New(Bookings, backend, auth.Security{}, Limits{})
		r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
		if err != nil {
			t.Fatal(err)
		}
		var shown, reads atomic.Uint64
		w := r.join(&call{Request: Request{endpoint: g.endpoints[0]}, render: func(out *Reply, _ state.Command, o state.Outcome) error {
			shown.Store(o.Index)
			reads.Add(1)
			out.Bytes(200, "text/plain", fmt.Append(nil, o.Index))
			return nil
		}})
		write := func(every time.Duration) {
			for range 3 * time.Second / every {
				index := route.index.Add(1)
				time.AfterFunc(2*viewPace, func() {
					if shown.Load() < index {
						t.Errorf("write %d was shown late", index)
					}
				})
				time.Sleep(every)
			}
		}
		const busy, quiet = 5 * time.Millisecond, 300 * time.Millisecond
		for _, every := range []time.Duration{busy, quiet, busy, quiet} {
			write(every)
			route.tails.Store(0)
			reads.Store(0)
			write(every)
			if tails := route.tails.Load(); every == busy && tails > 0 || every == quiet && reads.Load() > 10 {
				t.Errorf("with a write every %v: %d pages of the log, and %d reads", every, tails, reads.Load())
			}
		}
		w.leave()
		time.Sleep(time.Minute)
	})
}

func TestAWatcherThatJoinsDuringASlowReadIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := tappedGateway(ledgertest.New("r"), func(mail.Request, *state.Outcome) { time.Sleep(patience - time.Second) })
		r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
		if err != nil {
			t.Fatal(err)
		}
		c := &call{Request: Request{endpoint: g.endpoints[0]}, render: func(out *Reply, _ state.Command, _ state.Outcome) error {
			out.Bytes(200, "text/plain", []byte("a map"))
			return nil
		}}
		first := r.join(c)
		time.Sleep(time.Second)
		second, began := r.join(c), time.Now()
		if _, err := second.next(t.Context(), 0); time.Since(began) > patience || err == nil || problemOf(err).Status != http.StatusGatewayTimeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		first.leave()
		second.leave()
		time.Sleep(time.Minute)
	})
}

// A slowCatalog is one that is just coming back, as after a power cut.
type slowCatalog struct {
	Catalog
	back atomic.Bool
}

func (c *slowCatalog) Cached(name string) (group.Group, bool) {
	g, ok := c.Catalog.Cached(name)
	return g, ok && c.back.Load()
}

func (c *slowCatalog) Lookup(ctx context.Context, name string) (group.Group, error) {
	time.Sleep(patience / 2)
	c.back.Store(true)
	return c.Catalog.Lookup(ctx, name)
}

func TestAWatchersTimeIncludesTheLookupOfItsRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := tappedGateway(ledgertest.New("r"), func(mail.Request, *state.Outcome) { time.Sleep(patience - time.Second) })
		g.backend.Catalog = &slowCatalog{Catalog: g.backend.Catalog}
		watched := *g.endpoints[0]
		watched.Watched = true
		c := &call{Request: Request{endpoint: &watched}, render: func(*Reply, state.Command, state.Outcome) error { return errTimeout }}
		c.route = "r"
		began := time.Now()
		if err := g.watch(t.Context(), c, new(response)); time.Since(began) > patience || problemOf(err) != errTimeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAViewIsNotReadOnceItsWatchersHaveLeft(t *testing.T) {
	for range 30 { // a select picks at random
		synctest.Test(t, func(t *testing.T) {
			var reads atomic.Int64
			g := tappedGateway(ledgertest.New("r"), func(r mail.Request, _ *state.Outcome) {
				if r.Verb == mail.Read && reads.Add(1) == 1 {
					time.Sleep(2 * time.Second)
				}
			})
			r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
			if err != nil {
				t.Fatal(err)
			}
			w := r.join(&call{Request: Request{endpoint: g.endpoints[0]}, render: func(*Reply, state.Command, state.Outcome) error { return errTimeout }})
			time.Sleep(time.Second)
			w.leave()
			time.Sleep(time.Minute)
			if n := reads.Load(); n != 1 {
				t.Errorf("it was read %d times", n)
			}
		})
	}
}

// Bug VP10. Each watcher leaves just after an event.
func TestAWatchThatHasEndedKeepsNoMemory(t *testing.T) {
	g := tappedGateway(ledgertest.New("r"), func(r mail.Request, _ *state.Outcome) {
		if r.Verb == mail.Tail {
			time.Sleep(time.Millisecond)
		}
	})
	r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
	if err != nil {
		t.Fatal(err)
	}
	// kept counts the tickers that views have made and the runtime still has.
	kept := func() (n int64) {
		runtime.GC()
		runtime.GC()
		records := make([]runtime.MemProfileRecord, 1<<15)
		count, _ := runtime.MemProfile(records, false)
		for _, record := range records[:count] {
			var ticks, views bool
			for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
				var f runtime.Frame
				f, more = frames.Next()
				ticks, views = ticks || f.Function == "time.NewTicker", views || strings.HasSuffix(f.Function, ".refresh")
			}
			if ticks && views {
				n += record.InUseObjects()
			}
		}
		return n
	}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	const watches = 300
	for n := range watches {
		w := r.join(&call{Request: Request{endpoint: g.endpoints[0]}, command: state.Command{Scope: fmt.Sprint("s", n)}, render: func(out *Reply, _ state.Command, _ state.Outcome) error {
			out.Bytes(200, "text/plain", []byte("seats"))
			return nil
		}})
		if _, err := w.next(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		w.leave()
	}
	for began := time.Now(); kept() > watches/10; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatalf("%d ended watches have left %d objects", watches, kept())
		}
	}
}
