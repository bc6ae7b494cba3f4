package natsbox

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/mailbox"
)

// fleet lists n servers, so many a machine, on machines that take turns over the zones.
func fleet(n, perMachine, zones int) (list []Server) {
	for i := range n {
		s := Server{Host: fmt.Sprint("machine-", i/perMachine)}
		s.URL = fmt.Sprint(s.Host, ":", 12400+i%perMachine)
		if zones > 0 {
			s.Zone = fmt.Sprint("zone-", i/perMachine%zones)
		}
		list = append(list, s)
	}
	return list
}

func TestLanesAreSpreadEvenly(t *testing.T) {
	for _, list := range [][]Server{fleet(2, 2, 0), fleet(6, 2, 0), fleet(27, 1, 3), fleet(200, 4, 3)} {
		d, homes := newDealer(list), make([]int, len(list))
		for lane := range mailbox.Lane(2000) {
			homes[d.order(1 + lane)[0]]++
		}
		if most := slices.Max(homes); most > 2000/len(list)+3 {
			t.Errorf("one of %d servers is home to %d lanes of 2,000", len(list), most)
		}
	}
}

func TestThreeCrewsGetAServerEach(t *testing.T) {
	for n := 3; n <= 100; n++ {
		d := newDealer(fleet(n, n, 0))
		a, b, c := d.order(1)[0], d.order(2)[0], d.order(3)[0]
		if a == b || b == c || a == c {
			t.Errorf("of %d servers they have %d, %d and %d", n, a, b, c)
		}
	}
}

func TestAHandIsSpreadOverZonesAndMachines(t *testing.T) {
	for _, c := range []struct {
		list            []Server
		machines, zones int
	}{
		{fleet(2, 2, 0), 1, 1}, {fleet(4, 2, 0), 2, 1}, {fleet(6, 2, 0), 3, 1},
		{fleet(8, 2, 2), 3, 2}, {fleet(14, 2, 3), 3, 3}, {fleet(200, 4, 3), 3, 3},
	} {
		d := newDealer(c.list)
		for lane := range mailbox.Lane(2400) {
			order := d.order(lane)
			machines, zones := map[string]bool{}, map[string]bool{}
			for _, i := range order[:min(len(order), handSize)] {
				machines[c.list[i].Host], zones[c.list[i].Zone] = true, true
			}
			if len(machines) != c.machines || len(zones) != c.zones {
				t.Fatalf("lane %d of %d servers is on %v, in %v", lane, len(c.list), machines, zones)
			}
			if slices.Sort(order); len(slices.Compact(order)) != len(c.list) {
				t.Fatalf("lane %d lacks some of %d servers", lane, len(c.list))
			}
		}
	}
}

func TestALostServersLanesAreSharedOut(t *testing.T) {
	d, heirs := newDealer(fleet(6, 1, 0)), make([]int, 6)
	for lane := range mailbox.Lane(2400) {
		if order := d.order(lane); order[0] == 0 {
			heirs[order[1]]++
		}
	}
	if slices.Min(heirs[1:]) < 60 || slices.Max(heirs) > 100 {
		t.Errorf("its 400 lanes go to the others as %v", heirs[1:])
	}
}

func TestListsMeetUnlessAWholeHandChanges(t *testing.T) {
	for _, zones := range []int{0, 3} {
		for n := 2; n < 12; n++ {
			list := fleet(n+2, 1, zones)
			if !Meet(list[:n], list) || !Meet(list, list[2:]) {
				t.Errorf("lists of %d and %d servers in %d zones do not meet", n, n+2, zones)
			}
		}
	}
	if list := fleet(6, 1, 0); Meet(list[:3], list) {
		t.Error("three new servers are some lane's whole hand, and yet the lists meet")
	}
}
