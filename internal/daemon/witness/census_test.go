package witness

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/tally"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// passesCensus reports whether a census clears a call that comes now. Otherwise it has stopped the shard.
func (r *running) passesCensus() bool {
	call := r.lease.Census.Admit()
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Millisecond) {
		if r.lookout.tend(r.t.Context(), &r.lease); r.lease.Census.IsClear(call) || r.lookout.behind.Load() {
			return r.lease.Census.IsClear(call)
		}
	}
	r.t.Error("a call waits for ever")
	return false
}

func (s *large) find(listed topology.Machine) *machine {
	return s.all[slices.IndexFunc(s.all, func(m *machine) bool { return m.cfg.Self == listed.Host })]
}

func (s *large) takers() (takers []*machine) {
	for _, m := range s.own.mirror.Load().circle().Takers {
		takers = append(takers, s.find(m))
	}
	return takers
}

// bePatient has no machine done without for being slow.
func (s *large) bePatient() {
	for _, m := range s.all {
		m.mirror.Load().bureau.ofMachines.Store(&pace{machinePace.again, time.Minute, time.Minute})
	}
}

// relayBy has the bystander's section asked through the bystander, or else through another, which it returns.
func (s *large) relayBy(itself bool) *machine {
	taker, host := s.takers()[0].mirror.Load(), s.bystander().cfg.Self
	sections := taker.circle().Sections(len(s.all)/sectionSize + 1)
	i := slices.IndexFunc(sections, func(section []topology.Machine) bool { return isAmong(section, host) })
	relay := s.rest[slices.IndexFunc(s.rest, func(m *machine) bool { return isAmong(sections[i], m.cfg.Self) && (m.cfg.Self == host) == itself })]
	taker.bureau.mu.Lock()
	defer taker.bureau.mu.Unlock()
	taker.bureau.relays[i] = relay.cfg.Self
	return relay
}

func deafen(machines ...*machine) {
	for _, m := range machines {
		m.deaf.Store(true)
	}
}

// Bug N4. Nobody whom the shard asks itself has heard of what came after the snapshot.
func TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*large){
		"the taker asks it":         func(*large) {},
		"a relay asks it":           func(s *large) { s.relayBy(false) },
		"it is a relay":             func(s *large) { s.relayBy(true) },
		"its relay has died":        func(s *large) { powerOff(s.relayBy(false)) },
		"the taker has died":        func(s *large) { powerOff(s.takers()[0]) },
		"every chief has died":      func(s *large) { powerOff(s.takers()...) },
		"no machine gets datagrams": func(s *large) { s.relayBy(false); deafen(s.all...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLargeOf(t, 11)
			r := s.goBackUnseen(s.but(s.bystander())...)
			s.bePatient()
			if befall(s); r.passesCensus() {
				t.Error("an old disk serves")
			}
		})
	}
}

func TestAShardThatHasNotGoneBackPassesEveryCensus(t *testing.T) {
	t.Parallel()
	s := newLargeOf(t, 11)
	r := s.own.run(newVolume(t))
	for i, befall := range []func(){
		func() { s.mustPass(r, 2) },
		func() { s.bystander().freeze() },
		func() { s.relayBy(false).freeze() },
		func() { s.takers()[0].freeze() },
		func() { powerOff(s.takers()...) },
		func() { deafen(s.all...) },
	} {
		befall()
		for range 2 {
			if !r.passesCensus() {
				t.Fatal("the shard is stopped after fault", i)
			}
		}
	}
}

// The bystander has answered one census truly, which still waits for another machine. Everything else then goes back.
func TestACallSharesNoCensusThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r, taker := s.own.run(newVolume(t)), s.takers()[0].mirror.Load()
	s.mustPass(r, 1)
	s.bePatient()
	own, awake := standing{r.cfg.Number, r.history.last().Boot, r.history.Count(), 0}, make(chan struct{})
	s.rest[0].messages.Store(0)
	s.rest[0].hold.Store(new(func() { <-awake }))
	first, _ := taker.enrol(own)
	for s.rest[0].messages.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	s.bystander().mirror.Load().hear(report{own.Shard: r.history.Advance(nil, true)})
	second, i := taker.enrol(own)
	close(awake)
	if <-second.done; second == first || second.found[i].Count != own.Count+1 {
		t.Error("an old disk serves: its census finds", second.found)
	}
}

