package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A canned group client answers every hold and every read of a seat map after 15 ms.
type canned struct{ seats []byte }

func (c canned) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	time.Sleep(15 * time.Millisecond)
	o := state.Outcome{Status: state.Decided, Index: 123456, At: ledgertest.Epoch, Answer: []byte{byte(ledger.OK)}}
	if r.Verb == mail.Read {
		o.Answer = c.seats
	}
	return o, nil
}

// BenchmarkServe reports the CPU time that a gateway spends on a request, system
// calls included and mail excluded. Another process offers 20,000 a second, half
// holds and half seat maps. Use -benchtime 100000x.
func BenchmarkServe(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	cluster := ledgertest.New("r")
	backend := backendOf(cluster)
	cluster.Do(b.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Write, Command: state.Command{Body: ledger.Command{Op: ledger.Open, Capacity: 500}.Encode()}})
	o, _ := cluster.Do(b.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Read, Command: state.Command{Body: ledger.Command{Op: ledger.ReadSeats}.Encode()}})
	backend.GroupClient = canned{o.Answer}
	for _, protocol := range []string{"http1", "http2"} {
		b.Run(protocol, func(b *testing.B) {
			addr := serve(b, New(Bookings, backend, auth.Security{}, Limits{}))
			load := exec.Command(os.Args[0], "-test.run", "TestOfferLoad")
			load.Env = append(os.Environ(), "GOMAXPROCS=4", fmt.Sprint("OFFER_LOAD=", protocol, " ", addr, " ", b.N))
			before := cpuTime()
			b.ReportAllocs()
			if out, err := load.CombinedOutput(); err != nil {
				b.Fatalf("%v: %s", err, out)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// TestOfferLoad is BenchmarkServe's other process.
func TestOfferLoad(t *testing.T) {
	var (
		protocol, addr string
		n              int
	)
	if _, err := fmt.Sscan(os.Getenv("OFFER_LOAD"), &protocol, &addr, &n); err != nil {
		return
	}
	http2, turns := apitest.NewClient(t, true), make(chan int)
	var callers sync.WaitGroup
	for range min(n, 600) {
		send := http2.Do
		if protocol == "http1" {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
			send = func(req *http.Request) (*http.Response, error) {
				req.Write(out)
				out.Flush()
				return http.ReadResponse(in, req)
			}
		}
		callers.Go(func() {
			for i := range turns {
				url := "http://" + addr + "/v1/routes/r/sailings/morning"
				req, _ := http.NewRequest("GET", url, nil)
				if i%2 == 0 {
					req, _ = http.NewRequest("POST", url+"/bookings", strings.NewReader(`{"seats":[12,13],"customer":"c1234567","ttl_ms":60000,"details":"two adults, one bicycle"}`))
					req.Header.Set("Idempotency-Key", fmt.Sprint("key-", i))
				}
				resp, err := send(req)
				if err != nil || resp.StatusCode/100 != 2 {
					t.Error(resp, err)
					continue
				}
				io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
		})
	}
	start := time.Now()
	for i := range n {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / 20_000)))
		turns <- i
	}
	close(turns)
	callers.Wait()
}
