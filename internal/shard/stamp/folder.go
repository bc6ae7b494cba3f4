package stamp

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// File is the name of the stamp in a shard's folder. It is a file of its own so
// that it can be read without opening the store, which would write to the folder.
const File = "STAMP"

// Unfinished ends the name of a file that WriteFile has yet to put in place.
const Unfinished = ".new"

// ReadFolder returns the stamp of a shard's folder, and changes nothing.
func ReadFolder(dir string) (Stamp, error) {
	stored, err := os.ReadFile(filepath.Join(dir, File))
	if errors.Is(err, syscall.EIO) {
		stored, err = os.ReadFile(filepath.Join(dir, File))
	}
	if errors.Is(err, syscall.EIO) {
		return Stamp{}, fmt.Errorf("%w: %w", codec.ErrDamaged, err) // a read error that repeats
	}
	if err == nil {
		return decode(stored)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return Stamp{}, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Stamp{}, err
	}
	for _, e := range entries {
		// A store keeps nothing in folders, and a new volume has lost+found.
		if !e.IsDir() && e.Name() != File+Unfinished {
			return Stamp{}, ErrOlder
		}
	}
	return Stamp{}, nil
}

// ApplyToFolder stamps a folder that is missing, or that [Stamp.Admit] admits, and refuses any other.
func (s Stamp) ApplyToFolder(dir string, replaces ...Stamp) error {
	found, err := ReadFolder(dir)
	if err != nil || found == s {
		return err
	}
	if err := s.Admit(found, replaces...); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return s.Replace(dir)
}

// Replace stamps a folder, whatever it had for a stamp.
func (s Stamp) Replace(dir string) error { return WriteFile(dir, File, s.encodeTwice()) }

// WriteFile replaces a file durably, for its owner's eyes only. A crash leaves the old one or the new.
func WriteFile(dir, name string, data []byte) error {
	file, err := os.OpenFile(filepath.Join(dir, name+Unfinished), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(dir, name)); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
