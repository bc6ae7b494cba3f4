package dump

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// Check reads a dump to its end, and returns an error unless it is whole.
func Check(r io.Reader) (Summary, error) {
	d := newReader(r)
	for d.next() {
	}
	return d.summary, d.err
}

// A reader stands at one of a dump's entries. Those are known to be right only once it has ended with no error.
type reader struct {
	in   *bufio.Reader
	hash hash.Hash
	body []byte // of the entry, which item and span point into

	partial   bool // the dump may have spans
	kind      byte // kindEnd after an error too
	partition string
	fence     store.Fence
	item      store.Item
	span      span

	summary Summary
	err     error
}

func newReader(r io.Reader) *reader {
	d := &reader{in: bufio.NewReaderSize(r, 32<<10), hash: sha256.New()}
	d.take(len(magic))
	if d.partial = string(d.body) == partialMagic; !d.partial && string(d.body) != magic {
		d.fail(errors.New("it is not a dump in the format that this program reads"))
	}
	return d
}

func (d *reader) fail(err error) {
	if d.err == nil && err != nil {
		d.kind, d.err = kindEnd, err
	}
}

// take reads the next bytes into body.
func (d *reader) take(n int) bool {
	if n > maxEntry {
		d.fail(codec.ErrDamaged)
		return false
	}
	d.body = slices.Grow(d.body[:0], n)[:n]
	_, err := io.ReadFull(d.in, d.body)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = fmt.Errorf("%w: it is cut short", codec.ErrDamaged)
	}
	d.hash.Write(d.body)
	d.fail(err)
	return err == nil
}

// next goes to the next entry, and reports whether there is one.
func (d *reader) next() bool {
	if d.kind == kindEnd || !d.take(4) || !d.take(int(binary.BigEndian.Uint32(d.body))) {
		return false
	}
	entry := codec.NewReader(d.body)
	switch d.kind = entry.Byte(); {
	case d.kind == kindPartition:
		d.summary.Partitions++
		d.partition, d.fence = entry.String(), store.Fence{Incarnation: store.Incarnation(entry.Uint()), Token: entry.Fixed()}
	case d.kind == kindItem && d.summary.Partitions > 0:
		d.item = store.Item{Key: entry.Bytes(), Value: entry.Bytes()}
		d.summary.add(1, len(d.item.Key)+len(d.item.Value))
	case d.kind == kindSpan && d.summary.Partitions > 0 && d.partial:
		d.span.decode(&entry)
		d.summary.add(d.span.items, d.span.bytes)
	case d.kind == kindEnd:
		sum := d.hash.Sum(nil)
		d.summary.SHA256 = hex.EncodeToString(sum)
		rest, err := io.ReadAll(io.LimitReader(d.in, int64(len(sum))+1))
		if d.fail(err); !bytes.Equal(rest, sum) {
			d.fail(fmt.Errorf("%w: its checksum is wrong", codec.ErrDamaged))
		}
	default:
		entry.Fail()
	}
	d.fail(entry.Err())
	return d.kind != kindEnd
}

// seek goes on to the item or span that begins with a key, and reports whether there is one. It passes no later one.
func (d *reader) seek(partition string, key []byte) bool {
	for ; d.kind != kindEnd && d.partition <= partition; d.next() {
		if d.partition != partition || d.kind == kindPartition {
			continue
		}
		at := d.item.Key
		if d.kind == kindSpan {
			at = d.span.first
		}
		if order := bytes.Compare(at, key); order >= 0 {
			return order == 0
		}
	}
	return false
}
