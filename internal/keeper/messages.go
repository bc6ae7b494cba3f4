package keeper

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Directory is what leaders need of the catalog for their messages. A keeper only passes it on.
type Directory interface {
	// LookUp calls answer, on the keeper's loop, with each listing that a lookup is to get.
	LookUp(q *mail.Lookup, answer func(*mail.Listing))
	// Eras is as of the list that the keeper was last told of.
	Eras() state.Eras
}

// SetDirectory lets the keeper serve groups that send messages.
func (k *Keeper) SetDirectory(d Directory) { k.directory = d }

func (k *Keeper) eras() state.Eras {
	if k.directory == nil {
		return state.Eras{}
	}
	return k.directory.Eras()
}

func (k *Keeper) heardLookup(q *mail.Lookup) {
	if k.directory != nil && len(q.Names) <= mail.MaxLookup {
		k.directory.LookUp(q, func(l *mail.Listing) { k.out.Send(q.Slot.Address(), l) })
	}
}

// tellEra answers a report that shows leaders in an earlier era. A group that has ended is not told, so its messages stay in its own.
func (k *Keeper) tellEra(r *mail.Report) {
	news := mail.NewEra{Eras: k.eras()}
	for i := 0; i < len(r.Nodes) && news.Era != 0; i++ {
		n := &r.Nodes[i]
		//guard:leader-is-told-of-new-era n.Messages.Era < news.Era => false
		if n.Messages != nil && n.Messages.Era < news.Era && k.byID[n.Group].ID != 0 {
			news.Groups = append(news.Groups, n.Group)
		}
	}
	if len(news.Groups) > 0 {
		k.out.Send(r.Slot.Address(), new(news))
	}
}

// messages returns what a group's leader has last said of those, or nil.
func (g *crewGroup) messages(leader group.Node) *mail.Correspondence {
	if leader == 0 {
		return nil
	}
	return g.nodes[leader-1].report.Messages
}

// eraToWakeFor returns the Era of a mail.Sleeper, given its leader's report.
func eraToWakeFor(r *mail.NodeReport) uint64 {
	if r.Messages == nil {
		return 0
	}
	return r.Messages.Era + 1
}
