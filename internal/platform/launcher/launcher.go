package launcher

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/platform/launcher/sandbox"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

const (
	// startWithin is how long a worker's program has to read its payload, which is the first thing
	// that the library does. Lambda gives a function as long to initialize.
	startWithin = 10 * time.Second
	// trials is how many workers a full launcher starts in that time, to see whether a program is mended.
	trials = 10
)

// Run serves until ctx is done, and then kills every worker.
func Run(ctx context.Context, cfg Config) error {
	post := new(outbox)
	defer post.close()
	l, err := newLauncher(cfg, post)
	if err != nil {
		return fmt.Errorf("launcher: %w", err)
	}
	defer l.close()
	return httpjson.Serve(ctx, cfg.Listen, cfg.Security, l.api())
}

type launcher struct {
	cfg     Config
	mail    sender
	env     []string
	prefix  string // of its workers' IDs; differs in each run
	nursery *nursery
	life    context.Context
	end     context.CancelFunc
	lives   sync.WaitGroup

	startWithin      time.Duration
	sayFull, sayHung rate.Sometimes

	mu      sync.Mutex
	dice    *rand.Rand
	weather platform.Weather
	ration  *rate.Limiter // nil if there is none
	serial  int
	workers map[string]*worker
	stats   platform.Stats
	triedAt time.Time // see mayTry
	trouble trouble
	inquiry *inquiry // the latest

	clock    verdict
	checks   checks
	hasLeapt func() bool          // since that verdict; nil if the clock is not checked
	verdict  func() vouch.Verdict // what its workers read; likewise
}

// A worker is one launch of an invocation.
type worker struct {
	platform.Process
	process   *process
	lastWords func() string // see output

	payload   []byte // until it has started
	coldStart time.Duration
	told      time.Duration // the lifetime that it is told of
	allotted  time.Duration // the age at which it is killed
	trial     bool          // it was let in beyond the capacity; see mayTry
}

func newLauncher(cfg Config, sender sender) (*launcher, error) {
	err := cfg.check()
	if err != nil {
		return nil, err
	}
	if cfg.Worker, err = exec.LookPath(cfg.Worker); err != nil {
		return nil, fmt.Errorf("the worker program: %w", err)
	}
	if cfg.Host == "" {
		if cfg.Host, err = os.Hostname(); err != nil {
			return nil, err
		}
	}
	l := &launcher{
		cfg: cfg, mail: sender, env: inherited(), nursery: newNursery(sandbox.NewVeil(cfg.Worker, cfg.Hidden), renewEvery),
		prefix:  fmt.Sprintf("worker-%s-%08x-", cfg.Host, rand.Uint32()),
		dice:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		workers: map[string]*worker{},

		startWithin: startWithin,
		sayFull:     rate.Sometimes{Interval: 10 * time.Second},
		sayHung:     rate.Sometimes{Interval: 10 * time.Second},
	}
	l.life, l.end = context.WithCancel(context.Background())
	l.stats = platform.Stats{Host: cfg.Host, PID: os.Getpid(), StartedAt: time.Now().UnixMilli(), Sandbox: l.nursery.enforced.String(), Capacity: cfg.Capacity}
	l.setWeather(cfg.Weather)
	l.inquiry = noInquiry(cfg.Worker)
	if !l.nursery.enforced.Seccomp {
		slog.Warn("this kernel cannot keep workers from listening", "sandbox", l.stats.Sandbox)
	}
	if cfg.Up != "" {
		if err := l.askUpOfClock(); err != nil {
			l.close()
			return nil, err
		}
	}
	return l, nil
}

func (l *launcher) close() {
	l.mu.Lock()
	l.end() // under the lock, so that no life begins after this
	l.mu.Unlock()
	l.lives.Wait()
	l.nursery.close()
}

// invoke accepts an invocation, or returns ErrThrottled. payload is passed on
// as it came, since it may be newer than the launcher.
func (l *launcher) invoke(orders invocation.Orders, payload []byte) error {
	//guard:launcher-that-dozes-checks-its-clock-before-it-starts-worker skip
	l.rouse()
	l.mu.Lock()
	defer l.mu.Unlock()
	full, trial := l.isFull(orders.Excess()), false
	if full {
		l.killOvertaken()
		trial = l.mayTry()
		full = !trial
	}
	if full {
		l.noteTrouble(fmt.Sprintf("it had no room for more than %d workers", l.cfg.Capacity), makeRoom)
		l.sayFull.Do(func() { // a log that nobody reads must not hold the lock
			go slog.Error("this machine refuses to start more workers: "+makeRoom, "workers", l.cfg.Capacity)
		})
	}
	//guard:machine-whose-clock-is-outvoted-starts-no-worker !l.clockIsGood() => false
	//guard:launcher-whose-word-is-old-gathers-no-route !l.verdictWillDo(orders) => false
	if full || !l.clockIsGood() || !l.verdictWillDo(orders) || l.life.Err() != nil || l.ration != nil && !l.ration.Allow() {
		l.stats.Throttled++
		if full && !l.anyStarting() {
			return platform.ErrFull
		}
		return platform.ErrThrottled
	}
	l.stats.Invoked++
	l.launch(orders, payload, trial)
	if l.dice.Float64() < l.weather.Duplicates {
		l.stats.Duplicated++
		l.launch(orders, payload, trial)
	}
	return nil
}

