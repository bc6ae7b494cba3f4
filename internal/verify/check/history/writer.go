package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A file is the magic, then blocks, then a block with no name that shows that
// nothing was cut off. Each block holds records of one route, so a route can be
// read without unpacking any other:
//
//	length of name (1 byte) | length of body (4) | name | body (S2, sealed)
const (
	magic      = "mayfly history\n"
	version    = 2
	headerSize = 5
	blockSize  = 16 << 10 // a block is closed once it has this much
	blockRoom  = blockSize + 2<<10
	maxBlock   = 1 << 20
)

// A Writer saves a history. It packs and writes on a goroutine of its own, so
// that a slow disk does not show up as a slow answer.
type Writer struct {
	blocks chan block
	done   chan error

	mu     sync.Mutex
	routes map[string]*Recorder
}

type block struct {
	route string
	body  []byte
}

var spareBlocks = sync.Pool{New: func() any { return new([blockRoom]byte) }}

// Create starts a history at path.
func Create(path string) (*Writer, error) {
	// Left to itself, the system would write gigabytes at once, and stall a cluster that shares the disk.
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o666)
	if err != nil {
		return nil, err
	}
	w := &Writer{blocks: make(chan block, 16<<10), done: make(chan error), routes: map[string]*Recorder{}}
	go func() { w.done <- errors.Join(w.drain(bufio.NewWriterSize(f, 1<<20)), f.Close()) }()
	return w, nil
}

// drain relies on a bufio.Writer remembering its first error.
func (w *Writer) drain(out *bufio.Writer) error {
	out.WriteString(magic)
	var body []byte
	for b := range w.blocks {
		body = codec.Seal(s2.Encode(body[:cap(body)], b.body), version, []byte(b.route))
		out.Write(binary.BigEndian.AppendUint32([]byte{byte(len(b.route))}, uint32(len(body))))
		out.WriteString(b.route)
		out.Write(body)
		if cap(b.body) == blockRoom {
			spareBlocks.Put((*[blockRoom]byte)(b.body[:blockRoom]))
		}
	}
	out.Write(make([]byte, headerSize))
	return out.Flush()
}

// Route returns the recorder of one route.
func (w *Writer) Route(name string) *Recorder {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.routes[name] == nil {
		w.routes[name] = &Recorder{route: name, blocks: w.blocks}
	}
	return w.routes[name]
}

// Close finishes the file. No recorder may be used again.
func (w *Writer) Close() error {
	for _, r := range w.routes {
		r.flush(1)
	}
	close(w.blocks)
	return <-w.done
}

// A Recorder adds to the history of one route. It is safe for concurrent use.
type Recorder struct {
	route  string
	blocks chan<- block

	mu   sync.Mutex
	open encoder
}

// Try records one exchange.
func (r *Recorder) Try(t *Try) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open.try(t)
	r.flush(blockSize)
}

// Page records one call of the log.
func (r *Recorder) Page(p Page, entries []Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open.page(p)
	for i := range entries {
		r.open.entry(&entries[i])
		r.flush(blockSize)
	}
}

// Poll records one call of a follower.
func (r *Recorder) Poll(p Poll) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open.poll(p)
	r.flush(blockSize)
}

// Sighting records a leader.
func (r *Recorder) Sighting(s Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open.sighting(s)
	r.flush(blockSize)
}

func (r *Recorder) flush(atLeast int) {
	if len(r.open.Writer) >= atLeast {
		r.blocks <- block{r.route, r.open.Writer}
		r.open.Writer = spareBlocks.Get().(*[blockRoom]byte)[:0]
	}
}
