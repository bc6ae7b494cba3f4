package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/shard"
)

// maxDownMS is the longest that a signal may keep a server dead: a day.
const maxDownMS = 24 * 60 * 60 * 1000

func (s *Server) postSignals(w http.ResponseWriter, r *http.Request) {
	var signals Signals
	if httpjson.Decode(w, r, &signals) && checkSignal(w, signals.Signal) {
		httpjson.Answer(w, s.signal(r.Context(), signals))
	}
}

func (s *Server) postSignal(w http.ResponseWriter, r *http.Request) {
	signals := Signals{IDs: []string{r.PathValue("id")}}
	if !httpjson.Decode(w, r, &signals.Signal) || !checkSignal(w, signals.Signal) {
		return
	}
	if done := s.signal(r.Context(), signals); len(done.Signalled) > 0 {
		httpjson.Answer(w, done)
	} else {
		refuseID(w, r, "process")
	}
}

func checkSignal(w http.ResponseWriter, s Signal) bool {
	if _, ok := s.Number(); !ok || s.DownMS < 0 || s.DownMS > maxDownMS || s.DownMS > 0 && s.Signal != "KILL" {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "signal is KILL, STOP, CONT or STUTTER, and down_ms, of at most a day, goes with KILL")
		return false
	}
	return true
}

// signal tells every machine, and each picks out its own.
func (s *Server) signal(ctx context.Context, signals Signals) Signalled {
	defer s.processes.forget()
	replies, _ := askAll(ctx, newRoll(), s.machines(), call[Signalled](s.Control, http.MethodPost, "/v1/signals", signals))
	done := Signalled{Signalled: []string{}}
	for _, r := range replies {
		done.Signalled = append(done.Signalled, r.value.Signalled...)
	}
	return done
}

func (s *Server) putSlowdown(w http.ResponseWriter, r *http.Request) {
	var slowdown shard.Slowdown
	if !httpjson.Decode(w, r, &slowdown) {
		return
	}
	server, ok := s.cluster.Load().Find(r.PathValue("id"))
	if !ok || server.Kind != topology.Store {
		refuseID(w, r, "store shard")
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	err := s.Control.Do(ctx, http.MethodPut, server.Control, shard.SlowdownPath, slowdown, nil)
	if p, ok := errors.AsType[*httpjson.Problem](err); ok {
		httpjson.Refuse(w, p.Status, p.Code, p.Detail)
	} else if err != nil {
		refuseSilence(w, server.ID())
	} else {
		httpjson.Answer(w, slowdown)
	}
}

// getProfile passes a call on to a server's profiler.
func (s *Server) getProfile(w http.ResponseWriter, r *http.Request) {
	server, ok := s.cluster.Load().Find(r.PathValue("id"))
	if !ok || strings.ContainsAny(r.PathValue("profile"), "/.%?#") {
		refuseID(w, r, "server with this profile")
		return
	}
	// The profiler would take a number that it cannot read for its default.
	query := strict.ParseQuery(r.URL.RawQuery)
	for _, name := range []string{"seconds", "debug", "gc"} {
		query.Number(name)
	}
	if query.Err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", query.Err.Error())
		return
	}
	resp, err := s.Control.Open(r.Context(), http.MethodGet, server.Control, "/debug/pprof/"+r.PathValue("profile")+"?"+r.URL.RawQuery, nil)
	if err != nil {
		refuseSilence(w, server.ID())
		return
	}
	defer resp.Body.Close()
	w.Header().Set("Content-Type", resp.Header.Get("Content-Type"))
	w.WriteHeader(resp.StatusCode)
	io.Copy(w, resp.Body)
}

// getWeather answers with the launchers' weather, their rations added up.
func (s *Server) getWeather(w http.ResponseWriter, r *http.Request) {
	replies, silent := askAll(r.Context(), newRoll(), s.servers(topology.Launcher), func(ctx context.Context, addr string) (platform.Weather, error) {
		return platform.At(s.Control, addr).Weather(ctx)
	})
	if len(replies) == 0 {
		refuseSilence(w, silent...)
		return
	}
	weather := replies[0].value
	for _, r := range replies[1:] {
		weather.Burst += r.value.Burst
		weather.Rate += r.value.Rate
	}
	httpjson.Answer(w, weather)
}

// putWeather sets every launcher's weather, and shares the ration among them.
func (s *Server) putWeather(w http.ResponseWriter, r *http.Request) {
	var weather platform.Weather
	if !httpjson.Decode(w, r, &weather) {
		return
	}
	if err := weather.Check(); err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		return
	}
	launchers, share := s.servers(topology.Launcher), weather
	share.Rate /= float64(len(launchers))
	if share.Burst > 0 { // zero would mean no ration at all
		share.Burst = max(1, share.Burst/len(launchers))
	}
	_, silent := askAll(r.Context(), newRoll(), launchers, func(ctx context.Context, addr string) (struct{}, error) {
		return struct{}{}, platform.At(s.Control, addr).SetWeather(ctx, share)
	})
	if len(silent) > 0 {
		refuseSilence(w, silent...)
		return
	}
	httpjson.Answer(w, weather)
}

func refuseID(w http.ResponseWriter, r *http.Request, what string) {
	httpjson.Refuse(w, http.StatusNotFound, "no_such_process", fmt.Sprintf("%.80q names no %s", r.PathValue("id"), what))
}

func refuseSilence(w http.ResponseWriter, names ...string) {
	httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", "no answer from "+strings.Join(names, ", "))
}
