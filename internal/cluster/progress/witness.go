package progress

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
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

// Each call but the last has a report as its body. A shard makes the first two of its own `up`, and
// that makes the next two of every other machine. So does the shard's lookout the third.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the other machines, and answers with a receipt
	recallPath = "/v1/progress/recall" // answers with a sighting of the one shard
	mirrorPath = "/v1/progress/mirror" // has the histories remembered, and answers with those of the witness's own shards
	directPath = "/v1/progress/direct" // is a shard's own call of every other machine while its `up` hangs
)

const (
	askTimeout = time.Second
	// mutePatience is how long a machine is waited for whose last call timed out.
	mutePatience = 100 * time.Millisecond
	// joinPatience is how long a machine that has just joined waits for another that is up, and has not.
	joinPatience = 10 * time.Second
	// saveTimeout is how long a save may hang before the machine stops counting as a witness.
	saveTimeout = 10 * time.Second
)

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

// refusesMarks reports whether a call has failed as it does if an older program is told of a restore.
func refusesMarks(err error) bool {
	problem, ok := errors.AsType[*httpjson.Problem](err)
	return ok && problem.Status == http.StatusBadRequest
}

// withoutRestores returns a report for an older program, which refuses the mark.
func (r report) withoutRestores() report {
	plain := report{}
	for number, h := range r {
		plain[number] = slices.Clone(h)
		for i := range h {
			plain[number][i].Restored = false
		}
	}
	return plain
}

// A recollection is what one machine knows of a shard.
type recollection struct {
	History History `json:"history"`
	// FirstHand says that the shard has told it so since the machine started. Otherwise it is
	// from the data folder, which may have gone back in time.
	FirstHand bool `json:"first_hand,omitempty"`
}

// knowsBetter reports whether a machine has seen work that a disk lacks, and not in a copy of the cluster.
func (r recollection) knowsBetter(disk History) bool {
	return disk.lacks(r.History).heldRecords() && (r.FirstHand || r.History.outran(disk) || r.History.explains(disk.latest()))
}

// beyond returns nothing if the asker has named its run, and the machine has seen no more than that.
// A history can be long, and a lookout asks often.
func (r recollection) beyond(asker History) recollection {
	if own, seen := asker.last(), r.History.last(); len(asker) > 0 && seen.Boot == own.Boot && r.History.Count() <= own.Count {
		return recollection{}
	}
	return r
}

// Recall returns the histories that a data folder remembers, by shard.
func Recall(dir string) map[int]History {
	found := notes(dir) // first, since a note goes once the file has what it says
	histories := readReport(filepath.Join(dir, datadir.ProgressFile))
	//guard:shard-whose-up-hangs-notes-its-counts skip
	histories.takeNotes(found)
	return histories
}

func readReport(path string) report {
	histories := report{}
	sealed, err := os.ReadFile(path)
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
	// Nonce tells this `up` from any other under its name, and IsReplaced reports whether another has been found under a name.
	Nonce      string
	IsReplaced func(host, nonce string) bool
}

// A Mirror is one machine's part as a witness. It also has its own shards judged.
type Mirror struct {
	cfg     Config
	started time.Time
	saving  sync.Mutex // is taken before mu
	mute    sync.Map   // see gather

	mu         sync.Mutex
	remembered report
	firstHand  map[int]bool
	own        report // what the machine's own shards have told it
	unsaved    bool
	saveBegan  time.Time    // zero unless a Save is writing
	unsavable  error        // why the last Save failed
	saved      report       // what the last Save that succeeded wrote
	ahead      map[int]bool // its own shards whose disks have been found ahead
}

// NewMirror returns a mirror that knows what Recall has found.
func NewMirror(cfg Config, remembered map[int]History) *Mirror {
	return &Mirror{cfg: cfg, started: time.Now(), remembered: remembered, firstHand: map[int]bool{}, own: report{}, ahead: map[int]bool{}}
}

// Handle adds the mirror's calls to mux. The caller guards them.
func (m *Mirror) Handle(mux *http.ServeMux) {
	handle := func(path string, serve func(context.Context, report) (any, error)) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var body report
			if httpjson.Decode(w, r, &body) {
				result, err := serve(r.Context(), body)
				answer(w, result, err)
			}
		})
	}
	handle(judgePath, func(ctx context.Context, r report) (any, error) { return m.judge(ctx, r) })
	handle(countPath, func(ctx context.Context, r report) (any, error) { return m.count(ctx, r) })
	handle(recallPath, func(_ context.Context, r report) (any, error) {
		number, err := r.onlyShard()
		return sighting{m.recall(number).beyond(r[number]), time.Now()}, err
	})
	handle(mirrorPath, func(_ context.Context, r report) (any, error) { return m.ownReport(), m.remember(r) })
	mux.HandleFunc("POST "+directPath, m.serveDirect)
}

