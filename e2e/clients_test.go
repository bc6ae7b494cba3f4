package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/sse"
)

// A clientCase is one call, which both clients and the command must end alike. Its gateways are played by a function.
type clientCase struct {
	name, call string
	patience   time.Duration
	gateway    func() http.HandlerFunc
	want       string // the indexes of the items, and any error
	until      uint64 // the index at which the caller has had enough
}

var clientCases = []clientCase{
	{name: "the log ends at its index, and not at a page without entries", call: "log", want: "[1 7 12]", gateway: logsOf("a.....b....c..")},
	{name: "the log is restored without the last entry", call: "log", want: "[1] gone back", gateway: logsOf("a.b", ".....z")},
	{name: "the log is restored with the last entry", call: "log", want: "[1 2]", gateway: logsOf("a.b", "ay")},
	{name: "the log is restored before there is an entry", call: "log", want: "[] gone back", gateway: logsOf("...a", "...z")},
	{name: "a follower outlasts a quiet log", call: "follow", patience: 5 * time.Second, until: 2, want: "[1 2]", gateway: quietLog},
	{name: "a page of the log comes slowly", call: "log", patience: 10 * time.Second, want: "[1]", gateway: slowly(`{"entries":[{"index":1}],"next":2}`)},
	{name: "a list comes slowly", call: "bookings", patience: 10 * time.Second, want: "[1]", gateway: slowly(`{"bookings":[{"index":1}]}`)},
	{name: "a gateway loses its power", call: "bookings", patience: 11 * time.Second, want: "[1]", gateway: firstToBeCalledVanishes(false)},
	{name: "its machine comes back without it", call: "bookings", patience: 11 * time.Second, want: "[1]", gateway: firstToBeCalledVanishes(true)},
	{name: "a slow caller is given the newest map", call: "watch", until: manyMaps, want: "few", gateway: burstOfMaps},
	{name: "a search has long names", call: "search", want: "[49 99 0 50]", gateway: narrowSearch},
}

// Bugs BD9, BE1 to BE3, BE7, BE9 and BJ5. Two of them had been fixed, but in one client alone.
func TestBothClientsAndTheCommandReadAlike(t *testing.T) {
	t.Parallel()
	shop := installTypeScriptClient(t)
	clients := map[string]func(context.Context, clientCase, []string) iter.Seq2[uint64, error]{
		"Go": callInGo,
		"TypeScript": func(ctx context.Context, c clientCase, gateways []string) iter.Seq2[uint64, error] {
			return printedBy(ctx, "node", shop+"/reader.js", c.call, strings.Join(gateways, ","), fmt.Sprint(c.patience.Milliseconds()), strings.Join(longNames(), ","))
		},
		"the command": func(ctx context.Context, c clientCase, gateways []string) iter.Seq2[uint64, error] {
			args := map[string]string{
				"log": "log r", "follow": "log r --follow", "bookings": "bookings r s", "watch": "seats r s --watch", "search": "search " + strings.Join(longNames(), ","),
			}[c.call] + " --json --timeout " + c.patience.String() + " --gateway " + strings.Join(gateways, ",")
			return printedBy(ctx, program("mayfly"), strings.Fields(args)...)
		},
	}
	var all sync.WaitGroup // they only wait, so they need no turns
	defer all.Wait()
	for _, c := range clientCases {
		if c.patience == 0 {
			c.patience = patience
		}
		for name, call := range clients {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
				defer cancel()
				seen, err := c.take(call(ctx, c, playGateways(t, c.gateway())))
				got := fmt.Sprint(seen)
				switch {
				case err != nil && strings.Contains(err.Error(), "gone back"):
					got += " gone back"
				case err != nil:
					got += " " + err.Error()
				case c.call == "watch" && len(seen) <= manyMaps/2 && slices.Contains(seen, manyMaps):
					got = "few"
				}
				if got != c.want {
					t.Errorf("%s: %s has %.200s, want %s", c.name, name, got, c.want)
				}
			})
		}
	}
}

