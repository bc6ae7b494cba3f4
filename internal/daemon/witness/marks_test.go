package witness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/rollback"
)

func TestAMarkIsSavedInTheFileThatHasTheNameNow(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, datadir.StepsFile)
	var f markFile
	defer f.close()
	for i, harm := range []func() error{
		func() error { return nil },
		func() error { return os.Remove(path) },
		func() error { return errors.Join(os.Rename(path, path+".old"), os.WriteFile(path, nil, 0o600)) },
	} {
		k := mark{Boot: 7, Mark: rollback.Mark{Step: rollback.Step(i + 1)}}
		if err := errors.Join(harm(), f.save(dir, k)); err != nil {
			t.Fatal(err)
		}
		if marks, err := readMarks(dir); err != nil || len(marks) == 0 || marks[0] != k {
			t.Errorf("after save %d the folder has %v, or fails with %v", i, marks, err)
		}
	}
}
