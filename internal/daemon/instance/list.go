package instance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file passes the list of machines on. Each answer names the edition that its sender goes by, and the asker
// fetches one that is newer. So a list, like an instance, passes only between two machines that each lead to the other.

// askAround is how many other machines one asks at a time, while most of its seeds are silent.
const askAround = 3

var errNewList = errors.New("the list of machines has changed")

// An edition tells one list from another.
type edition struct {
	Cluster string `json:"cluster,omitempty"`
	members.Version
	Digest uint64 `json:"digest,string"` // of all but the cluster and the revision
}

// A view is a topology, with the edition of its list.
type view struct {
	topology.Topology
	edition edition
}

func viewOf(t topology.Topology) view {
	l, digest := t.List, xxhash.New()
	l.Cluster, l.Revision = "", 0
	json.NewEncoder(digest).Encode(l)
	return view{t, edition{t.List.Cluster, t.List.Version(), digest.Sum64()}}
}

// overrules reports whether a machine in some state is to give up its edition for e.
func (e edition) overrules(held edition, own State) bool {
	cluster := own.Cluster
	if cluster == "" && own.Origin.Backup == "" { // machines that were restored in place go on from their origin's newest
		cluster = own.Origin.Cluster
	}
	//guard:list-of-another-cluster-is-not-taken e.Cluster == cluster => true
	return e.Revision > 0 && e.Cluster == cluster && (held.Cluster != cluster || e.After(held.Version))
}

// List returns the list that the machine goes by.
func (m *Member) List() members.List {
	_, v := m.snapshot()
	return v.List
}

// Changed has a value when List or Returned may have changed.
func (m *Member) Changed() <-chan struct{} { return m.changed }

// Offer takes up a list, if it overrules the machine's. One that lacks this machine has yet to hear of its new name.
func (m *Member) Offer(l members.List) {
	m.listing.Lock()
	defer m.listing.Unlock()
	if own, v := m.snapshot(); (edition{Cluster: l.Cluster, Version: l.Version()}).overrules(v.edition, own) {
		m.keep(l)
	}
}

// keep is called with m.listing held.
func (m *Member) keep(l members.List) {
	t := m.cfg.Draw(l)
	if _, listed := t.List.Machine(m.cfg.Self); listed {
		m.cfg.Keep(l)
		m.kept = l
		m.setTopology(t)
	}
}

// Redraw is told that Config.Draw would now make something else of the list.
func (m *Member) Redraw() {
	m.listing.Lock()
	defer m.listing.Unlock()
	m.keep(m.kept)
}

func (m *Member) setTopology(t topology.Topology) {
	v := viewOf(t)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.view = v
	m.expect(t.List)
	m.noteChange()
}

func (m *Member) noteChange() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// A source is a machine that has answered, or has disputed this one's shards.
type source struct {
	topology.Machine
	state   State
	edition edition
}

// newest returns the source with the latest edition, of those that suit.
func newest(sources []source, suits func(source) bool) (best *source) {
	for _, s := range sources {
		if suits(s) && (best == nil || s.edition.overrules(best.edition, State{Cluster: cmp.Or(s.state.Cluster, s.edition.Cluster)})) {
			best = &s
		}
	}
	return best
}

func (m *Member) fetch(ctx context.Context, from source) (l members.List, _ error) {
	_, v := m.snapshot()
	if from.edition.Digest == v.edition.Digest { // as when the catalog has just been given the file
		l = v.List
		l.Cluster, l.Revision = from.edition.Cluster, from.edition.Revision
		return l, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*m.patience) // for a list of thousands
	defer cancel()
	err := m.cfg.Control.Do(ctx, http.MethodPost, from.Control, listPath, m.question(from.Host, v), &l)
	return l, err
}

