package auth

import (
	"context"
	"slices"
	"strings"
)

// A Right is a kind of call on a public port. docs/operate/secure.md lists the calls of each.
// A call that names none is open only to a token that has All.
type Right string

// The rights, as a list of tokens names them.
const (
	All Right = "all"

	Seats    Right = "seats"
	Sell     Right = "sell"
	Schedule Right = "schedule"
	Log      Right = "log"

	Query   Right = "query"
	Command Right = "command"
	History Right = "history"

	StreamRead  Right = "stream-read"
	StreamWrite Right = "stream-write"

	Monitor Right = "monitor"
	Admin   Right = "admin"
)

var (
	rights = []Right{All, Seats, Sell, Schedule, Log, Query, Command, History, StreamRead, StreamWrite, Monitor, Admin}
	// includes has the right that comes with another.
	includes = map[Right]Right{Sell: Seats, Schedule: Seats, Admin: Monitor}
)

// A Grant is what the bearer of one token may do. A nil Grant allows nothing.
type Grant struct {
	Name string // for logs; it is no secret

	permits []permit
	life    context.Context // nil unless the token is from a file
	revoke  context.CancelFunc
}

// A permit is a right over the route or stream with a name, or over all whose names begin with it.
type permit struct {
	right Right
	name  string
	exact bool
}

var everything = []permit{{right: All}}

// Anyone is the grant of every caller of a port that has no token.
var Anyone = &Grant{Name: "(no token)", permits: everything}

func (g *Grant) has(r Right, over func(permit) bool) bool {
	return g != nil && slices.ContainsFunc(g.permits, func(p permit) bool { return p.right == All || p.right == r && over(p) })
}

// Has reports whether the grant has a right over anything at all.
func (g *Grant) Has(r Right) bool { return g.has(r, func(permit) bool { return true }) }

// Allows reports whether the grant has a right over one route or stream.
func (g *Grant) Allows(r Right, name string) bool {
	return g.has(r, func(p permit) bool { return name == p.name || !p.exact && strings.HasPrefix(name, p.name) })
}

// AllowsUnder reports whether the grant has a right over all whose names begin with a prefix.
func (g *Grant) AllowsUnder(r Right, prefix string) bool {
	return g.has(r, func(p permit) bool { return !p.exact && strings.HasPrefix(prefix, p.name) })
}

// Valid reports whether there is a grant, and its token's line has not been taken from its file or changed.
func (g *Grant) Valid() bool {
	//guard:revoked-grant-is-not-valid g != nil
	return g != nil && (g.life == nil || g.life.Err() == nil)
}

// Bound returns a context that also ends when the grant ceases to be Valid.
func (g *Grant) Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if g == nil || g.life == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(g.life, cancel)
	return ctx, func() { stop(); cancel() }
}
