package rsm

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A message, a Replied or a Recheck that hangs, or ends the process, would take each new leader in turn, as a timer would: see fatal.go.
// So a leader commits a notice before it sends or settles letters that it has inherited. A later leader that still has
// one of them learns from its replay how many have tried. A notice is the settlement of no letter, and changes nothing.

// An Attempt is what the last notice that names a letter says of it.
type Attempt struct {
	Leaders int   // that have been about to send or settle it
	Alone   bool  // the notice has named no other
	At      int64 // its logged time
}

// Suspect reports whether the letter must be settled by itself.
func (a Attempt) Suspect() bool { return a.Leaders >= suspectAfter }

// RetryAt returns the logged time before which a letter is not to be tried again, or 0.
func (a Attempt) RetryAt(l *Letter) int64 {
	if !a.Suspect() || !a.Alone {
		return 0
	}
	return a.At + min(max(a.At-l.At, leastBackoff), mostBackoff)
}

var noticeID = string(LetterID{}.appendTo(nil))

// IsNotice reports whether a command is one that Notice has made.
func IsNotice(c state.Command) bool { return c.Is(state.Settlement) && c.ID == noticeID }

// Attempt returns what earlier leaders have logged of a letter since the snapshot.
func (s *State) Attempt(id LetterID) Attempt { return s.attempts[id] }

// Notice returns the command that says that this leader is about to send or settle some letters.
func (s *State) Notice(ids []LetterID) state.Command {
	return notice(ids, func(id LetterID) int { return s.attempts[id].Leaders + 1 })
}

// Acquittal returns the notice that some letters have ended no leader.
func Acquittal(ids []LetterID) state.Command { return notice(ids, func(LetterID) int { return 0 }) }

// Acquit forgets what earlier leaders have logged of a letter.
func (s *State) Acquit(id LetterID) { s.attempts.remove(id) }

func notice(ids []LetterID, leaders func(LetterID) int) state.Command {
	var w codec.Writer
	for _, id := range ids {
		w = id.appendTo(w)
		w.Uint(uint64(leaders(id)))
	}
	return state.Command{ID: noticeID, Body: w, Envelope: settlement}
}

// noteAttempts is told of each command that is replayed. None of this decides an outcome.
func (s *State) noteAttempts(c state.Command) {
	if !IsNotice(c) {
		if len(s.attempts) > 0 && c.Is(state.Settlement) {
			s.attempts.remove(letterIDAt([]byte(c.ID)))
		}
		return
	}
	r := codec.NewReader(c.Body)
	for first := true; r.Len() > 0; first = false {
		if id, leaders := (LetterID{r.Fixed(), r.Byte()}), r.Uint(); leaders == 0 {
			s.Acquit(id)
		} else {
			s.attempts.put(id, Attempt{int(leaders), first && r.Len() == 0, s.applied.At})
		}
	}
}
