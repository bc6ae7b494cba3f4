package streams

import (
	"encoding/binary"
	"iter"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A restore or an accepted loss can take a fork away together with its claim, and then nothing unpins its source.
// So a source that keeps deleted or trimmed bytes for its forks is put in doubt, at once and then every hour.
// A sweep reads its pins, and only then asks every group for heirs. If there are none, it unpins those.
//
// That unpins no living fork. Each pin that was read had a claim before, and the command that takes a
// claim lists the fork as an heir. It is listed for all that it inherits from, since a fork of a lost fork still reads those.

// doubtEvery is in milliseconds.
const doubtEvery = 3_600_000

func heirsKey(s Segment) string { return numbered(numbered(heirKey, s.Group), uint64(s.ID)) }

// heirRows yields the rows that list a fork with this origin. Each has the position before which the fork needs nothing.
func (o *Origin) heirRows(fork *Head) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		source := Segment{Group: uint64(GroupOf(o.Source)), ID: o.SourceID, From: fork.Base}
		//guard:fork-is-heir-of-all-that-it-inherits-from o.Segments... => o.Segments[:0]...
		for _, s := range append([]Segment{source}, o.Segments...) {
			if !yield(numbered(heirsKey(s), uint64(fork.ID)), s.From.Position) {
				return
			}
		}
	}
}

func (c *change) doubt() {
	if c.head.Forks > 0 {
		c.tx.Put(doubtKey+c.Path, nil)
		c.remind(c.tx.Now())
	}
}

// vouch ends a doubt, until the next.
func (c *change) vouch() {
	c.tx.Delete(doubtKey + c.Path)
	if timer := c.head.ID.row(pinRow); c.head.Forks > 0 {
		c.tx.SetTimer(timer, c.tx.Now()+doubtEvery, (&Op{Verb: Doubt, Path: c.Path}).AppendTo(nil))
	} else {
		c.tx.StopTimer(timer)
	}
}

func doubts(tx state.Tx) (pins []Entry) {
	for path := range under(tx, doubtKey) {
		id := headOf(tx, path).ID
		for token := range under(tx, id.row(pinRow)) {
			if pins = append(pins, Entry{path, Head{ID: id}, binary.BigEndian.Uint64([]byte(token))}); len(pins) == maxLapses {
				break
			}
		}
		break
	}
	return pins
}

func heirs(tx state.Tx, path string, source Segment) Verdict {
	for range under(tx, heirsKey(source)) {
		return Done
	}
	for _, value := range under(tx, claimKey) {
		//guard:claim-counts-as-heir == path => == ""
		if stored(value, (*claim).fields).Source == path {
			return Done
		}
	}
	return Missing
}
