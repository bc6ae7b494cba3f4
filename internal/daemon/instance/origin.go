package instance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A restored cluster never hears its origin, so both would sell the same seats. A founding therefore first asks the origin's machines.

// An Order is what an operator says with `mayfly init`.
type Order struct {
	// Replaces names the clusters that are given up: those whose folders are missed, and an origin whose machines are silent.
	Replaces []string
	// Trial says that the restored cluster is not for customers, so its origin may run on.
	Trial bool
}

// The parameters that ServeFound takes.
const (
	ReplaceParameter = "replace"
	TrialParameter   = "trial"
)

// Query returns that by which ServeFound is given the order.
func (o Order) Query() string {
	q := url.Values{}
	if len(o.Replaces) > 0 {
		q.Set(ReplaceParameter, strings.Join(o.Replaces, " "))
	}
	if o.Trial {
		q.Set(TrialParameter, "true")
	}
	if len(q) == 0 {
		return ""
	}
	return "?" + q.Encode()
}

func orderOf(r *http.Request) Order {
	q := r.URL.Query()
	return Order{Replaces: strings.Fields(q.Get(ReplaceParameter)), Trial: q.Get(TrialParameter) == "true"}
}

// A service is all that a machine tells one that is not on its list. It has no instance, which would let that in.
type service struct {
	Cluster string `json:"cluster"` // empty unless it is in an instance
	Origin  string `json:"origin"`  // of that cluster
}

func (m *Member) serveService(w http.ResponseWriter, _ *http.Request) {
	var s service
	if own, _ := m.snapshot(); own.Instance != "" {
		s = service{own.Cluster, own.Origin.Cluster}
	}
	httpjson.Answer(w, s)
}

// An OriginError says why a restored cluster is not founded without a further Order.
type OriginError string

func (e OriginError) Error() string { return string(e) + ". For a trial beside it, add --trial" }

func errStillRuns(cluster, where string) error {
	return OriginError(fmt.Sprintf("cluster %s still runs %s, and both would sell the same seats: stop `up` on all its machines", cluster, where))
}

// InFamilyOf reports whether a cluster, with what it was restored from, may have an origin's seats. A restore by 0.3.0 handed on no family.
func InFamilyOf(origin, cluster, from string) bool {
	return group.Family(cluster) == group.Family(origin) || group.Family(from) == group.Family(origin)
}

// checkOriginStopped returns an error unless each of the origin's machines shows that it serves no cluster of
// that one's family. A machine at whose port nothing listens shows that too. For any other, the operator must vouch.
func (m *Member) checkOriginStopped(ctx context.Context, origin string, o Order) error {
	if o.Trial || origin == "" {
		return nil
	}
	//guard:no-founding-beside-an-origin-on-the-same-host false
	if m.cfg.Neighbor != nil {
		if cluster, dir := m.cfg.Neighbor(origin); cluster != "" {
			return errStillRuns(cluster, "in "+dir)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 3*m.patience)
	defer cancel()
	// The new cluster serves nothing until each of its own shards is up, in the place of whatever ran there.
	_, v := m.snapshot()
	addresses := slices.DeleteFunc(slices.Clone(m.cfg.OriginControls), func(address string) bool {
		return slices.ContainsFunc(v.Machines, func(own topology.Machine) bool { return own.Control == address && own.Shards > 0 })
	})
	said, errs := make([]service, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() { errs[i] = m.cfg.Control.Whoever().Get(ctx, address, servicePath, &said[i]) })
	}
	calls.Wait()

	var unknown []string
	for i, s := range said {
		switch {
		//guard:no-founding-beside-a-running-origin false
		case InFamilyOf(origin, s.Cluster, s.Origin):
			return errStillRuns(s.Cluster, "at "+addresses[i])
		case errs[i] != nil && !errors.Is(errs[i], syscall.ECONNREFUSED):
			unknown = append(unknown, addresses[i])
		}
	}
	//guard:no-founding-beside-a-silent-origin false
	if len(unknown) > 0 && !slices.Contains(o.Replaces, origin) {
		return OriginError(fmt.Sprintf("cluster %s may still be selling seats: %d of its machines, such as %s, are silent or have another secret or release. "+
			"Once you know that they are off, and will not start it again, add --replace %[1]s", origin, len(unknown), unknown[0]))
	}
	return nil
}
