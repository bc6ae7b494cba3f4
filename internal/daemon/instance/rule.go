// Package instance is how a cluster's machines agree on which cluster they are,
// and on which running copy of it.
//
// A cluster's ID is drawn once, when an operator says so, and is stamped on its disks.
// A restore takes it off them, and the cluster that is founded next has another.
// But a mere copy of the disks has the ID, and the secret, and perhaps even the addresses. So
// what tells copies apart is never taken from a disk. An instance is a random name that
// is drawn when a stopped cluster starts, and passes between the memories of its machines.
// All mail goes under that name, and a shard answers only callers that know it.
//
// The machines of the catalog's records are the seeds. They draw both names, and
// every machine asks them. A seed answers a machine only after calling it back at
// the address in the seed's own list of machines. So an instance passes between two
// machines only if each one's list leads to the other, and no mistake in a copy's
// cluster file can let it into the original. The list itself passes the same way.
//
// A seed also refuses a machine that would run a shard which the seed's list gives to
// another. A shard with two live disks would forget writes under one boot, as callers
// went from one to the other. So a machine takes up a shard only once a majority of the
// seeds has answered it, and no two machines have that at once.
//
// Safety does not need the machines to agree on the instance. Two instances of one
// cluster are a partition, which Raft tolerates, and the rule in this file soon ends it.
package instance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// A State is what a machine believes, and what a seed answers.
type State struct {
	Cluster string `json:"cluster"` // empty until it is known
	// Stamped says that the machine's stores belong to some cluster, even if it
	// does not know its own.
	Stamped bool `json:"stamped"`
	// Stores names the kinds of store that the machine takes all shards to be on.
	Stores string `json:"stores,omitempty"`
	// Founding, Origin and Restored are as in datadir.Card. A machine with a new folder learns the last two from the seeds.
	Founding bool         `json:"founding,omitempty"`
	Origin   stamp.Origin `json:"origin,omitzero"`
	Restored int64        `json:"restored,omitempty"`
	// Former is the cluster that last ran at the path of its data folder, if it has none now. FormerIsAway says that
	// that one's folder may still exist. See datadir.Landmark.
	Former       string `json:"former,omitempty"`
	FormerIsAway bool   `json:"former_is_away,omitempty"`
	// Unmounted is a volume that belongs at its data folder, and is missing, if it has no cluster.
	Unmounted string `json:"unmounted,omitempty"`
	// Earlier has the others that have run there, separated by spaces.
	Earlier string `json:"earlier,omitempty"`
	// Supplanted is as in datadir.Card.
	Supplanted string `json:"supplanted,omitempty"`
	// Restoring is set only in answers: see Config.Restoring.
	Restoring bool `json:"restoring,omitempty"`

	Instance string `json:"instance"` // empty while it is in none
	Began    int64  `json:"began"`    // when Instance was drawn, in Unix milliseconds
	// Last is the latest instance that the machine has been in, if any.
	Last string `json:"last,omitempty"`
}

// awaitsFounding reports whether the machine has been restored, and has joined no cluster since.
func (s State) awaitsFounding() bool { return s.Cluster == "" && s.Origin != stamp.Origin{} }

// supplants reports whether the machine has a restored folder in the place of one of another cluster.
func (s State) supplants(cluster string) bool {
	supplanted := s.Supplanted
	if s.awaitsFounding() {
		supplanted += " " + s.formers()
	}
	return cluster != s.Cluster && slices.Contains(strings.Fields(supplanted), cluster)
}

// formers returns all the clusters that have run at the path of the machine's folder, separated by spaces.
func (s State) formers() string {
	//guard:second-restore-still-supplants-the-first-cluster s.Earlier => ""
	return strings.TrimSpace(s.Former + " " + s.Earlier)
}

