package launcher

import (
	"encoding/json"
	"net/http"
	"syscall"

	"github.com/ferrybook/mayfly/internal/cloud/launch"
	"github.com/ferrybook/mayfly/internal/invocation"
	"github.com/ferrybook/mayfly/internal/link/httplink"
)

var signals = map[launch.Signal]syscall.Signal{
	launch.Kill: syscall.SIGKILL, launch.Pause: syscall.SIGSTOP, launch.Resume: syscall.SIGCONT,
}

// api returns the calls that a [launch.Client] makes.
func (l *launcher) api() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/invocations", l.serveInvoke)
	mux.HandleFunc("POST /v1/processes/{id}/signal", l.serveSignal)
	mux.HandleFunc("PUT /v1/weather", l.serveSetWeather)
	mux.Handle("GET /v1/weather", view(l.getWeather))
	mux.Handle("GET /v1/processes", view(l.processes))
	mux.Handle("GET /v1/stats", view(l.getStats))
	return mux
}

func view[T any](get func() T) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { httplink.Answer(w, get()) }
}

func (l *launcher) serveInvoke(w http.ResponseWriter, r *http.Request) {
	var raw json.RawMessage
	if !httplink.Decode(w, r, &raw) {
		return
	}
	var payload invocation.Payload
	if err := json.Unmarshal(raw, &payload); err != nil || payload.Orders.Invocation == "" {
		httplink.Refuse(w, http.StatusBadRequest, "bad_request", "the body is not a payload with an invocation's name")
		return
	}
	if err := l.invoke(payload.Orders, raw); err != nil {
		httplink.Refuse(w, http.StatusTooManyRequests, launch.CodeThrottled, err.Error())
		return
	}
	w.WriteHeader(http.StatusAccepted)
}

func (l *launcher) serveSignal(w http.ResponseWriter, r *http.Request) {
	var name launch.Signal
	if !httplink.Decode(w, r, &name) {
		return
	}
	s, ok := signals[name]
	if !ok {
		httplink.Refuse(w, http.StatusBadRequest, "bad_request", "the signal is not KILL, STOP or CONT")
		return
	}
	if err := l.signal(r.PathValue("id"), s); err != nil {
		httplink.Refuse(w, http.StatusNotFound, launch.CodeNoWorker, err.Error())
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (l *launcher) serveSetWeather(w http.ResponseWriter, r *http.Request) {
	var weather launch.Weather
	if !httplink.Decode(w, r, &weather) {
		return
	}
	if err := weather.Check(); err != nil {
		httplink.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		return
	}
	l.setWeather(weather)
	w.WriteHeader(http.StatusNoContent)
}
