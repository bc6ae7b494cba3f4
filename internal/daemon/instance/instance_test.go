package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// parse reads a state such as "ours/x5": a cluster, and an instance that began at 5.
// "-" is no answer, "new" knows of no cluster, and "used" has stamped stores besides.
func parse(text string) *State {
	switch text {
	case "-":
		return nil
	case "new", "used":
		return &State{Stamped: text == "used"}
	}
	s := &State{}
	s.Cluster, s.Instance, _ = strings.Cut(text, "/")
	fmt.Sscan(strings.TrimLeft(s.Instance, "xyz"), &s.Began)
	return s
}

func pollOf(rank int, own, answers string) poll {
	p := poll{own: *parse(own), rank: rank, seeds: strings.Fields("s0 s1 s2 s3 s4")}
	for _, a := range strings.Fields(answers) {
		p.answers = append(p.answers, parse(a))
	}
	return p
}

func TestWhichCluster(t *testing.T) {
	for answers, want := range map[string]string{
		"new new new new new":           "run `mayfly init`",
		"new new new new -":             "run `mayfly init`",
		"new new used new new":          "see --cluster-id",
		"new ours - new -":              "ours",
		"ours ours - - -":               "no answer from [s2 s3 s4]",
		"old restored restored - -":     "restored",
		"old old restored restored new": "different clusters",
	} {
		seed, err := pollOf(0, "new", answers).cluster()
		got := seed.Cluster
		if got != want && (err == nil || got != "" || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s: got %q, %v; want %q", answers, got, err, want)
		}
	}
}

func TestWhichInstance(t *testing.T) {
	for _, tc := range []struct {
		name               string
		rank               int
		own, answers, want string
	}{
		{"the first seed of a majority draws", 1, "ours", "- ours ours ours -", "fresh"},
		{"the others wait for it", 2, "ours", "- ours ours ours -", "s1 has yet to start"},
		{"a minority waits", 0, "ours", "ours ours - - -", "no answer from"},
		{"other clusters make no majority", 0, "ours", "ours ours theirs/x1 theirs/x1 new", "belongs to cluster ours, and that of s2 to cluster theirs"},
		{"one seed is enough for a machine without shards", 0, "ours", "ours - - - ours/x1", "x1"},
		{"seeds settle on the oldest", 0, "ours/y2", "ours/y2 ours/y2 ours/y2 ours/x1 -", "x1"},
		{"and it stays", 3, "ours/x1", "ours/y2 ours/y2 ours/y2 ours/x1 -", "x1"},
		{"silence ends nothing", -1, "ours/x1", "- - - - -", "x1"},
		{"a follower stays while any seed does", -1, "ours/y2", "ours/x1 ours/x1 ours/y2 - -", "y2"},
		{"and never brings an instance back", -1, "ours/x1", "ours/y2 ours/y2 ours/y2 ours ours", "y2"},
	} {
		got, err := pollOf(tc.rank, tc.own, tc.answers).instance(State{Instance: "fresh"})
		if got.Instance != tc.want && (err == nil || got.Instance != "" || !strings.Contains(err.Error(), tc.want)) {
			t.Errorf("%s: got %q, %v; want %q", tc.name, got.Instance, err, tc.want)
		}
	}

	p := pollOf(2, "ours", "- ours ours ours -")
	p.impatient = true
	if got, _ := p.instance(State{Instance: "fresh"}); got.Instance != "fresh" {
		t.Error("a seed waits for ever for one that does not draw")
	}
}

// A box is an address at which one machine after another runs.
type box struct {
	former         string // the cluster whose folder it misses
	earlier        string // and those before that
	originControls []string
	unplaced       bool
	trace          func(origin string) Trace
	restoring      atomic.Bool

	t       *testing.T
	host    string
	address string
	member  atomic.Pointer[Member]
	stop    func()
	file    atomic.Pointer[[]*box]
	network []*box       // that were made with it
	kept    members.List // in its folder
	apply   func(context.Context, topology.Machine, string) error

	mu      sync.Mutex
	cluster string       // what its folder says
	origin  stamp.Origin // likewise
	last    string       // likewise
	cause   error        // of its latest wait
}

