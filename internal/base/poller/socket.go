package poller

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
)

// ErrEmpty is what a hasty read gets when nothing has come. It is temporary, so a TLS connection can be read again after it.
var ErrEmpty error = syscall.EAGAIN

// A Socket is a TCP connection that a Poller watches.
type Socket struct {
	mu      sync.Mutex
	fd      int // or -1
	hasty   bool
	ended   bool   // a short read no longer shows that there is nothing more: an end or an urgent byte may have cut it short
	spoken  bool   // anything has come
	writing bool   // a Write waits
	reader  Reader // that waits
	unsent  []byte // of hasty writes
	in, out side
	changed sync.Cond

	// A deadline that is put off costs nothing. The alarm rings for the old one, and is set again.
	alarm *time.Timer
	rings time.Time // or zero

	poller        *Poller
	local, remote net.Addr
}

// A side is reading or writing.
type side struct {
	ready    bool // unless the kernel is known to have no bytes, or no room
	late     bool
	deadline time.Time
}

func (s *Socket) take(e event) Reader {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in.ready, s.out.ready, s.ended = s.in.ready || e.in, s.out.ready || e.out, s.ended || e.ended
	s.spoken = s.spoken || e.in
	return s.wake()
}

// wake wakes the goroutines that wait, and returns the reader if that is due.
func (s *Socket) wake() (r Reader) {
	if s.changed.Broadcast(); s.in.ready || s.fault(&s.in) != nil {
		r, s.reader = s.reader, nil
	}
	return r
}

// interrupt is wake for a caller who may have locks of its own.
func (s *Socket) interrupt() {
	if r := s.wake(); r != nil {
		go serve([]Reader{r})
	}
}

func (s *Socket) fault(side *side) error {
	switch {
	case s.fd < 0:
		return net.ErrClosed
	case side.late:
		return os.ErrDeadlineExceeded
	}
	return nil
}

// failure gives an error the form by which net/http and crypto/tls know it for the network's.
func (s *Socket) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.local, Addr: s.remote, Err: err}
}

// SetHasty says whether reads and writes are not to wait. A read then fails with [ErrEmpty]. A write
// keeps what the kernel has no room for, which goes before the next that does wait, even if that is empty.
func (s *Socket) SetHasty(hasty bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasty = hasty
}

// Unsent returns how many bytes hasty writes have left.
func (s *Socket) Unsent() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent)
}

// LimitUnsent has the kernel take only so many bytes beyond what the peer has room for. Otherwise it takes
// megabytes, and a write that waits goes on only once a third of those have left. A slow peer then seems to take nothing.
func (s *Socket) LimitUnsent(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 {
		limitUnsent(s.fd, bytes)
	}
}

// OnReadable has r take its steps, once, when a read would not wait, unless it reports that this is so already.
// As a rule they run on the poller, whose other sockets wait for them.
func (s *Socket) OnReadable(r Reader) (waits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if waits = !s.in.ready && s.fault(&s.in) == nil; waits {
		s.reader = r
	}
	return waits
}

// Speaks waits until the peer has sent anything, and reads none of it. It returns false if either end has hung up.
func (s *Socket) Speaks() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.spoken && s.fault(&s.in) == nil {
		s.changed.Wait()
	}
	return !s.ended && s.fault(&s.in) == nil
}

func (s *Socket) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch err := s.fault(&s.in); {
		case err != nil || len(p) == 0:
			return 0, s.failure("read", err)
		case !s.in.ready && s.hasty:
			return 0, ErrEmpty
		case !s.in.ready:
			s.changed.Wait()
			continue
		}
		switch n, err := rawio.Read(s.fd, p); {
		case err == syscall.EAGAIN:
			s.in.ready = false
		case err != nil:
			return 0, s.failure("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			s.in.ready = n == len(p) || s.ended // whatever comes from now on brings an event
			return n, nil
		}
	}
}

func (s *Socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.writing {
		s.changed.Wait()
	}
	if len(s.unsent) > 0 {
		n, err := s.send(s.unsent)
		if s.unsent = s.unsent[n:]; err != nil {
			return 0, err
		}
	}
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, p...)
		return len(p), nil
	}
	n, err := s.send(p)
	if s.unsent = nil; err != nil {
		return n, err
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

// send sends all of p, unless it fails or is hasty.
func (s *Socket) send(p []byte) (sent int, _ error) {
	for {
		switch err := s.fault(&s.out); {
		case err != nil || sent == len(p) || !s.out.ready && s.hasty:
			return sent, s.failure("write", err)
		case !s.out.ready:
			s.writing = true
			s.changed.Wait()
			s.writing = false
			s.changed.Broadcast()
			continue
		}
		n, err := rawio.Write(s.fd, p[sent:])
		if sent += n; err == syscall.EAGAIN {
			s.out.ready = false
		} else if err != nil {
			return sent, s.failure("write", err)
		}
	}
}

func (s *Socket) SetDeadline(at time.Time) error {
	s.SetReadDeadline(at)
	return s.SetWriteDeadline(at)
}

func (s *Socket) SetReadDeadline(at time.Time) error  { return s.setDeadline(&s.in, at) }
func (s *Socket) SetWriteDeadline(at time.Time) error { return s.setDeadline(&s.out, at) }

func (s *Socket) setDeadline(side *side, at time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	side.deadline = at
	s.check(side)
	return nil
}

// check finds out whether a side is late, and otherwise sees to it that the alarm rings in time.
func (s *Socket) check(side *side) {
	if side.late = false; side.deadline.IsZero() {
		return
	}
	switch left := time.Until(side.deadline); {
	case left <= 0:
		side.late = true
		s.interrupt()
	case s.alarm == nil:
		s.rings, s.alarm = side.deadline, time.AfterFunc(left, s.ring)
	case s.rings.IsZero() || side.deadline.Before(s.rings):
		s.rings = side.deadline
		s.alarm.Reset(left)
	}
}

func (s *Socket) ring() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rings = (time.Time{}); s.fd >= 0 {
		s.check(&s.in)
		s.check(&s.out)
	}
}

// CloseWrite ends what this end sends.
func (s *Socket) CloseWrite() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", syscall.Shutdown(s.fd, syscall.SHUT_WR))
}

func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	if fd < 0 {
		return net.ErrClosed
	}
	if s.fd = -1; s.alarm != nil {
		s.alarm.Stop()
	}
	s.interrupt()
	s.poller.remove(fd)
	return os.NewSyscallError("close", syscall.Close(fd))
}

func (s *Socket) LocalAddr() net.Addr  { return s.local }
func (s *Socket) RemoteAddr() net.Addr { return s.remote }
