package diskstore

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var crashSeeds = flag.Uint64("crash-seeds", 6, "how many seeds TestRandomCrashes runs")

// contents are what a store holds. They are the model, and a [store.Visitor] that fills one.
type contents struct {
	fences map[string]store.Fence
	items  map[string]memstore.Items // none that are empty
	last   string
}

func newContents() *contents {
	return &contents{fences: map[string]store.Fence{}, items: map[string]memstore.Items{}}
}

func contentsOf(s *Store) (*contents, error) {
	c := newContents()
	return c, s.Walk(c)
}

func (c *contents) Begin(store.Boot) error { return nil }

func (c *contents) Partition(name string, f store.Fence) error {
	c.fences[name], c.last = f, name
	return nil
}

func (c *contents) Item(it store.Item) error {
	c.items[c.last] = append(c.items[c.last], store.Item{Key: bytes.Clone(it.Key), Value: bytes.Clone(it.Value)})
	return nil
}

func (c *contents) equal(other *contents) bool {
	return maps.Equal(c.fences, other.fences) && maps.EqualFunc(c.items, other.items, sameItems)
}

func sameItems[S ~[]store.Item](a, b S) bool {
	return slices.EqualFunc(a, b, func(a, b store.Item) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) })
}

func (c *contents) clone() *contents {
	return &contents{fences: maps.Clone(c.fences), items: maps.Clone(c.items)}
}

func (c *contents) apply(partition string, b store.Batch) {
	items := slices.Clone(c.items[partition])
	items.Apply(b)
	c.items[partition] = items
	if len(items) == 0 {
		delete(c.items, partition)
	}
}

// A crashTest makes random calls, one at a time, and has the cleaner work between them.
// Before every change to the disk it cuts the power on a copy, and opens that.
type crashTest struct {
	*testing.T
	dice  *rand.Rand
	noise []byte
	disk  *disk
	store *Store
	// told is what callers know. If a call is under way, or has failed, maybe is the same with that call.
	told, maybe *contents
	failIn      int      // the change to the disk that fails, counting down
	dying       bool     // and whether the process dies there, in place of getting an error
	later       []func() // the second halves of slow reads and moves
}

func TestRandomCrashes(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range *crashSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { crashAtRandom(t, seed, (*crashTest).step) })
	}
}

func crashAtRandom(t *testing.T, seed uint64, step func(*crashTest)) {
	t.Parallel()
	c := &crashTest{T: t, dice: rand.New(rand.NewPCG(seed, 0)), noise: noise(1 << 16), disk: newDisk(), told: newContents()}
	c.disk.before = c.beforeCall
	c.reopen()
	defer func() {
		c.finishAll()
		c.disk.before = nil
		c.store.Close()
	}()
	for n := 0; n < 250 && !t.Failed(); n++ {
		step(c)
	}
}

func (c *crashTest) beforeCall(call, name string) error {
	if slices.Contains([]string{"read", "open", "list", "size"}, call) {
		return nil
	}
	c.checkPowerCut(fmt.Sprint("before ", call, " ", name))
	c.failIn--
	if c.failIn != 0 {
		return nil
	}
	if c.dying {
		c.disk = c.disk.orphan()
	}
	return syscall.EIO
}

// orphan returns the disk as a process leaves it by dying: what is unsynced stays so.
func (d *disk) orphan() *disk {
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{bytes.Clone(n.cached), bytes.Clone(n.synced), maps.Clone(n.dirty), maps.Clone(n.holes)}
		}
		return copies[n]
	}
	left := newDisk()
	for name, n := range d.names {
		left.names[name] = copyOf(n)
	}
	for name, n := range d.synced {
		left.synced[name] = copyOf(n)
	}
	for _, r := range d.renames {
		left.renames = append(left.renames, rename{r.from, r.to, copyOf(r.inode)})
	}
	return left
}

func (c *crashTest) checkPowerCut(when string) {
	if c.Failed() {
		return
	}
	s, err := open(c.disk.cut(c.dice), tinySizes)
	if err != nil {
		c.Errorf("after a power cut %s: %v", when, err)
		return
	}
	defer s.Close()
	c.check(s, "after a power cut "+when)
}

