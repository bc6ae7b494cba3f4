package instance

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/cluster/circle"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

const (
	// A machine that waits asks less and less often, so that a thousand do not swamp the seeds.
	joinEvery  = 100 * time.Millisecond
	watchEvery = time.Second
	// bystanderEvery is watchEvery for a large cluster's machines that have only launchers, and so no data to harm.
	bystanderEvery = 5 * watchEvery
	askTimeout     = time.Second
	// drawAfter is how long a seed leaves the drawing to one of lower rank.
	drawAfter = 2 * time.Second
)

const (
	statePath    = "/v1/instance"
	noncePath    = "/v1/instance/nonce"
	foundPath    = "/v1/instance/found"
	codeStranger = "stranger"
	codeDisputed = "disputed_shard"
)

// newName draws the name of an instance, of 80 bits.
func newName() string { return strings.ToLower(rand.Text()[:16]) }

// Config is what a Member needs.
type Config struct {
	Self     string // this machine's host
	Topology topology.Topology
	State    State // with no instance
	Control  *httpjson.Client
	// Last is the instance that the machine was last in, if any.
	Last string
	// Remember stores the machine's state, once its cluster's ID has been learned or drawn, or
	// refuses that. Nobody hears of it from this machine before then.
	Remember func(context.Context, State) error
}

// A Member is one machine's part in the agreement. Join and Watch take turns, and
// its other methods are safe for concurrent use.
type Member struct {
	cfg   Config
	nonce string // tells this process from any other that has the same name

	naming      sync.Mutex // is held while the cluster's ID is learned or drawn, and taken before mu
	sawFounding atomic.Bool

	mu       sync.Mutex
	state    State
	topology topology.Topology
	shards   []int             // that this machine runs, or is about to
	found    map[string]string // the nonce that was last found at each address
	disputed map[string]string // the last objection that was logged, by host
}

// A question is what a machine sends to a seed.
type question struct {
	Host   string `json:"host"`
	Nonce  string `json:"nonce"`
	Shards []int  `json:"shards"`
}

// New returns a member that is in no instance.
func New(cfg Config) *Member {
	cfg.State.Last = cfg.Last
	return &Member{
		cfg: cfg, nonce: rand.Text(), state: cfg.State, topology: cfg.Topology, shards: cfg.Topology.ShardsOn(cfg.Self),
		found: map[string]string{}, disputed: map[string]string{},
	}
}

// SetTopology takes up a change to the cluster file. Any shards that it adds to this
// machine wait for ConfirmShards.
func (m *Member) SetTopology(t topology.Topology) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.topology = t
}

// ConfirmShards returns an error unless this machine may run all the shards that its
// latest topology gives it. Other machines' files may have yet to be changed.
func (m *Member) ConfirmShards(ctx context.Context) error {
	_, t := m.snapshot()
	wanted := t.ShardsOn(m.cfg.Self)
	if slices.Equal(wanted, m.ownShards()) {
		return nil
	}
	p := m.pollFor(ctx, t.Seeds(), wanted)
	if err := p.confirmation(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shards = wanted
	return nil
}

func (m *Member) ownShards() []int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shards
}

func (m *Member) snapshot() (State, topology.Topology) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state, m.topology
}

func (m *Member) update(change func(*State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.state)
}

// Join waits until the machine is in an instance. Until then it tells waiting,
// after each try, what is in the way. It fails only if ctx or Remember does.
func (m *Member) Join(ctx context.Context, waiting func(cause error)) (State, error) {
	quorateSince := time.Now() // since when a majority of the seeds has answered
	for wait := joinEvery; ctx.Err() == nil; {
		own, t := m.snapshot()
		if own.Instance != "" {
			return own, nil
		}
		p := m.poll(ctx, t.Seeds())
		if p.answered() < p.majority() {
			quorateSince = time.Now()
		}
		p.impatient = time.Since(quorateSince) > drawAfter

		var cause error
		if p.own.Cluster != "" {
			cause = m.settle(ctx, p)
		} else {
			var seed State
			seed, cause = p.cluster()
			if err := m.learn(ctx, seed); err != nil {
				return State{}, err
			}
		}
		if cause != nil {
			waiting(cause)
			clock.Sleep(ctx, wait)
			if p.rank < 0 {
				wait = min(wait*5/4, watchEvery)
			}
		}
	}
	return State{}, ctx.Err()
}

// learn takes up a seed's cluster, if that names one.
func (m *Member) learn(ctx context.Context, seed State) error {
	m.naming.Lock()
	defer m.naming.Unlock()
	own, _ := m.snapshot()
	if seed.Cluster == "" || own.Cluster != "" {
		return nil
	}
	own.Cluster, own.Origin = seed.Cluster, seed.Origin
	m.sawFounding.Store(seed.Founding)
	return m.remember(ctx, own)
}

func (m *Member) remember(ctx context.Context, own State) error {
	if err := m.cfg.Remember(ctx, own); err != nil {
		return err
	}
	m.update(func(s *State) { *s = own })
	return nil
}

