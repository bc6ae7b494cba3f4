package instance

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// lineagePoll reads seeds such as "ran:a", which last ran in lineage a, and "restored:c", which has not
// run since it was restored. "-" is no answer, and "empty" has a new folder.
func lineagePoll(rank int, own, seeds string) poll {
	state := func(text string) *State {
		if text == "-" {
			return nil
		}
		kind, lineage, _ := strings.Cut(text, ":")
		return &State{Cluster: "ours", Lineage: lineage, Joined: kind == "ran"}
	}
	p := poll{own: *state(own), rank: rank, seeds: strings.Fields(seeds)}
	for _, s := range p.seeds {
		p.answers = append(p.answers, state(s))
	}
	return p
}

func TestWhichLineageIsDrawn(t *testing.T) {
	t.Parallel()
	for seeds, want := range map[string]string{ // the first draws
		"ran ran empty - -":                    "",
		"ran:a ran:a ran:a - -":                "a",
		"empty empty ran:a - -":                "a",
		"restored:b restored:d restored:c - -": "d",
		"restored:b restored:c ran:a - -":      "c",
		"restored:b ran:a ran:a - -":           "a",
	} {
		name := group.InstanceName("fresh", lineagePoll(0, strings.Fields(seeds)[0], seeds).lineage(), 20)
		if group.LineageOf(name) != want || group.NodesPerWorkerIn(name) != 20 {
			t.Errorf("%s: the instance is %q, and its lineage should be %q", seeds, name, want)
		}
	}
}

func TestWhichLineageIsJoined(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name, own, seeds, offered string
		want                      error
	}{
		{"a restart", "ran:a", "ran:a - - - -", "a", nil},
		{"a new machine", "empty", "ran:a - - - -", "a", nil},
		{"the original's machine stays out of a trial", "ran", "ran:a ran:a ran:a - -", "a", errParted},
		{"and the trial's out of the original", "ran:a", "ran ran ran - -", "", errParted},
		{"a machine that was restored first", "restored:a", "ran:b - - - -", "b", nil},
		{"or last", "restored:d", "ran:c restored:a restored:b - -", "c", nil},
		{"or long after", "restored:d", "ran:a ran:a ran:a - -", "a", nil},
		{"a seed was left running", "restored:d", "ran restored:b restored:c restored:d -", "", errLeftOut},
		{"or two, of a cluster that was restored before", "restored:d", "ran:a ran:a restored:d - -", "a", errLeftOut},
	} {
		next := State{Instance: group.InstanceName("name", tc.offered, 1)}
		if err := lineagePoll(-1, tc.own, tc.seeds).checkLineage(next); err != tc.want {
			t.Errorf("%s: got %v, want %v", tc.name, err, tc.want)
		}
	}
	if err := lineagePoll(-1, "ran:a", "empty - - - -").checkLineage(State{Instance: "older-1", Restored: 1}); err != nil {
		t.Errorf("an instance that an older program drew: %v", err)
	}
}

// restore does as `up` does in a folder that has been restored with an outside store, so under the same ID.
func (b *box) restore(file []*box, cluster string, date int64) {
	b.stop()
	b.cluster, b.last, b.restored = cluster, "", date
	b.start(file)
}

func TestAMachineThatWasLeftRunningStaysOutOfARestoredCluster(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	original := foundAll(t, boxes)
	seed, other := boxes[4], boxes[6]
	for _, b := range boxes[:4] {
		b.stop()
	}
	boxes[5].stop()
	for _, b := range boxes[:4] {
		b.restore(boxes, original.Cluster, 1)
	}
	for _, b := range boxes[:4] {
		b.staysOut(errLeftOut.Error())
	}
	seed.stop()
	agreed(t, boxes[:4])
	other.staysOut(errParted.Error())

	seed.last = original.Instance
	seed.start(boxes)
	seed.staysOut(errParted.Error())
	seed.restore(boxes, original.Cluster, 1)
	other.restore(boxes, original.Cluster, 1)
	agreed(t, append(boxes[:5:5], other))
}
