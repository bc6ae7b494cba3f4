package sim

import (
	"fmt"
	"strings"
	"time"
)

// A Check is something that a run can find broken.
type Check string

// Checks of safety.
const (
	Linearizability Check = "linearizability" // one order explains all that clients saw
	Answer          Check = "right answer"    // each answer is the model's, at its index
	OneLeader       Check = "one leader a term"
	OneVote         Check = "one vote a term"
	StoredFirst     Check = "stored before sent" // no term, vote or acknowledgment outruns its record
	NewestWriter    Check = "newest incarnation" // nobody else's write lands
	EqualLogs       Check = "equal logs"         // one entry is committed at each log index
	EqualState      Check = "equal state"        // at equal index, in memory and in snapshots
	AtMostOnce      Check = "at most once"
	Survival        Check = "survival"           // a majority of the disks holds all that is committed
	KeptPromise     Check = "kept promise"       // a trusted record holds each chosen entry that it answers for
	FinalElection   Check = "final election"     // no term that has been won could be won again
	ConfirmedLeader Check = "confirmed leader"   // no read is answered by a leader that was deposed before it
	OneList         Check = "one list of routes" // all clients of the catalog agree, and none misses a route that exists
	OneHistory      Check = "one history"        // no group answers or rejoins once its successor is live
	OnePlacement    Check = "one placement"      // none can elect once a later one's new record has rejoined
	WholeRecord     Check = "whole record"       // a record can always be recovered, snapshot included
	LoggedTime      Check = "logged time"        // it follows real time while most clocks do
	Messages        Check = "messages"           // each is applied once, in order and in its era, and its reply is true
	Journeys        Check = "journeys"           // each is all or nothing, no leg is stale after a success, and none is held for ever
	NeverOversold   Check = "never oversold"     // a sailing's bookings share no seat, and have no more of a pool than there is
)

// Other checks.
const (
	Liveness Check = "liveness"
	Crash    Check = "no crash"
)

// ParseChecks reads the names of checks, separated by commas.
func ParseChecks(names string) (checks []Check) {
	for name := range strings.SplitSeq(names, ",") {
		checks = append(checks, Check(name))
	}
	return checks
}

// Safety reports whether breaking c can lead to a wrong answer or a lost write.
func (c Check) Safety() bool { return c != Liveness && c != Crash }

// A Failure is the first broken check of a run.
type Failure struct {
	Check  Check         `json:"check"`
	At     time.Duration `json:"at"`
	Detail string        `json:"detail"`
}

func (f *Failure) Error() string {
	return fmt.Sprintf("%s: broken at %v: %s", f.Check, f.At.Round(time.Microsecond), f.Detail)
}

// A Result says how a run went.
type Result struct {
	Failure     *Failure // nil if every check held
	Simulated   time.Duration
	Operations  int
	Faults      map[string]int   // how often each struck
	Paths       map[string]int   // how often each rare path was taken
	Comparisons [comparisons]int // how often the checks made each
}
