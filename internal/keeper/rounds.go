package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// A sleeper has no worker to notice that a shard has restarted, and a record that stays suspect counts towards the
// losses that its group can bear. So the keeper watches the shards' boots, and checks a sleeper whenever its records
// may have changed. A check only reads. The group is woken if a record must rejoin, or nothing says when it has work.

const (
	checksPerTick = 400 // the keeper has five ticks in a second
	// One in visitShare of the groups that may be awake are so for the rounds' sake. They come in over visitTicks.
	visitShare = 10
	visitTicks = 10
	// bootsEvery is how often each shard is asked for its boot.
	bootsEvery = 3 * health.Tick
)

// An urgency says which line a sleeper waits in for its check.
type urgency uint8

const (
	inTurn urgency = iota + 1
	soon
)

type rounds struct {
	queued   map[group.ID]urgency
	lines    [soon + 1][]group.ID // one that is no longer queued for that line is skipped
	doubted  bool                 // see doubtSleepers
	era      uint64               // for which all have been doubted
	checking int
	visits   []group.ID // sleepers that are to be woken
	hurried  []group.ID // in order; see Hurry
	unknowns map[group.ID]*unknown

	shards []shardWatch
	asked  time.Duration // when those last were
}

// A shardWatch is what the rounds have made of a shard's row in the keeper's table.
type shardWatch struct {
	boot   store.Boot // under which its sleepers are checked
	missed bool       // some check has done without it
	shown  bool       // its silence has been: see showOutage
}

// unchecked returns how many sleepers wait for a check, or for the visit that it has called for.
func (r *rounds) unchecked() int { return len(r.queued) + r.checking + len(r.visits) }

func (r *rounds) enqueue(id group.ID, u urgency) {
	if r.queued[id] < u {
		r.queued[id], r.lines[u] = u, append(r.lines[u], id)
	}
}

// doubtSoon has a group checked ahead of the crowd, after a wait.
func (k *Keeper) doubtSoon(id group.ID, wait time.Duration) {
	if d := k.idleGroups; d != nil {
		d.loop.After(wait, func() { d.rounds.enqueue(id, soon) })
	}
}

// doubtAll has some of the groups checked in turn.
func (k *Keeper) doubtAll(which func(group.Group) bool) {
	for _, id := range k.listedIf(which) {
		k.idleGroups.rounds.enqueue(id, inTurn)
	}
}

// doubtSleepers has all checked, from the next round on. Another keeper may have woken some unseen, and only it knew of their timers.
func (k *Keeper) doubtSleepers() {
	if k.idleGroups != nil {
		k.idleGroups.rounds.doubted = true
	}
}

// Hurry puts some groups first among the sleepers that wait for a check or a visit. It adds no work to the rounds.
func (k *Keeper) Hurry(ids []group.ID) {
	if k.idleGroups == nil {
		return
	}
	r := &k.idleGroups.rounds
	r.hurried = slices.Sorted(slices.Values(ids))
	for _, id := range r.hurried {
		if r.queued[id] != 0 {
			r.enqueue(id, soon)
		}
	}
}

// orderVisits brings those that are hurried to the front.
func (r *rounds) orderVisits() {
	if len(r.hurried) == 0 {
		return
	}
	var first []group.ID
	rest := slices.DeleteFunc(r.visits, func(id group.ID) bool {
		_, hurried := slices.BinarySearch(r.hurried, id)
		if hurried {
			first = append(first, id)
		}
		return hurried
	})
	r.visits = slices.Insert(rest, 0, first...)
}

