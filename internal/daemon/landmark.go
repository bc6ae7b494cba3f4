package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// This file compares the data folder with what the machine remembers of its path: see [datadir.Landmark].

func (m *machine) leaveLandmark(list members.List) {
	if err := m.folder.LeaveLandmark(m.cluster); err != nil {
		slog.Warn("this machine keeps no landmark, so it could not tell that its data volume was reverted or unmounted: set XDG_STATE_HOME to a folder on another volume", "cause", err)
	}
	m.memos.copier.Store(nil)
	m.memos.write(list)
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

// tracer returns an instance.Config.Trace, which also searches the landmarks that the origin had.
func (m *machine) tracer(originLandmarks string) func(origin string) instance.Trace {
	data, basePort, places := m.Data, m.ports.basePort, []string{datadir.Landmarks(m.Data), originLandmarks}
	return func(origin string) (t instance.Trace) {
		// Machines that have this one's port are asked there. A lone machine has none, and shares no secret with those that it asks.
		competes := func(l datadir.Found, c datadir.Card) bool {
			isKin := instance.InFamilyOf(origin, c.Cluster, c.Origin.Cluster) || c.Origin.Cluster != "" && l.HasHad(origin) // or restored in its place
			return (c.Alone || c.BasePort == 0 || c.BasePort != basePort) && (c.Cluster == origin || !c.Trial && isKin)
		}
		var ran, remembers, mayRun bool
		for _, l := range datadir.LandmarksIn(places...) {
			running := l.Running()
			for dir, card := range running {
				if competes(l, card) {
					t.Running, t.Dir = card.Cluster, dir
				}
			}
			if l.HasHad(origin) {
				ran, mayRun = ran || l.IsMounted(), mayRun || len(running) > 0
			}
			remembers = remembers || len(l.Memo(origin).Machines) > 0
			//guard:later-cluster-hides-no-memo l.Clusters() => []string{l.Cluster}
			for _, cluster := range l.Clusters() {
				if cluster == origin || (l.Path == data || l.HasHad(origin)) && instance.InFamilyOf(origin, cluster, "") {
					t.Machines = append(t.Machines, l.Memo(cluster).Machines...)
				}
			}
		}
		t.Stopped, t.Vacated = ran && !mayRun, remembers && !mayRun
		return t
	}
}

// originControls returns an instance.Config.OriginControls. One of several machines that has lost its card
// knows only that the origin had it, or so it claims. Its landmark must then bear that out, and name the rest.
func (m *machine) originControls(card datadir.Card, own string) []string {
	//guard:machine-without-a-card-counts-as-an-old-one false
	if len(card.OriginControls) == 0 && !card.OriginUnplaced && !m.IsLone() {
		return []string{own}
	}
	return card.OriginControls
}

// A memoWriter keeps the landmark's datadir.Memo. A restore on this machine then finds a cluster that has moved to others since its backup.
type memoWriter struct {
	dir    string
	at     func(host string, offset int) string
	copier atomic.Pointer[datadir.Copier] // is replaced with each landmark, since one that has found none writes no more
}

func (w *memoWriter) write(l members.List) {
	if l.Alone {
		return
	}
	memo := datadir.Memo{Retention: l.Settings[members.LogRetention].Value}
	for _, host := range instance.Holders(l) {
		memo.Machines = append(memo.Machines, w.at(host, 0))
	}
	w.copier.CompareAndSwap(nil, new(datadir.Copier))
	w.copier.Load().Do(w.dir, 0, memo.Write)
}

// rememberedRetention returns the --log-retention with which the origin last ran at the folder's path, or 0.
func (m *machine) rememberedRetention() time.Duration {
	for _, l := range datadir.LandmarksIn(datadir.Landmarks(m.Data)) {
		if l.Path == m.Data && l.Cluster == m.origin.Cluster {
			return l.Memo(l.Cluster).Retention
		}
	}
	return 0
}

// foundAlone founds a lone machine's cluster. Two restores that looked for each other at once would each find
// nothing, so they take turns. This one's ends with release, which must wait for its landmark.
// They meet among the origin's landmarks, if those are on this host, since their own may differ.
func (m *machine) foundAlone(ctx context.Context, member *instance.Member) (release func(), err error) {
	release = func() {}
	card, _ := datadir.ReadCard(m.Data) // recallCluster has read it
	meetsThere := slices.ContainsFunc(datadir.LandmarksIn(card.OriginLandmarks), func(l datadir.Found) bool { return l.HasHad(m.origin.Cluster) })
	if m.origin.Cluster != "" && !m.order.Trial {
		landmarks := datadir.Landmarks(m.Data)
		if meetsThere {
			landmarks = card.OriginLandmarks
		}
		if release, err = datadir.HoldFamily(landmarks, group.Family(m.origin.Cluster)); err != nil {
			err = instance.OriginError(fmt.Sprintf("another restore of cluster %s is being founded on this host, and both would sell the same seats", m.origin.Cluster))
		}
	}
	if err == nil {
		_, err = member.Found(ctx, m.order) // prepare has seen that it was told to
	}
	if err == nil && meetsThere && !m.order.Trial {
		if err := m.folder.LeaveLandmarkIn(card.OriginLandmarks, m.cluster); err != nil {
			slog.Warn("another restore of the same backup might not find this cluster", "cause", err)
		}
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
