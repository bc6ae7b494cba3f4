package disks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestNoSetbackIsLeftOutOfAnEra(t *testing.T) {
	var s Steward
	setBack := func(route int, era uint64) {
		s.noteSetback(catalog.Entry{Group: group.Group{Name: fmt.Sprint(route), Era: era}})
	}
	want := func(since uint64, groups ...string) {
		t.Helper()
		if got := s.Eras().After(since); !slices.Equal(got, groups) {
			t.Errorf("since era %d, %q have been set back, want %q", since, got, groups)
		}
	}
	setBack(5, 30) // the list is in no order of eras
	for route := range 1000 {
		setBack(route, 10) // a restore
	}
	setBack(6, 20)
	setBack(7, 0)
	want(0, "")
	want(10, "5", "6")
	want(20, "5")
	setBack(6, 40)
	want(30, "6")
	for route := range 2 * state.MaxSetbacks {
		setBack(100+route, uint64(100+route))
	}
	want(40, "")
	if want(226, "227"); s.Eras().Era != 227 || len(s.Eras().Setbacks) > state.MaxSetbacks {
		t.Errorf("the eras are %+v", s.Eras())
	}
}
