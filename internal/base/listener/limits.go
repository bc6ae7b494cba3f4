// Package listener holds the limits of every port that Mayfly listens at, and
// keeps each port's connections within them.
//
// A connection is a stranger until it shows the port's token, and trusted from
// then on. (On a port with no token, any complete request will do.) The two kinds
// share nothing: each has its own places and its own memory.
// So whatever strangers do, they only push out other strangers.
//
// An honest caller is a stranger too, for one round trip. A full port therefore
// never turns a newcomer away. It hangs up on the oldest stranger of the address
// that has the most, which a caller from any other address never is.
package listener

import (
	"syscall"
	"time"
)

// The limits that are the same on every port.
const (
	// MaxHeader is the most bytes that may come before a request's body.
	MaxHeader = 8 << 10
	// AuthTimeout is the longest that a stranger stays connected, whatever it does.
	AuthTimeout = 10 * time.Second
	// ReadTimeout is how long a request may take to arrive.
	ReadTimeout = 10 * time.Second
	// WriteTimeout is how long a client may leave an answer unread.
	WriteTimeout = 10 * time.Second
	// IdleTimeout is how long an HTTP connection is kept between requests.
	IdleTimeout = 2 * time.Minute

	// strangerBytes is what a port's strangers may hold between them, beyond the
	// fixed buffers of their connections.
	strangerBytes = 16 << 20
	// acceptEvery is how often, at most, a full port takes another stranger. The
	// rest wait in the kernel, which leaves each one time to show its token.
	acceptEvery = 50 * time.Microsecond
	// throttleEvery is how often one throttled connection goes on.
	throttleEvery = 4 * time.Millisecond
	// freeReads is enough for a TLS handshake and a first request.
	freeReads = 8
)

// Limits are those that depend on what a port is for.
type Limits struct {
	Strangers int // connections that have not shown the token
	Trusted   int // connections that have
	Bytes     int // of the latter's messages, on their way in or out
}

// Data returns the limits of a port that carries bookings, store calls or mail.
func Data() Limits { return Limits{Strangers: 2048, Trusted: 60_000, Bytes: 256 << 20}.fit(1) }

// Control returns the limits of a port for operators or for the cluster's own
// views and orders. It shares its process with another port.
func Control() Limits { return Limits{Strangers: 512, Trusted: 1024, Bytes: 64 << 20}.fit(16) }

// fit lowers the limits to what a share of the process's descriptors allows. An
// eighth is always left for the control port, files and outgoing connections.
func (l Limits) fit(share int) Limits {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return l
	}
	all := int(min(files.Cur, 1<<30))
	room := min(all/share, all-all/8)
	l.Strangers = min(l.Strangers, room/2, all/8)
	l.Trusted = min(l.Trusted, room-l.Strangers)
	return l
}
