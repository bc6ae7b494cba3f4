package launcher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// The test program doubles as a worker, which does what its invocation is
// named, and as a launcher.
func TestMain(m *testing.M) {
	switch {
	case os.Getenv(invocation.EnvWorker) != "":
		var p invocation.Payload
		json.NewDecoder(os.Stdin).Decode(&p)
		switch p.Orders.Invocation {
		case "stay":
			time.Sleep(time.Hour)
		case "read the board":
			fd, _ := strconv.Atoi(os.Getenv(invocation.EnvBoard))
			if b, err := vouch.Open(fd); err == nil && time.Since(time.UnixMilli(b.Verdict().Time)).Abs() < time.Minute {
				os.Exit(0)
			}
		case "spoil the board":
			_, write := syscall.Pwrite(boardFile, make([]byte, 8), 8)
			_, mmap := syscall.Mmap(boardFile, 0, 8, syscall.PROT_WRITE, syscall.MAP_SHARED)
			if errors.Is(write, os.ErrPermission) && errors.Is(mmap, os.ErrPermission) && syscall.Ftruncate(boardFile, 0) != nil {
				os.Exit(0)
			}
		case "leave":
			os.Exit(0)
		case "try the walls":
			_, listen := net.Listen("tcp", "127.0.0.1:0")
			_, create := os.CreateTemp("", "escaped")
			if errors.Is(listen, os.ErrPermission) && errors.Is(create, os.ErrPermission) {
				os.Exit(0)
			}
		}
		os.Exit(1)
	case os.Getenv("LAUNCHER_CONFIG") != "":
		var cfg Config
		json.Unmarshal([]byte(os.Getenv("LAUNCHER_CONFIG")), &cfg)
		panic(Run(context.Background(), cfg))
	}
	m.Run()
}

var (
	slot     = group.Slot{Crew: 300, Node: 2}
	security = auth.Security{Token: "secret"}
	until    = mailboxtest.Until
)

func payload(name string, nodes int) invocation.Payload {
	return invocation.Payload{Orders: invocation.Orders{Invocation: name, Slot: slot, Assignments: make([]invocation.Assignment, nodes)}}
}

// A rig is a launcher, its client, and the keeper's mailbox.
type rig struct {
	*platform.Client
	t     testing.TB
	l     *launcher
	exits chan *mail.Exit
}

func newRig(t testing.TB, cfg Config) *rig {
	if cfg.Worker == "" {
		cfg.Worker = os.Args[0]
	}
	if cfg.Lifetime == 0 {
		cfg.Lifetime = time.Hour
	}
	r := &rig{t: t, exits: make(chan *mail.Exit, 1000)}
	var err error
	if r.l, err = newLauncher(cfg, r); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(httpjson.Guard(security, r.l.api()))
	t.Cleanup(func() { server.Close(); r.l.close() })
	r.Client, _ = platform.NewClient(server.Listener.Addr().String(), security)
	return r
}

func (r *rig) follow(json.RawMessage) {}

func (r *rig) Send(to mailbox.Address, letter []byte) {
	messages, err := mail.Decode(letter)
	if err != nil || to != slot.Crew.Keeper() {
		r.t.Errorf("a letter to %v: %v", to, err)
	}
	r.exits <- messages[0].(*mail.Exit)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) invoke(name string) { r.t.Helper(); r.must(r.Invoke(r.t.Context(), payload(name, 1))) }

func (r *rig) exit() *mail.Exit {
	r.t.Helper()
	until(r.t, "a worker exits", func() bool { return len(r.exits) > 0 })
	return <-r.exits
}

func running(t testing.TB, c *platform.Client, n int) (list []platform.Process) {
	t.Helper()
	until(t, fmt.Sprint(n, " workers run"), func() bool {
		list, _ = c.Processes(t.Context())
		return len(list) == n
	})
	return list
}

