package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A table takes these items of a partition, written and deleted in one call:
//
//	"n" ID      its name, with no value, so that one short listing finds all tables
//	"p" ID 0    its index
//	"p" ID i    block i-1 of its rows
//
// A manifest is a table with piece 0 alone, and so is a bundle.
const (
	namePrefix  = 'n'
	piecePrefix = 'p'

	version = 1
	// bundledVersion seals a manifest that lists bundles. A program that knew none would take
	// their volumes for garbage.
	bundledVersion = 2
	// markedVersion seals a manifest that has cuts, timers or receipts that expire.
	markedVersion = 3

	maxPieces = store.MaxOps - 1
	maxPlain  = 8 << 20 // bytes in a piece before compression
)

type pieceID struct {
	table state.TableID
	n     int
}

func validID(id state.TableID) bool { return id.Pieces >= 1 && id.Pieces <= maxPieces }

// tableOps returns how many puts or deletes the table takes.
func tableOps(id state.TableID) int { return 1 + int(id.Pieces) }

func tableKey(id state.TableID, prefix, suffix byte) []byte {
	key := append(make([]byte, 0, 19), prefix)
	key = binary.BigEndian.AppendUint64(key, id.Maker)
	key = binary.BigEndian.AppendUint32(key, id.Serial)
	return append(key, suffix)
}

// nameKey is sealed, since a damaged name could have another table's pieces deleted.
func nameKey(id state.TableID) []byte {
	return codec.Seal(tableKey(id, namePrefix, byte(id.Pieces)), version, nil)
}

func pieceKey(id state.TableID, n int) []byte { return tableKey(id, piecePrefix, byte(n)) }

// isPiece reports whether a key is that of one of a table's pieces.
func isPiece(key []byte, id state.TableID) bool {
	return len(key) > 0 && bytes.Equal(key, pieceKey(id, int(key[len(key)-1])))
}

// tableOf returns the maker and serial in a piece's key, or zeros if it is none.
func tableOf(key []byte) state.TableID {
	if len(key) != 14 || key[0] != piecePrefix {
		return state.TableID{}
	}
	return state.TableID{Maker: binary.BigEndian.Uint64(key[1:]), Serial: binary.BigEndian.Uint32(key[9:])}
}

// TablePrefix returns what begins the keys of all the pieces of a piece's table, or nil if a key is no piece's.
func TablePrefix(key []byte) []byte {
	if tableOf(key) == (state.TableID{}) {
		return nil
	}
	return key[:len(key)-1]
}

func parseName(key []byte) (id state.TableID, ok bool) {
	key, err := codec.Open(key, version, nil)
	if err != nil || len(key) != 14 {
		return id, false
	}
	id = state.TableID{Maker: binary.BigEndian.Uint64(key[1:]), Serial: binary.BigEndian.Uint32(key[9:]), Pieces: uint16(key[13])}
	return id, validID(id)
}

// A parcel is a whole table as it is stored.
type parcel struct {
	id     state.TableID
	pieces []store.Item
	lasts  bool // it is of the history, or too large to be merged again soon
}

// lasts reports whether the table is likely to outlive a few more flushes.
func (t *table) lasts() bool { return t.history || t.size >= 128<<10 }

// pack seals compressed pieces under the keys of table id.
func pack(id state.TableID, compressed [][]byte) parcel { return packAs(version, id, compressed) }

func packAs(version byte, id state.TableID, compressed [][]byte) parcel {
	p := parcel{id: id, pieces: make([]store.Item, len(compressed))}
	for n, body := range compressed {
		key := pieceKey(id, n)
		p.pieces[n] = store.Item{Key: key, Value: codec.Seal(body, version, key)}
	}
	return p
}

func (p parcel) size() int { return store.Page{Items: p.pieces}.Size() }

// compress returns plain compressed, with just the room to seal it.
func compress(plain []byte) []byte {
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	*room = s2.Encode((*room)[:cap(*room)], plain)
	return append(make([]byte, 0, len(*room)+5), *room...)
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func verify(it store.Item) error {
	_, err := unseal(it)
	return err
}

func unseal(it store.Item) ([]byte, error) {
	body, err := codec.Open(it.Value, version, it.Key)
	for v := byte(bundledVersion); v <= markedVersion && errors.Is(err, codec.ErrVersion); v++ {
		body, err = codec.Open(it.Value, v, it.Key)
	}
	return body, err
}

// unpack returns the plain bytes of a piece.
func unpack(it store.Item) ([]byte, error) {
	body, err := unseal(it)
	if err != nil {
		return nil, err
	}
	if n, err := s2.DecodedLen(body); err != nil || n > maxPlain {
		return nil, codec.ErrDamaged
	}
	plain, err := s2.Decode(nil, body)
	if err != nil {
		return nil, codec.ErrDamaged
	}
	return plain, nil
}

// A piece is an index, a block or a bundle, decoded.
type piece interface{ weight() int }

func decodePiece(n int, it store.Item, id state.TableID) (piece, error) {
	plain, err := unpack(it)
	switch {
	case err != nil:
		return nil, err
	case isBundle(id):
		return decodeBundle(plain, id)
	case n == 0:
		return decodeIndex(plain, int(id.Pieces)-1)
	default:
		return decodeBlock(plain)
	}
}
