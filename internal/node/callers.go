package node

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const (
	// A group client that has called within so long is likely to call again.
	callerFor = 2 * health.Tick
	// maxCallers bounds the letters that one election costs. The rest find a new leader by searching.
	maxCallers = 64
)

// callers are the group clients that have lately called a worker's nodes, and when.
//
// One that calls some of a crew's groups will call the others. So a new leader tells them all. Otherwise each would
// send its next call to the dead worker, however long after the election, and search only once that call was late.
type callers struct {
	at    map[string]time.Duration
	swept time.Duration
}

func (c *callers) note(name string, now time.Duration) {
	if c.at == nil {
		c.at = map[string]time.Duration{}
	}
	if now >= c.swept+callerFor {
		c.sweep(now)
	}
	if _, known := c.at[name]; known || len(c.at) < maxCallers {
		c.at[name] = now
	}
}

func (c *callers) sweep(now time.Duration) {
	c.swept = now
	maps.DeleteFunc(c.at, func(_ string, at time.Duration) bool { return now-at > callerFor })
}

func (c *callers) recent(now time.Duration) []string {
	c.sweep(now)
	return slices.Sorted(maps.Keys(c.at))
}
