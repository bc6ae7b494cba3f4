package keeper

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

const (
	// launcherMark comes before the launcher's name in an invocation's, so that
	// any keeper can tell where a worker runs.
	launcherMark = "@"
	// shortlist is how many launchers are compared for each launch.
	shortlist = 16
	// sample is how many are asked for their workers when one is in doubt.
	sample = 16
	// rest is how long a launcher that has throttled a launch is left alone. It
	// is then given one at a time, so that the first in line gets the next free
	// start, until it has accepted probation in a row.
	rest      = health.Retry * 2 / 5
	probation = 4
)

// The fleet is the launchers.
type fleet struct {
	byName  map[string]*launcherState
	hosts   map[string]*hostState // by Launcher.Host
	open    []*launcherState      // those that can be asked for a worker now
	failing int
	tried   time.Duration    // see tryLaunchers
	untried []*launcherState // since then
	inLine  []*launcherState // failing ones that wait to be asked again; see retrySample

	owing int // launchers that have left a launch unanswered
}

// mostlyFailing reports whether the keeper may be cut off from the fleet.
func (f *fleet) mostlyFailing() bool { return len(f.hosts) > 1 && 2*f.failing > len(f.byName) }

// A launcherState is what the keeper knows of one launcher.
type launcherState struct {
	Launcher
	host     *hostState
	workers  []*worker
	starting int  // launches that have not reported
	asking   int  // launches that it has not answered
	open     bool // it is in fleet.open
	left     bool // it is no longer in the fleet

	failing bool // until it lists its workers
	inLine  bool // in fleet.inLine
	resting bool
	wary    int  // launches left of its probation
	listing bool // a listing is under way, or just over

	calls                health.Debt   // launches and listings
	idle                 bool          // its latest listing had no worker
	unlisted             bool          // it cannot list its workers
	answeredAt, failedAt time.Duration // its latest listing, and its latest failure of any kind

	launches health.Debt // like calls, but no listing pays it
}

func (s *launcherState) load() int { return len(s.workers) + s.starting }

// overdue reports whether a launcher has answered nothing for so long that its calls will probably time out.
func (k *Keeper) overdue(s *launcherState) bool {
	return s.calls.Owing() && s.calls.Owed(k.loop.Now()) >= health.Doubt+k.allowance()
}

// heardSince reports whether any living worker of a launcher has been heard since a given time.
func (s *launcherState) heardSince(t time.Duration) bool {
	return s != nil && slices.ContainsFunc(s.workers, func(w *worker) bool { return w.state == alive && w.heard > t })
}

// AddLaunchers lets the keeper use more launchers. Known ones are ignored.
func (k *Keeper) AddLaunchers(launchers ...Launcher) {
	for _, l := range launchers {
		if k.fleet.byName[l.Name] == nil {
			if k.fleet.hosts[l.Host] == nil {
				k.fleet.hosts[l.Host] = new(hostState)
			}
			s := &launcherState{Launcher: l, host: k.fleet.hosts[l.Host], answeredAt: -time.Hour, failedAt: -time.Hour}
			k.fleet.byName[l.Name] = s
			k.reconsider(s)
		}
	}
}

func (f *fleet) launcherOf(invocation string) *launcherState {
	_, name, _ := strings.Cut(invocation, launcherMark)
	return f.byName[name]
}

// reconsider opens or closes a launcher.
func (k *Keeper) reconsider(s *launcherState) {
	f, was := &k.fleet, s.open
	s.open = !s.Draining && !s.failing && !s.resting && (s.wary == 0 || s.asking == 0)
	switch {
	case s.open && !was:
		f.open = append(f.open, s)
		k.kick()
	case was && !s.open:
		f.open = deleted(f.open, s)
	}
}

