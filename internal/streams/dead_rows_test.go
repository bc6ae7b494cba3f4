package streams

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// bury makes streams and deletes them. The group is then cold.
func (g *testGroup) bury(paths []string, size int) {
	noise := func(n int) []byte {
		data := make([]byte, n)
		rand.Read(data)
		return data
	}
	for _, verb := range []Verb{Create, Delete} {
		for some := range slices.Chunk(paths, min(state.MaxBody/(size+MaxPath+20), MaxOps)) {
			var command []byte
			for _, path := range some {
				op := Op{Verb: verb, Path: path}
				if verb == Create {
					op.Data = noise(size)
				}
				command = op.AppendTo(command)
			}
			g.apply(command)
		}
	}
	for range 16 {
		g.Raise(Version)
	}
}

func TestASweepReadsNoDeletedStreams(t *testing.T) {
	group := newGroup(t)
	var paths []string
	for i := range 1500 {
		paths = append(paths, fmt.Sprint(i))
	}
	group.bury(paths, 30_000)
	if o := group.Read(Scope, Query{Kind: Chores}.Encode()); o.Status != state.Decided {
		t.Errorf("the look for chores has failed: %s", o.Answer)
	}
}

func TestAPageOfTheListPassesFewDeletedStreams(t *testing.T) {
	group := newGroup(t)
	group.apply((&Op{Verb: Create, Path: "z"}).AppendTo(nil))
	var paths []string
	for i := range 1000 {
		paths = append(paths, fmt.Sprint(strings.Repeat("a", 500), i))
	}
	group.bury(paths, 4000)
	pages := []Answer{group.ask(Query{Kind: List, Limit: 10})}
	for pages[0].Reached != "" {
		pages = slices.Insert(pages, 0, group.ask(Query{Kind: List, Limit: 10, After: pages[0].Reached}))
	}
	if last := pages[0].Entries; len(pages) < 3 || len(last) != 1 || last[0].Path != "z" {
		t.Errorf("%d pages have passed 500 KB of deleted paths, and end with %v", len(pages), last)
	}
}
