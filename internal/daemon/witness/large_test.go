package witness

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// This file plays the accidents again on a cluster in which a shard does not call every machine.

// A large is a site of 30 machines or more, as the shard of one of them sees it.
type large struct {
	all, withShards, fronts, launchers []*machine
	own                                *machine
	members, rest                      []*machine
	seats                              [][]*machine
	turn                               int
}

func newLarge(t *testing.T) *large { return newLargeOf(t, 10) }

func newLargeOf(t *testing.T, third int) *large {
	some := func(r topology.Roles, n int) []topology.Roles { return slices.Repeat([]topology.Roles{r}, n) }
	all := newSite(t, slices.Concat(some(withShard, third), some(withKeeper, 2), some(withGateway, third-2), some(withLauncher, third))...)
	s := &large{all: all, withShards: all[:third], fronts: all[third : 2*third], launchers: all[2*third:], own: all[7]}
	find := func(host string) *machine {
		return all[slices.IndexFunc(all, func(m *machine) bool { return m.cfg.Self == host })]
	}
	c := circle.Of(s.own.cfg.Topology(), s.own.cfg.Self)
	for _, m := range c.Members {
		s.members = append(s.members, find(m.Host))
	}
	s.rest, s.seats = s.but(append(s.members, s.own)...), make([][]*machine, len(c.Seats))
	for i, seat := range c.Seats {
		for _, host := range seat {
			s.seats[i] = append(s.seats[i], find(host))
		}
	}
	return s
}

func (s *large) but(some ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.all), func(m *machine) bool { return slices.Contains(some, m) })
}

// bystander returns a launcher's machine that is not told of the shard's counts.
func (s *large) bystander() *machine { return s.rest[len(s.rest)-1] }

// pass has the shard count under its lease, and every machine do its second's work.
func (s *large) pass(r *running, seconds int) error {
	for range seconds {
		r.lease.Renew(time.Now())
		if err := r.count(r.t.Context(), &r.lease, nil); err != nil {
			return err
		}
		s.listen()
	}
	return nil
}

func (s *large) listen() {
	s.turn++
	for _, m := range s.all {
		if mirror := m.mirror.Load(); mirror != nil && !m.cutOff.Load() {
			mirror.listen(m.t.Context(), s.turn)
		}
	}
}

func (s *large) mustPass(r *running, seconds int) {
	r.t.Helper()
	if err := s.pass(r, seconds); err != nil {
		r.t.Fatal(err)
	}
}

// goBackUnseen is the function of that name, but what follows the snapshot is told only to the circle.
func (s *large) goBackUnseen(with ...*machine) *running {
	return s.goBackAfter(func(*running) {}, with...)
}

func (s *large) goBackAfter(before func(*running), with ...*machine) *running {
	v := newVolume(s.own.t)
	r := s.own.run(v)
	r.eventuallyAnswers("before the snapshot")
	r.eventuallyAnswers("before the snapshot")
	before(r)
	resume, remembered := s.own.snapshotMemory(r, v), report{s.own.shard.Number: r.history}
	s.mustPass(r, 5)
	for _, m := range with {
		mirror := NewMirror(m.cfg, report{})
		mirror.hear(remembered)
		m.mirror.Store(mirror)
	}
	r = resume()
	r.lookout.tended, r.lookout.wire = time.Time{}, withoutCensus{r.lookout.wire.(*promptWire)} // nobody is asked by luck
	r.lease.Renew(time.Now())
	return r
}

func (r *running) answersWithOldData() error {
	for range 2 {
		if r.answers() && r.isIntact() {
			return errors.New("an old disk serves")
		}
	}
	return nil
}

// Bugs A19, A54 and A81.
func TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks(t *testing.T) {
	t.Parallel()
	stories := map[string]func(*large) *running{
		"alone":                         func(s *large) *running { return s.goBackUnseen() },
		"with all but the fronts":       func(s *large) *running { return s.goBackUnseen(s.but(s.fronts...)...) },
		"with all but the launchers":    func(s *large) *running { return s.goBackUnseen(s.but(s.launchers...)...) },
		"with all but the other shards": func(s *large) *running { return s.goBackUnseen(s.but(s.withShards...)...) },
		"and every machine is out of reach": func(s *large) *running {
			defer cutOff(true, s.all...)
			return s.goBackUnseen()
		},
		"with every shard's machine, and the others are slow to answer": func(s *large) *running {
			defer slowDown(s.but(s.withShards...)...)
			return s.goBackUnseen(s.withShards...)
		},
		"with all but a chief, and a seated machine has died": func(s *large) *running {
			defer powerOff(s.seats[1][0])
			return s.goBackUnseen(s.but(s.unseatedChief())...)
		},
		"with all but a chief, and a seated machine hangs": func(s *large) *running {
			defer func() { s.seats[1][0].freeze() }()
			return s.goBackUnseen(s.but(s.unseatedChief())...)
		},
		"and its circle had been cut off, so that only a bystander knows": func(s *large) *running {
			return s.goBackAfter((*running).hearsALeap, s.but(s.bystander())...)
		},
	}
	for seat := range 3 {
		stories[fmt.Sprint("with all but the machine in seat ", seat)] = func(s *large) *running { return s.goBackUnseen(s.but(s.seats[seat][0])...) }
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			if err := story(newLarge(t)).answersWithOldData(); err != nil {
				t.Error(err)
			}
		})
	}
}