// newBoxes returns five boxes for seeds and two for others. Every call uses the same names.
func newBoxes(t *testing.T) []*box { return makeBoxes(t, 7) }

func makeBoxes(t *testing.T, count int) (boxes []*box) {
	for i := range count {
		b := &box{t: t, host: fmt.Sprint("m", i), stop: func() {}}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			m := b.member.Load()
			if m == nil {
				io.Copy(io.Discard, r.Body)
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			mux := http.NewServeMux()
			m.Handle(mux)
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(func() { b.stop(); server.Close() })
		b.address = server.Listener.Addr().String()
		boxes = append(boxes, b)
	}
	for _, b := range boxes {
		b.network = boxes
	}
	return boxes
}

// listOf returns what a cluster file stands for that lists the boxes.
func listOf(boxes []*box) members.List {
	var specs []members.Spec
	for _, b := range boxes {
		specs = append(specs, b.spec())
	}
	return members.First(specs, nil)
}

func (b *box) spec() members.Spec {
	return members.Spec{Host: b.host, Roles: topology.Roles{Shards: 1}}
}

// boot returns the box's member, for which each name leads to the box in a file.
func (b *box) boot(file []*box, control *httpjson.Client) *Member {
	b.file.Store(&file)
	locate := func(host string) topology.Machine {
		for _, other := range slices.Concat(*b.file.Load(), b.network) {
			if other.host == host {
				return topology.Machine{Host: host, Control: other.address}
			}
		}
		return topology.Machine{Host: host}
	}
	cfg := Config{
		Self: b.host, List: listOf(file), State: State{Cluster: b.cluster, Origin: b.origin, Former: b.former, Earlier: b.earlier, FormerIsAway: b.former != ""}, Last: b.last, Control: control, Tokenless: control, Key: "ours",
		Remember: func(_ context.Context, s State) error {
			if b.restoring.Load() {
				return ErrRestoring
			}
			b.cluster, b.origin = s.Cluster, s.Origin
			return nil
		},
		Locate: locate, Keep: func(l members.List) { b.kept = l }, Apply: b.apply, OriginControls: b.originControls, OriginUnplaced: b.unplaced,
		Trace: b.trace, Restoring: b.restoring.Load,
		File: func() (specs []members.Spec) {
			for _, other := range *b.file.Load() {
				specs = append(specs, other.spec())
			}
			return specs
		},
		Draw: func(l members.List) topology.Topology {
			t := topology.Of(l, b.host)
			t.Locate(func(host string, _ int) string { return locate(host).Control })
			return t
		},
	}
	if b.kept.Revision > 0 {
		cfg.List = b.kept
	}
	m := New(cfg)
	m.patience = time.Minute // no box hangs, and one that is down refuses at once
	return m
}

// edit gives a running box another cluster file.
func (b *box) edit(file []*box) {
	b.file.Store(&file)
	b.member.Load().Redraw()
}

// start does as `up` does, after stopping whatever ran on the box.
func (b *box) start(file []*box) {
	b.stop()
	control, _ := httpjson.NewClient(auth.Security{})
	m := b.boot(file, control)
	b.member.Store(m)
	ctx, cancel := context.WithCancel(b.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			m.Join(ctx, func(cause error) { b.mu.Lock(); b.cause = cause; b.mu.Unlock() })
			m.Watch(ctx)
		}
	})
	b.stop = func() { cancel(); running.Wait(); b.member.Store(nil); control.Close() }
}

func startAll(boxes, file []*box) {
	for _, i := range rand.Perm(len(boxes)) {
		boxes[i].start(file)
	}
}

