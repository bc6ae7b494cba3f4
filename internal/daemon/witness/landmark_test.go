package witness

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// N1, where only the data volume goes back.
func TestAFolderThatGoesBackIsRaisedByItsLandmark(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for name, later := range map[string]History{
		"a step":  {{Boot: 1, Count: 5}},
		"a count": {{Boot: 1, Count: 6}},
		"a run":   {{Boot: 1, Count: 5, Ended: true}, {Boot: 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			check := func(errs ...error) {
				t.Helper()
				if err := errors.Join(errs...); err != nil {
					t.Fatal(err)
				}
			}
			dir, snapshot := t.TempDir(), t.TempDir()
			folder := golden.Must(datadir.Lock(dir))
			defer folder.Unlock()
			check(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours"))
			m := &Mirror{cfg: Config{Folder: folder}}
			comeTo := func(h History, step rollback.Step) History {
				check(m.write(report{0: h}), m.marks.save(dir, mark{Boot: h.last().Boot, Mark: rollback.Mark{Step: step}}))
				synctest.Wait() // for the copies
				return golden.Must(Recall(dir))[0]
			}
			comeTo(History{{Boot: 1, Count: 5}}, 10)
			check(os.CopyFS(snapshot, os.DirFS(dir)))
			newest := comeTo(later, 11)
			check(os.RemoveAll(dir), os.Rename(snapshot, dir))
			if lost := golden.Must(Recall(dir))[0].lacks(newest); len(lost) > 0 {
				t.Errorf("the machine has forgotten %s: %+v", name, lost)
			}

			check(os.WriteFile(filepath.Join(datadir.Copies(dir), datadir.ProgressFile), []byte("torn"), 0o600))
			if found, err := Recall(dir); err != nil || found[0].Count() != 5 {
				t.Errorf("with a damaged landmark it recalls %+v, %v", found, err)
			}
		})
	}
}

// Bug N1. The snapshots are of stopped shards, so the machine's folder reads just like one from a copy of the cluster.
func TestAMachineThatRestartsAndComesLateKeepsWhatItKnew(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for _, heardItself := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			folder := golden.Must(datadir.Lock(t.TempDir()))
			defer folder.Unlock()
			golden.Must(0, errors.Join(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours")))
			stopped := restart(nil, 1)
			lost, reverted := restart(stopped, 2), restart(stopped, 3)
			m := NewMirror(Config{Folder: folder}, report{0: lost})
			if m.hear(report{1: stopped}); heardItself {
				m.hear(report{0: lost})
			}
			golden.Must(0, m.Save())
			time.Sleep(time.Minute) // for the copies

			m = NewMirror(m.cfg, golden.Must(Recall(folder.Path())))
			switch objects := isBehind(m.hear(report{0: reverted})); {
			case heardItself && !objects:
				t.Error("an old disk serves")
			case !heardItself && objects:
				t.Error("a folder from a copy stops the shard")
			}
		})
	}
}

// Bug TM1. A trial on copied folders has the cluster's ID, and its landmark outlives its folder.
func TestANewFolderKnowsNothingAtFirstHand(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for _, wiped := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			stopped := restart(nil, 1)
			trial, original := restart(stopped, 2), restart(stopped, 3)
			golden.Must(0, witnessIn(dir, report{0: trial, 1: {{Boot: 1, Count: 9}}}))
			if wiped {
				golden.Must(0, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
			}
			if objects := isBehind(witnessIn(dir, report{0: original})); objects == wiped {
				t.Errorf("wiped: %v, objects to the other side of a fork: %v", wiped, objects)
			}
			if !isBehind(witnessIn(dir, report{1: {{Boot: 1, Count: 5}}})) {
				t.Errorf("wiped: %v, and a disk that has plainly gone back serves", wiped)
			}
		})
	}
}

// Bug TM2.
func TestAFolderMovesToWhereItsCopyWasTried(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		from, to := t.TempDir(), t.TempDir()
		stopped := restart(nil, 1)
		trial, original := restart(stopped, 2), restart(stopped, 3)
		golden.Must(0, errors.Join(witnessIn(to, report{0: trial}), witnessIn(from, report{0: original}), os.RemoveAll(to), os.Rename(from, to)))
		moved := report{0: restart(original, 4)}
		refusal := witnessIn(to, moved)
		if err := errors.Join(os.RemoveAll(datadir.Copies(to)), witnessIn(to, moved)); err != nil {
			t.Errorf("with the landmark deleted: %v", err)
		}
		knownissue.Expect(t, "TM2", "seen to come further", refusal)
	})
}

