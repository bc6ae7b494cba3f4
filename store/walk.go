package store

import "context"

// A Lister is a store that can name its partitions.
type Lister interface {
	// Partitions returns, in no order, every partition that has been claimed.
	Partitions(context.Context) ([]string, error)
}

// A Walker is a store that can show all that it holds, as of one moment. That is
// how it is backed up. A database has its own tools, and need not be one.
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
