package journeys

import (
	"fmt"
	"hash/maphash"
	"slices"
	"unsafe"
)

func start(p plan) world {
	w := world{plan: p, life: [legs]uint8{1, 1, 1}, whole: p.losses+p.restores+p.deletes+p.cancels == 0}
	if p.sold {
		for _, verb := range []op{hold, sell} {
			w.decide(call(0, verb))
			w.finish()
		}
		w.tidy()
	}
	return w
}

// search visits every world that a plan allows, breadth first. It stops at the first broken promise, and
// returns it with the shortest story. Worlds are told apart by a hash of 64 bits.
func search(p plan) (worlds int, broken string, story []string) {
	type link struct {
		parent uint32
		step   uint8
	}
	type entry struct {
		world
		number uint32
	}
	clear(reached)
	seed, seen := maphash.MakeSeed(), map[uint64]struct{}{}
	links, level := []link{{}}, []entry{{world: start(p)}}
	w := new(world)
	for len(level) > 0 {
		var next []entry
		for i := range level {
			from := &level[i]
			for n, s := range steps {
				if *w = from.world; !s.do(w, s.of) {
					continue
				}
				w.tidy()
				w.check(&from.world)
				hash := maphash.Bytes(seed, unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w)))
				if _, old := seen[hash]; old {
					continue
				}
				if w.checkRest(); w.broken != 0 {
					for k := (link{from.number, uint8(n)}); ; k = links[k.parent] {
						if story = append(story, fmt.Sprint(steps[k.step].name, " ", steps[k.step].of)); k.parent == 0 {
							break
						}
					}
					slices.Reverse(story)
					return len(links), failures[w.broken], story
				}
				seen[hash] = struct{}{}
				next = append(next, entry{*w, uint32(len(links))})
				links = append(links, link{from.number, uint8(n)})
			}
		}
		level = next
	}
	return len(links), "", nil
}
