package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A Reader reads one or more files as one history, a route at a time. Each file
// has a clock of its own, numbered by its place in the list.
type Reader struct {
	files  []*os.File
	routes map[string][]extent
}

// An extent is where one block's body lies.
type extent struct {
	file, size int
	offset     int64
}

// Read opens the files.
func Read(paths ...string) (*Reader, error) {
	r := &Reader{routes: map[string][]extent{}}
	for i, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			r.Close()
			return nil, err
		}
		r.files = append(r.files, f)
		if err := r.scan(f, i); err != nil {
			r.Close()
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return r, nil
}

func (r *Reader) scan(f io.ReaderAt, file int) error {
	buf := make([]byte, headerSize+255)
	if n, _ := f.ReadAt(buf[:len(magic)], 0); string(buf[:n]) != magic {
		return errors.New("not a history")
	}
	for offset := int64(len(magic)); ; {
		n, err := f.ReadAt(buf, offset)
		if err != nil && err != io.EOF {
			return err
		}
		end, size := headerSize+int(buf[0]), int(binary.BigEndian.Uint32(buf[1:]))
		switch {
		case n < end:
			return errors.New("the history was cut short")
		case n == headerSize && size == 0:
			return nil
		case size > maxBlock:
			return codec.ErrDamaged
		}
		route := string(buf[headerSize:end])
		r.routes[route] = append(r.routes[route], extent{file, size, offset + int64(end)})
		offset += int64(end + size)
	}
}

// Routes lists the routes, the longest first.
func (r *Reader) Routes() []string {
	return slices.SortedFunc(maps.Keys(r.routes), func(a, b string) int {
		return cmp.Or(len(r.routes[b])-len(r.routes[a]), cmp.Compare(a, b))
	})
}

// Route reads one route. It is safe for concurrent use.
func (r *Reader) Route(name string) (*Route, error) {
	route := &Route{Name: name}
	var sealed []byte
	for _, e := range r.routes[name] {
		sealed = slices.Grow(sealed[:0], e.size)[:e.size]
		_, err := r.files[e.file].ReadAt(sealed, e.offset)
		if err == nil {
			err = route.unpack(sealed, e.file)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: block at %d: %w", r.files[e.file].Name(), e.offset, err)
		}
	}
	return route, nil
}

func (r *Route) unpack(sealed []byte, clock int) error {
	packed, err := codec.Open(sealed, version, []byte(r.Name))
	if err != nil {
		return err
	}
	if n, err := s2.DecodedLen(packed); err != nil || n > maxBlock {
		return codec.ErrDamaged
	}
	block, err := s2.Decode(nil, packed)
	if err != nil {
		return err
	}
	return r.decode(block, clock)
}

// Close closes the files.
func (r *Reader) Close() {
	for _, f := range r.files {
		f.Close()
	}
}