// status returns one line of /proc/PID/status, or "" if there is no such process.
func status(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(text), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func TestWorkerIsToldWhoItIsAndNoSecrets(t *testing.T) {
	for _, name := range []string{"MAYFLY_TOKEN", "MAYFLY_ADMIN_TOKEN", "MAYFLY_SECRET", "PGPASSWORD", "PGSSLPASSWORD",
		"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN"} {
		t.Setenv(name, "hush")
	}
	t.Setenv("GOMAXPROCS", "7")
	t.Setenv("MARKER", "kept")
	t.Setenv("AWS_REGION", "kept")
	r := newRig(t, Config{Host: "here"})
	for i, nodes := range []int{1, 5000} {
		r.must(r.Invoke(t.Context(), payload("stay", nodes)))
		w := running(t, r.Client, i+1)[i]
		if w.Slot != slot || w.Invocation != "stay" || w.Deadline-w.StartedAt != time.Hour.Milliseconds() {
			t.Errorf("listed as %+v", w)
		}
		var environ []byte
		until(t, "exec is through", func() bool {
			environ, _ = os.ReadFile(fmt.Sprintf("/proc/%d/environ", w.PID))
			return strings.Contains(string(environ), invocation.EnvWorker)
		})
		env := strings.Split(string(environ), "\x00")
		for _, want := range []string{
			"MARKER=kept", "AWS_REGION=kept", "MAYFLY_WORKER=" + w.ID, "MAYFLY_HOST=here",
			fmt.Sprint("MAYFLY_DEADLINE=", w.Deadline), "GOMAXPROCS=1",
		} {
			if !slices.Contains(env, want) {
				t.Errorf("the environment lacks %s", want)
			}
		}
		if strings.Contains(string(environ), "=hush") || slices.Contains(env, "GOMAXPROCS=7") {
			t.Error("the environment holds what it should not")
		}
	}
}

func TestKeeperHearsOfEveryEnd(t *testing.T) {
	for name, c := range map[string]struct {
		cfg   Config
		does  string
		count func(platform.Stats) uint64
	}{
		"Clean":    {Config{}, "leave", func(s platform.Stats) uint64 { return s.Clean }},
		"Crashed":  {Config{}, "crash", func(s platform.Stats) uint64 { return s.Crashed }},
		"TimedOut": {Config{Lifetime: 100 * time.Millisecond}, "stay", func(s platform.Stats) uint64 { return s.TimedOut }},
		"Abrupt": {Config{Lifetime: 100 * time.Millisecond, Weather: platform.Weather{Abrupt: true}}, "stay",
			func(s platform.Stats) uint64 { return s.TimedOut }},
		"RandomKilled": {Config{Lifetime: 100 * time.Millisecond, Weather: platform.Weather{RandomKills: 1}}, "stay",
			func(s platform.Stats) uint64 { return s.RandomKilled }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.cfg)
			r.invoke(c.does)
			if e := r.exit(); e.Slot != slot || e.Invocation != c.does || e.Worker == "" || e.Clean != (name == "Clean") {
				t.Errorf("got %+v", e)
			}
			if s, err := r.Stats(t.Context()); c.count(s) != 1 || s.Running+s.Starting != 0 || s.ExitedCPU <= 0 {
				t.Errorf("got %+v, %v", s, err)
			}
		})
	}
	t.Run("Unstarted", func(t *testing.T) {
		junk := t.TempDir() + "/junk"
		os.WriteFile(junk, []byte("not a program"), 0o700)
		r := newRig(t, Config{Worker: junk})
		r.invoke("stay")
		if e := r.exit(); e.Clean || r.l.getStats().Unstarted != 1 {
			t.Errorf("got %+v and %+v", e, r.l.getStats())
		}
	})
}

func TestWorkerCanNeitherListenNorCreateAFile(t *testing.T) {
	r := newRig(t, Config{})
	if !r.l.nursery.enforced.Seccomp {
		t.Skip("this kernel has no seccomp")
	}
	if r.invoke("try the walls"); !r.exit().Clean {
		t.Error("it got out")
	}
}

