package httpjson

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/resolve"
)

const (
	// A server may owe suspectCalls answers, and any number for suspectAfter, before it is tried with a sentinel.
	// One that is only late is thus spared that connection.
	suspectCalls, suspectAfter = 4, 500 * time.Millisecond
	// sentinelPatience is how long the server's kernel has to take a sentinel, and each byte on it.
	sentinelPatience = time.Second
	// sentinelLife is how long a kernel's word counts. It may be a proxy's, which acknowledges for the dead.
	sentinelLife = 2 * time.Second
	// maxCrowd bounds how much longer that is while several servers hang.
	maxCrowd = 4
)

// A ward keeps calls away from servers that hang.
//
// The kernel of a paused server still accepts connections. Each call that times out would leave one in its
// queue, and the next would make another. So once a server is late, the ward connects by itself, and sends
// what is no request. The server hangs up on that sentinel as soon as it runs. Until then calls wait here.
// While any do, the sentinel is renewed, with a new lookup: the machine may be back at another address.
//
// Each call that waits sends one more byte. That ends a sentinel whose server has died, been cut off, or
// hung up unheard, as it has if the caller's machine is resumed from a snapshot. The call then goes as usual.
type ward struct {
	life    time.Duration // of a sentinel
	mu      sync.Mutex
	debtors map[string]*debtor // by address
}

func newWard() *ward { return &ward{life: sentinelLife, debtors: map[string]*debtor{}} }

// A debtor is a server that owes an answer.
type debtor struct {
	since    time.Time
	calls    int // since then
	tried    bool
	wanted   bool     // a call has come since the sentinel was made
	sentinel net.Conn // nil until one is connected
	ended    chan struct{}
}

// await returns once a call may be made, or ctx is done.
func (w *ward) await(ctx context.Context, addr string) error {
	w.mu.Lock()
	d := w.debtors[addr]
	switch {
	case d == nil:
		d = &debtor{since: time.Now()}
		w.debtors[addr] = d
	case !d.tried && d.calls >= suspectCalls && time.Since(d.since) > suspectAfter:
		d.tried, d.ended = true, make(chan struct{})
		go w.watch(addr, d)
	}
	d.wanted, d.calls = true, d.calls+1
	sentinel, ended := d.sentinel, d.ended
	w.mu.Unlock()
	if sentinel == nil {
		return nil
	}
	sentinel.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
	//guard:call-that-waits-for-hung-server-tries-sentinel skip
	io.WriteString(sentinel, "\n")
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watch holds sentinels until one ends, or no call has come during one's life.
func (w *ward) watch(addr string, d *debtor) {
	defer close(d.ended)
	for w.post(addr, d) {
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.debtors[addr] == d {
		delete(w.debtors, addr)
	}
}

// post holds one sentinel, and reports whether another is to follow.
func (w *ward) post(addr string, d *debtor) bool {
	conn, err := resolve.Dialer(&net.Dialer{Timeout: sentinelPatience})(context.Background(), "tcp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	lan.GiveUpAfter(conn, sentinelPatience)
	conn.SetDeadline(time.Now().Add(w.life * w.crowd()))
	io.WriteString(conn, "awake?\r\n\r\n") // which is neither HTTP nor TLS
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.debtors[addr] != d {
		return false
	}
	d.sentinel, d.wanted = conn, false
	w.mu.Unlock()
	_, err = conn.Read(make([]byte, 1))
	w.mu.Lock()
	return d.wanted && errors.Is(err, os.ErrDeadlineExceeded)
}

// crowd returns by how many a sentinel's life is multiplied. Several servers that are silent at once are
// more likely starved than dead, and each sentinel adds to their work.
func (w *ward) crowd() (tried time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.debtors {
		if d.tried {
			tried++
		}
	}
	return min(max(tried, 1), maxCrowd)
}

// acquit is told that a server has answered or refused a call.
func (w *ward) acquit(addr string) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.release(addr)
}

func (w *ward) release(addr string) {
	if d := w.debtors[addr]; d != nil && d.sentinel != nil {
		d.sentinel.Close()
	}
	delete(w.debtors, addr)
}

func (w *ward) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for addr := range w.debtors {
		w.release(addr)
	}
}
