package node

import "github.com/ferrybook/mayfly/internal/proto/mail"

// A majority of a group's disks may go back unseen, and take with them every worker that knew better. A courier
// may still know. So each answer names an entry that is committed, and each request the latest that its courier has been told of.
//
// A leader that lacks that entry is as a rule a zombie, and then never comes to answer. One that does has confirmed
// that it still led after the request came. So it must hold all that was committed before the request
// was sent, unless a majority of the records have lost something. It then answers nothing more, and has the records marked as lost.

// committed returns the place of the last entry that this leader has committed, if there is one.
func (l *leader) committed() mail.Place {
	if l.replica.Commit < l.termStart {
		return mail.Place{}
	}
	return l.place(l.replica.Commit)
}

func (l *leader) place(logIndex uint64) mail.Place {
	return mail.Place{Restored: l.node.cfg.Restored, Era: uint64(l.member.era), Term: l.term, LogIndex: logIndex}
}

// lacks reports whether the log shows that it does not have an entry. It may not, once a snapshot covers that log index.
func (l *leader) lacks(p mail.Place) bool {
	start := l.log.First() - 1
	switch {
	case p.LogIndex == 0 || !p.Comparable(l.place(0)):
		return false
	case max(p.Term, l.term)-min(p.Term, l.term) >= maxTermLeap/2:
		return false // an older program may have accepted a loss, and begun no era
	case p.LogIndex > l.log.Head().Last:
		return true
	case p.LogIndex >= start:
		return l.log.Term(p.LogIndex) != p.Term
	}
	return l.log.Term(start) < p.Term
}

// noteDispute must see a request as it comes, since the log may grow to look as if it had the entry.
// It takes only those whose answers wait for a confirmation.
func (l *leader) noteDispute(r *mail.Request) {
	if (r.Verb == mail.Write || r.Verb == mail.Read || r.Verb == mail.History) && l.lacks(r.Committed) {
		l.disputes[idOf(r)] = r.Committed
	}
}

// discredit stops the group, for a request that was about to be answered. If too few of the followers hear
// of it, the rest are refilled as after any loss, and the courier's next request has the same effect on the next leader.
func (l *leader) discredit(lacking mail.Place) {
	if l.discredited {
		return
	}
	l.discredited = true
	l.job.Logger.Error("a gateway has had an answer from an entry that the route's log lacks", "position", lacking.LogIndex, "term", lacking.Term)
	for _, n := range l.node.cfg.Group.Nodes() {
		if n != l.node.cfg.Self {
			l.node.send(n, mail.Peer{Signal: mail.SignalBehind, Term: l.term, Epoch: uint64(l.member.era)})
		}
	}
	l.member.job.Loop.Defer(l.node.markBehind)
}

// markBehind marks the record as lost, and starts over once that is stored. The log stays, for an operator who accepts the loss.
func (n *Node) markBehind() {
	n.access.Logger.Error("the route has lost writes that a gateway had confirmed, so the record counts as lost")
	n.reached("a courier knows of an entry that the log lacks")
	n.leave()
	n.phase = abandoning
	n.log.Lose()
}
