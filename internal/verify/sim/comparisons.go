package sim

// A check that never compares anything passes every seed, and it takes only a change of
// address or of plan to blind one. So each counts the times that it could have objected,
// and TestSeeds demands that none of the counts is zero.

// A comparison is one way in which a check can object.
type comparison int

const (
	longHistory comparison = iota
	writeAnswered
	readAnswered
	keyReused
	scopeRetired
	historyListed
	historyFollowed
	historyTrimmed
	electionWon
	electionBarelyFinal
	ballotSeenAgain
	termSent
	voteSent
	writeLanded
	entryAppliedAgain
	commandDecided
	pieceStoredAgain
	repeatDecided
	noDiskToSpare
	promiseOwed
	deposedLeaderRead
	deposedSharedLeaderRead
	routeListed
	routeLookedUp
	logRecovered
	snapshotRecovered
	writeStamped
	readOfOldTime
	stampedByWrongClocks
	routeHealed
	callOwed
	routeRescued
	comparisons
)

var comparisonNames = [comparisons]string{
	longHistory:             "linearizability: a history of ten calls or more",
	writeAnswered:           "right answer: a write",
	readAnswered:            "right answer: a read",
	keyReused:               "right answer: a reused key",
	scopeRetired:            "right answer: a retired sailing",
	historyListed:           "right answer: a page of history",
	historyFollowed:         "linearizability: a follower's page",
	historyTrimmed:          "right answer: history that is trimmed",
	electionWon:             "one leader a term: an election",
	electionBarelyFinal:     "final election: with no vote to spare",
	ballotSeenAgain:         "one vote a term: a ballot is seen again",
	termSent:                "stored before sent: a term",
	voteSent:                "stored before sent: a vote",
	writeLanded:             "newest incarnation: a write",
	entryAppliedAgain:       "equal logs: an entry is applied again",
	commandDecided:          "equal state: a command",
	pieceStoredAgain:        "equal state: a piece is stored again",
	repeatDecided:           "at most once: a repeat is decided",
	noDiskToSpare:           "survival: with no disk to spare",
	promiseOwed:             "kept promise: a trusted record owes an entry",
	deposedLeaderRead:       "confirmed leader: a read, on a worker of its own",
	deposedSharedLeaderRead: "confirmed leader: a read, on a shared worker",
	routeListed:             "one list of routes: a route is listed",
	routeLookedUp:           "one list of routes: a route that exists is looked up",
	logRecovered:            "whole record: a log",
	snapshotRecovered:       "whole record: a snapshot",
	writeStamped:            "logged time: a write",
	readOfOldTime:           "logged time: a read at an old time",
	stampedByWrongClocks:    "logged time: an entry, with a wrong clock about",
	routeHealed:             "liveness: a route, after healing",
	callOwed:                "liveness: a call, with faults in place",
	routeRescued:            "liveness: a route, after an operator's rescue",
}

// count notes a comparison, if the check has really made it.
func (w *world) count(c comparison, made bool) {
	if made {
		w.result.Comparisons[c]++
	}
}
