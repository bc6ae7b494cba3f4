package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func registrysAnswers(p *packet) bool { _, ok := p.message.(*mail.RegistryAnswer); return ok }

// delayAnswers restarts every shard, and holds up the registry's word that the group is live. Then the
// loss is accepted, and disks from before the closing return.
func (s *stage) delayAnswers() *barrier {
	s.openSailing()
	answers := s.bar(registrysAnswers)
	s.failOver(s.disks(A, B, C, D, E))
	s.wait(2 * time.Second)
	s.must("the registry answers", answers.holds)
	disks := s.disks(A, B, C, D, E)
	s.end(s.r, s.r.Group).finishAtOnce()
	s.failOver(disks)
	s.r.ruined = true
	return answers
}

func registrysAnswerOutlivesItsClaim(s *stage) {
	answers := s.delayAnswers()
	s.wait(2 * time.Second)
	answers.lift()
	s.wait(4 * time.Second)
}

// The answers go to the next workers of their slots.
func registrysAnswerOutlivesItsWorker(s *stage) {
	answers := s.delayAnswers()
	held := answers.kept
	s.killWorkers()
	s.staffPredecessor(A, B, C, D, E)
	s.wait(2 * time.Second)
	for _, p := range held {
		for _, k := range s.workers {
			k.receive(letter{p.from, k.Slot.Address(), mail.Encode(p.message)})
		}
	}
	s.wait(4 * time.Second)
}

// Trusted records serve on, under new workers too. A suspect says what it waits for, and costs the others no election.
func catalogIsDown(s *stage) {
	s.openSailing()
	s.catalogDown = forever
	s.killWorkers()
	s.staff()
	s.elect(B)
	term := s.r.term
	s.restart(E)
	s.must("E says what it waits for", func() bool { return s.trouble[E] == rejoin.AwaitsCatalog })
	s.must("a seat is held", s.ask(0, "s1", hold))
	if s.trusted(E)() || s.term(B) != term {
		s.t.Fatalf("E is trusted: %v, and the term has gone from %d to %d", s.trusted(E)(), term, s.term(B))
	}
	s.catalogDown = 0
	s.must("E rejoins", s.trusted(E))
}

// The keeper that staffs a crew fails it just as every shard restarts, and yet may keep its buckets.
func TestAnyKeeperAnswersForTheRegistry(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *service, own *process){
		"it is paused":                  func(_ *service, own *process) { own.pause(false) },
		"it does not reach the catalog": func(s *service, own *process) { s.cutFromCatalog = own },
		"it has no mail with the workers": func(s *service, own *process) {
			for _, l := range s.launchers {
				s.severMail(own.host, l.host)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for own := range 2 { // one of them is the crew's
				serve(t, 10*time.Minute, func(s *service) {
					s.keepers = append(s.keepers, nil)
					s.startKeeper(1, s.newHost("keeper2"))
					s.runFor(3*time.Second, nil)
					fail(s, s.keepers[own])
					for _, shard := range s.shards {
						s.reboot(shard)
					}
					s.call(hold, recovery)
				})
			}
		})
	}
}
