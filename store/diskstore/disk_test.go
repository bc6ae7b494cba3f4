package diskstore

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

// A disk is a folder in memory, which promises no more than a real one.
type disk struct {
	// before, if it is set, runs ahead of each call, which fails if it returns an error.
	before func(call, name string) error
	// badSector cannot be read.
	badSector Extent

	mu            sync.Mutex
	capacity      int // in bytes; 0 for no limit
	names, synced map[string]*inode
	renames       []rename // since the folder was synced
}

// A rename from no name creates a file, and one to no name removes it.
type rename struct {
	from, to string
	inode    *inode
}

type inode struct {
	cached, synced []byte
	dirty          map[int]bool // sectors
	holes          map[int]bool // pages
}

const sectorSize = 512

func newDisk() *disk { return &disk{names: map[string]*inode{}, synced: map[string]*inode{}} }

func newInode(data []byte) *inode {
	return &inode{data, bytes.Clone(data), map[int]bool{}, map[int]bool{}}
}

func (r rename) apply(names map[string]*inode) {
	if names[r.from] == r.inode {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.inode
	}
}

// cut returns what a power cut would leave. With no dice, that is only what has been synced.
// With them, each change of a name may have landed or not, and so may each sector, or be garbage.
func (d *disk) cut(dice *rand.Rand) *disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := maps.Clone(d.synced)
	for _, r := range d.renames {
		if dice != nil && dice.IntN(2) == 0 {
			maps.DeleteFunc(names, func(_ string, n *inode) bool { return n == r.inode })
			r.apply(names)
		}
	}
	after := newDisk()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		after.names[name] = newInode(names[name].cut(dice))
	}
	after.synced = maps.Clone(after.names)
	return after
}

func (n *inode) cut(dice *rand.Rand) []byte {
	if dice == nil {
		return bytes.Clone(n.synced)
	}
	least, most := min(len(n.synced), len(n.cached)), max(len(n.synced), len(n.cached))
	data := resize(bytes.Clone(n.synced), []int{len(n.synced), len(n.cached), least + dice.IntN(most-least+1)}[dice.IntN(3)])
	lost := []float64{0, 0.1, 0.5, 1}[dice.IntN(4)]
	for _, i := range slices.Sorted(maps.Keys(n.dirty)) {
		was, now := sector(data, i), sector(n.cached, i)
		switch {
		case dice.Float64() >= lost:
			copy(was, now)
		case dice.IntN(4) == 0 && len(was) > 0 && !bytes.Equal(was, now):
			was[dice.IntN(len(was))] ^= 0xff
		}
	}
	return data
}

func sector(data []byte, i int) []byte {
	return data[min(i*sectorSize, len(data)):min((i+1)*sectorSize, len(data))]
}

func resize(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}

// do makes a call, unless it is made to fail.
func (d *disk) do(call, name string, work func() error) error {
	if d.before != nil {
		if err := d.before(call, name); err != nil {
			return &fs.PathError{Op: call, Path: name, Err: err}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return work()
}

func (d *disk) change(r rename) error {
	if r.inode == nil {
		return fs.ErrNotExist
	}
	r.apply(d.names)
	d.renames = append(d.renames, r)
	return nil
}

func (d *disk) list() (names []string, err error) {
	err = d.do("list", "", func() error {
		names = slices.Sorted(maps.Keys(d.names))
		return nil
	})
	return names, err
}

func (d *disk) open(name string) (f file, err error) {
	err = d.do("open", name, func() error {
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		f = handle{d, d.names[name], name}
		return nil
	})
	return f, err
}

func (d *disk) create(name string) (f file, err error) {
	err = d.do("create", name, func() error {
		n := newInode(nil)
		f = handle{d, n, name}
		return d.change(rename{"", name, n})
	})
	return f, err
}

func (d *disk) rename(from, to string) error {
	return d.do("rename", from, func() error { return d.change(rename{from, to, d.names[from]}) })
}

func (d *disk) remove(name string) error {
	return d.do("remove", name, func() error { return d.change(rename{name, "", d.names[name]}) })
}

func (d *disk) sync() error {
	return d.do("sync", "", func() error {
		d.synced, d.renames = maps.Clone(d.names), nil
		return nil
	})
}

func (d *disk) close() error { return nil }

func (d *disk) free() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.capacity == 0 {
		return math.MaxInt64
	}
	return int64(max(0, d.capacity-d.taken()))
}

// whole is large, since the rest of the disk is others'.
func (d *disk) whole() int64 { return math.MaxInt64 }

// leave changes the capacity, as another user of the disk would, so that so many bytes are free.
func (d *disk) leave(free int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = d.taken() + free
}

// grow makes a file longer, if there is room.
func (d *disk) grow(n *inode, size int) error {
	if d.capacity > 0 && size > len(n.cached) && d.taken()+size-len(n.cached) > d.capacity {
		return syscall.ENOSPC
	}
	n.cached = resize(n.cached, max(len(n.cached), size))
	return nil
}

// used returns the size of all the files.
func (d *disk) used() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.taken()
}

