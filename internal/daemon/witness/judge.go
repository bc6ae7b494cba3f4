package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// This file collects what the machines know of a disk, for the rule to judge it by.

// joinPatience is how long a machine that has just joined waits for another that is up, and has not.
const joinPatience = 10 * time.Second

// judge judges the disk of the one shard in a report.
func (m *Mirror) judge(ctx context.Context, r report) (Verdict, error) {
	number, err := r.onlyShard()
	if err != nil {
		return Verdict{}, err
	}
	//guard:up-that-wakes-reads-its-shards-notes m.readNotes() => error(nil)
	if err := m.readNotes(); err != nil {
		return Verdict{}, err
	}
	t, own := m.cfg.Topology(), m.recall(number)
	// Only the shard's own machine cannot have missed a count. A witness that has stayed up may have
	// been cut off, and a silent one may be the only one that has not gone back in time.
	_, stayedUp := m.ownReport()[number]
	replies, objections := m.inquire(ctx, number)
	ofWitnesses, ofOthers := byRank(m.otherWitnesses(), replies)
	answers, silent := testimony(ofWitnesses)

	alone := len(t.Seeds()) == 1 && isAmong(t.Seeds(), m.cfg.Self)
	if len(answers) == 0 && !alone {
		return Verdict{}, errSilent(hosts(silent), "no other witness answers")
	}
	witnesses := append([]Witness{{Host: m.cfg.Self, History: own.History, Vouches: alone, FirstHand: own.FirstHand}}, answers...)
	v, err := Judge(r[number], witnesses, m.cfg.Trusted)
	if alone && errors.Is(err, ErrAhead) && m.mostAreAhead(number) { // then it is the one witness that is old
		v, err = Judge(r[number], witnesses, true)
	}
	//guard:disk-is-judged-by-objections-too objections => objections[:0]
	tips, joining := m.tips(slices.Concat(ofOthers, objections), r[number])
	used := r[number].heldRecords() || slices.ContainsFunc(witnesses, func(w Witness) bool { return w.History.heldRecords() })
	if late := slices.DeleteFunc(slices.Clone(replies), func(r reply[recollection]) bool { return !m.isJoining(r) }); m.cfg.Restored && !used && len(late) > 0 {
		return Verdict{}, errSilent(hosts(late), "no other machine remembers the shard")
	}
	//guard:old-folders-do-not-vouch-for-each-other false
	if used && !stayedUp {
		v.Unheard = append(m.awaited(silent), joining...)
		v.Absent, v.Warrant = m.shardsOfSilentSeeds(v.Unheard, silent), m.warrantOf(r)
	}
	if err != nil && len(v.Unheard) > 0 {
		return Verdict{}, errSilent(v.Unheard, "those that answer do not know its last run")
	}
	all := append(replies, reply[recollection]{host: m.cfg.Self, answer: own})
	//guard:disk-is-judged-by-every-machine-that-knows-better tips => tips[:0]
	v.Missed, v.Agree = merge(v.Missed, tips), agreeing(r[number], all)
	for _, known := range all {
		if run, _ := known.answer.History.find(r[number].latest().Boot); run.Tag != 0 && !slices.Contains(v.Marks, run.mark()) {
			v.Marks = append(v.Marks, run.mark())
		}
	}
	return v, err
}

// A sighting is a machine's answer to one that judges a disk.
type sighting struct {
	recollection
	// Objection is what a bystander has told it of the shard.
	Objection recollection `json:"objection,omitzero"`
}

// An inquiry has what machines outside the circle have lately said of one of this machine's shards, by host.
type inquiry struct {
	began   time.Time
	answers map[string]sighting
}