// SawFounding reports whether another machine was founding the cluster when this process learned of it.
func (m *Member) SawFounding() bool { return m.sawFounding.Load() }

// EndFounding is told that the machine has done its part in the founding.
func (m *Member) EndFounding() {
	m.sawFounding.Store(false)
	m.update(func(s *State) { s.Founding = false })
}

// Found draws the ID of a new cluster, and returns it. Empty machines look the same on that
// day as on the day when their volumes are not mounted, so only an operator may ask for it.
// It needs every seed, since a silent one may be the only one whose volume is mounted, and it
// fails if any machine that answers knows better. Restored seeds need only agree among
// themselves: a machine that the restore left out belongs to another cluster.
func (m *Member) Found(ctx context.Context) (cluster string, _ error) {
	_, t := m.snapshot()
	seeds := m.poll(ctx, t.Seeds())
	if err := seeds.evidence(); err != nil {
		return "", err
	}
	//guard:founding-needs-every-seed len(seeds.seeds) => seeds.majority()
	if seeds.answered() < len(seeds.seeds) {
		return "", fmt.Errorf("founding a cluster needs every seed: %w", seeds.whyUnanswered())
	}
	// The first seed decides, in case two operators ask at once.
	if seeds.rank != 0 {
		err := m.cfg.Control.Do(ctx, http.MethodPost, t.Seeds()[0].Control, foundPath, nil, &cluster)
		return cluster, err
	}

	m.naming.Lock()
	defer m.naming.Unlock()
	own, _ := m.snapshot()
	heard := t.Machines
	if own.awaitsFounding() {
		heard = t.Seeds()
	}
	p := m.poll(ctx, heard)
	if err := cmp.Or(p.evidence(), seeds.checkOrigin(own.Origin, m.cfg.Self), p.checkOrigin(own.Origin, m.cfg.Self)); err != nil {
		return "", err
	}
	own.Cluster, own.Founding, own.Restored = group.NewClusterID(), true, seeds.restored()
	return own.Cluster, m.remember(ctx, own)
}

// ServeFound answers a call with the outcome of Found.
func (m *Member) ServeFound(w http.ResponseWriter, r *http.Request) {
	cluster, err := m.Found(r.Context())
	if problem, ok := errors.AsType[*httpjson.Problem](err); ok {
		err = errors.New(problem.Detail)
	}
	if err != nil {
		httpjson.Refuse(w, http.StatusConflict, "not_founded", err.Error())
		return
	}
	httpjson.Answer(w, cluster)
}

// Watch returns when the machine is no longer in the instance that Join gave, or
// ctx is done.
func (m *Member) Watch(ctx context.Context) {
	joined, _ := m.snapshot()
	for turn := 0; ctx.Err() == nil; turn++ {
		clock.Sleep(ctx, m.watchPause())
		// As a rule one seed is enough to ask, which spares them in a large cluster.
		_, t := m.snapshot()
		seeds := t.Seeds()
		answer, err := m.ask(ctx, seeds[turn%len(seeds)], m.ownShards())
		if err == nil && answer.Instance == joined.Instance {
			continue
		}
		m.settle(ctx, m.poll(ctx, seeds))
		if now, _ := m.snapshot(); now.Instance != joined.Instance {
			return
		}
	}
}

func (m *Member) watchPause() time.Duration {
	_, t := m.snapshot()
	if own, _ := t.Machine(m.cfg.Self); circle.IsSmall(t) || own.Roles != (topology.Roles{Launchers: own.Launchers}) {
		return watchEvery
	}
	return bystanderEvery - mathrand.N(bystanderEvery/2) // machines join together, and must not call the seeds together
}

// settle moves the machine to the instance that a poll calls for. If that is
// none, it says why.
func (m *Member) settle(ctx context.Context, p poll) (cause error) {
	fresh := p.own
	fresh.Instance = group.WithLineageOf(p.last(), newName())
	next, cause := p.instance(fresh)
	draws := next.Instance == fresh.Instance
	if draws {
		survivor := m.survivor(ctx)
		fresh.Began = time.Now().UnixMilli()
		next = cmp.Or(survivor, fresh)
	}
	m.update(func(s *State) {
		s.Instance, s.Began, s.Restored, s.Last = next.Instance, next.Began, p.restored(), cmp.Or(next.Instance, s.Last)
	})
	if draws {
		// Another seed may have drawn since the poll. The later of the two sees that now, before it starts anything.
		_, t := m.snapshot()
		return m.settle(ctx, m.poll(ctx, t.Seeds()))
	}
	return cause
}

// survivor returns the state of a machine that is still in the instance that this seed was last
// in, if there is one. To go back there spares every shard a restart. No other instance will
// do: a restored cluster must not join a machine that the restore forgot.
func (m *Member) survivor(ctx context.Context) State {
	own, t := m.snapshot()
	if m.cfg.Last == "" {
		return State{}
	}
	for _, a := range m.poll(ctx, t.Machines).answers {
		if a != nil && a.Instance == m.cfg.Last && a.Cluster == own.Cluster {
			return *a
		}
	}
	return State{}
}

