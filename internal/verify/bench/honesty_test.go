package bench

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A saboteur answers a request in the gateway's place, or returns false to let it through.
type saboteur func(http.ResponseWriter, *http.Request) bool

// behind returns the target as it looks from behind a saboteur.
func behind(t *testing.T, target *Target, sabotage saboteur) *Target {
	gateway := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: target.Gateways[0]})
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answered := sabotage(w, r)
		if !answered {
			gateway.ServeHTTP(w, r)
		}
	}))
	s.Config.Protocols = new(http.Protocols)
	s.Config.Protocols.SetHTTP1(true)
	s.Config.Protocols.SetUnencryptedHTTP2(true)
	s.Start()
	t.Cleanup(s.Close)
	sabotaged := *target
	sabotaged.Gateways = []string{s.Listener.Addr().String()}
	return &sabotaged
}

// failHolds fails every try of about two holds in three.
func failHolds(status int) saboteur {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/bookings") || r.Header.Get("Idempotency-Key")[0]%3 == 0 {
			return false
		}
		w.WriteHeader(status)
		return true
	}
}

func trimLog(w http.ResponseWriter, r *http.Request) bool {
	if !strings.HasSuffix(r.URL.Path, "/log") || r.FormValue("from") == "1000000000" {
		return false
	}
	w.WriteHeader(http.StatusGone)
	io.WriteString(w, `{"code":"log_trimmed","first":1000000000}`)
	return true
}

// stallHolds holds up every hold until d after the first.
func stallHolds(d time.Duration) saboteur {
	stall := sync.OnceFunc(func() { time.Sleep(d) })
	return func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/bookings") {
			stall()
		}
		return false
	}
}

func briefRun(t *testing.T) Config {
	return Config{Workload: Workload{Profile: Heavy, Seed: 1, Rate: 50, ReadsPerWrite: 1, Connections: 1000, MaxLag: time.Minute},
		Scenario: Steady, Duration: time.Second, History: filepath.Join(t.TempDir(), "history"), Progress: io.Discard}
}

func mustRun(t *testing.T, target *Target, cfg Config) (r *Result, text string) {
	t.Helper()
	r, err := Run(t.Context(), target, cfg)
	if err != nil {
		t.Fatal(err)
	}
	var b strings.Builder
	r.Print(&b)
	return r, b.String()
}

