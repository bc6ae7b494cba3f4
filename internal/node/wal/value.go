package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

const (
	version = 1
	// summedVersion is that of a value whose head has a LastSum.
	summedVersion = 2
)

// An Entry is one place in a Raft log.
type Entry = mail.Entry

// An Epoch names a stretch of a record's life in which it can have lost nothing.
// It changes when the shard restarts, and when the record is found damaged.
type Epoch uint64

// Provisioned stands in for the epoch of a record that has been created and has yet
// to rejoin. Such a record is suspect, but it is not lost.
const Provisioned Epoch = 1

// An Era names a stretch of a group's life between two losses that were accepted in place, before
// there were successions. No new one begins. A group's records hand theirs on, so that
// a saved tail or a disk from before such a loss is still known for what it is. It is 0 in any other group.
//
// Of two records that are not lost, the later has the higher.
type Era uint64

// A HardState is what a node has promised, and whether it may be believed.
type HardState struct {
	Term   uint64
	Vote   group.Node
	Joined Epoch  // in which the node last rejoined, or Provisioned; 0 if the record is lost
	Repair uint64 // drawn anew each time the record is abandoned as damaged
	Era    Era    // means nothing if the record is lost

	// Placement is the one in which it is at that term, or nil in its group's first.
	Placement *group.Placement
	// Replaces is set in the new record of a move, until that has rejoined or is known to be lost.
	Replaces *Replacement
}

// Epoch returns the record's epoch under a boot of its shard.
//
//guard:restarted-record-is-suspect uint64(boot) => 2
func (s HardState) Epoch(boot store.Boot) Epoch { return Epoch(uint64(boot) ^ s.Repair) }

// Lost reports whether the record is known to have lost what it held: it was found empty,
// damaged or behind, and is not yet rebuilt. Storing a term does not change that.
//
//guard:storing-term-does-not-make-empty-record-whole s.Joined == 0 => s.Joined == 0 && (s.Term == 0 || s.Repair != 0)
func (s HardState) Lost() bool { return s.Joined == 0 }

// Abandoned reports whether the record was found damaged and is not yet rebuilt.
func (s HardState) Abandoned() bool { return s.Repair != 0 && s.Joined == 0 }

// A Head is all of a record but its entries. Every value carries the whole head:
// a part kept under a key of its own could be set back by a write that lands late.
type Head struct {
	HardState
	Root           state.Root
	Last, LastTerm uint64 // of the last entry, or of Root if there is none
	LastSum        uint32 // likewise; see [Log.Sum]
}

// IsUpToDate reports whether h's log is at least as up to date as other's.
func (h Head) IsUpToDate(other Head) bool {
	return h.LastTerm > other.LastTerm || h.LastTerm == other.LastTerm && h.Last >= other.Last
}

// An id names a value. Ids sort in the order in which values were issued.
type id struct {
	incarnation store.Incarnation
	sequence    uint64
}

const (
	prefix = "w" // after every key of the snapshot, so the newest value is the partition's last
	keyLen = len(prefix) + 16
)

func (i id) key() []byte { return i.appendKey(make([]byte, 0, keyLen)) }

func (i id) appendKey(w codec.Writer) []byte {
	w = append(w, prefix...)
	w.Fixed(uint64(i.incarnation))
	w.Fixed(i.sequence)
	return w
}

// IsValue reports whether a key is that of one of a log's values.
func IsValue(key []byte) bool {
	_, err := parseKey(key)
	return err == nil
}

func parseKey(key []byte) (id, error) {
	if len(key) != keyLen || string(key[:len(prefix)]) != prefix {
		return id{}, fmt.Errorf("key %q: %w", key, codec.ErrDamaged)
	}
	key = key[len(prefix):]
	return id{store.Incarnation(binary.BigEndian.Uint64(key)), binary.BigEndian.Uint64(key[8:])}, nil
}

// A value is one store item: the head, and the log from log index from to its
// end. Below from, the log is as it was in the value base.
type value struct {
	Head
	base    id
	from    uint64
	entries []Entry
	missing state.TableID // see Record.Missing
}

func sealName(partition string, key []byte) []byte {
	return append(append(make([]byte, 0, len(partition)+len(key)), partition...), key...)
}

// A value starts with its standing, under a checksum of its own, so that the proof of a read
// can fetch just that. maxHardState is the most bytes that this takes.
const (
	maxHardState = maxUnmoved + (group.MaxNodes+1)*group.MaxRecordSize + 8
	maxUnmoved   = 1 + 3*binary.MaxVarintLen64 + 1 + 8 + codec.SealSize
)

func (s HardState) maxSize() int {
	if s.Placement == nil {
		return maxUnmoved
	}
	return maxHardState
}

func (s HardState) seal(w codec.Writer, name []byte) codec.Writer {
	w = slices.Grow(w, s.maxSize())
	body := w[len(w)+1 : len(w)+1] // just where it belongs, after its length
	body.Uint(s.Term)
	body.Byte(byte(s.Vote))
	body.Fixed(uint64(s.Joined))
	body.Uint(s.Repair)
	if s.Era != 0 || s.Placement != nil {
		body.Uint(uint64(s.Era))
	}
	if s.Placement != nil {
		s.Placement.Encode(&body)
	}
	if s.Replaces != nil {
		s.Replaces.Encode(&body)
		body.Fixed(uint64(s.Replaces.Since))
	}
	if body = codec.Seal(body, version, name); len(body) > math.MaxInt8 {
		body = slices.Clone(body) // its length takes a second byte
	}
	w.Bytes(body)
	return w
}

