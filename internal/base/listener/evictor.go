package listener

import (
	"io"
	"sync"
)

// An evictor bounds something that clients can hold by doing nothing: connections,
// or the memory of bodies that are part sent.
//
// Refusing newcomers when it is full would let slow clients shut everyone out.
// So it hangs up on whoever has been there longest. A prompt client is never
// that one, and a broken connection is an undecided answer, which is safe.
type evictor struct {
	mu       sync.Mutex
	room     int
	ring     guest // ring.next has been there longest
	expelled uint64
}

// A guest is one client's claim on an evictor.
type guest struct {
	socket     io.Closer
	size       int
	prev, next *guest // nil when outside
}

func newEvictor(room int) *evictor {
	e := &evictor{room: room}
	e.ring.prev, e.ring.next = &e.ring, &e.ring
	return e
}

// resize changes g's claim, which keeps its age until it falls to nothing. To
// make room, g itself may be expelled.
func (e *evictor) resize(g *guest, size int) {
	e.mu.Lock()
	switch {
	case size == 0:
		e.remove(g)
	case g.next == nil:
		g.size = size
		e.add(g)
	default:
		e.room, g.size = e.room+g.size-size, size
	}
	expelled := e.makeRoom()
	e.mu.Unlock()
	hangUp(expelled)
}

func (e *evictor) makeRoom() (expelled []io.Closer) {
	for e.room < 0 && e.ring.next != &e.ring {
		expelled = append(expelled, e.ring.next.socket)
		e.remove(e.ring.next)
		e.expelled++
	}
	return expelled
}

func hangUp(sockets []io.Closer) {
	for _, socket := range sockets {
		socket.Close()
	}
}

// empty hangs up on every guest.
func (e *evictor) empty() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.ring.next != &e.ring {
		e.ring.next.socket.Close()
		e.remove(e.ring.next)
	}
}

func (e *evictor) leave(g *guest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.remove(g)
}

// renew makes g the newest guest, unless it has left.
func (e *evictor) renew(g *guest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if g.next != nil {
		e.remove(g)
		e.add(g)
	}
}

func (e *evictor) add(g *guest) {
	g.prev, g.next = e.ring.prev, &e.ring
	g.prev.next, g.next.prev = g, g
	e.room -= g.size
}

func (e *evictor) remove(g *guest) {
	if g.next != nil {
		g.prev.next, g.next.prev = g.next, g.prev
		g.prev, g.next = nil, nil
		e.room += g.size
	}
}

func (e *evictor) expulsions() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.expelled
}
