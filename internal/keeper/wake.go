package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// GroupClients beyond these bounds are served when they ask again.
const (
	maxCallers  = 4    // that a group's first leader is to greet
	maxWatchers = 1024 // of one sleeper
	maxProving  = 2048 // sleepers at once
)

// A watcher is a group client whose followers wait at the end of a sleeper's log.
type watcher struct {
	groupClient string
	until       time.Duration
	prove       uint64 // as in its Wake, until the reads for that begin
}

func (k *Keeper) heardWake(w *mail.Wake) {
	d, now := k.idleGroups, k.loop.Now()
	listed, known := k.byID[w.Group]
	switch {
	case !k.sleeps && known && w.Crew.IsDynamicCrew():
		k.tell(w.GroupClient, mail.Seat{Group: w.Group, Crew: listed.Crew})
		return
	case d == nil || !k.judges() || known && listed.IsCatalog():
		return
	case now < d.opens:
		d.early = append(d.early[:min(len(d.early), k.mostAwake())], w)
		return
	case !known:
		k.tell(w.GroupClient, mail.Seat{Group: w.Group})
		return
	case w.End == mail.AnyEnd && d.awake[w.Group] == nil:
		k.tell(w.GroupClient, mail.Seat{Group: w.Group, End: mail.AnyEnd})
		return
	}
	if r := d.byID[w.Group]; d.awake[w.Group] == nil && !w.Called && w.End != (mail.End{}) {
		if r == nil {
			k.doubtSoon(w.Group, 0)
			return
		}
		if r.end == w.End {
			k.watch(r, w)
			return
		}
	}
	if !k.waitsInLine(w) {
		k.answerWake(w)
	}
}

func (k *Keeper) answerWake(w *mail.Wake) {
	g := k.wake(w.Group)
	if g == nil {
		return
	}
	if w.Called {
		g.called, g.round = k.loop.Now(), false
	}
	g.expect(w.GroupClient)
	k.tell(w.GroupClient, mail.Seat{Group: g.ID, Crew: g.Crew})
}

// expect has a group client told of the group's first leader.
func (s *stay) expect(groupClient string) {
	if s.served == 0 && len(s.callers) < maxCallers && !slices.Contains(s.callers, groupClient) {
		s.callers = append(s.callers, groupClient)
	}
}

func (k *Keeper) tell(groupClient string, s mail.Seat) {
	if k.sleeps {
		s.IdleAfter = k.opt.IdleAfter
	}
	k.out.Send(mailbox.Address{Lane: group.DynamicCrews.Lane(), Name: groupClient}, &s)
}

// wake seats a listed group unless it is awake. It returns nil if that must wait.
func (k *Keeper) wake(id group.ID) *crewGroup { return k.wakeFor(id, false) }

func (k *Keeper) wakeFor(id group.ID, round bool) *crewGroup {
	d, now := k.idleGroups, k.loop.Now()
	switch {
	case d.awake[id] != nil:
		return d.awake[id]
	case now < d.opens || !k.judges():
		return nil
	case len(d.awake) >= k.mostAwake():
		d.crowded = now + health.Tick
		return nil
	}
	k.totals.Wakes++
	g := k.byID[id]
	return k.seat(g, k.dynamicCrewFor(g, round), d.moves, stay{since: now, round: round})
}

func (k *Keeper) mostAwake() int { return min(cmp.Or(k.opt.MostAwake, usualMostAwake), usualMostAwake) }

// Awake returns the groups that are, if this is the keeper that lets the others sleep.
func (k *Keeper) Awake() (_ []group.Group, known bool) {
	if k.idleGroups == nil {
		return nil, false
	}
	return k.staffedGroups(), true
}

// watch lets a group sleep on, for a group client that knows where its log ends.
func (k *Keeper) watch(r *idleGroup, w *mail.Wake) {
	now := k.loop.Now()
	r.watchers = slices.DeleteFunc(r.watchers, func(old watcher) bool { return old.groupClient == w.GroupClient || now >= old.until })
	if len(r.watchers) == maxWatchers {
		return
	}
	r.watchers = append(r.watchers, watcher{w.GroupClient, now + mail.Vigil, w.Prove})
	if w.Prove == 0 {
		k.tell(w.GroupClient, mail.Seat{Group: w.Group, End: r.end})
	} else {
		k.prove(w.Group, r)
	}
}

// prove shows the watchers that have asked that a sleeper has committed nothing beyond the end that they know.
// The keeper's own belief would not do, since another may have woken the group.
func (k *Keeper) prove(id group.ID, r *idleGroup) {
	d, g, end := k.idleGroups, k.byID[id], r.end
	if r.proving || d.byID[id] != r || d.proving >= maxProving {
		return
	}
	var asked []watcher
	for i := range r.watchers {
		if w := &r.watchers[i]; w.prove != 0 {
			asked = append(asked, *w)
			w.prove = 0
		}
	}
	if len(asked) == 0 {
		return
	}
	r.proving = true
	d.proving++
	k.reader().ProveEnd(g, end, func(proved bool) {
		r.proving = false
		if d.proving--; !proved {
			if d.byID[id] == r {
				k.wake(id)
			}
			return
		}
		for _, w := range asked {
			k.tell(w.groupClient, mail.Seat{Group: id, End: end, Proved: w.prove})
		}
		k.prove(id, r)
	})
}