func answer(w http.ResponseWriter, result any, err error) {
	switch {
	case isBehind(err):
		httpjson.Refuse(w, http.StatusConflict, codeBehind, err.Error())
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpjson.Answer(w, result)
	}
}

// Run saves what the mirror has been told, until ctx is done.
func (m *Mirror) Run(ctx context.Context) {
	var failing bool
	for turn := rand.IntN(len(m.cfg.Topology().Machines)); clock.Sleep(ctx, CountEvery); turn++ {
		m.listen(ctx, turn)
		err := m.Save()
		if err != nil && !failing {
			slog.Error("the data folder cannot note how far the shards have come", "err", err)
		}
		failing = err != nil
	}
}

// listen hears how far one machine's shards have come, in case that cannot call this one. A machine
// with a shard learns it from the answers to its own counts.
func (m *Mirror) listen(ctx context.Context, turn int) {
	t := m.cfg.Topology()
	if hosts := slices.Compact(t.Hosts(topology.Store)); len(hosts) > 0 && !slices.Contains(hosts, m.cfg.Self) {
		other, _ := t.Machine(hosts[turn%len(hosts)])
		m.overhear(ask[report](ctx, m, []topology.Machine{other}, mirrorPath, report{})[0].answer)
	}
}

// overhear takes what a witness says of its own shards. An answer may have been overtaken.
func (m *Mirror) overhear(r report) {
	maps.DeleteFunc(r, func(number int, h History) bool { return h.Count() <= m.recall(number).History.Count() })
	m.hear(r)
}

// Save returns nil once all that the mirror has been told is on its disk.
func (m *Mirror) Save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	all, unsaved := maps.Clone(m.remembered), m.unsaved
	if m.unsaved = false; unsaved {
		m.saveBegan = time.Now()
	}
	m.mu.Unlock()
	if !unsaved {
		return nil
	}
	sealed := seal(all, datadir.ProgressFile)
	err := m.cfg.Folder.Write(datadir.ProgressFile, sealed)
	//guard:witness-remembers-on-full-disk false
	if errors.Is(err, syscall.ENOSPC) {
		// Logs fill every machine's disk on the same day, and all the witnesses would stand still.
		err = m.cfg.Folder.Overwrite(datadir.ProgressFile, sealed)
	}
	if err == nil {
		dropNotes(m.cfg.Folder.Path(), all)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved, m.unsavable, m.saveBegan = m.unsaved || err != nil, err, time.Time{}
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

// ownReport returns the last word of each shard that is still this machine's.
func (m *Mirror) ownReport() report {
	shards := m.cfg.Topology().ShardsOn(m.cfg.Self)
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.own, func(number int, _ History) bool { return !slices.Contains(shards, number) })
	return maps.Clone(m.own)
}

// hear takes the word of shards that have been let in, except where the mirror knows better.
func (m *Mirror) hear(r report) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number, h := range r {
		known := m.remembered[number]
		if (recollection{known, m.firstHand[number]}).knowsBetter(h) && !m.isLeftOut(m.cfg.Self, known, h) {
			err = errBehind
			continue
		}
		if !m.firstHand[number] && !h.reaches(known.latest()) {
			slog.Error("a shard serves without work that this machine remembers: either its disk is behind, or this data folder is from a copy", "shard", number, "count", known.Count())
		}
		m.remembered[number], m.firstHand[number], m.unsaved = h, true, true
	}
	return err
}

// isLeftOut reports whether a machine that is no witness knows only what a restore has given up.
func (m *Mirror) isLeftOut(host string, known, disk History) bool {
	return known.predates(disk) && !isAmong(m.cfg.Topology().Witnesses(), host)
}

