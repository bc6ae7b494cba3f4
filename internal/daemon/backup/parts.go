package backup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/dump"
)

func dumpPath(dir string, shard int) string {
	return filepath.Join(dir, topology.ID(topology.Store, shard)+datadir.DumpSuffix)
}

func outlinePath(dir string, shard int) string {
	return filepath.Join(dir, topology.ID(topology.Store, shard)+".outline")
}

func (p place) dump(shard int) place    { return p.at(dumpPath(p.path, shard)) }
func (p place) outline(shard int) place { return p.at(outlinePath(p.path, shard)) }

// A label begins each dump's file in a series, in a frame that zstd skips. Pruning changes a
// dump and its base together, at one stroke. So the manifest says nothing of either, and never changes.
type label struct {
	Cluster string `json:"cluster"`
	Backup  string `json:"backup"`
	Shard   int    `json:"shard"`
	Base    string `json:"base,omitempty"` // the backup that has what this dump leaves out
}

const labelFrame, labelVersion, maxLabel = 0x184d2a50, 1, 1 << 10

func (l label) encode() []byte {
	body, _ := json.Marshal(l) // it has only strings and a number
	body = codec.Seal(body, labelVersion, []byte("label"))
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(body))<<32|labelFrame), body...)
}

func readLabel(r io.Reader) (l label, err error) {
	var frame struct{ Kind, Size uint32 }
	if binary.Read(r, binary.LittleEndian, &frame) != nil || frame.Kind != labelFrame || frame.Size > maxLabel {
		return l, fmt.Errorf("%w: it does not begin as a dump in a series does", codec.ErrDamaged)
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(frame.Size)))
	if err == nil {
		body, err = codec.Open(body, labelVersion, []byte("label"))
	}
	if err == nil {
		err = json.Unmarshal(body, &l)
	}
	return l, err
}

// A flaw is what is wrong with one of a shard's files.
type flaw struct {
	shard int
	error
}

func (f flaw) Unwrap() error { return f.error }

func flawIn(path place, shard int, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return flaw{shard, fmt.Errorf("the backup is incomplete: %s is missing", path)}
	}
	return flaw{shard, fmt.Errorf("%s: %w", path, err)}
}

var errOtherDump = errors.New("it is not the dump that belongs here: it is from another backup, or of another shard")

// A chain is a shard's open files in a backup and in those that it rests on, newest first.
type chain struct {
	label // of the first, but with the base of the last
	files []part
}

type part struct {
	io.ReadCloser
	at place
}

// openChain opens a shard's dump in the backup with a name, which is in dir, and goes on to each base that is wanted.
// A backup with no name is in no series. The caller closes the chain, even after an error.
func openChain(dir place, name string, shard int, wanted func(base string) bool) (c chain, _ error) {
	for c.Backup, c.Shard = name, shard; ; dir, name = dir.join("../"+c.Base), c.Base {
		path := dir.dump(shard)
		file, err := path.vault.open(path.path)
		if err != nil {
			return c, flawIn(path, shard, err)
		}
		if c.files = append(c.files, part{file, path}); name == "" {
			return c, nil
		}
		l, err := readLabel(file)
		if err == nil && (l.Backup != name || l.Shard != shard || l.Base >= name || c.Cluster != "" && l.Cluster != c.Cluster) {
			err = errOtherDump
		}
		if err != nil {
			return c, flawIn(path, shard, err)
		}
		if c.Cluster, c.Base = l.Cluster, l.Base; c.Base == "" || !wanted(c.Base) {
			return c, nil
		}
	}
}

func everyBase(string) bool { return true }

func (c chain) close() {
	for _, file := range c.files {
		file.Close()
	}
}

// merge writes the chain as one dump. Each file's plain bytes are read through a wrapper.
func (c chain) merge(w io.Writer, wrap func(io.Reader) io.Reader) error {
	var parts []io.Reader
	for _, file := range c.files {
		stream, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer stream.Close()
		parts = append(parts, wrap(stream))
	}
	_, err := dump.Merge(w, parts...)
	if bad, ok := errors.AsType[*dump.PartError](err); ok {
		return flawIn(c.files[bad.Part].at, c.Shard, bad.Err)
	}
	return err
}

// check reads the whole chain, within a rate limit.
func (c chain) check(ctx context.Context, limit *rate.Limiter) error {
	return c.merge(io.Discard, paced(ctx, limit))
}

// readDump gives all of a shard's items to read, as one dump, and returns an error unless that finds what the manifest says.
func (m Manifest) readDump(dir place, shard int, read func(io.Reader) (dump.Summary, error)) error {
	return m.readChain(dir, shard, everyBase, read)
}

func (m Manifest) readChain(dir place, shard int, wanted func(base string) bool, read func(io.Reader) (dump.Summary, error)) error {
	c, err := openChain(dir, m.Name, shard, wanted)
	defer c.close()
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	var merging sync.WaitGroup
	defer merging.Wait() // before the files are closed
	defer r.Close()
	merging.Go(func() { w.CloseWithError(c.merge(w, func(r io.Reader) io.Reader { return r })) })
	found, err := read(r)
	want := *m.Shards[shard].Dump
	if m.Name != "" && c.Cluster == m.Cluster {
		want.SHA256 = found.SHA256 // the label vouches for it
	}
	if err == nil && found != want {
		err = flawIn(dir.dump(shard), shard, errOtherDump)
	}
	return err
}

// writeDump stores what write writes at a path, compressed and synced. A label with no backup is left out.
func writeDump(path place, l label, write func(io.Writer) error) error {
	return path.vault.create(path.path, func(file io.Writer) error {
		if l.Backup != "" {
			if _, err := file.Write(l.encode()); err != nil {
				return err
			}
		}
		// A restore has a window for each file of a chain.
		packed, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
		if err != nil {
			return err
		}
		return errors.Join(write(packed), packed.Close())
	})
}