// A poll is one round of asking the seeds.
type poll struct {
	own     State
	rank    int      // this machine's place among the seeds, or -1
	seeds   []string // their hosts
	answers []*State // by rank; nil where there is none
	// absent counts the seeds that are known not to run.
	absent int
	// disowned counts the seeds whose lists do not lead to this machine.
	disowned int
	// supplanter is one of them that supplants this machine's cluster.
	supplanter string
	// unlisted are those among them that could admit it.
	unlisted []topology.Machine
	sources  []source
	// disputes has the objections of the seeds whose lists give one of this machine's
	// shards to another.
	disputes []string
	// mismatch is the refusal of a seed whose program has another protocol number.
	mismatch error
	// hasShards says that this machine would run some.
	hasShards bool
	// impatient says that a seed of lower rank has had time to draw an instance.
	impatient bool
}

func (p poll) majority() int { return len(p.seeds)/2 + 1 }

func (p poll) answered() (n int) {
	for _, a := range p.answers {
		if a != nil {
			n++
		}
	}
	return n
}

// rejection returns an error if a majority of the seeds has refused this machine. A seed's
// own word counts for nothing here: it and its successor would each have three of five.
func (p poll) rejection() error {
	enough := p.majority()
	if p.rank >= 0 && len(p.seeds) > 1 {
		//guard:seeds-own-word-does-not-count-against-its-objectors skip
		enough--
	}
	if p.disowned+len(p.disputes) < enough {
		return nil
	}
	return p.whyUnanswered()
}

// confirmation returns an error unless a machine that is starting may run its shards.
// One that has none does without a majority, as long as no seed objects.
func (p poll) confirmation() error {
	objected := p.disowned+len(p.disputes) > 0
	//guard:new-shard-needs-most-of-seeds !p.hasShards => true
	if p.answered() >= p.majority() || !p.hasShards && !objected {
		return nil
	}
	return p.whyUnanswered()
}

// cluster returns the answer of a seed whose cluster is that of this machine, which knows of none.
func (p poll) cluster() (State, error) {
	if p.answered() < p.majority() {
		return State{}, p.whyUnanswered()
	}
	votes, word, restoring := map[string]int{}, map[string]State{}, p.own.awaitsFounding()
	for _, a := range p.answers {
		if a == nil {
			continue
		}
		restoring = restoring || a.awaitsFounding()
		if a.Cluster != "" {
			if votes[a.Cluster]++; !word[a.Cluster].Founding {
				word[a.Cluster] = *a
			}
		}
	}

	var best State
	var tied bool
	for cluster, n := range votes {
		if n >= votes[best.Cluster] {
			best, tied = word[cluster], n == votes[best.Cluster]
		}
	}
	switch {
	case tied:
		return State{}, fmt.Errorf("the machines %v belong to different clusters", p.seeds)
	case best.Cluster == "" && restoring:
		return State{}, errors.New("the seeds have been restored: once all are up, run `mayfly init`")
	case best.Cluster == "":
		return State{}, cmp.Or(p.evidence(), errUnfounded)
	//guard:restored-machine-joins-only-its-origins-cluster false
	case p.own.awaitsFounding() && best.Origin != p.own.Origin:
		return State{}, fmt.Errorf("this machine was %v, and some seeds belong to cluster %s, which was %v: %w", p.own.Origin, best.Cluster, best.Origin, errLeftOut)
	case best.Founding:
		return best, nil
	// A founding needs every seed. So this one has been restored again since, for another cluster.
	//guard:restored-seed-joins-only-a-founding false
	case p.own.awaitsFounding() && p.rank >= 0:
		return State{}, fmt.Errorf("this machine was restored after cluster %s was founded: %w", best.Cluster, errLeftOut)
	//guard:few-seeds-do-not-outvote-a-restore false
	case restoring && votes[best.Cluster] < p.majority():
		return State{}, fmt.Errorf("some seeds have been restored, and some still belong to cluster %s: %w", best.Cluster, errLeftOut)
	}
	return best, nil
}

