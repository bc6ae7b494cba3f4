package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// Init lets the next `up` of a lone machine found a cluster in dir. It refuses a
// folder that shows any sign of a cluster, and may be repeated until there is one.
// It also refuses the path of a cluster whose folder is away, unless replaces names that, and one whose volume is not mounted.
// A restored folder is told the same way of an origin that is off, or that it is for a trial.
func Init(dir string, trial bool, replaces ...string) error {
	if dir == "" {
		return errors.New("--data must name a folder")
	}
	path, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	found, _ := ReadCard(dir)
	isRestored := found.Origin != stamp.Origin{}
	if trial && !isRestored {
		return fmt.Errorf("--trial is for a folder that `mayfly restore` has made, and %s is none", dir)
	}
	//guard:no-empty-ledger-while-a-volume-is-unmounted point != "" => point == "none"
	if point := Unmounted(path); point != "" && !isRestored && found.Cluster == "" {
		return fmt.Errorf("%s has a volume for %s, which is not mounted, and may hold a cluster: mount it", fstab, point)
	}
	if former := ReadLandmark(path); !isRestored && former.Cluster != "" && !slices.Contains(replaces, former.Cluster) {
		if found.Cluster == "" && former.IsAway() {
			return former.Objection()
		}
		replaces = append(replaces, former.Cluster)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	folder, err := Lock(dir)
	if err != nil {
		return err
	}
	defer folder.Unlock()
	switch card, err := ReadCard(dir); {
	case err == nil && card.Cluster != "":
		return fmt.Errorf("the cluster exists already: %s belongs to cluster %s", dir, card.Cluster)
	case err == nil && !card.Founding:
		return fmt.Errorf("%s is one of several machines' folders: start them all, and run `mayfly init --admin ADDRESS`", dir)
	case err == nil:
		card.Replaces, card.Trial = append(card.Replaces, replaces...), card.Trial || trial
		return folder.WriteCard(card)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if _, err := os.Stat(filepath.Join(dir, e.Name(), stamp.File)); err == nil || e.Name() == ProgressFile || e.Name() == SpareProgressFile {
			return fmt.Errorf("the cluster exists already: %s has lost its %s, but holds %s. See `mayfly up --cluster-id`", dir, CardFile, e.Name())
		}
	}
	return folder.WriteCard(Card{Founding: true, Replaces: replaces})
}
