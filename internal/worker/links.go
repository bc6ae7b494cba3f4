package worker

import (
	"errors"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

const (
	// probeAfter is how long a shard may answer nothing before it is probed, and how
	// long it then has for the probe before the keeper is told.
	probeAfter = 300 * time.Millisecond
	// deadAfter is how long it must have answered nothing for a failed probe to count.
	deadAfter = 1200 * time.Millisecond
	// reprobeAfter is the wait between probes of a link that counts as dead.
	reprobeAfter = time.Second
)

// links passes a worker's store calls on, and finds the shards that it cannot reach.
//
// A call can fail for reasons that no other host would escape, such as a full disk.
// So a link is judged by a probe: the smallest read, which the keeper can make too.
// If the keeper's is answered and the worker's is not, the keeper moves the worker.
// Only a probe's failure counts, since one that is late may be waiting for bandwidth.
type links struct {
	shards  store.Shards
	loop    *loop.Loop
	changed func()
	byShard []*link // nil where no call has gone yet
}

// A link is the way to one shard.
type link struct {
	*links
	shard     int
	partition string // of the latest call, for probes to read
	calls     int    // under way
	state     linkState
	since     time.Duration // when it began to owe an answer
	probes    int           // under way
	timer     *loop.Timer
}

type linkState uint8

const (
	idle    linkState = iota
	waiting           // for an answer
	probed
	silent // the probe is late too, or has failed
	dead
)

func (ls *links) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	l := ls.begin(shard, b.Partition)
	ls.shards.Claim(shard, b, func(c store.Claim, err error) {
		l.end(err)
		done(c, err)
	})
}

func (ls *links) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	l := ls.begin(shard, c.Partition)
	ls.shards.Write(shard, c, b, func(err error) {
		l.end(err)
		done(err)
	})
}

func (ls *links) Read(shard int, q store.Query, done func(store.Page, error)) {
	l := ls.begin(shard, q.Partition)
	ls.shards.Read(shard, q, func(p store.Page, err error) {
		l.end(err)
		done(p, err)
	})
}

// begin notes a call, and returns its link.
func (ls *links) begin(shard int, partition string) *link {
	for len(ls.byShard) <= shard {
		ls.byShard = append(ls.byShard, nil)
	}
	l := ls.byShard[shard]
	if l == nil {
		l = &link{links: ls, shard: shard}
		l.timer = ls.loop.NewTimer(l.overdue)
		ls.byShard[shard] = l
	}
	l.partition = partition
	l.calls++
	if l.state == idle {
		l.wait()
	}
	return l
}

func (l *link) wait() {
	l.state, l.since = waiting, l.loop.Now()
	l.timer.Reset(probeAfter)
}

// end notes the end of a call. After a failure the link still owes an answer.
func (l *link) end(err error) {
	l.calls--
	if err != nil && !errors.Is(err, store.ErrFenced) && !errors.Is(err, store.ErrRestarted) {
		return
	}
	if l.state == dead {
		l.changed()
	}
	if l.calls > 0 {
		l.wait()
		return
	}
	l.state = idle
	l.timer.Stop()
}

// overdue runs at intervals for as long as the link owes an answer.
func (l *link) overdue() {
	if l.state == dead {
		l.timer.Reset(reprobeAfter)
	} else {
		l.timer.Reset(probeAfter)
		l.worsen(min(l.state+1, silent))
	}
	// A probe that was lost in a short outage takes long to fail. A second one, sent
	// just before, keeps that from condemning a link that has come back.
	if l.probes == 0 || l.probes == 1 && l.state == silent && l.longSilent() {
		l.probe()
	}
}

func (l *link) longSilent() bool { return l.loop.Now()-l.since >= deadAfter }

func (l *link) probe() {
	began := l.loop.Now()
	l.probes++
	l.calls++
	l.shards.Read(l.shard, store.Counter(l.partition), func(_ store.Page, err error) {
		l.probes--
		l.end(err)
		switch {
		case err == nil:
		case began < l.since: // the shard has answered something else meanwhile
		case l.longSilent():
			l.worsen(dead)
		default:
			l.worsen(silent)
		}
	})
}

func (l *link) worsen(to linkState) {
	if to > l.state {
		l.state = to
		l.changed()
	}
}

// dead reports whether the worker has given a shard up, until it answers again.
func (ls *links) dead(shard int) bool {
	return shard < len(ls.byShard) && ls.byShard[shard] != nil && ls.byShard[shard].state == dead
}

// report lists the links that are in trouble.
func (ls *links) report() (troubled []mail.Link) {
	for _, l := range ls.byShard {
		if l != nil && l.state >= silent {
			troubled = append(troubled, mail.Link{Shard: l.shard, Silent: ls.loop.Now() - l.since, Dead: l.state == dead})
		}
	}
	return troubled
}
