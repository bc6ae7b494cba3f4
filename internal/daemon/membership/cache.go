// Package membership is one machine's side of the list of machines: the copy that it keeps on its
// disk, the edits of its cluster file that it has yet to pass on, and what a seed does to the list.
package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A Cache is what a machine needs in order to start while the catalog is down.
type Cache struct {
	Self members.Spec `json:"self"`
	List members.List `json:"list"` // the newest that it has heard of
	// File has the machines of its cluster file, when that was last read.
	File  []members.Spec `json:"file,omitempty"`
	Edits Edits          `json:"edits,omitempty"`
	// Settings has the flags that it was given when it joined, if it has no cluster file.
	Settings map[string][]string `json:"settings,omitempty"`
	// Contact is the --join that gave them.
	Contact string `json:"contact,omitempty"`
	// NamedAfter is the system's host name, if the machine has made its own name of that. It follows a change.
	NamedAfter string `json:"named_after,omitempty"`
	// Own has the values that it was last started with, for the settings that the cluster has once.
	Own map[string]members.Word `json:"own,omitempty"`
}

// Read returns the cache in a data folder, or the zero Cache if there is none.
func Read(dir string) (c Cache, _ error) {
	path := filepath.Join(dir, datadir.MachinesFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if err != nil {
		return c, err
	}
	if err := errors.Join(json.Unmarshal(data, &c), c.List.Check()); err != nil {
		return Cache{}, fmt.Errorf("%s is %w: %w", path, ErrDamaged, err)
	}
	return c, nil
}

// ErrDamaged means that the cache cannot be understood.
var ErrDamaged = errors.New("damaged")

// A Store keeps a Cache in a data folder. It is safe for concurrent use.
type Store struct {
	mu      sync.Mutex
	folder  *datadir.Folder
	cache   Cache
	saved   []byte
	failing bool
	updated chan struct{} // has a value after each Update
}

// NewStore returns a store, which has saved the cache.
func NewStore(folder *datadir.Folder, c Cache) *Store {
	s := &Store{folder: folder, cache: c, updated: make(chan struct{}, 1)}
	s.save()
	return s
}

// Get returns the cache. The caller must not change it.
func (s *Store) Get() Cache {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cache
}

// Update replaces some of the cache's fields.
func (s *Store) Update(change func(*Cache)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.cache)
	s.save()
	select {
	case s.updated <- struct{}{}:
	default:
	}
}

// retry saves the cache if the last try has failed, and reports whether it is saved.
func (s *Store) retry() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing {
		s.save()
	}
	return !s.failing
}

// save only logs a failure. A full disk must not stop a machine, and an old list leads to those that have the new one.
func (s *Store) save() {
	if s.cache.List.Revision == 0 {
		return // it follows from the flags
	}
	if _, listed := s.cache.List.Machine(s.cache.Self.Host); !listed && s.cache.Settings != nil && len(s.cache.Edits) > 0 {
		return // the seeds may yet refuse its new name
	}
	data, err := json.Marshal(s.cache)
	if err == nil && !bytes.Equal(data, s.saved) {
		err = s.folder.Write(datadir.MachinesFile, data)
	}
	if err == nil {
		s.saved = data
	} else if !s.failing {
		slog.Error("the data folder cannot note the list of machines", "err", err)
	}
	s.failing = err != nil
}