// foundAll starts the boxes as a new cluster.
func foundAll(t *testing.T, boxes []*box) State {
	t.Helper()
	startAll(boxes, boxes)
	eventually(t, boxes[len(boxes)-1].found)
	defer boxes[0].member.Load().EndFounding()
	return agreed(t, boxes)
}

func (b *box) found() error {
	_, err := b.member.Load().Found(b.t.Context(), Order{})
	return err
}

func (b *box) state() State {
	s, _ := b.member.Load().snapshot()
	return s
}

func eventually(t *testing.T, what func() error) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); what() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal(what())
		}
	}
}

// agreed waits until the boxes are all in one instance.
func agreed(t *testing.T, boxes []*box) (s State) {
	t.Helper()
	eventually(t, func() error {
		states := map[State]bool{}
		for _, b := range boxes {
			s = b.state()
			s.Founding = false // which only one machine is
			states[s] = true
		}
		if len(states) > 1 || s.Instance == "" {
			return fmt.Errorf("the machines are in %+v", slices.Collect(maps.Keys(states)))
		}
		return nil
	})
	return s
}

// staysOut waits until a box is in no instance, for a cause.
func (b *box) staysOut(cause string) {
	b.t.Helper()
	eventually(b.t, func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.state().Instance != "" || b.cause == nil || !strings.Contains(b.cause.Error(), cause) {
			return errors.Join(fmt.Errorf("%s is in %+v", b.host, b.state()), b.cause)
		}
		return nil
	})
}

func TestAnInstanceLastsUntilEverySeedHasStopped(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	first := foundAll(t, boxes)

	for _, b := range boxes {
		b.stop()
		b.cluster = "" // each comes back with an empty folder
		b.start(boxes)
		if now := agreed(t, boxes); now != first {
			t.Fatalf("replacing %s changed %+v to %+v", b.host, first, now)
		}
	}

	for _, b := range boxes[:5] {
		b.stop()
	}
	startAll(boxes[:5], boxes)
	if now := agreed(t, boxes); now.Cluster != first.Cluster || now.Instance == first.Instance {
		t.Errorf("a stop of every seed changed %+v to %+v", first, now)
	}

	t.Log("one machine's memory keeps five empty seeds from being a new cluster")
	for _, b := range boxes[:6] {
		b.stop()
		b.cluster = ""
	}
	startAll(boxes[:6], boxes)
	boxes[0].staysOut("see that the data volumes are mounted")
	if err := boxes[0].found(); err == nil || !strings.Contains(err.Error(), "m6 belongs to cluster "+first.Cluster) {
		t.Errorf("founding it again: %v", err)
	}
}

// The first seed comes up just after the second has found it silent, so each takes itself for the one to draw.
func TestOfTwoSeedsThatDrawAtOnceTheLaterGivesWayBeforeItStarts(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)[:5]
	control, _ := httpjson.NewClient(auth.Security{})
	defer control.Close()
	boot := func(b *box) (*Member, func() poll) {
		b.cluster = "ours"
		m := b.boot(boxes, control)
		b.member.Store(m)
		return m, func() poll { return m.poll(t.Context(), m.view.Seeds()) }
	}
	draws := func(m *Member, p poll) {
		eventually(t, func() error { return m.settle(t.Context(), p) })
		time.Sleep(2 * time.Millisecond) // since instances are dated to the millisecond
	}
	quorate := func(ask func() poll) (p poll) {
		eventually(t, func() error { p = ask(); return p.confirmation() })
		return p
	}
	for _, b := range boxes[2:] {
		boot(b)
	}
	second, ask := boot(boxes[1])
	seenBySecond := quorate(ask)
	first, ask := boot(boxes[0])
	seenByFirst := quorate(ask)
	draws(second, seenBySecond)
	draws(first, seenByFirst)
	if a, b := boxes[0].state(), boxes[1].state(); a != b || a.Instance == "" {
		t.Errorf("they start in %+v and %+v", a, b)
	}
}

