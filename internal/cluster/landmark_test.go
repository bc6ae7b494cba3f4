package cluster

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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
	var err error
	if !m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(m.Data)}) {
		err = errors.New("a clone of the volume passes for the original")
	}
	knownissue.Expect(t, "K107", "passes for the original", err)
}
