package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/proto/group"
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

// neighbor returns an instance.Config.Neighbor. A lone machine has no port that a backup could name, and shares no
// secret with the machines that it asks. So where either cluster is one, the landmarks are searched too.
func neighbor(isLone bool, landmarks ...string) func(origin string) (cluster, dir string) {
	return func(origin string) (cluster, dir string) {
		competes := func(c datadir.Card) bool {
			return (isLone || c.Alone) && (c.Cluster == origin || !c.Trial && instance.InFamilyOf(origin, c.Cluster, c.Origin.Cluster))
		}
		for _, place := range landmarks {
			for dir, card := range datadir.Running(place, competes) {
				return card.Cluster, dir
			}
		}
		return "", ""
	}
}

// foundAlone founds a lone machine's cluster. Two restores that looked for each other at once would each find
// nothing, so they take turns. This one's ends with release, which must wait for its landmark.
func (m *machine) foundAlone(ctx context.Context, member *instance.Member) (release func(), err error) {
	release = func() {}
	if m.origin.Cluster != "" && !m.order.Trial {
		if release, err = m.folder.HoldFamily(group.Family(m.origin.Cluster)); err != nil {
			err = instance.OriginError(fmt.Sprintf("another restore of cluster %s is being founded on this host, and both would sell the same seats", m.origin.Cluster))
		}
	}
	if err == nil {
		_, err = member.Found(ctx, m.order) // prepare has seen that it was told to
	}
	if _, ok := errors.AsType[instance.OriginError](err); ok {
		err = fmt.Errorf("%w. Give such a flag to `mayfly init --data %s`, and start `up` again", err, m.Data)
	}
	return release, err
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
