package streams

import (
	"encoding/binary"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A fork and its source are as a rule in different groups, so making one takes three commands:
//
//  1. Claim, in the fork's group, notes that the source may come to be pinned under a token.
//  2. Pin, in the source's group, keeps the source's bytes until that token is unpinned.
//  3. Create, in the fork's group, takes the claim unless it has lapsed.
//
// A fork that ends leaves a lapsed claim again. So a pin is either a living fork's or has a claim, and a
// lapsed claim never becomes a fork. Anybody may sweep one up, by an Unpin and then a Settle.
// Only a loss of the fork's group breaks that: see heirs.go.

// claimLasts is in milliseconds, and far longer than a gateway works on one request.
const claimLasts = 120_000

type claim struct {
	Source string
	Until  int64
}

func (k *claim) fields(c *coder) {
	c.text(&k.Source, MaxPath)
	number(c, &k.Until)
}

func (c *change) putClaim(o Origin, until int64) {
	put(c.tx, numbered(claimKey, o.Token), &claim{o.Source, until}, (*claim).fields)
	c.remind(until)
}

func (c *change) takeClaim() bool {
	key := numbered(claimKey, c.Origin.Token)
	k, found := get(c.tx, key, (*claim).fields)
	//guard:lapsed-claim-makes-no-fork c.tx.Reached(k.Until) => k.Until == 0
	if !found || c.tx.Reached(k.Until) {
		return false
	}
	c.tx.Delete(key)
	return true
}

// maxLapses is the most claims or pins in one answer.
const maxLapses = 64

func lapses(tx state.Tx) (lapsed []Entry) {
	for token, value := range under(tx, claimKey) {
		if len(lapsed) == maxLapses {
			break
		}
		if k := stored(value, (*claim).fields); tx.Reached(k.Until) {
			lapsed = append(lapsed, Entry{Path: k.Source, Token: binary.BigEndian.Uint64([]byte(token))})
		}
	}
	return lapsed
}

func originOf(tx state.Tx, id ID) Origin {
	o, _ := get(tx, id.row(originRow), (*Origin).fields)
	return o
}

func (c *change) pinKey() string { return numbered(c.head.ID.row(pinRow), c.Origin.Token) }

// pin takes a place that the sender has read up to.
func (c *change) pin() Verdict {
	h := &c.head
	switch {
	case c.ID != h.ID || c.At.Position > h.Tail.Position:
		return NoSuchOffset
	case c.At.Position < h.First.Position:
		return Trimmed
	//guard:no-fork-is-made-while-a-backup-begins false
	case len(c.pauses()) > 0:
		return Paused
	}
	var origin Origin
	if h.Forked {
		origin = originOf(c.tx, h.ID)
	}
	segments := slices.DeleteFunc(append(origin.Segments, h.own(c.Path)), func(s Segment) bool {
		return max(s.From.Position, h.First.Position) >= min(s.To.Position, c.At.Position)
	})
	if len(segments) > MaxDepth {
		return TooDeep
	}
	if len(segments) > 0 {
		if segments[0].From.Position < h.First.Position {
			segments[0].From = h.First
		}
		segments[len(segments)-1].To = c.At
	}
	if _, pinned := c.tx.Get(c.pinKey()); !pinned {
		c.tx.Put(c.pinKey(), nil)
		h.Forks, h.Unshared = h.Forks+1, false
		c.save()
	}
	c.result.Segments, c.result.From = segments, h.First
	if !c.old() {
		c.result.Ancestors = descend(origin.Ancestors, h.Life, c.At.Position)
	}
	return Done
}

func (c *change) unpin() Verdict {
	if _, pinned := c.tx.Get(c.pinKey()); !pinned {
		return Repeated
	}
	c.tx.Delete(c.pinKey())
	if c.head.Forks--; c.head.Forks == 0 {
		c.vouch()
	}
	if c.head.Deleted {
		c.end()
	} else {
		c.dropTrimmed()
		c.save()
	}
	return Done
}
