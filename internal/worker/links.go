package worker

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// links passes a worker's store calls on, and measures each shard. It is the only place
// where a worker does that: its nodes read the gauges, and its reports carry them.
//
// A call can fail for reasons that no other host would escape, such as a full disk. So a
// shard that owes an answer is probed with the smallest read, which the keeper can make
// too. If the keeper's is answered and the worker's is not, the keeper moves the worker.
type links struct {
	shards  store.Shards
	multi   store.MultiShards // nil if the store has no multi-calls
	loop    *loop.Loop
	changed func()  // told that the report has news
	failed  func()  // told that a write has failed
	byShard []*link // nil where no call has gone yet
}

// A link is the way to one shard.
type link struct {
	links *links
	shard int
	queue *record.Queue // nil unless some node's record is there
	timer *loop.Timer   // runs while anything is owed

	calls  health.Debt  // of every kind
	writes health.Gauge // claims and writes
	held   bool         // the shard holds answers for its witnesses, for longer than store.Timeout

	// Probes go where the latest calls went.
	partition string
	claim     store.Claim
	probes    int // that are under way
}

func (ls *links) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	l := ls.to(shard)
	began := l.beginWrite(b.Partition)
	ls.shards.Claim(shard, b, func(c store.Claim, err error) {
		l.endWrite(began, record.Judged(err))
		done(c, err)
	})
}

func (ls *links) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	l := ls.to(shard)
	l.claim = c
	began := l.beginWrite(c.Partition)
	ls.shards.Write(shard, c, b, func(err error) {
		l.endWrite(began, record.Judged(err))
		done(err)
	})
}

func (ls *links) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	l := ls.to(shard)
	l.claim = frames[len(frames)-1].Writes[0].Claim
	began := l.beginWrite(l.claim.Partition)
	ls.multi.WriteFrames(shard, frames, func(verdicts []store.Verdicts) {
		l.endWrite(began, slices.ContainsFunc(verdicts, func(v store.Verdicts) bool { return v.Any(record.Judged) }))
		done(verdicts)
	})
}

func (ls *links) Read(shard int, q store.Query, done func(store.Page, error)) {
	l := ls.to(shard)
	l.begin(q.Partition)
	ls.shards.Read(shard, q, func(p store.Page, err error) {
		l.end(record.Judged(err))
		done(p, err)
	})
}

func (ls *links) MultiRead(shard int, queries []store.Query, done func([]store.Result)) {
	l := ls.to(shard)
	l.begin(queries[0].Partition)
	ls.multi.MultiRead(shard, queries, func(results []store.Result) {
		l.end(slices.ContainsFunc(results, func(r store.Result) bool { return record.Judged(r.Err) }))
		done(results)
	})
}

// to returns the link to a shard.
func (ls *links) to(shard int) *link {
	for len(ls.byShard) <= shard {
		ls.byShard = append(ls.byShard, nil)
	}
	if ls.byShard[shard] == nil {
		l := &link{links: ls, shard: shard}
		l.timer = ls.loop.NewTimer(l.overdue)
		ls.byShard[shard] = l
	}
	return ls.byShard[shard]
}

// report lists the links that are in doubt.
func (ls *links) report() (doubted []mail.Link) {
	for _, l := range ls.byShard {
		if l != nil && l.inDoubt() {
			doubted = append(doubted, mail.Link{Shard: l.shard, Silent: l.calls.Owed(l.now())})
		}
	}
	return doubted
}

// latencies lists the shards that the worker has written to.
func (ls *links) latencies() (all []mail.Latency) {
	for _, l := range ls.byShard {
		if l != nil && l.writes.Average() != 0 {
			all = append(all, mail.Latency{Shard: l.shard, Average: l.writes.Average()})
		}
	}
	return all
}

func (l *link) now() time.Duration { return l.links.loop.Now() }

// inDoubt reports whether a call is overdue, and the probe that followed it is too.
func (l *link) inDoubt() bool { return l.calls.Owed(l.now()) >= 2*health.Doubt }

func (l *link) begin(partition string) {
	l.partition = partition
	l.calls.Ask(l.now())
	if !l.timer.Active() {
		l.timer.Reset(health.Doubt)
	}
}

func (l *link) beginWrite(partition string) (began time.Duration) {
	l.begin(partition)
	l.writes.Ask(l.now())
	return l.now()
}

func (l *link) end(answered bool) {
	if !answered {
		return
	}
	if l.inDoubt() {
		l.links.changed()
	}
	l.calls.Pay()
	if !l.writes.Owing() {
		l.timer.Stop()
	}
}

func (l *link) endWrite(began time.Duration, answered bool) {
	if answered {
		l.measure(l.now() - began)
	} else {
		l.links.failed()
	}
	l.end(answered)
	if answered && !l.held && l.writes.Falling() {
		l.probeWrites() // so that the timers which a slow store has stretched do not outlast it
	}
}

// measure is told how long a write took. Beyond what the shard is given, that was a pause of the worker's.
func (l *link) measure(took time.Duration) {
	if took > store.Timeout || l.held {
		s, ok := l.links.shards.(store.Holding)
		l.held = ok && s.IsHolding(l.shard)
	}
	switch {
	case !l.held:
		l.writes.Answered(min(took, store.Timeout))
	case took > health.Stall:
		l.writes.Answered(min(took, store.Longest))
	default: // a probe or a copy needs no step of its own, and says nothing of what a vote will take
		l.writes.Pay()
	}
}

// overdue runs at intervals for as long as the shard owes an answer. It probes each time,
// so that one lost call does not condemn a link that works.
func (l *link) overdue() {
	now := l.now()
	l.timer.Reset(l.interval() - l.calls.Owed(now)%health.Doubt)
	if l.inDoubt() && l.calls.Owed(now) <= health.Absence {
		l.links.changed() // after that the regular reports will do
	}
	if l.calls.Owed(now) >= health.Doubt {
		l.probes++
		l.links.Read(l.shard, store.Counter(l.partition), func(store.Page, error) { l.probes-- })
	}
	if l.writes.Owed(now) >= l.writes.HedgeAfter(health.Doubt) {
		l.probeWrites()
	}
}

// interval grows while earlier probes are still under way. A shard that is short of cores owes all its
// workers an answer, and their probes and reports would take the rest. The keeper may condemn the link
// once it has been silent for store.Timeout, so a probe goes just before that, and a report just after.
func (l *link) interval() time.Duration {
	switch owed := max(l.calls.Owed(l.now()), l.writes.Owed(l.now())); {
	case l.probes == 0:
	case owed >= store.Timeout:
		return health.Stall
	case owed < store.Timeout-2*health.Doubt:
		return 2 * health.Doubt
	}
	return health.Doubt
}

// probeWrites makes an empty write, which changes nothing whether or not its claim still
// stands. Until there is a claim, the bids that the nodes repeat do as well.
func (l *link) probeWrites() {
	if l.claim.Incarnation != 0 {
		l.probes++
		l.links.Write(l.shard, l.claim, store.Batch{}, func(error) { l.probes-- })
	}
}
