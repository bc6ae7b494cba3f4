package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnsGoOnWhileAChoreHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chores
		var inTurn atomic.Bool
		var order []string
		hung, turns := make(chan struct{}), 0
		began := time.Now()
		go func() { time.Sleep(time.Second); close(hung) }()
		c.run(func() bool {
			if inTurn.Swap(true) {
				t.Error("two turns overlap")
			}
			defer inTurn.Store(false)
			switch turns++; turns {
			case 1:
				c.commit = func() { <-hung }
				c.first = func() { order = append(order, "first") }
			case 2:
				order = append(order, "turn")
			case 3:
				if waited := time.Since(began); waited > longestChore {
					t.Errorf("the shard is deaf for %v", waited)
				}
			}
			time.Sleep(time.Duration(max(turns-2, 0)) * ms)
			return turns < 100
		})
		if len(order) != 2 || order[0] != "first" {
			t.Errorf("the order was %v", order)
		}
	})
}

// A disk commits nothing until its chore is done, and the witnesses wait for theirs.
func TestTheLastTurnsChoresAreDone(t *testing.T) {
	var c chores
	done := make(chan struct{})
	c.run(func() bool {
		c.first = func() { done <- struct{}{} }
		c.commit = c.first
		return false
	})
	<-done
	<-done
}
