package dump

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A span stands for some neighbouring items, which an earlier dump has.
type span struct {
	first []byte // key
	measure
	lasting bool // see Family
}

// A measure sums up the sketches of a span's items.
//
// It cannot tell every change of a value, since values end in checksums of their own, which
// leaves a checksum over them only 16 bits. So spans are made only of values that never change.
type measure struct {
	items, bytes int
	digest       uint64
}

func (s *span) encode(w *codec.Writer) {
	w.Bytes(s.first)
	w.Uint(uint64(s.items))
	w.Uint(uint64(s.bytes))
	w.Fixed(s.digest)
	w.Bool(s.lasting)
}

func (s *span) decode(r *codec.Reader) {
	*s = span{r.Bytes(), measure{int(r.Uint()), int(r.Uint()), r.Fixed()}, r.Bool()}
}

// A gauge works out a measure.
type gauge struct {
	measure
	sketches codec.Writer
}

func (g *gauge) add(s store.Sketch) {
	g.items, g.bytes = g.items+1, g.bytes+len(s.Key)+s.Size
	g.sketches.Bytes(s.Key)
	g.sketches.Fixed(uint64(s.Size)<<32 | uint64(s.Sum))
}

// take returns the measure of what has been added, and starts afresh.
func (g *gauge) take() measure {
	m, sum := g.measure, sha256.Sum256(g.sketches)
	m.digest, *g = binary.BigEndian.Uint64(sum[:]), gauge{sketches: g.sketches[:0]}
	return m
}

// A Family returns what the keys have in common that come and go with this one, or nil if
// its value may change. Unless it is lasting, the value is fixed only until the shard restarts.
type Family func(partition string, key []byte) (prefix []byte, lasting bool)

// A family that is not lasting is a log, which is trimmed anywhere. What is left of a span is then copied again.
const logSpanBytes = 32 << 10

// A Judge is shown a dump as it is read, and says what the next must show again.
type Judge interface {
	Partition(name string, f store.Fence)
	// Item reports whether an item may be left out. It must not keep its bytes.
	Item(store.Item) bool
	// Span says that some items have been.
	Span()
	// End reports whether any of the partition's may.
	End() bool
}

// Outline is Check, and writes to w the spans that a later dump may leave out, as a dump that has nothing else.
// Lost values and each partition's last item are in no span, so every dump shows those.
func Outline(w io.Writer, r io.Reader, family Family, judge Judge) (Summary, error) {
	var (
		in, out = newReader(r), newWriter(w, true)
		open    span
		prefix  []byte
		sum     gauge
		held    store.Sketch // the latest item, if it is to be in a span
		spans   []span       // of the partition
		begun   bool
	)
	end := func() {
		if sum.items > 0 {
			open.measure = sum.take()
			spans = append(spans, open)
		}
	}
	endPartition := func() {
		if end(); begun && judge.End() {
			for i := range spans {
				out.span(&spans[i])
			}
		}
		spans, begun = spans[:0], true
	}
	for in.next() {
		if len(held.Key) > 0 && in.kind != kindPartition {
			sum.add(held)
		}
		switch held.Key = held.Key[:0]; in.kind {
		case kindPartition:
			endPartition()
			judge.Partition(in.partition, in.fence)
			out.Partition(in.partition, store.Fence{})
		case kindSpan:
			end()
			judge.Span()
			spans = append(spans, span{bytes.Clone(in.span.first), in.span.measure, in.span.lasting})
		case kindItem:
			own, lasting := family(in.partition, in.item.Key)
			fixed := judge.Item(in.item) && own != nil && string(in.item.Value) != store.LostValue
			if !fixed || !bytes.Equal(own, prefix) || !lasting && sum.bytes >= logSpanBytes {
				end()
			}
			if sum.items == 0 {
				open.first, open.lasting, prefix = bytes.Clone(in.item.Key), lasting, append(prefix[:0], own...)
			}
			if fixed {
				held = store.Item{Key: append(held.Key, in.item.Key...), Value: in.item.Value}.Sketch()
			}
		}
	}
	endPartition()
	_, err := out.end()
	return in.summary, cmp.Or(in.err, err)
}

