package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// groupWith returns a group with no leader, whose first nodes have the causes.
func groupWith(name string, voters int, causes ...keeper.Cause) keeper.GroupView {
	g := keeper.GroupView{Group: group.Group{Name: name, Shards: []int{3, 4, 5, 6, 7}}, Voters: voters}
	for i, shard := range g.Shards {
		g.Nodes = append(g.Nodes, keeper.NodeView{Node: group.Node(i + 1), Shard: shard, Trouble: "it is\x1bunwell"})
	}
	for i, cause := range causes {
		g.Nodes[i].Cause = cause
	}
	return g
}

func TestStatusSaysWhy(t *testing.T) {
	serving := groupWith("a", 3, keeper.NoWorker, keeper.ShardSilent)
	serving.Serving = true
	routes := Routes{Unreachable: []string{"keeper-1"}, Routes: []Route{
		describe(serving, nil),
		describe(groupWith("b", 2, keeper.ShardSilent, keeper.NoWorker, keeper.NoWorker), nil),
		describe(groupWith("c", 5, keeper.Trouble, "", keeper.Trouble), nil),
		unstaffed(group.Group{Name: "d"}),
	}}
	var text strings.Builder
	routes.WriteTable(&text)
	const want = `1 of 4 routes are serving.

b is not serving: no quorum: 2 of 5 nodes can vote; node 1: store-3 does not answer its writes; nodes 2, 3: it is waiting for a worker
c is not serving: no leader; nodes 1, 3: it is unwell
d is not serving: no keeper has reported on it
a is serving, but node 2: store-4 does not answer its writes
no answer from keeper-1
`
	if !strings.HasSuffix(text.String(), want) {
		t.Errorf("status:\n%s", &text)
	}
}

func TestEveryCauseHasWords(t *testing.T) {
	said := map[string]bool{routeTrouble(groupWith("a", 5)): true}
	for _, cause := range keeper.Causes {
		g := groupWith("a", 5, cause)
		g.Cause = cause
		if cause == keeper.NoCommit {
			g.Leader = 1
		}
		trouble := routeTrouble(g)
		if said[trouble] {
			t.Errorf("%s: %q", cause, trouble)
		}
		said[trouble] = true
	}
}

func TestHealthGivesNoReasonsToStrangers(t *testing.T) {
	m := newMockup(t, 5, 1)
	m.routes.gather = func(context.Context) Routes {
		return Routes{Routes: []Route{unstaffed(group.Group{Name: "secret-route"})}}
	}
	for _, test := range []struct {
		token, bearer, host string
		told                bool
	}{
		{"t", "t", "example.com", true},
		{"t", "", "localhost", false},
		{"", "", "localhost", true},
		{"", "", "rebound.example.com", false},
	} {
		r, w := httptest.NewRequest("GET", "http://"+test.host+"/healthz", nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+test.bearer)
		m.Handler(auth.Security{Token: test.token}).ServeHTTP(w, r)
		if w.Code != http.StatusServiceUnavailable || strings.Contains(w.Body.String(), "secret-route") != test.told {
			t.Errorf("%+v: %d %s", test, w.Code, w.Body)
		}
	}
}

// To empty a shard is safe only beside a majority that has lost nothing.
func TestSuspectsThatWaitForAShardNameTheWayOut(t *testing.T) {
	const suspect, silent = keeper.Suspect, keeper.ShardSilent
	for _, test := range []struct {
		voters int
		causes []keeper.Cause
		named  bool
	}{
		{0, []keeper.Cause{suspect, suspect, suspect, suspect, silent}, true},
		{2, []keeper.Cause{suspect, silent, silent}, true},
		{0, []keeper.Cause{suspect, suspect, silent, silent, silent}, false},
		{0, []keeper.Cause{suspect, suspect, suspect, keeper.Trouble, silent}, false},
		{3, []keeper.Cause{suspect, silent}, false},
	} {
		trouble := routeTrouble(groupWith("a", test.voters, test.causes...))
		if strings.Contains(trouble, "start one that is down") != test.named {
			t.Error(trouble)
		}
	}
}
