package mail

import (
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A Lookup goes from a worker to any keeper, and asks for the groups to which its leaders have messages.
type Lookup struct {
	Slot group.Slot `json:"slot"`
	// Number is random, so that no answer passes for another lookup's.
	Number uint64   `json:"number"`
	Names  []string `json:"names"` // at most MaxLookup
	// Confirm asks for the catalog's own word, as does any name that the keeper does not find.
	Confirm bool `json:"confirm,omitempty"`
}

// AllGateways is where a worker asks for the groups of which no keeper has told it. Each gateway holds the list too.
var AllGateways = mailbox.Address{Lane: group.Catalog.Crew.Lane(), Name: "gateways"}

// MaxLookup keeps a Listing within a letter.
const MaxLookup = 256

// A Listing answers a Lookup, which may have several.
type Listing struct {
	Number uint64   `json:"number"`
	Groups []Listed `json:"groups,omitempty"`
	// Confirmed says that it is from a linearizable read of the catalog, which began after the lookup had come.
	// No group then holds any other of the names. Safety rests on that.
	Confirmed bool `json:"confirmed,omitempty"`
}

// A Listed group holds its name.
type Listed struct {
	group.Group
	Revision uint64 `json:"revision"`       // of its entry in the catalog
	Live     bool   `json:"live,omitempty"` // it is neither being made nor being deleted
}

// A NewEra goes from a keeper to a slot, some of whose live groups have reported an earlier era.
type NewEra struct {
	Groups []group.ID `json:"groups"`
	state.Eras
}

func (*Lookup) kind() kind  { return kindLookup }
func (*Listing) kind() kind { return kindListing }
func (*NewEra) kind() kind  { return kindNewEra }

// Overdue is the age from which a message that has no reply counts as overdue.
const Overdue = 10 * time.Second

// Correspondence is what the leader of a group with peers or alarms adds to its report.
type Correspondence struct {
	Era     uint64 `json:"era"`
	Owed    uint64 `json:"owed"`    // messages without a reply, and rechecks that have yet to run
	Overdue uint64 `json:"overdue"` // of those
	// These are of the oldest that is overdue. A recheck has no To.
	To  string        `json:"to,omitempty"`
	Age time.Duration `json:"age_ns,omitempty"`

	Alarms uint64 `json:"alarms,omitempty"`
	Alarm  string `json:"alarm,omitempty"` // what they are
}

func (c *Correspondence) encode(w *codec.Writer) {
	w.Uint(c.Era)
	w.Uint(c.Owed)
	w.Uint(c.Overdue)
	w.String(c.To)
	w.Int(int64(c.Age))
	w.Uint(c.Alarms)
	w.String(c.Alarm)
}

func decodeCorrespondence(r *codec.Reader) *Correspondence {
	return &Correspondence{r.Uint(), r.Uint(), r.Uint(), r.String(), time.Duration(r.Int()), r.Uint(), r.String()}
}