func deleted[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

// choose returns the launcher for a slot's next worker, or nil if none is open: the best
// ranked of a shortlist, or of all if the worker is large.
func (k *Keeper) choose(s *slot) (best *launcherState) {
	var bestRank rank
	open, peers, home := k.fleet.open, s.peerLaunchers(), k.homeZone(s)
	//guard:keeper-whose-launches-get-nowhere-fills-no-host false
	if k.hemmedIn() {
		open = slices.DeleteFunc(slices.Clone(open), func(at *launcherState) bool { return at.Host == k.opt.Host })
	}
	var heavy map[string]int
	compared := min(len(open), shortlist)
	if s.crew.isHeavy() {
		open, heavy = k.fromSeat(s, open), k.heavyBeside(s)
		compared = len(open)
	}
	for i := range compared {
		if compared < len(open) {
			i = k.loop.Rand().IntN(len(open))
		}
		r := k.rank(s, open[i], peers, home, heavy)
		if best == nil || slices.Compare(r[:], bestRank[:]) < 0 {
			best, bestRank = open[i], r
		}
	}
	return best
}

// homeZone returns the zone of the shard that holds a slot's records, or "" if that is not known.
func (k *Keeper) homeZone(s *slot) string {
	for _, g := range s.crew.groups {
		if g.Has(s.Node) && g.Shard(s.Node) < len(k.opt.ShardZones) {
			return k.opt.ShardZones[g.Shard(s.Node)]
		}
	}
	return ""
}

// peerLaunchers returns where each of the crew's other slots runs, or is about to.
func (s *slot) peerLaunchers() (launchers []*launcherState) {
	for i := range s.crew.slots {
		peer := &s.crew.slots[i]
		if peer == s {
			continue
		}
		if at := peer.nextLauncher(); at != nil {
			launchers = append(launchers, at)
		}
	}
	return launchers
}

// nextLauncher returns the launcher of the slot's newest worker, if that is known.
func (s *slot) nextLauncher() *launcherState {
	if s.launching() {
		return s.launch.launcher
	}
	for _, w := range slices.Backward(s.workers) {
		if w.has > 0 {
			return w.launcher
		}
	}
	return nil
}

// A rank is what counts against a launcher, the weightiest first.
type rank [10]int

// rank weighs a launcher for a slot, given where its peers are. One that owes an answer would probably
// let the launch time out. A host that has lately failed is worse than any crowding, and a mere doubt is better.
// A worker runs in the zone of its shard, so that a lost zone takes the workers and the records of the same nodes, which are a
// minority. Failing that, a crew is spread evenly over the zones.
func (k *Keeper) rank(s *slot, at *launcherState, peers []*launcherState, home string, heavy map[string]int) rank {
	var noProbe, owes, unheard, abroad, sameZone, sameHost, doubtful int
	if at.Host == k.opt.Host && k.alone() {
		noProbe = 1
	}
	if k.overdue(at) {
		owes = 1
	}
	if k.loop.Now() < s.unheardTill && s.crew.down() {
		unheard = k.mailInDoubt(s.crew, at)
	}
	if at.Zone != home {
		abroad = 1
	}
	for _, peer := range peers {
		if peer.Zone == at.Zone {
			sameZone++
		}
		if peer.Host == at.Host {
			sameHost++
		}
	}
	trouble := at.host.troubleFor(s, k.loop.Now())
	if trouble > linkInDoubt/2 {
		doubtful = 1
	}
	return rank{noProbe, owes, unheard, int(math.Round(trouble)), abroad, sameZone, sameHost, doubtful, heavy[at.Name], at.load()}
}

// mailInDoubt ranks a launcher by what is known of its host's mail. Each host without any costs a launch's timeout, and a crew
// that is down pays that only once. It then goes where one of its voters is heard, or failing that any worker.
func (k *Keeper) mailInDoubt(c *crew, at *launcherState) int {
	lately := k.loop.Now() - health.Silence
	votesThere := func(n node) bool { return n.canVote() && n.worker.launcher == at && n.worker.heard > lately }
	switch {
	case at.Host == k.opt.Host, !at.heardSince(lately): // its own host's are heard on either side of a partition
		return 2
	case slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return slices.ContainsFunc(g.nodes[:], votesThere) }):
		return 0
	}
	return 1
}

// ask passes a launch to a launcher, and learns from its answer.
func (k *Keeper) ask(s *launcherState, o invocation.Orders, done func(error)) {
	s.asking++
	asked := k.loop.Now()
	if !s.launches.Owing() {
		k.fleet.owing++
	}
	s.launches.Ask(asked)
	s.calls.Ask(k.loop.Now())
	k.reconsider(s)
	k.opt.Platform.Launch(s.Name, o, func(err error) {
		s.asking--
		if s.launches.Owing() && (err == nil || k.loop.Now()-asked < health.Stall) {
			k.fleet.owing--
			s.launches.Pay()
		}
		if err == nil || errors.Is(err, platform.ErrThrottled) {
			s.calls.Pay()
		}
		if errors.Is(err, platform.ErrFull) {
			k.shortage.refused(k.loop.Now())
		}
		switch {
		case err == nil:
			s.wary = max(s.wary-1, 0)
		case !errors.Is(err, platform.ErrThrottled):
			k.distrust(s, err)
		case !s.resting:
			s.resting, s.wary = true, probation
			k.loop.After(k.loop.Jitter(rest), func() {
				s.resting = false
				k.reconsider(s)
			})
		}
		k.reconsider(s)
		done(err)
	})
}

