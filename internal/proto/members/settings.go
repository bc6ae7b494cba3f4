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
		switch had, ok := last[name]; {
		case !ok, had.Rank == Inherited && s.Rank != Given:
		case s.Value == had.Value && had.Rank != Inherited:
			s = had
		// Its flag has been taken away. What it inherits may be out of date, so that can only make the cluster do less.
		case s.Rank == Inherited && !s.waitsLonger(had):
			s = had
		default:
			s.Rank = max(Given, had.Rank, heard[name].Rank) + 1
		}
		own[name] = s
	}
	return own
}
