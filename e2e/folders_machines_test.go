package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// oldSite has the shape of the old folders of several machines. Its stores are disks, unless flags name another.
func oldSite(t *testing.T, routes int, flags ...string) site {
	settings := fmt.Sprintf("routes = %d\nlog-retention = %q", routes, keepHistory[1])
	if flags != nil {
		settings += fmt.Sprintf("\nstore = [%q]", flags[1])
	}
	return newSite(t, fiveMachines(t, settings, "mailboxes = 1"))
}

func recordMachines(t *testing.T, into string) {
	mustBeNew(t, into)
	s := oldSite(t, 2)
	s.state = t.TempDir()
	machines := s.foundAll()
	r := &recorder{cluster: machines[0]}
	check(t, r.WaitReady(deadline(t)))
	r.tradeBriefly(func() { // which makes a streak
		machines[3].Kill()
		check(t, machines[3].Restart(deadline(t)))
	})
	killAll(machines)
	for i, m := range machines {
		m.saveFolder(filepath.Join(into, "machines", fmt.Sprint(i+1)))
	}
	r.saveAnswers(into)
}

func TestOldDataFoldersOfFiveMachinesGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	if *folderToRecord != "" {
		recordMachines(t, filepath.Join(oldFolders, *folderToRecord+"-machines"))
	}
	network := regexp.MustCompile(`\b127\.\d+\.\d+\.`)
	eachOldFolder(t, "machines", func(t *testing.T, old oldFolder) {
		s := oldSite(t, 0, old.stores(t)...)
		if list, err := os.ReadFile(old.path("machines/1/" + datadir.MachinesFile)); err == nil {
			// Its catalog lists the machines, so they keep their addresses.
			s.network, s.state = string(network.Find(list)), t.TempDir()
			check(t, os.WriteFile(s.file(), network.ReplaceAll(must(os.ReadFile(s.file())), []byte(s.network)), 0o600))
		}
		for i := range 5 {
			old.install(t, fmt.Sprint("machines/", i+1), s.data(i), s.state)
			card := filepath.Join(s.data(i), datadir.CardFile)
			check(t, os.WriteFile(card, network.ReplaceAll(must(os.ReadFile(card)), []byte(s.network)), 0o600))
		}
		c := s.beginAll()[0]
		c.goesOnFrom(old)
		c.wantFeedAgain(old)
	})
}
