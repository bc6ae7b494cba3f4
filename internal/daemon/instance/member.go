package instance

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

const (
	// A machine that waits asks less and less often, so that a thousand do not swamp the seeds.
	joinEvery  = 100 * time.Millisecond
	watchEvery = time.Second
	// bystanderEvery is watchEvery for a large cluster's machines that have only launchers, and so no data to harm.
	bystanderEvery = 5 * watchEvery
	askTimeout     = time.Second
	// mutePatience is what a machine that starts gives another, whose last question has timed out, once most have answered.
	mutePatience = 100 * time.Millisecond
	// drawAfter is how long a seed leaves the drawing to one of lower rank.
	drawAfter = 2 * time.Second
)

// newName draws the name of an instance, of 80 bits.
func newName() string { return strings.ToLower(rand.Text()[:16]) }

// Config is what a Member needs.
type Config struct {
	Self    string       // this machine's host
	List    members.List // that it starts by
	State   State        // with no instance
	Control *httpjson.Client
	// Polite, unless it is nil, takes its place in the polls of a machine that is no seed. Those are many, and decide nothing for others.
	Polite *httpjson.Client
	// Tokenless is Control without its token, and Key is that token.
	Tokenless *httpjson.Client
	Key       string
	// Last is the instance that the machine was last in, if any.
	Last string
	// OriginControls and OriginUnplaced are as in datadir.Card.
	OriginControls []string
	OriginUnplaced bool
	// Trace, which may be nil, searches this host's landmarks.
	Trace func(origin string) Trace
	// Restoring, which may be nil, reports whether the machine's folder is being filled from a backup. It joins nothing meanwhile.
	Restoring func() bool
	// Remember stores the machine's state, once its cluster's ID has been learned or drawn, or
	// refuses that. Nobody hears of it from this machine before then.
	Remember func(context.Context, State) error

	// Draw maps a list, and Locate returns a host with its control address. Keep stores a list before anyone hears of it from this machine.
	Draw   func(members.List) topology.Topology
	Locate func(host string) topology.Machine
	Keep   func(members.List)
	// File returns the machines of the cluster file, if there is one.
	File func() []members.Spec
	// Apply asks a seed to put this machine on the list. It is nil unless the machine, or its name, is a new one.
	Apply func(ctx context.Context, seed topology.Machine, nonce string) error
}

// ErrRefused, from Config.Apply, means that it is no use asking again.
var ErrRefused = errors.New("the cluster does not admit this machine")

// ErrRestoring, from Config.Remember, means that the machine must wait.
var ErrRestoring = errors.New("this machine is being restored")

// ErrGone is why a machine that has left does not join.
var ErrGone = errors.New("it has been drained, and has left the cluster: stop it, or give it an empty data folder to join as a new machine")

// A Member is one machine's part in the agreement. Join and Watch take turns, and
// its other methods are safe for concurrent use.
type Member struct {
	cfg      Config
	patience time.Duration // with each question
	started  time.Time
	nonce    string // tells this process from any other that has the same name

	roll rollcall.Roll

	naming      sync.Mutex // is held while the cluster's ID is learned or drawn, and taken before mu
	sawFounding atomic.Bool

	isNew      atomic.Bool // it has never been in an instance
	early      atomic.Bool // see IsEarly
	supplanted atomic.Bool // the last poll has shown errSupplanted, so the next hears every seed out

	listing sync.Mutex   // is held while the list is replaced, and taken before mu
	kept    members.List // from which the view is drawn
	changed chan struct{}
	callers chan topology.Machine // see noteCaller
	began   chan struct{}         // see tellAll

	mu       sync.Mutex
	state    State
	view     view
	found    map[string]string    // the nonce that was last found at each address
	disputed map[string]string    // the last objection that was logged, by host
	heard    map[string]time.Time // of each machine that is not dead
	returned []string             // see Returned
}

// New returns a member that is in no instance.
func New(cfg Config) *Member {
	cfg.State.Last = cfg.Last
	m := &Member{
		cfg: cfg, patience: askTimeout, started: time.Now(), nonce: rand.Text(), state: cfg.State, kept: cfg.List, changed: make(chan struct{}, 1),
		found: map[string]string{}, disputed: map[string]string{}, callers: make(chan topology.Machine, 1), began: make(chan struct{}, 1),
	}
	m.roll.Timeout, m.roll.Grace = askTimeout, mutePatience
	m.isNew.Store(cfg.Apply != nil)
	m.setTopology(cfg.Draw(cfg.List))
	return m
}

func (m *Member) snapshot() (State, view) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state, m.view
}

func (m *Member) update(change func(*State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.state)
}

