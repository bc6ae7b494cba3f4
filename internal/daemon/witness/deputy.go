package witness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// While the `up` of every witness hangs, the first shard of each seed is that machine's deputy, and the shards witness each other.
// A deputy knows what its data folder does. It only follows a run that the folder has as the shard's last, so it lets no disk in.
// It saves marks as soon as its own `up` hangs. That vouches for nothing, and a shard may need more saves than there are `up`s that run.

var errNoDeputy = errors.New("it is no deputy while an `up` notes its counts")

// A deputy answers the calls of a witness at its shard's control port.
type deputy struct {
	folder func(toSave bool) string // is empty unless it is to act

	mu     sync.Mutex // is held while it saves
	copier datadir.Copier
	known  atomic.Pointer[reading]
}

// A reading is what a data folder said at a time.
type reading struct {
	report
	at time.Time
}

func (d *disk) deputy() http.Handler {
	p := &deputy{folder: func(toSave bool) string {
		proxy := d.lookout.forsaken.Load()
		if toSave && d.hangs.Load() {
			proxy = d.lookout.given.Load().Proxy
		}
		if proxy != nil && proxy.Deputy == d.cfg.Number {
			return proxy.Folder
		}
		return ""
	}}
	mux := http.NewServeMux()
	handle(mux, mirrorPath, func(_ *http.Request, body report) (any, error) { return struct{}{}, p.count(body) })
	handleQuestions(mux, p.answer)
	handle(mux, RehearsalPath, func(r *http.Request, without []string) (any, error) {
		return inWords(d.lookout.rehearse(r.Context(), without)), nil
	})
	return mux
}

func (p *deputy) read(dir string) (report, error) {
	if dir == "" {
		return nil, errNoDeputy
	}
	began := time.Now()
	known, err := Recall(dir)
	if err == nil {
		p.known.Store(&reading{known, began})
	}
	return known, err
}

func (p *deputy) answer(_ context.Context, q rollback.Question) (a rollback.Answer, err error) {
	if q.Duty != rollback.ToLook && q.Duty != rollback.ToSave {
		return a, errors.New("a deputy takes no census")
	}
	dir := p.folder(q.Duty == rollback.ToSave)
	if last := p.known.Load(); dir == "" || last == nil || q.Duty == rollback.ToSave || !isWithin(rollback.Late, last.at) {
		if _, err := p.read(dir); err != nil {
			return a, err
		}
	}
	s := &q.Standings[0]
	known := recollection{History: p.known.Load().report[s.Shard]}
	holds, f := known.meet(s)
	if a = known.answerTo(&q, f); q.Duty == rollback.ToSave && (holds.Step >= s.Mark.Step || f == rollback.Finding{}) {
		var saved Run
		saved, err = p.save(dir, s.Shard, Run{Boot: s.Run, Step: holds.Step, Tag: holds.Tag}, func(History) error { return nil })
		a.Saved = saved.mark()
	}
	return a, err
}

func (p *deputy) count(r report) error {
	number, err := r.onlyShard()
	if err != nil {
		return err
	}
	_, err = p.save(p.folder(false), number, r[number].last(), func(known History) error {
		//guard:deputy-that-knows-better-notes-no-count false
		if follows, _ := r[number].follows(known.latest()); !follows || (recollection{History: known}).knowsBetter(r[number]) {
			return errBehind
		}
		return nil
	})
	return err
}

