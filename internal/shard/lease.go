package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// leaseTime is how long a shard answers after it told its witnesses of a count that they have noted.
const leaseTime = 5 * time.Second

var errLapsed = errors.New("it answers no calls until a witness has noted how far it has come")

// A Lease lets a shard answer calls. Work that no witness hears of could be undone in silence, and a
// shard that wakes from a long pause may have been replaced meanwhile. The zero Lease has lapsed.
type Lease struct {
	since  atomic.Pointer[time.Time]
	missed atomic.Pointer[error] // why the latest try to renew it failed
	lapse  atomic.Pointer[error] // that a renewal has ended since watch last looked

	witnesses atomic.Pointer[Witnesses] // see screen.go
	demand    rollback.Demand           // only the loop uses these two
	grant     rollback.Grant
	deputy    atomic.Pointer[http.Handler]

	tally atomic.Pointer[rollback.Tally] // see steps.go
	stall atomic.Pointer[error]

	Written Written
	changes [4096]changes // see stalled.go

	chores *chores              // of the loop that serves under it
	delay  func() time.Duration // nil if none is injected

	attachments func() uint64 // of the store's standbys; nil if it can have none
	covered     atomic.Uint64
}

// A Replicated store may have standbys, which it cannot tell apart. See [postgres.Store.Attachments].
type Replicated interface{ Attachments() uint64 }

// NewLease returns a lease on a store, which has lapsed.
func NewLease(st store.Store) *Lease {
	l := new(Lease)
	if r, ok := st.(Replicated); ok {
		l.attachments = r.Attachments
	}
	return l
}

// Attachments returns how often a standby has attached to the store.
func (l *Lease) Attachments() uint64 {
	if l.attachments == nil {
		return 0
	}
	return l.attachments()
}

// Cover is told that the witnesses have saved a count which was stored after so many attachments.
// Any earlier standby lacks that count, and would be found behind if it were promoted.
func (l *Lease) Cover(attachments uint64) { l.covered.Store(attachments) }

// IsCovered reports whether that holds for all attachments so far. Answers wait until it does.
func (l *Lease) IsCovered() bool { return l == nil || l.covered.Load() == l.Attachments() }

// Renew is told when the step began that has shown the shard to be the present one.
func (l *Lease) Renew(began time.Time) {
	if err := l.Err(); err != nil && l.since.Load() != nil {
		l.lapse.Store(&err)
	}
	l.since.Store(&began)
	l.missed.Store(nil)
}

// Soon runs a job that may block, once the turn is over. Only the witnesses may call it, in their turn.
func (l *Lease) Soon(job func()) {
	if l.chores != nil && l.chores.first == nil {
		l.chores.first = job
	} else {
		go job()
	}
}

// DeputyPath is where, on the control port, a shard witnesses others while no `up` does.
const DeputyPath = "/v1/progress/"

// SetDeputy names what answers there.
func (l *Lease) SetDeputy(h http.Handler) { l.deputy.Store(&h) }

func (l *Lease) serveDeputy(w http.ResponseWriter, r *http.Request) {
	if l == nil || l.deputy.Load() == nil {
		http.NotFound(w, r)
		return
	}
	(*l.deputy.Load()).ServeHTTP(w, r)
}

// Miss is told why a try to renew the lease has failed, and what would help.
func (l *Lease) Miss(cause error) { l.missed.Store(&cause) }

// holds reads both clocks, since the monotonic one stands still while a machine is suspended.
// A server without a lease needs none.
func (l *Lease) holds() bool {
	if l == nil {
		return true
	}
	since, now := l.since.Load(), time.Now()
	return since != nil && now.Sub(*since) < leaseTime && now.Round(0).Sub(*since) < leaseTime
}

// Err returns nil while the lease holds, and otherwise says why it does not.
func (l *Lease) Err() error {
	if l.holds() {
		return nil
	}
	if cause := l.missed.Load(); cause != nil {
		return fmt.Errorf("%w: %w", errLapsed, *cause)
	}
	return fmt.Errorf("%w: it has just started or been paused, or its machine or its store is very slow", errLapsed)
}

// watch logs when the lease lapses and when it holds again, until ctx is done.
func (l *Lease) watch(ctx context.Context, log *slog.Logger) {
	var complaint string
	var complained time.Time
	for wait := leaseTime; clock.Sleep(ctx, wait); wait = time.Second {
		err := l.Trouble()
		if brief := l.lapse.Swap(nil); brief != nil && complaint == "" {
			err = *brief
		}
		switch {
		case err == nil && complaint != "":
			log.Warn("the shard's lease holds again")
			complaint = ""
		case err != nil && (err.Error() != complaint || time.Since(complained) > complainEvery):
			log.Error("the shard's lease has lapsed", "cause", err)
			complaint, complained = err.Error(), time.Now()
		}
	}
}