// remember is hear for a caller that relies on it. A new run is saved before it returns, and it
// fails for as long as saving fails or hangs.
func (m *Mirror) remember(r report) error {
	if err := m.hear(r); err != nil {
		return err
	}
	m.mu.Lock()
	//guard:witness-that-cannot-save-keeps-no-lease m.unsavable => error(nil)
	err, saved, began := m.unsavable, m.saved, m.saveBegan
	m.mu.Unlock()
	switch {
	//guard:witness-whose-disk-hangs-keeps-no-lease false
	case !began.IsZero() && time.Since(began) > saveTimeout:
		err = errors.New("its disk hangs")
	case r.beginsARun(saved):
		err = m.Save()
	}
	if err != nil {
		return fmt.Errorf("its data folder cannot be written: %w", err)
	}
	return nil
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

// A receipt says that a count has been noted.
type receipt struct {
	// Others are the machines that the shard's lookout asks. An older program reads their clocks.
	Others    []topology.Machine `json:"clocks,omitempty"`
	Witnesses []string           `json:"witnesses,omitempty"` // among those
	// Folder is where the shard may note its counts while `up` hangs, and need do no more. Only a lone machine gives one.
	Folder string `json:"folder,omitempty"`
	Proxy  *proxy `json:"proxy,omitempty"` // any other gives this
}

// receipt returns the receipt for a count, given the other machines' replies.
func (m *Mirror) receipt(replies []reply[report]) receipt {
	switch {
	//guard:only-lone-machines-shard-does-without-any-up true
	case len(m.cfg.Topology().Machines) == 1:
		return receipt{Folder: m.cfg.Folder.Path()}
	case !slices.ContainsFunc(replies, reply[report].succeeded): // its own folder is enough, and a look would find nobody
		return receipt{}
	}
	given := receipt{Others: m.others(), Proxy: &proxy{m.cfg.Folder.Path(), sender{m.cfg.Self, m.cfg.Nonce}}}
	for _, w := range m.otherWitnesses() {
		given.Witnesses = append(given.Witnesses, w.Host)
	}
	return given
}

// count takes the word of one of the machine's own shards. It succeeds if a witness that can
// vouch for the shard has noted it, and no machine that answers knows better.
func (m *Mirror) count(ctx context.Context, r report) (given receipt, _ error) {
	own := m.remember(r)
	if isBehind(own) {
		return given, own
	}
	m.mu.Lock()
	maps.Copy(m.own, r)
	m.mu.Unlock()

	replies, err := m.tellOthers(ctx, r)
	if err != nil {
		return given, err
	}
	given = m.receipt(replies)
	//guard:only-witness-keeps-lease replies, _ = byRank( => _, _ = byRank(
	replies, _ = byRank(m.cfg.Topology(), replies)
	noted := slices.ContainsFunc(replies, reply[report].succeeded)
	switch {
	case noted, own == nil && m.isOwnWitness():
		return given, nil
	case m.isOwnWitness():
		return given, fmt.Errorf("%s: %w", m.cfg.Self, own)
	}
	return given, fmt.Errorf("see that one of %v is up, can be reached, and can write its data folder (%s: %w)", hosts(replies), replies[0].host, replies[0].err)
}

// tellOthers tells every other machine of a count, and fails if one of them knows better.
func (m *Mirror) tellOthers(ctx context.Context, r report) (replies []reply[report], err error) {
	//guard:every-machine-is-told-of-every-count m.others() => m.otherWitnesses()
	replies = ask[report](ctx, m, m.others(), mirrorPath, r)
	for _, reply := range replies {
		//guard:witness-hears-of-those-that-it-calls skip
		m.overhear(reply.answer) // so a machine is a witness of those that it can call, though they cannot call it
		//guard:witness-that-knows-better-ends-lease false
		if isBehind(reply.err) {
			err = errBehind
		}
	}
	return replies, err
}

// isOwnWitness reports whether the machine's own folder is enough to keep its shards' leases. With
// fewer than three seeds it may have most of a route's records, and another's death must not stop those.
func (m *Mirror) isOwnWitness() bool {
	seeds := map[string]bool{} // of so few machines, some are listed twice
	for _, seed := range m.cfg.Topology().Seeds() {
		seeds[seed.Host] = true
	}
	return len(seeds) < 3 && seeds[m.cfg.Self]
}

func isAmong(machines []topology.Machine, host string) bool {
	return slices.ContainsFunc(machines, func(m topology.Machine) bool { return m.Host == host })
}

// errSilent says for whom a shard waits, and why it cannot do without them.
func errSilent(witnesses []string, why string) error {
	return fmt.Errorf("it waits to hear from %v whether its disk is an old one, because %s. Start `up` there: see \"A shard stays down\" in the runbook", witnesses, why)
}

// judge judges the disk of the one shard in a report.
func (m *Mirror) judge(ctx context.Context, r report) (Verdict, error) {
	number, err := r.onlyShard()
	if err != nil {
		return Verdict{}, err
	}
	//guard:up-that-wakes-reads-its-shards-notes skip
	m.readNotes()
	t, own := m.cfg.Topology(), m.recall(number)
	// Only the shard's own machine cannot have missed a count. A witness that has stayed up may have
	// been cut off, and a silent one may be the only one that has not gone back in time.
	_, stayedUp := m.ownReport()[number]
	ofWitnesses, ofOthers := byRank(t, ask[recollection](ctx, m, m.others(), recallPath, report{number: nil}))
	answers, silent := testimony(ofWitnesses)

	alone := len(t.Seeds()) == 1 && isAmong(t.Seeds(), m.cfg.Self)
	if len(answers) == 0 && !alone {
		return Verdict{}, errSilent(hosts(silent), "no other witness answers")
	}
	witnesses := append([]Witness{{Host: m.cfg.Self, History: own.History, Vouches: alone, FirstHand: own.FirstHand}}, answers...)
	v, err := Judge(r[number], witnesses, m.cfg.Trusted)
	if alone && errors.Is(err, ErrAhead) && m.mostAreAhead(number) { // then it is the one witness that is old
		v, err = Judge(r[number], witnesses, true)
	}
	if v.Restored {
		ofOthers = nil
	}
	tips, joining := m.tips(ofOthers, r[number])
	used := r[number].heldRecords() || slices.ContainsFunc(witnesses, func(w Witness) bool { return w.History.heldRecords() })
	//guard:old-folders-do-not-vouch-for-each-other false
	if used && !stayedUp {
		v.Unheard = append(m.awaited(silent), joining...)
	}
	if err != nil && len(v.Unheard) > 0 {
		return Verdict{}, errSilent(v.Unheard, "those that answer do not know its last run")
	}
	//guard:disk-is-judged-by-every-machine-that-knows-better tips => tips[:0]
	v.Missed = merge(v.Missed, tips)
	return v, err
}

// mostAreAhead is told that a shard's disk has gone on without the machine, and reports whether most have.
func (m *Mirror) mostAreAhead(number int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ahead[number] = true
	return 2*len(m.ahead) > len(m.cfg.Topology().Servers[topology.Store])
}

// awaited returns the silent witnesses that a disk waits for. Those are the seeds, and for a while any
// that is up and has yet to join. A dead one without a shard must stop nothing. But no route runs
// without a keeper, so it costs nothing to wait for the first of their machines.
func (m *Mirror) awaited(silent []reply[recollection]) (awaited []string) {
	t, quiet := m.cfg.Topology(), hosts(silent)
	keepers := t.Hosts(topology.Keeper)
	noKeeper := !slices.ContainsFunc(keepers, func(host string) bool { return !slices.Contains(quiet, host) })
	for _, w := range silent {
		//guard:disk-waits-for-every-seed isAmong(t.Seeds(), w.host) => isAmong(t.Seeds(), w.host) && len(silent) > 1
		//guard:disk-waits-for-one-keepers-machine noKeeper => false
		if isAmong(t.Seeds(), w.host) || m.isJoining(w) || noKeeper && slices.Contains(keepers, w.host) {
			awaited = append(awaited, w.host)
		}
	}
	return awaited
}

// CountUsed returns how many of some shards have held records, as far as this machine or any
// witness that answers remembers.
func (m *Mirror) CountUsed(ctx context.Context, shards []int) int {
	var used atomic.Int32
	var asking sync.WaitGroup
	for _, number := range shards {
		asking.Go(func() {
			answers, _ := testimony(ask[recollection](ctx, m, m.otherWitnesses(), recallPath, report{number: nil}))
			if m.recall(number).History.heldRecords() || slices.ContainsFunc(answers, func(w Witness) bool { return w.History.heldRecords() }) {
				used.Add(1)
			}
		})
	}
	asking.Wait()
	return int(used.Load())
}

// tips returns the runs that a disk lacks, by the word of machines that are no witnesses. Those are many, and
// may be long out of date. So they have no vote: only one counts that would refuse the disk's counts.
// joining has those that cannot say yet.
func (m *Mirror) tips(replies []reply[recollection], disk History) (missed History, joining []string) {
	for _, r := range replies {
		switch known := r.answer; {
		case m.isJoining(r):
			joining = append(joining, r.host)
		//guard:machine-that-is-no-witness-has-no-vote known.knowsBetter(disk) => true
		case r.err == nil && known.knowsBetter(disk) && !m.isLeftOut(r.host, known.History, disk):
			missed = merge(missed, disk.lacks(known.History))
		}
	}
	return missed, joining
}

// isJoining reports whether a machine is up, and may yet follow this one into its instance.
func (m *Mirror) isJoining(r reply[recollection]) bool {
	//guard:disk-waits-for-witness-that-has-yet-to-join false
	return r.isUp() && time.Since(m.started) < joinPatience
}

// testimony returns what some witnesses remember of a shard, and those that do not say.
func testimony(replies []reply[recollection]) (answers []Witness, silent []reply[recollection]) {
	for _, r := range replies {
		if r.err != nil {
			silent = append(silent, r)
			continue
		}
		answers = append(answers, Witness{Host: r.host, History: r.answer.History, Vouches: true, FirstHand: r.answer.FirstHand})
	}
	return answers, silent
}

// A reply is the outcome of a call to one machine.
type reply[T any] struct {
	host   string
	answer T
	err    error
}

func (r reply[T]) succeeded() bool { return r.err == nil }

// isUp reports whether the machine has refused the call, as one does that has yet to join.
func (r reply[T]) isUp() bool {
	_, refused := errors.AsType[*httpjson.Problem](r.err)
	return refused
}

func hosts[T any](replies []reply[T]) (hosts []string) {
	for _, r := range replies {
		hosts = append(hosts, r.host)
	}
	return hosts
}

// byRank parts the replies of the witnesses from those of the other machines.
func byRank[T any](t topology.Topology, replies []reply[T]) (ofWitnesses, ofOthers []reply[T]) {
	witnesses := t.Witnesses()
	for _, r := range replies {
		if isAmong(witnesses, r.host) {
			ofWitnesses = append(ofWitnesses, r)
		} else {
			ofOthers = append(ofOthers, r)
		}
	}
	return ofWitnesses, ofOthers
}

func (m *Mirror) others() []topology.Machine {
	return slices.DeleteFunc(slices.Clone(m.cfg.Topology().Machines), func(w topology.Machine) bool { return w.Host == m.cfg.Self })
}

func (m *Mirror) otherWitnesses() []topology.Machine {
	return slices.DeleteFunc(m.cfg.Topology().Witnesses(), func(w topology.Machine) bool { return w.Host == m.cfg.Self })
}

// post makes one call of a machine. A witness that refuses the mark of a restore is told without it. Any other
// such machine is left untold, since it may have missed that restore, and would then refuse every count.
func (m *Mirror) post(ctx context.Context, to topology.Machine, path string, r report, answer any) error {
	err := m.cfg.Control.Do(ctx, http.MethodPost, to.Control, path, r, answer)
	if refusesMarks(err) && isAmong(m.cfg.Topology().Witnesses(), to.Host) {
		return m.cfg.Control.Do(ctx, http.MethodPost, to.Control, path, r.withoutRestores(), answer)
	}
	return err
}

// ask makes one call of some machines at once.
func ask[T any](ctx context.Context, m *Mirror, machines []topology.Machine, path string, r report) []reply[T] {
	return gather(ctx, &m.mute, machines, func(ctx context.Context, to topology.Machine, answer *T) error {
		return m.post(ctx, to, path, r, answer)
	})
}

// gather calls some machines at once. Those whose last call timed out are hardly waited for once another has
// answered, or a dead one would cost each step of a start a second. The calls run on, so one that is back
// is waited for from the next round, as if it had come a moment later. mute says which those are, by host.
func gather[T any](ctx context.Context, mute *sync.Map, machines []topology.Machine, call func(context.Context, topology.Machine, *T) error) []reply[T] {
	arrivals := make(chan reply[T], len(machines))
	arrived, awaited := map[string]reply[T]{}, map[string]bool{}
	for _, w := range machines {
		if is, _ := mute.Load(w.Host); is != true {
			awaited[w.Host] = true
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			got := reply[T]{host: w.Host}
			got.err = call(ctx, w, &got.answer)
			mute.Store(w.Host, got.err != nil && ctx.Err() != nil)
			arrivals <- got
		}()
	}

	waiting, stop := context.WithCancel(ctx)
	defer stop()
	var answered bool
	for range machines {
		select {
		case <-waiting.Done():
		case got := <-arrivals:
			arrived[got.host], answered = got, answered || got.err == nil
			if delete(awaited, got.host); answered && len(awaited) == 0 {
				defer time.AfterFunc(mutePatience, stop).Stop()
			}
		}
	}
	replies := make([]reply[T], len(machines))
	for i, w := range machines {
		got, ok := arrived[w.Host]
		if !ok {
			got = reply[T]{host: w.Host, err: context.DeadlineExceeded}
		}
		replies[i] = got
	}
	return replies
}
