package rollback

import (
	"testing"
	"time"
)

// pausesAsItAsks has a machine stand still once, after it has read its clock and before its questions of some kind leave.
func (h *hardware) pausesAsItAsks(d time.Duration, isMeant func(*Question) bool) {
	h.beforeAsking = func(now time.Duration, q *Question) {
		if isMeant(q) {
			h.stalls, h.heldUntil, h.beforeAsking = [][2]time.Duration{{now, now + d}}, now+d, nil
		}
	}
}

// Bug DB4. All but one machine have gone back, and that one answers within 5 ms.
func TestAnAskersPauseUsesUpNoMachinesTime(t *testing.T) {
	story := func(w *world, asker *hardware, pause time.Duration, isMeant func(*Question) bool, admit func() func() bool) {
		w.bystander().delay = Prompt / 4
		w.keepsClearing(Late)
		w.pass(Late)
		asker.pausesAsItAsks(pause, isMeant)
		if w.bystander().knowsBetter(); w.within(Longest, admit()) {
			w.Error("an old disk serves")
		}
		if asker.beforeAsking != nil {
			w.Error("it has not paused")
		}
	}
	t.Run("a census", func(t *testing.T) {
		w := newLargeWorld(t, 30)
		story(w, &w.chief().hardware, section.patience+Prompt, func(*Question) bool { return true }, w.admit)
	})
	t.Run("a look", func(t *testing.T) {
		w := newWorld(t, 8)
		story(w, &w.host.hardware, looks.patience+Prompt, func(*Question) bool { return true }, w.admit)
	})
	t.Run("a canvass", func(t *testing.T) {
		w := newLargeWorld(t, 30)
		w.chief().relay.site = withoutBystander{w.chief()}
		isCanvass := func(q *Question) bool { p, _ := w.asker.find(q.Number); return p != nil && p.pace == canvass }
		w.within(Late, w.admitCritical())
		story(w, &w.host.hardware, canvass.patience+Prompt, isCanvass, w.admitCritical)
	})
}

// withoutBystander is a chief that has not heard of the last machine.
type withoutBystander struct{ *machine }

func (m withoutBystander) Sections(n int) [][]Machine {
	all := m.machine.Sections(n)[0]
	return [][]Machine{all[:len(all)-1]}
}
