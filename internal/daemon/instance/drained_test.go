package instance

import (
	"errors"
	"net/http"
	"testing"
)

// J1. Their list is from before any machine that is left had joined.
func TestDrainedSeedsThatReturnFromSnapshotsAreRetired(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 10)
	_, last := moved(boxes)
	for i := range 5 {
		last.Machines[i].Dead, last.Machines[i].Gone = false, true
	}
	give(boxes[:5], revision(1, listOf(boxes[:5])))
	give(boxes[5:], last)
	startAll(boxes[5:], boxes[5:])
	agreed(t, boxes[5:])
	startAll(boxes[:5], boxes[:5])
	for _, b := range boxes[:5] {
		eventually(t, func() error {
			if b.member.Load().List().Version() != last.Version() {
				return errors.New("the retired seeds run as a cluster of their own")
			}
			return nil
		})
		b.staysOut(ErrGone.Error())
	}
}

// Whoever is called back is sent the token.
func TestAStrangersNoticeHasNobodyCalledBack(t *testing.T) {
	t.Parallel()
	boxes := makeBoxes(t, 5)
	give(boxes, revision(1, listOf(boxes)))
	bootAll(t, boxes, boxes)
	m := boxes[0].member.Load()
	q := question{Host: "elsewhere", To: boxes[0].host, List: m.view.edition}
	q.List.Revision++
	for _, key := range []string{"theirs", m.cfg.Key} {
		sender := Member{cfg: Config{Key: key}}
		m.cfg.Tokenless.Do(t.Context(), http.MethodPost, boxes[0].address, noticePath, notice{q, sender.seal(q)}, nil)
		if calls := len(m.takeCaller()) > 0; calls != (key == m.cfg.Key) {
			t.Errorf("under the key %q, a call back is %v", key, calls)
		}
	}
}
