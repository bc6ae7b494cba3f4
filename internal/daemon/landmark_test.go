package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestWhichFoldersCountAsCopies(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir()) // of another machine than the original's
	m := &machine{Settings: Settings{Data: t.TempDir()}}
	if !m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(t.TempDir())}) {
		t.Error("a copy of the files passes for the original")
	}
	if m.isCopy(datadir.Card{Path: m.Data}) {
		t.Error("an older release's folder counts as a copy")
	}
	if m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(m.Data)}) { // so its clone does not either
		t.Error("a volume that has moved to another machine counts as a copy")
	}
}

// Bug TS2.
func TestOnlyACopyOfAFolderThatRanHereTakesItsPlace(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	m := &machine{Settings: Settings{Data: filepath.Join(t.TempDir(), "data")}}
	var births []string
	for i := range 3 {
		os.Rename(m.Data, fmt.Sprint(m.Data, i))
		golden.Must(0, os.Mkdir(m.Data, 0o700))
		folder := golden.Must(datadir.Lock(m.Data))
		golden.Must(0, errors.Join(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours")))
		folder.Unlock()
		births = append(births, datadir.BirthOf(m.Data))
	}
	if m.isCopy(datadir.Card{Path: m.Data, Birth: births[0]}) {
		t.Error("a folder that is put back a second time counts as a copy")
	}
	if !m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(t.TempDir())}) {
		t.Error("a copy from another machine passes for the original")
	}
}
