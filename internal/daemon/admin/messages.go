package admin

import (
	"fmt"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Messages describes those that a route has sent to others.
type Messages struct {
	Era     uint64 `json:"era"`
	Owed    uint64 `json:"owed"`    // they have no reply yet, or are rechecks that have yet to run
	Overdue uint64 `json:"overdue"` // those of them that are over 10 s old
	// These are of the oldest that is overdue. A recheck is to no route.
	OldestTo string `json:"oldest_to,omitempty"`
	OldestMS int64  `json:"oldest_ms,omitempty"`
}

func describeMessages(c *mail.Correspondence) *Messages {
	if c == nil {
		return nil
	}
	return &Messages{c.Era, c.Owed, c.Overdue, c.To, c.Age.Milliseconds()}
}

// troubles returns clauses for a route's troubleLine. It is safe on nil.
func (m *Messages) troubles() []string {
	if m == nil || m.Overdue == 0 {
		return nil
	}
	oldest := "to " + m.OldestTo
	if m.OldestTo == "" {
		oldest = "a recheck"
	}
	return []string{fmt.Sprintf("%d of its messages are overdue (the oldest, %s, has waited %s)", m.Overdue, oldest, seconds(m.OldestMS))}
}
