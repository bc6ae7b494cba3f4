package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// An old data folder has its landmark beside it, if it had one. Both name the folder's path by a placeholder.
const landmarkSuffix, placeholder = ".landmark", "/the/data/folder"

func landmarkOf(state, dir string) string {
	return filepath.Join(state, "mayfly", fmt.Sprintf("%.12x", sha256.Sum256([]byte(dir))))
}

// copyMachine copies a data folder and its landmark, and replaces the path that they name.
func copyMachine(t *testing.T, dir, landmark, toDir, toLandmark, path, toPath string) {
	check(t, os.CopyFS(toDir, os.DirFS(dir)))
	if _, err := os.Stat(landmark); err != nil {
		return // none is older than 0.3.0
	}
	check(t, os.CopyFS(toLandmark, os.DirFS(landmark)))
	for _, file := range []string{filepath.Join(toDir, datadir.CardFile), filepath.Join(toLandmark, "landmark.json")} {
		check(t, os.WriteFile(file, bytes.ReplaceAll(must(os.ReadFile(file)), []byte(path), []byte(toPath)), 0o600))
	}
}

// install puts one of the old folder's data folders at a path, as if it had last run there.
func (f oldFolder) install(t *testing.T, name, dir, state string) {
	copyMachine(t, f.path(name), f.path(name+landmarkSuffix), dir, landmarkOf(state, dir), placeholder, dir)
}

// A volume that has gone back to before the founding must not become an empty ledger.
func TestOldLandmarksKeepANewClusterFromTheirPath(t *testing.T) {
	t.Parallel()
	eachOldFolder(t, "data"+landmarkSuffix, func(t *testing.T, old oldFolder) {
		dir := filepath.Join(t.TempDir(), "data")
		succeeds(t, "founds a new cluster", "init", "--data", dir)
		check(t, os.CopyFS(landmarkOf(stateHome(), dir), os.DirFS(old.path("data"+landmarkSuffix))))
		id := must(datadir.ReadCard(old.path("data"))).Cluster
		fails(t, "cluster "+id+" has run in", "up", "--data", dir, "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	})
}
