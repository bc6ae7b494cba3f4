package launcher

import (
	"encoding/json"
	"errors"
	"net/http"
	"syscall"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

var signals = map[platform.Signal]syscall.Signal{
	platform.Kill: syscall.SIGKILL, platform.Pause: syscall.SIGSTOP, platform.Resume: syscall.SIGCONT,
}

// api returns the calls that a [platform.Client] makes.
func (l *launcher) api() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/invocations", l.serveInvoke)
	mux.HandleFunc("POST /v1/processes/{id}/signal", l.serveSignal)
	mux.HandleFunc("PUT /v1/weather", l.serveSetWeather)
	mux.Handle("GET /v1/weather", view(l.getWeather))
	mux.Handle("GET /v1/processes", view(l.processes))
	mux.Handle("GET /v1/stats", view(l.getStats))
	mux.HandleFunc("GET /v1/program", l.serveProgram)
	mux.HandleFunc("POST /v1/program", l.serveFreshProgram)
	return mux
}

func view[T any](get func() T) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, get()) }
}

func (l *launcher) serveInvoke(w http.ResponseWriter, r *http.Request) {
	var raw json.RawMessage
	if !httpjson.Decode(w, r, &raw) {
		return
	}
	var payload invocation.Payload
	if err := json.Unmarshal(raw, &payload); err != nil || payload.Orders.Invocation == "" {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "the body is not a payload with an invocation's name")
		return
	}
	l.mail.follow(payload.Mail)
	if err := l.invoke(payload.Orders, raw); err != nil {
		code := platform.CodeThrottled
		if errors.Is(err, platform.ErrFull) {
			code = platform.CodeFull
		}
		httpjson.Refuse(w, http.StatusTooManyRequests, code, err.Error())
		return
	}
	w.WriteHeader(http.StatusAccepted)
}

func (l *launcher) serveSignal(w http.ResponseWriter, r *http.Request) {
	var name platform.Signal
	if !httpjson.Decode(w, r, &name) {
		return
	}
	s, ok := signals[name]
	if !ok {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "the signal is not KILL, STOP or CONT")
		return
	}
	if err := l.signal(r.PathValue("id"), s); err != nil {
		httpjson.Refuse(w, http.StatusNotFound, platform.CodeNoWorker, err.Error())
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (l *launcher) serveSetWeather(w http.ResponseWriter, r *http.Request) {
	var weather platform.Weather
	if !httpjson.Decode(w, r, &weather) {
		return
	}
	if err := weather.Check(); err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		return
	}
	l.setWeather(weather)
	w.WriteHeader(http.StatusNoContent)
}