func TestWhatACensusFinds(t *testing.T) {
	own := Run{Boot: 1, Count: 10}
	for name, c := range map[string]struct {
		known recollection
		want  uint64
	}{
		"it lags":                          {recollection{History{{Boot: 1, Count: 9}}, true}, 0},
		"it has not heard of the run":      {recollection{History{{Boot: 7, Count: 5}}, true}, 0},
		"it has seen the run go on":        {recollection{History{{Boot: 1, Count: 12}}, false}, 12},
		"it has seen a later run":          {recollection{History{{Boot: 1, Count: 10, Ended: true}, {Boot: 2, Count: 11}}, true}, laterRun},
		"a later run has yet to count":     {recollection{History{{Boot: 1, Count: 10, Ended: true}, {Boot: 2}}, true}, 0},
		"it has seen a count taken twice":  {recollection{History{{Boot: 1, Count: 8}, {Boot: ^own.Boot, Count: 8}}, true}, laterRun},
		"its folder has been in a trial's": {recollection{History{{Boot: 1, Count: 3, Ended: true}, {Boot: 2, Count: 50}}, false}, 0},
	} {
		if got := c.known.furthest(own); got != c.want {
			t.Errorf("%s: it finds %d, want %d", name, got, c.want)
		}
	}
}

// The machines have heard of what the shard did while its census was under way.
func TestACensusDoesNotStopAShardForItsOwnProgress(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.own.run(newVolume(t))
	for _, renews := range []bool{false, true} {
		asked := summons{Duty: toTake, Standings: []standing{{r.cfg.Number, r.history.last().Boot, r.history.Count(), 0}}}
		if renews {
			r.history = r.history.Renew(7)
		}
		s.mustPass(r, 1)
		found := golden.Must(s.takers()[0].mirror.Load().obey(asked))
		r.lookout.weighCensus(petition{poll: &poll{summons: asked, found: found, first: "taker"}}, time.Now(), &r.lease.Census)
		if !r.passesCensus() {
			t.Fatal("the shard is stopped for", found)
		}
	}
}

func TestShardsShareACensus(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	taker, began := s.takers()[0].mirror.Load(), time.Now()
	var taken sync.Map
	var shards sync.WaitGroup
	for number := range 2 * maxStandings {
		shards.Go(func() {
			for range 10 {
				c, _ := taker.enrol(standing{Shard: number})
				<-c.done
				taken.Store(c, true)
			}
		})
	}
	shards.Wait()
	most := 2 * (1 + int(time.Since(began)/minCensusGap))
	for c := range taken.Range {
		if most--; most < 0 || len(c.(*census).standings) > maxStandings {
			t.Fatalf("there were too many censuses in %v, or one was too large", time.Since(began))
		}
	}
}

func TestTheLargestCensusFitsADatagram(t *testing.T) {
	sent := summons{math.MaxUint64, toRelay, 999, 1000, slices.Repeat([]standing{{9999, math.MaxUint64, 1 << 34, 1 << 41}}, maxStandings)}
	got, err := decodeSummons(sent.encode())
	if size := len(sent.encode()); size > datagram.MaxSize || err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("%d bytes came back as %v, %v", size, got, err)
	}
	if size := len(slices.Repeat(findings{{laterRun, 1 << 41}}, maxStandings).encode(0)); size > datagram.MaxSize {
		t.Errorf("its findings take %d bytes", size)
	}
}

func TestARelayAddsWhatItKnows(t *testing.T) {
	t.Parallel()
	relay := newSite(t, withAll)[0].mirror.Load()
	relay.hear(report{0: {{Boot: 1, Count: 12}}})
	if found := golden.Must(relay.obey(summons{Duty: toRelay, Sections: 1, Standings: []standing{{0, 1, 10, 0}}})); found[0].Count != 12 {
		t.Error("the relay finds", found)
	}
}

func TestAPollWaitsForAMachineThatItCanReach(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*pollster, *machine){
		"it gets no datagrams": func(_ *pollster, m *machine) { deafen(m) },
		"its first datagram is lost": func(s *pollster, m *machine) {
			// It has lately answered one, so no call makes up for it.
			s.respondents[[2]string{m.cfg.Self, m.address}] = &respondent{host: m.cfg.Self, address: m.address, datagram: time.Now().Add(time.Hour)}
			s.post.Find(m.address)
			m.hold.Store(new(func() { m.hold.Store(nil); panic("lost") }))
		},
	} {
		site := newSite(t, withAll, withLauncher)
		b := site[0].mirror.Load().bureau
		befall(b.pollster, site[1])
		if p := b.await(site[0].cfg.Topology().Machines[1:], summons{}, pace{again: machinePace.again, patience: 15 * time.Second}); p.first == "" {
			t.Error(name, "and it is done without")
		}
	}
}

