package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// errBehind refuses the count of a running shard. It has woken from a pause in which it was
// replaced, or its machine has gone back with its memory. It starts again, and is judged.
var errBehind = errors.New("the shard has been seen to come further than it has now")

// A report has histories, by shard.
type report map[int]History

// onlyShard returns the number of the one shard that a report is about.
func (r report) onlyShard() (int, error) {
	if len(r) != 1 {
		return 0, errors.New("one shard is judged at a time")
	}
	return slices.Collect(maps.Keys(r))[0], nil
}

// A recollection is what one machine knows of a shard.
type recollection struct {
	History History `json:"history"`
	// FirstHand says that the shard has told it so since the machine started, or that its landmark says so.
	// Otherwise it is from the data folder, which may have been in a copy of the cluster.
	FirstHand bool `json:"first_hand,omitempty"`
}

// knowsBetter reports whether a machine has seen work that a disk lacks, and not in a copy of the cluster.
func (r recollection) knowsBetter(disk History) bool {
	return disk.lacks(r.History).heldRecords() && (r.FirstHand || r.History.outran(disk) || r.History.explains(disk.latest()))
}

// beyond returns nothing if the asker has named its run, and the machine has seen no more than that.
// A history can be long, and a lookout asks often.
func (r recollection) beyond(own Run) recollection {
	if own.Boot != 0 && r.History.last().Boot == own.Boot && r.History.Count() <= own.Count {
		return recollection{}
	}
	return r
}

// Config is what a Mirror needs.
type Config struct {
	Self     string
	Topology func() topology.Topology
	Control  *httpjson.Client // reaches only the machines of this instance
	Link     auth.Security    // Control's
	Folder   *datadir.Folder
	// Trusted says that an operator vouches for the disks that are ahead.
	Trusted bool
	// Restored says that the cluster was founded on another's stores, so its shards may have a past that no seed knows.
	Restored bool
	// Nonce tells this `up` from any other under its name, and IsReplaced reports whether another has been found under a name.
	Nonce      string
	IsReplaced func(host, nonce string) bool

	// Roll, unless it is nil, has the machines that this one has found mute while it joined. They need not cost each disk another second.
	Roll *rollcall.Roll

	wire func() wire // nil but in tests
}

// A Mirror is one machine's part as a witness. It also has its own shards judged.
type Mirror struct {
	cfg     Config
	started time.Time
	saving  sync.Mutex // is taken before mu
	roll    *rollcall.Roll
	circles circle.Cache
	copier  datadir.Copier
	bureau  *bureau
	polite  func() *httpjson.Client // for the chiefs
	pulse   pulse

	failedChiefs map[string]time.Time // by host; only fetch uses it
	copiedHeard  report               // see landmark.go; only Save uses it

	mu         sync.Mutex
	remembered report
	firstHand  map[int]bool
	own        report // what the machine's own shards have told it
	unsaved    bool
	saveBegan  time.Time    // zero unless a Save is writing
	unsavable  error        // why the last Save failed
	saved      report       // what the last Save that succeeded wrote
	ahead      map[int]bool // its own shards whose disks have been found ahead

	pending   []pendingMark // see attest.go
	attesting bool          // a goroutine is saving those, and it alone uses marks
	marks     markFile

	trails map[int]*[keptTrails]footprint // see trail.go
	gaps   map[int]gap

	heard      map[int]relayed        // see relay.go
	objections map[int]recollection   // likewise
	inquiries  map[int]inquiry        // by its own shard
	warrants   map[int]quorum.Warrant // likewise
}

// NewMirror returns a mirror that knows what Recall has found.
func NewMirror(cfg Config, remembered map[int]History) *Mirror {
	//guard:machine-that-has-only-restarted-is-not-outvoted cfg.Folder => nil
	firstHand := heardHere(cfg.Folder, remembered)
	m := &Mirror{
		cfg: cfg, started: time.Now(), roll: cmp.Or(cfg.Roll, newRoll()), remembered: remembered, firstHand: firstHand, own: report{}, ahead: map[int]bool{},
		heard: map[int]relayed{}, objections: map[int]recollection{}, inquiries: map[int]inquiry{}, failedChiefs: map[string]time.Time{},
		warrants: map[int]quorum.Warrant{}, saved: maps.Clone(remembered), trails: map[int]*[keptTrails]footprint{}, gaps: map[int]gap{},
	}
	m.bureau, m.polite = newBureau(m), sync.OnceValue(func() *httpjson.Client { return m.cfg.Control.Polite() })
	return m
}

