package memory

import (
	"bytes"
	"slices"
	"testing"
)

func TestAListOutgrowsItsRoomAndComesBack(t *testing.T) {
	var room [2]int
	var list []int
	for n := range 5 {
		Append(&list, room[:], n+1)
	}
	if !slices.Equal(list, []int{1, 2, 3, 4, 5}) || room != [2]int{} {
		t.Errorf("the list is %v, and its room holds %v", list, room)
	}
	list = list[5:]
	if Append(&list, room[:], 6); !slices.Equal(list, []int{6}) || room[0] != 6 {
		t.Errorf("the list is %v, and its room holds %v", list, room)
	}
}

func TestAStringIsWholeWhetherOrNotItFits(t *testing.T) {
	for _, s := range []string{"", "fit", "fits", "does not"} {
		if got := String(make([]byte, 4), s); got != s {
			t.Errorf("%q became %q", s, got)
		}
	}
}

func TestARunThatOutgrowsItsRoomLeavesItsNeighboursAlone(t *testing.T) {
	var chunks Chunks
	var runs [][]byte
	for size := range 100 {
		runs = append(runs, chunks.Take(size, 256))
	}
	want := func(size int) []byte { return bytes.Repeat([]byte{byte(size)}, size+size%2) }
	for size := range runs {
		runs[size] = append(runs[size], want(size)...)
	}
	for size, run := range runs {
		if !bytes.Equal(run, want(size)) {
			t.Errorf("the run of %d bytes holds %v", size, run)
		}
	}
}

type chain struct {
	length int
	asked  *[]int
}

func (c chain) Preload(depth int) bool {
	Preload(c.asked)
	Preload[int](nil)
	PreloadEnd(*c.asked, 2)
	*c.asked = append(*c.asked, depth)
	return depth+1 < c.length
}

func TestChainsAreFollowedSideBySideAndNoFurtherThanTheyGo(t *testing.T) {
	var asked []int
	var b Batch
	for _, c := range []Chain{chain{1, &asked}, nil, chain{3, &asked}, chain{2, &asked}} {
		b.Add(c)
	}
	b.Preload()
	b.Preload()
	if want := []int{0, 0, 0, 1, 1, 2}; !slices.Equal(asked, want) {
		t.Errorf("the depths were %v, not %v", asked, want)
	}
}
