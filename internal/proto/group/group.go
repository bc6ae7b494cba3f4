// Package group says where things are: which shard holds a node's record, which
// worker runs it, and which mailbox reaches it.
package group

import (
	"cmp"
	"strconv"
	"strings"
	"unique"

	"github.com/ferrybook/mayfly/mailbox"
)

// An ID names a group in mail and in the store. It is random and never zero. A name or a
// number can go to a second group while workers of the first are awake, but an ID cannot,
// so the two share no letter and no record.
type ID uint64

func (id ID) String() string { return strconv.FormatUint(uint64(id), 36) }

// A Number is a group's place in the catalog, from 1.
type Number uint32

// A Node is one of a group's durable identities, numbered from 1.
type Node uint8

// MaxNodes is the size of the largest group.
const MaxNodes = 5

// A Group is one Raft group. Once it may run, only its crew and its placement change within one cluster.
type Group struct {
	ID     ID     `json:"id,string"`
	Name   string `json:"name"`
	Number Number `json:"number"`
	Shards []int  `json:"shards"` // Shards[i] holds the record of node i+1
	Crew   Crew   `json:"crew"`   // 0 for the catalog, and for a stored group that has yet to be given one
	// Moves counts its changes of crew. Of two descriptions of a group, the one with more is right.
	Moves uint32 `json:"moves,omitempty"`
	// Born[i] is the generation of the move that made the record of node i+1, or 0. With Shards it is the group's [Placement].
	Born [MaxNodes]Generation `json:"born,omitzero"`

	Machine string `json:"machine"` // the name of its state machine
	Version uint32 `json:"version"` // of that machine when the group was made. Its log may raise it, and a successor's may begin below it

	// Floor, unless 0, is the index that the group leaps to before it takes a command. It is above
	// all that were given out under its name by another group, or in another cluster.
	Floor uint64 `json:"floor,omitempty"`
	// Era, unless 0, is the one that its route's last setback began: see state.Eras.
	Era uint64 `json:"era,omitempty"`
	// First is the ID of the route's first group, if this is a successor.
	First ID `json:"first,string,omitzero"`
}

// RouteID returns what tells the group's route from others that have had its name. A succession keeps it.
func (g Group) RouteID() ID { return cmp.Or(g.First, g.ID) }

// Ordinal returns a number by which a crew's groups can share out its workers evenly. Number would not do: groups go
// round the crews, so with five crews those of each would all be alike. Any twenty in a row still differ in turn.
func (g Group) Ordinal() int {
	n := max(uint32(g.Number), 1) - 1
	h := n / 20 * 0x9e3779b9
	return int(n%20 + (h^h>>15)*0x85ebca6b>>24)
}

// Size returns the number of nodes.
func (g Group) Size() int { return len(g.Shards) }

// Quorum returns the size of a majority.
func (g Group) Quorum() int { return len(g.Shards)/2 + 1 }

// Has reports whether n is one of the group's nodes.
func (g Group) Has(n Node) bool { return n >= 1 && int(n) <= len(g.Shards) }

var nodes = [MaxNodes]Node{1, 2, 3, 4, 5}

// Nodes lists the group's nodes. The caller must not change the list.
func (g Group) Nodes() []Node { return nodes[:len(g.Shards)] }

// Shard returns the shard that holds n's record.
func (g Group) Shard(n Node) int { return g.Shards[n-1] }

// Partition returns the name of n's partition in its shard. The ID makes it unique, and
// the group's name is there for people.
func (g Group) Partition(n Node) string {
	//guard:group-that-is-made-again-has-records-of-its-own g.Name + "." + g.ID.String() => g.Name
	//guard:successor-has-partitions-of-its-own g.ID.String() => ""
	return g.Name + "." + g.ID.String() + "/" + strconv.Itoa(int(n)) + g.Born[n-1].suffix()
}

// IDOfPartition returns the ID in the name of a record's partition, or 0.
func IDOfPartition(partition string) ID {
	name, _, _ := strings.Cut(partition, "/")
	id, _ := strconv.ParseUint(name[strings.LastIndex(name, ".")+1:], 36, 64)
	return ID(id)
}

// Slot returns where n runs.
func (g Group) Slot(n Node) Slot { return Slot{g.Crew, n} }

// A Crew is the set of workers that run some groups together: one worker
// for each node number. The catalog says which groups, and has crew 0 to itself.
type Crew uint32

// MaxNodesPerWorker keeps a worker's orders within one request, and its report
// within one letter.
const MaxNodesPerWorker = 2000

// Crowded reports whether workers of so many nodes have enough mail in common to
// gain from waiting a little for more.
func Crowded(nodesPerWorker int) bool { return nodesPerWorker >= 32 }

// Lane returns the lane of all mail to, from and within the crew.
func (c Crew) Lane() mailbox.Lane { return mailbox.Lane(c) }

// Buckets is how many shares the crews are divided into among the keepers.
const Buckets = 256

// Bucket returns the share that the crew belongs to.
func (c Crew) Bucket() int {
	if c.IsDynamicCrew() {
		return 0
	}
	return int(c % Buckets)
}

// DynamicCrews is above every crew in the catalog. Where groups sleep, those that are awake run in the crews after it, which one keeper makes up.
const DynamicCrews Crew = 1 << 30

// IsDynamicCrew reports whether the crew is one of those.
func (c Crew) IsDynamicCrew() bool { return c >= DynamicCrews }

// Keeper returns the address of whichever keeper staffs the crew.
func (c Crew) Keeper() mailbox.Address {
	return mailbox.Address{Lane: c.Lane(), Name: "keeper-" + strconv.Itoa(c.Bucket())}
}

// A Slot is one worker's job: node Node of every group in Crew. Workers come
// and go, and the slot keeps its mailbox.
type Slot struct {
	Crew Crew `json:"crew"`
	Node Node `json:"node"`
}

func (s Slot) String() string {
	return "slot-" + strconv.Itoa(int(s.Crew)) + "-" + strconv.Itoa(int(s.Node))
}

// Address returns the slot's mailbox. All who keep it share the name's bytes, which so stay in the processor's cache.
func (s Slot) Address() mailbox.Address {
	return mailbox.Address{Lane: s.Crew.Lane(), Name: unique.Make(s.String()).Value()}
}
