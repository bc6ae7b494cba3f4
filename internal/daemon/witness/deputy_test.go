package witness

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// withDeputies returns five seeds whose shards run, and have control ports. Every folder has their first counts.
func withDeputies(t *testing.T, more ...topology.Roles) (site []*machine, shards []*running) {
	site = newSite(t, fiveAnd(more...)...)
	var ports []*httptest.Server
	for i, m := range site[:5] {
		ports = append(ports, httptest.NewUnstartedServer(nil))
		t.Cleanup(ports[i].Close)
		m.cfg.Topology().Servers[topology.Store][i].Control = ports[i].Listener.Addr().String()
	}
	for i, m := range site[:5] {
		shards = append(shards, m.run(newVolume(t)))
		ports[i].Config.Handler = shards[i].deputy()
		ports[i].Start()
	}
	for _, m := range site {
		for i, r := range shards {
			m.mirror.Load().hear(report{i: r.history})
		}
		m.mirror.Load().Save()
	}
	return site, shards
}

// hangAll has every `up` hang, and each shard but one know that.
func hangAll(site []*machine, shards []*running, but *running) (wake func()) {
	var wakes []func()
	for i, m := range site {
		if wakes = append(wakes, m.freeze()); shards[i] != but {
			shards[i].lookout.forsaken.Store(shards[i].lookout.given.Load().Proxy)
		}
	}
	return func() {
		for _, wake := range wakes {
			wake()
		}
	}
}

// Bug A38.
func TestAShardServesWhileEveryWitnessHangs(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"wake", "are killed"} {
		t.Run("and they "+how, func(t *testing.T) {
			t.Parallel()
			site, shards := withDeputies(t)
			r := shards[1]
			old, wake := r.Store.(*volume).copy(), hangAll(site, shards, r)
			r.counts(1)
			r.eventuallyAnswers("while they hang")

			// Its machine goes back whole, so only the deputies have heard of that count.
			site[1].dir = t.TempDir()
			site[1].cfg.Folder = golden.Must(datadir.Lock(site[1].dir))
			t.Cleanup(site[1].cfg.Folder.Unlock)
			powerOn(site[1])
			if wake(); how == "are killed" {
				powerOn(site...)
			}
			site[1].mustJudge(old).mustBeLost()
		})
	}
}

func TestADeputyStopsAShardThatHasGoneBack(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t)
	resume := site[1].snapshotMemory(shards[1], shards[1].Store.(*volume))
	shards[1].counts(3)
	for _, m := range site {
		m.mirror.Load().Save()
	}
	hangAll(site, shards, nil)
	if err := resume().step(); !errors.Is(err, store.ErrRestarted) {
		t.Error("an old disk serves, with", err)
	}
}

func (r *running) toSave(m rollback.Mark) rollback.Question {
	s := rollback.Standing{Shard: r.cfg.Number, Run: r.history.last().Boot, Count: r.history.Count(), Mark: m}
	return rollback.Question{Duty: rollback.ToSave, Standings: []rollback.Standing{s}}
}

func TestWhichStepsADeputySaves(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t)
	r := shards[1]
	k := rollback.Mark{Step: 90}
	tell := func() (saved rollback.Mark, err error) {
		a, err := call(t.Context(), r.others, r.lookout.given.Load().Proxy.Deputies["m0"], r.toSave(k))
		return a.Saved, err
	}
	_, err := tell()
	says(t, err, "no deputy")

	hangAll(site, shards, nil)
	for ; k.Step >= 80; k.Step -= 10 {
		if saved, err := tell(); err != nil || saved.Step != 90 || recalled(site[0].dir)[1].last().Step != 90 {
			t.Errorf("after step %d it has saved %v, %v", k.Step, saved, err)
		}
	}
	if err := site[0].mirror.Load().remember(report{1: r.history.Renew(7)}); err != nil {
		t.Fatal(err)
	}
	if _, err := tell(); err == nil {
		t.Error("it saves the step of a shard that has been replaced")
	}
}

// Bugs TT3 and TX2. A seed that has been restored refuses the old cluster's calls, and any `up` of that would stop for it.
func TestThereAreNoDeputiesWhileAMachineRefusesTheCounts(t *testing.T) {
	t.Parallel()
	for range 10 { // on a busy machine the refusal may be late; each try begins afresh, so the first must suffice
		site, shards := withDeputies(t)
		r := shards[1]
		hangAll(site[1:], shards[1:], nil)
		site[0].joining.Store(true)
		stopped := func() bool { return r.step() != nil && r.lookout.forsaken.Load() == nil }
		if !stopped() {
			continue
		}
		site[0].freeze()
		time.Sleep(rollback.Remembered)
		if !stopped() {
			t.Error("the old cluster sells again once that machine is silent")
		}
		return
	}
	t.Error("the old cluster sells on")
}

// Bug TT4.
func TestADeputysFileOutlivesAFlippedBit(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t)
	p := &deputy{folder: func(bool) string { return site[0].dir }}
	golden.Must(p.answer(t.Context(), shards[1].toSave(rollback.Mark{Step: 90})))
	path := filepath.Join(site[0].dir, datadir.DeputyFile)
	file := golden.Must(os.ReadFile(path))
	for i := range file {
		file[i] ^= 1
		golden.Must(0, os.WriteFile(path, file, 0o600))
		if known, err := Recall(site[0].dir); err != nil || known[1].last().Step != 90 {
			t.Fatalf("with byte %d damaged, the folder recalls %v, %v", i, known, err)
		}
		file[i] ^= 1
	}
}

// Bug TT6.
func TestTheShardOfTheLastUpThatRunsServes(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t)
	hangAll(site[1:], shards[1:], nil)
	knownissue.Expect(t, "TT6", "can be reached", shards[0].step())
}

// The shard's own `up` runs and so does one other, but six machines need four saves.
func TestDeputiesSaveMarksWhileMostUpsHang(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t, withGateway)
	s := shards[0].stepping()
	for i, m := range site[1:5] {
		m.freeze()
		shards[1+i].counts(1)
	}
	s.confirms()
}
