package members

import (
	"errors"
	"fmt"
	"strconv"
)

// A Kind is a kind of server, as the admin API names it.
type Kind string

const (
	Store    Kind = "store"
	Mailbox  Kind = "mailbox"
	Launcher Kind = "launcher"
	Keeper   Kind = "keeper"
	Gateway  Kind = "gateway"
)

// Kinds lists the kinds of server, each after those that it needs.
var Kinds = []Kind{Store, Mailbox, Launcher, Keeper, Gateway}

// ID returns the name of the server with a kind and number.
func ID(k Kind, number int) string { return string(k) + "-" + strconv.Itoa(number) }

// Roles say how many servers of each kind a machine runs.
type Roles struct {
	Shards    int `json:"shards,omitempty"`
	Mailboxes int `json:"mailboxes,omitempty"`
	Launchers int `json:"launchers,omitempty"`
	Keepers   int `json:"keepers,omitempty"`
	Gateways  int `json:"gateways,omitempty"`
}

// MaxPerKind is the most servers of one kind on one machine.
const MaxPerKind = 100

// Count returns how many servers of a kind there are.
func (r Roles) Count(k Kind) int { return *r.of(k) }

func (r *Roles) of(k Kind) *int {
	switch k {
	case Store:
		return &r.Shards
	case Mailbox:
		return &r.Mailboxes
	case Launcher:
		return &r.Launchers
	case Keeper:
		return &r.Keepers
	}
	return &r.Gateways
}

// Plus returns the sum of two machines' roles.
func (r Roles) Plus(o Roles) Roles {
	return Roles{r.Shards + o.Shards, r.Mailboxes + o.Mailboxes, r.Launchers + o.Launchers, r.Keepers + o.Keepers, r.Gateways + o.Gateways}
}

// Check returns an error unless one machine can run that many.
func (r Roles) Check() error {
	for _, k := range Kinds {
		if n := r.Count(k); n < 0 || n > MaxPerKind {
			return fmt.Errorf("%d %s processes on a machine, where there may be 0 to %d", n, k, MaxPerKind)
		}
	}
	if r == (Roles{}) {
		return errors.New("there is nothing to run: give it shards, mailboxes, launchers, keepers or gateways")
	}
	return nil
}
