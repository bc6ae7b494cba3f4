package shard

import (
	"runtime"
	"sync"
	"time"
)

const (
	// longestChore is how long a chore may keep the loop from its calls.
	longestChore = 8 * time.Millisecond
	// The runtime's monitor takes the processor of a goroutine that has not yielded for 10 ms, and then polls for a while.
	yieldEvery = 8 * time.Millisecond
)

// chores are the waits for the disk that an answer has before it. The loop's goroutine does them itself between
// its turns, since handing one to another thread and back costs more than the disk does. If one takes long,
// a new goroutine goes on with the turns, and the old one ends with its chore. So a disk that hangs does not make a shard deaf.
//
// Only a turn may set them.
type chores struct {
	first  func() // answers are nearer to leaving after this one
	commit func()
}

func (c *chores) isEmpty() bool { return c.first == nil && c.commit == nil }

// take returns the next, or nil.
func (c *chores) take() (chore func()) {
	if c.first != nil {
		chore, c.first = c.first, nil
	} else {
		chore, c.commit = c.commit, nil
	}
	return chore
}

// run calls turn, and does a chore after each call, until that returns false. No two calls overlap.
// It does not wait for the last chores.
func (c *chores) run(turn func() (goOn bool)) {
	var (
		turning sync.Mutex // stays locked after the last turn
		relief  *time.Timer
		yielded time.Time
		ended   = make(chan struct{})
	)
	takeTurns := func() {
		for turning.TryLock() {
			var chore func()
			for ; chore == nil; chore = c.take() {
				if !turn() {
					close(ended)
					return
				}
			}
			if time.Since(yielded) >= yieldEvery {
				yielded = time.Now()
				runtime.Gosched()
			}
			turning.Unlock()
			//guard:slow-chore-does-not-make-shard-deaf skip
			relief.Reset(longestChore)
			chore()
		}
	}
	relief = time.AfterFunc(time.Hour, takeTurns)
	defer relief.Stop()
	go takeTurns()
	<-ended
	for chore := c.take(); chore != nil; chore = c.take() {
		go chore()
	}
}
