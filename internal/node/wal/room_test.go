package wal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A link moves one worker's writes in order, at a kilobyte a millisecond.
type link struct {
	store.Shards
	loop      *loop.Loop
	scheduler *record.Scheduler
	waiting   []transfer
	owed      int
	moved     [2]int // to each shard; the second refuses all
}

type transfer struct {
	shard, left int
	done        func(error)
}

func newLink() *link {
	l := loop.New(1)
	return &link{loop: l, scheduler: record.NewScheduler(l, 1e6)}
}

func (k *link) Write(shard int, _ store.Claim, b store.Batch, done func(error)) {
	k.waiting, k.owed = append(k.waiting, transfer{shard, b.Size(), done}), k.owed+b.Size()
}

// logs opens some that share a queue.
func (k *link) logs(n, shard int) (logs []*Log) {
	queue := record.NewQueue(record.QueueConfig{Loop: k.loop, Shard: shard, Shards: k, Scheduler: k.scheduler})
	for i := range n {
		logs = append(logs, Open(&record.Access{
			Loop: k.loop, Shards: k, Group: group.Group{Shards: []int{shard}}, Self: 1, Queue: queue,
			Claim: store.Claim{Partition: fmt.Sprint(i), Incarnation: 1}, Meter: new(mail.Meter),
		}, Record{}, func() {}))
	}
	return logs
}

// run gives the logs, in turn, so many bytes in each of some milliseconds. It returns the most that the link owed.
func (k *link) run(milliseconds int, logs []*Log, bytes int) (most int) {
	for i := range milliseconds {
		k.loop.Turn(k.loop.Now()+time.Millisecond, 0, func() {
			for room := 1000; room > 0 && len(k.waiting) > 0; {
				w := &k.waiting[0]
				n := min(room, w.left)
				k.moved[w.shard] += n
				if room, w.left, k.owed = room-n, w.left-n, k.owed-n; w.left == 0 {
					k.waiting = k.waiting[1:]
					w.done([]error{nil, errors.New("refused")}[w.shard])
				}
			}
			if len(logs) > 0 {
				l := logs[i%len(logs)]
				l.Append(l.Head().Last+1, Entry{Term: 0, Data: make([]byte, bytes)})
			}
		})
		most = max(most, k.owed)
	}
	return most
}

func isStored(l *Log) bool { stored, _ := l.Stored(); return stored == l.Version() }

// Bug A400.
func TestABacklogWaitsInItsLogsAndNotOnTheLink(t *testing.T) {
	k := newLink()
	logs := k.logs(101, 0)
	voter, busy := logs[0], logs[1:]
	if most := k.run(1000, busy, 2000); most > 100_000 {
		t.Errorf("the link owed %d bytes", most)
	}
	k.loop.Turn(k.loop.Now(), 0, func() { voter.SetVote(1, 1); busy[0].TestClaim() })
	if k.run(110, nil, 0); !isStored(voter) || busy[0].Tested() == 0 {
		t.Error("a vote or a test of a claim waits behind the backlog")
	}
	k.run(1200, nil, 0) // which leaves no time to send anything twice
	for i, l := range busy {
		if !isStored(l) {
			t.Fatalf("log %d is not stored", i)
		}
	}
}

func TestADeadShardLeavesTheLinkToTheOthers(t *testing.T) {
	k := newLink()
	live, dead := k.logs(10, 0), k.logs(100, 1)
	k.run(1000, dead, 1000)
	k.moved = [2]int{}
	k.run(2000, live, 500)
	k.run(200, nil, 0)
	if k.moved[1] > 500_000 || k.moved[1] == 0 {
		t.Errorf("the dead shard was sent %d bytes", k.moved[1])
	}
	for i, l := range live {
		if !isStored(l) {
			t.Fatalf("log %d is not stored", i)
		}
	}
}
