package streams

import (
	"encoding/binary"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	chunkSize = 32 << 10
	pageSize  = 224 << 10 // bytes of a stream in one answer, at most
	listSize  = 128 << 10 // about so many bytes of heads are looked at for one answer
)

// A chunk is one append, or a part of a long one. Its key is the position at which it ends.
type chunk struct {
	index uint64 // of the command that stored it
	more  bool   // the append goes on in the next
	data  []byte
}

func (id ID) chunk(end uint64) string { return numbered(id.row(chunkRow), end) }

func (k chunk) encode() []byte {
	mark := k.index << 1
	if k.more {
		mark++
	}
	return append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(k.data)), mark), k.data...)
}

func decodeChunk(value []byte) chunk {
	mark, n := binary.Uvarint(value)
	return chunk{mark >> 1, mark&1 != 0, value[n:]}
}

// Query answers a [Query] with an [Answer].
func (Machine) Query(tx state.Tx, query []byte) []byte {
	var a Answer
	switch q, err := decode(query, (*Query).fields); {
	case err != nil:
		a.Verdict = Malformed
	case q.Kind == Stat || q.Kind == Read:
		a.Verdict = a.look(tx, q)
	case q.Kind == Fetch:
		a.Verdict = a.fetch(tx, q.Segment, q)
	case q.Kind == Peek:
		a.Verdict = a.peek(tx, q)
	case q.Kind == List:
		a.Verdict = a.list(tx, q)
	case q.Kind == Lapses:
		a.Verdict, a.Entries = Done, lapses(tx)
	case q.Kind == Doubts:
		a.Verdict, a.Entries = Done, doubts(tx)
	case q.Kind == Heirs:
		a.Verdict = heirs(tx, q.Path, q.Segment)
	case q.Kind == DueRemains:
		a.Verdict, a.Remains = Done, dueRemains(tx)
	case q.Kind == Inherited:
		a.Verdict, a.Remains = Done, inherited(tx, q.Segment.Group, q.Remains)
	case q.Kind == Unheard:
		a.Verdict = unheard(tx)
	case q.Kind == Chores && hasChores(tx):
		a.Verdict = Done
	case q.Kind == Chores:
		a.Verdict = Missing
	default:
		a.Verdict = Malformed
	}
	return encode(make([]byte, 0, 256+len(a.Data)), &a, (*Answer).fields)
}

// visible returns Done if clients may see the stream. It does not wait for the timer of one that has expired.
func (h *Head) visible(tx state.Tx) Verdict {
	switch {
	case h.ID == 0:
		return Missing
	case !h.Deleted && !h.expired(tx):
		return Done
	case h.Forks > 0:
		return Gone
	}
	return Missing
}

// own returns the bytes that the stream has stored itself.
func (h *Head) own(path string) Segment {
	return Segment{Group: uint64(GroupOf(path)), ID: h.ID, From: h.Base, To: h.Tail}
}

// segmentAt returns the segment that has the byte at which a query begins.
func (h *Head) segmentAt(tx state.Tx, q Query) (s Segment, inherited bool) {
	if s, inherited = h.own(q.Path), q.From.Position < h.Base.Position; inherited {
		for _, s = range originOf(tx, h.ID).Segments {
			if q.From.Position < s.To.Position {
				break
			}
		}
	}
	return s, inherited
}

func (a *Answer) peek(tx state.Tx, q Query) Verdict {
	s, at := q.Segment, q.From.Position
	if s.ID == 0 {
		var inherited bool
		a.Head = headOf(tx, q.Path)
		if s, inherited = a.Head.segmentAt(tx, q); inherited {
			a.Rest = s
			return Done
		}
	}
	for end, value := range rows(tx, s.ID.row(chunkRow), s.ID.chunk(at+1)) {
		k, left := decodeChunk(value), binary.BigEndian.Uint64([]byte(end))-at
		if left > uint64(len(k.data)) || k.index > s.To.Index || !s.sameHistory(tx) { // see fetch
			break
		}
		a.Data = k.data[uint64(len(k.data))-left:][:min(left, q.Limit, s.To.Position-at)]
		a.Next = Offset{at + uint64(len(a.Data)), k.index}
		return Done
	}
	return Trimmed
}

func (a *Answer) look(tx state.Tx, q Query) Verdict {
	h := headOf(tx, q.Path)
	if verdict := h.visible(tx); verdict != Done {
		return verdict
	}
	a.Head, a.Renew = h, h.needsRenewal(tx)
	switch {
	case q.Kind == Stat:
		q.From = h.Tail
	case !q.HasFrom:
		q.From = h.First
	case !h.takes(tx, q.Path, Place{q.From, q.Life, q.Kin}):
		return NoSuchOffset
	}
	a.From, a.Next = q.From, q.From
	switch {
	case q.From == h.Tail:
		return Done
	case q.From.Position < h.First.Position:
		return Trimmed
	case q.From.Position >= h.Tail.Position:
		return NoSuchOffset
	}
	segment, inherited := h.segmentAt(tx, q)
	if segment.From.Position < h.First.Position {
		segment.From = h.First
	}
	if inherited {
		a.Rest = segment
		return Done
	}
	q.Within, q.Text, q.Cut = false, h.IsPlainText(), h.CutOf(q)
	return a.fetch(tx, segment, q)
}