// Run saves what the mirror has been told, until ctx is done.
func (m *Mirror) Run(ctx context.Context) {
	go m.pulse.run(ctx)
	if !circle.IsSmall(m.cfg.Topology()) {
		clock.Sleep(ctx, rand.N(CountEvery)) // machines join together, and must not call the chiefs together
	}
	go func() {
		for clock.Sleep(ctx, CountEvery) {
			m.closeGap(ctx)
			m.inherit(ctx)
		}
	}()
	var failing bool
	for turn := rand.IntN(len(m.cfg.Topology().Machines)); clock.Sleep(ctx, CountEvery); turn++ {
		heard := make(chan struct{})
		go func() {
			defer close(heard)
			m.listen(ctx, turn)
		}()
		// A machine that hangs must not hold up the saving of what others have told this one.
		for patience := rollback.Late; heard != nil; patience = CountEvery {
			select {
			case <-heard:
				heard = nil
			case <-time.After(patience):
			}
			err := m.Save()
			if err != nil && !failing {
				slog.Error("the data folder cannot note how far the shards have come", "err", err)
			}
			failing = err != nil
		}
	}
}

// listen hears how far one machine's shards have come, in case that cannot call this one. A machine
// with a shard learns it from the answers to its own counts. In a large cluster, it hears of all from a chief.
func (m *Mirror) listen(ctx context.Context, turn int) {
	t := m.cfg.Topology()
	if !circle.IsSmall(t) {
		//guard:bystander-fetches-counts skip
		m.fetch(ctx, turn, len(t.Servers[topology.Store]))
	} else if hosts := slices.DeleteFunc(slices.Clone(t.Machines), func(m topology.Machine) bool { return m.Shards == 0 }); len(hosts) > 0 && !isAmong(hosts, m.cfg.Self) {
		other := hosts[turn%len(hosts)]
		m.overhear(ask[report](ctx, m, []topology.Machine{other}, mirrorPath, report{})[0].answer)
	}
}

// overhear takes what a witness says of its own shards. An answer may have been overtaken.
func (m *Mirror) overhear(r report) {
	maps.DeleteFunc(r, func(number int, h History) bool { return h.Count() <= m.recall(number).History.Count() })
	m.hear(r)
}

func (m *Mirror) recall(number int) recollection {
	m.mu.Lock()
	defer m.mu.Unlock()
	return recollection{History: m.remembered[number], FirstHand: m.firstHand[number]}
}

// ownReport returns the last word of each shard that is still this machine's.
func (m *Mirror) ownReport() report {
	shards := m.cfg.Topology().ShardsOn(m.cfg.Self)
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.own, func(number int, _ History) bool { return !slices.Contains(shards, number) })
	return maps.Clone(m.own)
}

// hear takes the word of shards that have been let in, except where the mirror knows better.
func (m *Mirror) hear(r report) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number, h := range r {
		m.checkTrail(number, h)
		//guard:chief-refuses-count-that-bystander-has-objected-to m.objections[number].knowsBetter(h) => false
		if (recollection{m.remembered[number], m.firstHand[number]}).knowsBetter(h) || m.objections[number].knowsBetter(h) {
			err = errBehind
			continue
		}
		m.take(number, h)
		m.noteHeard(number, h)
	}
	return err
}

// take replaces what the mirror remembers of a shard. The caller holds mu.
func (m *Mirror) take(number int, h History) {
	known := m.remembered[number]
	if !m.firstHand[number] && !h.reaches(known.latest()) {
		slog.Error("a shard serves without work that this machine remembers: either its disk is behind, or this data folder is from a copy", "shard", number, "count", known.Count())
	}
	m.remembered[number], m.firstHand[number], m.unsaved = h.withAgreement(known.agreement(h)), true, true
	run, _ := known.find(h.latest().Boot)
	//guard:count-makes-no-witness-forget-step run.mark() => rollback.Mark{}
	m.remembered.takeMarks(mark{number, run.Boot, run.mark()})
}

