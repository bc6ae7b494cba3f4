package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A troubled group client lets a test delay or fail each request.
type troubled struct {
	*ledgertest.Cluster
	before func(context.Context, group.Group) error
}

func (c troubled) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if err := c.before(ctx, g); err != nil {
		return state.Outcome{}, err
	}
	return c.Cluster.Do(ctx, g, r)
}

func troubledGateway(limits Limits, before func(context.Context, group.Group) error) *Gateway {
	b := backendOf(ledgertest.New("r", "dead1", "dead2", "dead3"))
	b.GroupClient = troubled{b.GroupClient.(*ledgertest.Cluster), before}
	return New(Bookings, b, auth.Security{}, limits)
}

// direct makes a request without a network, so that it can run on fake time.
func direct(g *Gateway, method, path, key, body string) *httptest.ResponseRecorder {
	req := httptest.NewRequest(method, "/v1/routes/"+path, nil)
	req.Header.Set("Idempotency-Key", key)
	return record(g, req, body)
}

func record(g *Gateway, req *http.Request, body string) *httptest.ResponseRecorder {
	x := exchange{head: head{method: req.Method, path: req.URL.EscapedPath(), query: req.URL.RawQuery, keys: req.Header["Idempotency-Key"]}}
	x.grant = g.admit("")
	var out Reply
	g.locate(&x)
	g.respond(&x.call, g.understand(&x, []byte(body), nil), nil, &out)
	w := httptest.NewRecorder()
	out.writeTo(w)
	return w
}

func TestUndecidedAnswers(t *testing.T) {
	for _, want := range []struct {
		err    error
		status int
		code   string
	}{{groupclient.ErrBusy, 429, "overloaded"}, {groupclient.ErrTimeout, 504, "timeout"}, {context.Canceled, 503, "unavailable"}} {
		g := troubledGateway(Limits{}, func(context.Context, group.Group) error { return want.err })
		g.backend.Ready = func(context.Context) error { return want.err }
		c := newCaller(t, g, false) // the document requires Retry-After
		c.Expect(`PUT sailings/s k {"seats":5}`, want.status, want.code)
		c.Expect(`GET log`, want.status, want.code)
		c.Expect(`GET /readyz`, 503, "not_ready")
	}
}

func TestDeadRoutesLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := troubledGateway(Limits{Calls: 300}, func(_ context.Context, to group.Group) error {
			if to.Name == "r" {
				return nil
			}
			time.Sleep(groupclient.Deadline)
			return groupclient.ErrTimeout
		})
		var refused atomic.Int64
		var callers sync.WaitGroup
		for i := range 3000 {
			callers.Go(func() {
				if direct(g, "GET", fmt.Sprintf("dead%d/sailings/s", 1+i%3), "", "").Code == 429 {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		if inside := g.calls.inside.Load(); inside >= 300 || inside+refused.Load() != 3000 {
			t.Errorf("%d calls wait, and %d were refused at once", inside, refused.Load())
		}
		if w := direct(g, "PUT", "r/sailings/s", "k", `{"seats":5}`); w.Code != 201 {
			t.Errorf("a healthy route got %d", w.Code)
		}
		callers.Wait()
		if inside := g.calls.inside.Load(); inside != 0 {
			t.Errorf("%d calls never left", inside)
		}
	})
}

// The group client shares the calls that wait: see TestFollowersShareOneRequest there.
func TestAWaitingCallAsksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		g := troubledGateway(Limits{}, func(context.Context, group.Group) error { reads.Add(1); return nil })
		start := time.Now()
		var callers sync.WaitGroup
		for i := range 100 {
			from, want, after := 1, `"key":"k"`, 5*time.Second
			if i%2 == 1 {
				from, want, after = 50, `{"entries":[],"next":50}`, maxWait
			}
			callers.Go(func() {
				w := direct(g, "GET", fmt.Sprintf("r/log?wait_ms=60000&from=%d", from), "", "")
				if late := time.Since(start) - after; !strings.Contains(w.Body.String(), want) || late != 0 {
					t.Errorf("from %d: %v late with %s", from, late, w.Body)
				}
			})
		}
		time.Sleep(5 * time.Second)
		direct(g, "PUT", "r/sailings/s", "k", `{"seats":5}`)
		callers.Wait()
		if reads.Load() > 100+1 {
			t.Errorf("%d reads", reads.Load())
		}
	})
}

// Stalled clients are expelled long before any timeout, and cannot shut out a
// prompt one.
func TestSlowClientsAreExpelled(t *testing.T) {
	for name, tc := range map[string]struct {
		limits Limits
		sent   string
	}{
		"silent":       {Limits{Connections: 10}, ""},
		"part headers": {Limits{Connections: 10}, "GET /readyz HTTP/1.1\r\nHo"},
		"part body":    {Limits{TransferBytes: 10 * (stalledCost + 50000)}, "PUT /x HTTP/1.1\r\nHost: localhost\r\nContent-Length: 50000\r\n\r\n" + strings.Repeat(" ", 10000)},
	} {
		t.Run(name, func(t *testing.T) {
			g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, tc.limits)
			c := newCaller(t, g, false)
			hungUp := make(chan bool, 50)
			for range 50 {
				conn, err := net.Dial("tcp", strings.TrimPrefix(c.Base, "http://"))
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				io.WriteString(conn, tc.sent)
				go func() {
					io.Copy(io.Discard, conn)
					hungUp <- true
				}()
			}
			for range 40 {
				<-hungUp
			}
			if n := g.connections.Expelled(); n != 40 {
				t.Errorf("%v were expelled", n)
			}
			c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
		})
	}
}

