package lsm

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Progress says how much of the log has been applied.
type Progress struct {
	LogIndex, Term uint64
	Index          uint64 // of the last command
	At             int64  // logged time
	Version        uint32 // of the state machine
	Timeline       state.Timeline
	Timer          int64 // no timer is due before this time; 0 if there is none
	Expiring       Expiring
	Outbox         Outbox
	Past           Past
}

// Past is what a feed must know to read the history as it was made. No command depends on it.
type Past struct {
	Versions []PastVersion // of the state machine, oldest first. Releases before 0.5.0 noted none
	Diverged uint64        // what was said of the group before this index may be undone, by an accepted divergence
}

// A PastVersion is one that ran the commands up to an index.
type PastVersion struct {
	Version uint32
	Last    uint64
}

// VersionAt returns the version that ran the command at an index.
func (p *Progress) VersionAt(index uint64) uint32 {
	for _, v := range p.Past.Versions {
		if index <= v.Last {
			return v.Version
		}
	}
	return p.Version
}

// Outbox sums up a group's messages and alarms. It is zero until the group has had either.
type Outbox struct {
	Peers bool   // some scope has sent or applied a message
	Era   uint64 // that the group is in
	Own   uint64 // the era that its own last setback began, as far as its log knows
	Rows  uint64
	First uint64 // no row is from before this index

	Alarms uint64
	Alarm  string // what they are
}

// Expiring sums up the receipts that expire, since there were last none.
type Expiring struct {
	Count       uint64
	Made, Until int64 // when the last was made, and by when all have expired
}

// A manifest lists the tables of a snapshot. It never changes once stored.
type manifest struct {
	Progress
	runs     []run    // oldest first, so levels never rise along the list
	volumes  []volume // the history, oldest first; some may be bundles
	trimmed  uint64   // the last index that the history has given up
	buried   uint64   // once it has given up this index too, no table may keep a retired family's rows
	orphaned uint64   // likewise for their rows in shared families, or 0
	// These are for a bulk tree. A deletion is erased by a merge of all runs that begins after its flush.
	deleted int64 // the running time of the first that waits for one, or 0
	erasing bool  // the oldest run is the output of such a merge

	// These are known once it has been packed or read.
	parts  []state.TableID // that hold it, if it is too large for one piece
	stored int             // bytes, compressed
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
	id          state.TableID
	first, last []byte
	size        int  // plain bytes
	largest     int  // how many of those its largest family takes
	dead        int  // about how many belong to retired families; never 0 if any do
	history     bool // it stands for a volume

	cuts cuts // ranges of its rows that have been deleted since
	// These are not stored: see Tree.hidden.
	hidden   int
	measured bool
}

// A volume is a table of history, whose keys are indexes.
type volume struct {
	id        state.TableID
	last      uint64
	at        int64 // the running time of last; see Tree.Maintain
	kilobytes int   // plain, rounded up
}

func (v volume) table() table { return table{id: v.id, size: v.kilobytes << 10, history: true} }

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
	c.parts, c.stored = nil, 0
	c.volumes = slices.Clip(m.volumes)
	c.runs = slices.Clone(m.runs)
	for i := range c.runs {
		c.runs[i].tables = slices.Clone(c.runs[i].tables)
	}
	return &c
}

// tables yields every table that the manifest lists, the shortest-lived first.
func (m *manifest) tables() iter.Seq[table] {
	return func(yield func(table) bool) {
		for _, id := range m.parts {
			if !yield(table{id: id, size: m.stored / len(m.parts)}) {
				return
			}
		}
		for _, r := range slices.Backward(m.runs) {
			for _, t := range r.tables {
				if !yield(t) {
					return
				}
			}
		}
		for _, v := range m.volumes {
			if !yield(v.table()) {
				return
			}
		}
	}
}

// hasDead reports whether any table may hold rows of a retired family.
func (m *manifest) hasDead() bool {
	return slices.ContainsFunc(m.runs, func(r run) bool {
		return slices.ContainsFunc(r.tables, func(t table) bool { return t.dead > 0 })
	})
}

