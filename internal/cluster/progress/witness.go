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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
)

// Each call has a report as its body. A shard makes the first two of its own `up`, and
// that makes the others of the seeds.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the seeds
	recallPath = "/v1/progress/recall" // answers with a recollection of the one shard
	mirrorPath = "/v1/progress/mirror" // has the histories remembered
)

const askTimeout = time.Second

// errBehind refuses the count of a running shard. It has woken from a pause in which it was
// replaced, or its machine has gone back with its memory. It starts again, and is judged.
var errBehind = errors.New("the shard has been seen to come further than it has now")

const codeBehind = "behind"

func isBehind(err error) bool {
	problem, ok := errors.AsType[*httpjson.Problem](err)
	return errors.Is(err, errBehind) || ok && problem.Code == codeBehind
}

// A report has histories, by shard.
type report map[int]History

// onlyShard returns the number of the one shard that a report is about.
func (r report) onlyShard() (int, error) {
	if len(r) != 1 {
		return 0, errors.New("one shard is judged at a time")
	}
	return slices.Collect(maps.Keys(r))[0], nil
}

// A recollection is what one machine knows of a shard.
type recollection struct {
	History History `json:"history"`
	// FirstHand says that the shard has told it so since the machine started. Otherwise it is
	// from the data folder, which may have gone back in time.
	FirstHand bool `json:"first_hand,omitempty"`
}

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
	// Trusted says that an operator vouches for the disks that are ahead.
	Trusted bool
}

// A Mirror is one machine's part as a witness. It also has its own shards judged.
type Mirror struct {
	cfg    Config
	saving sync.Mutex // is taken before mu

	mu         sync.Mutex
	remembered report
	firstHand  map[int]bool
	unsaved    bool
	unsavable  error        // why the last Save failed
	saved      report       // what the last Save that succeeded wrote
	ahead      map[int]bool // its own shards whose disks have been found ahead
}

// NewMirror returns a mirror that knows what Recall has found.
func NewMirror(cfg Config, remembered map[int]History) *Mirror {
	return &Mirror{cfg: cfg, remembered: remembered, firstHand: map[int]bool{}, ahead: map[int]bool{}}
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
			if isBehind(err) {
				httpjson.Refuse(w, http.StatusConflict, codeBehind, err.Error())
				return
			}
			if err != nil {
				httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
				return
			}
			httpjson.Answer(w, result)
		})
	}
	handle(judgePath, func(ctx context.Context, r report) (any, error) { return m.judge(ctx, r) })
	handle(countPath, func(ctx context.Context, r report) (any, error) { return nil, m.count(ctx, r) })
	handle(recallPath, func(_ context.Context, r report) (any, error) {
		number, err := r.onlyShard()
		return m.recall(number), err
	})
	handle(mirrorPath, func(_ context.Context, r report) (any, error) { return nil, m.note(r) })
}

