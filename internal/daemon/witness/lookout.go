package witness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/tally"
)

const (
	// Looks are lookEvery apart, and lookEach more for each machine that is asked. The calls that come
	// meanwhile share the next. So a shard asks under 4,000 questions a second.
	lookEvery = 4 * time.Millisecond
	lookEach  = 250 * time.Microsecond
	// A quiet shard looks less often if its store is slow. Each look is to be over lookMargin before its first call is.
	lookMargin = time.Millisecond
	// circleEach is lookEach when a large cluster's whole circle is asked, which must cost no more than glances do.
	circleEach = 1500 * time.Microsecond
	// lookPatience is how long a look waits for a machine, and slowPatience for one that has been slow.
	lookPatience = 250 * time.Millisecond
	slowPatience = 20 * time.Millisecond
	// manyFronts is how many machines without shards are unlikely to fall silent together.
	manyFronts = 4
	// maxPause is how late a turn of the shard's loop may be, before that counts as a leap.
	maxPause = 1500 * time.Millisecond
	// stragglerPoll is how often answers are collected that no call waits for.
	stragglerPoll = 2 * time.Millisecond
)

// A lookout finds out that its shard's machine has been resumed from a snapshot of its memory.
//
// The machine's own clocks may hide that, and its lease then seems to hold. Any other machines may have
// gone back with it, and see nothing amiss. So a call is answered only once every machine of the shard's circle
// has been asked, after the call came, whether it has seen the shard come further. In a small cluster that is all of them.
//
// A dead machine must not stop the cluster, so each has only a limited time to say so. One that has
// been silent is asked all the same, since that may be the snapshot's memory of it.
//
// Those that answer in time may have been cut off, and know no better. But their clocks have leapt ahead. The
// last count must then be noted again, as after any long pause. That needs a witness, and waits longer for the rest.
//
// In a large cluster a glance will do as a rule: the machine in each of three seats says that it knows no better.
// The other machines are asked by a [census], and for critical calls the shard also asks each itself, in a [canvass].
//
// The lookout has no goroutine. The shard's loop calls tend in every turn.
type lookout struct {
	patience time.Duration
	step     func() tally.Step // the last that the shard has stored, if any; only its loop calls it

	told   atomic.Pointer[History] // the latest that any machine may have been told
	given  atomic.Pointer[receipt] // the latest
	behind atomic.Bool             // some machine knows better, and that is for good
	absent atomic.Bool             // an absence could not be accounted for, and that is for good too
	doubts chan struct{}           // has a value if the last count should be noted again
	// forsaken is nil unless no `up` notes the shard's counts. See deputy.go.
	forsaken atomic.Pointer[proxy]

	mu sync.Mutex
	questioner
	others map[string]*other // by host
	circle []*other
	seats  [][]*other
	noted  time.Time // when the shard began to tell of the last count that was noted
	leapt  time.Time // when a clock was last seen to leap

	absence absence

	seenStep tally.Step // the highest that any machine has said it knows of

	looks   []*look   // under way
	covered uint64    // the last call that a look has been begun for
	next    time.Time // when another look may begin
	retry   time.Time // when one is due for the calls that have been left waiting
	wary    time.Time // when a glance last fell short; zero once a whole look has passed since
	swept   time.Time // when the whole circle was last asked

	canvass  canvass
	contacts map[string]contact // by host

	roundTrip time.Duration // to the last look's first answer
	tended    time.Time
}

// A look is one round of questions.
type look struct {
	calls    uint64 // that it can clear
	began    time.Time
	isGlance bool
	widened  bool // it is a glance that has called for a whole look

	due      map[*other]time.Time // each until it answers or fails
	fronts   map[*other]bool      // see promptFronts
	quorum   int                  // how many more seeds must answer, before a machine that has been prompt is done without
	prompt   map[*other]bool      // those, until they answer or fail
	heard    []*other             // those that have answered
	answered bool
	failed   bool
}

// newLookout returns the lookout of a shard, which has nobody to ask until it is given a receipt.
func newLookout(q questioner) *lookout {
	l := &lookout{patience: lookPatience, doubts: make(chan struct{}, 1), questioner: q, others: map[string]*other{}, contacts: map[string]contact{}}
	l.given.Store(&receipt{})
	l.step = func() tally.Step { return 0 }
	return l
}

