package lsm

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
)

// What warming may read, in plain bytes, and how many reads it has in flight.
const (
	warmBlocks  = 2 << 20
	warmIndexes = 1 << 20
	warmHistory = 128 << 10
	warmReads   = 8

	// While the worker has no bandwidth to spare, it looks again after about warmPause, and reads once in warmPatience.
	warmPause    = 20 * time.Millisecond
	warmPatience = health.Doubt
	// indexShare is about how many times larger than its index a table of short rows is.
	indexShare = 20
)

// warming is the part of a Tree that fills the cache of a new leader, newest runs first.
// Rare rows take most of a table, so it reads the index, and then only the other blocks.
type warming struct {
	cold    []warmRead // that it has yet to ask for
	reading int        // how many it waits for
	room    int        // bytes of blocks that it may still plan to read

	pause    *loop.Timer
	lastRead time.Duration
}

// A warmRead is a span of a table.
type warmRead struct {
	table table
	span  span
}

// Warm reports whether what Open started has been loaded.
func (t *Tree) Warm() bool { return t.Ready() && len(t.cold) == 0 && t.reading == 0 }

// planWarming lists the newest tables' indexes, and the end of the history.
func (t *Tree) planWarming() {
	t.pause, t.lastRead = t.job.Loop.NewTimer(t.resumeWarming), t.job.Loop.Now()
	t.room = min(warmBlocks/t.limits.scale, t.cache.limit/4)
	indexes := min(warmIndexes/t.limits.scale, t.cache.limit/4)
	for _, r := range slices.Backward(t.manifest.runs) {
		for _, tb := range r.tables {
			indexes -= tb.size / indexShare
			switch {
			case indexes < 0:
			case tb.id.Pieces <= smallTable && tb.size <= t.room:
				t.room -= tb.size
				t.cold = append(t.cold, warmRead{tb, tb.whole()})
			default:
				t.cold = append(t.cold, warmRead{tb, tb.span(0, 1)})
			}
		}
	}
	history := min(warmHistory/t.limits.scale, t.cache.limit/8)
	for _, v := range slices.Backward(t.manifest.volumes) {
		tb := v.table()
		pieces := history / tb.whole().each
		if pieces <= 0 || isBundle(v.id) {
			return
		}
		history -= tb.size
		t.cold = append(t.cold, warmRead{tb, tb.span(max(int(tb.id.Pieces)-pieces, 0), int(tb.id.Pieces))})
	}
}

// warm leaves no read in the worker's queue. A worker may become the leader of dozens of groups at
// once, and their calls and replays would wait behind all that any of them might come to need.
func (t *Tree) warm() {
	for l := t.job.Loop; len(t.cold) > 0 && t.reading < warmReads; t.lastRead = l.Now() {
		if t.cfg.MayWarm != nil && !t.cfg.MayWarm() {
			t.pause.Within(l.Jitter(warmPause))
			return
		}
		if !t.job.Scheduler.Spare() && l.Now() < t.lastRead+warmPatience {
			t.pause.Within(l.Jitter(warmPause))
			return
		}
		r := t.cold[0]
		t.cold = t.cold[1:]
		t.reading++
		t.warmSpan(r, r.span)
	}
}

// resumeWarming is warm where no fetch has ended, so that nobody would be told if it is done.
func (t *Tree) resumeWarming() {
	if t.warm(); t.Warm() && !t.job.Loop.Closed() {
		t.cfg.Wake()
	}
}

// warmSpan waits for the pieces of sp, which is what remains of r.
func (t *Tree) warmSpan(r warmRead, sp span) {
	for sp.from < sp.to && t.cache.peek(pieceID{sp.table, sp.from}) != nil {
		sp.from++
	}
	if sp.from == sp.to {
		t.reading--
		t.warmed(r)
		return
	}
	f := t.fetches[pieceID{sp.table, sp.from}]
	if f == nil {
		f = t.fetch(sp, record.Call)
	}
	f.then = append(f.then, func() {
		sp.from = min(f.span.to, sp.to)
		t.warmSpan(r, sp)
		t.warm()
	})
}

// warmed protects the blocks that r has brought, or if that was an index plans to read its blocks.
func (t *Tree) warmed(r warmRead) {
	tb := r.table
	if tb.history {
		return
	}
	for n := max(r.span.from, 1); n < r.span.to; n++ {
		t.settle(pieceID{tb.id, n})
	}
	x, _ := t.cache.peek(pieceID{tb.id, 0}).(*index)
	if x == nil || r.span.to > 1 {
		return
	}
	first := tb.first
	for i, last := range x.lasts {
		rare := t.cfg.Rare(first) && t.cfg.Rare(last)
		first = last
		if !rare && t.room > 0 {
			t.planBlock(tb, 1+i)
		}
	}
}

// planBlock adds a block to the last read if it can, and otherwise makes it a read of its own.
func (t *Tree) planBlock(tb table, n int) {
	sp := tb.span(n, n+1)
	t.room -= sp.size()
	if len(t.cold) > 0 {
		last := &t.cold[len(t.cold)-1].span
		if last.table == tb.id && last.to == n && last.to-last.from < readAhead {
			last.to++
			return
		}
	}
	t.cold = append(t.cold, warmRead{tb, sp})
}

// settle protects a cached block of state, unless its rows are rare.
func (t *Tree) settle(id pieceID) {
	b, _ := t.cache.peek(id).(*block)
	if b == nil || len(b.starts) == 0 {
		return
	}
	first, last := b.rowAt(b.starts[0]), b.rowAt(b.starts[len(b.starts)-1])
	if !t.cfg.Rare(first.key) || !t.cfg.Rare(last.key) {
		t.cache.get(id)
	}
}