func (c clientCase) take(items iter.Seq2[uint64, error]) (seen []uint64, _ error) {
	for index, err := range items {
		if err != nil {
			return seen, err
		}
		if seen = append(seen, index); c.until > 0 && index == c.until {
			break
		}
		if c.call == "watch" {
			time.Sleep(300 * time.Millisecond)
		}
	}
	return seen, nil
}

func callInGo(ctx context.Context, c clientCase, gateways []string) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		api := must(client.New(client.Config{Gateways: gateways, Patience: c.patience}))
		defer api.Close()
		entry := func(e client.Entry, err error) bool { return yield(e.Index, err) }
		switch route := api.Route("r"); c.call {
		case "log":
			route.Log(ctx, 1)(entry)
		case "follow":
			route.Follow(ctx, 1)(entry)
		case "bookings":
			route.Sailing("s").Bookings(ctx, client.Filter{})(func(b client.Booking, err error) bool { return yield(b.Index, err) })
		case "watch":
			route.Sailing("s").Watch(ctx)(func(m client.SeatMap, err error) bool { return yield(m.Index, err) })
		case "search":
			found, err := api.Search(ctx, client.Search{Routes: longNames()})
			if err != nil {
				yield(0, err)
			}
			slices.Values(found.Sailings)(func(o client.Offer) bool { return yield(o.Index, nil) })
		}
	}
}

// printedBy yields the index in each line that a program prints.
func printedBy(ctx context.Context, program string, args ...string) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		var said strings.Builder
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Stderr = &said
		lines := bufio.NewScanner(must(cmd.StdoutPipe()))
		lines.Buffer(nil, 1<<20)
		for err := cmd.Start(); err == nil && lines.Scan(); {
			var item struct{ Index *uint64 }
			if json.Unmarshal(lines.Bytes(), &item) == nil && item.Index != nil && !yield(*item.Index, nil) {
				cmd.Process.Kill()
				cmd.Wait()
				return
			}
		}
		if err := cmd.Wait(); err != nil {
			yield(0, fmt.Errorf("%w: %s", err, &said))
		}
	}
}

// playGateways returns the URLs of two gateways. The function gets their pings too.
func playGateways(t *testing.T, play http.HandlerFunc) (urls []string) {
	for range 2 {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet { // a probe for HTTP/2
				panic(http.ErrAbortHandler)
			}
			w.Header().Set("Mayfly-Lineage", "0")
			w.Header().Set("Mayfly-Index", "1")
			play(w, r)
		}))
		t.Cleanup(s.Close)
		urls = append(urls, s.URL)
	}
	return urls
}

func isPing(r *http.Request) bool { return r.URL.Path == "/v1/" }

func pingsAside(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if isPing(r) {
			http.NotFound(w, r)
		} else {
			serve(w, r)
		}
	}
}

// sendNow sends some text, and then waits. It reports whether the client is still there.
func sendNow(w http.ResponseWriter, r *http.Request, text string, wait time.Duration) bool {
	if text != "" {
		io.WriteString(w, text)
		http.NewResponseController(w).Flush()
	}
	select {
	case <-time.After(wait):
	case <-r.Context().Done():
	}
	return r.Context().Err() == nil
}

// logsOf serves logs in which each letter is an entry, two indexes at a time. From the first call past index 1, it is the last log.
func logsOf(logs ...string) func() http.HandlerFunc {
	return func() http.HandlerFunc {
		var at atomic.Int64
		return pingsAside(func(w http.ResponseWriter, r *http.Request) {
			from, _ := strconv.Atoi(r.FormValue("from"))
			if from > 1 {
				at.Store(int64(len(logs) - 1))
			}
			log, entries, next := logs[at.Load()], []string{}, from
			for ; next <= len(log) && next < from+2; next++ {
				if log[next-1] != '.' {
					entries = append(entries, fmt.Sprintf(`{"index":%d,"key":"%c"}`, next, log[next-1]))
				}
			}
			w.Header().Set("Mayfly-Lineage", fmt.Sprint(at.Load()))
			if w.Header().Set("Mayfly-Index", fmt.Sprint(len(log))); len(entries) > 0 || next > len(log) {
				fmt.Fprintf(w, `{"entries":[%s],"next":%d}`, strings.Join(entries, ","), next)
				return
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusGatewayTimeout)
			fmt.Fprintf(w, `{"code":"timeout","next":%d}`, next)
		})
	}
}

