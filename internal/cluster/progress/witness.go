package progress

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
)

// Each call has a report as its body. A shard makes the first two of its own `up`, and
// that makes the others of the seeds.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the seeds
	recallPath = "/v1/progress/recall" // answers with what is remembered of the same shards
	mirrorPath = "/v1/progress/mirror" // has the histories remembered
)

const (
	askTimeout = time.Second
	// coldPatience is how long a cluster that has just started waits for a seed that it can do without.
	coldPatience = 3 * time.Second
)

// A report has histories, by shard.
type report map[int]History

// Recall returns the histories that a data folder remembers, by shard.
func Recall(dir string) map[int]History {
	histories := report{}
	sealed, err := os.ReadFile(filepath.Join(dir, datadir.ProgressFile))
	if err == nil {
		err = unseal(sealed, datadir.ProgressFile, &histories)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("the data folder has forgotten how far the shards have come", "err", err)
	}
	return histories
}

// Config is what a Mirror needs.
type Config struct {
	Self     string
	Topology func() topology.Topology
	Control  *httpjson.Client // reaches only the machines of this instance
	Folder   *datadir.Folder
	// Cold says that the machine was last in another instance, so seeds may still be starting.
	Cold bool
	// NeedsEverySeed says that every route has a record on each, and so waits for it after a stop.
	NeedsEverySeed bool
	// Trusted says that an operator vouches for the disks that are ahead.
	Trusted bool
}

// A Mirror is one machine's part as a witness. It also has its own shards judged.
type Mirror struct {
	cfg     Config
	started time.Time
	saving  sync.Mutex // is taken before mu

	mu         sync.Mutex
	remembered report
	unsaved    bool
	// unsent has only what the machine's own shards have said. What its folder remembered may be
	// old, and must not displace what the seeds know.
	unsent report
	ahead  map[int]bool // its own shards whose disks have been found ahead
}

// NewMirror returns a mirror that knows what Recall has found.
func NewMirror(cfg Config, remembered map[int]History) *Mirror {
	return &Mirror{cfg: cfg, started: time.Now(), remembered: remembered, unsent: report{}, ahead: map[int]bool{}}
}

// Handle adds the mirror's calls to mux. The caller guards them.
func (m *Mirror) Handle(mux *http.ServeMux) {
	handle := func(path string, answer func(context.Context, report) (any, error)) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var body report
			if !httpjson.Decode(w, r, &body) {
				return
			}
			result, err := answer(r.Context(), body)
			if err != nil {
				httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
				return
			}
			httpjson.Answer(w, result)
		})
	}
	handle(judgePath, func(ctx context.Context, r report) (any, error) { return m.judge(ctx, r) })
	handle(countPath, func(ctx context.Context, r report) (any, error) { return nil, m.count(ctx, r) })
	handle(recallPath, func(_ context.Context, r report) (any, error) { return m.recall(r), nil })
	handle(mirrorPath, func(_ context.Context, r report) (any, error) { return nil, m.remember(r) })
}

// Run saves and passes on what the mirror has been told, until ctx is done.
func (m *Mirror) Run(ctx context.Context) {
	var failing bool
	for sleep(ctx, CountEvery) {
		m.mu.Lock()
		unsent := m.unsent
		m.unsent = report{}
		m.mu.Unlock()
		if len(unsent) > 0 {
			go m.askSeeds(ctx, mirrorPath, unsent) // the next report makes up for one that is lost
		}
		err := m.Save()
		if err != nil && !failing {
			slog.Error("the data folder cannot note how far the shards have come", "err", err)
		}
		failing = err != nil
	}
}

// Save returns nil once all that the mirror has been told is on its disk.
func (m *Mirror) Save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	all, unsaved := maps.Clone(m.remembered), m.unsaved
	m.unsaved = false
	m.mu.Unlock()
	if !unsaved {
		return nil
	}
	err := m.cfg.Folder.Write(datadir.ProgressFile, seal(all, datadir.ProgressFile))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved = m.unsaved || err != nil
	return err
}

