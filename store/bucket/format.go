package bucket

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// version is in the seals of the head, the slots and the note. The head's covers the roots and packs that it leads to.
const version = 1

// An objectID names a blob, a pack or a root. No two have the same.
type objectID struct{ run, number uint64 }

const dataForm, slotForm = "data/%d-%d", "log/%d/%d"

func (id objectID) name() string { return fmt.Sprintf(dataForm, id.run, id.number) }

func (id objectID) compare(other objectID) int {
	return cmp.Or(cmp.Compare(id.run, other.run), cmp.Compare(id.number, other.number))
}

func slotName(run, slot uint64) string { return fmt.Sprintf(slotForm, run, slot) }

// parseName returns the two numbers in a name of a form.
func parseName(form, name string) (run, number uint64, ok bool) {
	_, err := fmt.Sscanf(name, form, &run, &number)
	return run, number, err == nil && name == fmt.Sprintf(form, run, number)
}

// A location says where some bytes lie.
type location struct {
	object       objectID
	offset, size int
	sum          uint32
}

func checksum(b []byte) uint32 { return codec.Checksum(nil, b) }

func (at location) write(w *codec.Writer) {
	for _, n := range []uint64{at.object.run, at.object.number, uint64(at.offset), uint64(at.size), uint64(at.sum)} {
		w.Uint(n)
	}
}

func readLocation(r *codec.Reader) location {
	return location{objectID{r.Uint(), r.Uint()}, int(uint32(r.Uint())), int(uint32(r.Uint())), uint32(r.Uint())}
}

// An entry puts or deletes one key. Pages and records are series of them, in order of key.
type entry struct {
	key   []byte
	kind  entryKind
	value []byte   // of an inline one
	at    location // of a reference
}

type entryKind byte

const (
	deletion  entryKind = 1
	inline    entryKind = 2
	reference entryKind = 3
)

func (e entry) size() int { return len(e.value) + e.at.size }

func (e entry) write(w *codec.Writer) {
	w.Bytes(e.key)
	w.Byte(byte(e.kind))
	switch e.kind {
	case inline:
		w.Bytes(e.value)
	case reference:
		e.at.write(w)
	}
}

func readEntry(r *codec.Reader) entry {
	e := entry{key: r.Bytes(), kind: entryKind(r.Byte())}
	switch e.kind {
	case deletion:
	case inline:
		e.value = r.Bytes()
	case reference:
		e.at = readLocation(r)
	default:
		r.Fail()
	}
	return e
}

// entriesOf returns a batch's, in order. If its values are in a blob, staged says where.
func entriesOf(b store.Batch, staged []location) []entry {
	entries := make([]entry, 0, len(b.Deletes)+len(b.Puts))
	// Deletes and later puts come first, since the first entry of each key is the one that is kept.
	for _, key := range b.Deletes {
		entries = append(entries, entry{key: key, kind: deletion})
	}
	for i, it := range slices.Backward(b.Puts) {
		if staged == nil || len(it.Value) == 0 {
			entries = append(entries, entry{key: it.Key, kind: inline, value: it.Value})
		} else {
			entries = append(entries, entry{key: it.Key, kind: reference, at: staged[i]})
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return bytes.Equal(a.key, b.key) })
}

// A log is a series of records. Each has its kind and a partition's name, and then a fence, or a count and so many entries.
const (
	fenceRecord   = 1
	entriesRecord = 2
)

func writeFence(w *codec.Writer, partition string, f store.Fence) {
	w.Byte(fenceRecord)
	w.String(partition)
	w.Uint(uint64(f.Incarnation))
	w.Fixed(f.Token)
}

func writeEntries(w *codec.Writer, partition string, entries []entry) {
	w.Byte(entriesRecord)
	w.String(partition)
	w.Uint(uint64(len(entries)))
	for _, e := range entries {
		e.write(w)
	}
}

// errUnknownRecord is not damage, since the checksum is right.
var errUnknownRecord = fmt.Errorf("%w: a record that this program cannot read", codec.ErrVersion)

