package streams

import (
	"crypto/sha256"
	"encoding/binary"
)

// This file has a stream's beginning and its end.

// createOnce ties a key to the stream that it first made or found. Once that has ended, a late try neither makes nor finds another.
func (c *change) createOnce() Verdict {
	if c.Key == "" {
		return c.create()
	}
	key := c.keyAtPath(creationKey)
	first, used := c.tx.Get(key)
	//guard:creation-with-key-is-made-once ; used => ; used && false
	if id, _ := binary.Uvarint(first); used && (c.head.ID != ID(id) || c.head.Deleted) {
		return Ended
	}
	verdict := c.create()
	if !used && (verdict == Done || verdict == Repeated) {
		c.tx.Put(key, binary.AppendUvarint(nil, uint64(c.head.ID)))
	}
	return verdict
}

// keyAtPath names a row for the op's key that outlives the stream, and reveals nothing of it.
func (c *change) keyAtPath(kind string) string {
	sum := sha256.Sum256((&Op{Path: c.Path, Key: c.Key}).AppendTo(nil))
	return kind + string(sum[:digestSize])
}

func (c *change) create() Verdict {
	if c.head.ID != 0 {
		c.result.ContentType = c.head.ContentType
		if c.head.Deleted && !c.old() {
			return Gone
		}
		if c.head.Deleted || !c.matches() {
			return Differs
		}
		return Repeated
	}
	if c.Verb == Claim {
		c.putClaim(c.Origin, c.tx.Now()+claimLasts)
		return Claimed
	}
	data, ok := c.data()
	forks := c.Origin.Source != ""
	if !ok || forks && !c.takeClaim() {
		return Lapsed
	}
	c.head = Head{ID: c.fresh, ContentType: c.ContentType, Closed: c.Close, Expiry: c.Expiry}
	if !c.old() {
		c.head.Life, c.head.Unshared = lifeOf(uint64(GroupOf(c.Path)), c.fresh), true
	}
	if forks {
		c.head.Forked, c.head.First, c.head.Base, c.head.Tail = true, c.First, c.At, c.At
		c.disownOldOffsets()
		c.noteKin()
		put(c.tx, c.head.ID.row(originRow), &c.Origin, (*Origin).fields)
		for key, from := range c.Origin.heirRows(&c.head) {
			if c.old() {
				c.tx.Put(key, nil)
			} else {
				c.tx.Put(key, binary.AppendUvarint(nil, from))
			}
		}
	}
	if c.Expiry.Kind == Fixed {
		c.head.Deadline = max(c.Expiry.Millis, 1)
	}
	c.renew()
	c.setTimer()
	c.store(data)
	c.save()
	c.result.ContentType = c.ContentType
	return Done
}

// matches reports whether the stream is as a creation asks. What a fork leaves out, it inherits.
func (c *change) matches() bool {
	var origin Origin
	if c.head.Forked {
		origin = originOf(c.tx, c.head.ID)
	}
	forks := c.Origin.Source != ""
	return c.Close == c.head.Closed &&
		(MediaType(c.ContentType) == MediaType(c.head.ContentType) || forks && c.ContentType == "") &&
		(c.Expiry == c.head.Expiry || forks && c.Expiry == Expiry{}) &&
		c.Origin.Source == origin.Source && c.Origin.Sub == origin.Sub &&
		(!c.HasAt || c.Origin.At == origin.At || c.Origin.AtFirst && origin.AtFirst)
}

// A deletion is what a group remembers under a deletion's key.
type deletion struct {
	Verdict Verdict
	Digest  string // of its condition
}

func (d *deletion) fields(c *coder) {
	number(c, &d.Verdict)
	c.text(&d.Digest, digestSize)
}

// deleteOnce gives each repeat of a key its first verdict. A refusal counts, or a late try would take the next stream at the path.
func (c *change) deleteOnce() Verdict {
	if c.Key == "" {
		return c.delete()
	}
	key, asked := c.keyAtPath(deletionKey), ""
	if c.HasAt {
		asked = c.digest((&Op{ID: c.ID, At: c.At, Life: c.Life}).AppendTo(nil))
	}
	first, found := get(c.tx, key, (*deletion).fields)
	//guard:deletion-with-key-is-made-once !found => !found || true
	if !found {
		first = deletion{c.delete(), asked}
		put(c.tx, key, &first, (*deletion).fields)
	}
	if first.Digest != asked {
		return KeyReused
	}
	return first.Verdict
}

func (c *change) delete() Verdict {
	switch {
	case c.head.ID == 0:
		return Missing
	case c.head.Deleted:
		return Gone
	case c.moved():
		return Moved
	case c.HasAt && c.At != (Offset{}) && c.Life != c.head.Life: // an ancestor's offset would fit the path's next fork too
		return Moved
	//guard:deletion-ends-only-the-stream-that-it-names false
	case c.otherLife():
		return Missing // so it was, between the two
	}
	c.end()
	return Done
}

// end deletes the stream. While forks read its bytes, it is only hidden.
func (c *change) end() {
	h := &c.head
	if h.Deadline != 0 {
		c.tx.StopTimer(h.ID.key())
	}
	c.unwatch()
	//guard:source-outlives-deletion-while-forks-read-it false
	if h.Forks > 0 {
		if !h.Deleted {
			c.doubt()
		}
		h.Deleted = true
		c.save()
		return
	}
	if h.Forked {
		origin := originOf(c.tx, h.ID)
		for key := range origin.heirRows(h) {
			c.tx.Delete(key)
		}
		c.putClaim(origin, c.tx.Now())
		c.result.Lapses = true
	}
	c.giveUp(0)
	c.noteOldPath()
	c.tx.Delete(headKey + c.Path)
	c.head = Head{}
}

// trim takes an offset that the sender has read from.
func (c *change) trim() Verdict {
	if c.ID != c.head.ID || c.At.Position > c.head.Tail.Position {
		return NoSuchOffset
	}
	if c.At.Position > c.head.First.Position {
		c.head.First = c.At
		c.doubt()
		c.dropTrimmed()
	}
	c.renew()
	c.save()
	return Done
}

// dropTrimmed gives up the bytes before the stream's first, unless forks have pinned them.
func (c *change) dropTrimmed() {
	//guard:trim-spares-what-forks-read insert c.tx.DeleteRange(c.head.ID.chunk(0), c.head.ID.chunk(c.head.First.Position+1))
	if h := &c.head; h.Forks == 0 && h.First.Position > h.Base.Position {
		c.giveUp(h.First.Position)
	}
}