// listed returns about how many bytes the manifest spends on the tables of state, but for their cuts.
func (m *manifest) listed() (n int) {
	for _, r := range m.runs {
		for _, t := range r.tables {
			n += len(t.first) + len(t.last) + 16
		}
	}
	return n
}

// writeID writes id by its difference from prev, which it then replaces.
func writeID(w *codec.Writer, id state.TableID, prev *state.TableID) {
	if id.Maker != prev.Maker {
		w.Byte(0)
		w.Fixed(id.Maker)
	}
	w.Byte(byte(id.Pieces))
	w.Int(int64(id.Serial) - int64(prev.Serial))
	*prev = id
}

func readID(r *codec.Reader, prev *state.TableID) state.TableID {
	if prev.Pieces = uint16(r.Byte()); prev.Pieces == 0 {
		prev.Maker, prev.Pieces = r.Fixed(), uint16(r.Byte())
	}
	prev.Serial += uint32(r.Int())
	if !validID(*prev) {
		r.Fail()
	}
	return *prev
}

// extended is set in the stored version of a manifest that has a timeline and the index buried. No machine's version is so high.
const extended = 1 << 31

// marked is set there too if the manifest goes on with its timer and its receipts, and each table with its cuts.
const marked = 1 << 32

// Likewise, one is set if the manifest goes on with the time deleted, and the other if it is erasing.
const hasDeleted, isErasing = 1 << 33, 1 << 34

// And this one if it then goes on with the index orphaned.
const hasOrphaned = 1 << 35

// And this one if the bounds of its cuts are numbered: see numberBounds.
const numbered = 1 << 36

// And this one if its outbox follows the index orphaned.
const hasOutbox = 1 << 37

// And this one if its past follows that.
const hasPast = 1 << 38

// fewMarks is how many are not worth that.
const fewMarks = 16

func (m *manifest) isMarked() bool {
	return m.orphaned != 0 || m.deleted != 0 || m.erasing || m.Timer != 0 || m.Expiring != Expiring{} || slices.ContainsFunc(m.runs, func(r run) bool {
		return slices.ContainsFunc(r.tables, func(t table) bool { return len(t.cuts) > 0 })
	})
}

func (m *manifest) encode() []byte {
	w := make(codec.Writer, 0, 1024+8*len(m.volumes))
	w.Uint(m.LogIndex)
	w.Uint(m.Term)
	w.Uint(m.Index)
	w.Int(m.At)
	head := uint64(m.Version)
	if m.Timeline.Anchor.Boot != 0 || m.buried != 0 {
		head |= extended
	}
	if m.isMarked() {
		head |= marked
	}
	if m.deleted != 0 {
		head |= hasDeleted
	}
	if m.erasing {
		head |= isErasing
	}
	if m.orphaned != 0 {
		head |= hasOrphaned
	}
	if m.Outbox != (Outbox{}) {
		head |= hasOutbox
	}
	if len(m.Past.Versions) > 0 || m.Past.Diverged != 0 {
		head |= hasPast
	}
	bound := w.String
	if m.marks() > fewMarks {
		head, bound = head|numbered, numberBounds(&w)
	}
	if w.Uint(head); head&extended != 0 {
		m.Timeline.Encode(&w)
		w.Uint(m.buried)
	}
	if head&marked != 0 {
		w.Int(m.Timer)
		w.Uint(m.Expiring.Count)
		w.Int(m.Expiring.Made)
		w.Int(m.Expiring.Until)
	}
	if head&hasDeleted != 0 {
		w.Int(m.deleted)
	}
	if head&hasOrphaned != 0 {
		w.Uint(m.orphaned)
	}
	if head&hasOutbox != 0 {
		w.Bool(m.Outbox.Peers)
		for _, n := range [...]uint64{m.Outbox.Era, m.Outbox.Own, m.Outbox.Rows, m.Outbox.First, m.Outbox.Alarms} {
			w.Uint(n)
		}
		w.String(m.Outbox.Alarm)
	}
	if head&hasPast != 0 {
		w.Uint(m.Past.Diverged)
		w.Uint(uint64(len(m.Past.Versions)))
		for _, v := range m.Past.Versions {
			w.Uint(uint64(v.Version))
			w.Uint(v.Last)
		}
	}
	w.Uint(m.trimmed)
	var id state.TableID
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
			w.Uint(uint64(t.largest))
			w.Uint(uint64(t.dead))
			if head&marked != 0 {
				t.cuts.encode(&w, bound)
			}
		}
	}
	writeVolumes(&w, m.volumes, id)
	return w
}