// isFull reports whether there is no room for another worker, even so many beyond the limit. A stopped one takes no processor and cannot
// leave, so it does not keep its successor out. It does keep its memory, so only so many are overlooked.
func (l *launcher) isFull(allowed int) bool {
	excess := l.stats.Starting + len(l.workers) - l.cfg.Capacity - allowed
	if l.cfg.Capacity == 0 || excess < 0 {
		return false
	}
	stopped := 0
	for _, w := range l.workers {
		if w.process.stopped() {
			stopped++
		} else if w.trial && w.process.ignoresInput() {
			excess-- // or trials, which are never spared, would take the places of those that may be
		}
	}
	return excess >= min(stopped, l.cfg.Capacity)
}

// launch draws a worker's fate, and sets it going.
func (l *launcher) launch(orders invocation.Orders, payload []byte, trial bool) {
	l.serial++
	w := &worker{
		Process: platform.Process{ID: l.prefix + strconv.Itoa(l.serial), Host: l.cfg.Host, Slot: orders.Slot, Invocation: orders.Invocation},
		payload: payload, coldStart: l.cfg.coldStart().Draw(l.dice), told: l.cfg.Lifetime, allotted: l.cfg.Lifetime, trial: trial,
	}
	if l.weather.Abrupt {
		w.told += 24 * time.Hour
	}
	if l.dice.Float64() < l.weather.RandomKills {
		w.allotted = time.Duration(l.dice.Int64N(int64(l.cfg.Lifetime)))
	}
	l.stats.Starting++
	l.lives.Go(func() { l.live(w) })
}

// live sees a worker through from its cold start to the news of its exit.
func (l *launcher) live(w *worker) {
	select {
	case <-time.After(w.coldStart):
	case <-l.life.Done():
		return
	}
	born, err := l.start(w)
	if err != nil {
		slog.Error("cannot start a worker", "slot", w.Slot.String(), "err", err)
		l.announce(w, false)
		return
	}
	kill := func() { w.process.signal(syscall.SIGKILL) }
	defer context.AfterFunc(l.life, kill)()
	defer time.AfterFunc(l.startWithin, func() { l.killIfHung(w) }).Stop()
	axe := time.AfterFunc(w.allotted-time.Since(born), kill)
	status, cpu := w.process.wait()
	axed := !axe.Stop()
	clean := status.Exited() && status.ExitStatus() == 0
	lastWords := w.lastWords()

	l.mu.Lock()
	delete(l.workers, w.ID)
	l.stats.ExitedCPU += cpu
	switch {
	case clean:
		l.stats.Clean++
	case status.Signal() != syscall.SIGKILL:
		l.stats.Crashed++
		l.noteTrouble(describeCrash(status, lastWords), mendProgram)
	case !axed:
		l.stats.Killed++
	case w.allotted < l.cfg.Lifetime:
		l.stats.RandomKilled++
	default:
		l.stats.TimedOut++
	}
	l.mu.Unlock()
	l.announce(w, clean)
}