// checkStores returns an error if the machine would run shards on other kinds of store than every seed of a cluster that has answered.
func (p poll) checkStores(cluster string) (differs error) {
	for rank, a := range p.answers {
		switch {
		case a == nil || rank == p.rank || cluster == "" || a.Cluster != cluster:
		//guard:new-machine-needs-the-clusters-kind-of-store true
		case a.Stores == p.own.Stores || !p.hasShards:
			return nil
		default:
			differs = fmt.Errorf("%w: its --store is %s, and that of %s is %.80s: give it the same --store or $MAYFLY_STORE", ErrRefused, p.own.Stores, p.seeds[rank], a.Stores)
		}
	}
	return differs
}

var errLeftOut = errors.New("stop and restore every seed, and then run `mayfly init`. To join the cluster that most seeds are in, a machine needs a new data folder")

var errUnfounded = errors.New("no seed knows of a cluster. If it is new, run `mayfly init`; if not, see that the data volumes are mounted")

// evidence returns an error if some machine that has answered shows that there is a cluster.
func (p poll) evidence() error {
	for rank, a := range p.answers {
		switch {
		case a == nil:
		case a.Cluster != "":
			return fmt.Errorf("the cluster exists already: %s belongs to cluster %s", p.seeds[rank], a.Cluster)
		//guard:no-founding-while-a-machine-is-being-restored false
		case a.Restoring:
			return fmt.Errorf("%s is still being restored: `mayfly restore --all` waits for that, and can be repeated", p.seeds[rank])
		case a.Stamped:
			return fmt.Errorf("no seed knows the cluster's ID, and the stores of %s are in use: see --cluster-id", p.seeds[rank])
		}
	}
	return nil
}

// checkFormer returns an error if some machine that has answered misses a cluster's folder, unless that cluster is to be replaced, or a volume.
func (p poll) checkFormer(replaces []string) error {
	for rank, a := range p.answers {
		if a != nil && a.Unmounted != "" && !a.awaitsFounding() {
			return fmt.Errorf("/etc/fstab on %s has a volume for %s, which may hold a cluster: mount it, and start `up` again", p.seeds[rank], a.Unmounted)
		}
		//guard:no-founding-while-a-machine-misses-its-folder false
		if a != nil && a.FormerIsAway && !a.awaitsFounding() && !slices.Contains(replaces, a.Former) {
			return fmt.Errorf("cluster %s has run on %s: mount the data volumes, and start `up` again. To give it up for an empty ledger, add --replace %[1]s", a.Former, p.seeds[rank])
		}
	}
	return nil
}

var errSupplanted = errors.New("a restore has begun, and would lose whatever is sold now")

// supplanted returns an error if a seed has a restored folder in the place of this cluster's. A trial's is elsewhere.
func (p poll) supplanted() error {
	const remedy = "Restore every machine, or else stop that one, and give it its old folder or an empty one"
	if p.supplanter != "" {
		return fmt.Errorf("%s has been restored, among other machines: %w. %s", p.supplanter, errSupplanted, remedy)
	}
	for rank, a := range p.answers {
		//guard:old-cluster-stops-once-a-seed-is-restored false
		if a != nil && a.supplants(p.own.Cluster) {
			return fmt.Errorf("%w: %w. %s", p.errStranger(rank), errSupplanted, remedy)
		}
	}
	return nil
}

// checkOrigin returns an error unless every machine that has answered is of an origin.
func (p poll) checkOrigin(origin stamp.Origin, of string) error {
	for rank, a := range p.answers {
		//guard:founding-needs-one-origin false
		if a != nil && a.Origin != origin {
			return fmt.Errorf("the machines must be restored alike: %s was %v, and %s was %v", of, origin, p.seeds[rank], a.Origin)
		}
	}
	return nil
}

// restored returns the latest State.Restored in this machine's cluster.
func (p poll) restored() int64 {
	latest := p.own.Restored
	for _, a := range p.answers {
		if a != nil && a.Cluster == p.own.Cluster {
			latest = max(latest, a.Restored)
		}
	}
	return latest
}

