package diskstore

import (
	"path/filepath"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// An Extent is some bytes of a file.
type Extent struct {
	Path         string
	Offset, Size int64
}

// Vitals are the parts of a store's files in which a flipped bit is sure to be found. Elsewhere
// it may hit garbage, and do no harm. They are for those who test with damage.
type Vitals struct {
	// Frames are the checkpoint, and then the last log file but for its last frame. Open reads them.
	Frames []Extent
	// Values are the live ones that Open does not read, in the order in which the scrub reads them.
	Values []Extent
}

// Inspect returns the vitals of a store that is closed, and changes nothing.
func Inspect(dir string) (v Vitals, _ error) {
	f, err := lockFolder(dir)
	if err != nil {
		return v, err
	}
	return inspect(f, dir)
}

func inspect(f folder, dir string) (v Vitals, _ error) {
	s := newStore(f, usualSizes)
	defer s.closeFiles()
	if _, err := s.openSegments(); err != nil {
		return v, err
	}
	last, err := s.load()
	if err != nil {
		return v, err
	}
	extent := func(id fileID, offset, size int64) Extent {
		return Extent{filepath.Join(dir, id.String()), offset, size}
	}
	v.Frames = []Extent{extent(checkpointID, 0, s.cleaner.checkpointSize)}
	if last.segment != nil && last.offset > 0 {
		v.Frames = append(v.Frames, extent(last.id, 0, last.offset))
	}
	all := s.freeze()
	slices.SortFunc(all, byName)
	for _, p := range all {
		for _, at := range p.index.from(nil) {
			if at.size > 0 && s.removable(s.space.segments[at.file]) {
				v.Values = append(v.Values, extent(at.file, int64(at.offset), int64(at.size)))
			}
		}
	}
	return v, nil
}

// View lends a store that is closed to a function that only reads it, and changes nothing.
func View(dir string, read func(store.Store)) error {
	f, err := lockFolder(dir)
	if err != nil {
		return err
	}
	s := newStore(f, usualSizes)
	defer s.closeFiles()
	if _, err := s.survey(); err != nil {
		return err
	}
	read(s)
	return nil
}
