package httpclient

import (
	"cmp"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/base/rawio"
)

// watchNap is how long a busy watcher lets answers gather. They count as that much later, at most.
const watchNap = 500 * time.Microsecond

// A watcher that has found one answer at most after so many naps in a row waits to be woken, which costs the sender more.
const idleLooks = 2

// Nap is a short sleep. A generator with threads to spare keeps this one meanwhile. Otherwise the runtime's
// monitor would watch for its chance to hand it on, which takes a tenth of the generator's time.
func Nap(d time.Duration) {
	defer napping.Add(-1)
	threads := runtime.GOMAXPROCS(0)
	rawio.Nap(d, int(napping.Add(1)) <= threads*2/3 && threads >= 8)
}

var napping atomic.Int32

// watchers read the plain sockets, which Go's scheduler then never hears of. With a goroutine for each,
// it wakes an idle core for nearly every answer (journal/decisions/front.md).
type watchers struct {
	want int // see [Pool.SetWatchers]
	once sync.Once
	all  []*watcher
	err  error

	lines, trunks atomic.Uint64 // that have been dealt out
}

type watcher struct {
	epoll   int
	mu      sync.Mutex
	sockets map[int32]*socket
	closing bool
}

// A socket is a descriptor that is never used once it is closed, since its number is then another's.
type socket struct {
	watcher *watcher
	line    *line // that it carries, or else
	trunk   *trunk
	mu      sync.RWMutex
	fd      int // or -1
}

// SetWatchers says how many threads are to read the answers. It must come before the first exchange.
// Without it, each HTTP/2 connection has a goroutine, which suits large answers.
func (p *Pool) SetWatchers(n int) { p.watchers.want = n }

// watch takes over a connection. After begin, the line is given all that arrives on it.
func (p *Pool) watch(c net.Conn, l *line) (_ io.WriteCloser, begin func(), err error) {
	tcp, plain := c.(*net.TCPConn)
	if !plain {
		return c, func() { go readLine(c, l) }, nil
	}
	s := &socket{line: l}
	err = p.watchers.adopt(tcp, &p.watchers.lines, s)
	return s, func() {
		if err := s.join(); err != nil {
			l.end(err)
		}
	}, err
}

// adopt takes a connection away from the runtime, for a socket that has yet to join its watcher.
func (ws *watchers) adopt(c *net.TCPConn, dealt *atomic.Uint64, s *socket) (err error) {
	defer c.Close()
	if ws.once.Do(ws.start); ws.err != nil {
		return ws.err
	}
	s.watcher = ws.all[dealt.Add(1)%uint64(len(ws.all))]
	raw, _ := c.SyscallConn()
	raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return err
}

func (ws *watchers) start() {
	for range cmp.Or(ws.want, (runtime.GOMAXPROCS(0)+4)/5) {
		w := &watcher{sockets: map[int32]*socket{}}
		if w.epoll, ws.err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); ws.err != nil {
			return
		}
		ws.all = append(ws.all, w)
		go w.run()
	}
}

// close has each watcher end once it has no socket.
func (ws *watchers) close() {
	ws.once.Do(func() { ws.err = net.ErrClosed })
	for _, w := range ws.all {
		w.mu.Lock()
		w.closing = true
		w.mu.Unlock()
	}
}

func (w *watcher) run() {
	events, ready, buffer := make([]unix.EpollEvent, 256), []*socket(nil), make([]byte, longestRun*readSize)
	for idle := 0; ; {
		n := w.look(events)
		if n <= 0 && idle > idleLooks {
			n, _ = unix.EpollWait(w.epoll, events, 1000)
		}
		if idle++; n > 1 {
			idle = 0
		}
		began := time.Now()
		w.mu.Lock()
		if w.closing && len(w.sockets) == 0 {
			unix.Close(w.epoll)
			w.epoll = -1
			w.mu.Unlock()
			return
		}
		ready = ready[:0]
		for _, e := range events[:max(n, 0)] {
			if s := w.sockets[e.Fd]; s != nil {
				ready = append(ready, s)
				memory.Preload(s)
			}
		}
		w.mu.Unlock()
		for run := range slices.Chunk(ready, longestRun) {
			readRun(run, buffer)
		}
		if idle <= idleLooks {
			Nap(watchNap - time.Since(began))
		}
	}
}

// longestRun is how many lines are read before their answers are taken.
const longestRun = 16

// readRun reads lines first and takes their answers afterwards, or the kernel's code and ours would push each other out of the processor's cache.
func readRun(sockets []*socket, buffer []byte) {
	var reads [longestRun]struct {
		n   int
		err error
	}
	for i, s := range sockets {
		if memory.Preload(s.line); s.line != nil {
			reads[i].n, reads[i].err = s.transfer(rawio.Read, buffer[i*readSize:][:readSize])
		}
	}
	for i, s := range sockets {
		switch n, err := reads[i].n, reads[i].err; {
		case s.line == nil:
			s.trunk.wake()
		case mustWait(err):
		case n == 0 && err == nil:
			s.line.take(nil, io.EOF)
		default:
			s.line.take(buffer[i*readSize:][:n], os.NewSyscallError("read", err))
		}
	}
}

// look returns at once, and so need not tell the runtime, whose monitor might hand the thread's work to another.
func (w *watcher) look(events []unix.EpollEvent) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(n)
}

func (s *socket) join() error {
	w := s.watcher
	s.mu.Lock()
	defer s.mu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	err := unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)})
	if err == nil {
		w.sockets[int32(s.fd)] = s
	}
	return os.NewSyscallError("epoll_ctl", err)
}

// transfer makes one read or write, which never waits.
func (s *socket) transfer(call func(fd int, p []byte) (int, error), p []byte) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return call(s.fd, p)
}

func mustWait(err error) bool { return err == unix.EAGAIN || err == unix.EINTR }

// await waits a moment for an event. If the socket is closed meanwhile, it may be another's, which does no harm.
func (s *socket) await(event int16) {
	const millis = 20
	s.mu.RLock()
	fd := s.fd
	s.mu.RUnlock()
	unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, millis)
}

// Write never waits. A request always fits in the socket, which has nothing else to send.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock() // which orders all that the writer has done before the answer is read
	defer s.mu.Unlock()
	n, err := rawio.Write(s.fd, p)
	if err == nil && n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, os.NewSyscallError("write", err)
}

func (s *socket) Close() error {
	w := s.watcher
	s.mu.Lock()
	defer s.mu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	fd := s.fd
	s.fd = -1
	delete(w.sockets, int32(fd))
	unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, fd, nil) // a child that is being started may have a copy
	return unix.Close(fd)
}
