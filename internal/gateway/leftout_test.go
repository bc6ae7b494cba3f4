package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A sieve is a gateway to one route, whose log leaves out the sailings that are named "hidden…".
type sieve struct {
	*Gateway
	t      *testing.T
	routes *ledgertest.Cluster
	opened int
}

func newSieve(t *testing.T, tap func(mail.Request, *state.Outcome)) *sieve {
	endpoints := slices.Clone(Bookings)
	log := &endpoints[slices.IndexFunc(endpoints, func(e Endpoint) bool { return e.Entry != nil })]
	entry := log.Entry
	log.Entry = func(r *Reply, d *state.Decision) error {
		if strings.HasPrefix(d.Scope, "hidden") {
			return nil
		}
		return entry(r, d)
	}
	routes := ledgertest.New("r")
	b := backendOf(routes)
	b.GroupClient = tapped{routes, tap}
	return &sieve{Gateway: New(endpoints, b, auth.Security{}, Limits{}), t: t, routes: routes}
}

func (s *sieve) open(name string, count int) {
	for range count {
		s.opened++
		command := state.Command{Scope: fmt.Sprint(name, s.opened), ID: "k", Body: ledger.Command{Op: ledger.Open, Capacity: 1}.Encode()}
		s.routes.Do(s.t.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Write, Command: command})
	}
}

type sieved struct {
	Status  int
	Entries []struct{ Index uint64 }
	Next    uint64
}

func (s *sieve) page(from uint64, wait time.Duration) (p sieved) {
	c, out := call{start: time.Now(), from: from, limit: defaultLogLimit, wait: wait}, new(Reply)
	if err := c.find(s.endpoints, "GET", "/v1/routes/r/log"); err != nil {
		s.t.Fatal(err)
	}
	if err := s.answer(&c, nil, out); err != nil {
		out.refuse(problemOf(err))
	}
	if err := json.Unmarshal(out.json, &p); err != nil {
		s.t.Fatal(err)
	}
	h := http.Header{}
	if out.setHeaders(h); h.Get("Mayfly-Lineage") == "" || wait == 0 && h.Get("Mayfly-Index") == "" {
		s.t.Errorf("%s has the headers %v", out.json, h)
	}
	p.Status = out.status
	return p
}

// Bug BE9.
func TestEachCallGetsFurtherIntoALongRunThatIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSieve(t, func(mail.Request, *state.Outcome) { time.Sleep(time.Second) })
		s.open("hidden", 25*ledgertest.PageSize)
		s.open("shown", 1)
		p := s.page(1, 0)
		for reached := uint64(1); p.Status != http.StatusOK; p = s.page(1, 0) {
			if p.Status != http.StatusGatewayTimeout || p.Next <= reached {
				t.Fatalf("after index %d: %+v", reached, p)
			}
			reached = p.Next
		}
		if len(p.Entries) != 1 || p.Entries[0].Index != uint64(s.opened) {
			t.Errorf("the page lacks the entry: %+v", p)
		}
	})
}

// Bug BE5.
func TestALongPollOutlastsWhatIsLeftOut(t *testing.T) {
	for name, burst := range map[string]int{"one by one": 1, "in bursts that leave it behind": 2 * ledgertest.PageSize} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSieve(t, func(mail.Request, *state.Outcome) { time.Sleep(time.Millisecond) })
				go func() {
					for range 110 {
						time.Sleep(100 * time.Millisecond)
						s.open("hidden", burst)
					}
					s.open("shown", 1)
				}()
				began := time.Now()
				p := s.page(1, maxWait)
				if p.Status != http.StatusOK || len(p.Entries) > 0 || p.Next < 90 || time.Since(began) < maxWait {
					t.Errorf("after %v: %+v", time.Since(began), p)
				}
				if p = s.page(p.Next, maxWait); len(p.Entries) != 1 || time.Since(began) > 12*time.Second {
					t.Errorf("after %v: %+v", time.Since(began), p)
				}
			})
		})
	}
}

// Bug BE12.
func TestAStreamSaysHowFarItHasRead(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		s := newSieve(t, func(mail.Request, *state.Outcome) {})
		c := newCaller(t, s.Gateway, http2)
		stream := bufio.NewScanner(send(t, c, "GET", "/v1/routes/r/log", "", "Accept", sse.MediaType).Body)
		stream.Split(sse.Split)
		expect := func(want string) {
			t.Helper()
			for beats := 0; stream.Scan() && stream.Text() == ":\n" && beats < 2; beats++ {
			}
			if !strings.HasPrefix(stream.Text(), want) {
				t.Fatalf("the stream has %q in place of %q", stream.Text(), want)
			}
		}
		s.open("shown", 1)
		expect("id: 1\n")
		s.open("hidden", 1)
		expect(": next 3\n")
		s.open("shown", 1)
		expect("id: 3\n")

		s.open("hidden", 2)
		s.open("shown", 1)
		for _, query := range []string{"from=4&wait_ms=10000", "from=4&wait_ms=10000&limit=1", "from=4&limit=1"} {
			if _, _, body := c.Call("GET log?" + query); !strings.HasPrefix(string(body), `{"entries":[{"index":6,`) {
				t.Errorf("%s: %s", query, body)
			}
		}
	})
}