// tend does what is due, without waiting. It returns how soon it should be called again.
func (l *lookout) tend(ctx context.Context, lease *shard.Lease) (again time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.collect(); l.step().Lacks(l.seenStep) {
		l.behind.Store(true)
	}
	now := time.Now()
	l.noticePause(now)
	l.noticeAbsence()
	l.expire(now)
	l.looks = slices.DeleteFunc(l.looks, func(k *look) bool { return l.conclude(k, now, lease) })

	again = CountEvery
	if calls := lease.Calls(); !lease.IsClear(calls) && !l.behind.Load() && (calls > l.covered || len(l.looks) == 0) {
		if again = l.next.Sub(now); calls == l.covered {
			again = max(again, l.retry.Sub(now))
		}
		if again <= 0 {
			l.begin(calls, now, lease.Leisure())
		}
	}
	if l.chase(ctx, now) {
		again = min(again, stragglerPoll)
	}
	if again = min(again, l.tendCanvass(ctx, now, &lease.Critical), l.tendCensus(ctx, now, &lease.Census)); len(l.looks) > 0 {
		return 0
	}
	return again
}

// noticePause has a large cluster's shard doubt a pause that its own clocks show, though its lease outlasts that.
func (l *lookout) noticePause(now time.Time) {
	//guard:pause-that-clocks-show-has-every-machine-asked false
	if len(l.seats) > 0 && !l.tended.IsZero() && max(now.Sub(l.tended), now.Round(0).Sub(l.tended)) > CountEvery+maxPause {
		l.leapt = now
		l.doubt()
	}
	l.tended = now
}

func (l *lookout) doubt() {
	select {
	case l.doubts <- struct{}{}:
	default:
	}
}

// begin begins a look for some calls.
func (l *lookout) begin(calls uint64, now time.Time, leisure time.Duration) {
	//guard:look-asks-every-machine l.circle => l.circle[:min(4, len(l.circle))]
	k, asked := &look{calls: calls, began: now, due: map[*other]time.Time{}}, l.circle
	if seated := l.seated(); seated != nil {
		//guard:glance-needs-every-seat seated => seated[:1]
		k.isGlance, asked = true, seated
	} else {
		k.fronts, k.quorum, k.prompt = promptFronts(asked), l.given.Load().Quorum, map[*other]bool{}
		for _, o := range asked {
			if !o.failed && !o.wasLate() {
				k.prompt[o] = true
			}
		}
	}
	for _, o := range asked {
		k.due[o] = now.Add(l.patience)
		if o.isSlow() {
			//guard:machine-that-has-been-silent-is-still-waited-for now
			k.due[o] = now.Add(slowPatience)
		}
		if l.absence.open {
			k.due[o] = now.Add(askTimeout)
		}
		l.ask(o, k, now)
	}
	// Nothing waits for these. They show who is prompt, and have each clock read, before any is needed.
	if now.Sub(l.swept) >= CountEvery {
		l.swept = now
		for _, o := range l.circle {
			if _, isAsked := k.due[o]; !isAsked && k.isGlance {
				l.ask(o, nil, now)
			}
		}
	}
	l.looks, l.covered = append(l.looks, k), calls
	each := lookEach
	if len(l.seats) > 0 && !k.isGlance {
		each = circleEach
	}
	// If even the first answers are slow, the machines are overloaded, and are asked less.
	l.next = now.Add(max(lookEvery+each*time.Duration(len(asked)), min(l.roundTrip, mutePatience), leisure-l.roundTrip-lookMargin))
}

// seated returns the first prompt machine of each seat, or nil if a glance will not do.
func (l *lookout) seated() (seated []*other) {
	//guard:glance-that-falls-short-calls-for-whole-look false
	if !l.wary.IsZero() {
		return nil
	}
	if l.absence.open {
		return nil
	}
	for _, seat := range l.seats {
		i := slices.IndexFunc(seat, func(o *other) bool { return !o.failed && !o.isSlow() })
		if i < 0 { // all have been slow, as after a stall of this machine
			i = slices.IndexFunc(seat, func(o *other) bool { return !o.failed && o.last < slowPatience })
		}
		if i < 0 {
			return nil
		}
		seated = append(seated, seat[i])
	}
	return seated
}

