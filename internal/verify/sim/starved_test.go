package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// traceOf returns the trace of what f makes happen.
func (w *world) traceOf(f func()) string {
	var trace strings.Builder
	was := w.trace
	w.trace = &trace
	f()
	w.trace = was
	return trace.String()
}

// Bug O12. On a full machine the servers get no more of the cores than any one worker that has something
// to do. So workers that get no answers must do little, or they keep the servers from ever answering.
func TestWorkersThatGetNoAnswersAskLittle(t *testing.T) {
	const length = 6 * time.Second
	fleet{routes: 10, nodesPerWorker: 1, lifetime: time.Hour, seeds: 2}.serve(t, func(s *service) {
		s.postOffice.busyUntil = s.now + length + 5*time.Second
		s.runFor(3*time.Second, nil) // until the nodes campaign, and read each other's records
		for _, shard := range s.shards {
			shard.hung = s.postOffice.busyUntil
		}
		s.runFor(2*time.Second, nil)
		before := s.capacity
		s.runFor(length, nil)
		each := func(count int) float64 { return float64(count) / float64(len(s.workers)) / length.Seconds() }
		jobs := each(s.processor.jobs - before.processor.jobs)
		if jobs > 22 {
			t.Errorf("a worker has %.1f turns and events a second", jobs)
		}
	})
}

// Bug O10. What is sent while the mail has stopped must all be passed on before anything new.
func TestNodesThatHearNobodyCampaignSeldom(t *testing.T) {
	fleet{routes: 10, nodesPerWorker: 1, lifetime: time.Hour, seeds: 2}.serve(t, func(s *service) {
		before := s.postOffice.jobs
		s.postOffice.busyUntil = s.now + 5*time.Second
		s.runFor(5*time.Second, nil)
		each := (s.postOffice.jobs - before) / len(s.workers)
		if each > 40 {
			t.Errorf("a worker has sent %d letters", each)
		}
	})
}

// In TestSeeds only a quarter of the seeds have workers that notice their pauses, and none of those has piggybacks.
func TestSeedsWithWaryWorkers(t *testing.T) {
	opt := options()
	opt.Wary = true
	Sweep(t.Context(), Range{1, *seeds / 10}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("seed %d: %s", seed, verdict(f))
		}
	})
}

// Bug O12. They answered all the mail of the pause, resigned and stood for election.
func TestZombiesThatWakeFromALongPauseHardlyMail(t *testing.T) {
	fleet{routes: 5, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(s *service) {
		zombies := slices.Clone(s.workers)
		trace := s.traceOf(func() {
			pauseWorkers(s.world)
			s.runFor(time.Second, nil)
		})
		_, trace, _ = strings.Cut(trace, "resumes")
		letters := 0
		for _, k := range zombies {
			if !k.dead {
				t.Errorf("%v is still there", k)
			}
			letters += strings.Count(trace, "from "+k.name+": r") - strings.Count(trace, "from "+k.name+": report")
		}
		if letters > len(zombies) {
			t.Errorf("%d zombies have sent their peers and callers %d letters", len(zombies), letters)
		}
	})
}

// Bug O7. After a restart most nodes wait so, on the cores that must start the workers that they wait for.
func TestNodesThatWaitForAWorkerReadSeldom(t *testing.T) {
	play(t, func(s *stage) {
		for _, n := range []group.Node{A, B, C, D, E} {
			s.current[n].kill()
		}
		for _, n := range []group.Node{A, B, C, D} {
			s.restart(n)
		}
		s.reboot(s.shards[s.r.Shard(E)])
		trace := s.traceOf(func() { s.wait(4 * time.Second) })
		reads := strings.Count(trace, " reads ")
		if reads > 165 {
			t.Errorf("four nodes made %d reads in 4 s", reads)
		}
		s.start(E)
	})
}
