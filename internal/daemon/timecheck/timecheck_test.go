package timecheck

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
)

func TestOnlyMostOfTheClocksOutvoteOne(t *testing.T) {
	const day, down = 24 * time.Hour, -2
	for _, tc := range []struct {
		name    string
		clocks  []time.Duration // the first is checked
		want    time.Duration
		unknown bool
		alone   bool
	}{
		{name: "all right", clocks: []time.Duration{0, 0, 0, 0, 0}},
		{name: "ahead", clocks: []time.Duration{day, 0, 0, 0, 0}, want: day},
		{name: "behind", clocks: []time.Duration{-2 * time.Second, 0, 0, 0, 0}, want: -2 * time.Second},
		{name: "a little ahead", clocks: []time.Duration{time.Second, 0, 0, 0, 0}},
		{name: "ahead, and so is another", clocks: []time.Duration{day, day, 0, 0, 0}, want: day},
		{name: "two others are ahead", clocks: []time.Duration{0, day, day, 0, 0}},
		{name: "in the middle", clocks: []time.Duration{0, day, 2 * day, -day, -2 * day}},
		{name: "ahead of the two that answer", clocks: []time.Duration{day, 0, 0, down, down}, want: day},
		{name: "far behind two", clocks: []time.Duration{-day, 0, 0}, want: -day},
		{name: "a little ahead of two", clocks: []time.Duration{1400 * time.Millisecond, 0, 0}},
		{name: "one other is ahead", clocks: []time.Duration{0, day, 0, 0, 0}},
		{name: "two against two", clocks: []time.Duration{0, 0, -day, -day, down}, unknown: true},
		{name: "two have drifted from two", clocks: []time.Duration{0, 0, -2 * time.Second, -2 * time.Second, down}, want: 2 * time.Second},
		{name: "two against one", clocks: []time.Duration{day, day, 0, down, down}, unknown: true},
		{name: "two agree, and the rest are down", clocks: []time.Duration{0, 0, 0, down, down}},
		{name: "alone", clocks: []time.Duration{day}, alone: true},
		{name: "one has joined, and agrees", clocks: []time.Duration{0, 0}},
		{name: "one has joined, and is down", clocks: []time.Duration{0, down}, alone: true},
		{name: "one has joined, and differs", clocks: []time.Duration{day, 0}, unknown: true},
		{name: "one agrees, and the rest are down", clocks: []time.Duration{0, 0, down, down, down}, unknown: true},
		{name: "one differs, and the rest are down", clocks: []time.Duration{day, 0, down, down, down}, unknown: true},
		{name: "nobody answers", clocks: []time.Duration{day, down, down}, unknown: true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			control, err := httpjson.NewClient(auth.Security{})
			if err != nil {
				t.Fatal(err)
			}
			defer control.Close()
			var machines []topology.Machine
			var muxes []*http.ServeMux
			for i := range tc.clocks {
				muxes = append(muxes, http.NewServeMux())
				server := httptest.NewServer(muxes[i])
				defer server.Close()
				machines = append(machines, topology.Machine{Host: fmt.Sprint("m", i), Roles: topology.Roles{Shards: 1}, Control: server.Listener.Addr().String()})
			}
			for i, skew := range tc.clocks {
				now := func() time.Time { return time.UnixMilli(1_800_000_000_000).Add(skew) }
				switch skew {
				case down:
					muxes[i].HandleFunc("/", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
				default:
					HandleTime(muxes[i], now)
					Checker{Self: machines[i].Host, Topology: func() topology.Topology { return topology.New(machines) }, Control: control, Now: now}.Handle(muxes[i])
				}
			}
			var got int64
			err = control.Get(t.Context(), machines[0].Control, platform.ClockPath, &got)
			problem, refused := errors.AsType[*httpjson.Problem](err)
			alone := refused && problem.Code == platform.CodeClockAlone
			if got != tc.want.Milliseconds() || alone != tc.alone || (err != nil && !alone) != tc.unknown {
				t.Errorf("got %d ms and %v, want %v", got, err, tc.want)
			}
		})
	}
}

// Bug U60. The kernel of a machine whose `up` hangs still accepts connections, and launchers ask ten times a second.
func TestAHungWitnessIsLeftNoConnection(t *testing.T) {
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	mux := http.NewServeMux()
	own := httptest.NewTLSServer(mux)
	defer own.Close()
	control, err := httpjson.NewClient(auth.Security{CA: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own.Certificate().Raw}))})
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	witness := topology.Machine{Host: "hung", Roles: topology.Roles{Shards: 1}, Control: hung.Addr().String()}
	Checker{Self: "own", Topology: func() topology.Topology { return topology.New([]topology.Machine{witness}) }, Control: control, Now: time.Now}.Handle(mux)
	if control.Get(t.Context(), own.Listener.Addr().String(), platform.ClockPath, new(int64)) == nil {
		t.Fatal("there is a verdict")
	}

	conn, err := hung.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetReadDeadline(time.Now().Add(20 * time.Second))
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Errorf("the connection stays open: %v", err)
	}
}

// Bug U40. A machine has hidden a freeze, three witnesses say so, and the fourth hangs. A route that is heard only on
// that machine goes on by its clock unless the verdict comes well before the fourth's call has timed out.
func TestAHungWitnessDelaysNoVerdictAgainstAClock(t *testing.T) {
	t.Parallel()
	const freeze = 30 * time.Second
	right := time.UnixMilli(1_800_000_000_000)
	control, err := httpjson.NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	var machines []topology.Machine
	for i := range 5 {
		mux := http.NewServeMux()
		if i < 4 {
			HandleTime(mux, func() time.Time { return right })
		} else {
			mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
		}
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		machines = append(machines, topology.Machine{Host: fmt.Sprint("m", i), Roles: topology.Roles{Shards: 1}, Control: server.Listener.Addr().String()})
	}
	c := Checker{
		Self: "m0", Topology: func() topology.Topology { return topology.New(machines) }, Control: control,
		Now: func() time.Time { return right.Add(-freeze) }, past: &past{wrong: map[string]bool{}},
	}
	for range 5 { // a busy machine may be late once, but no check that waits for the fourth is ever in time
		began := time.Now()
		if ahead, err := c.ahead(t.Context()); time.Since(began) < askTimeout {
			if ahead != -freeze || err != nil {
				t.Errorf("got %v and %v, want %v", ahead, err, -freeze)
			}
			return
		}
	}
	t.Error("each verdict waits for the witness that hangs")
}
