package streams

import "github.com/ferrybook/mayfly/internal/proto/state"

// This file has a stream's beginning and its end.

func (c *change) create() Verdict {
	if c.head.ID != 0 {
		c.result.ContentType = c.head.ContentType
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
	if forks {
		c.head.Forked, c.head.First, c.head.Base, c.head.Tail = true, c.First, c.At, c.At
		put(c.tx, c.head.ID.row(originRow), &c.Origin, (*Origin).fields)
		for _, key := range c.Origin.heirKeys(c.head.ID) {
			c.tx.Put(key, nil)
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
		c.Origin.Source == origin.Source && c.Origin.Sub == origin.Sub && (!c.HasAt || c.Origin.At == origin.At)
}

// maxSlack bounds how late a sliding expiry may be, in milliseconds.
const maxSlack = 60_000

// renew puts off a sliding expiry. The deadline is set a tenth late, so that most reads need write nothing.
func (c *change) renew() {
	if e := c.head.Expiry; e.Kind == Sliding {
		c.head.Deadline = c.tx.Deadline(c.tx.Now() + e.Millis + min(e.Millis/10, maxSlack))
	}
}

// needsRenewal reports whether less than a whole sliding expiry is left.
func (h *Head) needsRenewal(tx state.Tx) bool {
	return h.Expiry.Kind == Sliding && tx.Reached(h.Deadline-h.Expiry.Millis)
}

func (h *Head) expired(tx state.Tx) bool {
	return h.Deadline != 0 && tx.Reached(tx.Deadline(h.Deadline))
}

// setTimer sees to it that the stream's room is freed. Answers do not wait for that.
func (c *change) setTimer() {
	if c.head.Deadline != 0 {
		c.tx.SetTimer(c.head.ID.key(), c.head.Deadline, (&Op{Verb: Expire, Path: c.Path}).AppendTo(nil))
	}
}

// end deletes the stream. While forks read its bytes, it is only hidden.
func (c *change) end() {
	h := &c.head
	if h.Deadline != 0 {
		c.tx.StopTimer(h.ID.key())
	}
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
		for _, key := range origin.heirKeys(h.ID) {
			c.tx.Delete(key)
		}
		c.putClaim(origin, c.tx.Now())
		c.result.Lapses = true
	}
	c.tx.DeleteRange(h.ID.key(), (h.ID + 1).key())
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

// dropTrimmed frees the bytes before the stream's first, unless forks may read them.
func (c *change) dropTrimmed() {
	//guard:trim-spares-what-forks-read h.Forks == 0 => true
	if h := &c.head; h.Forks == 0 && h.First.Position > h.Base.Position {
		c.tx.DeleteRange(h.ID.chunk(0), h.ID.chunk(h.First.Position+1))
	}
}
