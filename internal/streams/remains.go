package streams

import (
	"encoding/binary"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file has all that frees a stream's bytes.
//
// Pins say when a deleted source's path is free, but not when its bytes are. A fork and its source are in different
// groups, and a restore, an accepted loss or a revert can take either back alone. That leaves forks with no pin.
// So what a stream gives up becomes [Remains], which only Free removes. Package upkeep sends that when no group has
// an heir of the stream, and none can go back to a time when it had. It must find so twice, [backupSpread] apart.

const (
	// backupSpread is far more milliseconds than lie between the moments at which one backup copies two groups.
	backupSpread = 60_000
	// remindEvery is in milliseconds, and too short for a group to fall asleep in.
	remindEvery = 4000
	// maxRemains is the most in one answer.
	maxRemains = 128
)

func (r Remains) key() string {
	return numbered(numbered(numbered(remainsKey, uint64(r.Due)), uint64(r.ID)), r.Before)
}

// giveUp is for the stream's bytes before a position, or with 0 for all of its rows. It must have no pins.
func (c *change) giveUp(before uint64) {
	r := Remains{ID: c.head.ID, Before: before, Due: c.tx.Now()}
	// Only a group whose indexes have never leapt has all of its history, and so knows that a stream was never forked.
	//guard:restored-source-may-have-forks !state.HasLeapt(c.tx.Index()) => (true || state.HasLeapt(0))
	//guard:unpinned-source-may-have-forks c.head.Unshared => true
	if c.old() || c.head.Unshared && !state.HasLeapt(c.tx.Index()) {
		c.erase(r)
		return
	}
	c.tx.Put(r.key(), nil)
	c.remind(r.Due)
}

func (c *change) erase(r Remains) {
	if r.Before == 0 {
		c.tx.DeleteRange(r.ID.key(), (r.ID + 1).key())
	} else {
		c.tx.DeleteRange(r.ID.chunk(0), r.ID.chunk(r.Before+1))
	}
}

// unneeded marks remains that had no heir at the last look.
var unneeded = []byte{1}

// judge carries out a Free or a Keep. Either moves the remains' time, so a late repeat finds nothing.
func (c *change) judge() Verdict {
	r := c.Remains
	mark, found := c.tx.Get(r.key())
	if !found {
		return Repeated
	}
	c.finish(remainsKey, r.key())
	switch {
	case c.Verb == Keep:
		r.Due, mark = c.tx.Now()+doubtEvery, nil
	//guard:remains-outlast-a-backup-under-way false
	case len(mark) == 0:
		r.Due, mark = c.tx.Now()+backupSpread, unneeded
	default:
		c.erase(r)
		return Done
	}
	c.tx.Put(r.key(), mark)
	c.remind(r.Due)
	return Done
}

// dueRemains returns some of those that are to be judged.
func dueRemains(tx state.Tx) (due []Remains) {
	for key := range under(tx, remainsKey) {
		at := func(i int) uint64 { return binary.BigEndian.Uint64([]byte(key[8*i:])) }
		r := Remains{Due: int64(at(0)), ID: ID(at(1)), Before: at(2)}
		if len(due) == maxRemains || !tx.Reached(r.Due) {
			break
		}
		due = append(due, r)
	}
	return due
}

// inherited returns those of a group's remains that a fork here may read.
func inherited(tx state.Tx, group uint64, all []Remains) (needed []Remains) {
	for _, r := range all {
		for _, value := range under(tx, heirsKey(Segment{Group: group, ID: r.ID})) {
			if from, _ := binary.Uvarint(value); r.Before == 0 || from < r.Before { // version 1's is 0
				needed = append(needed, r)
				break
			}
		}
	}
	return needed
}

// hasChores reports whether a sweep would find anything to do.
func hasChores(tx state.Tx) bool { return len(lapses(tx))+len(doubts(tx))+len(dueRemains(tx)) > 0 }

// remind has the group awake soon after a time, and from then until it has no chores. Sweeps pass sleepers by.
func (c *change) remind(at int64) {
	if at += remindEvery - at%remindEvery; !c.old() {
		c.tx.SetTimer(numbered(remainsKey, uint64(at)), at, (&Op{Verb: Remind}).AppendTo(nil))
	}
}

// finish deletes the row of a chore. The range before the first that is left goes too, or each
// sweep would have to walk past the rows of all the chores that have been done.
func (c *change) finish(kind, key string) {
	if c.tx.Delete(key); c.old() {
		return
	}
	end := string(rune(kind[0] + 1))
	for rest := range under(c.tx, kind) {
		end = kind + rest
		break
	}
	c.tx.DeleteRange(kind, end)
}