// killIfHung ends a worker whose program has not come as far as the library. Nobody will hear
// of it or fence it, and its keeper goes on launching others, so such workers would pile up.
func (l *launcher) killIfHung(w *worker) {
	hung := l.isHung(w) && w.process.signal(syscall.SIGKILL)
	if hung {
		l.sayHung.Do(func() {
			slog.Error("killed a worker whose program hangs at its start: it has not read its standard input", "program", l.cfg.Worker, "after", l.startWithin)
		})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if hung {
		l.noteTrouble("a worker's program hung at its start", mendProgram)
	}
	l.killOvertaken()
}

// isHung spares the oldest such worker of a slot, since the program may only be slow.
func (l *launcher) isHung(w *worker) bool { return w.starting() && (w.trial || l.olderIsStarting(w)) }

// killOvertaken ends the workers that were spared, once another that began startWithin later
// has read its payload. They are not merely slow.
func (l *launcher) killOvertaken() {
	var newest int64
	for _, w := range l.workers {
		if w.StartedAt > newest && w.process.readInput() {
			newest = w.StartedAt
		}
	}
	for _, w := range l.workers {
		if l.overdue(w, newest) {
			w.process.signal(syscall.SIGKILL)
		}
	}
}

// overdue reports whether a worker is still starting, and had had its time by a moment in Unix milliseconds.
func (l *launcher) overdue(w *worker, at int64) bool {
	return w.StartedAt+l.startWithin.Milliseconds() <= at && w.starting()
}

// mayTry reports whether a full launcher is to start a worker all the same. Workers that were spared
// may hold every place, and only a later one can overtake them. Such trials are few, and are never
// spared. One that starts in time pays for its place with that of an overdue worker. But a worker
// may be stopped, or beyond the reach of a signal, so their number has a limit too.
func (l *launcher) mayTry() bool {
	now := time.Now()
	if now.Sub(l.triedAt) < l.startWithin/trials || l.stats.Starting+len(l.workers) >= l.cfg.Capacity+trials {
		return false
	}
	for _, w := range l.workers {
		if !w.trial && l.overdue(w, now.UnixMilli()) {
			l.triedAt = now
			return true
		}
	}
	return false
}

// starting reports whether the worker has yet to read its payload, and not because it is paused.
func (w *worker) starting() bool { return w.process.ignoresInput() && !w.process.stopped() }

// anyStarting reports whether some worker has yet to read its payload. While a program is slow or hangs, its
// duplicates fill a launcher that has room for every slot, and the keeper is not to conclude that it lacks that.
func (l *launcher) anyStarting() bool {
	for _, w := range l.workers {
		if w.starting() {
			return true
		}
	}
	return false
}

// olderIsStarting reports whether an older worker of the same slot has yet to read its payload.
func (l *launcher) olderIsStarting(w *worker) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, other := range l.workers {
		older := other.StartedAt < w.StartedAt || other.StartedAt == w.StartedAt && other.PID < w.PID
		if older && other.Slot == w.Slot && !other.trial && other.starting() {
			return true
		}
	}
	return false
}

var setForEach = []string{invocation.EnvWorker, invocation.EnvHost, invocation.EnvZone, invocation.EnvDeadline, invocation.EnvBoard, invocation.EnvDescribe, "GOMAXPROCS"}

func (l *launcher) envOf(worker string, deadline time.Time) []string {
	return append(slices.Clip(l.env),
		invocation.EnvWorker+"="+worker,
		invocation.EnvHost+"="+l.cfg.Host,
		invocation.EnvZone+"="+l.cfg.Zone,
		invocation.EnvDeadline+"="+strconv.FormatInt(deadline.UnixMilli(), 10),
		"GOMAXPROCS=1") // however many nodes it has, a worker is one loop
}

func (l *launcher) start(w *worker) (born time.Time, err error) {
	output, lastWords := l.output()
	defer output.Close()
	w.lastWords = lastWords
	w.process, err = l.nursery.start(l.cfg.Worker, w.payload, output, func() []string {
		born = time.Now()
		return l.envOf(w.ID, born.Add(w.told))
	})
	w.payload = nil

	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.Starting--
	if err != nil {
		l.stats.Unstarted++
		l.noteTrouble("it could not start a worker: "+err.Error(), mendProgram)
		return born, err
	}
	l.stats.Started++
	w.PID, w.StartedAt, w.Deadline = w.process.pid, born.UnixMilli(), born.Add(l.cfg.Lifetime).UnixMilli()
	l.workers[w.ID] = w
	if !l.clockIsGood() { // it has leapt or been outvoted since the invocation
		w.process.signal(syscall.SIGKILL)
	}
	return born, nil
}

// announce tells a worker's keeper that it has ended.
func (l *launcher) announce(w *worker, clean bool) {
	if !l.getWeather().Mute {
		l.mail.Send(w.Slot.Crew.Keeper(), mail.Encode(&mail.Exit{Slot: w.Slot, Worker: w.ID, Invocation: w.Invocation, Clean: clean}))
	}
}

func (l *launcher) signal(id string, s syscall.Signal) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.workers[id]
	if w == nil || !w.process.signal(s) {
		return platform.ErrNoWorker
	}
	w.Paused = s == syscall.SIGSTOP
	return nil
}

func (l *launcher) processes() []platform.Process {
	l.mu.Lock()
	list := make([]platform.Process, 0, len(l.workers))
	for _, w := range l.workers {
		list = append(list, w.Process)
	}
	l.mu.Unlock()
	slices.SortFunc(list, func(a, b platform.Process) int {
		return cmp.Or(cmp.Compare(a.StartedAt, b.StartedAt), cmp.Compare(a.ID, b.ID))
	})
	return list
}

func (l *launcher) getStats() platform.Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.Running = len(l.workers)
	return l.explain(l.stats)
}

func (l *launcher) getWeather() platform.Weather {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.weather
}

func (l *launcher) setWeather(w platform.Weather) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case w.Burst == 0:
		l.ration = nil
	case w.Burst != l.weather.Burst || w.Rate != l.weather.Rate:
		l.ration = rate.NewLimiter(rate.Limit(w.Rate), w.Burst)
	}
	l.weather = w
}
