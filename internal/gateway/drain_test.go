package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// serveUntilStop returns a gateway's address, and a function that stops it and waits for that.
func serveUntilStop(t *testing.T, endpoints []Endpoint, b Backend) (addr string, stop func()) {
	g := New(endpoints, b, auth.Security{}, Limits{})
	l, err := g.security.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { g.Serve(ctx, l) })
	return l.Addr().String(), func() { cancel(); serving.Wait() }
}

// openOn opens a sailing, and returns the answer's status, or 0 if there is none. A body of unknown length takes net/http's path.
func openOn(c *http.Client, addr, sailing string, chunked bool) int {
	var body io.Reader = strings.NewReader(`{"seats":5}`)
	if chunked {
		body = io.MultiReader(body)
	}
	req, _ := http.NewRequest(http.MethodPut, "http://"+addr+"/v1/routes/r/sailings/"+sailing, body)
	req.Header.Set("Idempotency-Key", "k")
	return statusOf(c.Do(req))
}

func statusOf(resp *http.Response, err error) int {
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	if _, err := io.ReadAll(resp.Body); err != nil {
		return 0
	}
	return resp.StatusCode
}

// A slowCluster counts the writes that take effect, and tells of each a moment later.
type slowCluster struct {
	*ledgertest.Cluster
	written atomic.Int64
}

func (c *slowCluster) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	defer time.Sleep(100 * time.Millisecond)
	c.written.Add(1)
	return c.Cluster.Do(ctx, g, r)
}

// Bug VP7.
func TestAStopAnswersEveryWriteThatTakesEffect(t *testing.T) {
	for _, way := range []string{"plain", "chunked", "http2"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			cluster := &slowCluster{Cluster: ledgertest.New("r")}
			b := backendOf(cluster.Cluster)
			b.GroupClient = cluster
			addr, stop := serveUntilStop(t, Bookings, b)
			var answered atomic.Int64
			var clients sync.WaitGroup
			for client := range 16 {
				c := apitest.NewClient(t, way == "http2")
				clients.Go(func() {
					time.Sleep(time.Duration(client) * 6 * time.Millisecond)
					for n := 0; openOn(c, addr, fmt.Sprint("s", client, "-", n), way == "chunked") == http.StatusCreated; n++ {
						answered.Add(1)
					}
				})
			}
			for began := time.Now(); answered.Load() < 32 && time.Since(began) < time.Minute; {
				time.Sleep(time.Millisecond)
			}
			stop()
			if clients.Wait(); answered.Load() < 32 || answered.Load() != cluster.written.Load() {
				t.Errorf("%d writes took effect, and %d were answered", cluster.written.Load(), answered.Load())
			}
		})
	}
}

// A voidPost loses all mail.
type voidPost struct{ mailbox.Post }

func (voidPost) Send(mailbox.Address, []byte)                {}
func (voidPost) Listen(mailbox.Address, func([]byte)) func() { return func() {} }

func TestAStopTellsThoseWhoseCallsAreUndecided(t *testing.T) {
	t.Parallel()
	carrier := groupclient.NewClient(t.Context(), voidPost{})
	var taken atomic.Int64
	b := backendOf(ledgertest.New("r"))
	b.GroupClient, b.Abandon = countedClient{carrier, &taken}, carrier.Abandon
	addr, stop := serveUntilStop(t, Bookings, b)
	var clients sync.WaitGroup
	for _, http2 := range []bool{false, true} {
		c := apitest.NewClient(t, http2)
		for name, call := range map[string]func() int{
			"write": func() int { return openOn(c, addr, "s", false) },
			"read":  func() int { return statusOf(c.Get("http://" + addr + "/v1/routes/r/sailings/s")) },
			"poll":  func() int { return statusOf(c.Get("http://" + addr + "/v1/routes/r/log?wait_ms=10000")) },
		} {
			clients.Go(func() {
				if status := call(); status != http.StatusServiceUnavailable {
					t.Errorf("a %s gets %d (HTTP/2: %t)", name, status, http2)
				}
			})
		}
	}
	for began := time.Now(); taken.Load() < 6 && time.Since(began) < 5*time.Second; {
		time.Sleep(time.Millisecond)
	}
	stop()
	clients.Wait()
}

type countedClient struct {
	*groupclient.Client
	taken *atomic.Int64
}

func (c countedClient) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	c.taken.Add(1)
	g.ID = 1 // the stand-in catalog gives none
	return c.Client.Do(ctx, g, r)
}

// Bug QM1. A journey's call spends most of a long wait between two steps, with no request under way.
func TestAStopAnswersACallThatIsBetweenSteps(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP/2:", http2), func(t *testing.T) {
			t.Parallel()
			begun := make(chan struct{})
			steps := func(s *Steps, out *Reply) error {
				close(begun)
				for range 10 { // which is half a second
					if err := s.Pause(); err != nil {
						return err
					}
				}
				out.Bytes(http.StatusCreated, "text/plain", []byte("settled"))
				return nil
			}
			endpoints := []Endpoint{{Name: "steps", Method: http.MethodPut, Path: "/v1/routes/{route}/sailings/{sailing}", Steps: steps}}
			addr, stop := serveUntilStop(t, endpoints, backendOf(ledgertest.New("r")))
			c, status := apitest.NewClient(t, http2), make(chan int)
			go func() { status <- openOn(c, addr, "s", false) }()
			<-begun
			if stop(); <-status != http.StatusCreated {
				t.Error("the call has had no answer")
			}
		})
	}
}

// Bug QK4. A journey whose leg is down goes on pausing, and has no request that could be abandoned.
func TestAStopTellsACallThatIsStillBetweenSteps(t *testing.T) {
	t.Parallel()
	begun, b := make(chan struct{}), backendOf(ledgertest.New("r"))
	b.Abandon = func() {}
	steps := func(s *Steps, _ *Reply) (err error) {
		for close(begun); err == nil; {
			err = s.Pause()
		}
		return err
	}
	addr, stop := serveUntilStop(t, []Endpoint{{Name: "steps", Method: http.MethodPut, Path: "/v1/routes/{route}/sailings/{sailing}", Steps: steps}}, b)
	c, status := apitest.NewClient(t, false), make(chan int)
	go func() { status <- openOn(c, addr, "s", false) }()
	<-begun
	if stop(); <-status != http.StatusServiceUnavailable {
		t.Error("the call is not told to retry")
	}
}