// save has the folder know that a run has come so far, unless vet objects to what it knows. It returns the run as the folder has it.
func (p *deputy) save(dir string, number int, run Run, vet func(known History) error) (Run, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	check := func() (Run, error) {
		known, err := p.read(dir)
		if err == nil {
			err = vet(known[number])
		}
		//guard:deputy-follows-only-shards-last-run false
		if err == nil && known[number].last().Boot != run.Boot {
			err = errUnknownRun
		}
		return known[number].last(), err
	}
	had, err := check()
	if err != nil {
		return Run{}, err
	}
	runs, err := readDeputys(dir)
	if err != nil {
		return Run{}, err
	}
	runs[number] = History{had}
	runs.takeRuns(report{number: {run}})
	write := func(dir string) error {
		return stamp.WriteFile(dir, datadir.DeputyFile, bytes.Repeat(seal(runs, datadir.ProgressFile), 2))
	}
	if err := write(dir); err != nil {
		return Run{}, err
	}
	p.copier.Do(dir, 0, write)
	// `up` may have woken, and saved another run. It reads this file after that, so one of the two sees the other.
	return check()
}

// readDeputys returns the last run of each shard that a folder's deputy has ever followed. Its file has them twice, in case of damage.
func readDeputys(dir string) (report, error) {
	path := filepath.Join(dir, datadir.DeputyFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return report{}, nil
	}
	for _, sealed := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		if runs := (report{}); unseal(sealed, datadir.ProgressFile, &runs) == nil {
			return runs, nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%s: %w", path, codec.ErrDamaged))
}

// takeRuns raises the runs that a report has, and adds none. It changes no history in place.
func (r report) takeRuns(runs report) {
	for number, h := range runs {
		run := h.last()
		if i := r[number].index(run.Boot); i >= 0 && r[number][i].Count < run.Count {
			counted := run
			counted.Step, counted.Tag = r[number][i].Step, r[number][i].Tag
			r[number] = slices.Clone(r[number])
			r[number][i] = counted
		}
		r.takeMarks(mark{number, run.Boot, run.mark()})
	}
}

// hearDeputy has the mirror catch up with what its deputy has witnessed.
func (m *Mirror) hearDeputy() error {
	runs, err := readDeputys(m.cfg.Folder.Path())
	m.mu.Lock()
	defer m.mu.Unlock()
	//guard:up-that-wakes-hears-its-deputy runs => report{-1: runs[-1]}
	m.remembered.takeRuns(runs)
	return err
}

// deputies returns the addresses of the other seeds' deputies by host, and the number of this machine's, or -1.
func deputies(t topology.Topology, self string) (others map[string]string, own int) {
	others, own = map[string]string{}, -1
	for _, seed := range t.Seeds() {
		switch shards := t.ShardsOn(seed.Host); {
		case len(shards) == 0:
		case seed.Host == self:
			own = shards[0]
		default:
			others[seed.Host] = t.Servers[topology.Store][shards[0]].Control
		}
	}
	return others, own
}

// addressesOf returns where a machine is to be called.
func (l *lookout) addressesOf(m rollback.Machine, duty rollback.Duty) []string {
	forsaken, proxy := l.forsaken.Load(), l.given.Load().Proxy
	switch {
	case forsaken != nil && duty != rollback.ToCensus:
		return []string{cmp.Or(forsaken.Deputies[m.Host], m.Address)}
	case duty == rollback.ToSave && proxy != nil && proxy.Deputies[m.Host] != "":
		return []string{m.Address, proxy.Deputies[m.Host]}
	}
	return []string{m.Address}
}

// tellDeputies reports whether one has noted a count. It fails if any knows better.
func (d *disk) tellDeputies(ctx context.Context, h History, given receipt) (noted bool, _ error) {
	seeds := slices.DeleteFunc(slices.Clone(given.Others), func(m topology.Machine) bool { return given.Proxy.Deputies[m.Host] == "" })
	for _, r := range gather(ctx, d.deputyRoll, seeds, func(ctx context.Context, to topology.Machine, _ *struct{}) error {
		return d.others.Do(ctx, http.MethodPost, given.Proxy.Deputies[to.Host], mirrorPath, report{d.cfg.Number: h}, nil)
	}) {
		if noted = noted || r.succeeded(); isBehind(r.err) {
			return false, errRestart
		}
	}
	return noted, nil
}