// quietLog has one entry, and a second once a call has waited for 5.5 s, or for all of its wait_ms.
func quietLog() http.HandlerFunc {
	var waited atomic.Bool
	return pingsAside(func(w http.ResponseWriter, r *http.Request) {
		wait, _ := strconv.Atoi(r.FormValue("wait_ms"))
		switch from := r.FormValue("from"); {
		case r.Header.Get("Accept") == sse.MediaType:
			w.Header().Set("Content-Type", sse.MediaType)
			_ = sendNow(w, r, ":\n\n", 3*time.Second) && sendNow(w, r, ":\n\n", 2500*time.Millisecond) && sendNow(w, r, "data: {\"index\":2}\n\n", 0)
		case from == "1":
			io.WriteString(w, `{"entries":[{"index":1}],"next":2}`)
		case waited.Load():
			io.WriteString(w, `{"entries":[{"index":2}],"next":3}`)
		case sendNow(w, r, "", time.Duration(wait)*time.Millisecond):
			waited.Store(wait > 0)
			io.WriteString(w, `{"entries":[],"next":2}`)
		}
	})
}

// slowly takes longer over an answer than a gateway may wait before it.
func slowly(body string) func() http.HandlerFunc {
	return func() http.HandlerFunc {
		return pingsAside(func(w http.ResponseWriter, r *http.Request) {
			for i := 0; i < len(body) && sendNow(w, r, body[i:i+1], 14*time.Second/time.Duration(len(body))); i++ {
			}
		})
	}
}

func firstToBeCalledVanishes(resetsPings bool) func() http.HandlerFunc {
	return func() http.HandlerFunc {
		var gone atomic.Pointer[string]
		return func(w http.ResponseWriter, r *http.Request) {
			if !isPing(r) {
				gone.CompareAndSwap(nil, &r.Host)
			}
			switch host := gone.Load(); {
			case host == nil || *host != r.Host:
				io.WriteString(w, `{"bookings":[{"index":1}]}`)
			case resetsPings && isPing(r):
				panic(http.ErrAbortHandler)
			default:
				<-r.Context().Done()
			}
		}
	}
}

const manyMaps = 200

// burstOfMaps has maps that are too large for any two to come in one piece.
func burstOfMaps() http.HandlerFunc {
	return pingsAside(func(w http.ResponseWriter, r *http.Request) {
		seatMap := func(i int) string {
			return fmt.Sprintf(`{"index":%d,"free":%[1]d,"map":"%s"}`, i, strings.Repeat(".", 66<<10))
		}
		if r.Header.Get("Accept") != sse.MediaType {
			io.WriteString(w, seatMap(manyMaps))
			return
		}
		w.Header().Set("Content-Type", sse.MediaType)
		for i := 1; i <= manyMaps && sendNow(w, r, "data: "+seatMap(i)+"\n\n", 0); i++ {
		}
		for sendNow(w, r, ":\n\n", time.Second) {
		}
	})
}

func longNames() (routes []string) {
	for i := range 100 {
		routes = append(routes, fmt.Sprintf("%064d", i))
	}
	return routes
}

// narrowSearch leaves a request room for 16 pools, a cursor and a token. Routes 49 and 99 have a sailing that departs, and 0 and 50 an undated one.
func narrowSearch() http.HandlerFunc {
	return pingsAside(func(w http.ResponseWriter, r *http.Request) {
		if len(r.RequestURI) > 6<<10 {
			http.Error(w, "", http.StatusBadRequest)
			return
		}
		var offers []string
		for _, n := range []int{49, 99, 0, 50} {
			if route := longNames()[n]; slices.Contains(strings.Split(r.FormValue("routes"), ","), route) {
				offers = append(offers, fmt.Sprintf(`{"route":%q,"index":%d%s}`, route, n, strings.Repeat(`,"departs_at":5`, n%2)))
			}
		}
		fmt.Fprintf(w, `{"sailings":[%s]}`, strings.Join(offers, ","))
	})
}