func TestSeedsGoBackOnlyToTheInstanceThatTheyWereIn(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	first := foundAll(t, boxes)
	restartSeeds := func(last string) State {
		for _, b := range boxes[:5] {
			b.stop()
			b.last = last
		}
		startAll(boxes[:5], boxes)
		return agreed(t, boxes)
	}
	if now := restartSeeds(first.Instance); now != first {
		t.Errorf("the seeds' return changed %+v to %+v", first, now)
	}
	if now := restartSeeds("another"); now.Instance == first.Instance {
		t.Error("the seeds have joined an instance that they were never in")
	}
}

func TestAClusterIsFoundedOnceAndWithoutEveryMachine(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	startAll(boxes[1:6], boxes)
	boxes[1].staysOut("run `mayfly init`")
	for _, b := range boxes[1:6] {
		if err := b.found(); err == nil || !strings.Contains(err.Error(), "needs every seed: no answer from [m0]") {
			t.Errorf("without the first seed, %s got %v", b.host, err)
		}
	}

	boxes[0].start(boxes)
	var founded atomic.Int32
	var operators sync.WaitGroup
	for _, b := range boxes[:6] {
		operators.Go(func() {
			if b.found() == nil {
				founded.Add(1)
			}
		})
	}
	operators.Wait()
	if n := founded.Load(); n != 1 {
		t.Fatalf("%d operators have founded a cluster", n)
	}
	first := agreed(t, boxes[:6])

	boxes[6].start(boxes)
	if now := agreed(t, boxes); now != first {
		t.Errorf("the late machine changed %+v to %+v", first, now)
	}
}

// Three seeds have started without their volumes, and the two that know of the cluster are still booting.
func TestEmptySeedsFoundNothingWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)[:5]
	boxes[3].cluster, boxes[4].cluster = "ours", "ours"
	startAll(boxes[:3], boxes)
	// On busy cores a live seed can miss its second too. Every try must fail, until one has heard all three.
	eventually(t, func() error {
		err := boxes[0].found()
		if err == nil || !strings.Contains(err.Error(), "m3 m4]") {
			t.Fatalf("founding it again: %v", err)
		}
		if !strings.Contains(err.Error(), "no answer from [m3 m4]") {
			return err
		}
		return nil
	})
	startAll(boxes[3:], boxes)
	if now := agreed(t, boxes); now.Cluster != "ours" {
		t.Errorf("the machines are in %+v", now)
	}
}

// The second seed cannot reach the first, and an operator asks each of them.
func TestASeedThatCannotReachTheFirstDoesNotDecideInItsPlace(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)[:5]
	startAll(boxes, boxes)
	boxes[1].start(slices.Concat(newBoxes(t)[:1], boxes[1:]))
	if err := boxes[1].found(); err == nil {
		t.Fatal("it has founded a cluster, as the first may be doing too")
	}
	boxes[1].start(boxes)
	eventually(t, boxes[0].found)
	agreed(t, boxes)
}

func TestNoMistakeInACopysFileLetsItIntoTheOriginal(t *testing.T) {
	t.Parallel()
	originals := newBoxes(t)
	original := foundAll(t, originals)
	copies := newBoxes(t)
	for _, b := range copies {
		b.cluster = original.Cluster
	}

	t.Log("its file leads to two of the original's seeds")
	startAll(copies[2:], slices.Concat(originals[:2], copies[2:]))
	for _, seed := range copies[2:5] {
		seed.staysOut("the list of machines on 2 of [m0 m1 m2 m3 m4] does not lead to this machine")
	}
	for _, other := range copies[5:] {
		other.staysOut("m2 has yet to start the cluster")
	}

	t.Log("its file leads to one of them")
	startAll(copies[1:], slices.Concat(originals[:1], copies[1:]))
	if copied := agreed(t, copies[1:]); copied.Instance == original.Instance {
		t.Error("the copy is in the original's instance")
	}

	t.Log("one machine is cloned, with the original's very file")
	copies[6].start(originals)
	copies[6].staysOut("does not lead to this machine")

	if now := agreed(t, originals); now != original {
		t.Errorf("the original went from %+v to %+v", original, now)
	}
}