// Run saves what the mirror has been told, until ctx is done.
func (m *Mirror) Run(ctx context.Context) {
	var failing bool
	for clock.Sleep(ctx, CountEvery) {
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
	sealed := seal(all, datadir.ProgressFile)
	err := m.cfg.Folder.Write(datadir.ProgressFile, sealed)
	if errors.Is(err, syscall.ENOSPC) {
		// Logs fill every machine's disk on the same day, and all the witnesses would stand still.
		err = m.cfg.Folder.Overwrite(datadir.ProgressFile, sealed)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved, m.unsavable = m.unsaved || err != nil, err
	if err == nil {
		m.saved = all
	}
	return err
}

func (m *Mirror) recall(number int) recollection {
	m.mu.Lock()
	defer m.mu.Unlock()
	return recollection{History: m.remembered[number], FirstHand: m.firstHand[number]}
}

// note is remember, unless the mirror knows better.
func (m *Mirror) note(r report) error {
	for number, h := range r {
		known := m.recall(number)
		if h.lacks(known.History).heldRecords() && (known.FirstHand || known.History.explains(h.latest())) {
			return errBehind
		}
	}
	return m.remember(r)
}

// remember takes the word of shards that have been let in. A new run is saved before it returns,
// and it fails for as long as saving does.
func (m *Mirror) remember(r report) error {
	m.mu.Lock()
	for number, h := range r {
		was := m.remembered[number].latest()
		if !m.firstHand[number] && !h.reaches(was) {
			slog.Error("a shard serves without work that this machine remembers: either its disk is behind, or this data folder is from a copy", "shard", number, "count", was.Count)
		}
		m.remembered[number], m.firstHand[number] = h, true
	}
	m.unsaved = true
	unsavable, saved := m.unsavable, m.saved
	m.mu.Unlock()
	if !r.beginsARun(saved) {
		return unsavable
	}
	return m.Save()
}

// beginsARun reports whether r has a new run that is not yet saved. A save may take longer than
// its caller waits, so the caller's next try must not need another.
func (r report) beginsARun(saved report) bool {
	for number, h := range r {
		if len(h) > 0 && h.last().Count == 0 && saved[number].index(h.last().Boot) < 0 {
			return true
		}
	}
	return false
}

// count takes the word of one of the machine's own shards. It succeeds if a witness that can
// vouch for the shard has noted it, and none that answers knows better.
func (m *Mirror) count(ctx context.Context, r report) error {
	own := m.note(r)
	_, errs := m.callSeeds(ctx, mirrorPath, r)
	switch {
	case isBehind(own) || slices.ContainsFunc(errs, isBehind):
		return errBehind
	case len(errs) == 0:
		return own // a lone machine is its own witness
	case slices.Contains(errs, nil):
		return nil
	}
	return fmt.Errorf("no seed has noted how far the shard has come: %w", errs[0])
}

func errSilent(seeds []string) error {
	return fmt.Errorf("it waits to hear from %v how far the shard has come", seeds)
}

// judge judges the disk of the one shard in a report.
func (m *Mirror) judge(ctx context.Context, r report) (Verdict, error) {
	number, err := r.onlyShard()
	if err != nil {
		return Verdict{}, err
	}
	own := m.recall(number)
	answers, silent := m.askSeeds(ctx, recallPath, report{number: nil})

	alone := len(answers) == 0
	witnesses := []Witness{{Host: m.cfg.Self, History: own.History, Vouches: alone}}
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		witnesses = append(witnesses, Witness{Host: host, History: answers[host].History, Vouches: true})
	}
	used := r[number].heldRecords() || slices.ContainsFunc(witnesses, func(w Witness) bool { return w.History.heldRecords() })
	if len(silent) > 0 && alone {
		return Verdict{}, errSilent(silent)
	}
	v, err := Judge(r[number], witnesses, m.cfg.Trusted)
	// Only the shard's own machine cannot have missed a count. A seed that has stayed up may have
	// been cut off, and a silent one may be the only one that has not gone back in time.
	if used && !own.FirstHand {
		v.Unheard = m.awaited(silent)
	}
	if err != nil && len(v.Unheard) > 0 {
		return Verdict{}, errSilent(silent)
	}
	if !alone || !errors.Is(err, ErrAhead) {
		return v, err
	}

	// A lone machine has one witness. If most of its disks have gone on without it, that is an old one.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ahead[number] = true
	return Judge(r[number], witnesses, 2*len(m.ahead) > len(m.cfg.Topology().Servers[topology.Store]))
}

// awaited returns the silent witnesses that a disk waits for. Of the keepers' machines any one will
// do, so that a dead one stops nothing: no route runs without one in any case.
func (m *Mirror) awaited(silent []string) []string {
	t := m.cfg.Topology()
	if !slices.ContainsFunc(t.Hosts(topology.Keeper), func(host string) bool { return !slices.Contains(silent, host) }) {
		return silent
	}
	return slices.DeleteFunc(slices.Clone(silent), func(host string) bool {
		return !slices.ContainsFunc(t.Seeds(), func(seed topology.Machine) bool { return seed.Host == host })
	})
}

// CountUsed returns how many of some shards have held records, as far as this machine or any
// seed that answers remembers.
func (m *Mirror) CountUsed(ctx context.Context, shards []int) int {
	var used atomic.Int32
	var asking sync.WaitGroup
	for _, number := range shards {
		asking.Go(func() {
			answers, _ := m.askSeeds(ctx, recallPath, report{number: nil})
			known := append(slices.Collect(maps.Values(answers)), m.recall(number))
			if slices.ContainsFunc(known, func(r recollection) bool { return r.History.heldRecords() }) {
				used.Add(1)
			}
		})
	}
	asking.Wait()
	return int(used.Load())
}

// askSeeds calls the other seeds at once. It returns their answers by host, and the hosts that gave none.
func (m *Mirror) askSeeds(ctx context.Context, path string, r report) (answers map[string]recollection, silent []string) {
	replies, errs := m.callSeeds(ctx, path, r)
	answers = map[string]recollection{}
	for i, reply := range replies {
		if errs[i] == nil {
			answers[reply.host] = reply.recollection
		} else {
			silent = append(silent, reply.host)
		}
	}
	return answers, silent
}

type reply struct {
	host string
	recollection
}

func (m *Mirror) callSeeds(ctx context.Context, path string, r report) ([]reply, []error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	seeds := slices.DeleteFunc(m.cfg.Topology().Witnesses(), func(seed topology.Machine) bool { return seed.Host == m.cfg.Self })
	replies, errs := make([]reply, len(seeds)), make([]error, len(seeds))
	var asking sync.WaitGroup
	for i, seed := range seeds {
		replies[i].host = seed.Host
		asking.Go(func() {
			errs[i] = m.cfg.Control.Do(ctx, http.MethodPost, seed.Control, path, r, &replies[i].recollection)
		})
	}
	asking.Wait()
	return replies, errs
}