// testHonesty shows the tool objecting to each thing that could flatter a cluster.
func testHonesty(t *testing.T, target *Target) {
	for name, sabotage := range map[string]saboteur{
		"writes that time out for ever":    failHolds(504),
		"writes that are refused for ever": failHolds(429),
		"a trimmed log":                    trimLog,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := briefRun(t)
			if name != "a trimmed log" {
				cfg.Drain = time.Second
			}
			r, text := mustRun(t, behind(t, target, sabotage), cfg)
			if !errors.Is(r.Err(), check.ErrNotChecked) || strings.Contains(text, "KEPT") {
				t.Errorf("%v:\n%s", r.Err(), text)
			}
			if cfg.Drain > 0 && r.Phases[0].Writes.P99 != series.Forever {
				t.Errorf("the percentiles leave out the unanswered writes:\n%s", text)
			}
			saved, err := check.Files([]string{cfg.History}, check.Options{})
			if err != nil || !errors.Is(saved.Err(), check.ErrNotChecked) {
				t.Errorf("the saved history passes (%v)", err)
			}
		})
	}

	t.Run("customers who give up", func(t *testing.T) {
		t.Parallel()
		cfg := briefRun(t)
		cfg.GiveUp = 3
		r, text := mustRun(t, behind(t, target, failHolds(429)), cfg)
		p, whole := r.Phases[0], series.Sum(r.Seconds, 0, len(r.Seconds))
		if r.Err() != nil || p.Writes.Refused == 0 || whole.Refusals.Count() < 3*p.Writes.Refused || r.Check.Refused == 0 ||
			p.Writes.P99 != series.Forever || p.Writes.AdmittedP99 == series.Forever {
			t.Error(text)
		}
	})

	t.Run("a gap that outlasts its phase", func(t *testing.T) {
		t.Parallel()
		r, text := mustRun(t, behind(t, target, stallHolds(Promised+time.Second)), briefRun(t))
		if p := r.Phases[0]; min(p.Gap.Length, p.HoldGap.Length, p.Writes.P50) < series.In(Promised) || r.Check.Status(check.NeverWrong) != check.NotChecked {
			t.Error(text)
		}
	})

	t.Run("a dead gateway", func(t *testing.T) {
		t.Parallel()
		halved := *target
		halved.Gateways = []string{target.Gateways[0], "127.0.0.1:0"}
		if _, text := mustRun(t, &halved, briefRun(t)); !strings.Contains(text, "routed round as dead 1 times") {
			t.Error(text)
		}
	})

	t.Run("writes that never reach a gateway", func(t *testing.T) {
		t.Parallel()
		cfg := briefRun(t)
		cfg.Drain = time.Millisecond
		l, err := NewLoad(t.Context(), target, cfg.Workload, cfg.History)
		if err != nil {
			t.Fatal(err)
		}
		l.pool.Point([]string{"127.0.0.1:0"})
		l.Begin(time.Now().Add(-time.Second))
		l.stop()
		l.pool.Point(target.Gateways)
		r, err := l.Finish(t.Context(), check.Options{}, io.Discard)
		if err != nil || r.Check.Unanswered == 0 || r.Seconds[0].Gap.Length == 0 {
			r.Print(t.Output())
			t.Error(err)
		}
	})

	t.Run("a kill that misses", func(t *testing.T) {
		l := Load{target: target}
		if err := l.strike(t.Context(), admin.Signal{Signal: "KILL"}, "nobody"); err == nil {
			t.Error("it passed for a fault")
		}
	})

	t.Run("a generator that is late", func(t *testing.T) {
		t.Parallel()
		cfg := briefRun(t)
		cfg.Rate, cfg.MaxLag = 20, time.Second
		l, err := NewLoad(t.Context(), target, cfg.Workload, cfg.History)
		if err != nil {
			t.Fatal(err)
		}
		l.Begin(time.Now().Add(-hopeless - 2*time.Second))
		r, err := l.Finish(t.Context(), check.Options{}, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		r.Phases = []Phase{{From: 0, To: 2}, {From: 9, To: 11}}
		r.Summarize()
		if !errors.Is(r.Err(), ErrInvalid) || !strings.Contains(r.Phases[0].Invalid, "dropped") || r.Phases[1].Invalid == "" || r.Phases[1].Writes.Calls < 20 {
			r.Print(t.Output())
			t.Fail()
		}
	})

	t.Run("a run that is cut short", func(t *testing.T) {
		t.Parallel()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cfg := briefRun(t)
		cfg.Duration = time.Hour
		r, _ := Run(ctx, behind(t, target, func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/sell") {
				cancel()
			}
			return false
		}), cfg)
		var saved Result
		data, _ := json.Marshal(r)
		if err := json.Unmarshal(data, &saved); err != nil || !errors.Is(saved.Err(), ErrInvalid) {
			t.Errorf("its saved result says %v (%v)", saved.Err(), err)
		}
	})
}

// second makes up one in which so many writes each took some time, and were sent late by lag.
func second(writes int, wait, lag time.Duration) (p series.Period) {
	t := &p.Streams[series.Writes]
	for range writes {
		t.Due, t.OK, p.Tries = t.Due+1, t.OK+1, p.Tries+1
		t.Waits.Record(wait)
		p.Lag.Record(lag)
	}
	return p
}

func TestAPhaseIsValidOnlyIfTheLoadWasOffered(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		want   string
		change func(*series.Period)
	}{
		{"", func(*series.Period) {}},
		{"no call", func(p *series.Period) { *p = series.Period{} }},
		{"dropped 1 of", func(p *series.Period) { p.Streams[series.OldReads] = series.Tally{Due: 1, Dropped: 1} }},
		{"fell behind", func(p *series.Period) { *p = second(1000, 28*ms, 11*ms) }},
		{"stalled", func(p *series.Period) { p.Lag.Record(2 * time.Second) }},
		{"ran out of HTTP/1.1", func(p *series.Period) { p.Spilled = 100 }},
	} {
		r := Result{Workload: Workload{MaxLag: 10 * ms}, Phases: []Phase{{To: 1}}, Seconds: []series.Period{second(1000, 28*ms, ms)}}
		c.change(&r.Seconds[0])
		r.Summarize()
		if got := r.Phases[0].Invalid; !strings.Contains(got, c.want) || errors.Is(r.Err(), ErrInvalid) != (c.want != "") {
			t.Errorf("want %q, got %q and %v", c.want, got, r.Err())
		}
	}
}

func TestALatePartIsNotHiddenInTheSum(t *testing.T) {
	part := func(number, writes int, lag time.Duration) *Result {
		r := &Result{Workload: Workload{MaxLag: 10 * time.Millisecond, Part: Part{number, 2}}, Parts: 1,
			Phases: []Phase{{To: 1}}, Seconds: []series.Period{second(writes, time.Second, lag)}}
		r.Summarize()
		return r
	}
	sum := part(1, 1000, 0)
	sum.add(part(2, 5, 500*time.Millisecond))
	sum.Summarize()
	if !errors.Is(sum.Err(), ErrInvalid) {
		t.Errorf("the sum says %v", sum.Err())
	}
}

