package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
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
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// A caller's connection and its half-sent body outlast any number of strangers'.
func TestStrangersCannotPushOutACaller(t *testing.T) {
	g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{Connections: 5, TransferBytes: 100_000})
	addr := serve(t, g)
	send := func(text string) net.Conn {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, text)
		return conn
	}
	const bearer = "Authorization: Bearer secret\r\n"
	half := strings.Repeat(" ", 20_000)
	caller := send("GET /readyz HTTP/1.1\r\nHost: h\r\n" + bearer + "\r\n")
	answers := bufio.NewReader(caller)
	expect := func(status int) {
		resp, err := http.ReadResponse(answers, nil)
		if err != nil || resp.StatusCode != status {
			t.Fatal(resp, err)
		}
		io.Copy(io.Discard, resp.Body)
	}
	expect(200)
	io.WriteString(caller, put+bearer+"Content-Length: 20011\r\n\r\n"+half)

	var strangers []net.Conn
	for range 50 {
		strangers = append(strangers, send(put+"Content-Length: 60000\r\n\r\n"+half))
	}
	for _, conn := range strangers[:45] {
		io.Copy(io.Discard, conn)
	}
	io.WriteString(caller, `{"seats":5}`)
	expect(201)
}

// openHTTP2 connects to g on fake time, and returns the two ways of the connection.
func openHTTP2(t *testing.T, g *Gateway) *http2.Framer {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { ours.Close() })
	go g.serveHTTP2(t.Context(), g.newConn(theirs, g.connections.Admit(theirs)))
	io.WriteString(ours, http2.ClientPreface)
	frames := http2.NewFramer(ours, ours)
	frames.WriteSettings()
	return frames
}

func getBlock(path string, more ...[2]string) []byte {
	var block bytes.Buffer
	for _, f := range append([][2]string{{":method", "GET"}, {":scheme", "http"}, {":path", path}}, more...) {
		hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	return block.Bytes()
}

// Unthrottled, the connections would never stop, since fake time stands still
// while they run.
func TestRapidResetGetsAFixedShareOfTheGateway(t *testing.T) {
	for _, token := range []string{"", "secret"} {
		for _, path := range []string{"/openapi.json", "/readyz", "/v1/routes/r/sailings/s", "/v1/nothing"} {
			synctest.Test(t, func(t *testing.T) {
				g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: token}, Limits{})
				const most = 5000
				sent := make(chan int)
				for range 64 {
					frames, block := openHTTP2(t, g), getBlock(path)
					go func() {
						n := 0
						for id := uint32(1); n < most; id, n = id+2, n+1 {
							frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: true})
							if frames.WriteRSTStream(id, http2.ErrCodeCancel) != nil {
								break
							}
						}
						sent <- n
					}()
				}
				time.Sleep(time.Second)
				g.connections.Close()
				total := 0
				for range 64 {
					total += <-sent
				}
				if total > most {
					t.Errorf("with the token %q, %d requests for %s were read in a second", token, total, path)
				}
			})
		}
	}
}

func TestAStrangerIsAskedToLeaveBeforeItIsPutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frames, start := openHTTP2(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{})), time.Now()
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: getBlock("/readyz"), EndHeaders: true, EndStream: true})
		for {
			f, err := frames.ReadFrame()
			if err != nil {
				t.Fatalf("after %v: %v", time.Since(start), err)
			}
			if _, ok := f.(*http2.GoAwayFrame); ok && time.Since(start) < listener.AuthTimeout {
				return
			}
		}
	})
}

// openHTTP1 connects to g on fake time.
func openHTTP1(t *testing.T, g *Gateway) net.Conn {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { ours.Close() })
	go g.serveConn(t.Context(), g.newConn(theirs, g.connections.Admit(theirs)))
	return ours
}

func TestDripsGetAFixedShareOfTheGateway(t *testing.T) {
	const chunks = "POST /x HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n"
	for name, drip := range map[string]struct{ first, more string }{
		"header":      {"POST /x HTTP/1.1\r\nHost: h\r\nX: ", "a"},
		"blank lines": {"\n\n\n\n", "\n"},
		"chunks":      {chunks, "1\r\na\r\n"},
		"trailer":     {chunks + "0\r\nX: ", "a"},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{})
			var reads atomic.Int64
			var drippers sync.WaitGroup
			for range 64 {
				conn := openHTTP1(t, g)
				go io.Copy(io.Discard, conn)
				drippers.Go(func() {
					for _, err := io.WriteString(conn, drip.first); err == nil; _, err = io.WriteString(conn, drip.more) {
						reads.Add(1)
					}
				})
			}
			time.Sleep(time.Second)
			g.connections.Close()
			drippers.Wait()
			if reads.Load() > 1000 {
				t.Errorf("%s: %d pieces were read in a second", name, reads.Load())
			}
		})
	}
}

// A proxy sends everybody's requests on one connection.
func TestAProxysCustomersDoNotWaitForItsStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frames := openHTTP2(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: "secret"}, Limits{}))
		frames.WriteWindowUpdate(0, 1<<30)
		customer := getBlock("/v1/routes/r/sailings", [2]string{"authorization", "Bearer secret"})
		const requests = 500
		start := time.Now()
		go func() {
			frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}) // room for all of the document
			for i := range uint32(requests) {
				block := getBlock("/openapi.json")
				if i%100 == 0 {
					block = customer
				}
				frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block, EndHeaders: true, EndStream: true})
			}
		}()
		for answered := 0; answered < requests; {
			f, err := frames.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			if data, ok := f.(*http2.DataFrame); ok && data.StreamEnded() {
				answered++
			}
		}
		if waited := time.Since(start); waited > 0 {
			t.Errorf("the connection was held up for %v", waited)
		}
	})
}
