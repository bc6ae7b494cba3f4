package record

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// A Room says which writes a link can take just now.
type Room uint8

const (
	// Ample is room for all, and for the copies and overlapping values that cut the store's tail.
	Ample Room = iota
	// Scarce is room for each byte once: no copy, and no value from a log that has one under way.
	Scarce
	// Full is room only for what an election waits for, and for tests of claims.
	Full
)

const (
	// mostOwed is how much a worker may have under way, given as the time that it takes to move. Room is scarce from half of that.
	mostOwed = health.Call
	// What stays unanswered is written off at this share of the rate, since it may be lost, or the store may be slow.
	writeOff = 0.25
	// heldPoll is how often those that wait look whether that has made room.
	heldPoll = health.Call / 4
)

// A budget bounds the bytes that a queue has handed to its link. A call cannot be taken back, and a late
// value makes its log's next one larger. So with no bound, a link that is once behind stays so. What waits
// in the queue instead is only a note that a log has changed. See journal/bugs/a400-a-backlog-fills-the-link.md.
//
// It goes by the answers, so it also suits a link that is faster than it is said to be, or up to five times slower.
type budget struct {
	link     *Scheduler // if nil, there is always ample room
	underWay float64
	owed     float64 // what has been sent, and neither answered nor written off
	others   float64 // what the worker's other budgets owed, as this turn's calls began
	sharers  float64 // how many of those owed anything, and this one
}

// budgets are one worker's. It has one for the logs and one for the tables of each shard that it writes to.
type budgets struct {
	all []*budget
	at  time.Duration
}

func (b *budget) join(s *Scheduler) {
	if b.link = s; s != nil {
		s.budgets.all = append(s.budgets.all, b)
	}
}

func (b *budget) sent(bytes int) {
	b.underWay += float64(bytes)
	b.owed += float64(bytes)
}

// ended leaves what has failed to be written off. So a shard that refuses every call at once gets only that share of the link.
func (b *budget) ended(bytes int, answered bool) {
	if b.underWay -= float64(bytes); answered {
		b.owed = min(b.owed, b.underWay)
	}
}

// advance lets time pass for all the worker's budgets.
func (b *budget) advance(now time.Duration) {
	if b.link == nil {
		return
	}
	shared, total := &b.link.budgets, 0.0
	for _, each := range shared.all {
		total += each.owed
	}
	left := max(total-writeOff*b.link.rate*(now-shared.at).Seconds(), 0) / max(total, 1)
	shared.at, b.others, b.sharers = now, 0, 1
	for _, each := range shared.all {
		if each.owed *= left; each != b && each.owed > 0 {
			b.others, b.sharers = b.others+each.owed, b.sharers+1
		}
	}
}

// room goes by what the whole worker owes. But each budget may have an even share, whatever a dead shard owes another.
func (b *budget) room() Room {
	if b.link == nil {
		return Ample
	}
	switch owed, most := min(b.owed+b.others, b.owed*b.sharers), b.link.rate*mostOwed.Seconds(); {
	case owed < most/2:
		return Ample
	case owed < most:
		return Scarce
	}
	return Full
}
