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
		if fewest, most := slices.Min(homes), slices.Max(homes); fewest < 2000/len(list)-3 || most > 2000/len(list)+1 {
			t.Errorf("%d servers are home to from %d to %d lanes of 2,000", len(list), fewest, most)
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

func TestEachCrewOfAMachineGetsAServerOfItsOwn(t *testing.T) {
	for n := 2; n <= 12; n++ {
		for firstPort := range 100 {
			d, taken := newDealer(fleet(firstPort+n, firstPort+n, 0)[firstPort:]), map[int]bool{}
			for lane := range mailbox.Lane(n) {
				taken[d.order(1 + lane)[0]] = true
			}
			if len(taken) != n {
				t.Fatalf("%d crews share %d of %[1]d servers", n, len(taken))
			}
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

// A lane's second server is drawn by hashing, so the shares are even only as chance makes them.
func TestALostServersLanesAreSharedOut(t *testing.T) {
	for _, c := range []struct {
		list                []Server
		pairs, fewest, most int
	}{
		{fleet(6, 2, 0), 6 * 4, 79, 118},
		{fleet(6, 1, 0), 6 * 5, 68, 101},
	} {
		d, pairs := newDealer(c.list), map[[2]int]int{}
		for lane := range mailbox.Lane(2400) {
			order := d.order(1 + lane)
			home, heir := order[0], order[1]
			if c.list[home].Host == c.list[heir].Host {
				t.Fatalf("lane %d has servers %d and %d, on one machine", 1+lane, home, heir)
			}
			pairs[[2]int{home, heir}]++
		}
		if len(pairs) != c.pairs {
			t.Errorf("%d pairs of servers have lanes, want %d", len(pairs), c.pairs)
		}
		for pair, lanes := range pairs {
			if lanes < c.fewest || lanes > c.most {
				t.Errorf("servers %v have %d lanes, want %d to %d", pair, lanes, c.fewest, c.most)
			}
		}
	}
}

func TestListsMeetUnlessAWholeHandChanges(t *testing.T) {
	for _, zones := range []int{0, 3} {
		for n := 2; n < 12; n++ {
			list := fleet(n+2, 1, zones)
			if !meet(list[:n], list) || !meet(list, list[2:]) {
				t.Errorf("lists of %d and %d servers in %d zones do not meet", n, n+2, zones)
			}
		}
	}
	if list := fleet(6, 1, 0); meet(list[:3], list) {
		t.Error("three new servers are some lane's whole hand, and yet the lists meet")
	}
}

// meet reports whether the holders of two lists of servers hear each other on every lane.
func meet(a, b []Server) bool {
	if slices.Equal(a, b) {
		return len(a) > 0
	}
	ours, theirs := newDealer(a), newDealer(b)
	for lane := range mailbox.Lane(dealtLanes) {
		hand := ours.hand(lane)
		shared := func(j int) bool {
			return slices.ContainsFunc(hand, func(i int) bool { return ours.cards[i].name == theirs.cards[j].name })
		}
		if !slices.ContainsFunc(theirs.hand(lane), shared) {
			return false
		}
	}
	return true
}