// check demands that a store holds what callers were told, and returns what it holds.
func (c *crashTest) check(s *Store, when string) *contents {
	found, err := contentsOf(s)
	if err != nil {
		c.Errorf("%s: %v", when, err)
	} else if !found.equal(c.told) && (c.maybe == nil || !found.equal(c.maybe)) {
		c.Errorf("%s, the store does not hold what callers were told", when)
	}
	return found
}

// reopen opens the store until that works, with or without a power cut first.
func (c *crashTest) reopen() {
	for !c.Failed() {
		if c.dice.IntN(3) == 0 {
			c.disk = c.disk.cut(c.dice)
		}
		c.disk.before = c.beforeCall
		c.failIn, c.dying = 1+c.dice.IntN([]int{8, 100, 300}[c.dice.IntN(3)]), c.dice.IntN(2) == 0
		s, err := open(c.disk, tinySizes)
		if err == nil {
			c.store, c.later = s, nil
			c.told, c.maybe = c.check(s, "after a restart"), nil
			c.checkPowerCut("after a restart")
			return
		}
		if !errors.Is(err, syscall.EIO) {
			c.Fatal(err)
		}
	}
	c.FailNow()
}

func (c *crashTest) step() {
	s := c.store
	switch n := c.dice.IntN(100); {
	case n < 10:
		c.claim()
	case n < 65:
		c.write()
	case n < 75:
		c.startRead()
	case n < 80:
		c.startMove()
	case n < 82:
		c.startWalk()
	case n < 88:
		c.finishAll()
	case n < 91:
		s.checkpoint()
	default:
		s.clean()
	}
	if s.Err() != nil {
		c.finishAll()
		s.Close()
		c.reopen()
		return
	}
	c.checkPowerCut("between calls")
	if len(c.later) == 0 {
		checkHolds(c.T, s)
	}
}

func (c *crashTest) finishAll() {
	for _, finish := range c.later {
		finish()
	}
	c.later = nil
}

func (c *crashTest) partition() string { return fmt.Sprint("p", c.dice.IntN(3)) }
func (c *crashTest) key() []byte       { return fmt.Appendf(nil, "%080d", c.dice.IntN(60)) } // a few leaves' worth

// call makes a call that should give a verdict, and leave c.maybe if that is nil.
func (c *crashTest) call(verdict error, call func() error) {
	if verdict != nil {
		c.maybe = nil
	}
	err := call()
	if errors.Is(err, syscall.EIO) {
		return
	}
	if err != verdict {
		c.Errorf("a call got %v, and not %v", err, verdict)
	}
	if err == nil {
		c.told, c.maybe = c.maybe, nil
	}
}

func (c *crashTest) claim() {
	bid := store.Bid{Partition: c.partition(), Token: c.dice.Uint64()}
	fence := c.told.fences[bid.Partition]
	bid.Incarnation = fence.Incarnation + store.Incarnation(c.dice.IntN(4))
	raised, verdict := fence.Raise(bid)
	c.maybe = c.told.clone()
	c.maybe.fences[bid.Partition] = raised
	c.call(verdict, func() error {
		_, err := c.store.Claim(c.Context(), bid)
		return err
	})
}

func (c *crashTest) write() {
	claim := store.Claim{Partition: c.partition(), Boot: c.store.boot}
	fence := c.told.fences[claim.Partition]
	claim.Incarnation = fence.Incarnation
	if c.dice.IntN(10) == 0 {
		claim.Incarnation--
	}
	var b store.Batch
	used, deletes := map[string]bool{}, c.dice.Float64()*c.dice.Float64()
	for range 1 + c.dice.IntN([]int{1, 4, 30}[c.dice.IntN(3)]) {
		key := c.key()
		switch {
		case used[string(key)]:
		case c.dice.Float64() < deletes:
			b.Deletes = append(b.Deletes, key)
		default:
			size := c.dice.IntN([]int{2, 200, 200, 200, 6000}[c.dice.IntN(5)])
			b.Puts = append(b.Puts, store.Item{Key: key, Value: c.noise[c.dice.IntN(len(c.noise)-size):][:size]})
			b.Fleeting = uint8(size % (len(b.Puts) + 2))
		}
		used[string(key)] = true
	}
	c.maybe = c.told.clone()
	c.maybe.apply(claim.Partition, b)
	c.call(fence.Admit(claim.Boot, claim), func() error { return c.store.Write(c.Context(), claim, b) })
}

