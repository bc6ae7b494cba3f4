package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// oldSite has the shape of the old folders of several machines.
func oldSite(t *testing.T, store string, routes int) site {
	settings := fmt.Sprintf("routes = %d\nstore = [%q]\nlog-retention = %q", routes, store, keepHistory[1])
	return newSite(t, fiveMachines(t, settings, "mailboxes = 1"))
}

func TestOldDataFoldersOfFiveMachinesGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	network := regexp.MustCompile(`\b127\.\d+\.\d+\.`)
	eachOldFolder(t, "machines", func(t *testing.T, old oldFolder) {
		s := oldSite(t, old.stores(t)[1], 0)
		for i := range 5 {
			check(t, os.CopyFS(s.data(i), os.DirFS(old.path(fmt.Sprint("machines/", i+1)))))
			card := filepath.Join(s.data(i), datadir.CardFile)
			check(t, os.WriteFile(card, network.ReplaceAll(must(os.ReadFile(card)), []byte(s.network)), 0o600))
		}
		s.beginAll()[0].goesOnFrom(old)
	})
}