func TestPausedWorkerOutlivesItsReplacement(t *testing.T) {
	r := newRig(t, Config{})
	r.invoke("stay")
	zombie := running(t, r.Client, 1)[0]
	r.must(r.Signal(t.Context(), zombie.ID, platform.Pause))
	until(t, "it stops", func() bool { return strings.HasPrefix(status(zombie.PID, "State"), "T") })

	r.invoke("stay")
	if w := running(t, r.Client, 2)[0]; w.ID != zombie.ID || !w.Paused {
		t.Errorf("listed as %+v", w)
	}
	r.must(r.Signal(t.Context(), zombie.ID, platform.Resume))
	until(t, "it wakes", func() bool { return strings.HasPrefix(status(zombie.PID, "State"), "S") })
	r.must(r.Signal(t.Context(), zombie.ID, platform.Kill))
	if e := r.exit(); e.Worker != zombie.ID || e.Clean {
		t.Errorf("got %+v", e)
	}
	if err := r.Signal(t.Context(), zombie.ID, platform.Kill); !errors.Is(err, platform.ErrNoWorker) {
		t.Errorf("signalling the dead: %v", err)
	}
}

// Bug C7. Each would stay for its lifetime, and hold a place that a mended program needs.
func TestWorkersWhoseProgramHangsAtItsStartDoNotPileUp(t *testing.T) {
	program := t.TempDir() + "/hangs"
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 3600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{Worker: program, Capacity: 3})
	r.l.startWithin = 50 * time.Millisecond
	r.invoke("oldest")
	oldest := running(t, r.Client, 1)[0]
	for range 3 {
		r.invoke("first")
		r.invoke("second")
		if one, other := r.exit(), r.exit(); one.Clean || other.Clean {
			t.Error("the keeper is told of a clean exit")
		}
	}
	if left := running(t, r.Client, 1)[0]; left.ID != oldest.ID {
		t.Errorf("%s is left, and not %s", left.ID, oldest.ID)
	}
}

