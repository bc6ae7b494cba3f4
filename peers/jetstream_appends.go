package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/nats-io/nats.go/jetstream"
)

const appendSize = 256

// jetStreamAppends is JetStream on the work of `mayfly bench --scenario streams`. Each of Mayfly's streams is a subject.
type jetStreamAppends struct {
	*jetStream
	shares     []float64 // of the subjects, summed up
	duplicates atomic.Int64
}

func startJetStreamAppends(c *cluster) peer {
	j, sum := &jetStreamAppends{jetStream: startJetStream(c).(*jetStream)}, 0.0
	for i := range *subjects {
		sum += math.Pow(float64(i+1), -0.8)
		j.shares = append(j.shares, sum)
	}
	return j
}

func (j *jetStreamAppends) send(r *request) {
	id := r.id()
	subject, _ := slices.BinarySearch(j.shares, float64(binary.BigEndian.Uint32(id[:]))/(1<<32)*j.shares[*subjects-1])
	n := subject % *streams
	body := bytes.Repeat(r.command[:], 1+appendSize/commandSize)[:appendSize] // JetStream does not compress
	ack, err := j.clients[j.leaders[n]].PublishAsync(fmt.Sprint("s", n, ".", subject), body, jetstream.WithMsgID(fmt.Sprintf("%x", id)))
	if err != nil {
		r.finish(failed)
		return
	}
	go func() {
		select {
		case ok := <-ack.Ok():
			if ok.Duplicate {
				j.duplicates.Add(1)
			}
			r.finish(granted)
		case <-ack.Err():
			r.finish(failed)
		}
	}()
}

// verify checks that resent appends are known for duplicates, and that the streams hold as many messages as they should.
func (j *jetStreamAppends) verify(reqs []*request) (v verdict) {
	var again []*request
	for _, r := range reqs {
		if r.ok() {
			if v.granted++; len(again) < 500 {
				again = append(again, &request{command: r.command})
			}
		}
	}
	offer(j, again, now())
	for _, r := range again {
		if r.ok() {
			v.resent++
		}
	}
	v.wrong = max(v.resent-int(j.duplicates.Load()), 0)
	stored := 0
	for n := range *streams {
		await(func() error {
			s, err := j.clients[j.leaders[n]].Stream(context.Background(), fmt.Sprint("s", n))
			if err == nil {
				stored += int(s.CachedInfo().State.Msgs)
			}
			return err
		})
	}
	v.wrong += max(v.granted-stored, stored-len(reqs), 0)
	return v
}
