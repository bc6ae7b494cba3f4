package loop

import (
	"slices"
	"sort"
	"time"
)

// leastBackground is how long a turn spends on background work, if the rest has left it the time.
// Each call passes through several turns of several workers, and waits so long in each.
const leastBackground = 1500 * time.Microsecond

const (
	// Once a backlog is older than rankedFor, no rank counts for less than CommonRank. Its work then takes
	// turns, so that one long piece cannot hold up all the rest. A higher rank still waits for all that.
	rankedFor  = time.Second
	CommonRank = time.Hour
)

// background is the work that waits for the ends of turns.
type background struct {
	queue   []*Background // in order of place
	since   time.Duration // when that was last empty
	running *Background
	until   time.Duration // by the stopwatch: when the slice ends, or else when the last one did
	stepped bool          // in this slice
}

// A Background is work of any length, like a [Chore], that no other work should have to wait for.
// It runs only at the ends of turns, and keeps those short. Whatever has the lowest rank runs first: see [CommonRank].
type Background struct {
	Rank time.Duration

	place   time.Duration // the rank with which it waits
	owner   *Loop
	resume  func()
	waiting bool
}

// NewBackground returns background work that is carried on by resume when its turn has come.
func (l *Loop) NewBackground(resume func()) *Background { return &Background{owner: l, resume: resume} }

// MayStep reports whether the work may take one more step now. If not, it waits for its turn.
func (b *Background) MayStep() bool {
	l := b.owner
	if l.running == b && !b.waiting && (!l.stepped || l.Worked() < l.until) {
		l.stepped = true
		return true
	}
	b.Wait()
	return false
}

// Wait has the work resumed when its turn has come.
func (b *Background) Wait() {
	if b.waiting {
		return
	}
	l := b.owner
	if len(l.queue) == 0 && l.running == nil {
		l.since, l.until = l.now, l.Worked()
	}
	if b.place = b.Rank; l.now >= l.since+rankedFor {
		b.place = max(b.Rank, CommonRank)
	}
	at := sort.Search(len(l.queue), func(i int) bool { return l.queue[i].place > b.place })
	b.waiting, l.queue = true, slices.Insert(l.queue, at, b)
}

// Waiting reports whether the work waits for its turn.
func (b *Background) Waiting() bool { return b.waiting }

// resumeBackground gives that work a third of the time at least, however busy the process is.
func (l *Loop) resumeBackground() {
	if len(l.queue) == 0 {
		return
	}
	began := l.Worked()
	l.until, l.stepped = began+min(max((began-l.until)/2, leastBackground), slice), false
	for len(l.queue) > 0 && (!l.stepped || l.Worked() < l.until) {
		b := l.queue[0]
		l.queue[0], l.queue, b.waiting = nil, l.queue[1:], false
		if l.running = b; !b.owner.Closed() {
			b.resume()
		}
	}
	l.running, l.until = nil, l.Worked()
}
