package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/named"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// This file keeps each shard's last step in a data folder.
//
// Answers wait for that, so the file is written in place, with one sync for any number of shards. Each has a slot
// of its own, so a machine's shards and its `up` share the file. Every page is there twice, in case of damage.

const (
	markSize     = 32
	pageSize     = 4096
	marksPerPage = pageSize / markSize
)

// A mark says that a shard has made a commit, in the run with a boot.
type mark struct {
	Shard int
	Boot  store.Boot
	rollback.Mark
}

func (k mark) encode() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, markSize), uint32(k.Shard))
	b = binary.BigEndian.AppendUint64(b, uint64(k.Boot))
	b = binary.BigEndian.AppendUint64(b, uint64(k.Step))
	b = append(b, 0, 0, 0, 0, 0) // 0.3.0 had a number here, and zeros for the tag
	return codec.Seal(binary.BigEndian.AppendUint16(b, uint16(k.Tag)), version, []byte(datadir.StepsFile))
}

func decodeMark(sealed []byte) (mark, error) {
	if len(sealed) != markSize {
		return mark{}, codec.ErrDamaged
	}
	b, err := codec.Open(sealed, version, []byte(datadir.StepsFile))
	if err != nil {
		return mark{}, err
	}
	be := binary.BigEndian
	return mark{int(be.Uint32(b)), store.Boot(be.Uint64(b[4:])), rollback.Mark{Step: rollback.Step(be.Uint64(b[12:])), Tag: rollback.Tag(be.Uint16(b[25:]))}}, nil
}

// slotsOf returns where the file has a shard's mark.
func slotsOf(shard int) [2]int {
	at := shard/marksPerPage*2*pageSize + shard%marksPerPage*markSize
	return [2]int{at, at + pageSize}
}

func (k mark) writeTo(file *os.File) error {
	sealed := k.encode()
	for _, at := range slotsOf(k.Shard) {
		if _, err := file.WriteAt(sealed, int64(at)); err != nil {
			return err
		}
	}
	return nil
}

// A markFile is one writer's way to the file. It is not safe for concurrent use.
type markFile struct {
	file   *os.File // nil until the first save
	listed bool
	copier datadir.Copier
}

// save returns nil once some marks are on the disk of a data folder.
func (f *markFile) save(dir string, marks ...mark) error {
	if err := f.open(filepath.Join(dir, datadir.StepsFile)); err != nil {
		return err
	}
	err := f.write(dir, marks)
	if err != nil {
		f.close()
	}
	return err
}

// open keeps the file that it has, if the path still leads there.
func (f *markFile) open(path string) (err error) {
	if f.file != nil && f.file.Name() == path {
		still, _ := named.Still(f.file)
		//guard:mark-is-saved-in-file-that-has-its-name still || !still
		if still {
			return nil
		}
	}
	f.close()
	f.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	return err
}

func (f *markFile) close() {
	f.file.Close()
	f.file, f.listed = nil, false
}

func (f *markFile) write(dir string, marks []mark) error {
	for _, k := range marks {
		f.copyMark(dir, k)
		if err := k.writeTo(f.file); err != nil {
			return err
		}
	}
	if err := syncData(f.file); err != nil || f.listed {
		return err
	}
	folder, err := os.Open(dir)
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	f.listed = err == nil
	return err
}

// readMarks returns a data folder's marks. It fails if both copies of one are lost.
func readMarks(dir string) (marks []mark, _ error) {
	path := filepath.Join(dir, datadir.StepsFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for shard := 0; err == nil && slotsOf(shard)[0] < len(file); shard++ {
		var used, read bool
		for _, at := range slotsOf(shard) {
			slot := file[min(at, len(file)):min(at+markSize, len(file))]
			used = used || len(bytes.Trim(slot, "\x00")) > 0
			if k, err := decodeMark(slot); err == nil {
				marks, read = append(marks, k), true
			}
		}
		//guard:witness-that-has-lost-step-is-silent used && !read => used && !read && false
		if used && !read {
			err = fmt.Errorf("%s: %w", path, codec.ErrDamaged)
		}
	}
	return marks, err
}

// takeMarks raises the steps of a report's runs. It changes no history in place.
func (r report) takeMarks(marks ...mark) {
	for _, k := range marks {
		if i := r[k.Shard].index(k.Boot); i >= 0 && r[k.Shard][i].Step < k.Step {
			h := slices.Clone(r[k.Shard])
			// A run takes steps only after its first count, which the folder may not have saved.
			//guard:step-shows-that-its-run-has-counted false
			if h[i].Count == 0 {
				h[i].Count = h[:i].Count() + 1
			}
			h[i].Step, h[i].Tag, r[k.Shard] = k.Step, k.Tag, h
		}
	}
}
