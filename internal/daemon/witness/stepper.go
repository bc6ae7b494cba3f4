package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/tally"
	"github.com/ferrybook/mayfly/store"
)

// This file connects a shard's [tally.Tally] to its store, its data folder and its witnesses.
// Its times say only when a step is taken, and who is told.

const (
	// Other machines are told of steps stepEach apart for each shard of the cluster, up to maxStepGap, and the commits
	// that end meanwhile share the next. A step that needs a call of its own is storeGap from the last.
	stepEach, maxStepGap, storeGap = 125 * time.Microsecond, 25 * time.Millisecond, 4 * time.Millisecond
	// stepLate is how long a step may be with the store before the next is taken, and with the witnesses before all are told.
	stepLate = 25 * time.Millisecond
	// stagePatience is how long a step may be with the store, and then with a data folder, before the shard counts as stalled.
	stagePatience = 2 * (store.Timeout + store.Grace)
	// maxStoring bounds the steps that are with the store.
	maxStoring = 8
	// toldAtOnce is how many prompt witnesses are told of each step. That is every other seed, for a seed's shard.
	toldAtOnce = 4
	// maxOwed is how many steps a witness may leave unanswered, and still count as prompt.
	maxOwed = 4
)

// stepsOf names the partition whose counter is a shard's step. A counter never goes back, however
// late a bid lands, and a full disk takes a bid for as long as it takes anything.
func stepsOf(number int) string { return partitionOf(number) + "/steps" }

// A panel tells a shard where its steps are saved: in Folder, and by Need of the Witnesses.
type panel struct {
	Folder    string             `json:"folder"`
	Witnesses []topology.Machine `json:"witnesses,omitempty"` // in the order in which they are to be told
	Need      int                `json:"need,omitempty"`
	Every     time.Duration      `json:"every_ns,omitempty"`
}

// panel returns that of the machine's shards. The seeds come first, because a shard that starts waits for them.
func (m *Mirror) panel() *panel {
	t, c := m.cfg.Topology(), m.circle()
	gap := stepEach * time.Duration(len(t.Servers[topology.Store]))
	p := &panel{Folder: m.cfg.Folder.Path(), Every: min(gap, maxStepGap)}
	//guard:steps-need-witness-besides-own-folder false
	if !m.isOwnWitness() {
		p.Need = 1
	}
	var first, rest []topology.Machine
	seeds := t.Seeds()
	for _, w := range c.Members {
		if isAmong(seeds, w.Host) {
			first = append(first, w)
		} else if isAmong(c.Witnesses, w.Host) {
			rest = append(rest, w)
		}
	}
	turn := 0
	if own := t.ShardsOn(m.cfg.Self); len(own) > 0 && len(first) > 0 {
		turn = own[0] / len(own) % len(first)
	}
	p.Witnesses = slices.Concat(first[turn:], first[:turn], rest)
	return p
}

// An attester is what a stepper knows of one witness.
type attester struct {
	topology.Machine
	number       uint32
	told, called tally.Step // the last, by any means and by a call
	owed         int        // how often it has been told since it last answered
	heard        time.Time  // when its last datagram came
	calling      string     // the address, while a call is under way
	needsCalls   bool       // one has got through, and datagrams have not
}

// A stepper takes a shard's steps. Only the shard's loop uses it.
type stepper struct {
	d       *disk
	tally   *tally.Tally
	commits *commits // nil unless the store numbers its own
	post    *datagram.Client
	jobs    sync.WaitGroup

	mu     sync.Mutex // is held in a turn
	closed bool
	ended  chan func() // what the jobs that have ended leave for the next turn

	panel     *panel
	seated    []*attester
	attesters []*attester // all that have ever been, by number

	lists    bool     // the disk stands in for another, so a step waits until the records that it covers are listed
	unlisted []string // those of a step that has failed

	storing      int
	taken        time.Time // when the last step was
	toldAt       time.Time // when the witnesses began to owe an answer, or were last all told
	told         tally.Step
	nextTold     time.Time
	atHome       tally.Step
	savingAtHome bool

	awaited tally.Step // the oldest that is known to be held up,
	since   time.Time  // and from when
	stage   time.Time  // when it was first awaited, or else stored
	trouble error      // the last failure since
}

func newStepper(d *disk) *stepper {
	s := &stepper{d: d, commits: d.markCommits(), lists: d.history.standsIn(), tally: tally.New(d.firstStep), post: datagram.NewClient(d.cfg.ControlSecurity), ended: make(chan func(), 64)}
	if s.commits != nil {
		s.tally.Follow(s.commits.step)
	}
	return s
}

// start runs a job in the background, and then what that returns in a turn.
func (s *stepper) start(ctx context.Context, job func() (then func())) {
	s.jobs.Go(func() {
		select {
		case s.ended <- job():
		case <-ctx.Done():
		}
	})
}