// sameHistory reports whether the stream's chunks with indexes up to the segment's last are known to be the segment's.
//
// Indexes from before a group's first leap are all of one history. Later ones are not: a revert brings back chunks
// that are older than a fork's, and yet were never part of it. A chunk with the right index vouches for all before it.
func (s Segment) sameHistory(tx state.Tx) bool {
	//guard:fork-reads-no-bytes-of-reverted-source true
	if !state.HasLeapt(s.To.Index) {
		return true
	}
	for _, value := range rows(tx, s.ID.row(chunkRow), s.ID.chunk(s.To.Position)) {
		return decodeChunk(value).index == s.To.Index
	}
	return false
}

// fetch reads a segment from an offset in it. It stops between two appends, unless the first is longer than a page.
//
// A fork's source may have been restored to an earlier time than the fork, and been appended to since. Those
// chunks have higher indexes than any that the fork inherited, so they are never taken for its bytes.
func (a *Answer) fetch(tx state.Tx, s Segment, q Query) Verdict {
	a.From, a.Next = q.From, q.From
	if q.From.Position >= s.To.Position || q.From.Position < s.From.Position {
		return NoSuchOffset
	}
	if q.Kind == Fetch && !s.sameHistory(tx) { // else the segment is from this very state
		return Trimmed
	}
	// The chunk with the last byte before the offset vouches for it. That may be gone where the segment begins.
	vouched, start := q.From == s.From, q.From.Position
	if vouched {
		start++
	}
	at, whole := q.From, 0
	inside, before := false, byte(0) // whether the offset is within an append, and that last byte
	for end, value := range rows(tx, s.ID.row(chunkRow), s.ID.chunk(start)) {
		if value == nil { // chunks are deleted from the first on, so the one that is wanted has gone too
			break
		}
		k := decodeChunk(value)
		next := Offset{binary.BigEndian.Uint64([]byte(end)), k.index}
		begins := next.Position - uint64(len(k.data))
		if !vouched {
			inside = next.Position != at.Position || k.more != q.Within
			//guard:offset-of-lost-history-is-refused next.Index != at.Index => false
			if next.Index != at.Index || begins >= at.Position || inside && !q.Text && q.Cut == 0 {
				return NoSuchOffset
			}
			if vouched, before = true, k.data[at.Position-begins-1]; next == at {
				continue
			}
		}
		if at == q.From && begins <= at.Position {
			if k.data, begins = k.data[at.Position-begins:], at.Position; inside && !q.mayBeBetween(before, k.data[0]) {
				return NoSuchOffset
			}
		}
		//guard:fork-reads-no-bytes-of-restored-source k.index > s.To.Index => false
		if begins != at.Position || k.index > s.To.Index {
			break
		}
		if len(a.Data)+len(k.data) > pageSize {
			if whole == 0 {
				a.Next, a.Rest, a.Within = at, s, true
			} else {
				a.Data = a.Data[:whole]
			}
			return Done
		}
		if next.Position >= s.To.Position {
			a.Data, a.Next = append(a.Data, k.data[:s.To.Position-at.Position]...), s.To
			return Done
		}
		if a.Data, at = append(a.Data, k.data...), next; !k.more {
			if a.Next, whole = at, len(a.Data); q.One || q.Within {
				return Done
			}
		}
	}
	a.Data, a.Next = nil, q.From
	return Trimmed // or deleted, since the caller looked
}

// CutOf returns where the offset of a Read may lie, if a relative has given it out.
func (h *Head) CutOf(q Query) Cut {
	switch {
	case !q.HasFrom || q.Kin == 0 || q.Life == h.Life:
		return 0
	case MediaType(h.ContentType) == "application/json":
		return betweenMessages
	}
	return betweenBytes
}

// mayBeBetween reports whether the query's offset may be between two bytes of one append.
func (q *Query) mayBeBetween(before, after byte) bool {
	return q.Cut == betweenBytes || q.Cut == betweenMessages && before == '\n' || q.Text && besideLongCharacter(before, after)
}

// besideLongCharacter reports whether a character of several bytes begins or ends between two bytes.
func besideLongCharacter(before, after byte) bool {
	return utf8.RuneStart(after) && max(before, after) >= utf8.RuneSelf
}

func (a *Answer) list(tx state.Tx, q Query) Verdict {
	from, limit := q.Path, int(min(max(q.Limit, 1), MaxListed))
	if q.After >= from {
		from = q.After + "\x00"
	}
	size, last := 0, ""
	for rest, value := range rows(tx, headKey+q.Path, headKey+from) {
		if len(a.Entries) == limit || size >= listSize {
			a.Reached = last
			break
		}
		last = q.Path + rest
		if size += len(headKey) + len(last) + len(value); value == nil {
			continue
		}
		if h := stored(value, (*Head).fields); h.visible(tx) == Done {
			a.Entries = append(a.Entries, Entry{Path: last, Head: h})
		}
	}
	return Done
}
