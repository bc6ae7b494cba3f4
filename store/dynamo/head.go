package dynamo

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

const version = 1

// A head is the one item that a partition's claims and writes are decided on.
type head struct {
	store.Fence
	serial  uint64   // how often the head has been replaced by a write
	shed    uint64   // the highest serial of any change that has left for a row
	changes []change // oldest first, one for a key at most

	boot store.Boot // of its writer, in a partition of counts; see counts.go
	mark mark       // see resumed.go
}

// A change is a put or a delete.
type change struct {
	key    string
	serial uint64 // of the head that it first appeared in
	gone   bool
	cell
}

func isDelete(c change) bool { return c.gone }

func changesOf(b store.Batch) (changes []change) {
	for _, it := range b.Puts {
		changes = append(changes, change{key: string(it.Key), cell: cell{inline: it.Value}})
	}
	for _, key := range b.Deletes {
		changes = append(changes, change{key: string(key), gone: true})
	}
	return changes
}

// A cell is a value, or says where in the bucket it is.
type cell struct {
	inline       []byte
	object       string // if not empty, the value is this range of this object
	offset, size int
}

func (c cell) len() int { return len(c.inline) + c.size }

// weight is about how many bytes changes add to a head.
func weight(changes []change) (n int) {
	for _, c := range changes {
		n += len(c.key) + len(c.inline) + len(c.object) + 16
	}
	return n
}

func (h head) encode() []byte {
	var w codec.Writer
	w.Uint(h.shed)
	w.Uint(uint64(len(h.changes)))
	for _, c := range h.changes {
		w.String(c.key)
		w.Uint(c.serial)
		w.Bool(c.gone)
		c.write(&w)
	}
	return codec.Seal(w, version, nil)
}

func (h *head) decode(data []byte) error {
	body, err := codec.Open(data, version, nil)
	if err != nil {
		return err
	}
	r := codec.NewReader(body)
	h.shed = r.Uint()
	for n := r.Count(); n > 0 && r.Len() > 0; n-- {
		h.changes = append(h.changes, change{key: r.String(), serial: r.Uint(), gone: r.Bool(), cell: readCell(&r)})
	}
	return r.Err()
}

func (c cell) encode() []byte {
	var w codec.Writer
	c.write(&w)
	return codec.Seal(w, version, nil)
}

func decodeCell(data []byte) (cell, error) {
	body, err := codec.Open(data, version, nil)
	if err != nil {
		return cell{}, err
	}
	r := codec.NewReader(body)
	c := readCell(&r)
	return c, r.Err()
}

func (c cell) write(w *codec.Writer) {
	w.Bytes(c.inline)
	w.String(c.object)
	w.Uint(uint64(c.offset))
	w.Uint(uint64(c.size))
}

func readCell(r *codec.Reader) cell {
	inline, object, offset, size := r.Bytes(), r.String(), r.Uint(), r.Uint()
	if offset > store.MaxBatch || size > store.MaxBatch-offset || (object == "") != (size == 0) {
		r.Fail()
		return cell{}
	}
	return cell{inline, object, int(offset), int(size)}
}