// startRead reads at once, and also looks up values that it will read much later.
func (c *crashTest) startRead() {
	q := store.Query{Partition: c.partition(), Last: c.dice.IntN(2) == 0, KeysOnly: c.dice.IntN(5) == 0, MaxBytes: c.dice.IntN(50_000)}
	if c.dice.IntN(2) == 0 {
		q.From, q.To = c.key(), c.key()
	}
	want := c.told.items[q.Partition].Page(q)
	expect := func(got store.Page, err error) {
		if err != nil || !sameItems(got.Items, want.Items) || got.More != want.More {
			c.Errorf("a read got %d items and not %d, or other ones (%v)", len(got.Items), len(want.Items), err)
		}
	}
	expect(c.store.Read(c.Context(), q))
	l := c.store.lookUp(q)
	c.later = append(c.later, func() { expect(c.store.finish(l)) })
}

// startMove copies the values in some file, and commits their move much later.
func (c *crashTest) startMove() {
	s := c.store
	files := s.segmentsWhere(s.removable)
	if len(files) == 0 {
		return
	}
	victim := files[c.dice.IntN(len(files))]
	survivors, items := s.readSurvivors(s.survivorsIn([]*segment{victim}))
	staged, err := s.writeBlobs(store.Batch{Puts: items})
	if err != nil {
		return
	}
	// The cleaner keeps the old places from being reused by marking the file as draining.
	s.mu.Lock()
	victim.walks++
	s.mu.Unlock()
	c.later = append(c.later, func() {
		s.commitMoves(survivors, staged[0])
		s.release(staged[0])
		s.mu.Lock()
		victim.walks--
		s.mu.Unlock()
	})
}

// startWalk begins a walk, which goes on much later.
func (c *crashTest) startWalk() {
	want, v := c.told, &slowVisitor{newContents(), make(chan struct{}), make(chan struct{})}
	s, ended := c.store, make(chan error)
	go func() { ended <- s.Walk(v) }()
	<-v.begun
	c.later = append(c.later, func() {
		close(v.resume)
		err := <-ended
		if err != nil && !errors.Is(err, syscall.EIO) || err == nil && !v.equal(want) {
			c.Errorf("a slow walk does not show the moment at which it began (%v)", err)
		}
	})

}

type slowVisitor struct {
	*contents
	begun, resume chan struct{}
}

func (v *slowVisitor) Begin(store.Boot) error {
	close(v.begun)
	<-v.resume
	return nil
}

// checkHolds demands that only the indexes hold values, and that all of those are counted.
func checkHolds(t *testing.T, s *Store) {
	s.mu.Lock()
	defer s.mu.Unlock()
	recount := space{segments: map[fileID]*segment{}}
	for id, seg := range s.space.segments {
		recount.segments[id] = &segment{id: id, pages: make([]int32, len(seg.pages))}
	}
	for _, p := range s.partitions {
		for _, at := range p.index.from(nil) {
			recount.hold(at)
		}
	}
	for id, seg := range s.space.segments {
		if want := recount.segments[id]; seg.held != want.held || !slices.Equal(seg.pages, want.pages) {
			t.Errorf("%v is said to hold %d bytes, and holds %d", id, seg.held, want.held)
		}
	}
}

// The next frame goes where a torn one was. If only some of it lands, that may be just what the
// torn one lacked, and a write that a restart has shown to be absent would be back.
func TestATornFrameNeverComesBack(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	check(t, s.Write(t.Context(), mustClaim(t, s, "p"), put("a")))
	const padding = 2*pageSize - 1                                                                 // the last byte of that write's frame
	d = d.with(firstLog.String(), func(data []byte) []byte { data[padding] ^= 0xff; return data }) // one bit would be flipped back
	restarted := mustOpen(t, d)
	defer restarted.Close()

	d = d.with(firstLog.String(), func(data []byte) []byte { return append(resize(data, padding), 0) })
	again := mustOpen(t, d)
	defer again.Close()
	for _, s := range []*Store{restarted, again} {
		page, err := s.Read(t.Context(), store.Query{Partition: "p"})
		if err != nil || len(page.Items) > 0 {
			t.Errorf("the torn write has left %q (%v)", page.Items, err)
		}
	}
}

