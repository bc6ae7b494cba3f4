// Package upkeep does what the groups of streams need of each other. No command spans two groups, so
// the rules that do are here. Any number of processes may carry them out at once, and stop at any step.
package upkeep

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

var names = streams.GroupNames()

// Groups is the groups of streams. It is safe for concurrent use.
type Groups struct {
	// Call carries a request to the group with a name.
	Call func(ctx context.Context, group string, r mail.Request) (state.Outcome, error)

	skews [streams.Groups]state.Skew
}

// A Lineage is what the catalog says of the groups' histories.
type Lineage struct {
	IDs   [streams.Groups]group.ID // an accepted loss or a revert changes a group's
	Final bool                     // none has a predecessor to which it could be reverted
}

// A Cluster reaches the groups through the catalog.
type Cluster struct {
	Catalog     *catalog.Client
	GroupClient catalog.GroupClient
}

// Call is for [Groups].
func (c Cluster) Call(ctx context.Context, name string, r mail.Request) (state.Outcome, error) {
	g, err := c.Catalog.Lookup(ctx, name)
	if err != nil {
		return state.Outcome{}, err
	}
	return c.GroupClient.Do(ctx, g, r)
}

// Sweeper returns one for groups that never sleep.
func (c Cluster) Sweeper() *Sweeper {
	return &Sweeper{Groups: Groups{Call: c.Call}, Lineage: c.lineage, Idle: func(_ context.Context, name string) bool {
		_, exists := c.Catalog.Cached(name)
		return !exists
	}}
}

func (c Cluster) lineage(ctx context.Context) (Lineage, error) {
	if err := c.Catalog.Refresh(ctx); err != nil {
		return Lineage{}, err
	}
	l := Lineage{Final: true}
	for i, name := range names {
		e, _ := c.Catalog.Entry(name)
		l.IDs[i], l.Final = e.ID, l.Final && e.Stage == catalog.Live && c.Catalog.Final(name)
	}
	return l, nil
}

func (g *Groups) answer(ctx context.Context, n int, r mail.Request) ([]byte, error) {
	r.Scope = streams.Scope
	o, err := g.Call(ctx, names[n], r)
	if r.Verb == mail.Write {
		g.skews[n].Heed(time.Now().UnixMilli(), o)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", names[n], err)
	case o.Status != state.Decided:
		return nil, fmt.Errorf("%s has not carried out a call: status %d, %q", names[n], o.Status, o.Answer)
	}
	return o.Answer, nil
}

// ask returns the answer to a query. The one for chores keeps no group awake.
func (g *Groups) ask(ctx context.Context, n int, q streams.Query) (streams.Answer, error) {
	answer, err := g.answer(ctx, n, mail.Request{Verb: mail.Read, Command: state.Command{Body: q.Encode()}, Recheck: q.Kind == streams.Chores})
	if err != nil {
		return streams.Answer{}, err
	}
	a, err := streams.DecodeAnswer(answer)
	if err != nil || a.Verdict == streams.Malformed {
		return a, unreadable(n)
	}
	return a, nil
}

// do carries out some ops in one command, and returns the result of the last.
func (g *Groups) do(ctx context.Context, n int, ops ...streams.Op) (streams.Result, error) {
	c := state.Command{ID: state.RandomID(chance.Source{}), Expires: g.skews[n].Expiry(time.Now().UnixMilli(), time.Minute)}
	for _, op := range ops {
		c.Body = op.AppendTo(c.Body)
	}
	answer, err := g.answer(ctx, n, mail.Request{Verb: mail.Write, Command: c})
	if err != nil {
		return streams.Result{}, err
	}
	results, err := streams.DecodeResults(answer)
	if err != nil || len(results) != len(ops) {
		return streams.Result{}, unreadable(n)
	}
	return results[len(ops)-1], nil
}

func unreadable(n int) error {
	return fmt.Errorf("%s has given an answer that cannot be read", names[n])
}
