package admin

import (
	"fmt"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Messages describes those that a route has sent to others, and its alarms.
type Messages struct {
	Era     uint64 `json:"era"`
	Owed    uint64 `json:"owed"`    // they have no reply yet, or are rechecks that have yet to run
	Overdue uint64 `json:"overdue"` // those of them that are over 10 s old
	// These are of the oldest that is overdue. A recheck is to no route.
	OldestTo string `json:"oldest_to,omitempty"`
	OldestMS int64  `json:"oldest_ms,omitempty"`

	Alarms uint64 `json:"alarms,omitempty"` // things that its state machine says need an operator
	Alarm  string `json:"alarm,omitempty"`  // what they are
}

func describeMessages(c *mail.Correspondence) *Messages {
	if c == nil {
		return nil
	}
	return &Messages{c.Era, c.Owed, c.Overdue, c.To, c.Age.Milliseconds(), c.Alarms, c.Alarm}
}

// troubles returns clauses for a route's troubleLine. It is safe on nil.
func (m *Messages) troubles() (clauses []string) {
	if m != nil && m.Alarms > 0 {
		clauses = append(clauses, fmt.Sprintf("it has %s (%d)", m.Alarm, m.Alarms))
	}
	if m == nil || m.Overdue == 0 {
		return clauses
	}
	oldest := "to " + m.OldestTo
	if m.OldestTo == "" {
		oldest = "a recheck"
	}
	return append(clauses, fmt.Sprintf("%d of its messages are overdue (the oldest, %s, has waited %s)", m.Overdue, oldest, seconds(m.OldestMS)))
}
