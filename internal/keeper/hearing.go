package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	// mostUnheard is about how many slots an Alive lists. One that another keeper hears will do.
	mostUnheard = 8
	// abstainFor outlasts the good spells of a link that keeps hanging and being made again.
	abstainFor = 10 * health.Tick
)

// A hearing does for workers what a cover does for shards and launchers.
//
// When most of a crew falls silent, the fault may be the keeper's own mail. So its Alive lists those slots. The
// other keepers listen for them too, and say which they hear. If it then still does not, it abstains: the others share
// its buckets, and it only listens, to find out whether the fault lasts. Its launches would evict healthy workers.
type hearing struct {
	sought map[group.Slot]time.Duration // until when, for another keeper
	found  []group.Slot                 // since the last Alive

	deafUntil  time.Duration
	abstaining bool          // it is deaf, and another keeper is fit to take its place
	abstained  time.Duration // when it last was
}

// unheard reports whether a slot's next report is overdue.
func (k *Keeper) unheard(s *slot) bool {
	return s.size > 0 && k.loop.Now() >= max(s.heard, s.crew.bucket.taken)+health.Silence
}

// unheardSlots returns some of the slots of the crews of which no majority is heard.
func (k *Keeper) unheardSlots() (slots []group.Slot) {
	buckets := &k.membership.buckets
	for i := range buckets {
		for _, c := range buckets[(i+int(k.membership.lane))%len(buckets)].crews { // or some dead crews would hide the rest
			if len(slots) >= mostUnheard {
				return slots
			}
			if 2*c.count(k.unheard) <= c.count(func(s *slot) bool { return s.size > 0 }) {
				continue
			}
			for n := range c.slots {
				if s := &c.slots[n]; k.unheard(s) {
					slots = append(slots, s.Slot)
				}
			}
		}
	}
	return slots
}

// seek listens for the workers that another keeper does not hear, and repeats its roll call.
func (k *Keeper) seek(a *mail.Alive) {
	for _, s := range a.Unheard {
		b := &k.membership.buckets[s.Crew.Bucket()]
		if b.stop == nil {
			b.stop = k.listenTo(s.Crew)
		}
		b.soughtUntil = k.loop.Now() + aliveFor
		k.hearing.sought[s] = b.soughtUntil
		k.out.Send(s.Address(), &mail.RollCall{Number: a.RollCall})
	}
}

// noteHeard is told of each report, whoever staffs its slot.
func (k *Keeper) noteHeard(s group.Slot) {
	if h := &k.hearing; k.loop.Now() < h.sought[s] && !slices.Contains(h.found, s) {
		h.found = append(h.found, s)
	}
}

// heardFound takes another keeper's word that it has had some reports. This one should have had the same letters.
func (k *Keeper) heardFound(a *mail.Alive) {
	for _, id := range a.Found {
		if s := k.slot(id); s != nil && k.unheard(s) {
			s.crew.bucket.loop.After(health.Doubt+k.allowance(), func() { k.checkDeaf(s, a.Keeper) })
		}
	}
}

func (k *Keeper) checkDeaf(s *slot, witness string) {
	if !k.active() || !k.unheard(s) {
		return
	}
	if k.loop.Now() >= k.hearing.deafUntil {
		k.opt.Logger.Warn("keeper stands back: another hears workers that it does not, so check this machine's links and MTU", "other", witness, "slot", s.Slot)
	}
	k.hearing.deafUntil = k.loop.Now() + abstainFor
	k.checkHearing()
}

// checkHearing is called at each tick.
func (k *Keeper) checkHearing() {
	h, m, now := &k.hearing, &k.membership, k.loop.Now()
	maps.DeleteFunc(h.sought, func(_ group.Slot, until time.Duration) bool { return now >= until })
	for i := range m.buckets {
		if b := &m.buckets[i]; b.loop == nil && b.stop != nil && now >= b.soughtUntil {
			b.stop()
			b.stop = nil
		}
	}
	// Mail that is bad enough does not bring the other keepers' word again.
	//guard:keeper-abstains-until-it-hears-its-workers false
	if now < h.deafUntil && len(k.unheardSlots()) > 0 {
		h.deafUntil = now + abstainFor
	}
	was := h.abstaining
	if h.abstaining = now < h.deafUntil && len(k.sharers()) > 1; was && !h.abstaining {
		k.forgive()
		k.resume()
	}
	if h.abstaining {
		h.abstained = now
	}
}

// hemmedIn reports whether half of the other hosts' launchers leave this keeper's launches unanswered, and yet do not seem dead.
// Its own machine's links are then the likely fault. It would evict sound workers, and gather their successors there.
func (k *Keeper) hemmedIn() bool {
	if k.fleet.hosts[k.opt.Host] == nil || 2*k.fleet.owing+1 < len(k.fleet.hosts) {
		return false
	}
	now, others, mute := k.loop.Now(), 0, 0
	for _, s := range k.fleet.byName {
		if s.Host == k.opt.Host {
			continue
		}
		owed := s.launches.Owed(now)
		if others++; owed >= health.Doubt && (!s.failing || now-s.answeredAt < min(owed, abstainFor)) {
			mute++
		}
	}
	return mute >= 2 && 2*mute >= others
}