func (s *large) unseatedChief() *machine {
	seated := slices.Concat(s.seats...)
	return s.members[slices.IndexFunc(s.members, func(m *machine) bool { return !slices.Contains(seated, m) })]
}

// No census has reached the one machine that knows better.
func TestABystanderStopsAShardAtItsNextTurn(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.goBackUnseen(s.but(s.bystander())...)
	s.listen()
	if err := s.pass(r, 1); !errors.Is(err, store.ErrRestarted) || r.answers() {
		t.Errorf("it goes on after the bystander's turn and its own next count, with %v", err)
	}
}

func TestAShardWhoseClocksShowThePauseAsksEveryMachine(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	if err := s.goBackUnseen(s.but(s.bystander())...).servesOldData(); err != nil {
		t.Error("its lease has lapsed:", err)
	}
	s = newLarge(t)
	r := s.goBackUnseen(s.but(s.bystander())...)
	r.askedAll, r.lookout.tended = time.Now(), time.Now().Add(-3*time.Second)
	if err := r.answersWithOldData(); err != nil {
		t.Error("its lease holds:", err)
	}
}

// Bug A32. The bystander has heard only from the chiefs, and only a second after the snapshots.
func TestABystanderKnowsThatALargeClustersDisksAreBehind(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stays up", "restarts", "comes late", "comes late, and cannot be called"} {
		t.Run("it "+how, func(t *testing.T) {
			s, disk := newLarge(t), newVolume(t)
			r, knows := s.own.run(disk), s.bystander()
			old, revert := disk.copy(), s.snapshotAllBut(knows, r)
			s.mustPass(r, 1)
			revert()
			if how != "stays up" {
				powerOff(knows)
				powerOn(knows)
			}
			powerOn(s.but(knows)...)
			if how != "stays up" && how != "restarts" {
				cutOff(true, knows)
				r = s.own.run(old)
				s.mustPass(r, 5) // beyond the count that it knows
				cutOff(how != "comes late", knows)
				knows.mirror.Load().listen(t.Context(), 0)
				if err := s.pass(r, 1); !errors.Is(err, store.ErrRestarted) {
					t.Fatalf("the shard goes on, with %v", err)
				}
			}
			r = s.own.mustJudge(old.copy())
			r.mustBeLost()
			r.counts(1)
		})
	}
}

// snapshotAllBut is snapshot, once every machine has heard of a shard's last count.
func (s *large) snapshotAllBut(spared *machine, r *running) (revert func()) {
	for _, m := range s.all {
		m.mirror.Load().hear(report{r.cfg.Number: r.history})
	}
	return snapshot(s.but(spared)...)
}

func (m *machine) mustJudge(v *volume) *running {
	m.t.Helper()
	r, err := m.judge(v)
	if err != nil {
		m.t.Fatal(err)
	}
	return r
}

// This is what a large cluster adds to N3. Only the circle had heard of the last count, and it has gone back too.
func TestALargeClusterGoesBackBeforeABystandersTurn(t *testing.T) {
	t.Parallel()
	s, disk := newLarge(t), newVolume(t)
	r := s.own.run(disk)
	old, revert := disk.copy(), s.snapshotAllBut(s.bystander(), r)
	r.counts(1)
	revert()
	powerOn(s.but(s.bystander())...)
	knownissue.Expect(t, "N3", "an old disk serves", s.own.run(old).servesOldData())
}

// Bug A35. A chief's folder is from a copy of the cluster, and the shard has not been heard of yet.
func TestAChiefPassesOnNothingFromItsFolder(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	s.all[0].mirror.Store(NewMirror(s.all[0].cfg, report{s.own.shard.Number: {{Boot: store.NewBoot(), Count: 100}}}))
	s.bystander().mirror.Load().listen(t.Context(), 0)
	if known := s.bystander().mirror.Load().recall(s.own.shard.Number); len(known.History) > 0 {
		t.Errorf("a bystander has heard of %v", known)
	}
}

