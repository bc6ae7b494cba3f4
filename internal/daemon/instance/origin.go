package instance

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A restored cluster never hears its origin, so both would sell the same seats. That nothing is heard of the origin shows nothing: it may
// have moved, or be about to start. Nor does a name, which another network may have too. So a founding needs the operator's word,
// unless every old machine is one of the new cluster's, and its landmark says so. No word outweighs a machine that still has the origin.

// An Order is what an operator says with `mayfly init`.
type Order struct {
	// Replaces names the clusters that are given up: those whose folders are missed, and an origin that is not known to have stopped.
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

// A Trace is what a host's landmarks show of an origin.
type Trace struct {
	// Running is a cluster of its family that runs in the folder Dir, where it cannot be asked.
	Running string `json:"running,omitempty"`
	Dir     string `json:"dir,omitempty"`
	// Stopped says that the origin has run on this host, and that nothing runs where it did.
	Stopped bool `json:"stopped,omitempty"`
	// Vacated says that this host was one of the origin's several, that it remembers the others, and that nothing runs where it did.
	Vacated bool `json:"vacated,omitempty"`
	// Machines has the control addresses of the last that were heard of: see Holders.
	Machines []string `json:"machines,omitempty"`
}

// A service is all that a machine tells one that is not on its list. It has no instance, which would let that in.
type service struct {
	Cluster string `json:"cluster"` // of its folder, unless it has been drained
	Origin  string `json:"origin"`  // of that cluster, or of the one that it awaits
	Trace
}

const originParameter = "origin"

func (m *Member) serveService(w http.ResponseWriter, r *http.Request) {
	httpjson.Answer(w, m.service(r.URL.Query().Get(originParameter)))
}

func (m *Member) service(origin string) (s service) {
	if m.cfg.Trace != nil {
		s.Trace = m.cfg.Trace(origin)
	}
	own, v := m.snapshot()
	//guard:machine-that-waits-names-its-cluster v.List.Has(m.cfg.Self) => v.List.Has(m.cfg.Self) && own.Instance != ""
	if v.List.Has(m.cfg.Self) {
		s.Cluster, s.Origin = own.Cluster, own.Origin.Cluster
	}
	m.listing.Lock()
	defer m.listing.Unlock()
	if !InFamilyOf(origin, own.Cluster, own.Origin.Cluster) || m.kept.Revision == 0 { // such a list is only its file's
		return s
	}
	for _, host := range Holders(m.kept) { // without the edits of its file, which may put new hosts in the place of old ones
		//guard:old-machine-names-its-seeds false
		if host != m.cfg.Self {
			s.Machines = append(s.Machines, m.cfg.Locate(host).Control)
		}
	}
	return s
}

// Holders returns the hosts on which a cluster could go on without the rest: its seeds, and any other with a shard.
func Holders(l members.List) (hosts []string) {
	for _, m := range l.Machines {
		//guard:machine-that-joined-is-an-old-machine m.Runs().Shards > 0 => false
		if l.IsSeed(m) || m.Runs().Shards > 0 && !m.Gone {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}

// An OriginError says why a restored cluster is not founded without a further Order.
type OriginError string

func (e OriginError) Error() string { return string(e) + ". For a trial beside it, add --trial" }

func errStillRuns(cluster, where string) error {
	return OriginError(fmt.Sprintf("cluster %s still runs %s, and both would sell the same seats: stop `up` on all its machines", cluster, where))
}

// InFamilyOf reports whether a cluster, with what it was restored from, may have an origin's seats. A restore by 0.4.0 or before handed on no family.
func InFamilyOf(origin, cluster, from string) bool {
	return group.Family(cluster) == group.Family(origin) || group.Family(from) == group.Family(origin)
}

// askOfOrigin asks the new cluster's machines with shards, the origin's, and all that those name. It returns what each has said, by
// control address, and which of them the origin has had. A silent one has no entry in said.
func (m *Member) askOfOrigin(ctx context.Context, origin string, v view) (said map[string]service, old map[string]bool) {
	said, old = map[string]service{}, map[string]bool{}
	asked := map[string]bool{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	self, _ := v.Machine(m.cfg.Self)
	var ask func(address string) // is called with mu held
	ask = func(address string) {
		if asked[address] {
			return
		}
		asked[address] = true
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 3*m.patience)
			defer cancel()
			var s service
			if address == self.Control {
				s = m.service(origin)
			} else if m.cfg.Control.Whoever().Get(ctx, address, servicePath+"?"+originParameter+"="+url.QueryEscape(origin), &s) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			said[address] = s
			for _, named := range s.Machines {
				old[named] = true
				ask(named)
			}
		})
	}
	mu.Lock()
	for _, address := range m.cfg.OriginControls {
		old[address] = true
		ask(address)
	}
	for _, own := range v.Machines {
		if own.Shards > 0 || own.Host == m.cfg.Self {
			ask(own.Control)
		}
	}
	mu.Unlock()
	calls.Wait()
	return said, old
}

// checkOriginStopped returns an error if a machine has a cluster of the origin's family, or if the
// origin has had a machine that is not seen to have left it for this cluster, and the operator has not vouched.
func (m *Member) checkOriginStopped(ctx context.Context, origin string, o Order) error {
	if o.Trial || origin == "" {
		return nil
	}
	_, v := m.snapshot()
	said, old := m.askOfOrigin(ctx, origin, v)
	isOwn, hasShards, isDead := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, own := range v.List.Machines { // a restore in place keeps them listed, and their records are elsewhere
		isDead[m.cfg.Locate(own.Host).Control] = own.Dead && !own.Gone
	}
	for _, own := range v.Machines {
		isOwn[own.Control], hasShards[own.Control] = true, own.Shards > 0
	}
	var seenStopped bool
	for _, address := range slices.Sorted(maps.Keys(said)) {
		s := said[address]
		switch seenStopped = seenStopped || s.Stopped; {
		//guard:no-founding-beside-an-origin-on-the-same-host false
		case s.Running != "":
			host, _, _ := net.SplitHostPort(address)
			return errStillRuns(s.Running, "in "+s.Dir+" on "+host)
		case hasShards[address]: // the new cluster serves nothing until each of its shards is up, in the place of whatever ran there
		//guard:no-founding-beside-a-running-origin false
		case s.Cluster != "" && InFamilyOf(origin, s.Cluster, s.Origin):
			return errStillRuns(s.Cluster, "at "+address)
		// The operator may rightly say that the origin is off, and not think of this.
		//guard:no-founding-beside-a-restore-of-unknown-family false
		case s.Cluster != "" && s.Origin != "" && !slices.Contains(o.Replaces, s.Cluster):
			return OriginError(fmt.Sprintf("cluster %s runs at %s, and was restored, perhaps from one with the same seats: stop `up` on all its machines. "+
				"If it has none of them, name it too with --replace", s.Cluster, address))
		//guard:no-founding-beside-a-restore-that-waits false
		case s.Cluster == "" && !isOwn[address] && InFamilyOf(origin, s.Cluster, s.Origin):
			return OriginError(fmt.Sprintf("another restore of cluster %s waits at %s, and both would sell the same seats: stop `up` there", s.Origin, address))
		}
	}
	if slices.Contains(o.Replaces, origin) {
		return nil
	}

	mayRun := func(why string) error {
		return OriginError(fmt.Sprintf("cluster %s may still be selling seats: %s. Once you know that it is off, and will not be started again, add --replace %[1]s", origin, why))
	}
	//guard:no-founding-beside-a-single-machine-elsewhere false
	if len(old) == 0 && m.cfg.OriginUnplaced && !seenStopped {
		return mayRun("its port is not known, and no landmark shows that it has stopped")
	}
	for _, address := range slices.Sorted(maps.Keys(old)) {
		switch {
		//guard:no-founding-beside-a-silent-origin isDead[address] => isDead[address] || !isOwn[address]
		case isDead[address]:
		case !isOwn[address]:
			return mayRun(fmt.Sprintf("it has had a machine at %s, whose place the new cluster has not taken", address))
		//guard:name-does-not-show-an-old-machine false
		case !said[address].Vacated:
			return mayRun(fmt.Sprintf("it has had a machine at %s, which has not shown by its landmark that it is that one, and has left it. If that machine is not up yet, start it", address))
		}
	}
	return nil
}