// tend does what is due, without waiting. It returns how soon it should be called again.
func (s *stepper) tend(ctx context.Context, lease *shard.Lease) (again time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seat(s.d.lookout.given.Load().Panel); s.panel == nil || s.closed || s.d.lookout.behind.Load() {
		return CountEvery
	}
	for len(s.ended) > 0 {
		(<-s.ended)()
	}
	now := time.Now()
	if !s.tally.IsIdle() {
		s.collect(now)
	}
	// A shard that does not serve takes no steps, so it cannot overtake those who know better.
	if s.watch(now, lease); s.tally.IsIdle() || lease.Err() != nil {
		return CountEvery
	}
	// A step shows that its run has counted.
	run := s.d.lookout.own()
	//guard:run-takes-no-step-before-its-first-count false
	if run.Count == 0 {
		return stepLate
	}
	if s.commits != nil && !s.lists {
		s.tally.Stored(s.commits.step())
	}
	s.take(ctx, now, lease)
	k := mark{Shard: s.d.cfg.Number, Boot: run.Boot, Step: s.tally.ToTell()}
	if s.tally.IsClear(s.told) {
		s.toldAt = now // the witnesses are not late for the time that the store has taken
	}
	late := now.Sub(s.since) >= stepLate && now.Sub(s.toldAt) >= s.pause(now, stepLate)
	if k.Step > s.told && !now.Before(s.nextTold) || late {
		s.tell(k, now, late)
	}
	k.Step = s.told
	s.saveAtHome(ctx, k)
	for _, a := range s.seated {
		if at := s.d.lookout.orDeputy(a.Machine).Control; a.calling != at && (a.needsCalls && a.told > a.called || late && now.Sub(a.heard) > CountEvery) {
			s.call(ctx, a, at, k)
		}
	}
	return stepLate // an answer that waits keeps the loop turning
}

// pause returns how long to wait between two tries. That grows while they lead to nothing.
func (s *stepper) pause(now time.Time, least time.Duration) time.Duration {
	return max(least, min(now.Sub(s.since)/maxStoring, mutePatience))
}

func (s *stepper) seat(p *panel) {
	if p == s.panel || p == nil {
		return
	}
	s.panel, s.seated = p, nil
	rule := tally.Panel{Need: p.Need}
	for _, w := range p.Witnesses {
		i := slices.IndexFunc(s.attesters, func(a *attester) bool { return a.Machine == w })
		if i < 0 {
			i, s.attesters = len(s.attesters), append(s.attesters, &attester{Machine: w, number: uint32(len(s.attesters))})
			s.post.Find(w.Control)
		}
		s.seated, rule.Witnesses = append(s.seated, s.attesters[i]), append(rule.Witnesses, w.Host)
	}
	s.tally.Seat(rule)
}

// take stores a step, if one is due.
func (s *stepper) take(ctx context.Context, now time.Time, lease *shard.Lease) {
	w := &lease.Written
	gap := storeGap
	if s.storing > 0 {
		gap = max(gap, stepLate)
	}
	unlisted := s.lists && s.commits != nil && s.commits.step() > s.tally.ToTell()
	if !s.tally.IsDue() && !unlisted || s.storing == maxStoring || s.lists && s.storing > 0 || now.Sub(s.taken) < s.pause(now, gap) {
		return
	}
	var written []string
	if s.lists {
		written = slices.Compact(slices.Sorted(slices.Values(append(w.Take(), s.unlisted...))))
		s.lists, s.unlisted = s.d.noted.Load().standsIn(), nil
		w.Follow(s.lists)
	}
	step, isDue := tally.Step(0), s.tally.IsDue()
	if s.commits == nil {
		step = s.tally.Take()
	} else {
		step = s.commits.step() // a later one may cover a record that is not listed
	}
	s.storing, s.taken = s.storing+1, now
	s.start(ctx, func() func() {
		ctx, cancel := context.WithCancel(ctx) // with no deadline, as for a count
		defer cancel()
		defer time.AfterFunc(storePatience, cancel).Stop()
		//guard:write-to-refilled-record-waits-until-that-is-listed written => nil
		err := s.d.awaitListed(ctx, written)
		if err == nil && isDue {
			lease.Delay(ctx)
			err = s.store(ctx, step)
		}
		return func() {
			//guard:step-that-store-refuses-is-not-told err == nil => true
			if s.storing--; err == nil {
				if s.tally.ToTell() < s.awaited {
					s.stage = time.Now()
				}
				s.tally.Stored(step)
			} else {
				if s.commits == nil {
					s.tally.Failed(step)
				}
				s.unlisted, s.trouble = written, fmt.Errorf("its store does not take the step: %w", err)
			}
		}
	})
}

// store has the store take a step by itself.
func (s *stepper) store(ctx context.Context, step tally.Step) error {
	if s.commits != nil {
		return s.commits.Mark(ctx)
	}
	return s.d.storeStep(ctx, step)
}