func TestAChiefThatLagsStopsNoShardAndSetsNobodyBack(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r, chief, bystander := s.own.run(newVolume(t)), s.all[0], s.bystander().mirror.Load()
	cutOff(true, chief)
	s.mustPass(r, 3)
	cutOff(false, chief)
	bystander.listen(t.Context(), 0)
	if got := bystander.recall(r.cfg.Number).History.Count(); got != r.history.Count() {
		t.Errorf("a bystander is back at %d, from %d", got, r.history.Count())
	}
	s.mustPass(r, 2)
	s.own.run(r.Store.(*volume).copy()).mustBeIntact()
}

// withoutCensus has each census find nothing at once, so that only the shard's own questions count.
type withoutCensus struct{ *promptWire }

func (w withoutCensus) Send(address string, question []byte) {
	if q := golden.Must(rollback.ParseQuestion(question)); q.Duty == rollback.ToCensus {
		w.take((&rollback.Answer{Number: q.Number, Findings: make([]rollback.Finding, 1)}).Append(nil))
	} else {
		w.promptWire.Send(address, question)
	}
}

// Every shard counts and takes calls, and every machine does its second's work. TestShardsShareACensus bounds the rest.
func TestAnOrdinaryMachinesMessagesDoNotGrowWithTheCluster(t *testing.T) {
	const seconds = 3
	for _, third := range []int{10, 40} {
		s := newLargeOf(t, third)
		var shards []*running
		for _, m := range s.withShards {
			r := m.run(newVolume(t))
			r.lookout.wire = withoutCensus{r.lookout.wire.(*promptWire)}
			r.eventuallyAnswers("at first")
			r.eventuallyAnswers("at first")
			shards = append(shards, r)
		}
		sum := func(machines ...*machine) (n int64) {
			for _, m := range machines {
				n += m.messages.Swap(0)
			}
			return n
		}
		sum(s.all...)
		for range seconds {
			for _, r := range shards {
				// For the shard one second has passed, however long the others' turns took.
				r.lookout.tended = time.Time{}
				r.lease.Renew(time.Now())
				if err := r.count(t.Context(), &r.lease, nil); err != nil {
					t.Fatal(err)
				}
				r.eventuallyAnswers("later")
			}
			s.listen()
		}
		// A launcher's machine can fill a seat of three shards. Each tells it of a count, and asks it once or twice.
		if each := sum(s.launchers...) / int64(third*seconds); each > 12 {
			t.Errorf("of %d machines, each with a launcher gets %d messages a second", len(s.all), each)
		}
		if each := sum(s.all...) / int64(third*seconds); each > 4*circle.MaxMembers {
			t.Errorf("of %d machines, each with a shard causes %d messages a second", len(s.all), each)
		}
		if s.bystander().mirror.Load().listen(t.Context(), 0); sum(s.all...) != 1 {
			t.Errorf("of %d machines, a bystander does not make just one call a second", len(s.all))
		}
	}
}

func TestAShardThatStartsAsksEveryMachineOnce(t *testing.T) {
	t.Parallel()
	s, disk := newLarge(t), newVolume(t)
	s.own.mustJudge(disk) // as one does that has to wait
	r := s.own.mustJudge(disk)
	r.counts(1)
	if n := s.bystander().messages.Load(); n != 1 {
		t.Errorf("a bystander was asked %d times", n)
	}
}

func TestTheLongestHistoryFitsADatagram(t *testing.T) {
	var h History
	for i := range uint64(maxRuns) {
		h = append(h, Run{Boot: store.NewBoot(), Count: 1<<34 + i, Ended: i%2 == 0, Partial: i%3 == 0})
	}
	h[3].Holds = []string{"some"}
	known, far := recollection{h, true}, rollback.Mark{Step: 1 << 41, Tag: 1}
	sent := known.answerTo(&rollback.Question{Standings: []rollback.Standing{{Run: 1}}}, rollback.Finding{Count: laterRun, High: far, Low: far})
	sent.Saved = far
	got, err := decodeRecollection(golden.Must(rollback.ParseAnswer(sent.Append(nil))).Runs)
	if size := len(sent.Append(nil)); max(size, rollback.MaxSize) > datagram.MaxSize || err != nil || !reflect.DeepEqual(got, known) {
		t.Errorf("%d bytes came back as %v, %v", size, got, err)
	}
}
