package rawio

import (
	"runtime"
	"time"
)

const (
	// memory is about how far back a pacer looks to tell whether it is busy.
	memory = 32 * time.Millisecond
	// longTurn is a percentage of the period. Shorter turns cost too little to be worth any delay.
	longTurn = 30
)

// A Pacer has a goroutine that takes turns nap between them, while its events come faster than one a period.
// Waking a process costs more than most events do. They then share a wake-up, a letter and a system call,
// for up to a period of delay.
type Pacer struct {
	// Grid, if set, takes the period's place while turns are long: they then begin at its multiples on the wall clock. Processes that
	// keep to one grid each find what the others sent in their last turn, so a longer wait between turns delays a letter little more.
	Grid time.Duration

	period time.Duration
	work   time.Duration // about how long the latest turns took
	recent float64       // events in about the last memory
	last   time.Time

	bell *bell // made at the first nap; nil if that failed
	rung bool
}

// NewPacer returns a pacer, which must be closed.
func NewPacer(period time.Duration) *Pacer { return &Pacer{period: period} }

// Rest follows a turn that began at a time, and took so many events. If it naps, it first lets the other
// goroutines send what the turn gave them, and afterwards lets them read what has arrived.
func (p *Pacer) Rest(began time.Time, events int) {
	p.recent = p.recent*max(0, 1-float64(began.Sub(p.last))/float64(memory)) + float64(events)
	if p.last = began; p.recent <= float64(memory/p.period) {
		return
	}
	p.Settle()
	Nap(p.nap(began, time.Since(began)), runtime.GOMAXPROCS(0) == 1)
	if !p.rung {
		p.bell, p.rung = newBell(), true
	}
	p.bell.ring()
}

// nap returns how long to rest after a turn that took so long.
func (p *Pacer) nap(began time.Time, took time.Duration) time.Duration {
	p.work += (min(took, p.period) - p.work) / 32
	if p.Grid == 0 || p.work < p.period*longTurn/100 {
		return p.period - took
	}
	return p.Grid - time.Duration(began.UnixNano()%int64(p.Grid)) - took
}

// Settle yields until the other goroutines have nothing to do, or for a period.
//
// One yield is not enough. The runtime comes back to a goroutine that has yielded after 60
// others, and some of those wake more. So it yields until a yield is over at once.
func (p *Pacer) Settle() {
	const atOnce = 3 * time.Microsecond
	began := time.Now()
	for last := time.Duration(0); last < p.period; {
		runtime.Gosched()
		now := time.Since(began)
		if now-last < atOnce {
			return
		}
		last = now
	}
}

// Close frees the pacer's descriptor.
func (p *Pacer) Close() { p.bell.close() }
