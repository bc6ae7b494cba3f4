package mail

import "github.com/ferrybook/mayfly/internal/proto/group"

// AllKeepers is the mailbox at which every keeper listens, on any lane.
const AllKeepers = "keepers"

// A RegistryQuery goes from a worker to any keeper, and asks whether the catalog lists some groups as live.
type RegistryQuery struct {
	Slot group.Slot `json:"slot"`
	// Number is random, so that no answer passes for another query's.
	Number uint64     `json:"number"`
	Groups []group.ID `json:"groups"`
}

// MaxMoved keeps a RegistryAnswer within a letter. A query may have several answers.
const MaxMoved = 128

// A RegistryAnswer is from a linearizable read of the catalog that began after the query had come. Safety rests on that.
type RegistryAnswer struct {
	Number  uint64     `json:"number"`
	Live    []group.ID `json:"live,omitempty"`
	NotLive []group.ID `json:"not_live,omitempty"`
	// Moved has the placements of those live groups whose records have moved, of at most MaxMoved.
	Moved map[group.ID]*group.Placement `json:"moved,omitempty"`
}

func (*RegistryQuery) kind() kind  { return kindRegistryQuery }
func (*RegistryAnswer) kind() kind { return kindRegistryAnswer }