// promptFronts returns the machines that a look waits for beyond their deadlines, until one without shards has answered.
// Those are the least likely to be in a snapshot with a shard, and to a machine that has just been resumed, all of them may seem slow.
func promptFronts(machines []*other) map[*other]bool {
	prompt, fronts := map[*other]bool{}, 0
	for _, o := range machines {
		if o.Shards > 0 {
			continue
		}
		if fronts++; !o.wasLate() {
			prompt[o] = true
		}
	}
	//guard:look-waits-longer-for-first-of-many-machines-without-shards true
	if fronts < manyFronts {
		return nil
	}
	return prompt
}

// hear is told that a machine has answered, or has failed to.
func (k *look) hear(o *other, answered bool) {
	k.answered, k.failed = k.answered || answered, k.failed || !answered
	if delete(k.due, o); answered {
		k.heard = append(k.heard, o)
	}
	if delete(k.prompt, o); answered && o.isSeed {
		k.quorum--
	}
	if delete(k.fronts, o); answered && o.Shards == 0 {
		clear(k.fronts)
	}
}

// conclude reports whether a look is over. If it allows that, its calls may be answered. Otherwise they wait for the next.
func (l *lookout) conclude(k *look, now time.Time, lease *shard.Lease) (over bool) {
	var passed bool
	switch {
	case k.isGlance:
		// Silence and failure are just what a resumed machine meets outside its snapshot.
		if !k.widened && (k.failed || len(k.due) > 0 && now.Sub(k.began) >= slowPatience) {
			k.widened, l.wary, l.covered = true, now, 0
		}
		over, passed = len(k.due) == 0 || k.failed || lease.IsClear(k.calls), len(k.due) == 0 && !k.failed
	case len(k.due) == 0:
		//guard:look-needs-answer k.answered => true
		over, passed = true, k.answered
	//guard:only-most-seeds-cut-machines-time-short k.quorum <= 0 => true
	case k.answered && len(k.fronts) == 0 && (k.quorum <= 0 || len(k.prompt) == 0) && k.isOverdue(now):
		for o := range k.due {
			o.giveUp()
		}
		over, passed = true, true
	}
	if passed && !k.isGlance && !k.began.Before(l.wary) {
		l.wary = time.Time{}
	}
	//guard:only-look-that-finds-nothing-clears-calls !l.behind.Load() => true
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again !l.doubtsItsClock() => true
	if passed && !l.behind.Load() && !l.doubtsItsClock() && l.accountForAbsence(k, now) {
		lease.Clear(k.calls)
	} else if over {
		l.retry = now.Add(mutePatience)
	}
	return over
}

func (k *look) isOverdue(now time.Time) bool {
	for _, due := range k.due {
		if now.Before(due) {
			return false
		}
	}
	return true
}

// doubtsItsClock reports whether another clock has leapt since the last count was noted. The caller holds mu.
func (l *lookout) doubtsItsClock() bool { return !l.leapt.IsZero() && !l.leapt.Before(l.noted) }

func (l *lookout) isInDoubt() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.doubtsItsClock()
}

// other returns what is known of a machine. The caller holds mu.
func (l *lookout) other(host string) *other {
	if l.others[host] == nil {
		l.others[host] = &other{}
	}
	return l.others[host]
}

// follow is told that a count was noted, and when its round began.
func (l *lookout) follow(began time.Time, given receipt) {
	last := l.given.Swap(&given)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.excuseAbsence(began, given.Steady)
	l.noted, l.retry, l.circle, l.seats = began, time.Time{}, nil, make([][]*other, len(given.Seats))
	for _, m := range given.Others {
		o := l.other(m.Host)
		o.isSeed = slices.Contains(given.Seeds, m.Host)
		if l.circle = append(l.circle, o); o.Machine != m {
			o.Machine = m
			l.post.find(m.Control)
		}
	}
	for i, seat := range given.Seats {
		for _, host := range seat {
			l.seats[i] = append(l.seats[i], l.other(host))
		}
	}
	if given.Digest != last.Digest {
		for _, m := range given.Rest {
			l.post.find(m.Control)
		}
	}
}

// settleDoubts calls repeat whenever the last count should be noted again, until ctx is done.
func (l *lookout) settleDoubts(ctx context.Context, repeat func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.doubts:
		}
		repeat() // a refusal is repeated to the count that follows
		clock.Sleep(ctx, mutePatience)
	}
}

func (l *lookout) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.post.close()
}
