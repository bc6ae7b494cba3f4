package instance

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// marks spells a lineage with one mark for each letter.
func marks(letters string) (lineage string) {
	for _, l := range letters {
		lineage += strings.Repeat(string(l), group.MarkSize)
	}
	return lineage
}

// lineagePoll reads seeds such as "ran:ab", which last ran in the lineage of marks a and b, and "restored:c", which
// has not run since it was restored. "-" is no answer, and "empty" has a new folder.
func lineagePoll(rank int, own, seeds string) poll {
	state := func(text string) *State {
		if text == "-" {
			return nil
		}
		kind, lineage, _ := strings.Cut(text, ":")
		return &State{Cluster: "ours", Lineage: marks(lineage), Joined: kind == "ran"}
	}
	p := poll{own: *state(own), rank: rank, seeds: strings.Fields(seeds)}
	for _, s := range p.seeds {
		p.answers = append(p.answers, state(s))
	}
	return p
}

func TestWhichLineageIsDrawn(t *testing.T) {
	t.Parallel()
	const none = "none"
	for seeds, want := range map[string]string{ // the first draws
		"ran ran empty - -":                       "",
		"ran:a ran:a ran:a - -":                   "a",
		"empty empty ran:a - -":                   "a",
		"restored:b restored:d restored:c - -":    "bdc",
		"restored:b restored:c ran:bcd - -":       "bcd",
		"restored:b restored:c ran:a - -":         none,
		"restored:b ran:a ran:a - -":              none,
		"restored:b restored:c ran:a ran:a ran:a": "a",
		"ran ran:a ran:a ran:a ran:a":             none,
	} {
		p := lineagePoll(0, strings.Fields(seeds)[0], seeds)
		name := group.InstanceName("fresh", p.lineage(), 20)
		err := p.checkLineage(State{Instance: name}, true)
		if (err != nil) != (want == none) || err == nil && group.LineageOf(name) != marks(want) || group.NodesPerWorkerIn(name) != 20 {
			t.Errorf("%s: the instance is %q, %v; its lineage should be %q", seeds, name, err, want)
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
		{"a machine that was restored first", "restored:a", "ran:abc - - - -", "abc", nil},
		{"or last", "restored:d", "ran:abc restored:a restored:b - -", "abc", nil},
		{"or long after", "restored:d", "ran:a ran:a ran:a - -", "a", nil},
		{"a seed was left running", "restored:d", "ran restored:b restored:c restored:d -", "", errLeftOut},
		{"or two, of a cluster that was restored before", "restored:d", "ran:a ran:a restored:d - -", "a", errLeftOut},
		{"an older program drew it", "ran:a", "empty ran:a ran:a ran:a -", "", errLeftOut},
	} {
		next := State{Instance: group.InstanceName("name", marks(tc.offered), 1), Restored: 1}
		if err := lineagePoll(-1, tc.own, tc.seeds).checkLineage(next, false); err != tc.want {
			t.Errorf("%s: got %v, want %v", tc.name, err, tc.want)
		}
	}
}

func TestASeedThatAnOlderProgramStartedRejoinsItsRestoredCluster(t *testing.T) {
	t.Parallel()
	p := lineagePoll(0, "ran", "ran ran:abc ran:abc ran:abc ran:abc")
	for _, s := range append(p.answers, &p.own) {
		s.Restored = 1
	}
	knownissue.Expect(t, "Z58", "parted by a restore", p.checkLineage(State{Instance: group.InstanceName("name", marks("abc"), 1), Restored: 1}, false))
}

func TestANewFolderOnACopyDoesNotBackTheOriginal(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		seeds, drawn string // by the first
		ok           bool
	}{
		{"ran empty empty restored:d restored:e", "", false},
		{"ran ran empty restored:d restored:e", "", false},
		{"empty ran ran restored:d restored:e", "de", true},
		{"restored:d empty empty ran -", "d", true},
		{"empty ran ran ran -", "", true}, // a seed is replaced, and the database has moved
	} {
		p := lineagePoll(0, strings.Fields(tc.seeds)[0], tc.seeds)
		for _, s := range append(p.answers, &p.own) {
			if s != nil {
				s.OnCopy = !s.Joined
			}
		}
		err := p.checkLineage(State{Instance: group.InstanceName("name", p.lineage(), 1)}, true)
		if p.lineage() != marks(tc.drawn) || (err == nil) != tc.ok {
			t.Errorf("%s: the first seed would draw %q: %v", tc.seeds, p.lineage(), err)
		}
	}
}

func TestNewFoldersThatCannotTellTheirStoreDoNotBackTheOriginal(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "Z59", "joins the original", checkStaysOutOfOriginal("ran empty empty restored:d restored:e"))
}

func TestARestoredMachineStaysOutOfAnOriginalThatRunsAtItsSeedsAddresses(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "Z71", "joins the original", checkStaysOutOfOriginal("ran ran ran restored:d restored:e"))
}

// checkStaysOutOfOriginal returns an error if the fourth seed would join an instance of the original.
func checkStaysOutOfOriginal(seeds string) error {
	p := lineagePoll(3, strings.Fields(seeds)[3], seeds)
	if p.checkLineage(State{Instance: group.InstanceName("name", "", 1)}, false) == nil {
		return errors.New("a restored seed joins the original")
	}
	return nil
}

