package membership

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// An Edit is one change that an operator has made to a cluster file. It has one of Rename, Set and Drop.
//
// A file is compared only with itself as it was, and never with the list. So one that is out of date undoes nothing.
type Edit struct {
	// Rename puts a new host in the place of one with shards.
	Rename Rename `json:"rename,omitzero"`
	// Set gives a machine other roles or another zone. It adds one only if that has no shards. Those are for a machine itself to ask for.
	Set members.Spec `json:"set,omitzero"`
	// Drop drains a machine that has no shards.
	Drop string `json:"drop,omitempty"`
	// By goes with Drop, and is the host whose file it is.
	By string `json:"by,omitempty"`
}

// A Rename is an operator's word that a machine has moved with its disks, or is replaced by an empty one.
type Rename struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Edits are those that the catalog has yet to take, oldest first. The machine goes by
// them meanwhile, since the catalog may not be able to start without them.
type Edits []Edit

// Diff returns the edits that turn one file's machines into another's, and the hosts with shards that the second merely omits.
func Diff(before, after []members.Spec) (edits Edits, omitted []string) {
	was, is := byHost(before), byHost(after)
	old, renamed := withShards(before), map[string]bool{}
	for i, s := range withShards(after) {
		if i < len(old) && was[s.Host].Host == "" && is[old[i].Host].Host == "" {
			edits, renamed[old[i].Host] = append(edits, Edit{Rename: Rename{old[i].Host, s.Host}}), true
		}
	}
	for _, s := range after {
		if s != was[s.Host] {
			edits = append(edits, Edit{Set: s})
		}
	}
	for _, s := range before {
		switch {
		case is[s.Host].Host != "" || renamed[s.Host]:
		case s.Roles.Shards == 0:
			edits = append(edits, Edit{Drop: s.Host})
		default:
			omitted = append(omitted, s.Host)
		}
	}
	return edits, omitted
}

// Of returns the edits as those of a host's file.
func (edits Edits) Of(host string) Edits {
	edits = slices.Clone(edits)
	for i, e := range edits {
		if e.Drop != "" {
			edits[i].By = host
		}
	}
	return edits
}

func byHost(specs []members.Spec) map[string]members.Spec {
	hosts := map[string]members.Spec{}
	for _, s := range specs {
		hosts[s.Host] = s
	}
	return hosts
}

func withShards(specs []members.Spec) []members.Spec {
	return slices.DeleteFunc(slices.Clone(specs), func(s members.Spec) bool { return s.Roles.Shards == 0 })
}

// Then returns the edits with later ones added. A rename that is renamed again goes straight to the last host.
func (edits Edits) Then(later Edits) Edits {
	all := slices.Concat(edits, later)
	for i, e := range edits {
		for _, next := range later {
			if e.Rename.To != "" && e.Rename.To == next.Rename.From {
				all[i].Rename.To = next.Rename.To
			}
		}
	}
	return all
}

// On returns a list with the edits made, as far as it allows them.
func (edits Edits) On(l members.List) members.List {
	if len(edits) == 0 {
		return l
	}
	l = l.Clone()
	var specs []members.Spec
	flush := func() {
		l.Respecify(l.Spare(specs))
		specs = nil
	}
	for _, e := range edits {
		listed, _ := l.Machine(e.Set.Host + e.Drop)
		switch s := e.Set; {
		case s.Host != "" && l.Has(s.Host):
			s.Roles.Shards, s.Exact = listed.Roles.Shards, listed.Exact
			specs = append(specs, s)
		case listed.Gone: // the edit may be older than the drain, so only the machine itself can come back
		case s.Host != "" && s.Roles.Shards == 0:
			specs = append(specs, s)
		case e.Drop != "" && listed.Roles.Shards == 0:
			flush()
			l.Drop(e.Drop, e.By)
		case e.Rename.From != "":
			flush()
			l.Rename(e.Rename.From, e.Rename.To)
		}
	}
	flush()
	return l
}
