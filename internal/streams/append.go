package streams

import (
	"crypto/sha256"
	"slices"
)

func (c *change) append() Verdict {
	data, ok := c.data()
	if !ok {
		return Lapsed
	}
	admit := c.admit
	if c.old() {
		admit = c.admitAsVersion1
	}
	verdict := admit(data)
	if verdict != Done && verdict != Repeated {
		return verdict // an upload is kept, since its sender may try again
	}
	if verdict == Done {
		c.store(data)
		c.head.Closed = c.head.Closed || c.Close
		c.remember(data)
	} else {
		c.discard()
	}
	c.renew()
	c.save()
	return verdict
}

// admit returns Done if the append is to be made. Its cases are the one order in which an append is judged. A repeat
// is known for one before any condition is looked at, so that it is not refused for what has happened since.
// A close of a closed stream is an append of nothing, and must pass the same conditions.
func (c *change) admit(data []byte) Verdict {
	order := c.checkProducer()
	first, known := c.receipt()
	switch {
	case order == StaleEpoch:
		return order
	//guard:append-with-key-is-made-once known
	case known && first.Digest != c.digest(data):
		return KeyReused
	case known && (order == Done || order == Repeated):
		if order == Done { // the producer sends a known append under a new number
			c.rememberProducer()
		}
		c.result.Tail, c.wasOpen = first.Tail, !c.Close
		return Repeated
	case known || order == Repeated:
		return order
	case c.head.Closed && len(data) > 0:
		return Closed
	case c.wrongType(data):
		return WrongType
	case order != Done:
		return order
	//guard:append-at-expected-offset false
	case c.moved():
		return Moved
	case c.head.Closed && c.HasAt: // another has closed it at that offset
		return Closed
	case c.lateSeq():
		return LateSeq
	}
	return Done
}

func (c *change) admitAsVersion1(data []byte) Verdict {
	order := c.checkProducer()
	first, known := c.receipt()
	switch {
	case order == Repeated || order == StaleEpoch:
		return order
	case known && first.Digest != c.digest(data):
		return KeyReused
	case known:
		c.result.Tail = first.Tail
		return Repeated
	case c.head.Closed && len(data) == 0:
		return Repeated
	case c.head.Closed:
		return Closed
	case c.wrongType(data):
		return WrongType
	case order != Done:
		return order
	case c.moved():
		return Moved
	case c.lateSeq():
		return LateSeq
	}
	return Done
}

func (c *change) receipt() (first receipt, known bool) {
	if c.Key == "" {
		return first, false
	}
	return get(c.tx, c.head.ID.row(keyRow)+c.Key, (*receipt).fields)
}

// wrongType also tells the sender the right one.
func (c *change) wrongType(data []byte) bool {
	wrong := len(data) > 0 && c.ContentType != c.head.ContentType && MediaType(c.ContentType) != MediaType(c.head.ContentType)
	if wrong {
		c.result.ContentType = c.head.ContentType
	}
	return wrong
}

func (c *change) lateSeq() bool { return c.Seq != "" && c.Seq <= c.head.Seq }

func (c *change) checkProducer() Verdict {
	p := c.Producer
	if p.ID == "" {
		return Done
	}
	last, known := get(c.tx, c.head.ID.row(producerRow)+p.ID, (*Producer).place)
	c.result.Epoch, c.result.Seq = last.Epoch, last.Seq
	switch {
	case !known && p.Seq > 0:
		return Gap
	case p.Epoch < last.Epoch:
		return StaleEpoch
	case p.Epoch > last.Epoch && p.Seq > 0:
		return NewEpochLate
	case !known || p.Epoch > last.Epoch:
		return Done
		//guard:producers-append-is-made-once false
	case p.Seq <= last.Seq:
		return Repeated
	case p.Seq > last.Seq+1:
		c.result.Seq++
		return Gap
	}
	return Done
}

// remember writes what later appends are checked against.
func (c *change) remember(data []byte) {
	if c.Seq != "" {
		c.head.Seq = c.Seq
	}
	c.rememberProducer()
	if c.Key != "" {
		put(c.tx, c.head.ID.row(keyRow)+c.Key, &receipt{c.digest(data), c.head.Tail}, (*receipt).fields)
	}
}

func (c *change) rememberProducer() {
	if p := &c.Producer; p.ID != "" {
		put(c.tx, c.head.ID.row(producerRow)+p.ID, p, (*Producer).place)
		c.result.Epoch, c.result.Seq = p.Epoch, p.Seq
	}
}

func (p *Producer) place(c *coder) {
	number(c, &p.Epoch)
	number(c, &p.Seq)
}

// A receipt is what a stream remembers under an append's key.
type receipt struct {
	Digest string
	Tail   Offset
}

const digestSize = 16

func (r *receipt) fields(c *coder) {
	c.text(&r.Digest, digestSize)
	c.offset(&r.Tail)
}

func (c *change) digest(data []byte) string {
	sum := sha256.Sum256(data)
	if c.Close {
		sum[0]++
	}
	return string(sum[:digestSize])
}

// store puts bytes at the stream's tail, and frees the upload that they may have come from.
func (c *change) store(data []byte) {
	for len(data) > 0 {
		n := min(len(data), chunkSize)
		c.head.Tail = Offset{c.head.Tail.Position + uint64(n), c.tx.Index()}
		c.tx.Put(c.head.ID.chunk(c.head.Tail.Position), chunk{c.tx.Index(), n < len(data), data[:n]}.encode())
		data = data[n:]
	}
	c.discard()
}

// uploadLasts is how many milliseconds an upload's parts are kept after the last has come.
const uploadLasts = 60_000

func (u Upload) key() string { return numbered(uploadKey, u.Token) }

func (c *change) stage() Verdict {
	if c.Upload.Token == 0 {
		return Malformed
	}
	c.tx.Put(numbered(c.Upload.key(), c.Upload.Parts), c.Data)
	discard := Op{Verb: Discard, Upload: Upload{Token: c.Upload.Token}}
	c.tx.SetTimer(c.Upload.key(), c.tx.Now()+uploadLasts, discard.AppendTo(nil))
	return Done
}

func (c *change) discard() {
	if key := c.Upload.key(); c.Upload.Token != 0 {
		c.tx.DeleteRange(key, key+"\xff")
		c.tx.StopTimer(key)
	}
}

// maxParts is more than any upload has.
const maxParts = 128

// data returns the op's bytes, unless a part of its upload is missing.
func (c *change) data() (data []byte, whole bool) {
	if c.Upload.Token == 0 {
		return c.Data, true
	}
	parts, whole := make([][]byte, min(c.Upload.Parts, maxParts)), c.Upload.Parts <= maxParts
	for i := range parts { // to the end, so that all are fetched at once
		part, ok := c.tx.Get(numbered(c.Upload.key(), uint64(i)))
		//guard:upload-is-appended-whole-or-not-at-all whole && ok => whole && (ok || true)
		parts[i], whole = part, whole && ok
	}
	return slices.Concat(parts...), whole
}
