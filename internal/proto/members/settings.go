package members

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// The flags that a cluster has once. Any one machine's would act on every route.
const (
	LogRetention    = "log-retention"
	IdleAfter       = "idle-after"
	MoveAfter       = "move-after"
	TrustDisksAfter = "trust-disks-after"
)

// Settings has those, by name. Lists share it, so it is replaced, and never changed.
type Settings map[string]Setting

// A Setting is how long the cluster waits before it does something by itself, with 0 for never.
// Its value changes only when a word does, so a machine that merely keeps an old one undoes nothing.
type Setting struct {
	Value time.Duration   `json:"value"`
	Words map[string]Word `json:"words,omitempty"` // by host, of those that have had a keeper or been seeds
}

// A Word is the value that one machine was last started with.
type Word struct {
	Value  time.Duration `json:"value"`
	Source Source        `json:"source"`
	// Vote says that the machine has changed to it, and that the cluster has taken no other since.
	Vote bool `json:"vote,omitempty"`
}

// A Source says where a machine has a value from.
type Source int

const (
	FromContact Source = iota + 1 // the machine that it has joined by
	FromFile                      // its cluster file, which gives the default if it names none
	FromFlag
)

// Hear takes in the words of a machine, by setting, if it has a say. It reports whether any was new.
func (l *List) Hear(host string, words map[string]Word) (news bool) {
	m, _ := l.Machine(host)
	for name, w := range words {
		s := l.Settings[name]
		had, known := s.Words[host]
		//guard:only-keepers-and-seeds-have-a-say known || m.Runs().Keepers > 0 || l.IsSeed(m) => known || true
		hasSay := known || m.Runs().Keepers > 0 || l.IsSeed(m)
		if had.Vote = false; had == w || m.Gone || !hasSay {
			continue
		}
		_, isSet := l.Settings[name]
		news, s.Words = true, with(s.Words, host, w)
		switch {
		case !isSet:
			s.Value = w.Value
		case name == LogRetention:
			s.hearRetention(*l, host, had)
		default:
			s.hear(*l, host, had)
		}
		l.Settings = with(l.Settings, name, s)
	}
	return news
}

// hear follows a change of one host's word. Flags overrule files.
func (s *Setting) hear(l List, host string, had Word) {
	w, wasInStep := s.Words[host], had.Source != 0 && had.Value == s.Value
	s.vote(host, had)
	byFlag := s.count(func(_ string, w Word) bool { return w.Source == FromFlag && w.Value == s.Value }) > 0
	switch {
	case w.Source == FromFlag && (had.Source != 0 || !byFlag):
		s.take(w.Value)
	case byFlag:
	case wasInStep && had.Source == FromFlag:
		s.take(s.usual())
	//guard:late-edit-of-a-setting-undoes-nothing wasInStep && => true &&
	case wasInStep && had.Source == FromFile && w.Source == FromFile, s.isVoted(l, w.Value):
		s.take(w.Value)
	}
}

// hearRetention is hear for the one setting whose work cannot be undone. Any machine lengthens it, and none shortens it alone:
// one cannot tell an old edit that comes late from a new one.
func (s *Setting) hearRetention(l List, host string, had Word) {
	w := s.Words[host]
	if had.Source != 0 {
		s.vote(host, had)
	}
	objections := s.count(func(host string, other Word) bool { return l.isAlive(host) && wait(other.Value) > wait(w.Value) })
	switch longer := wait(w.Value) > wait(s.Value); {
	case longer && had.Source == 0 && w.Source != FromFlag:
		s.Value = w.Value // it may be out of date, so the votes stand
	case longer:
		s.take(w.Value)
	//guard:longer-retention-of-a-live-machine-stands objections > 0 => objections < 0
	case objections > 0:
	//guard:no-machine-shortens-the-retention-alone s.isVoted(l, w.Value) => true
	case s.isVoted(l, w.Value):
		s.take(w.Value)
	}
}

// vote counts a host's word as a vote, unless the same value has only come another way.
func (s *Setting) vote(host string, had Word) {
	w := s.Words[host]
	w.Vote = had.Source == 0 || w.Value != had.Value || w.Source == FromFlag
	s.Words[host] = w
}

// isVoted reports whether most of the live machines that have a say have changed to a value.
func (s Setting) isVoted(l List, value time.Duration) bool {
	votes := s.count(func(host string, w Word) bool { return l.isAlive(host) && w.Vote && w.Value == value })
	return 2*votes > s.count(func(host string, _ Word) bool { return l.isAlive(host) })
}

func (s *Setting) take(value time.Duration) {
	s.Value = value
	for host, w := range s.Words {
		w.Vote = w.Vote && w.Value == value
		s.Words[host] = w
	}
}

// usual returns the value that most flags have, or else most files. Of two, it is the one that does less.
func (s Setting) usual() time.Duration {
	alike := func(w Word) int {
		return s.count(func(_ string, other Word) bool { return other.Source == w.Source && other.Value == w.Value })
	}
	return slices.MaxFunc(slices.AppendSeq([]Word{{}}, maps.Values(s.Words)), func(a, b Word) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), alike(a)-alike(b), cmp.Compare(wait(a.Value), wait(b.Value)))
	}).Value
}

func (s Setting) count(is func(host string, w Word) bool) (n int) {
	for host, w := range s.Words {
		if is(host, w) {
			n++
		}
	}
	return n
}

// ForgetWords drops those of machines that have left. The values stay, but for a flag that has accepted a risk.
func (l *List) ForgetWords() {
	for name, s := range l.Settings {
		holds := func(_ string, w Word) bool { return w.Source == FromFlag && w.Value == s.Value }
		flags := s.count(holds)
		s.Words = maps.Clone(s.Words)
		maps.DeleteFunc(s.Words, func(host string, _ Word) bool { return !l.Has(host) })
		//guard:trust-goes-with-the-machine-that-gave-it flags > 0 => flags < 0
		if name == TrustDisksAfter && flags > 0 && s.count(holds) == 0 {
			s.take(s.usual())
		}
		l.Settings = with(l.Settings, name, s)
	}
}

func (l List) isAlive(host string) bool { return l.Has(host) && !l.find(host).Dead }

// wait puts never after every other value.
func wait(d time.Duration) time.Duration { return cmp.Or(d, math.MaxInt64) }

// with returns a copy of a map, with one more entry.
func with[M ~map[K]V, K comparable, V any](m M, key K, value V) M {
	next := M{}
	maps.Copy(next, m)
	next[key] = value
	return next
}