func (m *Mirror) recall(asked report) report {
	m.mu.Lock()
	defer m.mu.Unlock()
	found := report{}
	for number := range asked {
		found[number] = m.remembered[number]
	}
	return found
}

// remember takes the word of shards that have been let in. A new run is saved before it returns.
func (m *Mirror) remember(r report) error {
	m.mu.Lock()
	for number, h := range r {
		if was := m.remembered[number].latest(); was.Count > 0 && h.index(was.Boot) < 0 && !h.reaches(was) {
			slog.Error("a shard serves without a run that this machine remembers: either its disk is behind, or this data folder is from a copy", "shard", number, "count", was.Count)
		}
		m.remembered[number] = h
	}
	m.unsaved = true
	m.mu.Unlock()
	if !r.beginsARun() {
		return nil
	}
	return m.Save()
}

func (r report) beginsARun() bool {
	for _, h := range r {
		if len(h) > 0 && h.last().Count == 0 {
			return true
		}
	}
	return false
}

// count takes the word of one of the machine's own shards. A new run may be counted only once a
// witness that can vouch for it has saved it.
func (m *Mirror) count(ctx context.Context, r report) error {
	m.mu.Lock()
	maps.Copy(m.unsent, r)
	m.mu.Unlock()
	unsaved := m.remember(r)
	if !r.beginsARun() {
		return nil
	}
	switch answers, silent := m.askSeeds(ctx, mirrorPath, r); {
	case len(answers) > 0:
		return nil
	case len(silent) > 0:
		return errSilent(silent)
	}
	return unsaved // a lone machine is its own witness
}

func errSilent(seeds []string) error {
	return fmt.Errorf("it waits to hear from %v how far the shard has come", seeds)
}

// judge judges the disk of the one shard in a report.
func (m *Mirror) judge(ctx context.Context, r report) (Verdict, error) {
	if len(r) != 1 {
		return Verdict{}, errors.New("one shard is judged at a time")
	}
	number := slices.Collect(maps.Keys(r))[0]
	answers, silent := m.askSeeds(ctx, recallPath, report{number: nil})
	if len(silent) > 0 && (len(answers) == 0 || m.awaitsEverySeed(r[number])) {
		return Verdict{}, errSilent(silent)
	}

	alone := len(answers) == 0
	witnesses := []Witness{{Host: m.cfg.Self, History: m.recall(r)[number], Vouches: alone}}
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		witnesses = append(witnesses, Witness{Host: host, History: answers[host][number], Vouches: true})
	}
	v, err := Judge(r[number], witnesses, m.cfg.Trusted)
	if !alone || !errors.Is(err, ErrAhead) {
		return v, err
	}

	// A lone machine has one witness. If most of its disks have gone on without it, that is an old one.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ahead[number] = true
	return Judge(r[number], witnesses, 2*len(m.ahead) > len(m.cfg.Topology().Servers[topology.Store]))
}

// awaitsEverySeed reports whether a disk is not to be judged on the word of only some seeds. After
// a stop, those that start last may be the only ones that have not gone back in time.
func (m *Mirror) awaitsEverySeed(disk History) bool {
	return m.cfg.Cold && disk.heldRecords() && (m.cfg.NeedsEverySeed || time.Since(m.started) < coldPatience)
}

// askSeeds calls the other seeds at once. It returns their answers by host, and the hosts that gave none.
func (m *Mirror) askSeeds(ctx context.Context, path string, r report) (answers map[string]report, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	seeds := slices.DeleteFunc(m.cfg.Topology().Seeds(), func(seed topology.Machine) bool { return seed.Host == m.cfg.Self })
	found, errs := make([]report, len(seeds)), make([]error, len(seeds))
	var asking sync.WaitGroup
	for i, seed := range seeds {
		asking.Go(func() { errs[i] = m.cfg.Control.Do(ctx, http.MethodPost, seed.Control, path, r, &found[i]) })
	}
	asking.Wait()
	answers = map[string]report{}
	for i, seed := range seeds {
		if errs[i] == nil {
			answers[seed.Host] = found[i]
		} else {
			silent = append(silent, seed.Host)
		}
	}
	return answers, silent
}
