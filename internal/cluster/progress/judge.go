package progress

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/cluster/topology"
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
	//guard:up-that-wakes-reads-its-shards-notes skip
	m.readNotes()
	t, own := m.cfg.Topology(), m.recall(number)
	// Only the shard's own machine cannot have missed a count. A witness that has stayed up may have
	// been cut off, and a silent one may be the only one that has not gone back in time.
	_, stayedUp := m.ownReport()[number]
	ofWitnesses, ofOthers := byRank(t, ask[recollection](ctx, m, m.others(), recallPath, report{number: nil}))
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
	tips, joining := m.tips(ofOthers, r[number])
	used := r[number].heldRecords() || slices.ContainsFunc(witnesses, func(w Witness) bool { return w.History.heldRecords() })
	//guard:old-folders-do-not-vouch-for-each-other false
	if used && !stayedUp {
		v.Unheard = append(m.awaited(silent), joining...)
	}
	if err != nil && len(v.Unheard) > 0 {
		return Verdict{}, errSilent(v.Unheard, "those that answer do not know its last run")
	}
	//guard:disk-is-judged-by-every-machine-that-knows-better tips => tips[:0]
	v.Missed = merge(v.Missed, tips)
	return v, err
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
	return 2*len(m.ahead) > len(m.cfg.Topology().Servers[topology.Store])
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
