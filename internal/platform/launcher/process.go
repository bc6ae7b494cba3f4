package launcher

import (
	"errors"
	"io"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/linux"
	"github.com/ferrybook/mayfly/internal/platform/launcher/sandbox"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// A nursery is the threads that all workers are forked from. A worker inherits
// its sandbox from its thread, and gets SIGKILL when that thread ends, so each
// outlasts its workers. There are several because a fork holds its
// thread until the child has called exec.
type nursery struct {
	forks      chan fork
	renewEvery time.Duration
	enforced   sandbox.Enforced
	board      *os.File // if not nil, each worker has it open as boardFile
}

// A fork starts a process, and counts it among its thread's children until it has ended.
type fork func(children *sync.WaitGroup)

const boardFile = 3

// renewEvery is how long an idle thread may keep a veil, and so the room of a file that has been deleted since.
const renewEvery = 10 * time.Second

func newNursery(veil sandbox.Veil, renewEvery time.Duration) *nursery {
	n := &nursery{forks: make(chan fork), renewEvery: renewEvery}
	for range min(runtime.GOMAXPROCS(0), 8) {
		n.enforced = n.addThread(veil, func(*sync.WaitGroup) {})
	}
	return n
}

// addThread starts a thread, which begins with one fork. Once its veil would hide too much or too little, it hands over to a new one.
func (n *nursery) addThread(veil sandbox.Veil, first fork) sandbox.Enforced {
	return sandbox.Go(veil, func() {
		var children sync.WaitGroup
		defer children.Wait()
		first(&children)
		for {
			next, open := fork(func(*sync.WaitGroup) {}), true
			select {
			case next, open = <-n.forks:
			case <-time.After(n.renewEvery):
			}
			if !open {
				return
			}
			if renewed, changed := veil.Renewed(); changed {
				n.addThread(renewed, next)
				return
			}
			next(&children)
		}
	})
}

func (n *nursery) close() {
	close(n.forks)
	n.board.Close()
}

// start starts a program. Its standard input is a file in memory, so nothing
// has to stay and feed it, and with a nil output it writes to the launcher's own standard
// error, so nothing has to stay and copy that. env is called just before the fork.
func (n *nursery) start(program string, stdin []byte, output *os.File, env func() []string) (*process, error) {
	p := &process{pidfd: -1}
	done := make(chan error)
	n.forks <- func(children *sync.WaitGroup) {
		err := p.fork(program, stdin, output, env(), n.board)
		if err == nil {
			children.Add(1)
			p.ended = children.Done
		}
		done <- err
	}
	return p, <-done
}

// A process is a child. Unlike os.Process it is waited for without a thread.
type process struct {
	pid, pidfd int
	input      *os.File    // its standard input, whose offset the two share
	read       atomic.Bool // that offset has been seen to move
	ended      func()      // tells its thread

	mu     sync.Mutex
	reaped bool // from then on, pid may be someone else's
}

func (p *process) fork(program string, stdin []byte, output *os.File, env []string, board *os.File) (err error) {
	if p.input, err = linux.MemoryFile("payload"); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			p.input.Close()
		}
	}()
	if _, err := p.input.WriteAt(stdin, 0); err != nil {
		return err
	}
	files := []uintptr{p.input.Fd(), uintptr(syscall.Stderr), uintptr(syscall.Stderr)}
	if output != nil {
		files[1], files[2] = output.Fd(), output.Fd()
	}
	if board != nil {
		files, env = append(files, board.Fd()), append(env, invocation.EnvBoard+"="+strconv.Itoa(boardFile))
	}
	p.pid, err = syscall.ForkExec(program, []string{program}, &syscall.ProcAttr{
		Env:   env,
		Files: files,
		Sys:   linux.Tied(&p.pidfd),
	})
	return os.NewSyscallError("fork/exec "+program, err)
}

// ignoresInput reports whether the process runs, and has read none of its standard input.
// Once it has, the file is let go.
func (p *process) ignoresInput() bool {
	offset, err := p.input.Seek(0, io.SeekCurrent)
	if offset > 0 {
		p.read.Store(true)
		p.input.Close()
	}
	return err == nil && offset == 0
}

// readInput reports whether the process has been seen to read its standard input.
func (p *process) readInput() bool { return !p.ignoresInput() && p.read.Load() }

// stopped reports whether a signal has stopped the process, whoever sent it.
func (p *process) stopped() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reaped {
		return false
	}
	pid, _ := linux.Peek(p.pid, unix.WSTOPPED|unix.WNOHANG)
	return pid != 0
}

// signal reports whether the process was still there.
func (p *process) signal(s syscall.Signal) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.reaped && syscall.Kill(p.pid, s) == nil
}

// wait returns how the process ended, and the CPU time that it used.
func (p *process) wait() (status syscall.WaitStatus, cpu time.Duration) {
	ended := func(options int) bool {
		pid, err := linux.Peek(p.pid, unix.WEXITED|options)
		return !errors.Is(err, unix.EINTR) && (err != nil || pid != 0)
	}
	// A pidfd becomes readable when its process ends, so Go's poller can wait.
	if p.pidfd >= 0 {
		syscall.SetNonblock(p.pidfd, true)
		f := os.NewFile(uintptr(p.pidfd), "pidfd")
		defer f.Close()
		if raw, err := f.SyscallConn(); err == nil {
			raw.Read(func(uintptr) bool { return ended(unix.WNOHANG) })
		}
	}
	for !ended(0) { // this blocks only on a kernel without pidfds
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	var usage syscall.Rusage
	syscall.Wait4(p.pid, &status, syscall.WNOHANG, &usage)
	p.reaped = true
	p.ended()
	p.input.Close()
	return status, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