// writeVolumes writes a list that runs to the end. id is the last that was written.
func writeVolumes(w *codec.Writer, volumes []volume, id state.TableID) {
	var prev volume
	for _, v := range volumes {
		writeID(w, v.id, &id)
		w.Uint(v.last - prev.last)
		w.Int(v.at - prev.at)
		w.Uint(uint64(v.kilobytes))
		prev = v
	}
}

func decodeManifest(plain []byte) (*manifest, error) {
	r := codec.NewReader(plain)
	m := &manifest{Progress: Progress{LogIndex: r.Uint(), Term: r.Uint(), Index: r.Uint(), At: r.Int()}}
	head := r.Uint()
	if m.Version = uint32(head &^ extended); head&extended != 0 {
		m.Timeline, m.buried = state.DecodeTimeline(&r), r.Uint()
	}
	if head&marked != 0 {
		m.Timer, m.Expiring = r.Int(), Expiring{r.Uint(), r.Int(), r.Int()}
	}
	if m.erasing = head&isErasing != 0; head&hasDeleted != 0 {
		m.deleted = r.Int()
	}
	if head&hasOrphaned != 0 {
		m.orphaned = r.Uint()
	}
	if head&hasOutbox != 0 {
		m.Outbox = Outbox{r.Bool(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.String()}
	}
	if head&hasPast != 0 {
		m.Past.Diverged = r.Uint()
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			m.Past.Versions = append(m.Past.Versions, PastVersion{uint32(r.Uint()), r.Uint()})
		}
	}
	m.trimmed = r.Uint()
	bound := r.String
	if head&numbered != 0 {
		bound = numberedBounds(&r)
	}
	var id state.TableID
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		run := run{level: int(r.Byte()), role: role(r.Byte()), floor: r.Bytes()}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			t := table{id: readID(&r, &id), first: r.Bytes(), last: r.Bytes()}
			t.size, t.largest, t.dead = readSize(&r), readSize(&r), readSize(&r)
			if head&marked != 0 {
				t.cuts = decodeCuts(&r, bound)
			}
			run.tables = append(run.tables, t)
		}
		if run.level >= maxLevels || run.role > output {
			r.Fail()
		}
		m.runs = append(m.runs, run)
	}
	m.volumes = readVolumes(&r, id)
	return m, r.Err()
}

func readVolumes(r *codec.Reader, id state.TableID) (volumes []volume) {
	var v volume
	for r.Len() > 0 {
		v = volume{readID(r, &id), v.last + r.Uint(), v.at + r.Int(), readSize(r)}
		volumes = append(volumes, v)
	}
	return volumes
}

func readSize(r *codec.Reader) int { return int(uint32(r.Uint())) }

// pack returns the manifest as it is stored under a name. That one piece starts with a
// count of parts. If the count is 0 the manifest follows. Otherwise the names of the
// parts do, each a table of one piece, so that no manifest outgrows a store call.
func (m *manifest) pack(id state.TableID, s *Shelf) (parcels []parcel) {
	plain := m.encode()
	var head codec.Writer
	if len(plain) <= s.limits.part {
		head.Uint(0)
		head = append(head, plain...)
	} else {
		for part := range slices.Chunk(plain, s.limits.part) {
			name := s.name(1)
			m.parts = append(m.parts, name)
			parcels = append(parcels, pack(name, [][]byte{compress(part)}))
		}
		head.Uint(uint64(len(m.parts)))
		for _, name := range m.parts {
			name.Encode(&head)
		}
	}
	sealed := byte(version)
	if m.isMarked() {
		sealed = markedVersion
	} else if slices.ContainsFunc(m.volumes, func(v volume) bool { return isBundle(v.id) }) {
		sealed = bundledVersion
	}
	parcels = append(parcels, packAs(sealed, id, [][]byte{compress(head)}))
	for _, p := range parcels {
		m.stored += len(p.pieces[0].Value)
	}
	return parcels
}