// WriteChanges is Write, but neither reads nor writes the items of an outline's spans that the store still has.
// The outline is of a dump that the store gave under some boot. rest is called before each item or span.
func WriteChanges(w io.Writer, from store.Walker, outline io.Reader, under store.Boot, begun func(store.Boot) error, rest func()) (Summary, error) {
	known := newReader(outline) // it has no spans if it is empty
	d := &sifter{writer: newWriter(w, known.partial), known: known, rest: rest}
	d.begun = func(boot store.Boot) error {
		d.restarted = boot != under
		return begun(boot)
	}
	if err := from.Walk(d); err != nil {
		return Summary{}, err
	}
	return d.end()
}

// A sifter is the [store.Skipper] that writes spans in place of their items.
type sifter struct {
	*writer
	known     *reader
	restarted bool
	sum       gauge
	rest      func()
	partition string
}

func (d *sifter) Partition(name string, f store.Fence) error {
	d.partition = name
	return d.writer.Partition(name, f)
}

func (d *sifter) Skip(key []byte, ahead iter.Seq[store.Sketch]) (int, error) {
	d.rest()
	s := &d.known.span
	//guard:backup-copies-logs-afresh-after-a-restart d.restarted && => false &&
	if !d.known.seek(d.partition, key) || d.known.kind != kindSpan || d.restarted && !s.lasting {
		return 0, nil
	}
	for sketch := range ahead {
		if d.sum.add(sketch); d.sum.items >= s.items {
			break
		}
	}
	//guard:backup-skips-only-span-that-is-unchanged d.sum.take().items != s.items
	if d.sum.take() != s.measure {
		return 0, nil
	}
	return s.items, d.span(s)
}

// A PartError is what is wrong with one of the dumps that are being merged.
type PartError struct {
	Part int
	Err  error
}

func (e *PartError) Error() string { return e.Err.Error() }
func (e *PartError) Unwrap() error { return e.Err }

var errOtherBase = errors.New("it lacks items that a later dump has left out")

// Merge writes the first of some dumps, with its spans filled in from the rest. Each has left out only what the
// next has, or has left out in turn. The result has no spans if the last has none.
func Merge(w io.Writer, parts ...io.Reader) (Summary, error) {
	var m merger
	for _, r := range parts {
		m.parts = append(m.parts, newReader(r))
	}
	m.out = newWriter(w, m.parts[len(parts)-1].partial)
	var err error
	for top := m.parts[0]; err == nil && top.next(); {
		switch top.kind {
		case kindPartition:
			err = m.out.Partition(top.partition, top.fence)
		case kindItem:
			err = m.out.Item(top.item)
		case kindSpan:
			err = m.fill(top.partition, &top.span)
		}
	}
	if err != nil && !errors.Is(err, errOtherBase) {
		return Summary{}, err
	}
	for i, part := range m.parts {
		//guard:backup-reads-each-part-to-its-checksum part.next() => i == 0 && part.next()
		for part.next() {
		}
		if part.err != nil {
			return Summary{}, &PartError{i, part.err}
		}
	}
	if err != nil {
		return Summary{}, err
	}
	return m.out.end()
}

type merger struct {
	parts []*reader
	out   *writer
	sum   gauge
}

// fill writes a span's items from the first part that has them, or else the span.
func (m *merger) fill(partition string, s *span) error {
	for i := 1; i < len(m.parts); i++ {
		part := m.parts[i]
		found := part.seek(partition, s.first)
		if found && part.kind == kindSpan && part.span.measure == s.measure {
			continue
		}
		for ; found && part.kind == kindItem && m.sum.items < s.items; part.next() {
			m.sum.add(part.item.Sketch())
			if err := m.out.Item(part.item); err != nil {
				return err
			}
		}
		if m.sum.take() != s.measure {
			return &PartError{i, errOtherBase}
		}
		return nil
	}
	return m.out.span(s)
}
