package datadir

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// A folder cannot tell that its own volume is old, or not mounted. So a machine keeps a landmark
// for each path of a data folder, in its user's state directory:
//
//	mayfly/HASH/landmark.json  which cluster last ran at that path, and on which volume
//	mayfly/HASH/CLUSTER/       copies of the folder's progress and progress.*, a Memo, and an empty file for each folder that has run there
//	mayfly/family-HEX/         empty, and locked while a lone machine founds a restored cluster
//
// A landmark only adds to what is known. Only a start waits for one, and nothing fails for want of one.

const landmarkFile, memoFile = "landmark.json", "memo.json"

// HeardFile, among a landmark's copies, has the last two runs of each shard that the machine has heard of first hand.
const HeardFile = ProgressFile + ".heard"

// A Landmark says what last ran at a path on this machine. It is zero if nothing is known to have.
type Landmark struct {
	Path    string `json:"path"`
	Cluster string `json:"cluster"`
	Birth   string `json:"birth"`  // of the folder: see BirthOf
	Volume  string `json:"volume"` // the mount point above it, and its birth
	// Restored is as in the folder's card.
	Restored int64 `json:"restored,omitempty"`
}

// landmarksOf returns where the landmark of an absolute path is kept.
func landmarksOf(dir string) (string, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		state = filepath.Join(home, ".local", "state")
	}
	if inside, err := filepath.Rel(dir, state); err != nil || filepath.IsLocal(inside) {
		return "", fmt.Errorf("%s is not outside the data folder", state)
	}
	return placeIn(filepath.Join(state, "mayfly"), dir), nil
}

func placeIn(landmarks, dir string) string {
	return filepath.Join(landmarks, fmt.Sprintf("%.12x", sha256.Sum256([]byte(dir))))
}

// ReadLandmark returns the landmark of an absolute path.
func ReadLandmark(dir string) Landmark {
	place, err := landmarksOf(dir)
	if err != nil {
		return Landmark{}
	}
	return landmarkIn(place)
}

func landmarkIn(place string) (l Landmark) {
	if data, err := os.ReadFile(filepath.Join(place, landmarkFile)); err != nil || json.Unmarshal(data, &l) != nil {
		return Landmark{}
	}
	return l
}

// Landmarks returns the folder that has the landmark of an absolute path, and those of others, or "" if it can have none.
func Landmarks(dir string) string {
	place, err := landmarksOf(dir)
	if err != nil {
		return ""
	}
	return filepath.Dir(place)
}

// A Found is a landmark, with the place where it is kept.
type Found struct {
	Landmark
	place string
}

// LandmarksIn returns all that some folders of Landmarks have.
func LandmarksIn(folders ...string) (all []Found) {
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(folders))) {
		places, _ := os.ReadDir(folder)
		for _, e := range places {
			place := filepath.Join(folder, e.Name())
			if l := landmarkIn(place); l.Cluster != "" {
				all = append(all, Found{l, place})
			}
		}
	}
	return all
}

// Running returns the cards, by path, of the folders in which a cluster runs: the one at the landmark's path, and its own under another name.
func (l Found) Running() map[string]Card {
	running := map[string]Card{}
	for _, dir := range append(l.renamed(), l.Path) {
		if card, _ := ReadCard(dir); card.Cluster != "" && isInUse(dir) {
			running[dir] = card
		}
	}
	return running
}

// HasHad reports whether a cluster has ever run at the landmark's path.
func (l Found) HasHad(cluster string) bool {
	_, err := os.Stat(filepath.Join(l.place, filepath.Base(cluster)))
	return err == nil
}

// Clusters returns all that have run at the landmark's path.
func (l Found) Clusters() (clusters []string) {
	entries, _ := os.ReadDir(l.place)
	for _, e := range entries {
		if e.IsDir() {
			clusters = append(clusters, e.Name())
		}
	}
	return clusters
}

