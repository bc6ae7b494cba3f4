package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

func TestNoMoneyIsMadeOrLost(t *testing.T) {
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		n := mayflytest.NewNetwork(t, func() mayfly.Machine { return bank{} })
		groups := []*mayflytest.Group{n.Create("g0"), n.Create("g1"), n.Create("g2")}
		var backups []mayflytest.Backup
		for _, g := range groups {
			g.Write("ada", "", []byte("deposit 100"))
		}
		n.Pause()
		for range 60 {
			switch g, steps := groups[dice.IntN(3)], n.Steps(); {
			case dice.IntN(10) == 0:
				backups = append(backups, g.Backup())
			case dice.IntN(15) == 0 && len(backups) > 0:
				n.Restore(backups[dice.IntN(len(backups))])
			case dice.IntN(3) == 0 || len(steps) == 0:
				g.Write("ada", "", fmt.Appendf(nil, "pay %d g%d ada", dice.IntN(50), dice.IntN(4))) // there is no g3
			case dice.IntN(3) == 0:
				steps[dice.IntN(len(steps))].LoseReply()
			default:
				steps[dice.IntN(len(steps))].Take()
			}
		}
		n.Resume()
		total := 0
		for _, g := range groups {
			r, _ := g.Read("ada", nil)
			balance, _ := strconv.Atoi(string(r.Answer))
			total += balance
		}
		if total != 300 {
			t.Errorf("seed %d: the accounts have %d together, want 300", seed, total)
		}
	}
}

// Bug BC8. One command cannot send to them all.
func TestAPayrollIsPaidAgainAfterASetback(t *testing.T) {
	for _, back := range []string{"firm", "staff"} {
		n := mayflytest.NewNetwork(t, func() mayfly.Machine { return bank{} })
		groups := map[string]*mayflytest.Group{"firm": n.Create("firm"), "staff": n.Create("staff")}
		pay := func() {
			for i := range 70 {
				groups["firm"].Write("payroll", "", fmt.Appendf(nil, "pay 1 staff s%d", i))
			}
		}
		groups["firm"].Write("payroll", "", []byte("deposit 1000"))
		pay()
		paidOnce := groups[back].Backup()
		pay()
		n.Restore(paidOnce)
		firm, _ := groups["firm"].Read("payroll", nil)
		if last, _ := groups["staff"].Read("s9", nil); string(firm.Answer) != "860" || string(last.Answer) != "2" {
			t.Errorf("after a setback of the %s, the firm has %s, and the last of its staff %s", back, firm.Answer, last.Answer)
		}
	}
}
