package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A strictShard lets its caller use frames again, reads them as late as it may, and fails some.
type strictShard struct {
	store.MultiShards
	t    *testing.T
	loop *loop.Loop
	rand *rand.Rand
	sent map[string][]byte
}

func (s *strictShard) WriteFrames(_ int, frames []*store.Frame, done func([]store.Verdicts)) {
	for _, f := range frames {
		f.Encoded = []byte{}
	}
	s.loop.After(time.Duration(s.rand.IntN(15))*time.Millisecond, func() {
		for _, f := range frames {
			for _, w := range f.Writes {
				s.check(w)
			}
		}
		if s.rand.IntN(4) == 0 {
			done(store.FailAll(frames, errors.New("lost")))
		} else {
			done(make([]store.Verdicts, len(frames)))
		}
	})
}

func (s *strictShard) check(w store.Write) {
	for _, it := range w.Batch.Puts {
		name := w.Claim.Partition + string(it.Key)
		if _, err := decode(w.Claim.Partition, it); err != nil || s.sent[name] != nil && !bytes.Equal(s.sent[name], it.Value) {
			s.t.Fatalf("a value has been written over: %v", err)
		}
		s.sent[name] = bytes.Clone(it.Value)
	}
}

func TestAValueKeepsItsBytesWhileItsQueueUsesMemoryAgain(t *testing.T) {
	l, random := loop.New(1), rand.New(rand.NewPCG(1, 1))
	shard := &strictShard{t: t, loop: l, rand: random, sent: map[string][]byte{}}
	queue := record.NewQueue(record.QueueConfig{Loop: l, Multi: shard, Piggybacks: true})
	logs := make([]*Log, 200)
	for i := range logs {
		logs[i] = Open(&record.Access{
			Loop: l, Queue: queue, Group: group.Group{Shards: []int{0}}, Self: 1,
			Claim: store.Claim{Partition: fmt.Sprint("g.", i), Boot: 1, Incarnation: 1}, Meter: new(mail.Meter),
		}, Record{}, func() {})
	}
	logs[0].room = 2000 // so that its values have parts
	for turn := range 5000 {
		l.Turn(l.Now()+time.Millisecond, 0, func() {
			changes := 1
			if turn%200 == 0 {
				changes = 150 // too many for one frame
			}
			for i := 0; i < changes && turn < 2000; i++ {
				log := logs[random.IntN(len(logs))]
				for range 1 + random.IntN(3) {
					log.Append(log.Last()+1, Entry{Data: bytes.Repeat([]byte{byte(turn)}, random.IntN(1500))})
				}
			}
		})
	}
	if slices.ContainsFunc(logs, func(log *Log) bool { return log.StoredVersion() != log.Version() }) {
		t.Error("some log is not stored")
	}
}

func TestKeptValuesAreListedAsTheyWereAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var values keptValues
	var want []kept
	var v kept
	for range 1000 {
		v.sequence, v.last = v.sequence+1, v.last+1
		switch random.IntN(10) {
		case 0:
			v.last = random.Uint64N(v.last + 3)
		case 1:
			v.id = id{v.incarnation + 1, v.sequence * random.Uint64N(2)}
		}
		values.add(v)
		if want = append(want, v); values.len() != len(want) || random.IntN(8) == 0 && !slices.Equal(values.list(), want) {
			t.Fatalf("the values are %v, not %v", values.list(), want)
		}
	}
}
