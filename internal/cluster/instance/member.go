package instance

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
)

const (
	joinEvery  = 100 * time.Millisecond
	watchEvery = time.Second
	askTimeout = time.Second
	// drawAfter is how long a seed leaves the drawing to one of lower rank.
	drawAfter = 2 * time.Second
)

const (
	statePath    = "/v1/instance"
	noncePath    = "/v1/instance/nonce"
	codeStranger = "stranger"
	codeDisputed = "disputed_shard"
)

// NewName draws the name of a cluster or an instance, of 80 bits.
func NewName() string { return strings.ToLower(rand.Text()[:16]) }

// Config is what a Member needs.
type Config struct {
	Self     string // this machine's host
	Topology topology.Topology
	State    State // with no instance
	Control  *httpjson.Client
	// Unconfirmed says that Topology gives this machine a shard that it has not run before.
	Unconfirmed bool
	// Admit, if not nil, returns an error while the machine must stay out of an instance.
	Admit func(ctx context.Context, instance string) error
	// Remember stores the cluster's ID, once it has been learned or drawn, or
	// refuses it. Nobody hears of it from this machine before then.
	Remember func(ctx context.Context, cluster string) error
}

// A Member is one machine's part in the agreement. Join and Watch take turns, and
// its other methods are safe for concurrent use.
type Member struct {
	cfg   Config
	nonce string // tells this process from any other that has the same name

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
	p.unconfirmed = true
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

func (m *Member) setState(s State) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = s
}

// Join waits until the machine is in an instance. Until then it tells waiting,
// after each try, what is in the way. It fails only if ctx or Remember does.
func (m *Member) Join(ctx context.Context, waiting func(cause error)) (State, error) {
	quorateSince := time.Now() // since when a majority of the seeds has answered
	for ctx.Err() == nil {
		own, t := m.snapshot()
		if own.Instance != "" {
			cause := m.admit(ctx, own.Instance)
			if cause == nil {
				m.cfg.Unconfirmed = false
				return own, nil
			}
			own.Instance, own.Began = "", 0
			m.setState(own)
			waiting(cause)
			sleep(ctx, watchEvery)
			continue
		}
		p := m.poll(ctx, t.Seeds())
		if p.answered() < p.majority() {
			quorateSince = time.Now()
		}
		p.unconfirmed = m.cfg.Unconfirmed
		p.impatient = time.Since(quorateSince) > drawAfter

		var cause error
		if own.Cluster != "" {
			cause = m.settle(p)
		} else {
			own.Cluster, cause = m.findCluster(ctx, t, p)
			if err := m.remember(ctx, own); err != nil {
				return State{}, err
			}
		}
		if cause != nil {
			waiting(cause)
			sleep(ctx, joinEvery)
		}
	}
	return State{}, ctx.Err()
}

func (m *Member) admit(ctx context.Context, instance string) error {
	if m.cfg.Admit == nil {
		return nil
	}
	return m.cfg.Admit(ctx, instance)
}

// findCluster returns the cluster of a machine that knows of none, given a poll of
// the seeds. Empty seeds may have lost their disks, so before it names a new cluster
// it asks every machine with a shard or a keeper.
func (m *Member) findCluster(ctx context.Context, t topology.Topology, seeds poll) (string, error) {
	fresh := NewName()
	cluster, cause := seeds.cluster(fresh)
	if cluster != fresh {
		return cluster, cause
	}
	hosts := slices.Concat(t.Hosts(topology.Store), t.Hosts(topology.Keeper))
	witnesses := t.Seeds()
	for _, other := range t.Machines {
		if slices.Contains(hosts, other.Host) && !slices.Contains(seeds.seeds, other.Host) {
			witnesses = append(witnesses, other)
		}
	}
	return m.poll(ctx, witnesses).cluster(fresh)
}

// remember takes up a state in which the cluster may have become known.
func (m *Member) remember(ctx context.Context, s State) error {
	if s.Cluster == "" {
		return nil
	}
	if err := m.cfg.Remember(ctx, s.Cluster); err != nil {
		return err
	}
	m.setState(s)
	return nil
}

// Watch returns when the machine is no longer in the instance that Join gave, or
// ctx is done.
func (m *Member) Watch(ctx context.Context) {
	joined, _ := m.snapshot()
	for turn := 0; ctx.Err() == nil; turn++ {
		sleep(ctx, watchEvery)
		// As a rule one seed is enough to ask, which spares them in a large cluster.
		_, t := m.snapshot()
		seeds := t.Seeds()
		answer, err := m.ask(ctx, seeds[turn%len(seeds)], m.ownShards())
		if err == nil && answer.Instance == joined.Instance {
			continue
		}
		m.settle(m.poll(ctx, seeds))
		if now, _ := m.snapshot(); now.Instance != joined.Instance {
			return
		}
	}
}

// settle moves the machine to the instance that a poll calls for. If that is
// none, it says why.
func (m *Member) settle(p poll) (cause error) {
	fresh := p.own
	fresh.Instance, fresh.Began = NewName(), time.Now().UnixMilli()
	next, cause := p.instance(fresh)
	own := p.own
	own.Instance, own.Began = next.Instance, next.Began
	m.setState(own)
	return cause
}

func (m *Member) poll(ctx context.Context, seeds []topology.Machine) poll {
	return m.pollFor(ctx, seeds, m.ownShards())
}

// pollFor asks all the seeds at once, as a machine with some shards. One that is starting
// stops at a majority with an offer, so that a seed that hangs does not hold it up.
func (m *Member) pollFor(ctx context.Context, seeds []topology.Machine, shards []int) poll {
	own, _ := m.snapshot()
	type reply struct {
		rank  int
		state State
		err   error
	}
	replies := make(chan reply, len(seeds))
	p := poll{own: own, answers: make([]*State, len(seeds))}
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
		switch {
		case r.err == nil:
			p.answers[r.rank] = &r.state
			offered = offered || r.state.Instance != "" && r.state.Cluster == own.Cluster
		case refused && problem.Code == codeStranger:
			p.disowned++
		case refused && problem.Code == codeDisputed:
			p.disputes = append(p.disputes, problem.Detail)
		}
		if own.Instance == "" && offered && p.answered() >= p.majority() {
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

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
