package listener

import (
	"runtime"
	"time"
)

// A TLS handshake costs as much as dozens of calls, and a client whose answer is late opens another connection.
// If newcomers took all the time that they ask for, answers would stay late for good. So they come in rounds,
// between which the connections that are open are served. See journal/decisions/new-connections.md.
const (
	// Each of these takes some 2 ms of a core.
	handshakesPerRound = 8
	acceptsPerRound    = 64

	// longestBurst is for how long handshakes may have been waiting, with no break, before they count as a flood.
	longestBurst = AuthTimeout / 2
)

// makeWay returns once the process has done what else it had to do, in its sockets too.
func makeWay() {
	runtime.Gosched()
	time.Sleep(50 * time.Microsecond) // only a scheduler with nothing to run looks at the sockets
	runtime.Gosched()
}

// AwaitHandshake waits until the server may do its part of a handshake that the client has begun.
// It returns false if the connection is hung up on first.
func (t *Ticket) AwaitHandshake() bool {
	p := t.pool
	p.mu.Lock()
	t.turn = make(chan struct{})
	if p.hellos.Len() == 0 {
		p.hellosSince = time.Now()
	}
	if p.hellos.Push(t, t.source); !p.inRounds {
		p.inRounds = true
		go p.goRound()
	}
	p.mu.Unlock()
	select {
	case <-t.turn:
		return true
	case <-t.gone:
		return false
	}
}

func (p *Pool) goRound() {
	for p.round() {
		makeWay()
	}
}

// round lets some handshakes go on, and reports whether there were any. In a flood
// those are the newest, whose clients are still there.
func (p *Pool) round() bool {
	most := handshakesPerRound * runtime.GOMAXPROCS(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inRounds = p.hellos.Len() > 0
	for range min(most, p.hellos.Len()) {
		t := p.hellos.OfFewest(p.burstLeft() <= 0)
		p.hellos.Remove(t)
		if p.strangers.Remove(t) { // its time to show the token begins now
			t.arrived = time.Now()
			p.strangers.Push(t, t.source)
		}
		close(t.turn)
	}
	return p.inRounds
}

// burstLeft returns for how much longer the handshakes that wait may be a burst.
func (p *Pool) burstLeft() time.Duration {
	if p.hellos.Len() == 0 {
		return 0
	}
	return longestBurst - time.Since(p.hellosSince)
}
