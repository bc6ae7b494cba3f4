package admin

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A drainer is the admin port of a cluster with one route, and machines a, b and so on with a shard each.
type drainer struct {
	*testing.T
	*Server
	list *catalog.Client
}

func newDrainer(t *testing.T, machines, replicas int) drainer {
	d := drainer{T: t, Server: New(Config{GroupClient: newFakeCatalog(), Replicas: replicas}, topology.Topology{})}
	d.list = d.cluster.Load().catalog
	golden.Must(d.list.ChangeMembers(t.Context(), func(l *members.List) error {
		var specs []members.Spec
		for _, host := range "abcdefg"[:machines] {
			specs = append(specs, members.Spec{Host: string(host), Roles: members.Roles{Shards: 1}})
		}
		*l = members.First(specs, nil)
		return nil
	}))
	golden.Must(d.list.Members(t.Context()))
	d.check(d.Create(t.Context(), "", "route"))
	d.check(d.list.Advance(t.Context(), catalog.Live, d.route()))
	return d
}

func (d drainer) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d drainer) route() group.Group { return golden.Must(d.list.List(d.Context()))[0] }

func (d drainer) firstShard() string {
	return fmt.Sprintf("%s/store-%d/drain", ShardsPath, d.route().Shard(1))
}

func (d drainer) expect(method, path string, status int, words string) {
	d.Helper()
	w := httptest.NewRecorder()
	before := golden.Must(d.list.Members(d.Context())).Revision
	d.Handler(auth.Security{}).ServeHTTP(w, httptest.NewRequest(method, "http://localhost"+path, nil))
	if w.Code != status || !strings.Contains(w.Body.String(), words) {
		d.Errorf("%s %s got %d %s", method, path, w.Code, w.Body)
	}
	if w.Code >= 400 && golden.Must(d.list.Members(d.Context())).Revision != before {
		d.Errorf("%s %s is refused, and has changed the list", method, path)
	}
}

func TestADrainIsRepeatableAndCanBeUndone(t *testing.T) {
	d := newDrainer(t, 6, 5)
	for range 2 {
		d.expect("PUT", "/v1/shards/store-1/drain", 202, `"draining":true`)
	}
	d.expect("PUT", "/v1/shards/store-2/drain", 409, "at least 5")
	d.expect("PUT", "/v1/machines/c/drain", 409, "at least 5")
	d.expect("GET", "/v1/shards", 200, `"draining":true,"host":"b"`)
	for range 2 {
		d.expect("DELETE", "/v1/shards/store-1/drain", 200, `"draining":false`)
	}
	d.expect("PUT", "/v1/machines/c/drain", 202, `"store-2"`)
	d.expect("DELETE", "/v1/shards/store-2/drain", 409, "with its machine")
	d.expect("DELETE", "/v1/machines/c/drain", 200, `"draining":false`)
}

func TestADrainOfNothingIsNotFound(t *testing.T) {
	d := newDrainer(t, 6, 5)
	for _, id := range []string{"store-6", "store--1", "store-01", "1", "store-", "gateway-0"} {
		d.expect("PUT", "/v1/shards/"+id+"/drain", 404, "is not in the cluster")
	}
	d.expect("PUT", "/v1/machines/z/drain", 404, "is not in the cluster")
}

func TestADrainThatCouldNeverEndIsRefused(t *testing.T) {
	d := newDrainer(t, 6, 1)
	d.expect("PUT", d.firstShard(), 409, "a route of one node")

	d = newDrainer(t, 6, 5)
	d.check(d.list.Succeed(t.Context(), d.route(), 0, catalog.LogEnd{}))
	d.expect("PUT", d.firstShard(), 409, "mayfly predecessors drop route")

	d = newDrainer(t, 6, 5)
	golden.Must(d.list.ChangeMembers(t.Context(), func(l *members.List) error { l.SetSilent(5, true); return nil }))
	d.expect("PUT", "/v1/shards/store-0/drain", 409, "no other shard answers")
	d.expect("PUT", "/v1/shards/store-5/drain", 202, `"silent":true`)
}