// A Memo is what a restore needs from the list of machines, which may be lost with the folder.
type Memo struct {
	Machines  []string      `json:"machines"` // the control addresses of the seeds, and of all others with a shard
	Retention time.Duration `json:"retention,omitempty"`
}

// Memo returns the last of a cluster that has run at the landmark's path.
func (l Found) Memo(cluster string) (m Memo) {
	data, _ := os.ReadFile(filepath.Join(l.place, filepath.Base(cluster), memoFile))
	json.Unmarshal(data, &m) // a landmark only adds to what is known
	return m
}

// Write puts the memo among a folder's [Copies].
func (m Memo) Write(copies string) error {
	data, _ := json.Marshal(m)
	if was, _ := os.ReadFile(filepath.Join(copies, memoFile)); bytes.Equal(was, data) {
		return nil
	}
	return stamp.WriteFile(copies, memoFile, data)
}

// HoldFamily keeps those who share a folder of Landmarks from founding a cluster of a family, until release is called. By
// then the caller's landmark must be there for them to find. The error is ErrInUse or nil.
func HoldFamily(landmarks, family string) (release func(), _ error) {
	if landmarks == "" {
		return func() {}, nil
	}
	place := filepath.Join(landmarks, fmt.Sprintf("family-%x", family))
	os.MkdirAll(place, 0o700) // or else no landmark can be left either
	switch held, err := Lock(place); {
	case err == nil:
		return held.Unlock, nil
	case errors.Is(err, ErrInUse):
		return func() {}, ErrInUse
	}
	return func() {}, nil
}

// isInUse holds a free folder for a moment, which an `up` that is starting waits out. Two that look at once share it.
func isInUse(dir string) bool {
	folder, err := lock(dir, syscall.LOCK_SH)
	if err == nil {
		folder.Unlock()
	}
	return errors.Is(err, ErrInUse)
}

// LeaveLandmark notes that a cluster runs in the folder.
func (f *Folder) LeaveLandmark(cluster string) error {
	place, err := landmarksOf(f.Path())
	if err != nil {
		return err
	}
	return f.LeaveLandmarkIn(filepath.Dir(place), cluster)
}

// LeaveLandmarkIn is LeaveLandmark for any folder of Landmarks.
func (f *Folder) LeaveLandmarkIn(landmarks, cluster string) error {
	place := placeIn(landmarks, f.Path())
	if err := os.MkdirAll(filepath.Join(place, cluster), 0o700); err != nil {
		return err
	}
	card, _ := ReadCard(f.Path())
	l := Landmark{f.Path(), cluster, BirthOf(f.Path()), volumeOf(f.Path()), card.Restored}
	if err := os.WriteFile(filepath.Join(place, cluster, birthFile(l.Birth)), nil, 0o600); err != nil {
		return err
	}
	if landmarkIn(place) == l {
		return nil
	}
	data, _ := json.Marshal(l)
	return stamp.WriteFile(place, landmarkFile, append(data, '\n'))
}

func birthFile(birth string) string { return fmt.Sprintf("folder-%.12x", sha256.Sum256([]byte(birth))) }

// RanHere reports whether the cluster of a data folder has run at its path on this machine, in a folder with a birth.
func RanHere(dir, birth string) bool {
	copies := Copies(dir)
	if copies == "" {
		return false
	}
	_, err := os.Stat(filepath.Join(copies, birthFile(birth)))
	return err == nil
}

// disownLandmark keeps a folder that is new to a cluster from knowing at first hand what an
// earlier one at its path heard. That may have run in a copy of the cluster, which has the same ID.
func (f *Folder) disownLandmark(cluster string) {
	place, err := landmarksOf(f.Path())
	if err != nil || cluster == "" {
		return
	}
	if last, err := ReadCard(f.Path()); last.Cluster != "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err := os.Remove(filepath.Join(place, cluster, HeardFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the landmark of an earlier data folder cannot be changed: delete it if that ran in a copy of the cluster", "err", err)
	}
}