// Bug TS5.
func TestAnOriginalStartsBesideAMachineThatRanItsCopy(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		dir, stopped := t.TempDir(), restart(nil, 1)
		golden.Must(0, errors.Join(witnessIn(dir, report{0: restart(stopped, 2)}), os.RemoveAll(dir), os.Mkdir(dir, 0o700), witnessIn(dir, nil)))
		v, err := Judge(stopped, []Witness{{History: stopped, Vouches: true}, {History: stopped, Vouches: true}, {History: golden.Must(Recall(dir))[0], Vouches: true}}, false)
		if v.Loses("a/1") {
			err = errors.New("the original's disk is behind")
		}
		knownissue.Expect(t, "TS5", "disk is behind", err)
	})
}

// witnessIn runs a witness in dir for as long as it takes to hear a report, and returns its answer.
func witnessIn(dir string, r report) error {
	folder := golden.Must(datadir.Lock(dir))
	defer folder.Unlock()
	golden.Must(0, errors.Join(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours")))
	m := NewMirror(Config{Folder: folder}, golden.Must(Recall(dir)))
	answer := m.hear(r)
	golden.Must(0, m.Save())
	time.Sleep(time.Minute) // for the copies
	return answer
}

// Bug UB1. The older release goes on from a backup under the same ID, and leaves the landmark as it is.
// Its volume may also have been reverted by mistake, which is still found out.
func TestAnUpgradeIsRepeatedAfterTheWayBack(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		restored time.Time
		refused  bool
	}{
		"it has been restored since":         {now.Add(time.Hour), false},
		"it was restored before the upgrade": {now.Add(-time.Hour), true},
		"it has never been restored":         {time.UnixMilli(0), true},
	} {
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			dir, unseen, backup := t.TempDir(), t.TempDir(), restart(nil, 1)
			back := restart(restart(backup, 3), 4)
			golden.Must(0, errors.Join(witnessIn(dir, report{0: restart(backup, 2)}), witnessIn(unseen, report{0: back}), os.RemoveAll(dir), os.Rename(unseen, dir)))
			card := fmt.Appendf(nil, `{"format": 3, "cluster": "ours", "restored": %d}`, c.restored.UnixMilli())
			golden.Must(0, os.WriteFile(filepath.Join(dir, datadir.CardFile), card, 0o600))
			if err := witnessIn(dir, report{0: restart(back, 5)}); isBehind(err) != c.refused || err != nil && !c.refused {
				t.Errorf("%s: the second upgrade ends with %v", name, err)
			}
		})
	}
}

// A deputy reads its folder while `up` saves. The landmark is a pipe here, so that the save comes just as that is read.
func TestAFolderThatIsSavedWhileItIsReadRaisesNoAlarm(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	folder := golden.Must(datadir.Lock(t.TempDir()))
	defer folder.Unlock()
	at := func(count uint64) []byte { return seal(report{0: {{Boot: 1, Count: count}}}, datadir.ProgressFile) }
	golden.Must(0, errors.Join(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours"), folder.Write(datadir.ProgressFile, at(5))))
	copied := filepath.Join(datadir.Copies(folder.Path()), datadir.ProgressFile)
	golden.Must(0, syscall.Mkfifo(copied, 0o600))
	go func() {
		pipe := golden.Must(os.OpenFile(copied, os.O_WRONLY, 0))
		defer pipe.Close()
		golden.Must(0, folder.Write(datadir.ProgressFile, at(6)))
		pipe.Write(at(6))
	}()

	logged := golden.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer logged.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(logged)
	found := golden.Must(Recall(folder.Path()))
	if said := string(golden.Must(os.ReadFile(logged.Name()))); found[0].Count() != 6 || strings.Contains(said, "is older") {
		t.Errorf("it recalls %+v, and says %q", found, said)
	}
}
