package backup

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// lockIf makes a folder if need be, and locks it, unless check refuses it.
func lockIf(dir string, check func(dir string) error) (*datadir.Folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	locked, err := datadir.Lock(dir)
	if err != nil {
		return nil, err
	}
	if err := check(dir); err != nil {
		locked.Unlock()
		return nil, err
	}
	return locked, nil
}

func checkEmpty(dir string) error {
	files, err := filesIn(dir)
	if len(files) > 0 {
		return errNotEmpty(dir, files[0])
	}
	return err
}

func errNotEmpty(dir, file string) error {
	return fmt.Errorf("%s is not empty, it has %s: move it aside, or name another folder", dir, file)
}

// filesIn lists the files under dir. Folders do not count, since volumes may be mounted on them.
func filesIn(dir string) (files []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.Name() == "lost+found":
			return fs.SkipDir
		case !d.IsDir():
			files = append(files, path)
		}
		return nil
	})
	return files, err
}

// byUp is the content of a datadir.RestoringFile that a waiting `up` has written.
const byUp = "up\n"

var filesOfAWaitingUp = []string{datadir.CAFile, datadir.MachinesFile, datadir.SecretFile, datadir.UptimeFile}

// Abandon takes back an unfinished restore by a waiting `up`, if a locked folder has one, so that it can wait again.
func Abandon(data string) error {
	note := filepath.Join(data, datadir.RestoringFile)
	if found, _ := os.ReadFile(note); string(found) != byUp {
		return nil
	}
	if err := clearUnfinished(data, filesOfAWaitingUp...); err != nil {
		return err
	}
	return os.Remove(note)
}

// clearUnfinished removes what a restore has left that was cut short. It refuses a folder
// that has anything else than some spared files, such as a disk which has been mounted there since.
func clearUnfinished(dir string, spared ...string) error {
	files, err := filesIn(dir)
	if err != nil {
		return err
	}
	unfinished := slices.Contains(files, datadir.RestoringFile)
	var records, stamps []string
	for _, file := range files {
		folder, name := path.Split(strings.TrimSuffix(file, stamp.Unfinished))
		found, _ := stamp.ReadFolder(filepath.Join(dir, folder)) // one that cannot be read is not a restore's
		//guard:repeated-restore-clears-only-its-own-files found != stamp.Stamp{}
		isRestores := found.Origin.Backup != ""
		switch {
		case folder == "" && (name == datadir.RestoringFile || slices.Contains(spared, name)):
		case unfinished && name == stamp.File && (isRestores || strings.HasSuffix(file, stamp.Unfinished)):
			stamps = append(stamps, file)
		case unfinished && (isRestores || folder == "" && name == datadir.CardFile):
			records = append(records, file)
		default:
			return errNotEmpty(dir, file)
		}
	}
	for _, file := range append(records, stamps...) { // in this order, so that it can be cut short too
		if err := os.Remove(filepath.Join(dir, file)); err != nil {
			return err
		}
	}
	return nil
}
