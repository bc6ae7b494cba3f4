package record

import (
	"time"

	"github.com/ferrybook/mayfly/store"
)

// An Upload is the writes of one snapshot. It tells those that are stuck from those that wait for their turn.
type Upload struct {
	access   *Access
	moved    time.Duration // when it began, or one of them last landed
	failures int           // since then
}

// Upload begins one.
func (a *Access) Upload() *Upload { return &Upload{access: a, moved: a.Loop.Now()} }

// Write is [Access.Write].
func (u *Upload) Write(b store.Batch, done func()) {
	u.access.repeat(b, func() { u.failures++ }, func() {
		u.moved, u.failures = u.access.Loop.Now(), 0
		done()
	})
}

// Moved returns when the upload last came nearer its end. The worker's other tables may be
// ahead of it in the line, so those count too, unless its own keep failing.
func (u *Upload) Moved() time.Duration {
	if q := u.access.Queue; q != nil && u.failures < 2 {
		return max(u.moved, q.tables.moved)
	}
	return u.moved
}
