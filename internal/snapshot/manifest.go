package snapshot

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/store"
)

// Progress says how much of the log has been applied.
type Progress struct {
	Position, Term uint64
	Index          uint64 // of the last command
	At             int64  // logged time
}

// A manifest lists the tables of a snapshot. It never changes once stored.
type manifest struct {
	Progress
	runs    []run    // oldest first, so levels never rise along the list
	volumes []volume // the history, oldest first
	trimmed uint64   // the last index that the history has given up
}

// A run is a series of tables with ascending keys. Where two runs have a key,
// the newer one counts.
//
// A merge replaces neighbouring runs of one level, its inputs, with one output
// run that lies just before them. It moves a table at a time: keys below the
// inputs' floor are now in the output, and the rest are still in the inputs.
type run struct {
	level  int
	role   role
	floor  []byte
	tables []table
}

type role uint8

const (
	settled role = iota
	input
	output
)

// A table is what the manifest knows of a table of state.
type table struct {
	id          TableID
	first, last []byte
	size        int      // plain bytes
	dead        []string // retired families that it may hold
	deadSize    int      // about how many plain bytes they take
}

// A volume is a table of history, whose keys are indexes.
type volume struct {
	id   TableID
	last uint64
	at   int64 // the logged time of last
}

// from returns the run's tables that end at or after key.
func (r *run) from(key []byte) []table {
	i, _ := slices.BinarySearchFunc(r.tables, key, func(t table, key []byte) int {
		return bytes.Compare(t.last, key)
	})
	return r.tables[i:]
}

func (r *run) size() (n int) {
	for _, t := range r.tables {
		n += t.size
	}
	return n
}

// clone returns a manifest whose lists can be changed or appended to.
func (m *manifest) clone() *manifest {
	c := *m
	c.volumes = slices.Clip(m.volumes)
	c.runs = slices.Clone(m.runs)
	for i := range c.runs {
		c.runs[i].tables = slices.Clone(c.runs[i].tables)
	}
	return &c
}

// tables yields every table, the shortest-lived first.
func (m *manifest) tables() iter.Seq[TableID] {
	return func(yield func(TableID) bool) {
		for _, r := range slices.Backward(m.runs) {
			for _, t := range r.tables {
				if !yield(t.id) {
					return
				}
			}
		}
		for _, v := range m.volumes {
			if !yield(v.id) {
				return
			}
		}
	}
}

// writeID writes id by its difference from prev, which it then replaces.
func writeID(w *codec.Writer, id TableID, prev *TableID) {
	if id.Maker != prev.Maker {
		w.Byte(0)
		w.Fixed(id.Maker)
	}
	w.Byte(byte(id.Pieces))
	w.Int(int64(id.Serial) - int64(prev.Serial))
	*prev = id
}

func readID(r *codec.Reader, prev *TableID) TableID {
	if prev.Pieces = uint16(r.Byte()); prev.Pieces == 0 {
		prev.Maker, prev.Pieces = r.Fixed(), uint16(r.Byte())
	}
	prev.Serial += uint32(r.Int())
	if !prev.valid() {
		r.Fail()
	}
	return *prev
}

func (m *manifest) encode() []byte {
	w := make(codec.Writer, 0, 1024+8*len(m.volumes))
	w.Uint(m.Position)
	w.Uint(m.Term)
	w.Uint(m.Index)
	w.Int(m.At)
	w.Uint(m.trimmed)
	var id TableID
	w.Uint(uint64(len(m.runs)))
	for _, r := range m.runs {
		w.Byte(byte(r.level))
		w.Byte(byte(r.role))
		w.Bytes(r.floor)
		w.Uint(uint64(len(r.tables)))
		for _, t := range r.tables {
			writeID(&w, t.id, &id)
			w.Bytes(t.first)
			w.Bytes(t.last)
			w.Uint(uint64(t.size))
			w.Uint(uint64(t.deadSize))
			w.Uint(uint64(len(t.dead)))
			for _, family := range t.dead {
				w.String(family)
			}
		}
	}
	var prev volume
	for _, v := range m.volumes {
		writeID(&w, v.id, &id)
		w.Uint(v.last - prev.last)
		w.Int(v.at - prev.at)
		prev = v
	}
	return w
}

func decodeManifest(plain []byte) (*manifest, error) {
	r := codec.NewReader(plain)
	m := &manifest{Progress: Progress{r.Uint(), r.Uint(), r.Uint(), r.Int()}, trimmed: r.Uint()}
	var id TableID
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		run := run{level: int(r.Byte()), role: role(r.Byte()), floor: r.Bytes()}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			t := table{id: readID(&r, &id), first: r.Bytes(), last: r.Bytes()}
			t.size, t.deadSize = int(uint32(r.Uint())), int(uint32(r.Uint()))
			for n := r.Count(); n > 0 && r.Err() == nil; n-- {
				t.dead = append(t.dead, r.String())
			}
			run.tables = append(run.tables, t)
		}
		if run.level >= maxLevels || run.role > output {
			r.Fail()
		}
		m.runs = append(m.runs, run)
	}
	var v volume
	for r.Len() > 0 {
		v = volume{readID(&r, &id), v.last + r.Uint(), v.at + r.Int()}
		m.volumes = append(m.volumes, v)
	}
	return m, r.Err()
}

func openManifest(it store.Item) (*manifest, error) {
	plain, err := unpack(it)
	if err != nil {
		return nil, err
	}
	return decodeManifest(plain)
}

// Keys returns the key of every piece that a snapshot needs, for whoever audits a
// partition from outside. get returns the value under a key, or nil.
func (r Root) Keys(get func(key []byte) []byte) ([][]byte, error) {
	if r.Position == 0 {
		return nil, nil
	}
	key := r.Manifest.pieceKey(0)
	m, err := openManifest(store.Item{Key: key, Value: get(key)})
	if err != nil {
		return nil, err
	}
	keys := [][]byte{key}
	for id := range m.tables() {
		for n := range int(id.Pieces) {
			keys = append(keys, id.pieceKey(n))
		}
	}
	return keys, nil
}
