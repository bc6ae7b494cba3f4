package daemon

import (
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

func TestOnlyAMachineThatHasNeverRunAsksToBeAdmitted(t *testing.T) {
	for name, fill := range map[string]func(*datadir.Folder) error{
		"has run":      func(f *datadir.Folder) error { return f.WriteCard(datadir.Card{Cluster: "ours", LastInstance: "last"}) },
		"was restored": func(f *datadir.Folder) error { return f.WriteCard(datadir.Card{Origin: stamp.Origin{Cluster: "ours"}}) },
		"has a disk": func(f *datadir.Folder) error {
			return stamp.Stamp{Cluster: "ours", Number: 7}.ApplyToFolder(filepath.Join(f.Path(), "store-7"))
		},
	} {
		m := machine{Settings: Settings{Data: t.TempDir()}}
		folder, err := datadir.Lock(m.Data)
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Unlock()
		if err := folder.WriteCard(datadir.Card{Cluster: "ours"}); err != nil || !m.isNew() {
			t.Fatalf("a join that was cut short cannot go on: %v", err)
		}
		if err := fill(folder); err != nil || m.isNew() {
			t.Errorf("a machine that %s may ask to be admitted: %v", name, err)
		}
	}
}