// listedIf returns some of the groups that may sleep, in order.
func (k *Keeper) listedIf(which func(group.Group) bool) (ids []group.ID) {
	for id, g := range k.byID {
		if !g.IsCatalog() && which(g) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (k *Keeper) watchBoots() {
	d, now := k.idleGroups, k.loop.Now()
	r := &d.rounds
	if len(r.shards) == k.shards.Len() && now < r.asked+bootsEvery {
		return
	}
	r.asked, r.shards = now, append(r.shards, make([]shardWatch, k.shards.Len()-len(r.shards))...)
	for shard := range r.shards {
		k.shards.Shard(shard).Ask(func() {
			if !d.loop.Closed() {
				k.noteBoot(shard)
			}
		})
	}
}

func (k *Keeper) noteBoot(shard int) {
	s, row := &k.idleGroups.rounds.shards[shard], k.shards.Shard(shard)
	if !row.Answers() {
		if row.Failures > 1 && !s.shown {
			s.shown = true
			k.showOutage()
		}
		return
	}
	//guard:sleepers-are-checked-when-their-shard-restarts false
	if s.missed || s.boot != 0 && s.boot != row.Boot {
		k.doubtAll(func(g group.Group) bool { return slices.Contains(g.Shards, shard) })
	}
	if s.boot != row.Boot && (s.boot != 0 || s.missed) {
		k.distrustShard(shard)
	}
	*s = shardWatch{boot: row.Boot}
}

func (k *Keeper) isSilent(shard int) bool { return k.shards.Shard(shard).Failures > 0 }

// showOutage has a few of the sleepers checked that have lost most of their shards. They are woken in vain, and so
// operators see routes that are down.
func (k *Keeper) showOutage() {
	const few = 20
	down := k.listedIf(func(g group.Group) bool {
		return len(slices.DeleteFunc(slices.Clone(g.Shards), k.isSilent)) < g.Quorum()
	})
	for _, id := range down[:min(len(down), few)] {
		k.doubtSoon(id, 0)
	}
}

// MendEvery is how often Mend is to be called.
const MendEvery = 10 * health.Tick

// Mend is told the groups of whose records a shard has lost some part. It keeps the first few awake, for their nodes to repair that.
func (k *Keeper) Mend(damaged []group.ID) {
	room := k.mostVisiting() / 4
	for _, id := range damaged {
		if listed, ok := k.byID[id]; ok && !listed.IsCatalog() && k.idleGroups != nil && room >= 0 {
			if g := k.wakeFor(id, true); g != nil {
				g.mending = k.loop.Now() + 3*MendEvery/2
			}
			room--
		}
	}
}

func (k *Keeper) mostVisiting() int { return min(max(k.mostAwake()/visitShare, 1), 20*k.opt.CrewSize) }

// makeRounds is called at each tick.
func (k *Keeper) makeRounds() {
	d := k.idleGroups
	r, room := &d.rounds, k.mostVisiting()
	if era := k.eras().Era; r.doubted || era != r.era {
		r.doubted, r.era = false, era
		k.doubtAll(func(group.Group) bool { return true })
	}
	perTick := max(room/visitTicks, 20)
	for _, g := range d.awake {
		if g.round {
			room--
		}
	}
	r.orderVisits()
	for room = min(room, perTick, k.mostAwake()-len(d.awake)); room > 0 && len(r.visits) > 0; r.visits = r.visits[1:] {
		if id := r.visits[0]; k.isAsleep(id) {
			k.wakeFor(id, true)
			room--
		}
	}
	room = checksPerTick - r.checking
	for u := soon; u >= inTurn; u-- {
		for line := &r.lines[u]; len(*line) > 0 && room > 0 && (u == soon || len(r.visits) < checksPerTick); *line = (*line)[1:] {
			id := (*line)[0]
			if r.queued[id] != u {
				continue
			}
			if delete(r.queued, id); k.isAsleep(id) {
				k.check(k.byID[id])
				room--
			}
		}
	}
}

func (k *Keeper) isAsleep(id group.ID) bool {
	g, listed := k.byID[id]
	return listed && !g.IsCatalog() && k.idleGroups != nil && k.idleGroups.awake[id] == nil
}

func (k *Keeper) reader() records.Provisioner {
	return records.Provisioner{Loop: k.idleGroups.loop, Shards: k.opt.Shards, Era: k.eras().Era}
}

// check does without the shards that are silent. Their sleepers are checked again when they answer.
func (k *Keeper) check(g group.Group) {
	d := k.idleGroups
	r, before, asked := &d.rounds, d.byID[g.ID], d.rounds.unknowns[g.ID]
	nodes := slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool {
		s := &r.shards[g.Shard(n)]
		s.missed = s.missed || k.isSilent(g.Shard(n))
		return k.isSilent(g.Shard(n))
	})
	r.checking++
	k.reader().CheckSleeper(g, nodes, func(note mail.Sleeper) {
		switch r.checking--; {
		case !k.isAsleep(g.ID) || d.byID[g.ID] != before: // it has been woken meanwhile
		case note.End == mail.End{}:
			r.visits = append(r.visits, g.ID)
		default:
			k.noteIdleGroup(g.ID, note.End, note.Due)
			d.noteTroubles(g.ID, &mail.Correspondence{Era: max(note.Era, 1) - 1, Alarms: note.Alarms, Alarm: note.Alarm})
			if r.unknowns[g.ID] == asked {
				delete(r.unknowns, g.ID)
			}
		}
	})
}
