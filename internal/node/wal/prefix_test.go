package wal

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func TestWhichPrefixOfARecordIsWhole(t *testing.T) {
	// Value n adds entry n to value n-1.
	at := func(n, root uint64, joined Epoch) store.Item {
		v := value{Head: Head{HardState{Term: 1, Joined: joined}, state.Root{LogIndex: root, Term: min(root, 1)}, n, 1, 0}, base: id{1, n - 1}, entries: []Entry{{Term: 1}}}
		return v.item("p", id{1, n})
	}
	for name, c := range map[string]struct {
		values []store.Item
		want   int
	}{
		"whole":                       {[]store.Item{at(1, 0, 9), at(2, 0, 9)}, 2},
		"a hole":                      {[]store.Item{at(1, 0, 9), at(2, 0, 9), at(4, 0, 9), at(5, 0, 9)}, 2},
		"a snapshot that is not held": {[]store.Item{at(1, 0, 9), at(2, 1, 9)}, 1},
		"no beginning":                {[]store.Item{at(2, 0, 9)}, 0},
		"lost after a hole":           {[]store.Item{at(1, 0, 9), at(3, 0, 0), at(5, 0, 9)}, 2},
	} {
		if got := WholePrefix("p", c.values, func(r state.Root) bool { return r.LogIndex == 0 }); got != c.want {
			t.Errorf("%s: it keeps %d values, want %d", name, got, c.want)
		}
	}
}
