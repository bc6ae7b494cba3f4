// Package instance is how a cluster's machines agree on which cluster they are,
// and on which running copy of it.
//
// A cluster's ID is drawn once, when an operator says so, and is stamped on its disks.
// A copy of the disks has it too, and the secret, and perhaps even the addresses. So
// what tells copies apart is never taken from a disk. An instance is a random name that
// is drawn when a stopped cluster starts, and passes between the memories of its machines.
// All mail goes under that name, and a shard answers only callers that know it.
//
// The machines of the first five shards are the seeds. They draw both names, and
// every machine asks them. A seed answers a machine only after calling it back at
// the address in the seed's own cluster file. So an instance passes between two
// machines only if each one's file leads to the other, and no mistake in a copy's
// file can let it into the original.
//
// A seed also refuses a machine that would run a shard which the seed's file gives to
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
)

// A State is what a machine believes, and what a seed answers.
type State struct {
	Cluster string `json:"cluster"` // empty until it is known
	// Stamped says that the machine's stores belong to some cluster, even if it
	// does not know its own.
	Stamped bool `json:"stamped"`
	// Restored is as in datadir.Card. A machine that was not restored itself learns it from the seeds.
	Restored int64 `json:"restored,omitempty"`
	// Lineage is that of the last instance that the machine was in, if it has Joined one.
	// If not it is the folder's mark after a restore, and otherwise empty. See lineage.go.
	Lineage string `json:"lineage,omitempty"`
	Joined  bool   `json:"joined,omitempty"`
	// OnCopy says that a new folder was given a copy of an outside store, which last ran in the lineage CopyOf.
	OnCopy bool   `json:"on_copy,omitempty"`
	CopyOf string `json:"copy_of,omitempty"`
	// OwnDisks says that the machine's shards, if it has any, use no outside store.
	OwnDisks bool `json:"own_disks,omitempty"`

	Instance string `json:"instance"` // empty while it is in none
	Began    int64  `json:"began"`    // when Instance was drawn, in Unix milliseconds

	// NodesPerWorker decides every mailbox's name, so an instance has only one.
	NodesPerWorker int `json:"nodes_per_worker"`
}

// A poll is one round of asking the seeds.
type poll struct {
	own     State
	rank    int      // this machine's place among the seeds, or -1
	seeds   []string // their hosts
	answers []*State // by rank; nil where there is none
	// disowned counts the seeds whose files do not lead to this machine.
	disowned int
	// disputes has the objections of the seeds whose files give one of this machine's
	// shards to another.
	disputes []string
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

// cluster returns the cluster that a machine which knows of none belongs to.
func (p poll) cluster() (string, error) {
	votes := map[string]int{}
	for _, a := range p.answers {
		if a != nil && a.Cluster != "" {
			votes[a.Cluster]++
		}
	}

	var best string
	var tied bool
	for cluster, n := range votes {
		if n >= votes[best] {
			best, tied = cluster, n == votes[best]
		}
	}
	switch {
	case p.answered() < p.majority():
		return "", p.whyUnanswered()
	case tied:
		return "", fmt.Errorf("the machines %v belong to different clusters", p.seeds)
	case best != "":
		return best, nil
	}
	return "", cmp.Or(p.evidence(), errUnfounded)
}

var errUnfounded = errors.New("no seed knows of a cluster. If it is new, run `mayfly init`; if not, see that the data volumes are mounted")

// evidence returns an error if some machine that has answered shows that there is a cluster.
func (p poll) evidence() error {
	for rank, a := range p.answers {
		switch {
		case a == nil:
		case a.Cluster != "":
			return fmt.Errorf("the cluster exists already: %s belongs to cluster %s", p.seeds[rank], a.Cluster)
		case a.Stamped:
			return fmt.Errorf("no seed knows the cluster's ID, and the stores of %s are in use: see --cluster-id", p.seeds[rank])
		}
	}
	return nil
}

// instance returns the next state of a machine that knows its cluster. fresh is
// that state with an instance that was just drawn. An error says why the machine
// is in no instance.
func (p poll) instance(fresh State) (State, error) {
	if err := p.rejection(); err != nil {
		return State{}, err
	}
	if err := p.confirmation(); err != nil && p.own.Instance == "" {
		return State{}, err
	}
	var offers []State
	var fellows, strangers []int // by rank: the seeds of this cluster, and of others
	for rank, a := range p.answers {
		switch {
		case a == nil || a.Cluster == "":
		case a.Cluster != p.own.Cluster:
			strangers = append(strangers, rank)
		default:
			fellows = append(fellows, rank)
			if a.Instance != "" {
				offers = append(offers, *a)
			}
		}
	}

	if len(offers) > 0 {
		return p.choose(offers)
	}
	switch {
	case p.own.Instance != "":
		return p.own, nil
	case len(fellows) < p.majority() && len(strangers) > 0:
		rank := strangers[0]
		return State{}, fmt.Errorf("this machine's folder belongs to cluster %s, and that of %s to cluster %s", p.own.Cluster, p.seeds[rank], p.answers[rank].Cluster)
	case len(fellows) < p.majority():
		return State{}, p.errSilent()
	case p.rank == fellows[0], p.rank >= 0 && p.impatient:
		return fresh, nil
	}
	return State{}, fmt.Errorf("%s has yet to start the cluster", p.seeds[fellows[0]])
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
	if oldest.NodesPerWorker != p.own.NodesPerWorker {
		return State{}, fmt.Errorf("the cluster runs with --nodes-per-worker %d, and this machine with %d", oldest.NodesPerWorker, p.own.NodesPerWorker)
	}
	return oldest, nil
}

// whyUnanswered says why seeds have not answered.
func (p poll) whyUnanswered() error {
	switch {
	case len(p.disputes) > 0:
		return fmt.Errorf("%s: every cluster file must list the machines with shards in the same order", slices.Min(p.disputes))
	case p.disowned > 0:
		return fmt.Errorf("the cluster file on %d of %v does not lead to this machine: it does not list it, or another machine has its address", p.disowned, p.seeds)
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
