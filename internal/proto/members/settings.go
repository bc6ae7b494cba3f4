package members

import (
	"maps"
	"time"
)

// Settings are the flags that a cluster has once, by name. Any one machine's would act on every route.
type Settings map[string]Setting

// A Setting is how long the cluster waits before it does something by itself, with 0 for never.
type Setting struct {
	Value time.Duration `json:"value"`
	Rank  Rank          `json:"rank"`
	Flag  Flag          `json:"flag,omitzero"`
}

// A Flag says whose command line has given a value, and what the cluster had until then. That has no rank if it is unknown.
type Flag struct {
	Host       string        `json:"host"`
	Before     time.Duration `json:"before,omitempty"`
	BeforeRank Rank          `json:"before_rank,omitempty"`
}

// A Rank orders the values that machines have for a setting. Each change by an operator ranks
// above Given, and above all that its machine had heard of. So one that is out of date undoes nothing.
type Rank uint64

// The ranks of a value that a machine has had from the start.
const (
	Inherited Rank = iota + 1 // from the machine that it has joined by
	Defaulted                 // its cluster file does not name the setting, or it is no seed and has no keeper
	Given                     // by its file, or a flag
)

// Above returns the rank of a change by a machine that has one value, and has heard another.
func Above(own, heard Setting) Rank { return max(Given, own.Rank, heard.Rank) + 1 }

// Overrules reports whether s counts, and not another. Of two with one rank, that is the one which does less.
func (s Setting) Overrules(other Setting) bool {
	//guard:setting-that-is-out-of-date-undoes-nothing s.Rank > other.Rank => s != other && s.Rank != 0
	return s.Rank > other.Rank || s.Rank == other.Rank && s.waitsLonger(other)
}

func (s Setting) waitsLonger(other Setting) bool {
	return other.Value != 0 && (s.Value == 0 || s.Value > other.Value)
}

// With returns the settings, and those of some others that overrule them.
func (all Settings) With(others Settings) Settings {
	merged := maps.Clone(others)
	if merged == nil {
		return maps.Clone(all)
	}
	for name, s := range all {
		if !merged[name].Overrules(s) {
			merged[name] = s
		}
	}
	return merged
}

// Since returns a machine's own settings as it starts, given those of its last start, and the cluster's as it last heard them.
func (all Settings) Since(last, heard Settings) Settings {
	own := Settings{}
	for name, s := range all {
		had, ok := last[name]
		now, isFlag := heard[name], s.Flag != Flag{}
		if isFlag {
			s.Flag.Before, s.Flag.BeforeRank = now.Value, now.Rank
			if now.Flag.Host == s.Flag.Host || now.Flag.Host != "" && now.Value == s.Value {
				s.Flag.Before, s.Flag.BeforeRank = now.Flag.Before, now.Flag.BeforeRank
			}
		}
		switch changed := Above(had, now); {
		case !ok:
		//guard:first-file-of-a-joined-machine-is-no-change false
		case had.Rank == Inherited && !isFlag:
			s.Rank = min(s.Rank, Defaulted)
		case s.Value == had.Value && had.Rank != Inherited:
			s = had
		case s.Rank != Inherited:
			s.Rank = changed
		// The flag that the cluster goes by has been taken away. What the machine inherits may be out of date.
		//guard:overruled-flag-goes-without-a-change !now.Overrules(had) => true
		case had.Flag != Flag{} && !now.Overrules(had):
			if before := (Setting{Value: had.Flag.Before}); had.Flag.BeforeRank != 0 && before.waitsLonger(s) {
				s = before
			}
			// Another machine's flag may still stand, and a trim cannot be undone.
			if name == "log-retention" && had.waitsLonger(s) {
				s.Value = had.Value
			}
			s.Rank = changed
		case had.Overrules(now): // the list has yet to take it
			s = had
		}
		own[name] = s
	}
	return own
}

// Withdraw turns a setting off if the machine whose flag gave it has gone. Another that has the flag too then puts it back.
func (l *List) Withdraw(name string) {
	flag := l.Settings[name].Flag
	if m, _ := l.Machine(flag.Host); m.Gone {
		l.Settings[name] = Setting{Rank: flag.BeforeRank}
	}
}