// Bugs N3 and N4. Every other machine loses the shard's last moment, with no count in it.
func TestABystanderKnowsOfTheStepsInACensus(t *testing.T) {
	t.Parallel()
	s, disk := newLarge(t), newVolume(t)
	r := s.own.run(disk)
	s.mustPass(r, 1)
	s.bePatient()
	if r.lookout.step = func() tally.Step { return 90 }; !r.passesCensus() {
		t.Fatal("the shard is stopped")
	}
	for _, m := range s.but(s.bystander()) {
		m.mirror.Store(NewMirror(m.cfg, report{r.cfg.Number: r.history}))
	}
	s.bePatient()
	if r.lookout.step = func() tally.Step { return 89 }; r.passesCensus() {
		t.Error("an old disk serves")
	}
	s.own.mustJudge(disk.copy()).mustBeLost()
}

func TestAShardThatHasBeenReplacedPutsNoSuccessorBehind(t *testing.T) {
	successor := History{{Boot: 1, Count: 5, Step: 7, Ended: true}, {Boot: 2, Count: 6}}
	m := NewMirror(Config{}, report{0: successor})
	if m.find([]standing{{0, 1, 5, 8}}); m.hear(report{0: successor}) != nil {
		t.Error("its successor is behind")
	}
}

// What is left of bug A38. Only an `up` takes a census.
func TestACensusIsTakenWhileEveryUpOfTheCircleHangs(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.own.run(newVolume(t))
	for _, m := range s.but(s.rest...) {
		m.freeze()
	}
	call, err := r.lease.Census.Admit(), errors.New("a call still waits")
	for began := time.Now(); time.Since(began) < 5*time.Second && err != nil; time.Sleep(lateAfter) {
		if r.lookout.tend(t.Context(), &r.lease); r.lease.Census.IsClear(call) {
			err = nil
		}
	}
	knownissue.Expect(t, "A38", "a call still waits", err)
}

// A firewall begins to drop datagrams just after a census has been very slow.
func TestAShardCallsItsTakerHoweverSlowTheLastWas(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.own.run(newVolume(t))
	deafen(s.all...)
	if r.lookout.census.took = askTimeout; !r.passesCensus() {
		t.Error("the shard is stopped")
	}
}

// Bug TT1.
func TestAChiefWithASlowLinkTakesNoCensus(t *testing.T) {
	nineSeated(t, func(t *testing.T, w *watched) {
		given := *w.lookout.given.Load()
		given.Takers = given.Others[1:3]
		for _, c := range []struct {
			slow int
			want string
		}{{0, "m1"}, {1, "m2"}, {2, "m1"}} {
			w.peers[c.slow].takes(mutePatience)
			for range 50 {
				w.clears(mutePatience)
			}
			w.lookout.mu.Lock()
			if got := w.lookout.taker(&given, time.Now()).Host; got != c.want {
				t.Errorf("once m%d is slow too, the taker is %s", c.slow, got)
			}
			w.lookout.mu.Unlock()
		}
	})
}

// Bug TT1.
func TestAMachineWithASlowLinkSoonHoldsUpNoCensus(t *testing.T) {
	to := new(respondent)
	answerAfter := func(d time.Duration) {
		p := &poll{pace: machinePace, to: []*respondent{to}, ended: []bool{false}, began: time.Now().Add(-d)}
		p.hear(0, nil)
	}
	for i := range 3 {
		if answerAfter(mutePatience - time.Millisecond); to.silent != (i == 2) {
			t.Errorf("after %d slow answers, that it is hardly waited for is %v", i+1, to.silent)
		}
	}
	if answerAfter(-time.Hour); to.silent {
		t.Error("it is prompt again, and hardly waited for")
	}
}

// Bug TT5.
func TestASummonsIsRepeatedOftenOnceAnotherMachineHasAnswered(t *testing.T) {
	for first, want := range map[string]int{"": 3, "m1": 5} {
		p, sent := &poll{pace: machinePace, first: first}, 0
		for waited := time.Duration(0); waited < p.patience; waited += censusPoll {
			if p.isDue(waited) {
				sent++
			}
		}
		if sent != want {
			t.Errorf("after an answer from %q, it is repeated %d times", first, sent)
		}
	}
}

// Here the bystander has only its real time, which a busy machine may use up. Only that earns another try.
func TestACensusHearsABystanderAtItsUsualPace(t *testing.T) {
	t.Parallel()
	for range 10 {
		s := newLarge(t)
		r := s.goBackUnseen(s.but(s.bystander())...)
		began := time.Now()
		if !r.passesCensus() {
			return
		}
		if waited := time.Since(began); waited < 100*time.Millisecond {
			t.Fatalf("an old disk serves, and the bystander has had only %v", waited)
		}
	}
	t.Error("an old disk serves")
}

// A busy machine can only make this wait longer.
func TestACensusGivesASilentBystanderItsTime(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.goBackUnseen(s.but(s.bystander())...)
	s.bystander().freeze()
	began := time.Now()
	if r.passesCensus() && time.Since(began) < 100*time.Millisecond {
		t.Errorf("an old disk serves, and the bystander has had only %v", time.Since(began))
	}
}