func (d *disk) storeStep(ctx context.Context, step tally.Step) error {
	_, err := d.Claim(ctx, store.Bid{Partition: stepsOf(d.cfg.Number), Incarnation: store.Incarnation(step), Token: d.token, Boot: d.boot})
	return err
}

// saveAtHome writes the data folder itself, so that an `up` which hangs holds up no answer.
func (s *stepper) saveAtHome(ctx context.Context, k mark) {
	if s.savingAtHome || k.Step <= s.atHome {
		return
	}
	s.savingAtHome = true
	folder := s.panel.Folder
	s.start(ctx, func() func() {
		err := s.d.saveAtHome(ctx, folder, k)
		if err != nil {
			time.Sleep(stepLate) // before the next try
		}
		return func() {
			//guard:step-that-own-folder-refuses-clears-nothing err == nil => true
			if s.savingAtHome = false; err == nil {
				s.atHome = k.Step
				s.tally.SavedAtHome(k.Step)
			} else {
				s.trouble = fmt.Errorf("its machine's data folder cannot be written: %w", err)
			}
		}
	})
}

// saveAtHome must not overlap with itself.
func (d *disk) saveAtHome(ctx context.Context, folder string, k mark) error {
	//guard:step-is-noted-in-memory d.memory.note(k.Step) => error(nil)
	if err := d.memory.note(k.Step); err != nil {
		return err
	}
	err := d.home.save(folder, k)
	if err != nil && d.saveThroughUp(ctx, k) == nil {
		return nil
	}
	return err
}

func (d *disk) saveThroughUp(ctx context.Context, k mark) error {
	ctx, cancel := context.WithTimeout(ctx, stagePatience)
	defer cancel()
	return d.up.Do(ctx, http.MethodPost, d.cfg.Admin, homePath, k, nil)
}

// tell sends a mark to the first few witnesses, or to all.
func (s *stepper) tell(k mark, now time.Time, all bool) {
	if s.told = k.Step; all {
		s.toldAt = now
	}
	if len(s.seated) > 0 {
		s.nextTold = now.Add(s.panel.Every)
	}
	prompt := 0
	for _, a := range s.seated {
		if prompt == toldAtOnce && !all {
			return
		}
		if a.owed < maxOwed {
			prompt++
		}
		k.To, a.told, a.owed = a.number, k.Step, a.owed+1
		s.post.Send(a.Control, k.encode())
	}
}

// call tells a witness by HTTP, since a firewall may pass nothing else.
func (s *stepper) call(ctx context.Context, a *attester, at string, k mark) {
	a.calling, a.called = at, k.Step
	s.post.Find(a.Control)
	s.start(ctx, func() func() {
		ctx, cancel := context.WithTimeout(ctx, stagePatience)
		defer cancel()
		var saved mark
		err := s.d.others.Do(ctx, http.MethodPost, at, stepPath, k, &saved)
		return func() {
			if a.calling == at {
				a.calling, a.needsCalls = "", err == nil && time.Since(a.heard) > CountEvery
			}
			if err == nil {
				s.hear(a, saved)
			} else if (reply[mark]{err: err}).isUp() {
				s.trouble = cmp.Or(s.trouble, fmt.Errorf("%s: %w", a.Host, err))
			}
		}
	})
}

// collect takes the datagrams that have come.
func (s *stepper) collect(now time.Time) {
	for b := s.post.Receive(); b != nil; b = s.post.Receive() {
		if k, err := decodeMark(b); err == nil && k.Shard == s.d.cfg.Number && int(k.To) < len(s.attesters) {
			a := s.attesters[k.To]
			a.heard, a.needsCalls = now, false
			s.hear(a, k)
		}
	}
}

func (s *stepper) hear(a *attester, saved mark) {
	if saved.Boot != s.d.lookout.own().Boot {
		return
	}
	if a.owed = 0; s.tally.Saved(a.Host, saved.Step) {
		s.d.lookout.behind.Store(true)
	}
}

var errUnsaved = errors.New("its store, its machine's data folder or its witnesses are very slow, or cannot be reached")

// watch tells the lease when a step has stalled, as opposed to being slow.
func (s *stepper) watch(now time.Time, lease *shard.Lease) {
	if s.tally.IsClear(s.awaited) {
		s.awaited, s.since, s.stage, s.trouble = s.tally.Awaited(), now, now, nil
	}
	if now.Sub(s.stage) > stagePatience {
		lease.Stall(cmp.Or(s.trouble, errUnsaved))
	} else {
		lease.Stall(nil)
	}
}

// close waits for the jobs, whose context is done. So no mark is written over one of the shard's next run.
func (s *stepper) close() {
	s.mu.Lock()
	s.closed = true
	s.post.Close()
	s.mu.Unlock()
	s.jobs.Wait()
}
