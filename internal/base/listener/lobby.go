package listener

import (
	"io"
	"sync"
)

// A lobby bounds something that clients can hold by doing nothing: connections,
// or the memory of bodies that are part sent.
//
// Refusing newcomers when it is full would let slow clients shut everyone out.
// So it hangs up on whoever has been there longest. A prompt client is never
// that one, and a broken connection is an undecided answer, which is safe.
type lobby struct {
	mu       sync.Mutex
	room     int
	ring     guest // ring.next has been there longest
	expelled uint64
}

// A guest is one client's claim on a lobby.
type guest struct {
	socket     io.Closer
	size       int
	prev, next *guest // nil when outside
}

func newLobby(room int) *lobby {
	l := &lobby{room: room}
	l.ring.prev, l.ring.next = &l.ring, &l.ring
	return l
}

// resize changes g's claim, which keeps its age until it falls to nothing. To
// make room, g itself may be expelled.
func (l *lobby) resize(g *guest, size int) {
	l.mu.Lock()
	switch {
	case size == 0:
		l.remove(g)
	case g.next == nil:
		g.size = size
		l.add(g)
	default:
		l.room, g.size = l.room+g.size-size, size
	}
	expelled := l.makeRoom()
	l.mu.Unlock()
	hangUp(expelled)
}

func (l *lobby) makeRoom() (expelled []io.Closer) {
	for l.room < 0 && l.ring.next != &l.ring {
		expelled = append(expelled, l.ring.next.socket)
		l.remove(l.ring.next)
		l.expelled++
	}
	return expelled
}

func hangUp(sockets []io.Closer) {
	for _, socket := range sockets {
		socket.Close()
	}
}

// empty hangs up on every guest.
func (l *lobby) empty() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.ring.next != &l.ring {
		l.ring.next.socket.Close()
		l.remove(l.ring.next)
	}
}

func (l *lobby) leave(g *guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(g)
}

// renew makes g the newest guest, unless it has left.
func (l *lobby) renew(g *guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.next != nil {
		l.remove(g)
		l.add(g)
	}
}

func (l *lobby) add(g *guest) {
	g.prev, g.next = l.ring.prev, &l.ring
	g.prev.next, g.next.prev = g, g
	l.room -= g.size
}

func (l *lobby) remove(g *guest) {
	if g.next != nil {
		g.prev.next, g.next.prev = g.next, g.prev
		g.prev, g.next = nil, nil
		l.room += g.size
	}
}

func (l *lobby) expulsions() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.expelled
}