func (d *disk) taken() (bytes int) {
	for _, n := range d.names {
		bytes += len(n.cached) - len(n.holes)*pageSize
	}
	return bytes
}

type handle struct {
	disk *disk
	*inode
	name string // when it was opened
}

func (h handle) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.disk.do("read", h.name, func() error {
		if bad := h.disk.badSector; bad.Path == h.name && offset < bad.Offset+bad.Size && bad.Offset < offset+int64(len(p)) {
			return syscall.EIO
		}
		n = copy(p, h.cached[min(int(offset), len(h.cached)):])
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h handle) WriteAt(p []byte, offset int64) (n int, err error) {
	err = h.disk.do("write", h.name, func() error {
		for page := int(offset) / pageSize; len(h.holes) > 0 && page*pageSize < int(offset)+len(p); page++ {
			if h.holes[page] && h.disk.capacity > 0 && h.disk.taken()+pageSize > h.disk.capacity {
				return syscall.ENOSPC
			}
			delete(h.holes, page)
		}
		if err := h.disk.grow(h.inode, int(offset)+len(p)); err != nil {
			return err
		}
		n = copy(h.cached[offset:], p)
		for i := int(offset) / sectorSize; i*sectorSize < int(offset)+n; i++ {
			h.dirty[i] = true
		}
		return nil
	})
	return n, err
}

func (h handle) Truncate(size int64) error {
	return h.disk.do("truncate", h.name, func() error {
		h.cached = resize(h.cached, int(size))
		maps.DeleteFunc(h.holes, func(page int, _ bool) bool { return (page+1)*pageSize > int(size) })
		return nil
	})
}

func (h handle) allocate(size int64) error {
	return h.disk.do("allocate", h.name, func() error { return h.disk.grow(h.inode, int(size)) })
}

func (h handle) punch(offset, size int64) error {
	return h.disk.do("punch", h.name, func() error {
		for at := int(offset); at+pageSize <= min(int(offset+size), len(h.cached)); at += pageSize {
			clear(h.cached[at : at+pageSize])
			h.holes[at/pageSize] = true
			for i := range pageSize / sectorSize {
				h.dirty[at/sectorSize+i] = true
			}
		}
		return nil
	})
}

func (h handle) size() (size int64, err error) {
	err = h.disk.do("size", h.name, func() error {
		size = int64(len(h.cached))
		return nil
	})
	return size, err
}

// sync, when it fails, does as Linux does: it keeps the bytes in its cache, and takes them for written.
func (h handle) sync() error {
	err := h.disk.do("sync", h.name, func() error {
		h.synced = resize(h.synced, len(h.cached))
		for i := range h.dirty {
			copy(sector(h.synced, i), sector(h.cached, i))
		}
		return nil
	})
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	clear(h.dirty)
	return err
}

func (handle) readCached([]byte, int64) (int, error) { return 0, errUncached }

func (handle) Close() error        { return nil }
func (handle) uncache(_, _ int64)  {}
func (handle) prefetch(_, _ int64) {}
func (handle) earmark(int64)       {}
