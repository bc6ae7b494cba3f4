// Package vouch is how a launcher tells its workers which clock has been checked.
//
// A route that is heard on too few machines has only their launchers' verdict for the time. A launcher
// ends its workers if the clock is found wrong, but one that is stalled ends nothing. So it also
// keeps its verdict on a board, a few bytes of memory that its workers share, and they read it for themselves.
//
// A lone machine has no board. Nobody can say whether its clock was set wrong or the machine was frozen.
package vouch

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Verdict is what a launcher has last said.
type Verdict struct {
	// Time is what the clock that was checked would show now if it had not been set since, in Unix milliseconds.
	Time int64
	// Unconfirmed says that no other machine has agreed with the clock as it was then set.
	Unconfirmed bool
	// Age is how long ago the last check began in which another machine agreed with it, or none had to.
	Age time.Duration
	// Rest is the part of Age in which no check was due: from the end of that one until this process asked for another.
	Rest time.Duration

	board *Board
}

// MaxRest is the longest that a launcher with workers goes without a check, if none of them asks for one.
const MaxRest = 2 * time.Second

// Ask has the launcher check the clock soon. It may miss that, so repeat it while you wait.
func (v Verdict) Ask() {
	if b := v.board; b != nil {
		if b.asked.Load() <= b.cells.posted.Load() {
			b.asked.Store(sinceBoot())
		}
		ring(b.cells)
	}
}

// life is how long one machine's clock will do after another machine has last agreed with it. That
// bounds what it can gain unseen, if it drifts while its launcher or its `up` is stalled.
const life = 10 * time.Second

// Old reports whether the verdict no longer answers for a clock that a route has nothing to compare with.
func (v Verdict) Old() bool { return v.Age > life }

// Wait is how long a call waits for a newer verdict before its node leaves. That outlasts two checks in
// which a witness hangs, and leaves time to replace the node within five seconds.
const Wait = 2500 * time.Millisecond

// Late reports whether a node may have left for want of a newer verdict.
func (v Verdict) Late() bool { return v.Age >= Wait }

// A Board holds a launcher's Verdict. It has one writer.
type Board struct {
	cells *cells
	asked atomic.Int64 // when this process first asked for a newer verdict, by sinceBoot
}

// cells is the shared memory. A change to it needs a new protocol.Number.
type cells struct {
	magic     atomic.Int64
	offset    atomic.Int64 // of the clock from sinceBoot
	agreed    atomic.Int64 // when the check began, by sinceBoot
	posted    atomic.Int64 // when it ended
	confirmed atomic.Int64 // the last offset that another machine has agreed with
}

const (
	magic = 0x6d6179666c790001
	size  = int(unsafe.Sizeof(cells{}))
)

// Create makes a board in an empty file.
func Create(f *os.File) (*Board, error) {
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	b, err := mapBoard(int(f.Fd()), unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	b.cells.magic.Store(magic)
	return b, nil
}

var errNoBoard = errors.New("the file is not a launcher's board")

// Open returns the board in an open file, to read.
func Open(fd int) (*Board, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil || stat.Size < int64(size) {
		return nil, errNoBoard
	}
	b, err := mapBoard(fd, unix.PROT_READ)
	if err != nil || b.cells.magic.Load() != magic {
		return nil, errNoBoard
	}
	return b, nil
}

func mapBoard(fd, protection int) (*Board, error) {
	memory, err := unix.Mmap(fd, 0, size, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return &Board{cells: (*cells)(unsafe.Pointer(&memory[0]))}, nil
}

// sinceBoot reads, in milliseconds, a clock that all processes share and nobody can set.
func sinceBoot() int64 {
	t := readBootClock()
	return t.Nano() / int64(time.Millisecond)
}

// Offset names the present setting of the machine's clock. It changes only when the clock leaps.
func Offset() int64 {
	for { // a process that is held up between the two readings would see a leap
		before, wall := sinceBoot(), time.Now().UnixMilli()
		if sinceBoot()-before <= 5 {
			return wall - before
		}
	}
}

// A Moment is when a check began. By its end the machine may have been frozen, and the answers be old.
type Moment int64

// Now returns the present Moment.
func Now() Moment { return Moment(sinceBoot()) }

// maxStep is by how many milliseconds a clock may be set, and still count as the one that was confirmed.
const maxStep = 200

// Post vouches for the clock at an Offset, with which other machines agree.
func (b *Board) Post(offset int64, began Moment) {
	b.cells.confirmed.Store(offset)
	b.PostAlone(offset, began)
}

// PostAlone lets workers use the clock at an Offset, although there was no other to compare it with.
func (b *Board) PostAlone(offset int64, began Moment) {
	b.cells.offset.Store(offset)
	b.Renew(began)
}

// Renew notes that another machine agrees with the clock.
func (b *Board) Renew(began Moment) {
	b.cells.posted.Store(sinceBoot())
	b.cells.agreed.Store(int64(began))
}

// Verdict returns what was last posted.
func (b *Board) Verdict() Verdict {
	c, now := b.cells, sinceBoot()
	agreed, posted, due := c.agreed.Load(), c.posted.Load(), b.asked.Load()
	if due <= posted {
		due = now
	}
	const ms = time.Millisecond
	offset := c.offset.Load()
	step := offset - c.confirmed.Load()
	return Verdict{
		Time: now + offset, Unconfirmed: max(step, -step) > maxStep,
		Age: time.Duration(now-agreed) * ms, Rest: min(time.Duration(due-posted)*ms, MaxRest), board: b,
	}
}

// Listen calls asked whenever a process calls Ask, until ctx is done. It hears none until that returns.
func (b *Board) Listen(ctx context.Context, asked func()) {
	defer context.AfterFunc(ctx, func() { ring(b.cells) })()
	for ctx.Err() == nil {
		if awaitRing(b.cells) {
			asked()
		}
	}
}