// distrust closes a launcher until it answers again. Its workers have probably
// gone with it, and it cannot say so: they get one roll call.
func (k *Keeper) distrust(s *launcherState, err error) {
	s.failedAt = k.loop.Now()
	if s.failing || s.left {
		return
	}
	k.opt.Logger.Warn("launcher does not answer", "launcher", s.Name, "err", err)
	s.failing = true
	k.fleet.failing++
	k.reconsider(s)
	k.listWorkers(s)
	k.trySample()
	k.tryLaunchers()
	for _, w := range slices.Clone(s.workers) {
		if w.state == alive {
			w.launcherDown = true
			k.reconcile(w.slot.crew)
		}
	}
}

// tryLaunchers asks a sample of the launchers for their workers, at most once a tick. What
// has silenced one worker or launcher may have taken others too, and launches would find them one timeout after another.
//
// Each that fails has another sample asked. So one fault costs the same in any cluster, and a great one is soon known in full.
func (k *Keeper) tryLaunchers() {
	f, now := &k.fleet, k.loop.Now()
	if now < f.tried+health.Tick {
		return
	}
	f.tried, f.untried = now, slices.Clone(f.open)
	if len(f.untried) > sample {
		k.loop.Rand().Shuffle(len(f.untried), reflect.Swapper(f.untried))
	}
	k.loop.After(health.Retry, k.kick) // see mayWake
	k.trySample()
}

func (k *Keeper) trySample() {
	f := &k.fleet
	next := f.untried[:min(len(f.untried), sample)]
	f.untried = f.untried[len(next):]
	for _, s := range next {
		k.listWorkers(s)
	}
}

// retrySample asks some of the failing launchers again, if there are too many to ask all the time. It is
// called at each tick, and whenever one has come back, since the rest may have too.
func (k *Keeper) retrySample() {
	f := &k.fleet
	next := f.inLine[:min(len(f.inLine), sample)]
	f.inLine = f.inLine[len(next):]
	for _, s := range next {
		s.inLine = false
		k.listWorkers(s)
	}
}

// listWorkers asks a launcher which workers it runs. It is asked only when there is
// a doubt, so a healthy cluster has no traffic from every keeper to every
// launcher; and one overdue report uncovers all that a restart has cost.
func (k *Keeper) listWorkers(s *launcherState) {
	if s.listing {
		return
	}
	s.listing = true
	asked := k.loop.Now()
	s.calls.Ask(asked)
	k.opt.Platform.ListWorkers(s.Name, func(listed []platform.Process, err error) {
		k.loop.After(k.listingPause(), func() {
			s.listing = false
			switch f := &k.fleet; {
			case !s.failing || s.inLine:
			case f.failing <= sample:
				k.listWorkers(s)
			default:
				f.inLine, s.inLine = append(f.inLine, s), true
			}
		})
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			k.distrust(s, err)
			return
		}
		s.calls.Pay()
		s.answeredAt, s.unlisted, s.idle = k.loop.Now(), err != nil, err == nil && len(listed) == 0
		if s.failing {
			s.failing = false
			k.fleet.failing--
			k.retrySample()
			k.kick()
		}
		k.reconsider(s)
		if err != nil {
			return
		}
		running := make(map[string]bool, len(listed))
		for _, p := range listed {
			running[p.ID] = true
			k.noteListed(p.Slot)
			k.dawn.noteListed(p.Slot, k.loop.Now())
		}
		k.surveyMore()
		for _, w := range slices.Clone(s.workers) {
			// One that was heard after the question may have started after the answer.
			if w.launcher == s && w.heard < asked && !running[w.Worker] {
				k.markFailed(w, ended, "vanished", &k.totals.Died)
				k.reconcile(w.slot.crew)
			}
		}
	})
}

func (w *worker) joinLauncher(s *launcherState) {
	if s != nil {
		w.launcher, s.workers = s, append(s.workers, w)
	}
}

func (w *worker) leaveLauncher() {
	if s := w.launcher; s != nil {
		w.launcher, s.workers = nil, deleted(s.workers, w)
	}
}
