package shard

import (
	"errors"
	"sync/atomic"
	"time"
)

// leaseTime is how long a shard answers after it began a count that its witnesses have noted.
const leaseTime = 5 * time.Second

var errLapsed = errors.New("the shard's witnesses have not noted how far it has come")

// A Lease lets a shard answer calls. Work that no witness hears of could be undone in silence, and a
// shard that wakes from a long pause may have been replaced meanwhile. The zero Lease has lapsed.
type Lease struct{ since atomic.Pointer[time.Time] }

// Renew is told when the step began that has shown the shard to be the present one.
func (l *Lease) Renew(began time.Time) { l.since.Store(&began) }

// holds reads both clocks, since the monotonic one stands still while a machine is suspended.
// A server without a lease needs none.
func (l *Lease) holds() bool {
	if l == nil {
		return true
	}
	since, now := l.since.Load(), time.Now()
	return since != nil && now.Sub(*since) < leaseTime && now.Round(0).Sub(*since) < leaseTime
}