func (m *Member) poll(ctx context.Context, seeds []topology.Machine) poll {
	return m.pollFor(ctx, seeds, m.ownShards())
}

// pollFor asks all the seeds at once, as a machine with some shards. One that is starting
// stops at a majority with an offer, so that a seed that hangs does not hold it up. A seed
// needs that majority besides itself, or must hear the rest out.
func (m *Member) pollFor(ctx context.Context, seeds []topology.Machine, shards []int) poll {
	own, _ := m.snapshot()
	type reply struct {
		rank  int
		state State
		err   error
	}
	replies := make(chan reply, len(seeds))
	p := poll{own: own, hasShards: len(shards) > 0, answers: make([]*State, len(seeds))}
	for rank, seed := range seeds {
		p.seeds = append(p.seeds, seed.Host)
		go func() {
			state, err := m.ask(ctx, seed, shards)
			replies <- reply{rank, state, err}
		}()
	}
	p.rank = slices.Index(p.seeds, m.cfg.Self)

	var offered bool
	for range seeds {
		r := <-replies
		problem, refused := errors.AsType[*httpjson.Problem](r.err)
		_, differs := errors.AsType[*protocol.MismatchError](r.err)
		switch {
		case r.err == nil:
			p.answers[r.rank] = &r.state
			offered = offered || r.state.Instance != "" && r.state.Cluster == own.Cluster
		case differs:
			p.mismatch = fmt.Errorf("%s: %w", p.seeds[r.rank], r.err)
		case refused && problem.Code == codeStranger:
			p.disowned++
		case refused && problem.Code == codeDisputed:
			p.disputes = append(p.disputes, problem.Detail)
		}
		if own.Instance == "" && offered && p.answered() >= p.majority()+min(p.rank+1, 1) {
			break
		}
	}
	return p
}

func (m *Member) ask(ctx context.Context, seed topology.Machine, shards []int) (answer State, err error) {
	if seed.Host == m.cfg.Self {
		answer, _ = m.snapshot()
		return answer, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err = m.cfg.Control.Do(ctx, http.MethodPost, seed.Control, statePath, question{m.cfg.Self, m.nonce, shards}, &answer)
	return answer, err
}

// Handle adds the calls that members make of each other to mux. The caller guards them.
func (m *Member) Handle(mux *http.ServeMux) {
	mux.HandleFunc("GET "+noncePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, m.nonce) })
	mux.HandleFunc("POST "+statePath, m.answer)
	mux.HandleFunc("POST "+foundPath, m.ServeFound)
}

func (m *Member) answer(w http.ResponseWriter, r *http.Request) {
	var q question
	if !httpjson.Decode(w, r, &q) {
		return
	}
	known, err := m.callBack(r.Context(), q)
	dispute := m.dispute(q)
	switch {
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unreachable", "cannot call you back: "+err.Error())
	case !known:
		httpjson.Refuse(w, http.StatusForbidden, codeStranger, "this machine's cluster file does not lead to you")
	case dispute != "":
		m.logDispute(q.Host, dispute)
		httpjson.Refuse(w, http.StatusConflict, codeDisputed, dispute)
	default:
		state, _ := m.snapshot()
		httpjson.Answer(w, state)
	}
}

// dispute returns this machine's objection to the asker's shards, or "" if it has none.
func (m *Member) dispute(q question) string {
	_, t := m.snapshot()
	given := t.ShardsOn(q.Host)
	for _, n := range q.Shards {
		if !slices.Contains(given, n) {
			return fmt.Sprintf("the cluster file on %s does not give %s to %s", m.cfg.Self, topology.ID(topology.Store, n), q.Host)
		}
	}
	return ""
}

// logDispute logs each objection once. If this seed is outvoted, nobody else says it.
func (m *Member) logDispute(host, dispute string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disputed[host] != dispute {
		m.disputed[host] = dispute
		slog.Warn("another machine's cluster file differs from this one's", "cause", dispute)
	}
}

// Nonce returns what tells this process from any other that has the same name.
func (m *Member) Nonce() string { return m.nonce }

// IsReplaced reports whether another process than the one with a nonce was last found at a host's address.
// A majority of the seeds has called a machine back before it runs a shard, so they know.
func (m *Member) IsReplaced(host, nonce string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	machine, _ := m.topology.Machine(host)
	last, found := m.found[machine.Control]
	return found && last != nonce
}

// callBack reports whether the process that asks is the one that this machine's
// cluster file means by its name.
func (m *Member) callBack(ctx context.Context, q question) (bool, error) {
	_, t := m.snapshot()
	machine, listed := t.Machine(q.Host)
	if !listed {
		return false, nil
	}
	m.mu.Lock()
	nonce, found := m.found[machine.Control]
	m.mu.Unlock()
	if found && nonce == q.Nonce {
		return true, nil
	}

	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := m.cfg.Control.Get(ctx, machine.Control, noncePath, &nonce); err != nil {
		return false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.found[machine.Control] = nonce
	return nonce == q.Nonce, nil
}
