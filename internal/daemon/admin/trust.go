package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/trust"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// This file looks and acts for package trust. It asks the shards themselves, and needs neither the catalog nor a keeper.

// TrustPath answers GET with the Trust that a POST would give.
const TrustPath = "/v1/trust-disks"

// TrustWordPath answers GET, on a control port, with the --trust-disks-after that the machine was started with.
const TrustWordPath = "/v1/trust-word"

const (
	// warrantPatience is how long shards may take to store their warrants, and then the catalog to serve.
	warrantPatience = time.Minute
	// replanEvery is how often the records are read beside an absent shard, while the shards stay as they are.
	replanEvery = time.Minute
)

func (s *Server) getTrust(w http.ResponseWriter, r *http.Request) {
	answerRecovery(w, r, func(ctx context.Context) (t Trust, _ error) {
		plan, _, err := s.newWatch(startGrace, quorum.Alone).planPatiently(ctx)
		t.add(plan)
		return t, err
	})
}

func (s *Server) postTrust(w http.ResponseWriter, r *http.Request) {
	if httpjson.NoBody(w, r) {
		answerRecovery(w, r, s.newWatch(startGrace, quorum.Alone).trustDisks)
	}
}

// trustDisks takes rounds, since a shard that waits for a seed shows no record, and the catalog may list more
// routes than its copies.
func (w *watch) trustDisks(ctx context.Context) (t Trust, _ error) {
	for limit := time.Now(); ; clock.Sleep(ctx, trust.LookEvery) {
		plan, complete, err := w.planPatiently(ctx)
		isDone := errors.Is(err, trust.ErrNotNeeded) || errors.Is(err, trust.ErrCannotHelp)
		if err != nil && (!isDone || t.Trusted == nil) {
			return t, err
		}
		switch t.add(plan); {
		case !isDone:
			if err := w.carryOut(ctx, plan, "mayfly trust-disks"); err != nil {
				return t, err
			}
			limit = time.Now().Add(warrantPatience)
		case complete || slices.ContainsFunc(plan.Stuck, group.Group.IsCatalog) || time.Now().After(limit):
			return t, nil
		}
	}
}

// TrustDisksAfter lets routes go on without a shard that has been silent or full for so long, if two
// witnesses of every quorum are left. It does so until ctx is done, or never if the wait is 0.
// The wait is from a list of machines that may be out of date, so it asks them first.
func (s *Server) TrustDisksAfter(ctx context.Context, wait time.Duration) {
	var (
		w       = s.newWatch(wait, quorum.InPairs)
		settled rollCall // with which the last plan found nothing to do
		planned time.Time
	)
	//guard:no-disk-is-trusted-unasked wait > 0 => true
	for wait > 0 && clock.Sleep(ctx, trust.LookEvery) {
		now := w.callRoll(ctx)
		if len(now.Absent) == 0 || now.isLike(settled) && time.Since(planned) < replanEvery {
			continue
		}
		if len(now.Vigils) == 0 && s.Ready(ctx) == nil { // a look at every record would slow the bookings
			continue
		}
		asked := w.askedWait(ctx, wait)
		if now.Absent, now.decided = w.silence.Absent(max(wait, asked)); asked == 0 || len(now.Absent) == 0 {
			continue
		}
		switch plan, complete, err := w.plan(ctx, now); {
		case err == nil:
			if err := w.carryOut(ctx, plan, "--trust-disks-after"); err != nil && ctx.Err() == nil {
				slog.Error("--trust-disks-after tries again", "err", err)
			}
		case complete:
			settled, planned = now, time.Now()
		default:
			clock.Sleep(ctx, patience) // the catalog is down, maybe for hours
		}
	}
}