// An HTTP/2 client stalls by leaving bodies unfinished, or its window shut.
func TestSlowStreamsAreExpelled(t *testing.T) {
	for name, path := range map[string]string{"part body": "/x", "shut window": "/openapi.json"} {
		t.Run(name, func(t *testing.T) {
			g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{TransferBytes: 1 << 20})
			c := newCaller(t, g, true)
			var block bytes.Buffer
			for _, f := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":path", path}} {
				hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
			}
			conn, err := net.Dial("tcp", strings.TrimPrefix(c.Base, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			io.WriteString(conn, http2.ClientPreface)
			frames := http2.NewFramer(conn, nil)
			frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
			for id := uint32(1); id < maxStreams; id += 2 {
				frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
				if path == "/x" {
					frames.WriteData(id, false, make([]byte, 10_000))
				} else {
					frames.WriteData(id, true, nil)
				}
			}
			io.Copy(io.Discard, conn)
			if g.connections.Expelled() == 0 {
				t.Error("the connection ended, but was not expelled")
			}
			c.Expect(`PUT sailings/s k {"seats":5}`, 201, "")
		})
	}
}

func TestBusyConnectionOutlastsIdleOnes(t *testing.T) {
	addr := serve(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{Connections: 5}))
	ask := func(conn net.Conn) error {
		io.WriteString(conn, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err == nil {
			_, err = io.Copy(io.Discard, resp.Body)
		}
		return err
	}
	var conns []net.Conn
	for range 20 {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conns = append(conns, conn)
		if err := errors.Join(ask(conn), ask(conns[0])); err != nil {
			t.Fatal(err)
		}
	}
	if ask(conns[1]) == nil {
		t.Error("the idlest connection is still open")
	}
}

// borrowTLS returns a certificate, and a server whose client trusts it.
func borrowTLS(t *testing.T) (auth.Security, *httptest.Server) {
	lender := httptest.NewUnstartedServer(nil)
	lender.EnableHTTP2 = true
	lender.StartTLS()
	t.Cleanup(lender.Close)
	key, _ := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	return auth.Security{
		Cert: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})),
		Key:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}, lender
}

func TestTLSOffersHTTP2(t *testing.T) {
	security, lender := borrowTLS(t)
	addr := serve(t, New(Bookings, backendOf(ledgertest.New("r")), security, Limits{}))
	resp, err := lender.Client().Get("https://" + addr + "/readyz")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != 200 || resp.ProtoMajor != 2 {
		t.Errorf("%s %s", resp.Proto, resp.Status)
	}

	t.Log("a call in the clear is told why it fails")
	if resp, err = http.Get("http://" + addr + "/readyz"); err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != 400 || !strings.Contains(string(body), "https://") {
		t.Errorf("%s %s", resp.Status, body)
	}
}

func TestMetrics(t *testing.T) {
	g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
	direct(g, "PUT", "r/sailings/s", "k", `{"seats":5}`)
	direct(g, "PUT", "r/sailings/s", "k", `{`)
	w := httptest.NewRecorder()
	g.Metrics().ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{
		`mayfly_gateway_requests_total{op="open",status="201"} 1`,
		`mayfly_gateway_requests_total{op="open",status="400"} 1`,
		`mayfly_gateway_request_duration_seconds_count{kind="write"} 1`,
	} {
		if !strings.Contains(w.Body.String(), want) {
			t.Errorf("no %s", want)
		}
	}
}

func TestCoresFollowTheLoad(t *testing.T) {
	c := cores{now: 2, least: 2, most: 32}
	for _, step := range []struct {
		wanted, given float64
		least, most   int
	}{{1, 32, 2, 2}, {5, 32, 8, 9}, {100, 32, 32, 32}, {0.1, 32, 2, 2}, {100, 1.2, 4, 6}} {
		for range 20 * calmLooks {
			used := min(step.wanted, step.given, float64(c.now))
			c.adjust(used, used < step.wanted)
		}
		if c.now < step.least || c.now > step.most {
			t.Errorf("%+v: %d cores", step, c.now)
		}
	}
}

func TestClientsThatDoNotReadAreExpelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{TransferBytes: 1 << 20})
		direct(g, "PUT", "r/sailings/s", "k", `{"seats":5}`)
		for i := range 100 {
			direct(g, "POST", "r/sailings/s/bookings", fmt.Sprint(i), `{"count":9,"customer":"c","details":"`+strings.Repeat("d", 1000)+`"}`)
		}
		var open atomic.Int64
		for range 50 {
			ours, theirs := net.Pipe()
			defer theirs.Close()
			open.Add(1)
			go func() { g.serveHTTP1(g.newConn(ours, g.connections.Admit(ours))); open.Add(-1) }()
			io.WriteString(theirs, "GET /v1/routes/r/log HTTP/1.1\r\nHost: localhost\r\n\r\n")
			synctest.Wait()
			theirs.Read(make([]byte, 4096)) // and no more
			synctest.Wait()
		}
		if n := open.Load(); n < 5 || n > 10 {
			t.Errorf("%d answers of over 100 KB are pending", n)
		}
	})
}
