package memory

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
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
	Append(&list, room[:], 7)
	list = list[1:]
	if Append(&list, room[:], 8); !slices.Equal(list, []int{7, 8}) || room != [2]int{} {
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
	name   string
	length int
	events *[]string
}

func (c chain) Preload(depth int) bool {
	Preload(c.events)
	Preload[int](nil)
	PreloadEnd(*c.events, 2)
	*c.events = append(*c.events, c.name+strconv.Itoa(depth))
	return depth+1 < c.length
}

func TestEachChainIsFollowedBeforeItsJobAndNoFurtherThanItGoes(t *testing.T) {
	var p Pipeline
	for range 2 {
		var events []string
		p.Reset()
		p.Add(chain{"a", 9, &events}, 1)
		p.Add(nil, 1)
		p.Add(chain{"c", 1, &events}, 1)
		p.Add(chain{"d", 9, &events}, 3)
		for _, job := range []string{"A", "B", "C", "D", "E"} {
			p.Step()
			events = append(events, job)
		}
		if got, want := strings.Join(events, " "), "a0 a1 d0 A c0 d1 B d2 C d3 D E"; got != want {
			t.Errorf("the order was %s, not %s", got, want)
		}
	}
}
