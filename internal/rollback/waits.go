package rollback

import "time"

const ms = time.Millisecond

// A pace is how one kind of round goes. No wait runs out in favour of a save. Those of the looks, the canvass
// and a section do end in a call's favour, since a dead machine must not stop the cluster.
type pace struct {
	gap, each, most time.Duration // rounds are gap apart, and each more for every machine or shard, up to most
	again           time.Duration // a machine is then asked again, and may be called
	patience        time.Duration // and then done without
	ifSlow          time.Duration // or then, if it has lately been slow
}

var (
	saves   = pace{each: ms / 8, most: 25 * ms, again: 25 * ms}
	looks   = pace{gap: 4 * ms, each: ms / 4, most: time.Hour, again: 10 * ms, patience: 250 * ms, ifSlow: Prompt}
	canvass = pace{each: ms / 4, most: time.Hour, again: 20 * ms, patience: 250 * ms, ifSlow: 50 * ms}
	census  = pace{gap: 4 * ms, each: ms / 20, most: 20 * ms, again: 40 * ms, patience: 150 * ms} // a shard asks a chief,
	relays  = pace{again: 20 * ms, patience: 150 * ms, ifSlow: 150 * ms}                          // that asks the relays,
	section = pace{again: 5 * ms, patience: 100 * ms, ifSlow: Prompt}                             // and they ask the rest
)

const (
	// Prompt is how soon a machine that is well answers, and Late is when one is surely not.
	Prompt, Late = 20 * ms, 100 * ms
	// Longest is the most that any question is waited for.
	Longest = time.Second
	// Remembered is for how long a machine is known to have been late, or its clock to have leapt.
	Remembered = 10 * time.Second
	// MaxLeap is how far another clock may move ahead of the shard's between two readings.
	MaxLeap = 250 * ms
	// MaxAbsence is the longest gap in a machine's life that is not taken for a restart.
	MaxAbsence = time.Second
	// maxPause is the longest between two turns of a large cluster's shard, before that counts as a leap.
	maxPause = 2500 * ms
	// bearable is the lag that a slow network, or dead machines in every section, may cause with no overload.
	bearable = 3 * Prompt / 2
	// maxStutter is how much time a chief may lose to pauses, and shunned is for how long the shards then prefer another.
	maxStutter, shunned = 2 * Late, time.Minute
	// censusLead is how long before a census a shard's petition is to arrive, on behalf of all the calls that have come by then.
	censusLead = ms
	// circleEach is looks.each when a large cluster's whole circle is asked, which must cost no more than glances do.
	circleEach = 1500 * time.Microsecond
	// canvassYield is how much of a chief's pause spaces canvasses by their usual time again, up to maxYield in all.
	canvassYield, maxYield = 5 * ms, 250 * ms
	// callEach is the time between two calls of a canvass.
	callEach = ms
	// spreadAfter is how long a mark waits for a call's round to take it to the other machines.
	spreadAfter = Late
	// relayPoll is how often a chief or a relay collects answers.
	relayPoll = ms / 2
	// stragglerPoll is how often answers are collected that no call waits for.
	stragglerPoll = 2 * ms

	// never is a time long before any other.
	never = time.Duration(-1 << 61)
)

// after returns the time between two rounds among so many.
func (p pace) after(many int) time.Duration { return min(p.gap+p.each*time.Duration(many), p.most) }

// onGrid returns the first time after another that is a whole number of gaps from a third.
func onGrid(from, after, gap time.Duration) time.Duration {
	return after + gap - ((after-from)%gap+gap)%gap
}

// expecting returns the pace for a question that has lately taken so long. A repeat that crosses the answer has all the work done again.
func (p pace) expecting(took time.Duration) pace {
	p.again = max(p.again, min(2*took, p.patience/2))
	return p
}