// Bug C17.
func TestAProgramThatStartsSlowlyComesToRun(t *testing.T) {
	program := t.TempDir() + "/slow"
	if err := os.WriteFile(program, []byte("#!/bin/sh\nsleep 0.5\nexec wc -c >&2\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{Worker: program})
	r.l.startWithin = time.Millisecond
	r.invoke("slow")
	if !r.exit().Clean {
		t.Error("it was killed before it had read its payload")
	}
}

// Bug L21. It is spared as the oldest of its slot, and only a later one can show that the program is mended.
func TestAWorkerThatHungAtItsStartMakesRoom(t *testing.T) {
	program := t.TempDir() + "/hangs"
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 3600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{Worker: program, Capacity: 1})
	r.l.startWithin = time.Millisecond
	r.invoke("hung")
	running(t, r.Client, 1)
	time.Sleep(200 * r.l.startWithin)
	r.invoke("next")
}

// Bug O11. A keeper gives up workers only for a launcher that is full of those that have started.
func TestAFullLauncherSaysSo(t *testing.T) {
	hangs, _ := hangingProgram(t)
	for _, c := range []struct {
		cfg  Config
		want error
	}{
		{Config{Capacity: 1}, platform.ErrFull},
		{Config{Capacity: 1, Worker: hangs}, platform.ErrThrottled},
		{Config{Weather: platform.Weather{Burst: 1}}, platform.ErrThrottled},
	} {
		r := newRig(t, c.cfg)
		r.l.startWithin = time.Hour
		r.invoke("stay")
		running(t, r.Client, 1)
		until(t, fmt.Sprint("it answers ", c.want), func() bool { return r.Invoke(t.Context(), payload("stay", 1)) == c.want })
	}
}

// Bug ZL1.
func TestAFullLauncherStartsACrewThatTheCatalogNeeds(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	r.invoke("stay")
	vital := payload("stay", 1)
	vital.Orders.Vital = true
	for i := range group.MaxNodes + 1 {
		if err := r.Invoke(t.Context(), payload("stay", 1)); err == nil {
			t.Fatal("another worker exceeds the limit")
		}
		if err := r.Invoke(t.Context(), vital); (err == nil) != (i < group.MaxNodes) {
			t.Fatalf("with %d beyond the limit: %v", i, err)
		}
	}
}

// Bug L24. A slow program never starts as a trial, so it needs the places that come free.
func TestATrialTakesNoPlaceFromASlowProgram(t *testing.T) {
	program, _ := hangingProgram(t)
	r := newRig(t, Config{Worker: program, Capacity: 1})
	r.l.startWithin = time.Hour
	first := r.hang(1)[0]
	r.l.mu.Lock()
	r.l.workers[first.ID].StartedAt -= time.Hour.Milliseconds()
	r.l.mu.Unlock()
	r.invoke("trial")
	running(t, r.Client, 2)
	r.must(r.Signal(t.Context(), first.ID, platform.Kill))
	running(t, r.Client, 1)

	r.invoke("slow")
	slow := running(t, r.Client, 2)[1]
	r.l.mu.Lock()
	w := r.l.workers[slow.ID]
	r.l.mu.Unlock()
	if r.l.isHung(w) {
		t.Error("it would be killed")
	}
}

// hangingProgram returns a program that hangs at its start, and a function that has later runs do something else.
func hangingProgram(t *testing.T) (program string, replace func(script string)) {
	program = t.TempDir() + "/program"
	replace = func(script string) {
		if err := os.WriteFile(program+".sh", []byte(script), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	replace("exec sleep 3600")
	if err := os.WriteFile(program, []byte("#!/bin/sh\n. $0.sh\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return program, replace
}

// hang starts a worker for each of so many slots, and waits until all have come to the program's sleep.
func (r *rig) hang(slots int) []platform.Process {
	for i := range slots {
		p := payload("hung", 1)
		p.Orders.Slot.Node = group.Node(i + 1)
		r.must(r.Invoke(r.t.Context(), p))
	}
	hung := running(r.t, r.Client, slots)
	for _, w := range hung {
		until(r.t, "it hangs", func() bool {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", w.PID))
			return string(name) == "sleep\n"
		})
	}
	return hung
}

// Bugs C7 and L21. A mended program gets every place, and no worker that hung is left.
func TestAMendedProgramGetsEveryPlace(t *testing.T) {
	for name, capacity := range map[string]int{"full": 3, "with room": 0} {
		t.Run(name, func(t *testing.T) {
			program, replace := hangingProgram(t)
			r := newRig(t, Config{Worker: program, Capacity: capacity})
			r.l.startWithin = 200 * time.Millisecond
			r.hang(3)
			time.Sleep(r.l.startWithin)
			replace("read payload; exec sleep 3600")
			until(t, "only mended workers run", func() bool {
				list := r.l.processes()
				mended := slices.DeleteFunc(slices.Clone(list), func(p platform.Process) bool { return p.Invocation == "hung" })
				if len(mended) < 3 {
					r.Invoke(t.Context(), payload("mended", 1))
				}
				return len(mended) >= 3 && len(list) == len(mended)
			})
		})
	}
}

// The workers that try whether the program is mended are few, and take no place from one that may only be slow.
func TestAFullLauncherTriesAHangingProgramWithFewWorkers(t *testing.T) {
	program, _ := hangingProgram(t)
	r := newRig(t, Config{Worker: program, Capacity: 2})
	r.l.startWithin = 100 * time.Millisecond
	spared := r.hang(2)
	began, tried := time.Now(), 0
	until(t, "it has tried 30 times", func() bool {
		p := payload("trial", 1)
		p.Orders.Slot.Node = 3
		if r.Invoke(t.Context(), p) == nil {
			tried++
		}
		return tried == 30
	})
	if most := 1 + int(time.Since(began)*trials/r.l.startWithin); tried > most {
		t.Errorf("%d were let in, and not %d at most", tried, most)
	}
	until(t, "only the first two are left", func() bool { return slices.Equal(r.l.processes(), spared) })
}

// Bug L29. The later workers stop themselves, so they are neither killed nor overtake the first.
func TestTrialsThatDoNotEndAreFew(t *testing.T) {
	program, replace := hangingProgram(t)
	r := newRig(t, Config{Worker: program, Capacity: 1})
	r.l.startWithin = time.Hour
	first := r.hang(1)[0]
	replace("kill -STOP $$")
	for range 3 * trials {
		r.l.mu.Lock()
		r.l.workers[first.ID].StartedAt, r.l.triedAt = 1, time.Time{}
		r.l.mu.Unlock()
		r.Invoke(t.Context(), payload("trial", 1))
	}
	if n := r.l.getStats().Invoked; n > 2+trials { // one that is stopped is overlooked
		t.Errorf("%d workers were let in", n)
	}
}

// Bug L20. Nor does one that is paused stand in for the others of its slot.
func TestAWorkerThatIsPausedAtItsStartIsNotTakenForHung(t *testing.T) {
	program := t.TempDir() + "/hangs"
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 3600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for paused, name := range []string{"the older", "the younger"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{Worker: program})
			r.l.startWithin = time.Hour
			r.invoke("older")
			running(t, r.Client, 1)
			r.invoke("younger")
			both := running(t, r.Client, 2)
			r.must(syscall.Kill(both[paused].PID, syscall.SIGSTOP))
			until(t, "it stops", func() bool { return r.l.stopped(both[paused].ID) })

			r.l.mu.Lock()
			younger := r.l.workers[both[1].ID]
			r.l.mu.Unlock()
			if r.l.isHung(younger) {
				t.Error("the younger would be killed")
			}
		})
	}
}

func TestAWorkerThatHasReadItsPayloadIsNotTakenForHung(t *testing.T) {
	r := newRig(t, Config{})
	r.l.startWithin = time.Hour
	r.invoke("stay")
	listed := running(t, r.Client, 1)[0]
	until(t, "it reads", func() bool {
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/0", listed.PID))
		return len(info) > 0 && !strings.HasPrefix(string(info), "pos:\t0\n")
	})
	r.l.mu.Lock()
	defer r.l.mu.Unlock()
	if r.l.workers[listed.ID].process.ignoresInput() {
		t.Error("it would be killed")
	}
}

// Bugs O8 and L20. They would hold their places until their lifetimes ended, and must not be killed for them.
func TestPausedWorkersMakeRoomForTheirSuccessors(t *testing.T) {
	r := newRig(t, Config{Capacity: 3})
	invoke := func(n int) {
		for range n {
			r.invoke("stay")
		}
	}
	pause := func(workers []platform.Process) {
		for _, w := range workers {
			r.must(syscall.Kill(w.PID, syscall.SIGSTOP)) // behind the launcher's back
			until(t, "it stops", func() bool { return r.l.stopped(w.ID) })
		}
	}
	refused := func(when string) {
		if err := r.Invoke(t.Context(), payload("stay", 1)); !errors.Is(err, platform.ErrThrottled) {
			t.Errorf("%s, a launcher answers %v", when, err)
		}
	}

	invoke(3)
	first := running(t, r.Client, 3)
	refused("with three that run")
	pause(first[1:])
	invoke(2)
	refused("with two paused, and three that run")
	for _, w := range first[1:] {
		if !r.l.stopped(w.ID) {
			t.Fatalf("%s was paused, and has been killed", w.ID)
		}
	}

	pause(running(t, r.Client, 5))
	invoke(1)
	refused("with twice its capacity")
}

func (l *launcher) stopped(id string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.workers[id]
	return w != nil && w.process.stopped()
}

func TestWeather(t *testing.T) {
	r := newRig(t, Config{Capacity: 4})
	throttled := func(why string) {
		t.Helper()
		if err := r.Invoke(t.Context(), payload("stay", 1)); !errors.Is(err, platform.ErrThrottled) {
			t.Errorf("%s: %v", why, err)
		}
	}
	r.must(r.SetWeather(t.Context(), platform.Weather{Duplicates: 1, Burst: 1}))
	r.invoke("stay")
	throttled("beyond the ration")
	twins := running(t, r.Client, 2)

	r.must(r.SetWeather(t.Context(), platform.Weather{Mute: true}))
	r.invoke("stay")
	r.invoke("stay")
	throttled("beyond capacity")
	r.must(r.Signal(t.Context(), twins[0].ID, platform.Kill))
	until(t, "it dies", func() bool { return r.l.getStats().Killed == 1 })
	if running(t, r.Client, 3); len(r.exits) > 0 {
		t.Error("the keeper was told")
	}
	if r.SetWeather(t.Context(), platform.Weather{RandomKills: 2}) == nil {
		t.Error("impossible weather was accepted")
	}
}

// sleeper returns a worker program that is far cheaper than the test's own.
func sleeper(t testing.TB) string {
	path := t.TempDir() + "/sleeper"
	if err := os.WriteFile(path, []byte("#!/bin/sh\nexec sleep 3600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func (r *rig) burst(n int) {
	var calls sync.WaitGroup
	for range n {
		calls.Go(func() { r.l.invoke(payload("stay", 1).Orders, nil) })
	}
	calls.Wait()
	for s := r.l.getStats(); s.Starting > 0; s = r.l.getStats() {
		time.Sleep(time.Millisecond)
	}
}

func TestWorkersCostTheLauncherNoThreads(t *testing.T) {
	const workers = 300
	r := newRig(t, Config{Worker: sleeper(t)})
	threads := func() int { n, _ := strconv.Atoi(status(os.Getpid(), "Threads")); return n }
	before := threads()
	r.burst(workers)
	running(t, r.Client, workers)
	if more := threads() - before; more > workers/2 {
		t.Errorf("%d workers took %d threads", workers, more)
	}
}

func TestWorkersDieWithTheLauncher(t *testing.T) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	addr := free.Addr().String()
	cfg, _ := json.Marshal(Config{
		Listen: addr, Security: security, Worker: os.Args[0], Lifetime: time.Hour,
	})
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), "LAUNCHER_CONFIG="+string(cfg))
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	c, _ := platform.NewClient(addr, security)
	running := func(n int) []platform.Process {
		until(t, "it is invoked", func() bool { return c.Invoke(t.Context(), payload("stay", 1)) == nil })
		return running(t, c, n)
	}
	running(1)
	workers := running(2)
	c.Signal(t.Context(), workers[0].ID, platform.Pause)

	stranger, _ := platform.NewClient(addr, auth.Security{Token: "guess"})
	if p, ok := errors.AsType[*httpjson.Problem](stranger.Invoke(t.Context(), payload("stay", 1))); !ok || p.Status != 401 {
		t.Errorf("with a wrong token: %v", p)
	}

	child.Process.Kill()
	child.Wait()
	for _, w := range workers {
		until(t, "the worker dies", func() bool { s := status(w.PID, "State"); return s == "" || s[0] == 'Z' })
	}
}

// BenchmarkStorm is the time to start 300 workers that are asked for at once.
func BenchmarkStorm(b *testing.B) {
	r := newRig(b, Config{Worker: sleeper(b), Weather: platform.Weather{Mute: true}})
	for b.Loop() {
		r.burst(300)
		b.StopTimer()
		for _, w := range r.l.processes() {
			r.must(r.Signal(b.Context(), w.ID, platform.Kill))
		}
		running(b, r.Client, 0)
		b.StartTimer()
	}
}
