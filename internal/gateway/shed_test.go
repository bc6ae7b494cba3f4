package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/groupclient"
)

// fullGateway knows the route r, and has no room for its calls.
func fullGateway() *Gateway {
	g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
	direct(g, "GET", "r/sailings/s", "", "")
	g.calls.inside.Add(g.calls.limit)
	return g
}

func TestACallThatIsShedGetsWhatItWouldHaveGot(t *testing.T) {
	const hold, body = "POST /v1/routes/r/sailings/s/bookings", `{"count":1}`
	for _, r := range []oddRequest{
		odd("GET /v1/routes/r/sailings/s", ""), odd(hold, body, "idempotency-key:k", "x-request-id:mine"),
		odd(hold, body), odd(hold, body, "idempotency-key:k", "origin:http://example.com"), odd(hold, body, "idempotency-key:k", "if-match:*"),
		odd("GET /v1/routes/r/sailings/s%zz", ""), odd("GET /v1/routes/r/nothing", ""), odd("GET /v1/routes/r/log", ""), odd("GET /readyz", ""),
	} {
		r = r.with("host", "localhost")
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(3 * time.Minute)
			g := fullGateway()
			prompt := r.byHTTP2(openHTTP1(t, g))
			g.hold(0, heldCall{wake: func() {}})
			began := time.Now()
			flooded := r.byHTTP2(openHTTP1(t, g))
			if wasShed := time.Since(began) == refusalTick; flooded != prompt || wasShed != strings.HasPrefix(prompt, "429") {
				t.Errorf("%v gets %s, and in a flood %s after %v", r, prompt, flooded, time.Since(began))
			}
		})
	}
}

func TestARoutesOnlyCallIsNotShed(t *testing.T) {
	g := fullGateway()
	g.calls.inside.Store(0)
	g.refusals.holding.Store(true)
	for range intakeCalls {
		g.multiplexed.places <- struct{}{}
	}
	g.multiplexed.toRefuse.Store(10)
	socket := new(tape)
	d := door{conn: g.newConn(socket, g.connections.Admit(socket))}
	header := []h2.Field{{Name: ":method", Value: "GET"}, {Name: ":path", Value: "/v1/routes/r/sailings/s"}}
	for others := range int64(2) {
		if g.routes.get("r").calls.inside.Store(others); d.sheds(header) != (others > 0) {
			t.Errorf("beside %d others, a call is shed: %t", others, others == 0)
		}
	}
}

func TestAFloodIsShedBeyondWhatTheGroupClientHasUseFor(t *testing.T) { synctest.Test(t, testQuota) }

func testQuota(t *testing.T) {
	g := fullGateway()
	g.calls.inside.Store(0)
	socket, r := new(tape), g.routes.get("r")
	d := door{conn: g.newConn(socket, g.connections.Admit(socket))}
	end := func(err error, others int64) {
		r.calls.inside.Store(others + 1)
		g.leave(&call{to: r}, err)
	}
	// most returns how many of the route's calls the door lets in, up to 1,000.
	most := func() (n int64) {
		for ; n < 1000; n++ {
			if r.calls.inside.Store(n); d.sheds([]h2.Field{{Name: ":method", Value: "GET"}, {Name: ":path", Value: "/v1/routes/r/sailings/s"}}) {
				break
			}
		}
		return n
	}
	expect := func(when string, want int64) {
		if got := most(); got != want {
			t.Errorf("%s, %d calls are let in, want %d", when, got, want)
		}
	}
	g.refusals.holding.Store(true)
	end(nil, 50)
	end(groupclient.ErrTimeout, 50)
	expect("before any refusal", 1000)
	end(groupclient.ErrBusy, 50)
	expect("after one", 50)
	end(groupclient.ErrBusy, 0)
	expect("after the last", leastQuota)
	for range 10 * answersPerPlace {
		end(nil, 0)
	}
	expect("after answers", leastQuota+10)
	g.refusals.holding.Store(false)
	expect("after the flood", 1000)
	g.refusals.holding.Store(true)
	time.Sleep(quotaLife)
	expect("long after any refusal", 1000)
}

// Bug QC2. The intake is never emptied here, as if thousands of calls by HTTP/1.1 were in line for it.
func TestHTTP2DoesNotWaitBehindTheCallsOfHTTP1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(3 * time.Minute)
		g := fullGateway()
		g.calls.inside.Store(0)
		for len(g.intake.places) < intakeCalls {
			g.intake.places <- struct{}{}
		}
		defer g.intake.empty()
		answered, conn := make(chan string, 1), openHTTP1(t, g)
		go func() { answered <- odd("GET /v1/routes/r/sailings/s", "", "host:localhost").byHTTP2(conn) }()
		if synctest.Wait(); len(answered) == 0 {
			t.Error("the call waits")
		}
	})
}

func TestCallsThatAreShedTogetherEachGetAnAnswerOfTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(3 * time.Minute)
		const calls = 300
		g := fullGateway()
		client, err := h2.NewClient(t.Context(), openHTTP1(t, g), h2.Limits{Header: 8 << 10, Body: maxBody, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		g.hold(0, heldCall{wake: func() {}})
		ids := make(chan string, calls)
		for i := range calls {
			header := []h2.Field{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/v1/routes/r/sailings/s"}}
			if i == calls/2 {
				header = append(header, h2.Field{Name: "x-request-id", Value: "mine"})
			}
			client.SendForPieces(header, nil, func(s *h2.Stream) { ids <- s.Get(":status") + s.Get("x-request-id") }, nil, func(int, []byte, error) {})
		}
		synctest.Wait()
		g.refusals.mu.Lock()
		if held, places := g.refusals.held, len(g.refusals.lots[0].calls); held != calls+1 || places > 10 {
			t.Errorf("%d are held, in %d places", held, places)
		}
		g.refusals.mu.Unlock()
		seen := map[string]bool{}
		for range calls {
			if id := <-ids; seen[id] || !strings.HasPrefix(id, "429") {
				t.Errorf("one got %s, and had been seen: %t", id, seen[id])
			} else {
				seen[id] = true
			}
		}
		if !seen["429mine"] || g.refusals.count() != 0 {
			t.Errorf("%d are still held, and the caller's own ID came back: %t", g.refusals.count(), seen["429mine"])
		}
	})
}