func openHardState(r *codec.Reader, name []byte) (HardState, error) {
	body, err := codec.Open(r.Bytes(), version, name)
	if err != nil {
		return HardState{}, err
	}
	inner := codec.NewReader(body)
	s := HardState{Term: inner.Uint(), Vote: group.Node(inner.Byte()), Joined: Epoch(inner.Fixed()), Repair: inner.Uint()}
	if inner.Len() > 0 {
		s.Era = Era(inner.Uint())
	}
	if inner.Len() > 0 {
		s.Placement = group.DecodePlacement(&inner)
	}
	if inner.Len() > 0 {
		s.Replaces = &Replacement{group.DecodeRecord(&inner), store.Boot(inner.Fixed())}
	}
	return s, inner.Err()
}

func (v *value) item(partition string, at id) store.Item { return v.itemIn(nil, partition, at) }

// itemIn takes the item's memory from chunks, unless that is nil.
func (v *value) itemIn(chunks *memory.Chunks, partition string, at id) store.Item {
	size := 128 + v.maxSize() - maxUnmoved
	for _, e := range v.entries {
		size += len(e.Data) + 8
	}
	// One allocation holds the seal's name, which ends with the key, and then the value.
	name := at.appendKey(append(chunks.Take(len(partition)+keyLen+size, 32<<10), partition...))
	chunks.Preload(512) // for the next log's
	key := slices.Clip(name[len(partition):])
	w := v.HardState.seal(name[len(name):], name)
	v.Root.Encode(&w)
	w.Uint(v.Last)
	w.Uint(v.LastTerm)
	format := byte(version)
	if v.LastSum != 0 {
		format = summedVersion
		w.Uint(uint64(v.LastSum))
	}
	w.Uint(uint64(v.base.incarnation))
	w.Uint(v.base.sequence)
	w.Uint(uint64(len(v.entries)))
	for _, e := range v.entries {
		w.Uint(e.Term)
		w.Bytes(e.Data)
	}
	if v.Abandoned() && v.missing != (state.TableID{}) {
		v.missing.Encode(&w)
	}
	return store.Item{Key: key, Value: codec.Seal(w, format, name)}
}

// open checks an item, and decodes it up to its entries.
func open(partition string, it store.Item) (value, codec.Reader, error) {
	name := sealName(partition, it.Key)
	body, err := codec.Open(it.Value, summedVersion, name)
	summed := err == nil
	if errors.Is(err, codec.ErrVersion) {
		body, err = codec.Open(it.Value, version, name)
	}
	if err != nil {
		return value{}, codec.Reader{}, fmt.Errorf("value %x: %w", it.Key, err)
	}
	r := codec.NewReader(body)
	hardState, err := openHardState(&r, name)
	if err != nil {
		return value{}, codec.Reader{}, fmt.Errorf("value %x: %w", it.Key, err)
	}
	v := value{Head: Head{HardState: hardState, Root: state.DecodeRoot(&r), Last: r.Uint(), LastTerm: r.Uint()}}
	if summed {
		v.LastSum = uint32(r.Uint())
	}
	v.base = id{store.Incarnation(r.Uint()), r.Uint()}
	return v, r, r.Err()
}

// DecodeHead returns the head in an item of a partition. Items that are not
// values of the log yield an error.
func DecodeHead(partition string, it store.Item) (Head, error) {
	if _, err := parseKey(it.Key); err != nil {
		return Head{}, err
	}
	v, _, err := open(partition, it)
	return v.Head, err
}

func decode(partition string, it store.Item) (value, error) {
	v, r, err := open(partition, it)
	if err != nil {
		return v, err
	}
	n := uint64(r.Count())
	if v.Last < v.Root.LogIndex || n > v.Last-v.Root.LogIndex {
		return v, fmt.Errorf("value %x overlaps its snapshot: %w", it.Key, codec.ErrDamaged)
	}
	v.from = v.Last + 1 - n
	for range n {
		v.entries = append(v.entries, Entry{Term: r.Uint(), Data: r.Bytes()})
	}
	if r.Len() > 0 {
		v.missing = state.DecodeTableID(&r)
	}
	return v, r.Err()
}

// MarkLost returns the value that marks a record as lost and keeps its log, given its newest
// value. It is written under c, by someone who knows that the record's disk is behind.
// repair is a random number, for the epoch of a record whose newest value does not read back.
func MarkLost(c store.Claim, newest store.Item, repair uint64) (store.Item, error) {
	return markLost(c.Partition, newest, repair, id{c.Incarnation, 1})
}

// MarkLostInPlace is MarkLost for someone with no claim. The mark follows the newest value as if
// from the same writer, who must be unable to write again.
func MarkLostInPlace(partition string, newest store.Item, repair uint64) (store.Item, error) {
	last, err := parseKey(newest.Key)
	if err != nil {
		return store.Item{}, err
	}
	return markLost(partition, newest, repair, id{last.incarnation, last.sequence + 1})
}

func markLost(partition string, newest store.Item, repair uint64, at id) (store.Item, error) {
	head, err := DecodeHead(partition, newest)
	if errors.Is(err, codec.ErrDamaged) {
		// It may be readable again one day, so it is given up now, as its node would.
		abandoned := value{Head: Head{HardState: HardState{Repair: repair | 1}}}
		return abandoned.item(partition, at), nil
	}
	if err != nil {
		return store.Item{}, err
	}
	base, _ := parseKey(newest.Key) // DecodeHead has checked it
	//guard:record-that-is-behind-counts-as-lost head.Joined, head.Repair = 0, 0 => head.Repair = 0
	head.Joined, head.Repair = 0, 0
	head.Replaces = nil // it may have rejoined since
	lost := value{Head: head, base: base}
	return lost.item(partition, at), nil
}