// Join waits until the machine is in an instance. Until then it tells waiting,
// after each try, what is in the way. It fails only if ctx or Remember does, or with ErrRefused.
func (m *Member) Join(ctx context.Context, waiting func(cause error)) (State, error) {
	if _, t := m.snapshot(); m.cfg.Last != "" && m.callsAllAtStart(t) {
		go m.hurry(ctx, t.Machines) // so that all who are dead use up their time together, and before any disk is judged
	}
	defer m.early.Store(false)
	quorateSince := time.Now() // since when a majority of the seeds has answered
	for wait, began := joinEvery, time.Now(); ctx.Err() == nil; {
		m.hearOutsiders(ctx, m.poll(ctx, m.takeCaller()))
		own, t := m.snapshot()
		if own.Instance != "" {
			m.isNew.Store(false)
			return own, nil
		}
		p := m.hurry(ctx, t.Seeds())
		m.early.Store(p.isEarly())
		if p.answered() < p.majority() {
			quorateSince = time.Now()
		}
		p.impatient = time.Since(quorateSince) > drawAfter
		if p.answered() < p.majority() && time.Since(began) > drawAfter {
			p.sources = append(p.sources, m.pollAround(ctx).sources...)
		}

		cause := m.catchUp(ctx, p)
		switch {
		case cause != nil:
		// One seed is not enough: the file of a new cluster, or of a copy, may name it by mistake.
		//guard:newcomer-applies-only-where-most-of-its-seeds-are p.majority() => 1
		case len(p.unlisted) >= p.majority():
			if cause = m.cfg.Apply(ctx, p.unlisted[mathrand.N(len(p.unlisted))], m.nonce); errors.Is(cause, ErrRefused) {
				return State{}, cause
			}
			cause = cmp.Or(cause, errNewList)
		case !t.List.Has(m.cfg.Self):
			cause = ErrGone
		case p.own.Cluster != "":
			if err := p.checkStores(p.own.Cluster); err != nil && m.isNew.Load() && !p.own.Founding {
				return State{}, err
			}
			cause = m.settle(ctx, p)
		default:
			var seed State
			seed, cause = m.discover(ctx, p)
			if err := p.checkStores(seed.Cluster); err != nil && m.isNew.Load() {
				return State{}, err
			}
			if err := m.learn(ctx, seed); errors.Is(err, ErrRestoring) {
				cause = err
			} else if err != nil {
				return State{}, err
			}
		}
		if cause != nil {
			waiting(cause)
			m.pause(ctx, wait)
			if p.rank < 0 {
				wait = min(wait*5/4, watchEvery, m.callPause())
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
	if before, _ := m.snapshot(); before.awaitsFounding() {
		own.Supplanted = before.formers()
	}
	own.Former, own.FormerIsAway, own.Earlier, own.Unmounted = "", false, "", ""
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
func (m *Member) Found(ctx context.Context, o Order) (cluster string, _ error) {
	_, t := m.snapshot()
	seeds := m.poll(ctx, t.Seeds())
	if err := cmp.Or(seeds.evidence(), m.catchUp(ctx, seeds)); err != nil {
		return "", err
	}
	//guard:founding-needs-every-seed len(seeds.seeds) => seeds.majority()
	if seeds.answered() < len(seeds.seeds) {
		return "", fmt.Errorf("founding a cluster needs every seed: %w", seeds.whyUnanswered())
	}
	// The first seed decides, in case two operators ask at once.
	if seeds.rank != 0 {
		return AskToFound(ctx, m.cfg.Control, t.Seeds()[0].Control, o)
	}

	m.naming.Lock()
	defer m.naming.Unlock()
	own, _ := m.snapshot()
	heard := t.Machines
	if own.awaitsFounding() {
		//guard:restore-in-place-keeps-the-list-of-machines m.catchUp(ctx, m.poll(ctx, heard)) => error(nil)
		if err := m.catchUp(ctx, m.poll(ctx, heard)); err != nil { // the seeds' folders may have been lost
			return "", err
		}
		heard = t.Seeds()
	}
	p := m.poll(ctx, heard)
	if err := cmp.Or(p.evidence(), seeds.checkOrigin(own.Origin, m.cfg.Self), p.checkOrigin(own.Origin, m.cfg.Self)); err != nil {
		return "", err
	}
	if err := m.checkShardsRestored(ctx, own.Origin, t); err != nil {
		return "", err
	}
	if err := cmp.Or(seeds.checkFormer(o.Replaces), p.checkFormer(o.Replaces)); err != nil {
		return "", err
	}
	if err := m.checkOriginStopped(ctx, own.Origin.Cluster, o); err != nil {
		return "", err
	}
	own.Cluster, own.Founding, own.Restored = group.NewClusterIDFrom(own.Origin.Cluster), true, seeds.restored()
	return own.Cluster, m.remember(ctx, own)
}

// checkShardsRestored returns an error if a machine waits without its shards of a backup. It would join with empty ones.
func (m *Member) checkShardsRestored(ctx context.Context, from stamp.Origin, v view) error {
	//guard:no-founding-while-a-machine-lacks-its-backup true
	if from.Backup == "" {
		return nil
	}
	p := m.poll(ctx, slices.DeleteFunc(slices.Clone(v.Machines), func(o topology.Machine) bool { return o.Shards == 0 }))
	for rank, a := range p.answers {
		if a != nil && a.Cluster != "" { // it stays out
			p.answers[rank] = nil
		}
	}
	return cmp.Or(p.evidence(), p.checkOrigin(from, m.cfg.Self))
}

// AskToFound has the machine with a control address call Found.
func AskToFound(ctx context.Context, control *httpjson.Client, address string, o Order) (cluster string, _ error) {
	err := control.Do(ctx, http.MethodPost, address, foundPath+o.Query(), nil, &cluster)
	return cluster, err
}

// ServeFound answers a call with the outcome of Found.
func (m *Member) ServeFound(w http.ResponseWriter, r *http.Request) {
	cluster, err := m.Found(r.Context(), orderOf(r))
	if errors.Is(err, errNewList) {
		cluster, err = m.Found(r.Context(), orderOf(r))
	}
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
	var patrol sync.WaitGroup
	var outdated bool
	defer func() {
		if patrol.Wait(); outdated {
			m.leave()
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patrol.Go(func() { m.patrol(ctx) })
	patrol.Go(func() { m.callDrained(ctx) })
	patrol.Go(func() { m.watchTheDead(ctx) })
	patrol.Go(func() {
		outdated = m.callBackOutsiders(ctx)
		cancel()
	})
	joined, _ := m.snapshot()
	for turn, pause := 0, m.watchPause; clock.Sleep(ctx, pause()); turn++ {
		pause = m.watchPause
		// As a rule one seed is enough to ask, which spares them in a large cluster.
		_, t := m.snapshot()
		seeds := t.Seeds()
		one := m.poll(ctx, seeds[turn%len(seeds):][:1])
		m.catchUp(ctx, one)
		if !m.List().Has(m.cfg.Self) {
			m.leave()
			return
		}
		if a := one.answers[0]; a != nil && a.Instance == joined.Instance {
			continue
		}
		_, t = m.snapshot()
		all := m.poll(ctx, t.Seeds())
		if m.settle(ctx, all); all.answered() < all.majority() {
			pause = m.callPause
		}
		if now, _ := m.snapshot(); now.Instance != joined.Instance {
			return
		}
	}
}

func (m *Member) leave() { m.update(func(s *State) { s.Instance, s.Began = "", 0 }) }

func (m *Member) watchPause() time.Duration {
	_, t := m.snapshot()
	if own, _ := t.Machine(m.cfg.Self); circle.IsSmall(t.Topology) || own.Roles != (topology.Roles{Launchers: own.Launchers}) {
		return watchEvery
	}
	return bystanderEvery - mathrand.N(bystanderEvery/2) // machines join together, and must not call the seeds together
}

// settle moves the machine to the instance that a poll calls for. If that is
// none, it says why.
func (m *Member) settle(ctx context.Context, p poll) (cause error) {
	if err := m.catchUp(ctx, p); err != nil {
		return err
	}
	fresh := p.own
	fresh.Instance = group.WithLineageOf(p.last(), newName())
	next, cause := p.instance(fresh)
	m.supplanted.Store(errors.Is(cause, errSupplanted))
	draws := next.Instance == fresh.Instance
	if draws {
		survivor, err := m.survivor(ctx)
		if err != nil {
			return err
		}
		fresh.Began = time.Now().UnixMilli()
		next = cmp.Or(survivor, fresh)
	}
	m.update(func(s *State) {
		s.Instance, s.Began, s.Restored, s.Last = next.Instance, next.Began, p.restored(), cmp.Or(next.Instance, s.Last)
	})
	if draws {
		// Another seed may have drawn since the poll. The later of the two sees that now, before it starts anything.
		_, t := m.snapshot()
		if cause = m.settle(ctx, m.hurry(ctx, t.Seeds())); cause == nil {
			m.tellAll(ctx)
		}
	}
	return cause
}

// survivor returns the state of a machine that is still in the instance that this seed was last
// in, if there is one. To go back there spares every shard a restart. No other instance will
// do: a restored cluster must not join a machine that the restore forgot.
//
// It returns an error if any machine has a newer list. These seeds may all have been replaced.
func (m *Member) survivor(ctx context.Context) (State, error) {
	own, t := m.snapshot()
	if m.cfg.Last == "" && (own.Founding || m.SawFounding()) {
		return State{}, nil
	}
	all := m.hurry(ctx, t.Machines)
	//guard:seeds-ask-every-machine-before-they-start-the-cluster m.catchUp(ctx, all) => error(nil)
	if err := m.catchUp(ctx, all); err != nil {
		return State{}, err
	}
	for _, a := range all.answers {
		if a != nil && a.Instance != "" && a.Instance == m.cfg.Last && a.Cluster == own.Cluster {
			return *a, nil
		}
	}
	//guard:seeds-ask-outsiders-before-they-start-the-cluster m.askOutsiders(ctx) => error(nil)
	return State{}, m.askOutsiders(ctx)
}

func (m *Member) poll(ctx context.Context, seeds []topology.Machine) poll {
	_, v := m.snapshot()
	return m.pollAs(ctx, seeds, v, false)
}

// hurry is poll, and hardly waits for those that have just had their whole time. Each step of a start would otherwise give a dead seed another second.
func (m *Member) hurry(ctx context.Context, seeds []topology.Machine) poll {
	_, v := m.snapshot()
	return m.pollAs(ctx, seeds, v, true)
}

// Roll has the machines that are mute, by host. Whoever else calls their control ports may share it.
func (m *Member) Roll() *rollcall.Roll { return &m.roll }

// pollAs asks all the seeds at once, as a machine with some view. One that is starting
// stops at a majority with an offer, so that a seed that hangs does not hold it up. A seed
// needs that majority besides itself, or must hear the rest out.
func (m *Member) pollAs(ctx context.Context, seeds []topology.Machine, v view, hurries bool) poll {
	own, _ := m.snapshot()
	type reply struct {
		rank int
		answer
		err     error
		awaited bool
	}
	replies, awaited := make(chan reply, len(seeds)), 0
	p := poll{own: own, hasShards: len(v.ShardsOn(m.cfg.Self)) > 0, answers: make([]*State, len(seeds))}
	for rank, seed := range seeds {
		p.seeds = append(p.seeds, seed.Host)
		//guard:machine-that-is-not-mute-has-its-whole-time m.roll.IsMute(seed.Host) => true
		isMute := hurries && m.roll.IsMute(seed.Host)
		if !isMute {
			awaited++
		}
		go func() {
			deadline := time.Now().Add(m.patience)
			state, err := m.ask(ctx, seed, v)
			if hurries && ctx.Err() == nil {
				m.roll.Note(seed.Host, deadline, err)
			}
			replies <- reply{rank, state, err, !isMute}
		}()
	}
	p.rank = slices.Index(p.seeds, m.cfg.Self)

	var offered bool
	var graceOver <-chan time.Time
	for range seeds {
		if awaited == 0 && p.answered() >= p.majority() && graceOver == nil {
			graceOver = time.After(m.roll.Grace)
		}
		var r reply
		select {
		case <-graceOver:
			return p
		case r = <-replies:
		}
		if r.awaited {
			awaited--
		}
		problem, refused := errors.AsType[*httpjson.Problem](r.err)
		_, differs := errors.AsType[*protocol.MismatchError](r.err)
		if r.err == nil && seeds[r.rank].Host != m.cfg.Self {
			p.sources = append(p.sources, source{seeds[r.rank], r.State, r.List})
		}
		switch {
		case r.err == nil && r.Dispute != "":
			p.disputes = append(p.disputes, r.Dispute)
		case r.err == nil:
			p.answers[r.rank] = &r.State
			offered = offered || r.Instance != "" && r.Cluster == own.Cluster
		case isAbsence(r.err):
			p.absent++
		case differs:
			p.mismatch = fmt.Errorf("%s: %w", p.seeds[r.rank], r.err)
		case refused && problem.Code == codeStranger:
			p.disowned++
		case refused && problem.Code == codeSupplanted:
			p.disowned, p.supplanter = p.disowned+1, p.seeds[r.rank]
		case refused && problem.Code == codeUnlisted:
			p.disowned, p.unlisted = p.disowned+1, append(p.unlisted, seeds[r.rank])
		}
		if own.Instance == "" && offered && !m.supplanted.Load() && p.answered() >= p.majority()+min(p.rank+1, 1) {
			break
		}
	}
	return p
}

func (m *Member) ask(ctx context.Context, seed topology.Machine, v view) (a answer, err error) {
	own, _ := m.snapshot()
	if seed.Host == m.cfg.Self {
		return answer{State: own}, nil
	}
	q := m.question(seed.Host, v)
	q.Cluster, q.Joined = own.Cluster, own.Instance != ""
	ctx, cancel := context.WithTimeout(ctx, m.patience)
	defer cancel()
	client := m.cfg.Control
	if self, _ := v.List.Machine(m.cfg.Self); m.cfg.Polite != nil && !v.List.IsSeed(self) {
		client = m.cfg.Polite
	}
	err = client.Do(ctx, http.MethodPost, seed.Control, statePath, q, &a)
	return a, err
}