// askedWait returns the --trust-disks-after that the machines which answer still ask for. A lone machine has only its own.
func (w *watch) askedWait(ctx context.Context, own time.Duration) time.Duration {
	t := w.Topology()
	if t.List.Alone {
		return own
	}
	hosts := slices.Collect(maps.Keys(t.List.Settings[members.TrustDisksAfter].Words))
	if !slices.Contains(hosts, w.Host) {
		hosts = append(hosts, w.Host)
	}
	answers := map[string]members.Word{}
	for i, r := range rollcall.Ask(ctx, w.roll, hosts, func(ctx context.Context, i int) (word members.Word, err error) {
		machine, _ := t.Machine(hosts[i])
		err = w.Control.Get(ctx, machine.Control, TrustWordPath, &word)
		return word, err
	}) {
		if r.Err == nil {
			answers[hosts[i]] = r.Value
		}
	}
	return t.List.TrustAfter(answers)
}

// A watch measures the shards' silence, once for both waits: a rejoin's, and a disk's for its seeds.
type watch struct {
	*Server
	wait    time.Duration // after which a shard is absent
	most    quorum.Trust
	roll    *rollcall.Roll
	silence trust.Silence
}

func (s *Server) newWatch(wait time.Duration, most quorum.Trust) *watch {
	return &watch{Server: s, wait: wait, most: most, roll: newRoll()}
}

// A rollCall is a look at the shards, with none at their records.
type rollCall struct {
	trust.Look
	boots   map[int]store.Boot // of those that answer store calls
	decided bool               // none is silent and not yet absent
}

func (c rollCall) isLike(other rollCall) bool {
	sameBoot := func(a, b shard.Vigil) bool { return a.Boot == b.Boot && slices.Equal(a.Shards, b.Shards) }
	return maps.Equal(c.Absent, other.Absent) && maps.Equal(c.boots, other.boots) && maps.EqualFunc(c.Vigils, other.Vigils, sameBoot)
}

// callRoll asks every shard at once.
func (w *watch) callRoll(ctx context.Context) rollCall {
	var (
		c       = rollCall{Look: trust.Look{Vigils: map[int]shard.Vigil{}, Warrants: map[int]quorum.Warrant{}}, boots: map[int]store.Boot{}}
		servers []topology.Server
		ids     []string
		silent  []int
	)
	for _, server := range w.Topology().Servers[topology.Store] {
		if server.Host != "" { // or else it has left the cluster
			servers, ids = append(servers, server), append(ids, server.ID())
		}
	}
	for i, r := range rollcall.Ask(ctx, w.roll, ids, func(ctx context.Context, i int) (presence, error) { return w.probe(ctx, servers[i]) }) {
		number, p := servers[i].Number, r.Value
		if p.vigil != nil {
			c.Vigils[number] = *p.vigil
		} else if r.Err == nil {
			c.Warrants[number], c.boots[number] = quorum.WarrantIn(p.page), p.page.Boot
		}
		if r.Err != nil || p.full {
			silent = append(silent, number)
		}
	}
	w.silence.Note(time.Now(), silent)
	c.Absent, c.decided = w.silence.Absent(w.wait)
	return c
}

// A presence is the answer of a shard that is not silent. It has either a page or a vigil.
type presence struct {
	page  store.Page // with its warrant
	full  bool
	vigil *shard.Vigil
}

// probe judges a shard by a store call, and by its own word that it is full or waits for a seed. Its `up` has no say.
func (s *Server) probe(ctx context.Context, server topology.Server) (presence, error) {
	page, err := store.Await(ctx, func(done func(store.Page, error)) {
		s.Shards.Read(server.Number, quorum.WarrantQuery(server.Number), done)
	})
	state, _ := s.askServer(ctx, server)
	if err != nil && state.vigil != nil {
		return presence{vigil: state.vigil}, nil
	}
	return presence{page: page, full: state.full}, err
}

// planPatiently is plan, once each silent shard has had its time. It may only be starting.
func (w *watch) planPatiently(ctx context.Context) (_ trust.Plan, complete bool, _ error) {
	// The limit is for a shard that comes and goes.
	for limit := time.Now().Add(warrantPatience / 2); ; clock.Sleep(ctx, trust.LookEvery) {
		isLast := ctx.Err() != nil || time.Now().After(limit)
		if c := w.callRoll(ctx); c.decided || isLast {
			if plan, complete, err := w.plan(ctx, c); !errors.Is(err, errUnread) || isLast {
				return plan, complete, err
			}
		}
	}
}

