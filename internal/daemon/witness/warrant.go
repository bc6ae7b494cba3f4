package witness

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// This file is a disk's wait for silent witnesses, and how a [quorum.Warrant] ends it.
//
// A warrant is given to the shard's `up`, which passes it on with each verdict and receipt. The shard stores it with
// its next count, so nothing is written to a disk that has not been let in.

// WarrantPath is where a machine is posted warrants for its shards, by number.
const WarrantPath = "/v1/progress/warrants"

func (m *Mirror) takeWarrants(warrants map[int]quorum.Warrant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number, w := range warrants {
		if !m.warrants[number].Has(w) {
			slog.Warn("the shard's disk is trusted until it restarts", "shard", number, "without", w.Shards())
			m.warrants[number] = m.warrants[number].Add(w)
		}
	}
}

// warrantOf returns the warrant of the one shard in a report.
func (m *Mirror) warrantOf(r report) quorum.Warrant {
	number, err := r.onlyShard()
	if err != nil {
		return quorum.Warrant{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.warrants[number]
}

// shardsOfSilentSeeds returns the shards of the machines that a disk waits for, or nil unless each
// of those is a seed that gives no sign of life.
func (m *Mirror) shardsOfSilentSeeds(unheard []string, silent []reply[recollection]) (shards []int) {
	t := m.cfg.Topology()
	for _, host := range unheard {
		isDown := slices.ContainsFunc(silent, func(r reply[recollection]) bool { return r.host == host && !m.isJoining(r) })
		//guard:warrant-ends-only-wait-for-silent-seed !isDown && false
		if !isDown || !isAmong(t.Seeds(), host) {
			return nil
		}
		shards = append(shards, t.ShardsOn(host)...)
	}
	return shards
}

// judgeEvery is how often a disk is judged again, while its `up` finds out whether the routes could do without it.
// The first tries come sooner, since those that it waits for are as a rule about to join.
const judgeEvery = 250 * time.Millisecond

// awaitVerdict returns a verdict under which the disk may serve.
func (d *disk) awaitVerdict(ctx context.Context, found entry, boot store.Boot) (Verdict, error) {
	judge := func() (v Verdict, err error) {
		if err = d.call(ctx, judgePath, found.History, &v); err == nil {
			err = d.checkTags(ctx, found, &v)
		}
		// A silent seed can know nothing that the others have not ruled out.
		//guard:proof-ends-only-wait-for-silent-seeds len(v.Absent) > 0 => true
		if len(v.Absent) > 0 && d.spare(found, v) > 0 {
			v.Unheard = nil
		}
		return v, err
	}
	first, err := judge()
	if err != nil || len(first.Unheard) == 0 {
		return first, err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	excused := make(chan error, 1)
	go func() { excused <- d.awaitUnheard(asking, first, found, boot) }()
	for wait := judgeEvery / 10; ; wait = min(wait*3/2, judgeEvery) {
		select {
		case err := <-excused:
			return first, err
		case <-time.After(wait):
		}
		if v, err := judge(); err == nil && len(v.Unheard) == 0 {
			return v, nil
		}
	}
}

// awaitUnheard returns an error while the disk, which has a boot, cannot do without the witnesses that have not answered.
func (d *disk) awaitUnheard(ctx context.Context, v Verdict, found entry, boot store.Boot) error {
	if len(v.Absent) > 0 && v.Warrant.InPlaceOf(boot, v.Absent...) > 0 {
		slog.Warn("the shard starts on a trusted disk, without the word of some seeds", "shard", d.cfg.Number, "seeds", v.Unheard)
		return nil
	}
	// As one of a minority, a disk may be behind. It is not serving, so several cannot count on each other.
	r, err := d.redundancy(ctx)
	switch {
	case err != nil:
		r.Needed = "nobody can say whether its routes could do without it"
	case r.Needed == "":
		return nil
	}
	if err = errSilent(v.Unheard, r.Needed); len(v.Absent) == 0 {
		return err
	}
	return &shard.Vigil{
		Why:    err.Error() + ". To go on without, see `mayfly trust-disks`",
		Shards: v.Absent, Boot: boot, Lost: !found.History.heldRecords() || v.Missed.heldRecords(),
	}
}

// nextWarrant returns the warrant that the store should have, and whether it has yet to be written.
func (d *disk) nextWarrant() (_ quorum.Warrant, isNew bool) {
	given := d.lookout.given.Load().Warrant
	if given.Boot != d.claim.Boot || d.warrant.Has(given) {
		return d.warrant, false
	}
	return given, true
}
