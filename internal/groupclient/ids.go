package groupclient

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// idLifetime is that of an ID which a group client chooses. Beyond Deadline, it allows for a slow clock.
const idLifetime = time.Minute

// nameWrite gives a write an ID that expires. It returns what to call in the place of done.
func (c *Core) nameWrite(d *destination, w *state.Command, done func(state.Outcome, error)) func(state.Outcome, error) {
	w.ID, w.Expires = state.RandomID(c.loop.Rand()), d.skew.Expiry(c.loop.Wall(), idLifetime)
	return func(o state.Outcome, err error) {
		d.skew.Heed(c.loop.Wall(), o)
		done(o, err)
	}
}

// tag names a call by chance, and by what it asks. So not even a group client that draws the same number again takes another command's answer.
func (c *Core) tag(asked *state.Command) uint64 { return sum(c.loop.Rand().Uint64(), asked) }

func sum(seed uint64, asked *state.Command) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	d.WriteString(asked.Scope)
	d.WriteString(asked.ID)
	d.Write(asked.Body)
	return d.Sum64()
}
