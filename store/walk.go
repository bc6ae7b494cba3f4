package store

import (
	"context"
	"hash/crc32"
	"iter"
)

// A Lister is a store that can name its partitions.
type Lister interface {
	// Partitions returns, in no order, every partition that has been claimed.
	Partitions(context.Context) ([]string, error)
}

// A Walker is a store that can show all that it holds, as of one moment. That is
// how it is backed up.
type Walker interface {
	// Walk stops at the visitor's first error, and returns it.
	Walk(Visitor) error
}

// A Visitor is shown a whole store: the partitions in order of name, each followed
// by its items in order of key.
type Visitor interface {
	// Begin comes first, once the moment has been fixed.
	Begin(Boot) error
	Partition(name string, f Fence) error
	// Item must not keep its argument's bytes.
	Item(Item) error
}

// A Skipper is a Visitor that can do without some items, whose values are then not read.
type Skipper interface {
	Visitor
	// Skip is asked before each item, and returns how many to pass over. ahead yields that item and the rest of its partition.
	Skip(key []byte, ahead iter.Seq[Sketch]) (int, error)
}

// A Sketch is what a Walker knows of an item without reading it.
type Sketch struct {
	Key  []byte
	Size int    // of its value
	Sum  uint32 // the CRC-32C of that
}

// Sketch returns the item's sketch.
func (it Item) Sketch() Sketch {
	return Sketch{it.Key, len(it.Value), crc32.Checksum(it.Value, crc32.MakeTable(crc32.Castagnoli))}
}