var errUnread = errors.New("a shard has stopped answering while its records were read")

// plan reads the records. complete says that the catalog itself has listed the groups.
func (w *watch) plan(ctx context.Context, c rollCall) (_ trust.Plan, complete bool, err error) {
	groups := []group.Group{w.cluster.Load().catalog.Group()}
	if len(c.boots) > 0 { // or else nobody can list the rest
		if all, fresh, err := w.liveGroups(ctx); err == nil {
			groups, complete = all, fresh
		}
	}
	groups = slices.DeleteFunc(groups, func(g group.Group) bool {
		mayBeMoving := g.Generation() > 0 && len(c.Absent) > 0 // from a shard that it no longer lists
		return !mayBeMoving && !slices.ContainsFunc(g.Shards, func(number int) bool { return c.Absent[number] || c.boots[number] == 0 })
	})
	if c.Inventories, err = records.Inspect(ctx, answering{w.Shards, c.boots}, groups...); err != nil {
		return trust.Plan{}, false, err
	}
	if c.Earlier, err = records.Inspect(ctx, answering{w.Shards, c.boots}, c.BeforeMoves()...); err != nil {
		return trust.Plan{}, false, err
	}
	for _, inv := range slices.Concat(c.Inventories, c.Earlier) {
		for i, r := range inv.Records {
			if number := inv.Group.Shards[i]; r.Boot == 0 && r.Condition == records.Unreachable && c.boots[number] != 0 && !c.Absent[number] {
				return trust.Plan{}, false, errUnread
			}
		}
	}
	plan, err := c.Plan(w.most)
	if errors.Is(err, trust.ErrCannotHelp) {
		err = fmt.Errorf("%w: %s", err, c.whyStuck(plan.Stuck[0]))
	}
	return plan, complete, err
}

// answering fails a read at once unless its shard has a boot. Thousands would otherwise time out in turn.
type answering struct {
	store.Shards
	boots map[int]store.Boot
}

func (a answering) Read(shard int, q store.Query, done func(store.Page, error)) {
	if a.boots[shard] == 0 {
		go done(store.Page{}, records.ErrUnreachable)
		return
	}
	a.Shards.Read(shard, q, done)
}

// carryOut gives the shards their warrants, and waits until each has stored its own or has restarted.
func (w *watch) carryOut(ctx context.Context, plan trust.Plan, by string) error {
	var t Trust
	t.add(plan)
	slog.Warn("disks are trusted, so that routes go on without some shards", "by", by, "trusted", t.Trusted, "without", t.Without, "risk", t.Risk)

	ctx, cancel := context.WithTimeout(ctx, warrantPatience)
	defer cancel()
	for left := maps.Clone(plan.Warrants); ; {
		var giving sync.WaitGroup
		for number, warrant := range left {
			giving.Go(func() { w.give(ctx, number, warrant) })
		}
		giving.Wait()
		c := w.callRoll(ctx)
		maps.DeleteFunc(left, func(number int, warrant quorum.Warrant) bool {
			boot := max(c.boots[number], c.Vigils[number].Boot)
			return c.Warrants[number].Has(warrant) || boot != 0 && boot != warrant.Boot
		})
		if len(left) == 0 {
			return nil
		}
		if !clock.Sleep(ctx, trust.LookEvery) {
			return fmt.Errorf("the disks of %v are not trusted yet: see that their shards and `up` run", shardIDs(slices.Sorted(maps.Keys(left))))
		}
	}
}

// give hands a warrant to a shard's `up`. The store shows whether it has arrived.
func (s *Server) give(ctx context.Context, number int, warrant quorum.Warrant) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t := s.Topology()
	server, _ := t.Find(topology.ID(topology.Store, number))
	machine, _ := t.Machine(server.Host)
	s.Control.Do(ctx, http.MethodPost, machine.Control, witness.WarrantPath, map[int]quorum.Warrant{number: warrant}, nil)
}
