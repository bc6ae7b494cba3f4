package natsbox

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/internal/base/resolve"
)

// maxBacklog bounds what waits for a server that is not reading. The memory is
// taken only while that lasts.
const maxBacklog = 4 << 20

// A dialer makes the socket under one NATS connection, and closes it when ctx
// is done.
type dialer struct {
	ctx    context.Context
	link   auth.Security
	judge  func(name string) error // of a server that has proved itself
	socket *socket
}

func (d *dialer) Dial(network, addr string) (net.Conn, error) {
	// A post that sends nothing never probes. If a server's machine vanishes
	// the kernel finds out, without waking the process.
	conn, err := resolve.Dialer(&net.Dialer{
		Timeout:         time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3},
	})(d.ctx, network, addr)
	if err != nil {
		return nil, err
	}
	lan.Tune(conn)
	lan.GiveUpAfter(conn, giveUpAfter/2) // until the login, since the NATS client waits far longer for a handshake
	context.AfterFunc(d.ctx, func() { conn.Close() })
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var name string
	var greeting []byte
	if d.link.Challenges() {
		if name, greeting, err = challenge(conn, d.link); err == nil {
			err = d.judge(name)
		}
	}
	if err != nil {
		return nil, err
	}
	d.socket = &socket{Conn: rawio.Conn(conn), tcp: conn, raw: raw, unread: greeting}
	return d.socket, nil
}

// A socket is a connection whose Write never waits. The NATS client writes with
// the lock that Publish needs, so an ordinary connection to a stopped server
// would stop the sender too.
type socket struct {
	net.Conn
	tcp    net.Conn // under that
	raw    syscall.RawConn
	reads  atomic.Uint32
	unread []byte // what came before the server's proof

	mu      sync.Mutex
	backlog []byte
	owed    atomic.Int64 // bytes in backlog, or being drained from it
}

// heard reports whether anything has arrived since it was last called with this count.
func (s *socket) heard(reads *uint32) bool {
	before := *reads
	*reads = s.reads.Load()
	return *reads != before
}

// full reports whether letters should be dropped. Write cannot do that, since
// it does not know where one ends.
func (s *socket) full() bool { return s.owed.Load() >= maxBacklog }

func (s *socket) Read(p []byte) (int, error) {
	if len(s.unread) > 0 {
		n := copy(p, s.unread)
		s.unread = s.unread[n:]
		return n, nil
	}
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.reads.Add(1)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	if s.owed.Load() == 0 {
		// A failure here is met again, and dealt with, by drain.
		if err := s.raw.Write(func(fd uintptr) bool {
			n, _ = rawio.Write(int(fd), p)
			return true
		}); err != nil {
			return 0, err
		}
		if n == len(p) {
			return n, nil
		}
		go s.drain()
	}
	s.backlog = append(s.backlog, p[n:]...)
	s.owed.Add(int64(len(p) - n))
	return len(p), nil
}

func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.backlog) > 0 {
		chunk := s.backlog
		s.backlog = nil
		s.mu.Unlock()
		if _, err := s.Conn.Write(chunk); err != nil {
			s.Close()
		}
		s.mu.Lock()
		s.owed.Add(-int64(len(chunk)))
	}
}
