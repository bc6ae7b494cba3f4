package progress

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/circle"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
)

// This file calls several machines at once.

const (
	askTimeout = time.Second
	// mutePatience is how long a machine is waited for whose last call timed out.
	mutePatience = 100 * time.Millisecond
)

// A reply is the outcome of a call to one machine.
type reply[T any] struct {
	host   string
	answer T
	err    error
}

func (r reply[T]) succeeded() bool { return r.err == nil }

// isUp reports whether the machine has refused the call, as one does that has yet to join.
func (r reply[T]) isUp() bool {
	_, refused := errors.AsType[*httpjson.Problem](r.err)
	return refused
}

func hosts[T any](replies []reply[T]) (hosts []string) {
	for _, r := range replies {
		hosts = append(hosts, r.host)
	}
	return hosts
}

// byRank parts the replies of the witnesses from those of the other machines.
func byRank[T any](witnesses []topology.Machine, replies []reply[T]) (ofWitnesses, ofOthers []reply[T]) {
	for _, r := range replies {
		if isAmong(witnesses, r.host) {
			ofWitnesses = append(ofWitnesses, r)
		} else {
			ofOthers = append(ofOthers, r)
		}
	}
	return ofWitnesses, ofOthers
}

func isAmong(machines []topology.Machine, host string) bool {
	return slices.ContainsFunc(machines, func(m topology.Machine) bool { return m.Host == host })
}

func (m *Mirror) circle() *circle.Circle { return m.circles.Of(m.cfg.Topology(), m.cfg.Self) }

func (m *Mirror) otherWitnesses() []topology.Machine { return m.circle().Witnesses }

// ask makes one call of some machines at once.
func ask[T any](ctx context.Context, m *Mirror, machines []topology.Machine, path string, r report) []reply[T] {
	return gather(ctx, &m.mute, machines, func(ctx context.Context, to topology.Machine, answer *T) error {
		return m.cfg.Control.Do(ctx, http.MethodPost, to.Control, path, r, answer)
	})
}

// gather calls some machines at once. Those whose last call timed out are hardly waited for once another has
// answered, or a dead one would cost each step of a start a second. The calls run on, so one that is back
// is waited for from the next round, as if it had come a moment later. mute says which those are, by host.
func gather[T any](ctx context.Context, mute *sync.Map, machines []topology.Machine, call func(context.Context, topology.Machine, *T) error) []reply[T] {
	arrivals := make(chan reply[T], len(machines))
	arrived, awaited := map[string]reply[T]{}, map[string]bool{}
	for _, w := range machines {
		if is, _ := mute.Load(w.Host); is != true {
			awaited[w.Host] = true
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			got := reply[T]{host: w.Host}
			got.err = call(ctx, w, &got.answer)
			mute.Store(w.Host, got.err != nil && ctx.Err() != nil)
			arrivals <- got
		}()
	}

	waiting, stop := context.WithCancel(ctx)
	defer stop()
	var answered bool
	for range machines {
		select {
		case <-waiting.Done():
		case got := <-arrivals:
			arrived[got.host], answered = got, answered || got.err == nil
			if delete(awaited, got.host); answered && len(awaited) == 0 {
				defer time.AfterFunc(mutePatience, stop).Stop()
			}
		}
	}
	replies := make([]reply[T], len(machines))
	for i, w := range machines {
		got, ok := arrived[w.Host]
		if !ok {
			got = reply[T]{host: w.Host, err: context.DeadlineExceeded}
		}
		replies[i] = got
	}
	return replies
}