// instance returns the next state of a machine that knows its cluster. fresh is
// that state with an instance that was just drawn. An error says why the machine
// is in no instance.
func (p poll) instance(fresh State) (State, error) {
	if err := cmp.Or(p.supplanted(), p.rejection()); err != nil {
		return State{}, err
	}
	if err := p.confirmation(); err != nil && p.own.Instance == "" {
		return State{}, err
	}
	var offers []State
	var fellows, strangers []int // by rank: the seeds of this cluster, and of others
	last := p.last()
	for rank, a := range p.answers {
		switch {
		case a == nil || a.Cluster == "" && (!a.awaitsFounding() || a.Origin == p.own.Origin):
		case a.Cluster != p.own.Cluster, a.isPartedFrom(last):
			strangers = append(strangers, rank)
		default:
			fellows = append(fellows, rank)
			if a.Instance != "" {
				offers = append(offers, *a)
			}
		}
	}

	switch {
	case len(strangers) >= p.majority(): // a machine that a restore has left running stops too
		return State{}, p.errStranger(strangers[0])
	case len(offers) > 0:
		return p.choose(offers)
	case p.own.Instance != "":
		return p.own, nil
	case len(fellows) < p.majority() && len(strangers) > 0:
		return State{}, p.errStranger(strangers[0])
	case len(fellows) < p.majority():
		return State{}, p.errSilent()
	case p.rank == fellows[0], p.rank >= 0 && p.impatient:
		return fresh, nil
	}
	return State{}, fmt.Errorf("%s has yet to start the cluster", p.seeds[fellows[0]])
}

func (p poll) errStranger(rank int) error {
	other := p.answers[rank]
	if other.Cluster == p.own.Cluster {
		return fmt.Errorf("this machine and %s have been parted by a restore: give the one that was left out a new data folder, and the restored --store", p.seeds[rank])
	}
	whose := "to cluster " + other.Cluster
	if other.awaitsFounding() {
		whose = "has been " + other.Origin.String()
	}
	return fmt.Errorf("this machine's folder belongs to cluster %s, and that of %s %s", p.own.Cluster, p.seeds[rank], whose)
}

// choose returns the instance to be in, of those that the seeds are in. The seeds
// settle on the oldest, so that a newcomer never restarts a running cluster. The
// other machines follow them.
func (p poll) choose(offers []State) (State, error) {
	if p.rank < 0 && slices.ContainsFunc(offers, func(s State) bool { return s.Instance == p.own.Instance }) {
		return p.own, nil
	}
	oldest := slices.MinFunc(offers, func(a, b State) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Instance, b.Instance))
	})
	return oldest, nil
}

// whyUnanswered says why seeds have not answered.
func (p poll) whyUnanswered() error {
	switch {
	case p.mismatch != nil:
		return p.mismatch
	case len(p.disputes) > 0:
		return fmt.Errorf("%s: every cluster file must list the machines with shards in the same order", slices.Min(p.disputes))
	case len(p.unlisted) > 0:
		return fmt.Errorf("the list of machines does not lead to this machine yet: it can be admitted once most of %v run, and only %d have answered", p.seeds, len(p.unlisted))
	case p.disowned > 0:
		return fmt.Errorf("the list of machines on %d of %v does not lead to this machine: it lacks it, or another machine has its address", p.disowned, p.seeds)
	}
	return p.errSilent()
}

func (p poll) errSilent() error {
	var silent []string
	for rank, a := range p.answers {
		if a == nil {
			silent = append(silent, p.seeds[rank])
		}
	}
	if len(silent) == 0 {
		return errors.New("the other machines have yet to learn the cluster's ID")
	}
	return fmt.Errorf("no answer from %v, which must be up, share this machine's secret, and be able to reach it", silent)
}
