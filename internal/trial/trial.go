// Package trial holds the switches of the trade-offs that journal/ settles. It
// exists for one commit, so that each loser can be run again.
package trial

import (
	"os"
	"strconv"
	"time"
)

var (
	Calls    = number("TRIAL_CALLS", 6)                      // log calls in flight; 1 is one batch at a time
	Repeat   = duration("TRIAL_REPEAT", 30*time.Millisecond) // before a slow log call is repeated; 1h is never
	Pace     = duration("TRIAL_PACE", 5*time.Millisecond)    // between entries
	Beat     = duration("TRIAL_BEAT", 1500*time.Microsecond) // between a busy loop's turns; 1us is no napping
	LogReads = number("TRIAL_LOG_READS", 0) == 1             // prove every read through the log
	AllApply = number("TRIAL_ALL_APPLY", 0) == 1             // every node applies and checkpoints for itself
	LoadAll  = number("TRIAL_LOAD_ALL", 0) == 1              // read the whole snapshot before taking part
)

func number(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return otherwise
}

func duration(name string, otherwise time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return otherwise
}
