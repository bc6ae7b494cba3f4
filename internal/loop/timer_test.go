package loop

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestTimersRunByTheirTimesAndThenAsTheyWereSet(t *testing.T) {
	l := New(1)
	var ran, want []int
	all, due := make([]*Timer, 300), map[int]time.Duration{}
	for i := range all {
		all[i] = l.NewTimer(func() { ran = append(ran, i) })
	}
	for range 3000 {
		i := l.Rand().IntN(len(all))
		want = slices.DeleteFunc(want, func(other int) bool { return other == i })
		if l.Rand().IntN(4) == 0 {
			all[i].Stop()
			continue
		}
		want, due[i] = append(want, i), time.Duration(l.Rand().IntN(50))
		all[i].Reset(due[i])
	}
	slices.SortStableFunc(want, func(a, b int) int { return cmp.Compare(due[a], due[b]) })
	if l.Turn(time.Second, 0); !slices.Equal(ran, want) {
		t.Errorf("they ran as %v, want %v", ran, want)
	}
}