func TestOnDisksAMachineWithoutShardsFollowsAnOlderProgramsDraw(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name, own, seeds, offered string
		seedsOnDisks              bool
		want                      error
	}{
		{"an older program drew", "ran:a", "empty ran ran ran ran", "", true, nil},
		{"and then a seed that was off", "ran", "ran:a ran:a ran:a - -", "a", true, nil},
		{"a second restore of one backup", "ran:a", "ran:b ran:b ran:b - -", "b", true, errParted},
		{"only the seeds were given the --store", "ran", "ran:a ran:a ran:a - -", "a", false, errParted},
	} {
		p := lineagePoll(-1, tc.own, tc.seeds)
		p.own.OwnDisks = true
		for _, s := range p.answers {
			if s != nil && s.Joined {
				s.OwnDisks = tc.seedsOnDisks
			}
		}
		if err := p.checkLineage(State{Instance: group.InstanceName("name", marks(tc.offered), 1)}, false); err != tc.want {
			t.Errorf("%s: got %v, want %v", tc.name, err, tc.want)
		}
	}
}

func TestADateOfRestoreStaysInItsLineage(t *testing.T) {
	t.Parallel()
	for _, seeds := range []string{"ran:a ran:a ran:a - -", "ran ran ran restored:a restored:b"} {
		p := lineagePoll(-1, "ran", seeds)
		p.answers[0].Instance = group.InstanceName("name", p.answers[0].Lineage, 1)
		for _, a := range p.answers {
			if a != nil && a.Lineage != "" {
				a.Restored = 1
			}
		}
		m := New(Config{State: p.own})
		m.settle(t.Context(), p)
		if got, _ := m.snapshot(); got.Restored != 0 {
			t.Errorf("%s: the original's machine has %+v", seeds, got)
		}
	}
}

// folders has what five seeds' folders say. Any may crash at any time, so nothing else lasts.
type folders [5]State

const all uint = 1<<len(folders{}) - 1 // as a set of seeds

// step returns a seed's folder once it has heard some of the seeds, and drawn an instance (if from is
// itself) or joined one that the seed from is in.
func (f folders) step(seed, from int, heard uint) (_ State, ok bool) {
	p := poll{own: f[seed], rank: seed, seeds: make([]string, len(f)), answers: make([]*State, len(f))}
	for i := range f {
		if heard>>i&1 == 1 {
			p.answers[i] = &f[i]
		}
	}
	lineage := f[from].Lineage
	if from == seed {
		lineage = p.lineage()
	} else if !f[from].Joined {
		return State{}, false
	}
	err := p.checkLineage(State{Instance: group.InstanceName("name", lineage, 1)}, from == seed)
	return State{Lineage: lineage, Joined: true}, err == nil
}

// TestEveryOrderOfRestoresAndStarts restores all five seeds, or all but one or two, in every order with every start.
// The original's seeds that are to be restored are off until then, as the runbook says. Those left out may run.
func TestEveryOrderOfRestoresAndStarts(t *testing.T) {
	t.Parallel()
	for _, original := range []string{"", marks("xyz")} {
		for leftOut := min(len(original), 1); leftOut < 3; leftOut++ { // with none, the original does not matter
			t.Run(fmt.Sprintf("%d left out of %q", leftOut, original), func(t *testing.T) {
				t.Parallel()
				var first folders
				for i := range first {
					// One that is off is the same as one that is not heard.
					if first[i] = (State{Lineage: marks("abcde"[i : i+1])}); i < leftOut {
						first[i] = State{Lineage: original, Joined: true}
					}
				}
				seen := map[folders]bool{first: true}
				for queue := []folders{first}; len(queue) > 0; queue = queue[1:] {
					f := queue[0]
					f.check(t, original, leftOut)
					for _, next := range f.successors() {
						if !seen[next] {
							seen[next], queue = true, append(queue, next)
						}
					}
				}
				t.Log(len(seen), "states")
			})
		}
	}
}

// successors has the first start of each seed that has yet to run. Later ones only pass on what check covers.
func (f folders) successors() (after []folders) {
	for seed := range f {
		for heard := uint(0); heard <= all && !f[seed].Joined; heard++ {
			for from := range f {
				// To hear fewer never helps a seed to join.
				if heard>>seed&1 == 0 || bits.OnesCount(heard) < 3 || from != seed && heard != all {
					continue
				}
				if s, ok := f.step(seed, from, heard); ok {
					next := f
					next[seed] = s
					after = append(after, next)
				}
			}
		}
	}
	return after
}

// check demands that, with all up, each restored seed may draw, and join any other, and that none mixes with the original.
func (f folders) check(t *testing.T, original string, leftOut int) {
	for seed := range f {
		if seed >= leftOut && group.SameLineage(f[seed].Lineage, original) {
			t.Fatalf("%v: seed %d is in the original's lineage", f, seed)
		}
		for from := range f {
			_, ok := f.step(seed, from, all)
			want := seed >= leftOut && from >= leftOut && (from == seed || f[from].Joined)
			if ok != want && (seed >= leftOut || from >= leftOut || seed == from) {
				t.Fatalf("%v: seed %d may take the instance of seed %d: %v", f, seed, from, ok)
			}
		}
	}
}

// restore does as `up` does in a folder that has been restored with an outside store, so under the same ID.
func (b *box) restore(file []*box, cluster string, date int64) {
	b.stop()
	b.cluster, b.last, b.restored, b.mark = cluster, "", date, NewMark()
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
