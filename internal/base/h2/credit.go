package h2

import "golang.org/x/net/http2"

// HTTP/2 lets a client cause work without ever waiting for a result: it can reset
// streams as fast as it opens them, or send pings, settings or empty frames. So a
// server keeps an account for each connection, in bytes. The requests that it wants
// cost nothing, and their answers earn credit. Everything else is paid for, and a
// connection in debt is not read until Server.Throttle has let it go on.
//
// Slowing a client is better than hanging up on it, which would only bring it back
// at once with a fresh account. It is also harmless to one that is honest after all.
const (
	frameCost = 512 // besides the frame's length
	// An answer earns enough for the window updates that it may bring about. A
	// reset costs more, so that it does not pay even when its refusal has gone out.
	answerCredit = 2 * frameCost
	resetCost    = 6 * frameCost
	// The body of an answer is only copied, so this many of its bytes cost one.
	sentPerCost = 16

	// allowance is what a new connection has, and what each turn adds.
	allowance = 32 * frameCost
)

// A credit is a connection's account.
type credit struct {
	balance, most int
	earned        bool // the connection has been of some use
}

func (c *credit) spend(n int) { c.balance -= n }

func (c *credit) earn(n int) { c.balance, c.earned = min(c.balance+n, c.most), true }

// costOf returns what a frame costs before anything is known of its request.
func costOf(f http2.Frame) int {
	if _, ok := f.(*http2.RSTStreamFrame); ok {
		return resetCost
	}
	return frameCost + int(f.Header().Length)
}
