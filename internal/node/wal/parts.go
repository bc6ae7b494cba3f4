package wal

import "github.com/ferrybook/mayfly/store"

// A value whose entries are too many for one write is sent last, after parts that hold the earlier
// of them and are its bases. The record changes only when it lands, and so still changes all at once.
//
// A part must never be taken for the record. So it lands together with a cover: a later value that
// says what the confirmed one does. That hides nothing, since a value is split only while no other
// is unconfirmed. And a part's own head is that of an abandoned record, on which nobody relies.

// mustWait reports whether the next value needs parts, and so has to wait for those before it.
func (w *writer) mustWait() bool {
	//guard:cover-hides-no-value w.issued => w.parts
	return len(w.issued) > 0 && w.log.tail > w.room && weigh(w.unconfirmed()...) > w.room
}

// split moves entries from v to parts until it fits one write, and returns the writes of those.
func (w *writer) split(v *value) (parts []store.Batch) {
	for n := fitting(v.entries, w.room); n < len(v.entries); n = fitting(v.entries, w.room) {
		part := value{base: v.base, entries: v.entries[:n]}
		//guard:part-is-not-salvaged-as-record part.Repair, part.Last = 1, => part.Repair, part.Last = 0,
		part.Repair, part.Last = 1, v.Last-uint64(len(v.entries)-n)
		cover := value{Head: w.confirmed.head, base: w.confirmed.id, missing: v.missing}
		partAt, coverAt := w.next(part.Last), w.next(0)
		partition := w.access.Claim.Partition
		//guard:part-of-value-lands-under-cover coverAt)} => coverAt)}[:1]
		parts = append(parts, store.Batch{Puts: []store.Item{part.item(partition, partAt), cover.item(partition, coverAt)}})
		v.base, v.entries = partAt, v.entries[n:]
	}
	return parts
}

// fitting returns how many entries fit in so many bytes. The first always does.
func fitting(entries []Entry, room int) int {
	for i, e := range entries {
		if room -= weigh(e); room < 0 && i > 0 {
			return i
		}
	}
	return len(entries)
}

// partLanded lets what follows a part be sent, given its value's sequence.
func (w *writer) partLanded(sequence uint64) {
	if sequence == w.sequence {
		//guard:value-waits-for-each-of-its-parts w.parts[1:] => w.parts[min(2, len(w.parts)):]
		w.parts, w.unsent = w.parts[1:], true
	}
}
