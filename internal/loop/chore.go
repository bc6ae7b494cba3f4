package loop

import "time"

// slice is how long a turn spends on new work that can wait, and then as long on what has waited.
// A process reads no mail during a turn, and is taken for dead if that lasts a few hundred milliseconds.
const slice = 25 * time.Millisecond

// chores is the work that turns have had no time for.
type chores struct {
	// Stopwatch is for drivers to set. It times work within a turn, during which Now stands
	// still. Without one, work takes no time.
	Stopwatch func() time.Duration

	line    []*Chore
	resumed bool          // the one that was first in line is running
	begun   bool          // this slice has been used
	ends    time.Duration // by the stopwatch, once it has
}

// Worked reads the stopwatch.
func (l *Loop) Worked() time.Duration {
	if l.Stopwatch == nil {
		return 0
	}
	return l.Stopwatch()
}

// Spare reports whether this turn has time for one more step of work that could also be
// left undone. Chores that wait come first.
func (l *Loop) Spare() bool { return (len(l.line) == 0 || l.resumed) && l.timeLeft() }

// timeLeft is always true at first, so that every turn gets somewhere.
func (l *Loop) timeLeft() bool {
	if !l.begun {
		l.begun, l.ends = true, l.Worked()+slice
		return true
	}
	return l.Worked() < l.ends
}

// A Chore is work of any length, which is done a step at a time. All of a loop's chores share
// the time of a turn, and take it in rotation.
type Chore struct {
	owner   *Loop
	resume  func()
	waiting bool
}

// NewChore returns a chore that is carried on by resume whenever it has had to wait.
func (l *Loop) NewChore(resume func()) *Chore { return &Chore{owner: l, resume: resume} }

// MayStep reports whether there is time for one more step now. If not, the chore waits in line.
func (c *Chore) MayStep() bool {
	if !c.waiting && !c.owner.Spare() {
		c.waiting, c.owner.line = true, append(c.owner.line, c)
	}
	return !c.waiting
}

// Waiting reports whether the chore is in line.
func (c *Chore) Waiting() bool { return c.waiting }

// resumeChores gives those in line a slice of their own, so that no stream of new work starves them.
func (l *Loop) resumeChores() {
	if len(l.line) == 0 {
		return
	}
	l.begun, l.resumed = false, true
	for len(l.line) > 0 && (!l.begun || l.timeLeft()) {
		c := l.line[0]
		l.line[0], l.line, c.waiting = nil, l.line[1:], false
		if !c.owner.Closed() {
			c.resume()
		}
	}
	l.resumed = false
}
