package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
)

// A recorded connection keeps what is written to it.
type recorded struct {
	net.Conn
	mu   sync.Mutex
	sent []byte
}

func (r *recorded) Write(p []byte) (int, error) {
	r.mu.Lock()
	r.sent = append(r.sent, p...)
	r.mu.Unlock()
	return r.Conn.Write(p)
}

// BenchmarkRefuse times what a call costs a gateway that has no room for it and holds its refusal, by HTTP/2 and without the kernel. Half are holds.
func BenchmarkRefuse(b *testing.B) {
	const calls = 990 // on a connection
	g := New(Bookings, backendOf(ledgertest.New("route-1")), auth.Security{}, Limits{})
	g.backend.Edition = func() uint64 { return 1 }
	direct(g, "GET", "route-1/sailings/s", "", "") // which finds the route
	g.calls.inside.Add(g.calls.limit)

	ours, theirs := net.Pipe()
	go g.serveConn(b.Context(), g.newConn(theirs, g.connections.Admit(theirs)))
	socket := &recorded{Conn: ours}
	client, err := h2.NewClient(b.Context(), socket, h2.Limits{Header: 8 << 10, Body: maxBody, Timeout: time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	var answered sync.WaitGroup
	for i := range calls {
		method, path, body := "GET", fmt.Sprint("/v1/routes/route-1/sailings/bench-1x2y3z4w-", i), ""
		if i%2 == 0 {
			method, path, body = "POST", path+"/bookings", fmt.Sprintf(`{"count":2,"customer":"c1","details":"%250d"}`, i)
		}
		header := []h2.Field{{Name: ":method", Value: method}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "127.0.0.1:8080"}, {Name: ":path", Value: path, Sensitive: true}}
		if body != "" {
			header = append(header, h2.Field{Name: "idempotency-key", Value: fmt.Sprintf("%036d", i), Sensitive: true}, h2.Field{Name: "content-type", Value: "application/json"})
		}
		answered.Add(1)
		client.Send(header, []byte(body), func(int, []byte, error) { answered.Done() })
	}
	answered.Wait()
	client.Close()

	var out Reply
	flush := finally(func() {
		due, _ := g.refusals.tick(time.Hour, 0)
		for _, calls := range due {
			g.refuseHeld(calls, time.Since(g.began), &out)
		}
	})
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N/calls + 1 {
		g.refusals.prompt.Store(promptRefusals)
		g.refusals.holding.Store(true)
		t := &deaf{tape{in: io.MultiReader(bytes.NewReader(socket.sent), flush)}}
		g.serveConn(b.Context(), g.newConn(t, g.connections.Admit(t)))
	}
}

// finally is an empty reader, which calls itself.
type finally func()

func (f finally) Read([]byte) (int, error) { f(); return 0, io.EOF }

// A deaf tape keeps nothing.
type deaf struct{ tape }

func (*deaf) Write(p []byte) (int, error) { return io.Discard.Write(p) }