// inquire asks every other machine what it knows of a shard, and what bystanders have told it.
//
// A shard that waits is judged twice a second, and a thousand machines are not asked so often. Those that are
// no witnesses and have answered are left alone for a while. This machine hears of any count meanwhile.
func (m *Mirror) inquire(ctx context.Context, number int) (replies, objections []reply[recollection]) {
	c := m.circle()
	m.mu.Lock()
	last := m.inquiries[number]
	m.mu.Unlock()
	if !isWithin(joinPatience, last.began) {
		last = inquiry{began: time.Now()}
	}
	once := m.cfg.Control.Once()
	sightings := gatherWords(ctx, m.roll, slices.Concat(c.Members, c.Rest), func(ctx context.Context, to topology.Machine, s *sighting) error {
		if isAmong(c.Members, to.Host) {
			return m.cfg.Control.Do(ctx, http.MethodPost, to.Control, recallPath, report{number: nil}, s)
		}
		if earlier, has := last.answers[to.Host]; has && !isAmong(c.Witnesses, to.Host) {
			*s = earlier
			return nil
		}
		return once.Do(ctx, http.MethodPost, to.Control, recallPath, report{number: nil}, s)
	})

	next := inquiry{last.began, map[string]sighting{}}
	objections = []reply[recollection]{{host: m.cfg.Self, answer: m.objection(number)}}
	for _, s := range sightings {
		replies = append(replies, reply[recollection]{s.host, s.answer.recollection, s.err})
		if s.succeeded() {
			next.answers[s.host] = s.answer
			objections = append(objections, reply[recollection]{host: s.host, answer: s.answer.Objection})
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inquiries[number] = next
	return replies, objections
}

// errSilent says for whom a shard waits, and why it cannot do without them.
func errSilent(witnesses []string, why string) error {
	return fmt.Errorf("it waits to hear from %v whether its disk is an old one, because %s. Start `up` there: see \"A shard stays down\" in the runbook", witnesses, why)
}

// mostAreAhead is told that a shard's disk has gone on without the machine, and reports whether most have.
func (m *Mirror) mostAreAhead(number int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ahead[number] = true
	return 2*len(m.ahead) > m.cfg.Topology().ShardsInUse()
}

// awaited returns the silent witnesses that a disk waits for. Those are the seeds, and for a while any
// that is up and has yet to join. A dead one without a shard must stop nothing. But no route runs
// without a keeper, so it costs nothing to wait for the first of their machines.
func (m *Mirror) awaited(silent []reply[recollection]) (awaited []string) {
	t, quiet := m.cfg.Topology(), hosts(silent)
	keepers := t.Hosts(topology.Keeper)
	noKeeper := !slices.ContainsFunc(keepers, func(host string) bool { return !slices.Contains(quiet, host) })
	for _, w := range silent {
		//guard:disk-waits-for-every-seed isAmong(t.Seeds(), w.host) => isAmong(t.Seeds(), w.host) && len(silent) > 1
		//guard:disk-waits-for-one-keepers-machine noKeeper => false
		if isAmong(t.Seeds(), w.host) || m.isJoining(w) || noKeeper && slices.Contains(keepers, w.host) {
			awaited = append(awaited, w.host)
		}
	}
	return awaited
}

// tips returns the runs that a disk lacks, by the word of machines that are no witnesses. Those are many, and
// may be long out of date. So they have no vote: only one counts that would refuse the disk's counts.
// joining has those that cannot say yet.
func (m *Mirror) tips(replies []reply[recollection], disk History) (missed History, joining []string) {
	for _, r := range replies {
		switch known := r.answer; {
		case m.isJoining(r):
			joining = append(joining, r.host)
		//guard:machine-that-is-no-witness-has-no-vote known.knowsBetter(disk) => true
		case r.err == nil && known.knowsBetter(disk):
			missed = merge(missed, disk.lacks(known.History))
		}
	}
	return missed, joining
}

// isJoining reports whether a machine is up, and may yet follow this one into its instance.
func (m *Mirror) isJoining(r reply[recollection]) bool {
	//guard:disk-waits-for-witness-that-has-yet-to-join false
	return r.isUp() && time.Since(m.started) < joinPatience
}

// testimony returns what some witnesses remember of a shard, and those that do not say.
func testimony(replies []reply[recollection]) (answers []Witness, silent []reply[recollection]) {
	for _, r := range replies {
		if r.err != nil {
			silent = append(silent, r)
			continue
		}
		answers = append(answers, Witness{Host: r.host, History: r.answer.History, Vouches: true, FirstHand: r.answer.FirstHand})
	}
	return answers, silent
}

// CountUsed returns how many of some shards have held records, as far as this machine or any
// witness that answers remembers.
func (m *Mirror) CountUsed(ctx context.Context, shards []int) int {
	var used atomic.Int32
	var asking sync.WaitGroup
	for _, number := range shards {
		asking.Go(func() {
			answers, _ := testimony(ask[recollection](ctx, m, m.otherWitnesses(), recallPath, report{number: nil}))
			if m.recall(number).History.heldRecords() || slices.ContainsFunc(answers, func(w Witness) bool { return w.History.heldRecords() }) {
				used.Add(1)
			}
		})
	}
	asking.Wait()
	return int(used.Load())
}
