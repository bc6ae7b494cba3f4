// Package succession is an abstract model of a route that goes on as a new group, after an accepted
// loss or to go back to a predecessor. See journal/decisions/successions-model.md.
//
// The model keeps only what the safety argument needs, and gives the adversary the rest:
//
//   - Each shard has two disks. Either may be mounted in place of the other at any time, which starts a new boot.
//   - Every group that was ever live may be staffed and called at any time, as by a stale keeper and gateway.
//   - The operator's news may be of any age, so a succession may be ordered for a healthy group.
//   - A keeper may die or pause between any two steps.
//   - A commit is one step, and so is what a rejoin does once the registry has answered. The parent package
//     has the details of both.
//   - The catalog is linearizable and never goes back, and a disk that is behind is known to be.
package succession

import (
	"cmp"
	"slices"
)

// A Model is a protocol, and the bounds within which it is searched.
type Model struct {
	Without Rule // the rules that are taken out; 0 for the real protocol

	Nodes   int // 3 or 5, each on a shard of its own
	Groups  int // the IDs that the route may have, with its first; at most 3
	Keepers int // that run at one time; at most 2
	Mounts  int // changes of disk
	Writes  int // at most 4
}

const (
	maxNodes   = 5
	maxGroups  = 3
	maxKeepers = 2
)

// A Rule is one that the protocol cannot do without, or a set of them.
type Rule uint8

const (
	SuccessorHasNewID    Rule = 1 << iota // so it has partitions of its own
	RecordsAreClosed                      // on every shard, before a log is chosen
	RegistryIsAsked                       // by every rejoin, after its claim, whether its group is live
	GroupEndsFirst                        // in the catalog, before any record is closed
	LogIsChosenLast                       // after every record is closed
	ChoiceIsStored                        // in the catalog, so that all keepers copy one log
	LateWritersAreFenced                  // a record is written only if it is as the keeper saw it while the group was pending

	allRules Rule = 1<<iota - 1
)

func (m *Model) has(r Rule) bool { return m.Without&r == 0 }

func (m *Model) quorum() int { return m.Nodes/2 + 1 }

// A Violation is a broken promise, or a set of them.
type Violation uint8

const (
	TwoLedgers    Violation = 1 << iota // a group saves a write after a successor has gone live
	Forgotten                           // a group saves a write on a log that lacks an earlier one of its own
	Overwritten                         // a saved write is on no disk any more
	LeftBehind                          // no disk has changed since the order, and the successor lacks a write that one has
	RecordsDiffer                       // a group goes live with two logs
)

func (v Violation) String() string {
	for i, name := range []string{"two ledgers", "a forgotten write", "an overwritten write", "a write left behind", "records that differ"} {
		if v&(1<<i) != 0 {
			return name
		}
	}
	return "no violation"
}

// An id numbers a route's groups, from 0.
type id = uint8

// A log has a bit for each write in it. So the greater of a group's logs is the more up to date.
type log uint8

type standing uint8

const (
	lost standing = iota // empty or behind
	suspect
	trusted
)

// A record is what one disk holds for one group.
type record struct {
	log      log
	standing standing
	closed   bool
}

// A disk has a partition for each group.
type disk [maxGroups]record

// A shard is its two disks, and what workers and keepers are in the middle of there.
type shard struct {
	mounted, away disk
	mayJoin       [maxGroups]bool  // the registry has let a rejoin go on, in this boot
	done          [maxKeepers]bool // the keeper has closed, or has no need to copy to, the record here
	unchanged     [maxKeepers]bool // since the keeper read it
}

// put writes a record on the mounted disk, which leaves the other disk behind.
func (sh *shard) put(g id, st standing, l log) {
	sh.mounted[g].standing, sh.mounted[g].log = st, l
	sh.away[g].standing = lost
	sh.mayJoin[g] = false
}

type stage uint8

const (
	live stage = iota
	ended
	pending
)

// An entry is what the catalog says of the route.
type entry struct {
	stage   stage
	current id  // the last group that went live
	newest  id  // the last ID given out
	from    id  // the group whose log the successor takes
	chosen  log // while it is pending
}

// A state is the whole world. It is a value, so a search can copy and compare it.
type state struct {
	shards  [maxNodes]shard
	keepers [maxKeepers]keeper
	entry   entry

	// No rule may look at these.
	wasLive        [maxGroups]bool
	saved          [maxGroups]log
	calm           bool // a succession is under way, and no disk has changed since it was ordered
	mounts, writes uint8
	violation      Violation
}

func (m *Model) start() (s state) {
	s.wasLive[0] = true
	for i := range m.Nodes {
		s.shards[i].mounted[0].standing = trusted
	}
	return s
}

// best returns the most up to date of a group's mounted logs, lost ones included.
func (s *state) best(g id) (l log) {
	for i := range s.shards {
		l = max(l, s.shards[i].mounted[g].log)
	}
	return l
}

// kept returns the writes that are on any disk.
func (s *state) kept() (l log) {
	for i := range s.shards {
		for g := range maxGroups {
			l |= s.shards[i].mounted[g].log | s.shards[i].away[g].log
		}
	}
	return l
}

// canonical puts the shards in order, since they are all alike.
func (m *Model) canonical(s state) state {
	slices.SortFunc(s.shards[:m.Nodes], func(a, b shard) int { return cmp.Compare(a.rank(), b.rank()) })
	return s
}

// rank packs a shard into a number.
func (sh *shard) rank() (n uint64) {
	add := func(flags ...bool) {
		for _, flag := range flags {
			if n <<= 1; flag {
				n++
			}
		}
	}
	for g := range maxGroups {
		for _, r := range [...]record{sh.mounted[g], sh.away[g]} {
			n = n<<6 | uint64(r.log)<<2 | uint64(r.standing)
			add(r.closed)
		}
	}
	add(sh.mayJoin[:]...)
	add(sh.done[:]...)
	add(sh.unchanged[:]...)
	return n
}
