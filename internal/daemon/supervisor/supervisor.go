// Package supervisor keeps a set of child processes running.
package supervisor

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/linux"
	"github.com/ferrybook/mayfly/internal/base/logs"
)

const (
	// The wait before a restart doubles while a child keeps dying young.
	firstWait = 100 * time.Millisecond
	lastWait  = 800 * time.Millisecond
	young     = 2 * time.Second
	// grace is how long a child has to stop before it is killed.
	grace = 5 * time.Second
)

// Self is the path of the running program, even once its file has been replaced or removed.
const Self = "/proc/self/exe"

// A Spec says what to run.
type Spec struct {
	ID   string
	Args []string // the program first
	Path string   // if set, is run under that name
	Env  []string // added to this process's environment
	// Input is the child's standard input, where secrets are safe from ps.
	Input []byte
	// Renew, if set, returns what takes the place of Input at each start. A change in that restarts nothing.
	Renew func() []byte
	// Remembers gives the child a [Memory].
	Remembers bool
}

const envMemory = "MAYFLY_SUPERVISOR_MEMORY"

// Memory returns a child's file that is on no disk, or nil if it has none. Each run finds there what the last has left.
// It is empty once the supervisor has restarted, or has itself stopped the child.
var Memory = sync.OnceValue(func() *os.File {
	if os.Getenv(envMemory) == "" {
		return nil
	}
	return os.NewFile(3, "memory")
})

// A Status describes a child.
type Status struct {
	ID       string
	PID      int // 0 between runs
	Started  time.Time
	Restarts int
}

// A Supervisor is safe for concurrent use. Its zero value has no children.
type Supervisor struct {
	change   sync.Mutex // held throughout Set
	mu       sync.Mutex
	children []*child
}

// Set makes specs the children. It stops those that are gone or have changed,
// the last first, and then starts those that are missing. Set(nil) stops all.
func (s *Supervisor) Set(specs []Spec) {
	s.change.Lock()
	defer s.change.Unlock()
	running := map[string]*child{}
	var leaving []*child
	for _, c := range s.list() {
		if slices.ContainsFunc(specs, c.spec.equal) {
			running[c.spec.ID] = c
		} else {
			close(c.quit) // for all before any is waited for: Ctrl-C has reached them too
			leaving = append(leaving, c)
		}
	}
	for _, c := range slices.Backward(leaving) {
		c.stop()
	}
	children := make([]*child, len(specs))
	for i, spec := range specs {
		if children[i] = running[spec.ID]; children[i] == nil {
			children[i] = start(spec)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.children = children
}

func (a Spec) equal(b Spec) bool {
	return a.ID == b.ID && a.Path == b.Path && slices.Equal(a.Args, b.Args) && slices.Equal(a.Env, b.Env) && bytes.Equal(a.Input, b.Input)
}

func (s *Supervisor) list() []*child {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.children
}

// Status describes the children, in the order of their specs.
func (s *Supervisor) Status() []Status {
	var list []Status
	for _, c := range s.list() {
		c.mu.Lock()
		list = append(list, c.status)
		c.mu.Unlock()
	}
	return list
}

// Signal signals a child, and reports whether there is one with that id. After
// SIGKILL, which Signal waits for, the child stays dead for down or until SIGCONT.
func (s *Supervisor) Signal(id string, sig syscall.Signal, down time.Duration) bool {
	for _, c := range s.list() {
		if c.spec.ID == id {
			c.signal(sig, down)
			return true
		}
	}
	return false
}

type child struct {
	spec           Spec
	quit, finished chan struct{}
	flush          func()   // waits for the output of its last run
	memory         *os.File // see Memory

	mu        sync.Mutex
	status    Status
	process   *os.Process   // nil between runs
	ended     chan struct{} // closed when process has
	downUntil time.Time
}

func start(spec Spec) *child {
	c := &child{spec: spec, flush: func() {}, quit: make(chan struct{}), finished: make(chan struct{}), status: Status{ID: spec.ID}}
	go c.supervise()
	return c
}

func (c *child) supervise() {
	// The kernel kills a child, even a paused one, when the thread that started
	// it ends. So that must be a thread that lasts.
	runtime.LockOSThread()
	defer close(c.finished)
	if c.spec.Remembers {
		c.memory, _ = linux.MemoryFile(c.spec.ID) // without one, each run is like the first
		defer c.memory.Close()
	}
	for wait := firstWait; ; wait = min(2*wait, lastWait) {
		began := time.Now()
		ran, err := c.run()
		if time.Since(began) > young || !ran && err == nil {
			wait = firstWait
		}
		select {
		case <-c.quit:
			c.flush()
			return
		case <-time.After(wait):
		}
		if ran || err != nil {
			slog.Warn("a server ended and will be restarted", "server", c.spec.ID, "cause", err)
		}
	}
}

// run runs the child once, unless it is to stay down.
func (c *child) run() (ran bool, err error) {
	cmd, err := c.launch()
	if cmd == nil {
		return false, err
	}
	err = cmd.Wait()
	awaited.Lock()
	delete(awaited.pids, cmd.Process.Pid)
	awaited.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.process, c.status.PID = nil, 0
	close(c.ended)
	return true, err
}

func (c *child) launch() (*exec.Cmd, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(c.downUntil) {
		return nil, nil
	}
	cmd := exec.Command(cmp.Or(c.spec.Path, c.spec.Args[0]))
	cmd.Args = c.spec.Args
	cmd.Env = append(os.Environ(), c.spec.Env...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(c.spec.Input), os.Stderr, os.Stderr
	if c.spec.Renew != nil {
		cmd.Stdin = bytes.NewReader(c.spec.Renew())
	}
	if c.memory != nil {
		cmd.ExtraFiles, cmd.Env = []*os.File{c.memory}, append(cmd.Env, envMemory+"=1")
	}
	if !logs.IsFile() {
		out, flush, err := logs.ForChild()
		if err != nil {
			return nil, err
		}
		defer out.Close()
		cmd.Stdout, cmd.Stderr, c.flush = out, out, flush
	}
	cmd.SysProcAttr = linux.Tied(nil)
	awaited.Lock()
	defer awaited.Unlock()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	awaited.pids[cmd.Process.Pid] = true
	if !c.status.Started.IsZero() {
		c.status.Restarts++
	}
	c.process, c.ended = cmd.Process, make(chan struct{})
	c.status.PID, c.status.Started = cmd.Process.Pid, time.Now()
	return cmd, nil
}

func (c *child) signal(sig syscall.Signal, down time.Duration) {
	c.mu.Lock()
	c.downUntil = time.Now().Add(down)
	process, ended := c.process, c.ended
	c.mu.Unlock()
	if process != nil && process.Signal(sig) == nil && sig == syscall.SIGKILL {
		<-ended
	}
}

// stop ends a child whose quit is closed.
func (c *child) stop() {
	const never = 1000 * time.Hour
	c.signal(syscall.SIGTERM, never)
	c.signal(syscall.SIGCONT, never)
	select {
	case <-c.finished:
	case <-time.After(grace):
		c.signal(syscall.SIGKILL, never)
		<-c.finished
	}
}