// serveList leaves out the edits of this machine's file, unless the asker cannot start without them. It would keep them as the catalog's word.
func (m *Member) serveList(w http.ResponseWriter, r *http.Request) {
	q, ok := m.screen(w, r)
	if !ok {
		return
	}
	m.listing.Lock()
	l := m.kept
	m.listing.Unlock()
	//guard:edit-of-one-file-does-not-spread !listed => true || listed
	if _, listed := l.Machine(q.Host); !listed || q.List.Revision == 0 {
		l = m.List()
	}
	httpjson.Answer(w, l)
}

// catchUp fetches a list that overrules this machine's, if a poll has shown one. The poll is then void, and it returns an error.
func (m *Member) catchUp(ctx context.Context, p poll) error {
	own, v := m.snapshot()
	from := newest(p.sources, func(s source) bool { return s.edition.overrules(v.edition, own) })
	if from == nil {
		return nil
	}
	l, err := m.fetch(ctx, *from)
	if err != nil {
		return fmt.Errorf("%s has a newer list of machines: %w", from.Host, err)
	}
	m.Offer(l)
	return errNewList
}

// Agreed reports whether most of the seeds go by the same list as this machine, which is one of them.
func (m *Member) Agreed(ctx context.Context) bool {
	_, v := m.snapshot()
	p := m.poll(ctx, v.Seeds())
	alike := slices.DeleteFunc(slices.Clone(p.seeds), func(host string) bool {
		return host != m.cfg.Self && !slices.ContainsFunc(p.sources, func(s source) bool { return s.Host == host && s.edition.Digest == v.edition.Digest })
	})
	return len(alike) >= p.majority()
}

// pollAround asks a few machines at random. The seeds of an old list may all be gone.
func (m *Member) pollAround(ctx context.Context) poll {
	_, v := m.snapshot()
	var some []topology.Machine
	for _, i := range rand.Perm(len(v.Machines))[:min(len(v.Machines), askAround)] {
		some = append(some, v.Machines[i])
	}
	return m.poll(ctx, some)
}

// patrol has a seed ask each of the other machines in turn, until ctx is done. Seeds that have all been replaced would tell each other nothing.
// It asks the dead too, since one that has come back may know of no machine that is left.
func (m *Member) patrol(ctx context.Context) {
	for turn := rand.Uint(); clock.Sleep(ctx, watchEvery); turn++ {
		_, v := m.snapshot()
		if own, _ := v.List.Machine(m.cfg.Self); v.List.IsSeed(own) {
			m.catchUp(ctx, m.poll(ctx, []topology.Machine{v.Machines[turn%uint(len(v.Machines))]}))
			if others := m.outsiders(v); len(others) > 0 {
				m.hearOutsiders(ctx, m.poll(ctx, others[turn%uint(len(others)):][:1]))
			}
		} else if own.Roles.Shards == 0 { // as most of a large cluster, which cannot afford to wake
			clock.Sleep(ctx, time.Minute)
		}
	}
}

// discover returns the cluster of a machine that knows of none, and takes up that cluster's list. The
// machine's own is only what its file suggests, so the seeds of the cluster's list have the last word.
func (m *Member) discover(ctx context.Context, p poll) (State, error) {
	seed, cause := p.cluster()
	from := newest(p.sources, func(s source) bool { return s.state.Cluster != "" && (cause != nil || s.state.Cluster == seed.Cluster) })
	_, held := m.snapshot()
	if from == nil || from.edition == held.edition {
		return seed, cause
	}
	l, err := m.fetch(ctx, *from)
	if err != nil {
		return State{}, fmt.Errorf("%s has another list of machines: %w", from.Host, err)
	}
	if from.edition.Digest != held.edition.Digest {
		v := viewOf(m.cfg.Draw(l))
		seed, cause = m.pollAs(ctx, v.Seeds(), v, false).cluster()
	}
	if cause == nil && seed.Cluster != from.state.Cluster {
		cause = fmt.Errorf("%s and its seeds belong to different clusters", from.Host)
	}
	if cause != nil {
		return State{}, cause
	}
	m.listing.Lock()
	defer m.listing.Unlock()
	m.keep(l)
	return seed, nil
}
