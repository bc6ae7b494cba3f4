package witness

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file calls several machines at once.

const askTimeout = rollback.Longest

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
	return gather(ctx, m.roll, machines, func(ctx context.Context, to topology.Machine, answer *T) error {
		return m.cfg.Control.Do(ctx, http.MethodPost, to.Control, path, r, answer)
	})
}

// newRoll returns what gather remembers. A dead machine would otherwise cost each step of a start a second.
func newRoll() *rollcall.Roll { return &rollcall.Roll{Timeout: askTimeout, Grace: rollback.Late} }

// gather calls some machines at once.
func gather[T any](ctx context.Context, roll *rollcall.Roll, machines []topology.Machine, call func(context.Context, topology.Machine, *T) error) []reply[T] {
	replies, names := make([]reply[T], len(machines)), make([]string, len(machines))
	for i, m := range machines {
		names[i] = m.Host
	}
	for i, got := range rollcall.Ask(ctx, roll, names, func(ctx context.Context, i int) (answer T, err error) {
		err = call(ctx, machines[i], &answer)
		return answer, err
	}) {
		replies[i] = reply[T]{names[i], got.Value, got.Err}
	}
	return replies
}

// gatherWords is gather, and takes a refusal for a sign that this machine is not cut off. So the mute are hardly waited for.
func gatherWords[T any](ctx context.Context, roll *rollcall.Roll, machines []topology.Machine, call func(context.Context, topology.Machine, *T) error) (replies []reply[T]) {
	for _, r := range gather(ctx, roll, machines, func(ctx context.Context, to topology.Machine, word *reply[T]) error {
		if word.err = call(ctx, to, &word.answer); word.isUp() {
			return nil
		}
		return word.err
	}) {
		replies = append(replies, reply[T]{r.host, r.answer.answer, cmp.Or(r.err, r.answer.err)})
	}
	return replies
}