// readManifest undoes pack, given the piece under the manifest's name. It asks read for
// all the parts at once, and calls done when it has them.
func readManifest(head store.Item, read func(state.TableID, func(store.Item)), done func(*manifest, error)) {
	parts, plain, err := openHead(head)
	if err != nil {
		done(nil, err)
		return
	}
	items, pending := make([]store.Item, len(parts)), len(parts)
	finish := func() {
		m, err := assemble(plain, items)
		if err == nil {
			m.parts = parts
			m.stored += len(head.Value)
		}
		done(m, err)
	}
	if pending == 0 {
		finish()
	}
	for i, id := range parts {
		read(id, func(it store.Item) {
			items[i] = it
			pending--
			if pending == 0 {
				finish()
			}
		})
	}
}

// openHead returns the names of a manifest's parts, or if it has none its plain bytes.
func openHead(head store.Item) (parts []state.TableID, plain []byte, err error) {
	plain, err = unpack(head)
	if err != nil {
		return nil, nil, err
	}
	r := codec.NewReader(plain)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		id := state.DecodeTableID(&r)
		if id.Pieces != 1 {
			r.Fail()
		}
		parts = append(parts, id)
	}
	return parts, plain[len(plain)-r.Len():], r.Err()
}

// assemble decodes the manifest that is plain followed by the parts.
func assemble(plain []byte, parts []store.Item) (*manifest, error) {
	stored := 0
	for _, it := range parts {
		part, err := unpack(it)
		if err != nil {
			return nil, err
		}
		plain = append(plain, part...)
		stored += len(it.Value)
	}
	m, err := decodeManifest(plain)
	m.stored = stored
	return m, err
}

// ProgressOf returns how far a snapshot has come, if there is one and it reads back. get is as for Keys.
func ProgressOf(r state.Root, get func(key []byte) []byte) (p Progress, ok bool) {
	if r.LogIndex == 0 {
		return p, false
	}
	item := func(id state.TableID) store.Item {
		return store.Item{Key: pieceKey(id, 0), Value: get(pieceKey(id, 0))}
	}
	read := func(id state.TableID, found func(store.Item)) { found(item(id)) }
	readManifest(item(r.Manifest), read, func(m *manifest, err error) {
		if ok = err == nil; ok {
			p = m.Progress
		}
	})
	return p, ok
}

// Keys returns the key of every piece that a snapshot needs, for whoever audits a
// partition from outside. get returns the value under a key, or nil.
func Keys(r state.Root, get func(key []byte) []byte) (keys [][]byte, err error) {
	if r.LogIndex == 0 {
		return nil, nil
	}
	item := func(id state.TableID) store.Item {
		return store.Item{Key: pieceKey(id, 0), Value: get(pieceKey(id, 0))}
	}
	read := func(id state.TableID, found func(store.Item)) { found(item(id)) }
	var m *manifest
	readManifest(item(r.Manifest), read, func(found *manifest, cause error) { m, err = found, cause })
	if err != nil {
		return nil, err
	}
	keys = [][]byte{pieceKey(r.Manifest, 0)}
	tables := slices.Collect(m.tables())
	for _, v := range m.volumes {
		if isBundle(v.id) {
			b, err := openBundle(item(v.id), v.id)
			if err != nil {
				return nil, err
			}
			tables = append(tables, b.tables()...)
		}
	}
	for _, t := range tables {
		for n := range int(t.id.Pieces) {
			keys = append(keys, pieceKey(t.id, n))
		}
	}
	return keys, nil
}
