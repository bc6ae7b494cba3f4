package state

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// An ID that expires has its deadline in its text, so that no retry can come with a later one:
//
//	until-1800000000000-anything
//
// That is 13 digits of Unix milliseconds. A Command holds the two parts apart.
const (
	untilPrefix = "until-"
	untilDigits = 13
)

// MaxLifetime is how far ahead of logged time an ID may expire. Its receipt may hold an answer,
// and outlasts the retirement of its scope.
const MaxLifetime = 31 * 24 * time.Hour

// NewCommand returns the command that a client of the library means. Its ID expires if it has that shape.
func NewCommand(scope, id string, body []byte) Command {
	rest, ok := strings.CutPrefix(id, untilPrefix)
	digits, name, _ := strings.Cut(rest, "-")
	if ok && len(digits) == untilDigits && digits[0] != '0' && name != "" {
		if at, err := strconv.ParseUint(digits, 10, 64); err == nil {
			return Command{Scope: scope, ID: name, Body: body, Expires: int64(at)}
		}
	}
	return Command{Scope: scope, ID: id, Body: body}
}

// Name returns the ID as NewCommand takes it.
func (c Command) Name() string {
	if c.Expires == 0 {
		return c.ID
	}
	return untilPrefix + strconv.FormatInt(c.Expires, 10) + "-" + c.ID
}

// RandomID returns 96 random bits as text.
func RandomID(source rand.Source) string {
	var bits [16]byte
	binary.BigEndian.PutUint64(bits[:], source.Uint64())
	binary.BigEndian.PutUint64(bits[8:], source.Uint64())
	return base64.RawURLEncoding.EncodeToString(bits[:12])
}

// A Skew is how far a group's logged time is ahead of a caller's clock, as far as a refusal has shown.
// With it a wrong clock costs one write, and not all of them. It is safe for concurrent use.
type Skew struct{ milliseconds atomic.Int64 }

// Expiry returns when an ID that is made now should expire.
func (s *Skew) Expiry(wall int64, lifetime time.Duration) int64 {
	return max(wall+s.milliseconds.Load()+lifetime.Milliseconds(), 1)
}

// Heed is given the outcome of each write whose ID had its Expiry from s.
func (s *Skew) Heed(wall int64, o Outcome) {
	if o.Status == Expired || o.Status == Failed && o.At != 0 {
		s.milliseconds.Store(o.At - wall)
	}
}
