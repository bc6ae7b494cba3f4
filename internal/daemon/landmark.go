package daemon

import (
	"log/slog"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// This file compares the data folder with what the machine remembers of its path: see [datadir.Landmark].

func (m *machine) leaveLandmark() {
	if err := m.folder.LeaveLandmark(m.cluster); err != nil {
		slog.Warn("this machine keeps no landmark, so it could not tell that its data volume was reverted or unmounted: set XDG_STATE_HOME to a folder on another volume", "cause", err)
	}
}

// checkFormer refuses a lone machine's founding where a cluster has run that `mayfly init` did not know of.
// The folder may have gone back to before that one's founding.
func (m *machine) checkFormer(card datadir.Card) error {
	former := datadir.ReadLandmark(m.Data)
	founds := m.founding && m.cluster == "" && card.Origin == stamp.Origin{}
	if founds && former.Cluster != "" && !slices.Contains(card.Replaces, former.Cluster) {
		return former.Objection()
	}
	return nil
}

// dateAfterFormer has a restored cluster's indexes leap past those of the last that ran here, though the clock has since gone back.
func (m *machine) dateAfterFormer() {
	m.restored = max(m.restored, datadir.ReadLandmark(m.Data).RanUntil())
}

// isCopy reports whether a folder with this card may have left its original where that can still run. A copy that has
// taken the original's place has not: one at its path on the same machine, or under its name among several machines.
func (m *machine) isCopy(card datadir.Card) bool {
	if card.Path != m.Data {
		return true
	}
	sameMachine := datadir.RanHere(m.Data, card.Birth) || !m.IsLone() && m.cached.Self.Host == m.self
	return card.Birth != "" && card.Birth != datadir.BirthOf(m.Data) && !sameMachine
}
