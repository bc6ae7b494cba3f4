package lsm

import (
	"cmp"
	"sort"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
)

// Rows may point at notes of the history, which spares them a copy that every merge
// would rewrite. So a volume whose time is up cannot simply go. The tree's owner is first
// shown each of its notes, and writes as rows whatever it still needs of them.
//
// Those rows join the changes in memory, together with a mark of how far the history has
// been shown. Only the flush of those changes drops volumes, and only up to that mark.
// So every snapshot has either a note or the rows that stand for it. A leader that dies
// in between loses the rows and the mark alike, and the next one starts over.

// leastSalvage is how long volumes are shown before that alone makes a flush due.
const leastSalvage = 500 * time.Millisecond

// A salvage is the showing of one volume, or of the next stretch of a bundle.
type salvage struct {
	last    uint64 // the volume's last index
	hold    Hold
	waiting bool // for a fetch
}

// expired returns the volumes that the history need not keep.
func (m *manifest) expired(before int64) []volume {
	old := sort.Search(len(m.volumes), func(i int) bool { return m.volumes[i].at >= before })
	return m.volumes[:old]
}

// trim drops the volumes that end at or before an index.
func (m *manifest) trim(index uint64) {
	for len(m.volumes) > 0 && m.volumes[0].last <= index {
		m.trimmed, m.volumes = m.volumes[0].last, m.volumes[1:]
	}
	if len(m.volumes) > 0 && isBundle(m.volumes[0].id) {
		m.trimmed = max(m.trimmed, index) // it may take several leaders to show it all
	}
}

// horizon returns the running time before which history need not be kept.
func (t *Tree) horizon() int64 {
	if t.cfg.Retention <= 0 {
		return 0
	}
	return t.now - t.cfg.Retention.Milliseconds()
}

// trimDue reports whether the history is so overgrown that a trim is worth a flush of
// its own. Every other flush trims in passing.
func (t *Tree) trimDue() bool {
	volumes := t.manifest.volumes
	if t.salvage != nil || len(volumes) == 0 || volumes[0].last > t.active.salvaged {
		return false
	}
	return len(t.manifest.expired(t.horizon()-t.trimSlack())) > 0
}

func (t *Tree) trimSlack() int64 { return min(t.cfg.Retention/4, time.Minute).Milliseconds() }

// planSalvage starts on the next expired volume, if there is one and memory has room.
func (t *Tree) planSalvage() {
	if t.salvage != nil || t.swollen() {
		return
	}
	// What has been shown is flushed now and then, or a short-lived leader would always die first.
	now := t.job.Loop.Now()
	if began := t.active.salvageBegan; began != 0 && now-began >= max(t.shelf.grace, leastSalvage) && t.trimDue() {
		return
	}
	expired := t.manifest.expired(t.horizon())
	if rest := endingFrom(expired, t.active.salvaged+1); len(rest) > 0 {
		//guard:erasure-flushes-long-salvage skip
		t.active.salvageBegan = cmp.Or(t.active.salvageBegan, now)
		t.salvage = &salvage{last: rest[0].last}
		t.yield(t.salvageStride)
	}
}

func (t *Tree) salvageStride() {
	s, x := t.salvage, t.begin(&t.salvage.hold, record.Background)
	var done stride
	reached := s.last
	for index, note := range x.History(t.active.salvaged + 1) {
		t.cfg.Salvage(x, index, note)
		done.add(row{value: note})
		reached = index
		if index >= s.last || done.rows == strideRows/2 || done.full() {
			break
		}
	}
	if x.missed {
		s.waiting = true
		return
	}
	x.apply()
	t.active.overdue = t.active.overdue || len(x.retired) > 0
	//guard:volume-is-salvaged-to-its-end s.last
	t.active.salvaged = reached
	if reached < s.last && !t.swollen() && len(s.hold.pieces) <= maxPieces {
		t.yield(t.salvageStride)
		return
	}
	t.salvage = nil
	t.Maintain(t.now)
}

// resumeSalvage goes on with a salvage whose fetches have all ended.
func (t *Tree) resumeSalvage() {
	if s := t.salvage; s != nil && s.waiting && !s.hold.Waiting() {
		s.waiting = false
		t.yield(t.salvageStride)
	}
}
