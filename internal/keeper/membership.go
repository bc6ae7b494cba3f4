package keeper

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	aliveEvery = 2 * health.Retry
	// aliveFor is how long an Alive vouches for a keeper, this one included.
	aliveFor = health.Stall
	// aliveLanes is the first lane of those letters, and is beyond every crew's. A post learns
	// from the letters on a lane which servers reach its listeners, and a keeper's letter says
	// nothing of a crew's workers, who may hold an older list of servers.
	aliveLanes mailbox.Lane = 1 << 31
	// maxKeepers bounds what stray letters can make a keeper remember.
	maxKeepers = group.Buckets
)

// A membership is a keeper's share of the cluster, and its standing to judge it.
type membership struct {
	keepers map[string]time.Duration // when each was last heard
	clocks  map[string]int64         // the offsets of the others': see reckoning
	heavy   map[string][]string      // the launchers of the others' large workers
	shared  []string                 // those that the buckets were last shared among
	buckets [group.Buckets]crewBucket

	lane      mailbox.Lane  // of the last Alive
	ticked    time.Duration // when that was sent
	resumed   time.Duration // since when it has been sending them
	delay     time.Duration // that the latest to come back had taken
	active    bool          // it has been running, and hearing itself
	since     time.Duration // when it last became active
	lastFound time.Duration // when a roll call last turned up a worker
}

// A crewBucket is one share of the crews. Its loop is nil unless this keeper has it.
type crewBucket struct {
	loop        *loop.Loop
	stop        func()
	taken       time.Duration
	soughtUntil time.Duration // see seek
	crews       []*crew
}

func (k *Keeper) startMembership() {
	k.membership.keepers, k.membership.clocks = map[string]time.Duration{}, map[string]int64{}
	k.membership.heavy = map[string][]string{}
	k.membership.ticked, k.membership.resumed = k.loop.Now(), k.loop.Now()
	k.opt.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: mail.AllKeepers})
	k.tick()
}

func (k *Keeper) tick() {
	m := &k.membership
	k.relayed = 0
	k.checkActive()
	k.checkIsolation()
	k.retrySample()
	if k.active() {
		k.forgetEmptyCrews()
		k.checkNeeds()
		k.checkZones()
		k.checkRoom()
		maps.DeleteFunc(m.keepers, func(name string, heard time.Duration) bool {
			return name != k.opt.Name && k.loop.Now()-max(heard, m.since) > aliveFor
		})
		maps.DeleteFunc(m.clocks, func(name string, _ int64) bool { return m.keepers[name] == 0 })
		maps.DeleteFunc(m.heavy, func(name string, _ []string) bool { return m.keepers[name] == 0 })
		k.share()
		k.checkHearing()
		k.checkSleep()
	} else if k.standingBack() && !k.isolated() {
		k.comeHome()
	}
	m.ticked = k.loop.Now()
	if k.standingBack() {
		m.resumed = k.loop.Now()
	} else {
		k.announce()
	}
	k.loop.After(aliveEvery, k.tick)
}

// comeHome only listens, so that the resumeDelay ends with the news already in. Less
// of that is left than passes between two reports, so it asks for them.
func (k *Keeper) comeHome() {
	m := &k.membership
	listening := m.shared != nil
	if k.share(); listening {
		return
	}
	for i := range m.buckets {
		for _, c := range m.buckets[i].crews {
			for n := range c.slots {
				k.callRoll(&c.slots[n], new(rollCall))
			}
		}
	}
}

// announce moves on a lane each time, so that no one server carries them all.
func (k *Keeper) announce() {
	k.membership.lane = (k.membership.lane + 1) % group.Buckets
	to := mailbox.Address{Lane: aliveLanes + k.membership.lane, Name: mail.AllKeepers}
	k.out.Send(to, k.alive())
	k.out.Send(to, &mail.Pulse{Sent: k.loop.Now(), Echo: k.pulseTag()})
}

// heardPulse times the keeper's own letters. That they arrive does not show that they are fresh.
func (k *Keeper) heardPulse(p *mail.Pulse) {
	if p.Echo == k.pulseTag() {
		k.membership.delay = k.loop.Now() - p.Sent
	}
}

// pulseTag tells this keeper's pulses from the others'.
func (k *Keeper) pulseTag() time.Duration { return time.Duration(k.rollOrigin>>24) * time.Microsecond }

// active reports whether the keeper is fit to judge. One that has been paused,
// or cut off from the mail, would take every worker for dead; and it has no
// need to try, because the other keepers have taken its buckets.
func (k *Keeper) active() bool {
	m := &k.membership
	return m.active && k.loop.Now()-min(m.ticked, m.keepers[k.opt.Name]) <= aliveFor
}

// judges reports whether the keeper may act on what it knows of its crews.
func (k *Keeper) judges() bool { return k.active() && !k.hearing.abstaining }

// deaf reports whether the keeper has stopped hearing its own letters, or all others. Its own
// may still reach the other keepers, who must not leave it any buckets.
func (k *Keeper) deaf() bool {
	m := &k.membership
	if k.sleeps && k.loop.Now()-k.isolation.heard > aliveFor {
		return true // sooner than otherwise, since a sleeper's call waits for whoever takes over
	}
	return k.hearsNoOther() || k.loop.Now()-max(m.keepers[k.opt.Name], m.resumed) > aliveFor
}