func TestRecoveryIsNotALull(t *testing.T) {
	// After the overload, each second is normal (.), slow (s), refusing (r) or without calls (0).
	for after, want := range map[string]int{"....": 0, "sr....": 2, "s...sss...": 7, "000s": -1, "...sss": -1, "ss..": -1} {
		r := Result{Scenario: Overload, Phases: []Phase{{To: 1}, {From: 1, To: 2}, {From: 2, To: 2 + len(after)}}}
		for _, kind := range ".s" + after {
			p := second(100, 30*time.Millisecond, 0)
			switch kind {
			case 's':
				p = second(100, time.Second, 0)
			case 'r':
				p.Streams[series.Reads] = series.Tally{Due: 1, Refused: 1}
			case '0':
				p = series.Period{}
			}
			r.Seconds = append(r.Seconds, p)
		}
		r.Summarize()
		if *r.Recovery != want {
			t.Errorf("%q is back to normal after %d s, want %d", after, *r.Recovery, want)
		}
	}
}

func TestALongGapAfterAKillBreaksThePromise(t *testing.T) {
	r := Result{Scenario: Storm, Check: new(check.Report), Phases: []Phase{{Name: Storm, To: 1}},
		Seconds: []series.Period{{HoldGap: series.Gap{Route: "route-1", Length: 5001}}}}
	r.Summarize()
	r.judgeSilences()
	if !r.Broken() || !strings.HasPrefix(r.verdict(), "0 wrong answers; FAILED") {
		t.Errorf("the verdict is %v", r.verdict())
	}
}

func TestCoresAreNotMeasuredAcrossARestartOfUp(t *testing.T) {
	at := func(ms int64, cpu float64) admin.Totals {
		return admin.Totals{At: ms, Kinds: map[string]admin.Usage{admin.KindWorker: {CPUSeconds: cpu}}}
	}
	if c := CostBetween(at(1000, 90), at(2000, 1)); c.Kinds != nil {
		t.Errorf("it reports %v cores", c.Cluster.Cores)
	}
}

func TestASweepCountsTheRoutesThatNeverAnswered(t *testing.T) {
	s := Sweep{Routes: 2, Silent: 1}
	s.Waits.Record(time.Second)
	if half, last := s.quantile(0.5), s.quantile(1); half > 1010 || last != series.Forever {
		t.Errorf("half took %v, and the last %v", half, last)
	}
}

func TestAMachineThatIsNotHeardIsNotFree(t *testing.T) {
	then := admin.Totals{At: 1000, Kinds: map[string]admin.Usage{admin.KindWorker: {CPUSeconds: 1}}}
	now := admin.Totals{At: 2000, Kinds: map[string]admin.Usage{admin.KindWorker: {CPUSeconds: 3}}, Unreachable: []string{"worker7"}}
	r := Result{Scenario: Steady, Phases: []Phase{{Name: Steady, Cost: CostBetween(then, now)}}}
	var text strings.Builder
	r.Print(&text)
	if !strings.Contains(text.String(), "2.00 cores, unknown MB, unknown MB at most, WITHOUT worker7") {
		t.Error(&text)
	}
}

func TestCountsFromASilentServerAreDoubted(t *testing.T) {
	kinds := map[string]admin.Usage{admin.KindStore: {}}
	p := Phase{Cost: CostBetween(admin.Totals{At: 1000, Kinds: kinds}, admin.Totals{At: 2000, Kinds: kinds, Stale: []string{"store-3"}})}
	var text strings.Builder
	p.printCost(&text)
	if !strings.Contains(text.String(), "DOUBTFUL: store-3") {
		t.Error(&text)
	}
}

func TestTheSummaryIsShortAndSurvivesCompacting(t *testing.T) {
	const slow = "stutter-all"
	r := Result{Scenario: slow, Parts: 1, Check: new(check.Report), Invalid: []string{strings.Repeat("a long story ", 1000)},
		Phases:  []Phase{{To: 1}, {From: 1, To: 2}, {Name: slow, From: 2, To: 3}},
		Seconds: []series.Period{second(100, 40*time.Millisecond, 0), second(100, time.Second, 0), second(100, 80*time.Millisecond, 0)}}
	r.Summarize()
	var full, compact strings.Builder
	r.printSummary(&full)
	if full.Len() > 1500 || !strings.Contains(full.String(), "ratio 2.00") {
		t.Error(&full)
	}

	r.Compact()
	path := filepath.Join(t.TempDir(), "result.json")
	data, _ := json.Marshal(r)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	saved, err := Merge(path)
	if err != nil {
		t.Fatal(err)
	}
	saved.printSummary(&compact)
	if compact.String() != full.String() || saved.AddWindow("all:0-3") == nil {
		t.Error(&compact)
	}
}