// retireLandmark has it forget the runs that an operator has given up, by restoring the folder with the oldest release since. That keeps the
// cluster's ID, and knows no landmark. A volume that has only been reverted shows no restore that is later than the landmark.
func (f *Folder) retireLandmark() {
	last, err := ReadCard(f.Path())
	if err != nil || last.Format != oldestFormat {
		return
	}
	l, copies := ReadLandmark(f.Path()), Copies(f.Path())
	//guard:only-later-restore-retires-landmark last.Restored <= max(l.Restored, l.RanUntil()) => false
	if copies == "" || l.Cluster != last.Cluster || last.Restored <= max(l.Restored, l.RanUntil()) {
		return
	}
	slog.Warn("the data folder has been restored by an older release since this one ran here, so its landmark starts again", "landmark", copies)
	files, _ := os.ReadDir(copies)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), ProgressFile) {
			os.Remove(filepath.Join(copies, file.Name())) // or else the shards are refused, and say why
		}
	}
}

// Copies returns where the machine keeps copies of a data folder's files, or "" if
// it does not know that the folder's cluster has run at that path.
func Copies(dir string) string {
	card, unread := ReadCard(dir)
	place, err := landmarksOf(dir)
	if errors.Join(unread, err) != nil || card.Cluster == "" {
		return ""
	}
	place = filepath.Join(place, card.Cluster)
	if _, err := os.Stat(place); err != nil {
		return ""
	}
	return place
}

// IsAway reports whether the cluster's folder, which is not at its path, may still exist. It has
// been deleted only if its volume is mounted, and has it under no other name beside that path.
func (l Landmark) IsAway() bool {
	if l.Cluster == "" {
		return false
	}
	//guard:folder-whose-volume-is-missing-is-not-deleted !l.IsMounted() => false
	return !l.IsMounted() || len(l.renamed()) > 0
}

// IsMounted reports whether the path is on the volume that it was. That one may otherwise be in use on another machine.
func (l Landmark) IsMounted() bool { return volumeOf(l.Path) == l.Volume }

// renamed returns the other names that the cluster's folder may have beside its path.
func (l Landmark) renamed() (paths []string) {
	parent := filepath.Dir(l.Path)
	siblings, _ := os.ReadDir(parent)
	for _, e := range siblings {
		if path := filepath.Join(parent, e.Name()); e.IsDir() && path != l.Path && BirthOf(path) == l.Birth {
			paths = append(paths, path)
		}
	}
	return paths
}

// Earlier returns the other clusters that have run at the path.
func (l Landmark) Earlier() []string {
	place, err := landmarksOf(l.Path)
	if err != nil || l.Cluster == "" {
		return nil
	}
	return slices.DeleteFunc(Found{l, place}.Clusters(), func(cluster string) bool { return cluster == l.Cluster })
}

// RanUntil returns when the cluster was last seen to run, by the clock of that time, in Unix milliseconds, or 0.
func (l Landmark) RanUntil() int64 {
	place, err := landmarksOf(l.Path)
	if err != nil {
		return 0
	}
	saved, err := os.Stat(filepath.Join(place, l.Cluster, ProgressFile))
	if err != nil {
		return 0
	}
	return saved.ModTime().UnixMilli()
}

// Objection says why no cluster is founded at the path of a lone machine's landmark.
func (l Landmark) Objection() error {
	return fmt.Errorf("cluster %s has run in %s: mount its volume, or put its folder back. To give it up for an empty ledger, run `mayfly init --data %[2]s --replace %[1]s`", l.Cluster, l.Path)
}

// volumeOf names the volume on which a path is, or would be made.
func volumeOf(path string) string {
	for {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		parent := filepath.Dir(path)
		if parent == path || isMountPoint(path) {
			return path + " " + BirthOf(path)
		}
		path = parent
	}
}