func TestAMachineThatHasBeenReplacedLeaves(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	first := foundAll(t, boxes)

	old, file := boxes[3], slices.Clone(boxes)
	file[3] = newBoxes(t)[3]
	for _, b := range slices.Concat(file[:3], file[4:]) {
		b.edit(file)
	}
	file[3].start(file)
	if now := agreed(t, file); now != first {
		t.Errorf("%+v has become %+v", first, now)
	}
	old.staysOut("does not lead to this machine")
}

// A shard whose `up` hangs goes by this.
func TestTheSeedsKnowWhenAnotherProcessHasAMachinesAddress(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes)
	seed, b := boxes[0].member.Load(), boxes[3]
	first := b.member.Load().Nonce()
	if seed.IsReplaced(b.host, first) {
		t.Fatal("a machine that runs counts as replaced")
	}
	b.start(boxes)
	eventually(t, func() error {
		if !seed.IsReplaced(b.host, first) || seed.IsReplaced(b.host, b.member.Load().Nonce()) {
			return errors.New("the seed does not tell the two apart")
		}
		return nil
	})
}

// The new file has reached two of the other seeds. The old machine and the new must not both run.
func TestASeedAndItsSuccessorAreNeverBothLetIn(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes)
	old, file := boxes[3], slices.Clone(boxes)
	file[3] = newBoxes(t)[3]
	old.stop()
	for _, b := range file[:2] {
		b.edit(file)
	}
	file[3].start(file)
	old.start(boxes)
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		if old.state().Instance != "" && file[3].state().Instance != "" {
			t.Fatal("two machines run store-3")
		}
	}
	old.staysOut("does not lead to this machine")
	file[3].staysOut("does not lead to this machine")

	t.Log("the file reaches the other two")
	for _, b := range []*box{file[2], file[4]} {
		b.edit(file)
	}
	agreed(t, file[:5])
	old.staysOut("does not lead to this machine")
}

func TestAMachineNeedsAMajorityForItsShards(t *testing.T) {
	p := pollOf(-1, "ours", "ours/x1 ours/x1 - - -")
	p.hasShards = true
	if got, err := p.instance(State{}); err == nil {
		t.Errorf("a new machine has joined %+v on the word of two seeds", got)
	}
	p.hasShards, p.disowned = false, 1
	if got, err := p.instance(State{}); err == nil {
		t.Errorf("a machine that may have been replaced has joined %+v on the word of two seeds", got)
	}
}

func TestNoTwoMachinesAreGivenOneShard(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	swapped := slices.Concat(boxes[:5], []*box{boxes[6], boxes[5]})
	for _, b := range boxes {
		b.cluster = "ours"
	}
	startAll(boxes[:3], boxes)
	startAll(boxes[3:5], swapped)

	t.Log("each of two new machines comes first in its own file")
	boxes[5].start(boxes)
	boxes[6].start(swapped)
	agreed(t, boxes[:6])
	boxes[6].staysOut("does not give store-5 to m6")

	boxes[6].start(boxes)
	agreed(t, boxes)
}

func TestAMachineLearnsOfItsClustersRestoreFromTheSeeds(t *testing.T) {
	p := pollOf(-1, "ours", "ours/x5 ours/x5 - ours/x5 other/y9")
	p.answers[1].Restored, p.answers[4].Restored = 3, 8
	m := New(Config{State: p.own, Draw: func(members.List) (none topology.Topology) { return none }})
	m.settle(t.Context(), p)
	if got, _ := m.snapshot(); got.Restored != 3 {
		t.Errorf("its state is %+v", got)
	}
}
