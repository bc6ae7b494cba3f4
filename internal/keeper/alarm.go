package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A sleeper's work is due by its nodes' clocks, which are checked. Nothing checks a keeper's. So it goes by the
// last leader that it has put to sleep, and until there is one by most keepers, or by the latest clock if those are too few. An alarm only ever moves to an
// earlier time: a group that is woken too soon says when its work is really due.

// maxStep is by how many milliseconds the time may move unexpectedly, and the alarms stay as they are.
const maxStep = 1000

// A reckoning is what a keeper knows of the time. Each field is an offset: a time of day in Unix
// milliseconds, less the keeper's monotonic clock.
type reckoning struct {
	own  int64 // of its wall clock
	told int64 // of a leader's, since its own last leapt; or 0
	set  int64 // no alarm rests on a lower one
}

// offset returns the one that the keeper believes.
func (k *Keeper) offset() int64 {
	t, own := &k.idleGroups.time, k.loop.Wall()-k.loop.Now().Milliseconds()
	if max(own-t.own, t.own-own) > maxStep {
		t.told = 0 // its monotonic clock may have stood still
	}
	if t.own = own; t.told != 0 {
		return t.told
	}
	all := slices.AppendSeq([]int64{own}, maps.Values(k.membership.clocks))
	slices.Sort(all)
	if len(all) < 3 {
		return max(all[len(all)-1], k.catalogOffset())
	}
	//guard:keepers-outvote-one-keepers-clock all[len(all)/2] => own
	return all[len(all)/2]
}

// catalogOffset returns the middle one of the catalog's workers, which never sleep, or 0 if this keeper hears none.
func (k *Keeper) catalogOffset() int64 {
	var all []int64
	if c := k.crews[group.Catalog.Crew]; c != nil {
		for i := range c.slots {
			if w := c.slots[i].holder; w != nil && w.Wall != 0 {
				all = append(all, w.Wall-w.heard.Milliseconds())
			}
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[len(all)/2]
}

// toldTime notes what a leader's clocks showed, in a report that was heard at some moment.
func (k *Keeper) toldTime(clock int64, heard time.Duration) {
	k.idleGroups.time.told = clock - heard.Milliseconds()
}

// setAlarm has a sleeper woken in time for its work.
func (k *Keeper) setAlarm(id group.ID, r *idleGroup) {
	d, offset := k.idleGroups, k.offset()
	if r.alarm == nil {
		r.alarm = d.loop.NewTimer(func() {
			if k.wake(id) == nil {
				k.joinLine(id).hasWork = true
			}
		})
	}
	d.time.set = min(d.time.set, offset)
	r.alarm.Within(max(time.Duration(r.due-offset)*time.Millisecond-k.loop.Now()-3*k.opt.ColdStart-health.Tick, 0))
}

// reviewAlarms is called at each tick. It sets them all again if the time is later than they took it to be.
func (k *Keeper) reviewAlarms() {
	d, offset := k.idleGroups, k.offset()
	//guard:alarms-follow-keepers-clock-that-is-set-right true
	if offset-d.time.set <= maxStep {
		return
	}
	d.time.set = offset
	for _, id := range slices.Sorted(maps.Keys(d.byID)) {
		if r := d.byID[id]; r.due != 0 {
			k.setAlarm(id, r)
		}
	}
}
