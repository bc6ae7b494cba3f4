package platform

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// This pins the client's side. Package launcher's tests hold the server to the client.
func TestFormatOfTheAPI(t *testing.T) {
	g := golden.Open(t, "api")
	var calls golden.Table
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(r.Method, r.URL)
		io.WriteString(w, "null")
	}))
	c := golden.Must(NewClient(server.Listener.Addr().String(), auth.Security{}))
	c.Invoke(t.Context(), invocation.Payload{})
	c.Processes(t.Context())
	c.Signal(t.Context(), "worker-1", Kill)
	c.Stats(t.Context())
	c.Weather(t.Context())
	c.SetWeather(t.Context(), Weather{})
	g.Pin("the calls", calls.Bytes())
	calls = nil
	c.AskProgram(t.Context())
	c.Program(t.Context())
	c.Close()
	server.Close()
	g.Pin("the calls about the program", calls.Bytes())
	golden.JSON[Program]().Pin(g, "a program", Program{Releases: []invocation.Release{{Name: "bank", Oldest: 1, Newest: 2}}})
	golden.JSON[Program]().Pin(g, "a program that has yet to answer", Program{Pending: true, Replaced: true})
	g.Pin("the problems", golden.Table{{CodeThrottled, CodeFull, CodeNoWorker}}.Bytes())

	golden.JSON[[]Signal]().Pin(g, "the signals", []Signal{Kill, Pause, Resume})
	golden.JSON[Weather]().Pin(g, "the weather", Weather{RandomKills: 0.1, Duplicates: 0.2, Burst: 30, Rate: 40, Mute: true, Abrupt: true})
	golden.JSON[Process]().Pin(g, "a process", Process{
		ID: "worker-1", Host: "host-1", PID: 400, StartedAt: 1_800_000_000_000, Deadline: 1_800_000_600_000,
		Slot: group.Slot{Crew: 30, Node: 2}, Invocation: "launch-1", Paused: true,
	})
	golden.JSON[Stats]().Pin(g, "the counts", Stats{
		Host: "host-1", PID: 300, StartedAt: 1_800_000_000_000, Sandbox: "seccomp", Starting: 1, Running: 2,
		Invoked: 3, Throttled: 4, Duplicated: 5, Started: 6, Unstarted: 7,
		Clean: 8, TimedOut: 9, RandomKilled: 10, Killed: 11, Crashed: 12, ExitedCPU: time.Minute,
	})
	golden.JSON[Stats]().Pin(g, "a launcher in trouble", Stats{
		Host: "host-1", Capacity: 64, Trouble: "its workers crash", Remedy: "mend the worker program", Unusable: true,
	})
}
