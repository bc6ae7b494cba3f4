package diskstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var (
	kills      = flag.Int("kills", 24, "how many processes TestRealKills kills")
	victimsDir = flag.String("victim", "", "makes the process a victim of TestRealKills, with this folder")
)

// A real process works on a real folder, with writers, zombies, readers, a walk and the cleaner
// all at once, and is killed at random. It reports all that its callers learn, and the folder
// must then hold that.
func TestRealKills(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	if *victimsDir != "" {
		beVictim(*victimsDir)
	}
	dir, lanes := t.TempDir(), newLanes()
	check(t, mustOpenFolder(t, dir).Close())
	for range *kills {
		// A victim lives for a number of reports, and so does as much on a slow machine.
		// One in four is killed while it opens the store.
		runVictim(t, dir, lanes, rand.IntN(1500)*min(1, rand.IntN(4)))
		found, err := contentsOfFolder(dir)
		check(t, err)
		for _, l := range lanes {
			items := found.items[l.name]
			check(t, l.verify(l.told(), progressOf(found.fences[l.name].Incarnation, items), items))
			l.forget(stepOf(items))
		}
	}
	t.Logf("the first lane has reached %+v", lanes[0].told())
}

// runVictim starts a victim, and kills it soon after it has made so many reports.
func runVictim(t *testing.T, dir string, lanes []*lane, reports int) {
	var complaints bytes.Buffer
	victim := exec.Command(os.Args[0], "-test.run=^TestRealKills$", "-victim", dir)
	victim.Env = append(os.Environ(), "GORACE=halt_on_error=1")
	victim.Stderr = &complaints
	out, err := victim.StdoutPipe()
	check(t, err)
	check(t, victim.Start())
	lines := bufio.NewScanner(out)
	for n := 0; lines.Scan(); n++ {
		if n == reports {
			time.AfterFunc(rand.N(5*time.Millisecond), func() { victim.Process.Kill() })
		}
		var i int
		var p progress
		if _, err := fmt.Sscan(lines.Text(), &i, &p.fence, &p.step); err == nil {
			lanes[i].learn(p)
		}
	}
	victim.Wait()
	if victim.ProcessState.Exited() || complaints.Len() > 0 {
		t.Fatalf("the victim ended with %v: %s", victim.ProcessState, &complaints)
	}
}

// contentsOfFolder changes nothing, so that it is the next victim who recovers.
func contentsOfFolder(dir string) (*contents, error) {
	f, err := lockFolder(dir)
	if err != nil {
		return nil, err
	}
	s := newStore(f, tinySizes)
	defer s.closeFiles()
	if _, err := s.openSegments(); err != nil {
		return nil, err
	}
	if _, err := s.load(); err != nil {
		return nil, err
	}
	return contentsOf(s)
}

// A lane is a partition with one writer. Its batches follow from their numbers, and each stores
// its own, so any process can tell from a lane's items whether they are right.
type lane struct {
	number int
	name   string

	mu     sync.Mutex
	known  progress         // the most that anyone has been told
	first  int              // the step of states[0]
	states []memstore.Items // after each step, as far as they have been needed
}

type progress struct {
	fence store.Incarnation
	step  int
}

const stepKey = "step" // sorts last

var laneNoise = sync.OnceValue(func() []byte { return noise(1 << 18) })

func newLanes() (lanes []*lane) {
	for i := range 4 {
		lanes = append(lanes, &lane{number: i, name: fmt.Sprint("lane-", i), states: []memstore.Items{nil}})
	}
	return lanes
}

func stepOf(items []store.Item) (step int) {
	if len(items) > 0 {
		step, _ = strconv.Atoi(string(items[len(items)-1].Value))
	}
	return step
}

func progressOf(fence store.Incarnation, items []store.Item) progress {
	return progress{fence, stepOf(items)}
}

// batch returns a step's batch. The high keys seldom change, so the cleaner must move them.
func (l *lane) batch(step int) (b store.Batch) {
	dice := rand.New(rand.NewPCG(uint64(l.number), uint64(step)))
	pick := func(choices ...int) int { return choices[dice.IntN(len(choices))] }
	keys, largest := dice.Perm(pick(8, 8, 8, 8, 30, 90)), pick(2, 300, 300, 2000, 9000)
	for _, k := range keys[:1+dice.IntN(pick(1, 4, len(keys)))] {
		key := fmt.Appendf(nil, "%02d%s", k, strings.Repeat("-", k%4*40))
		size := dice.IntN(largest)
		if dice.IntN(20) == 0 {
			size = pick(0, pageSize-headerSize, pageSize-1, pageSize, pageSize+1)
		}
		if dice.IntN(4) == 0 {
			b.Deletes = append(b.Deletes, key)
			continue
		}
		b.Puts = append(b.Puts, store.Item{Key: key, Value: laneNoise()[dice.IntN(1<<17):][:size]})
	}
	b.Puts = append(b.Puts, store.Item{Key: []byte(stepKey), Value: fmt.Append(nil, step)})
	return b
}

