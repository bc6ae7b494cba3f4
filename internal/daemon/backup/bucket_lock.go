package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// lockLease is how long a lock's holder may show no life before another takes it for dead. It shows some four times as often.
const lockLease = 20 * time.Second

var (
	errLockLost = errors.New("another `mayfly` has taken the series over, since this one was silent")
	errLocked   = errors.New("it is in use by another `mayfly`")
)

// A holder has one of a series' locks.
type holder struct {
	Lock      string `json:"lock"`
	Shared    bool   `json:"shared,omitempty"`
	Alongside bool   `json:"alongside,omitempty"`
	Beat      int    `json:"beat"`
}

func (h holder) excludes(other holder) bool {
	return h.Lock == other.Lock && !(h.Shared && other.Shared) && !(h.Alongside && other.Alongside)
}

// heldLocks are the IDs under which a session holds its locks.
type heldLocks struct{ ids sync.Map }

func (h *heldLocks) areAllIn(x index) bool {
	for id := range h.ids.Range {
		if _, ok := x.Holders[id.(string)]; !ok {
			return false
		}
	}
	return true
}

// lock compares no clocks: it watches the holders that are in its way. So it waits for a dead one even with LOCK_NB.
func (b bucket) lock(ctx context.Context, series, name string, how int) (unlock func(), _ error) {
	type sighting struct {
		beat int
		at   time.Time
	}
	id, own, seen := rand.Text(), holder{Lock: name, Shared: how&syscall.LOCK_SH != 0, Alongside: how&lockAlongside != 0}, map[string]sighting{}
	var isAlive bool
	take := func(x *index) (err error) {
		maps.DeleteFunc(x.Holders, func(other string, h holder) bool {
			if other == id || !h.excludes(own) {
				return false
			}
			last, known := seen[other]
			if !known || last.beat != h.Beat {
				isAlive, seen[other] = isAlive || known, sighting{h.Beat, time.Now()}
			} else if time.Since(last.at) > b.lease {
				return true
			}
			err = errLocked
			return false
		})
		if x.Holders == nil {
			x.Holders = map[string]holder{}
		}
		x.Holders[id] = own
		return err
	}
	for {
		_, err := b.update(series, take)
		if err == nil {
			break
		} else if err != errLocked {
			return nil, err
		} else if isAlive && how&syscall.LOCK_NB != 0 || !clock.Sleep(ctx, leastRest/2) {
			return nil, fmt.Errorf("%s: %w", b.describe(path.Join(series, name)), err)
		}
	}
	b.held.ids.Store(id, nil)
	life, end := context.WithCancel(b.ctx)
	var beating sync.WaitGroup
	beating.Go(func() { b.beat(life, series, id) })
	return func() {
		end()
		beating.Wait()
		b.held.ids.Delete(id)
		b.tidy(func(b bucket) error { // or else it is taken for dead in time
			_, err := b.update(series, func(x *index) error { delete(x.Holders, id); return nil })
			return err
		})
	}, nil
}

// beat shows that a holder lives, until ctx is done. It ends the session if the lock has been lost.
func (b bucket) beat(ctx context.Context, series, id string) {
	for clock.Sleep(ctx, b.lease/4) {
		brief, cancel := context.WithTimeout(ctx, b.lease/2)
		_, err := b.aside(brief).update(series, func(x *index) error {
			h, ok := x.Holders[id]
			if !ok {
				return errLockLost
			}
			h.Beat++
			x.Holders[id] = h
			return nil
		})
		if cancel(); err == errLockLost {
			b.failed(series, err)
			return
		}
	}
}