// A sync fails, and the system keeps the frame in its cache but takes it for written. The next
// process finds it there and shows it, and then the power goes.
func TestAWriteThatARestartShowsSurvivesAPowerCut(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	claim := mustClaim(t, s, "p")
	d.before = func(call, _ string) error {
		if call == "sync" {
			return syscall.EIO
		}
		return nil
	}
	if s.Write(t.Context(), claim, put("a")) == nil {
		t.Fatal("the write was confirmed without a sync")
	}
	s.Close()
	d.before = nil

	restarted := mustOpen(t, d)
	defer restarted.Close()
	afterCut := mustOpen(t, d.cut(nil))
	defer afterCut.Close()
	for when, s := range map[string]*Store{"the restart": restarted, "the power cut": afterCut} {
		page, err := s.Read(t.Context(), store.Query{Partition: "p"})
		if err != nil || len(page.Items) != 1 {
			t.Errorf("after %s the store has %q (%v)", when, page.Items, err)
		}
	}
}

// A process dies when its new checkpoint has a name that is not yet synced. The next removes the
// log that only the old checkpoint needs, and then the power goes.
func TestARestartSyncsTheNamesThatItFinds(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	mustClaim(t, s, "p")
	var left *disk
	d.before = func(call, name string) error {
		if call == "sync" && name == "" {
			left = d.orphan()
		}
		return nil
	}
	s.checkpoint()
	defer mustOpen(t, left).Close()
	for seed := range uint64(30) {
		check(t, mustOpen(t, left.cut(rand.New(rand.NewPCG(seed, 0)))).Close())
	}
}

// Here writers, readers and the cleaner all run at once. Each partition's batches fill it
// with their own number, so one look tells whether it is whole, and how old.
func TestPowerCutsAmidCleaning(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	var told [4]counter
	whole := func(s *Store, i int) (number uint64) {
		page, err := s.Read(t.Context(), store.Query{Partition: fmt.Sprint(i)})
		if len(page.Items) > 0 {
			fmt.Sscan(string(page.Items[0].Value), &number)
		}
		if err != nil || number > 0 && !reflect.DeepEqual(page.Items, numbered(number)) {
			t.Errorf("partition %d is not as batch %d left it (%v)", i, number, err)
		}
		return number
	}
	var callers sync.WaitGroup
	stop := make(chan struct{})
	repeat := func(work func()) {
		callers.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
					work()
				}
			}
		})
	}
	for i := range told {
		claim, number := mustClaim(t, s, fmt.Sprint(i)), uint64(0)
		repeat(func() {
			number++
			// The values that do not change are written once, and then only moved.
			items := numbered(number)
			if number > 1 {
				items = items[:len(items)-2]
			}
			if err := s.Write(t.Context(), claim, store.Batch{Puts: items}); err != nil {
				t.Error(err)
			}
			told[i].raise(number)
		})
		repeat(func() { told[i].raise(whole(s, i)) })
	}
	repeat(s.clean)
	defer callers.Wait()
	defer close(stop)

	dice := rand.New(rand.NewPCG(1, 2))
	for cuts := 0; (cuts < 100 || told[0].Load() < 200) && !t.Failed(); cuts++ {
		var known [len(told)]uint64
		for i := range told {
			known[i] = told[i].Load()
		}
		after := mustOpen(t, d.cut(dice))
		for i, number := range known {
			if found := whole(after, i); found < number {
				t.Errorf("callers were told of batch %d, and the disk has %d", number, found)
			}
		}
		after.Close()
	}
}

// numbered returns a partition's items after a batch. Every other batch is bulky.
func numbered(number uint64) []store.Item {
	value := bytes.Repeat(fmt.Appendln(nil, number), 1+int(number%2*(500+number%1000)))
	lasting := bytes.Repeat([]byte("lasting"), 100)
	return []store.Item{{Key: []byte("a"), Value: value}, {Key: []byte("b"), Value: value}, {Key: []byte("y"), Value: lasting}, {Key: []byte("z"), Value: lasting}}
}