// A receipt says that a count has been noted.
type receipt struct {
	// Others are the members of the shard's circle, which its lookout asks.
	Others    []topology.Machine `json:"others,omitempty"`
	Witnesses []string           `json:"witnesses,omitempty"` // among those
	// Seeds are the others, and Quorum is how many of those are most seeds, with this machine if it is one.
	Seeds  []string `json:"seeds,omitempty"`
	Quorum int      `json:"quorum,omitempty"`
	// These are as in [circle.Circle]. Rest is left out on the way if the shard has it.
	Seats  [][]string         `json:"seats,omitempty"`
	Takers []topology.Machine `json:"takers,omitempty"`
	Rest   []topology.Machine `json:"rest,omitempty"`
	Digest string             `json:"digest,omitempty"`
	// Folder is where the shard may note its counts while `up` hangs, and need do no more. Only a lone machine gives one.
	Folder string `json:"folder,omitempty"`
	Proxy  *proxy `json:"proxy,omitempty"` // any other gives this
	// Marks are saved in Home, the data folder, and by Panel. The cluster has so many Shards.
	Home   string         `json:"home"`
	Panel  rollback.Panel `json:"panel"`
	Shards int            `json:"shards"`
	// Dead are the machines that are neither among the Others nor the Rest, and have not left.
	Dead []string `json:"dead,omitempty"`
	// Steady is for how long `up` has run without a gap.
	Steady time.Duration `json:"steady_ns,omitempty"`
	// Warrant is for the shard to store.
	Warrant quorum.Warrant `json:"warrant,omitzero"`
}

// receipt returns the receipt for a count, given the other machines' replies.
func (m *Mirror) receipt(replies []reply[report]) receipt {
	switch {
	//guard:only-lone-machines-shard-does-without-any-up true
	case len(m.cfg.Topology().Machines) == 1:
		return receipt{Folder: m.cfg.Folder.Path()}
	case !slices.ContainsFunc(replies, reply[report].succeeded): // its own folder is enough, and a look would find nobody
		return receipt{}
	}
	c := m.circle()
	given := receipt{Others: c.Members, Seats: c.Seats, Takers: c.Takers, Rest: c.Rest, Digest: c.Digest, Proxy: &proxy{Folder: m.cfg.Folder.Path(), Sender: sender{m.cfg.Self, m.cfg.Nonce}}}
	given.Proxy.Deputies, given.Proxy.Deputy = deputies(m.cfg.Topology(), m.cfg.Self)
	ofWitnesses, _ := byRank(c.Witnesses, replies)
	given.Witnesses = hosts(ofWitnesses)
	seeds := m.cfg.Topology().Seeds()
	given.Quorum = len(seeds)/2 + 1
	for _, seed := range seeds {
		if seed.Host == m.cfg.Self {
			given.Quorum--
		} else {
			given.Seeds = append(given.Seeds, seed.Host)
		}
	}
	return given
}

// count takes the word of one of the machine's own shards. It succeeds if a witness that can
// vouch for the shard has noted it, and no machine that answers knows better.
func (m *Mirror) count(ctx context.Context, r report) (given receipt, _ error) {
	own := m.remember(r)
	if isBehind(own) {
		return given, own
	}
	m.mu.Lock()
	maps.Copy(m.own, r)
	m.keepTrails(r)
	m.mu.Unlock()

	replies, err := m.tellOthers(ctx, r)
	if err != nil {
		return given, err
	}
	given = m.receipt(replies)
	//guard:only-witness-keeps-lease replies, _ = byRank( => _, _ = byRank(
	replies, _ = byRank(m.otherWitnesses(), replies)
	switch {
	case slices.ContainsFunc(replies, reply[report].succeeded), own == nil && m.isOwnWitness():
		return given, nil
	case m.isOwnWitness():
		return given, fmt.Errorf("%s: %w", m.cfg.Self, own)
	}
	return given, fmt.Errorf("see that one of %v is up, can be reached, and can write its data folder (%s: %w)", hosts(replies), replies[0].host, replies[0].err)
}

// tellOthers tells the circle of a count, and fails if one of its machines knows better.
func (m *Mirror) tellOthers(ctx context.Context, r report) (replies []reply[report], err error) {
	//guard:every-machine-is-told-of-every-count m.circle().Members => m.circle().Chiefs
	replies = ask[report](ctx, m, m.circle().Members, mirrorPath, r)
	for _, reply := range replies {
		//guard:witness-hears-of-those-that-it-calls skip
		m.overhear(reply.answer) // so a machine is a witness of those that it can call, though they cannot call it
		//guard:witness-that-knows-better-ends-lease false
		if isBehind(reply.err) {
			err = errBehind
		}
	}
	return replies, err
}

// isOwnWitness reports whether the machine's own folder is enough to keep its shards' leases.
func (m *Mirror) isOwnWitness() bool {
	return slices.Contains(m.cfg.Topology().FewSeeds(), m.cfg.Self)
}
