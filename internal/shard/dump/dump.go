// Package dump is all that a shard holds, as one stream of bytes that owes nothing
// to the engine behind the shard.
//
// A dump is a line that names the format, a run of entries, and the SHA-256 of all
// that. An entry is a length and a body. The body is a partition with its fence, an
// item of the partition before it, or the end. The same contents always give the
// same bytes.
package dump

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

const magic = "mayfly dump 1\n"

// The kinds of entry.
const (
	kindPartition = 'p'
	kindItem      = 'i'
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

func (s *Summary) add(it store.Item) {
	s.Items++
	s.Bytes += int64(len(it.Key) + len(it.Value))
}

// Write writes the dump of a store to w. It calls begun, before the first byte,
// once the moment that the dump shows has been fixed.
func Write(w io.Writer, from store.Walker, begun func(store.Boot) error) (Summary, error) {
	d := &writer{out: bufio.NewWriterSize(w, 256<<10), hash: sha256.New(), begun: begun}
	if err := from.Walk(d); err != nil {
		return Summary{}, err
	}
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
	summary Summary
}

func (d *writer) Begin(boot store.Boot) error {
	if err := d.begun(boot); err != nil {
		return err
	}
	return d.write([]byte(magic))
}

func (d *writer) Partition(name string, f store.Fence) error {
	d.summary.Partitions++
	d.body = append(d.body[:0], kindPartition)
	d.body.String(name)
	d.body.Uint(uint64(f.Incarnation))
	d.body.Fixed(f.Token)
	return d.entry(d.body)
}

func (d *writer) Item(it store.Item) error {
	d.summary.add(it)
	d.body = append(d.body[:0], kindItem)
	d.body.Bytes(it.Key)
	d.body.Bytes(it.Value)
	return d.entry(d.body)
}

func (d *writer) entry(body []byte) error {
	if err := d.write(binary.BigEndian.AppendUint32(nil, uint32(len(body)))); err != nil {
		return err
	}
	return d.write(body)
}

func (d *writer) write(p []byte) error {
	d.hash.Write(p)
	_, err := d.out.Write(p)
	return err
}

// Check reads a dump to its end, and returns an error unless it is whole.
func Check(r io.Reader) (Summary, error) {
	return read(r, func(string, store.Fence) error { return nil }, func(store.Item) error { return nil })
}

// Scan is Check, and shows each item to see.
func Scan(r io.Reader, see func(partition string, it store.Item)) (Summary, error) {
	var partition string
	return read(r,
		func(name string, _ store.Fence) error { partition = name; return nil },
		func(it store.Item) error { see(partition, it); return nil })
}

// read passes on a dump's entries as they come. They are known to be right only
// once it has returned nil.
func read(r io.Reader, partition func(string, store.Fence) error, item func(store.Item) error) (s Summary, err error) {
	buffered, sum := bufio.NewReaderSize(r, 256<<10), sha256.New()
	hashed := io.TeeReader(buffered, sum)
	start, err := take(hashed, len(magic))
	if err != nil {
		return s, err
	}
	if string(start) != magic {
		return s, errors.New("it is not a dump in the format that this program reads")
	}

	for {
		body, err := readEntry(hashed)
		if err != nil {
			return s, err
		}
		entry := codec.NewReader(body)
		switch kind := entry.Byte(); {
		case kind == kindPartition:
			s.Partitions++
			err = partition(entry.String(), store.Fence{Incarnation: store.Incarnation(entry.Uint()), Token: entry.Fixed()})
		case kind == kindItem && s.Partitions > 0:
			it := store.Item{Key: entry.Bytes(), Value: entry.Bytes()}
			s.add(it)
			err = item(it)
		case kind == kindEnd:
			s.SHA256 = hex.EncodeToString(sum.Sum(nil))
			return s, checkEnd(buffered, sum.Sum(nil))
		default:
			entry.Fail()
		}
		if err := errors.Join(entry.Err(), err); err != nil {
			return s, err
		}
	}
}

func readEntry(r io.Reader) ([]byte, error) {
	header, err := take(r, 4)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > maxEntry {
		return nil, codec.ErrDamaged
	}
	return take(r, int(size))
}

// checkEnd returns an error unless sum is all that is left of r.
func checkEnd(r io.Reader, sum []byte) error {
	rest, err := io.ReadAll(io.LimitReader(r, int64(len(sum))+1))
	if err == nil && !bytes.Equal(rest, sum) {
		return fmt.Errorf("%w: its checksum is wrong", codec.ErrDamaged)
	}
	return err
}

func take(r io.Reader, n int) ([]byte, error) {
	p := make([]byte, n)
	_, err := io.ReadFull(r, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it is cut short", codec.ErrDamaged)
	}
	return p, err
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

	summary, err := read(r,
		func(name string, f store.Fence) (err error) {
			flush()
			claim, err = into.Claim(ctx, store.Bid{Partition: name, Incarnation: f.Incarnation, Token: f.Token})
			return err
		},
		func(it store.Item) error {
			if len(batch.Puts) == store.MaxOps || batch.Size()+len(it.Key)+len(it.Value) > store.MaxBatch {
				flush()
			}
			batch.Puts = append(batch.Puts, it)
			return ctx.Err()
		})
	if err == nil {
		flush()
	}
	if failed := writes.Wait(); failed != nil {
		return summary, failed
	}
	return summary, err
}