// apply carries out records, and keeps none of their bytes. Given a name, it passes over the other partitions.
func (ps partitions) apply(records []byte, only string) error {
	var entries []entry
	for r := codec.NewViewer(records); r.Len() > 0; {
		var fence store.Fence
		kind, name := r.Byte(), r.View()
		switch entries = entries[:0]; kind {
		case fenceRecord:
			fence = store.Fence{Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}
		case entriesRecord:
			for range r.Count() {
				entries = append(entries, readEntry(&r))
			}
		default:
			r.Fail()
		}
		switch {
		case r.Err() != nil:
			return errUnknownRecord
		case only != "" && name != only:
		case kind == fenceRecord:
			ps.of(name).fence = fence
		default:
			ps.of(name).index.apply(entries)
		}
	}
	return nil
}

// A mark is a place in a log: the end of a slot, and how many bytes of records lie before that.
type mark struct{ slot, end uint64 }

// A slot has the records from one mark on.
type slot struct {
	base    mark
	records []byte
}

func (s slot) end() uint64 { return s.base.end + uint64(len(s.records)) }

// sealName keeps a slot from opening under another name, or in a shard that has been created again.
func sealName(id uint64, name string) []byte { return fmt.Appendf(nil, "%x/%s", id, name) }

func (s slot) encode(id uint64, name string) []byte {
	w := make(codec.Writer, 0, len(s.records)+32)
	w.Uint(s.base.slot)
	w.Uint(s.base.end)
	return codec.Seal(append(w, s.records...), version, sealName(id, name))
}

func decodeSlot(stored []byte, id uint64, name string) (slot, error) {
	body, err := codec.Open(stored, version, sealName(id, name))
	r := codec.NewViewer(body)
	base := mark{r.Uint(), r.Uint()}
	return slot{base, body[len(body)-r.Len():]}, err
}

const headName = "head"

// A head is the one object that changes.
type head struct {
	id     uint64 // drawn when the shard was created
	serial uint64 // counts the heads
	nonce  uint64 // so that two who write the same differ
	run    uint64

	// The checkpoint. It has no root until some run has served.
	root location
	log  uint64 // the run that published it
	mark mark
}

func (h head) encode() []byte {
	var w codec.Writer
	w.Fixed(h.id)
	w.Uint(h.serial)
	w.Fixed(h.nonce)
	w.Uint(h.run)
	h.root.write(&w)
	w.Uint(h.log)
	w.Uint(h.mark.slot)
	w.Uint(h.mark.end)
	return codec.Seal(w, version, []byte(headName))
}

func decodeHead(stored []byte) (head, error) {
	body, err := codec.Open(stored, version, []byte(headName))
	r := codec.NewReader(body)
	h := head{id: r.Fixed(), serial: r.Uint(), nonce: r.Fixed(), run: r.Uint(), root: readLocation(&r), log: r.Uint(), mark: mark{r.Uint(), r.Uint()}}
	return h, cmp.Or(err, r.Err())
}

// encodeRoot lists partitions whose pages are all stored.
func encodeRoot(all []frozen) []byte {
	var w codec.Writer
	w.Uint(uint64(len(all)))
	for _, p := range all {
		w.String(p.name)
		w.Uint(uint64(p.fence.Incarnation))
		w.Fixed(p.fence.Token)
		w.Uint(uint64(len(p.index)))
		for _, pg := range p.index {
			pg.stored.at.write(&w)
		}
	}
	return w
}

// decodeRoot returns partitions whose pages have yet to be filled.
func decodeRoot(root []byte) ([]frozen, error) {
	r := codec.NewReader(root)
	all := make([]frozen, r.Count())
	for i := range all {
		all[i] = frozen{name: r.String(), fence: store.Fence{Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}}
		for range r.Count() {
			all[i].index = append(all[i].index, &page{stored: &storedPage{at: readLocation(&r)}})
		}
	}
	return all, r.Err()
}
