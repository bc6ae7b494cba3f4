package pebblestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrybook/mayfly/store"
)

// ErrDamaged means that the store's files are not what it wrote. Opening it again
// will not help. A disk that is full, forbidden or failing is not damage: nothing
// says that the files are bad, and a new store would fare no better there.
var ErrDamaged = errors.New("the store's files are damaged")

// ErrCannotCompact stops a store whose background jobs run into damage, because Pebble
// would repeat them without end. It wraps ErrDamaged.
var ErrCannotCompact = fmt.Errorf("%w, and cannot be compacted", ErrDamaged)

// OpenWithoutCompactions opens a store that has stopped with [ErrCannotCompact]. It
// grows, and its reads slow down, for as long as it runs.
func OpenWithoutCompactions(dir string) (*Store, error) { return open(dir, vfs.Default, noCompactions) }

func noCompactions(o *pebble.Options) {
	o.DisableAutomaticCompactions = true
	o.DisableTableStats = true
	o.L0StopWritesThreshold = math.MaxInt32
}

// damage is what a store has found wrong with its files.
type damage struct {
	once  sync.Once
	found chan struct{} // closed when err is set
	err   error
	reads sync.Map // the failedReads of late
}

// A failedRead is a read that has met damage. Pebble spends a good part of a second
// on each bad block, in search of the flipped bit, and callers repeat their reads. So
// for a while the same read fails at once.
type failedRead struct {
	partition, from, to string
	last, keysOnly      bool
}

const rememberFailedRead = 30 * time.Second

func (d *damage) noteFailure(q store.Query) {
	read := failedRead{q.Partition, string(q.From), string(q.To), q.Last, q.KeysOnly}
	d.reads.Store(read, true)
	time.AfterFunc(rememberFailedRead, func() { d.reads.Delete(read) })
}

func (d *damage) failedLately(q store.Query) bool {
	if d.get() == nil {
		return false
	}
	_, failed := d.reads.Load(failedRead{q.Partition, string(q.From), string(q.To), q.Last, q.KeysOnly})
	return failed
}

func newDamage() *damage { return &damage{found: make(chan struct{})} }

func (d *damage) report(cause error) {
	d.once.Do(func() {
		d.err = fmt.Errorf("%w: %s", ErrDamaged, firstLine(cause))
		close(d.found)
	})
}

// Damaged is closed when a read, a compaction or the scrub has met damage. The store goes on:
// it may hold the only copy of something, and only reads of the bad part fail.
func (s *Store) Damaged() <-chan struct{} { return s.damage.found }

// Damage returns an error that wraps ErrDamaged, or nil if none has been found.
func (s *Store) Damage() error { return s.damage.get() }

func (d *damage) get() error {
	select {
	case <-d.found:
		return d.err
	default:
		return nil
	}
}

// listenForDamage has Pebble report damage, where it would have ended the process.
func (s *Store) listenForDamage(o *pebble.Options) {
	o.FS = checkedFS{o.FS, s.damage}
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.damage.report(fmt.Errorf("%s: %w", filepath.Base(info.Path), info.Details))
		},
		BackgroundError: func(err error) {
			if !pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
				o.Logger.Errorf("background error: %s", err)
				return
			}
			s.damage.report(err)
			s.stop(fmt.Errorf("%w: %s", ErrCannotCompact, firstLine(err)))
		},
	}
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}

// classify wraps a failure to open the store in ErrDamaged, unless the system gave
// the reason. Pebble does not mark all that it cannot parse as corruption.
func classify(err error) error {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	if errors.Is(err, ErrDamaged) || fromSystem && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %s", ErrDamaged, firstLine(err))
}

// A checkedFS refuses a blob file that is missing or has a bad footer. Pebble v2.1
// panics while it reports either, and in a compaction nobody could recover from that.
type checkedFS struct {
	vfs.FS
	damage *damage
}

func (c checkedFS) Unwrap() vfs.FS { return c.FS }

func (c checkedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		err := checkFooter(c.FS, name)
		if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			c.damage.report(fmt.Errorf("%s: %w", c.PathBase(name), err))
			return nil, c.damage.get()
		}
	}
	return c.FS.Open(name, opts...)
}

func checkFooter(disk vfs.FS, name string) error {
	f, err := disk.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return err
	}
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return err
}

// countBlobFiles fails if a blob file was missing from the start. Pebble looks only for
// its tables, and would later panic without asking the checkedFS.
func countBlobFiles(disk vfs.FS, dir string, db *pebble.DB) error {
	wanted := db.Metrics().BlobFiles.LiveCount
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	wanted = min(wanted, db.Metrics().BlobFiles.LiveCount) // a compaction may have ended meanwhile
	blobs := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".blob") })
	if uint64(len(blobs)) < wanted {
		return fmt.Errorf("it has %d blob files of %d", len(blobs), wanted)
	}
	return nil
}

// checkManifest looks for damage that Pebble would take for something else. It takes
// a bad record of its manifest for one that a crash cut short, and a missing manifest
// for a new store. Either way it would then delete the tables that it does not know.
func checkManifest(disk vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, disk)
	if err != nil {
		return err
	}
	if !found.Exists {
		names, err := disk.List(dir)
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return errors.New("it has tables, and no manifest")
		}
		return err
	}
	f, err := disk.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	defer f.Close()
	manifest, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); err == nil; {
		var r io.Reader
		if r, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, r)
		}
	}
	if err == io.EOF || cutShort(manifest) {
		return nil
	}
	return fmt.Errorf("%s: %w", disk.PathBase(found.ManifestFilename), err)
}

// cutShort reports whether a manifest ends as one does whose last write was lost in
// part: in zeros, or within a chunk.
func cutShort(manifest []byte) bool {
	// A chunk is a checksum, a length, a type and its data, and never spans two blocks.
	const blockSize, headerSize, lengthAt = 32 << 10, 7, 4
	at := 0
	for at+headerSize <= len(manifest) {
		if room := blockSize - at%blockSize; room < headerSize {
			at += room
			continue
		}
		at += headerSize + int(binary.LittleEndian.Uint16(manifest[at+lengthAt:]))
	}
	return at != len(manifest) || bytes.HasSuffix(manifest, make([]byte, 4))
}
