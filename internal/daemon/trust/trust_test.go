package trust

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
)

const boot = 7

// lookAt has a letter for each shard. Its records are Trusted, Suspect or Empty, or it is Dead. Or it
// Waits for the dead among the first five, or does so with a disk that is Behind, or waits for a Hung `up` on the first.
func lookAt(shards string, groups ...group.Group) Look {
	l := Look{Absent: map[int]bool{}, Vigils: map[int]shard.Vigil{}}
	var seeds []int
	for number, state := range shards {
		if state != 'D' {
			continue
		}
		if l.Absent[number] = true; number < 5 {
			seeds = append(seeds, number)
		}
	}
	for _, g := range groups {
		inv := records.Inventory{Group: g}
		for _, number := range g.Shards {
			r := records.Record{Condition: records.Unreachable}
			switch state := shards[number]; state {
			case 'T':
				r.Condition, r.Boot, r.Joined = records.Intact, boot, boot
			case 'S':
				r.Condition, r.Boot, r.Joined = records.Intact, boot, boot-1
			case 'E':
				r.Condition, r.Boot = records.Empty, boot
			case 'W', 'B':
				l.Vigils[number] = shard.Vigil{Shards: seeds, Boot: boot, Lost: state == 'B'}
			case 'H':
				l.Vigils[number] = shard.Vigil{Shards: []int{0}, Boot: boot}
			}
			inv.Records = append(inv.Records, r)
		}
		l.Inventories = append(l.Inventories, inv)
	}
	return l
}

func TestAPlanHasTheLeastTrustThatHelps(t *testing.T) {
	for _, c := range []struct {
		shards  string
		trust   quorum.Trust
		trusted []int
		err     error
	}{
		{shards: "TTTTT", err: ErrNotNeeded},
		{shards: "SSSSS", err: ErrNotNeeded},
		{shards: "TTTDD", err: ErrNotNeeded},
		{shards: "TTTSD", err: ErrNotNeeded},
		{shards: "EEESS", err: ErrNotNeeded},
		{shards: "SSSSD", trust: quorum.InPairs, trusted: []int{0, 1, 2, 3}},
		{shards: "WWWWD", trust: quorum.InPairs, trusted: []int{0, 1, 2, 3}},
		{shards: "TTSSD", trust: quorum.InPairs, trusted: []int{2, 3}},
		{shards: "TTSDD", trust: quorum.Alone, trusted: []int{2}},
		{shards: "TTWDD", trust: quorum.Alone, trusted: []int{2}},
		{shards: "WWWDD", trust: quorum.Alone, trusted: []int{0, 1, 2}},
		{shards: "SSSED", trust: quorum.Alone, trusted: []int{0, 1, 2}},
		{shards: "SSDDD", err: ErrCannotHelp},
		{shards: "SSEDD", err: ErrCannotHelp},
		{shards: "WWBDD", err: ErrCannotHelp},
		{shards: "SSEED", err: ErrCannotHelp},
		{shards: "THHHH", err: ErrCannotHelp},
	} {
		l := lookAt(c.shards, group.Catalog)
		p, err := l.Plan(quorum.Alone)
		if trusted := slices.Sorted(maps.Keys(p.Warrants)); !errors.Is(err, c.err) || p.Trust != c.trust || !slices.Equal(trusted, c.trusted) {
			t.Errorf("%s: the disks %v are given trust %d (%v)", c.shards, trusted, p.Trust, err)
		}
		if wait, _ := l.Plan(quorum.InPairs); (len(wait.Warrants) > 0) != (c.trust == quorum.InPairs) {
			t.Errorf("%s: the wait gives %v", c.shards, wait.Warrants)
		}
		if l.Warrants = p.Warrants; err == nil && len(l.Vigils) == 0 {
			if _, err := l.Plan(quorum.Alone); !errors.Is(err, ErrNotNeeded) {
				t.Errorf("%s: a second time: %v", c.shards, err)
			}
		}
	}
}

func TestNoDiskIsTrustedUnlessTheCatalogGoesOn(t *testing.T) {
	route := group.Group{Name: "r", Shards: []int{2, 3, 4, 5, 6}}
	if p, err := lookAt("DDDSSSS", group.Catalog, route).Plan(quorum.Alone); !errors.Is(err, ErrCannotHelp) || p.Warrants != nil {
		t.Errorf("disks are trusted in vain: %+v", p)
	}
}

func TestARouteThatCannotBeHelpedHoldsUpNoOther(t *testing.T) {
	route := group.Group{Name: "r", Shards: []int{2, 3, 4, 5, 6}}
	p, err := lookAt("SSSSDDD", group.Catalog, route).Plan(quorum.Alone)
	if err != nil || len(p.GoOn) != 1 || len(p.Stuck) != 1 || !slices.Equal(p.Warrants[0].Shards(), []int{4}) {
		t.Errorf("%+v, %v", p, err)
	}
}

func TestSilenceIsUnbrokenAndHeard(t *testing.T) {
	var s Silence
	now := time.Now()
	look := func(after time.Duration, silent ...int) int {
		now = now.Add(after)
		s.Note(now, silent)
		absent, _ := s.Absent(10 * time.Second)
		return len(absent)
	}
	if look(0, 1, 2)+look(time.Hour, 1, 2) > 0 {
		t.Fatal("a pause has passed for silence")
	}
	if look(4*time.Second, 1) != 0 || look(time.Second, 1, 2) != 1 || look(time.Second, 2) != 0 {
		t.Error("only the shard that has never answered should have been absent, and only until it did")
	}
}
