package gateway

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An echo is a cluster with a ledger's routes, and one group of another machine that repeats what it is sent.
type echo struct{ *ledgertest.Cluster }

var echoGroup = group.Group{ID: 7, Name: "e", Machine: "echo", Shards: []int{0}}

func (e echo) Cached(name string) (group.Group, bool) {
	g, err := e.Lookup(context.Background(), name)
	return g, err == nil
}

func (e echo) Lookup(ctx context.Context, name string) (group.Group, error) {
	if name == echoGroup.Name {
		return echoGroup, nil
	}
	return e.Cluster.Lookup(ctx, name)
}

func (e echo) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if g.ID == echoGroup.ID {
		return state.Outcome{Status: state.Decided, Answer: fmt.Appendf(nil, "%s,%s,%s", r.Scope, r.ID, r.Body)}, nil
	}
	return e.Cluster.Do(ctx, g, r)
}

func TestEachApplicationReachesOnlyItsOwnMachinesGroups(t *testing.T) {
	say := Endpoint{
		Name: "say", Method: "POST", Path: "/v1/routes/{route}/echoes/{scope}", Machine: "echo",
		Parse: func(r *Request) (state.Command, Renderer, error) {
			return state.Command{Scope: r.PathValue("scope"), Body: bytes.Clone(r.Body)}, func(r *Reply, _ state.Command, o state.Outcome) error {
				r.Begin(200)
				r.Text("said", string(o.Answer))
				r.End()
				return nil
			}, nil
		},
	}
	cluster := echo{ledgertest.New("r")}
	g := New(append([]Endpoint{say}, Bookings...), Backend{GroupClient: cluster, Catalog: cluster}, auth.Security{}, Limits{})
	for range 2 { // before and after the gateway has come to know the groups
		if w := direct(g, "POST", "r/echoes/s", "k", "hello"); w.Code != 404 {
			t.Errorf("an echo of a ledger: %d %s", w.Code, w.Body)
		}
		if w := direct(g, "PUT", "e/sailings/s", "k", `{"seats":5}`); w.Code != 404 {
			t.Errorf("a sailing of an echo: %d %s", w.Code, w.Body)
		}
		if w := direct(g, "POST", "e/echoes/a%2Fb", "k", "hello"); w.Body.String() != `{"said":"a/b,k,hello"}`+"\n" {
			t.Errorf("an echo: %d %s", w.Code, w.Body)
		}
		if w := direct(g, "PUT", "r/sailings/s", "k", `{"seats":5}`); w.Code != 201 {
			t.Errorf("a sailing: %d %s", w.Code, w.Body)
		}
	}
}
