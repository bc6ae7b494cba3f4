// Package dump is all that a shard holds, as one stream of bytes that owes nothing
// to the engine behind the shard.
//
// A dump is a line that names the format, a run of entries, and the SHA-256 of all
// that. An entry is a length and a body. The body is a partition with its fence, an
// item of the partition before it, or the end. The same contents always give the
// same bytes.
//
// A partial dump may also have spans, in place of items that an earlier one has: see spans.go.
package dump

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

const (
	magic        = "mayfly dump 1\n"
	partialMagic = "mayfly part 1\n"
)

// The kinds of entry.
const (
	kindPartition = 'p'
	kindItem      = 'i'
	kindSpan      = 's'
	kindEnd       = 'e'
)

// maxEntry is more than any item takes.
const maxEntry = store.MaxBatch + 1<<10

// A Summary describes a whole dump.
type Summary struct {
	Partitions int    `json:"partitions"`
	Items      int64  `json:"items"`
	Bytes      int64  `json:"bytes"` // of keys and values
	SHA256     string `json:"sha256"`
}

func (s *Summary) add(items, bytes int) {
	s.Items += int64(items)
	s.Bytes += int64(bytes)
}

// Write writes the dump of a store to w. It calls begun, before the first byte,
// once the moment that the dump shows has been fixed.
func Write(w io.Writer, from store.Walker, begun func(store.Boot) error) (Summary, error) {
	d := newWriter(w, false)
	d.begun = begun
	if err := from.Walk(d); err != nil {
		return Summary{}, err
	}
	return d.end()
}

// newWriter writes nothing to w as yet.
func newWriter(w io.Writer, partial bool) *writer {
	d := &writer{out: bufio.NewWriterSize(w, 64<<10), hash: sha256.New()}
	if partial {
		d.write([]byte(partialMagic))
	} else {
		d.write([]byte(magic))
	}
	return d
}

// end also returns the error of any earlier write.
func (d *writer) end() (Summary, error) {
	if err := d.entry(codec.Writer{kindEnd}); err != nil {
		return Summary{}, err
	}
	sum := d.hash.Sum(nil)
	d.summary.SHA256 = hex.EncodeToString(sum)
	d.out.Write(sum) // Flush returns its error
	return d.summary, d.out.Flush()
}

// A writer is the [store.Visitor] that writes a dump.
type writer struct {
	out     *bufio.Writer
	hash    hash.Hash
	begun   func(store.Boot) error
	body    codec.Writer // kept for reuse
	length  [4]byte      // likewise
	summary Summary
}

func (d *writer) Begin(boot store.Boot) error { return d.begun(boot) }

func (d *writer) Partition(name string, f store.Fence) error {
	d.summary.Partitions++
	d.body = append(d.body[:0], kindPartition)
	d.body.String(name)
	d.body.Uint(uint64(f.Incarnation))
	d.body.Fixed(f.Token)
	return d.entry(d.body)
}

func (d *writer) Item(it store.Item) error {
	d.summary.add(1, len(it.Key)+len(it.Value))
	d.body = append(d.body[:0], kindItem)
	d.body.Bytes(it.Key)
	d.body.Bytes(it.Value)
	return d.entry(d.body)
}

func (d *writer) span(s *span) error {
	d.summary.add(s.items, s.bytes)
	d.body = append(d.body[:0], kindSpan)
	s.encode(&d.body)
	return d.entry(d.body)
}

func (d *writer) entry(body []byte) error {
	if err := d.write(binary.BigEndian.AppendUint32(d.length[:0], uint32(len(body)))); err != nil {
		return err
	}
	return d.write(body)
}

func (d *writer) write(p []byte) error {
	d.hash.Write(p)
	_, err := d.out.Write(p)
	return err
}

// writesAtOnce lets a load's batches share their fsyncs.
const writesAtOnce = 16

// Load puts a dump's contents into an empty store. After an error the store holds
// any part of them, right or wrong.
func Load(ctx context.Context, r io.Reader, into store.Store) (Summary, error) {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(writesAtOnce)
	var claim store.Claim
	var batch store.Batch
	flush := func() {
		c, b := claim, batch
		batch = store.Batch{}
		if len(b.Puts) > 0 {
			writes.Go(func() error { return into.Write(ctx, c, b) })
		}
	}

	d := newReader(r)
	if d.partial {
		d.fail(errors.New("it has only the changes since another dump"))
	}
	for d.next() {
		if d.kind == kindPartition {
			flush()
			var err error
			claim, err = into.Claim(ctx, store.Bid{Partition: d.partition, Incarnation: d.fence.Incarnation, Token: d.fence.Token})
			d.fail(err)
			continue
		}
		if len(batch.Puts) == store.MaxOps || batch.Size()+len(d.item.Key)+len(d.item.Value) > store.MaxBatch {
			flush()
		}
		batch.Puts, d.body = append(batch.Puts, d.item), nil // the batch keeps those bytes
		d.fail(ctx.Err())
	}
	if d.err == nil {
		flush()
	}
	return d.summary, cmp.Or(writes.Wait(), d.err)
}
