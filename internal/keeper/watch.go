package keeper

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	aliveEvery = 200 * time.Millisecond
	// aliveFor is how long an Alive vouches for a keeper, this one included.
	aliveFor = 900 * time.Millisecond
	// aliveMailbox is where every keeper listens.
	aliveMailbox = "keepers"
	// maxKeepers bounds what stray letters can make a keeper remember.
	maxKeepers = group.Beats
)

// A watch is a keeper's share of the cluster, and its standing to judge it.
type watch struct {
	keepers map[string]time.Duration // when each was last heard
	shared  []string                 // those that the beats were last shared among
	beats   [group.Beats]beat

	lane         mailbox.Lane  // of the last Alive
	ticked       time.Duration // when that was sent
	alert        bool          // it has been running, and hearing itself
	since        time.Duration // when it last became alert
	lastMustered time.Duration // when a roll call last turned up a worker
}

// A beat is one share of the crews. Its loop is nil unless this keeper has it.
type beat struct {
	loop  *loop.Loop
	stop  func()
	taken time.Duration
	crews []*crew
}

func (k *Keeper) startWatch() {
	k.watch.keepers = map[string]time.Duration{}
	k.watch.ticked = k.loop.Now()
	k.opt.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: aliveMailbox})
	k.tick()
}

func (k *Keeper) tick() {
	w := &k.watch
	k.takeBearings()
	if k.alert() {
		maps.DeleteFunc(w.keepers, func(name string, heard time.Duration) bool {
			return name != k.opt.Name && k.loop.Now()-max(heard, w.since) > aliveFor
		})
		k.share()
	} else if k.stranded() && !k.lost() {
		k.share() // only to listen, so that its homecoming ends with the news already in
	}
	w.ticked = k.loop.Now()
	if !k.stranded() {
		k.announce()
	}
	k.loop.After(aliveEvery, k.tick)
}

// announce moves on a lane each time, so that no one server carries them all.
func (k *Keeper) announce() {
	k.watch.lane = (k.watch.lane + 1) % group.Beats
	k.out.Send(mailbox.Address{Lane: k.watch.lane, Name: aliveMailbox}, &mail.Alive{Keeper: k.opt.Name})
}

// alert reports whether the keeper is fit to judge. One that has been paused,
// or cut off from the mail, would take every worker for dead; and it has no
// need to try, because the other keepers have taken its beats.
func (k *Keeper) alert() bool {
	w := &k.watch
	if w.alert && k.loop.Now()-min(w.ticked, w.keepers[k.opt.Name]) > aliveFor {
		k.opt.Logger.Warn("keeper stands back: it was paused, or does not hear its own mail")
		w.alert = false
	}
	return w.alert
}

func (k *Keeper) heardAlive(name string) {
	w := &k.watch
	alert := k.alert()
	_, known := w.keepers[name]
	if !known && len(w.keepers) >= maxKeepers && name != k.opt.Name {
		return
	}
	w.keepers[name] = k.loop.Now()
	switch {
	case name != k.opt.Name:
		if !known && alert {
			k.announce() // a newcomer must soon learn that it is not alone
			k.share()
		}
	case !alert && !k.stranded():
		w.alert, w.since, w.ticked = true, k.loop.Now(), k.loop.Now()
		// The first share waits for the next tick, by when the others have answered.
		for i := range w.beats {
			for _, c := range w.beats[i].crews {
				k.review(c)
			}
		}
		k.kick()
	}
}

// share takes the beats that fall to this keeper, and drops the rest. Keepers
// that disagree on who is alive leave some beats with two, never with none,
// except beats of one that has died in the last aliveFor.
func (k *Keeper) share() {
	w := &k.watch
	names := slices.Sorted(maps.Keys(w.keepers))
	if slices.Equal(names, w.shared) {
		return
	}
	w.shared = names
	held := 0
	for i := range w.beats {
		b, mine := &w.beats[i], owner(i, names) == k.opt.Name
		switch {
		case mine && b.loop == nil:
			at := group.Crew(i).Keeper()
			at.Lane = mailbox.AnyLane
			*b = beat{loop: k.loop.Child(), stop: k.opt.Listen(at), taken: k.loop.Now()}
		case !mine && b.loop != nil:
			k.drop(b)
		}
		if mine {
			held++
		}
	}
	k.opt.Logger.Info("beats shared", "keepers", names, "beats", held)
	k.enrol(k.groups)
}

// resign drops every beat, and with them all that the keeper had concluded.
func (k *Keeper) resign() {
	w := &k.watch
	w.alert, w.shared = false, nil
	for i := range w.beats {
		if b := &w.beats[i]; b.loop != nil {
			k.drop(b)
		}
	}
}

func (k *Keeper) drop(b *beat) {
	b.stop()
	b.loop.Close()
	for _, c := range b.crews {
		c.timer.Stop()
		delete(k.crews, c.id)
		for i := range c.slots {
			s := &c.slots[i]
			k.setWant(s, nothing)
			s.endLaunch()
			for _, w := range s.workers {
				w.leaveSite()
			}
		}
	}
	*b = beat{}
}

// owner hashes by rendezvous, so a keeper that comes or goes moves only its own
// share of the beats.
func owner(beat int, keepers []string) (best string) {
	var highest uint64
	for _, name := range keepers {
		h := fnv.New64a()
		h.Write([]byte(name))
		x := h.Sum64() + uint64(beat)*0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		if x = (x ^ x>>27) * 0x94d049bb133111eb; x >= highest {
			best, highest = name, x
		}
	}
	return best
}