// checkActive notes a lapse, before anything happens that would hide it.
func (k *Keeper) checkActive() {
	if m := &k.membership; m.active && !k.active() {
		k.opt.Logger.Warn("keeper stands back: it was paused, or does not hear its own mail")
		m.active = false
	}
}

func (k *Keeper) heardAlive(a *mail.Alive) {
	m, name := &k.membership, a.Keeper
	if name != k.opt.Name {
		k.heardAnother()
		k.sleeplessUntil = max(k.sleeplessUntil, k.loop.Now()+min(a.Sleepless, agreeAfter))
		if a.Deaf {
			if _, known := m.keepers[name]; known {
				k.shards.ProbeAll() // its crews are about to be this one's, and a link is blamed only if its shard has long been well
			}
			return
		}
	}
	k.checkActive()
	active := k.active()
	_, known := m.keepers[name]
	if !known && len(m.keepers) >= maxKeepers && name != k.opt.Name {
		return
	}
	m.keepers[name] = k.loop.Now()
	switch {
	case name != k.opt.Name:
		m.heavy[name] = a.Heavy
		if a.Clock != 0 {
			m.clocks[name] = a.Clock - k.loop.Now().Milliseconds()
		}
		if !known && active {
			k.announce() // a newcomer must soon learn that it is not alone
			k.share()
			//guard:sleepers-are-checked-when-another-keeper-is-heard-again skip
			k.doubtSleepers()
		}
		if active {
			k.noteWants(name, a.Wants)
			k.heardNeeds(a)
			k.seek(a)
			k.heardFound(a)
		}
	case !active && !k.standingBack():
		m.active, m.ticked = true, k.loop.Now()
		k.lookForRestart()
		k.resume() // the first share waits for the next tick, by when the others have answered
	}
}

// resume has the keeper judge its crews again, and count no silence from before.
func (k *Keeper) resume() {
	m := &k.membership
	m.since = k.loop.Now()
	if len(m.keepers) > 1 {
		k.doubtSleepers()
	}
	for i := range m.buckets {
		for _, c := range m.buckets[i].crews {
			k.reconcile(c)
		}
	}
	k.kick()
}

// sharers returns this keeper, and the others that are alive and need no cover.
func (k *Keeper) sharers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.membership.keepers)), func(name string) bool { return k.loop.Now() < k.cover.keepers[name] })
}

// listenTo listens to all the crews of one's bucket.
func (k *Keeper) listenTo(c group.Crew) (stop func()) {
	return k.opt.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: c.Keeper().Name})
}

// share takes the buckets that fall to this keeper, and drops the rest. Keepers
// that disagree on who is alive leave some buckets with two, never with none,
// except buckets of one that has died in the last aliveFor.
func (k *Keeper) share() {
	m := &k.membership
	names := k.sharers()
	if slices.Equal(names, m.shared) {
		return
	}
	m.shared = names
	held := 0
	for i := range m.buckets {
		b, mine := &m.buckets[i], owner(i, names) == k.opt.Name
		switch {
		case mine && b.loop == nil:
			if b.stop == nil {
				b.stop = k.listenTo(group.Crew(i))
			}
			*b = crewBucket{loop: k.loop.Child(), stop: b.stop, taken: k.loop.Now()}
		case !mine && b.loop != nil:
			k.drop(b)
		}
		if mine {
			held++
		}
	}
	k.opt.Logger.Info("beats shared", "keepers", names, "beats", held)
	k.enrolAll()
}

// resign drops every bucket, and with them all that the keeper had concluded.
func (k *Keeper) resign() {
	m := &k.membership
	m.active, m.shared = false, nil
	for i := range m.buckets {
		if b := &m.buckets[i]; b.loop != nil {
			k.drop(b)
		}
	}
	k.forgive()
}

// forgive is for a keeper that has blamed hosts which were only out of its own reach.
func (k *Keeper) forgive() {
	for _, h := range k.fleet.hosts {
		*h = hostState{}
	}
}

func (k *Keeper) drop(b *crewBucket) {
	if b == &k.membership.buckets[group.DynamicCrews.Bucket()] {
		k.closeIdleGroups()
	}
	b.stop()
	b.loop.Close()
	for _, c := range b.crews {
		c.timer.Stop()
		delete(k.crews, c.id)
		for i := range c.slots {
			s := &c.slots[i]
			k.transition(s, content, nothing)
			for _, w := range s.workers {
				w.leaveLauncher()
			}
		}
	}
	*b = crewBucket{}
}

// owner hashes by rendezvous, so a keeper that comes or goes moves only its own
// share of the buckets.
func owner(bucket int, keepers []string) (best string) {
	var highest uint64
	for _, name := range keepers {
		h := fnv.New64a()
		h.Write([]byte(name))
		x := h.Sum64() + uint64(bucket)*0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		if x = (x ^ x>>27) * 0x94d049bb133111eb; x >= highest {
			best, highest = name, x
		}
	}
	return best
}
