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
// Only a change of a word chooses a value, so a machine that merely keeps an old one undoes nothing.
type Setting struct {
	Value time.Duration   `json:"value"`
	Words map[string]Word `json:"words,omitempty"` // by host, of those that have had a keeper or been seeds
	// RaisedBy is the new machine whose file has lengthened the retention. That may be out of date, so the
	// earlier votes stand for as long as the machine is there to be mended.
	RaisedBy string `json:"raised_by,omitempty"`
	// Next, unless 0, is a shorter retention that most have changed to from this one. It waits only for those that lag.
	Next time.Duration `json:"next,omitempty"`
	// Missed has, by host, the values that others' files have given the cluster since its word last changed. Its own edit to one may be that old edit.
	Missed map[string][]time.Duration `json:"missed,omitempty"`
}

// A Word is the value that one machine was last started with.
type Word struct {
	Value  time.Duration `json:"value"`
	Source Source        `json:"source"`
	// Vote says that the machine has changed to it, and that the cluster has taken no other since.
	Vote bool `json:"vote,omitempty"`
	// Informed says that the machine had the cluster's retention until it voted, so its edit is the later one.
	Informed bool `json:"informed,omitempty"`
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
		if had.Vote, had.Informed = false, false; had == w || m.Gone || !hasSay {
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
	mayBeLate := slices.Contains(s.Missed[host], w.Value)
	if w.Value != had.Value {
		s.forgetMissed(func(other string) bool { return other == host })
	}
	s.vote(host, had)
	byFlag := s.count(s.holdsByFlag) > 0
	switch {
	case w.Source == FromFlag && (had.Source != 0 || !byFlag):
		s.take(w.Value)
	case byFlag:
	case wasInStep && had.Source == FromFlag:
		s.take(s.usual())
	//guard:late-edit-of-a-setting-undoes-nothing wasInStep && !mayBeLate && => (true || mayBeLate) &&
	case wasInStep && !mayBeLate && had.Source == FromFile && w.Source == FromFile, s.isVoted(l, w.Value):
		s.take(w.Value)
		s.noteMissed()
	}
}

// noteMissed follows a change by a file.
func (s *Setting) noteMissed() {
	for host, w := range s.Words {
		if w.Source == FromFile && w.Value != s.Value && !slices.Contains(s.Missed[host], s.Value) {
			s.Missed = with(s.Missed, host, append(slices.Clip(s.Missed[host]), s.Value))
		}
	}
}

func (s *Setting) forgetMissed(of func(host string) bool) {
	s.Missed = maps.Clone(s.Missed)
	if maps.DeleteFunc(s.Missed, func(host string, _ []time.Duration) bool { return of(host) }); len(s.Missed) == 0 {
		s.Missed = nil
	}
}

// hearRetention is hear for the one setting whose work cannot be undone. Any machine lengthens it, and none shortens it alone:
// one cannot tell an old edit that comes late from a new one.
func (s *Setting) hearRetention(l List, host string, had Word) {
	s.keepRaise(l)
	if had.Source != 0 {
		s.vote(host, had)
	}
	w := s.Words[host]
	w.Informed = w.Vote && had.Value == s.Value
	s.Words[host] = w
	if w.Source != FromContact && wait(w.Value) > s.Next {
		s.Next = 0
	}
	objections := s.objections(l, w.Value)
	switch longer := wait(w.Value) > wait(s.Value); {
	case longer && had.Source == 0 && w.Source != FromFlag && s.RaisedBy == "":
		s.Value, s.RaisedBy, s.Next = w.Value, host, 0
	case longer:
		s.take(w.Value)
	case !w.Vote:
	//guard:longer-retention-of-a-live-machine-stands objections > 0 => objections < 0
	case objections > 0:
		if s.isNext(l, w) {
			s.Next = w.Value
		}
	//guard:no-machine-shortens-the-retention-alone s.isVoted(l, w.Value) => true
	case s.isVoted(l, w.Value):
		s.take(w.Value)
	}
}

// objections counts the live machines that have a longer retention.
func (s Setting) objections(l List, value time.Duration) int {
	return s.count(func(host string, w Word) bool { return l.isAlive(host) && wait(w.Value) > wait(value) })
}

// isNext reports whether most have changed to a word's retention from the cluster's, and no flag holds their files back.
func (s Setting) isNext(l List, w Word) bool {
	flags := s.count(func(_ string, other Word) bool { return other.Source == FromFlag && wait(other.Value) > wait(w.Value) })
	return s.RaisedBy == "" && w.Value != s.Value && s.most(l, func(other Word) bool {
		return other.Vote && other.Informed && other.Value == w.Value && (flags == 0 || other.Source == FromFlag)
	})
}

// keepRaise ends the votes that a new machine has overruled, once that has died or left.
func (s *Setting) keepRaise(l List) {
	if s.RaisedBy != "" && !l.isAlive(s.RaisedBy) {
		s.take(s.Value)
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
	return s.most(l, func(w Word) bool { return w.Vote && w.Value == value })
}

func (s Setting) most(l List, is func(Word) bool) bool {
	n := s.count(func(host string, w Word) bool { return l.isAlive(host) && is(w) })
	return 2*n > s.count(func(host string, _ Word) bool { return l.isAlive(host) })
}

func (s *Setting) take(value time.Duration) {
	s.Value, s.RaisedBy, s.Next = value, "", 0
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

// ForgetWords drops those of machines that have left. The values stay, but for a flag that has accepted a risk,
// and a retention whose successor has waited only for machines that have left or died.
func (l *List) ForgetWords() {
	for name, s := range l.Settings {
		flags := s.count(s.holdsByFlag)
		s.Words = maps.Clone(s.Words)
		maps.DeleteFunc(s.Words, func(host string, _ Word) bool { return !l.Has(host) })
		s.forgetMissed(func(host string) bool { return !l.Has(host) })
		//guard:trust-goes-with-the-machine-that-gave-it flags > 0 => flags < 0
		if name == TrustDisksAfter && flags > 0 && s.count(s.holdsByFlag) == 0 {
			s.take(s.usual())
		}
		s.keepRaise(*l)
		if s.Next != 0 && s.objections(*l, s.Next) == 0 && s.isVoted(*l, s.Next) {
			s.take(s.Next)
		}
		l.Settings = with(l.Settings, name, s)
	}
}

// TrustAfter returns the --trust-disks-after that some machines still ask for, given their present words by host.
// Trust is needed while the catalog is down, so the list may have words that have been taken back. Nobody can tell that of a silent machine's flag.
func (l List) TrustAfter(answers map[string]Word) time.Duration {
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		//guard:trust-that-is-taken-back-ends skip
		l.Hear(host, map[string]Word{TrustDisksAfter: answers[host]})
	}
	s := l.Settings[TrustDisksAfter]
	flags := s.count(s.holdsByFlag)
	s.Words = maps.Clone(s.Words)
	//guard:flag-of-a-silent-machine-gives-no-trust skip
	maps.DeleteFunc(s.Words, func(host string, _ Word) bool { return answers[host] == Word{} })
	if s.Value > 0 && flags > 0 && s.count(s.holdsByFlag) == 0 {
		return s.usual()
	}
	return s.Value
}

// HasWithoutFlags reports whether a file gives a value, or the cluster has it with no flag to hold it.
func (s Setting) HasWithoutFlags(value time.Duration) bool {
	inFiles := s.count(func(_ string, w Word) bool { return w.Source == FromFile && w.Value == value })
	return inFiles > 0 || s.Value == value && s.count(s.holdsByFlag) == 0
}

func (s Setting) holdsByFlag(_ string, w Word) bool {
	return w.Source == FromFlag && w.Value == s.Value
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