func (l *lane) state(step int) memstore.Items {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.first+len(l.states) <= step {
		items := slices.Clone(l.states[len(l.states)-1])
		items.Apply(l.batch(l.first + len(l.states)))
		l.states = append(l.states, items)
	}
	return l.states[step-l.first]
}

// forget drops the states before a step, which nobody may see again.
func (l *lane) forget(step int) {
	l.first, l.states = step, []memstore.Items{l.state(step)}
}

func (l *lane) told() progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known
}

func (l *lane) learn(p progress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known = progress{max(l.known.fence, p.fence), max(l.known.step, p.step)}
}

// verify judges what a look has found, given what was known before it began.
func (l *lane) verify(before, found progress, items []store.Item) error {
	if found.fence < before.fence || found.step < before.step {
		return fmt.Errorf("%s has gone back from %+v to %+v", l.name, before, found)
	}
	if !sameItems(items, l.state(found.step)) {
		return fmt.Errorf("%s is not as step %d left it", l.name, found.step)
	}
	l.learn(found)
	return nil
}

// report passes on to the killer all that the victim knows of the lane.
func (l *lane) report() {
	p := l.told()
	fmt.Println(l.number, p.fence, p.step)
}

// beVictim works until the process is killed, or finds something wrong.
func beVictim(dir string) {
	lanes := newLanes()
	f, err := openFolder(dir)
	orDie(err)
	fmt.Println("opening")
	s, err := open(f, tinySizes)
	orDie(err)
	forever := func(rest time.Duration, work func() error) {
		go func() {
			for {
				orDie(work())
				time.Sleep(rand.N(rest))
			}
		}()
	}
	for _, l := range lanes {
		orDie(l.read(s))
		forever(time.Microsecond, func() error { return l.write(s) })
		forever(4*time.Millisecond, func() error { return l.read(s) })
	}
	forever(100*time.Millisecond, func() error { return walkLanes(s, lanes) })
	for {
		s.clean()
		orDie(s.Err())
		time.Sleep(rand.N(4 * time.Millisecond))
	}
}

func orDie(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// write claims the lane anew, with a zombie's write on the heels of the bid, and takes a few steps.
func (l *lane) write(s *Store) error {
	from, claimed := l.told(), make(chan error, 1)
	zombie := store.Claim{Partition: l.name, Boot: s.boot, Incarnation: from.fence}
	claim := zombie
	claim.Incarnation++
	s.StartClaim(store.Bid{Partition: l.name, Incarnation: claim.Incarnation}, func(_ store.Claim, err error) { claimed <- err })
	if err := s.Write(context.Background(), zombie, table("zombie", 2, 1+rand.IntN(2000))); !errors.Is(err, store.ErrFenced) {
		return fmt.Errorf("a zombie's write got %v", err)
	}
	if err := <-claimed; err != nil {
		return err
	}
	for step, last := from.step, from.step+rand.IntN(10); ; step++ {
		l.learn(progress{claim.Incarnation, step})
		l.report()
		if step == last {
			return nil
		}
		if err := s.Write(context.Background(), claim, l.batch(step+1)); err != nil {
			return err
		}
	}
}

// read reads all of the lane, and then its last item, which may come from memory.
func (l *lane) read(s *Store) error {
	defer l.report()
	before := l.told()
	page, err := s.Read(context.Background(), store.Query{Partition: l.name})
	if err != nil {
		return err
	}
	if err := l.verify(before, progressOf(page.Incarnation, page.Items), page.Items); err != nil {
		return err
	}
	before = l.told()
	page, err = s.Read(context.Background(), store.Query{Partition: l.name, Last: true})
	if err != nil {
		return err
	}
	return l.verify(before, progressOf(page.Incarnation, page.Items), l.state(stepOf(page.Items)))
}

// walkLanes makes a walk that is held up after its moment, while the files change.
func walkLanes(s *Store, lanes []*lane) error {
	var before []progress
	for _, l := range lanes {
		before = append(before, l.told())
	}
	found := &slowVisitor{newContents(), make(chan struct{}), make(chan struct{})}
	time.AfterFunc(rand.N(30*time.Millisecond), func() { close(found.resume) })
	err := s.Walk(found)
	for i, l := range lanes {
		items := found.items[l.name]
		err = errors.Join(err, l.verify(before[i], progressOf(found.fences[l.name].Incarnation, items), items))
	}
	return err
}
