package group

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A Generation orders a group's placements. The first is 0, and the catalog gives each move a higher one.
type Generation uint64

// A Record names one of the records that a node has had, or is to have.
type Record struct {
	Node  Node       `json:"node"`
	Shard int        `json:"shard"`
	Born  Generation `json:"born,omitempty"` // of the move that made it
}

// A Placement has the record of each of a group's nodes, in order. Only the catalog makes one, so two of one generation are equal.
type Placement [MaxNodes]Record

// Generation returns that of the placement's youngest record. A nil placement stands for a group's first.
func (p *Placement) Generation() (latest Generation) {
	if p == nil {
		return 0
	}
	for i := range p {
		latest = max(latest, p[i].Born)
	}
	return latest
}

func (p *Placement) String() string { return fmt.Sprint(*p) }

// Generation returns that of the group's placement.
func (g Group) Generation() Generation { return slices.Max(g.Born[:]) }

// Record returns n's record.
func (g Group) Record(n Node) Record { return Record{n, g.Shard(n), g.Born[n-1]} }

// Placement returns where the group's records are.
func (g Group) Placement() *Placement {
	var p Placement
	for i, n := range g.Nodes() {
		p[i] = g.Record(n)
	}
	return &p
}

// With returns the group with another record for one of its nodes.
func (g Group) With(r Record) Group {
	g.Shards = slices.Clone(g.Shards)
	g.Shards[r.Node-1], g.Born[r.Node-1] = r.Shard, r.Born
	return g
}

// In returns the group in a placement, if that is later than its own.
func (g Group) In(p *Placement) Group {
	if p.Generation() <= g.Generation() {
		return g
	}
	g.Shards = slices.Clone(g.Shards)
	for i := range g.Shards {
		g.Shards[i], g.Born[i] = p[i].Shard, p[i].Born
	}
	return g
}

// suffix ends the name of a partition. So a node that returns to a shard has a new record there.
func (born Generation) suffix() string {
	if born == 0 {
		return ""
	}
	return "." + strconv.FormatUint(uint64(born), 36)
}

// RecordOfPartition returns the record that a partition on a shard is named after, or the zero Record.
func RecordOfPartition(partition string, shard int) Record {
	_, end, _ := strings.Cut(partition, "/")
	node, suffix, _ := strings.Cut(end, ".")
	n, _ := strconv.ParseUint(node, 10, 8)
	born, _ := strconv.ParseUint(suffix, 36, 64)
	if end != strconv.FormatUint(n, 10)+Generation(born).suffix() {
		return Record{}
	}
	return Record{Node(n), shard, Generation(born)}
}

// MaxShard bounds the number of a shard.
const MaxShard = 1 << 16

// MaxRecordSize is the most bytes that Record.Encode writes.
const MaxRecordSize = 1 + 3 + 10

// Encode writes the record. Stores hold this form.
func (r Record) Encode(w *codec.Writer) {
	w.Byte(byte(r.Node))
	w.Uint(uint64(r.Shard))
	w.Uint(uint64(r.Born))
}

// DecodeRecord reads a record, which may be the zero one.
func DecodeRecord(r *codec.Reader) Record {
	node, shard, born := r.Byte(), r.Uint(), r.Uint()
	if node > MaxNodes || shard > MaxShard {
		r.Fail()
		return Record{}
	}
	return Record{Node(node), int(shard), Generation(born)}
}

// Encode writes the placement. Stores hold this form.
func (p *Placement) Encode(w *codec.Writer) {
	for i := range p {
		p[i].Encode(w)
	}
}

// DecodePlacement reads a placement.
func DecodePlacement(r *codec.Reader) *Placement {
	var p Placement
	for i := range p {
		p[i] = DecodeRecord(r)
	}
	return &p
}
