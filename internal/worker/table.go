package worker

import (
	"math/bits"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A nodeTable finds a worker's nodes by their groups. Each message asks it twice, and a map took
// several cache misses for that. It has open addressing, and is at most half full.
type nodeTable struct {
	slots []nodeSlot
	count int
}

type nodeSlot struct {
	id   group.ID
	node *hostedNode // nil if the slot is empty
}

// find returns the place of a group's slot, or of the empty one where it belongs.
func (t *nodeTable) find(id group.ID) int {
	i, _ := bits.Mul64(uint64(id)*0x9e3779b97f4a7c15, uint64(len(t.slots)))
	for t.slots[i].id != id && t.slots[i].node != nil {
		i = (i + 1) & uint64(len(t.slots)-1)
	}
	return int(i)
}

// get returns nil if the worker has no node of the group.
func (t *nodeTable) get(id group.ID) *hostedNode {
	if t.count == 0 {
		return nil
	}
	return t.slots[t.find(id)].node
}

func (t *nodeTable) put(n *hostedNode) {
	if old := t.slots; 2*t.count >= len(old) {
		t.slots = make([]nodeSlot, max(2*len(old), 4))
		for _, s := range old {
			if s.node != nil {
				t.slots[t.find(s.id)] = s
			}
		}
	}
	if t.get(n.id) == nil {
		t.count++
	}
	t.slots[t.find(n.id)] = nodeSlot{n.id, n}
}

// remove empties a group's slot, and places again those that may have passed it.
func (t *nodeTable) remove(id group.ID) {
	if t.get(id) == nil {
		return
	}
	t.count--
	for i := t.find(id); t.slots[i].node != nil; i = (i + 1) & (len(t.slots) - 1) {
		s := t.slots[i]
		if t.slots[i] = (nodeSlot{}); s.id != id {
			t.slots[t.find(s.id)] = s
		}
	}
}
