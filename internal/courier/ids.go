package courier

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// idLifetime is that of an ID which a courier chooses. Beyond Deadline, it allows for a slow clock.
const idLifetime = time.Minute

// nameWrite gives a write an ID that expires. It returns what to call in the place of done.
func (c *Courier) nameWrite(d *destination, w *state.Command, done func(state.Outcome, error)) func(state.Outcome, error) {
	w.ID, w.Expires = state.RandomID(c.loop.Rand()), d.skew.Expiry(c.loop.Wall(), idLifetime)
	return func(o state.Outcome, err error) {
		d.skew.Heed(c.loop.Wall(), o)
		done(o, err)
	}
}
