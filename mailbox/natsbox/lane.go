package natsbox

import "time"

// A mark on a letter says why it came by the secondary server.
//
// A primary can be out of reach for one process and fine for all the others.
// That process then sends by the secondary, and is heard, but would hear nothing
// itself. So its letters ask their readers to take the same detour. Those pass
// the request on once more, because a gateway that has lost a leader hears only
// from the followers. There it stops, or a detour would keep itself alive.
//
// Whoever takes the detour for another's sake sends by the primary as well. A third
// process may have lost the secondary, which it has no way to know or to say, and
// would otherwise be deaf for as long as the detour lasted.
//
// The mark travels as the NATS reply subject, which mail has no other use for.
type mark string

const (
	unmarked mark = ""
	cutOff   mark = "cut-off" // the sender cannot use the primary
	hearsay  mark = "hearsay" // the sender has heard from someone who cannot
)

// detourFor is how long a mark is heeded.
const detourFor = 3 * time.Second

// A lane chooses between its two lines.
type lane struct {
	suffix             string // of its subjects
	primary, secondary *line
	// Until these times the lane heeds the latest mark of each kind.
	cutOff, hearsay time.Time
}

func (ln *lane) lines() []*line {
	if ln.primary == ln.secondary {
		return []*line{ln.primary}
	}
	return []*line{ln.primary, ln.secondary}
}

func (ln *lane) heed(m mark, now time.Time) {
	switch m {
	case cutOff:
		ln.cutOff = now.Add(detourFor)
	case hearsay:
		ln.hearsay = now.Add(detourFor)
	}
}

// doubles reports whether a letter that takes l must take the primary too.
func (ln *lane) doubles(l *line) bool { return l != ln.primary && ln.primary.state == up }

// choose returns the line for the next letter, or nil if it must wait.
func (ln *lane) choose(now time.Time) (*line, mark) {
	first, second := ln.primary.state, ln.secondary.state
	switch {
	case first == opening:
		return nil, unmarked
	case second == up && first != up:
		return ln.secondary, cutOff
	case second == up && now.Before(ln.cutOff):
		return ln.secondary, hearsay
	case second == up && now.Before(ln.hearsay):
		return ln.secondary, unmarked
	case first == up:
		return ln.primary, unmarked
	case second == opening:
		return nil, unmarked
	// With nothing better, use a silent line: when both seem to fail at once,
	// it is more likely this process that was held up.
	case first == silent:
		return ln.primary, unmarked
	case second == silent:
		return ln.secondary, cutOff
	}
	return nil, unmarked
}
