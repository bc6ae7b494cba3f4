package groupclient

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// readers is a group client, the reads that it has sent, and the index that each caller got.
type readers struct {
	*Core
	sent    []*mail.Request
	indexes []uint64
}

func newReaders() *readers {
	r := new(readers)
	r.Core = New(loop.New(1), r)
	return r
}

func (r *readers) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(slices.Clone(letter))
	for _, m := range messages {
		if request := m.(*mail.Request); request.Verb == mail.Read {
			r.sent = append(r.sent, request)
		}
	}
}

// ask makes reads in one turn. Each query is a letter for its scope, and then its body.
func (r *readers) ask(queries ...string) {
	r.loop.Turn(r.loop.Now(), 0, func() {
		for _, q := range queries {
			caller := len(r.indexes)
			r.indexes = append(r.indexes, 0)
			request := mail.Request{Verb: mail.Read, Command: state.Command{Scope: q[:1], Body: []byte(q[1:])}}
			r.Do(three, request, func(o state.Outcome, _ error) { r.indexes[caller] = o.Index })
		}
	})
}

func (r *readers) answer(request int, index uint64) {
	reply := &mail.Reply{Group: three.ID, Serial: r.sent[request].Serial, Tag: r.sent[request].Tag, Verdict: mail.Answered, Outcome: state.Outcome{Index: index}}
	r.loop.Turn(r.loop.Now(), 0, func() { r.Deliver(mail.Encode(reply)) })
}

func TestOnlyIdenticalReadsShareARequest(t *testing.T) {
	r := newReaders()
	r.ask("a1", "b1", "a1", "a2")
	for i := range r.sent {
		r.answer(i, uint64(i+1))
	}
	if want := []uint64{1, 2, 1, 3}; !slices.Equal(r.indexes, want) {
		t.Fatalf("got %v, want %v", r.indexes, want)
	}
}

func TestAReadNeverJoinsOneThatWasSent(t *testing.T) {
	r := newReaders()
	r.ask("a1")
	r.ask("a1")
	r.ask("a1")
	r.answer(0, 7)
	if want := []uint64{7, 0, 0}; !slices.Equal(r.indexes, want) || len(r.sent) != 2 {
		t.Fatalf("got %v from %d requests, want %v from 2", r.indexes, len(r.sent), want)
	}
	r.answer(1, 8)
	if want := []uint64{7, 8, 8}; !slices.Equal(r.indexes, want) {
		t.Fatalf("got %v, want %v", r.indexes, want)
	}
}

func TestReadsWaitOnlyBrieflyBehindAStuckOne(t *testing.T) {
	r := newReaders()
	r.ask("a1")
	r.ask("a2")
	r.loop.Turn(r.Linger, 0)
	if len(r.sent) != 2 {
		t.Fatalf("%d reads were sent by the end of the wait", len(r.sent))
	}
	r.ask("a3")
	r.loop.Turn(r.loop.Now(), 0, func() { r.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	if len(r.sent) != 3 {
		t.Fatal("a write left without the read that waited")
	}
}

func TestOnlyARepeatWaitsOnCrowdedWorkers(t *testing.T) {
	r := newReaders()
	r.Linger = 0
	for i, step := range []struct {
		query string
		sent  int
	}{{"a1", 1}, {"a2", 2}, {"a2", 2}, {"a2", 2}, {"a3", 4}, {"a3", 4}} {
		if r.ask(step.query); len(r.sent) != step.sent {
			t.Fatalf("after read %d it has sent %d, want %d", i, len(r.sent), step.sent)
		}
	}
	if r.loop.Turn(repeatLinger, 0); len(r.sent) != 5 {
		t.Errorf("it has sent %d in the end", len(r.sent))
	}
}

// Bug ZM1.
func TestAReadLastsAsLongAsItsMostPatientCaller(t *testing.T) {
	const short, long = time.Second, 3 * time.Second
	for _, c := range []struct {
		waits []time.Duration
		want  time.Duration
	}{
		{[]time.Duration{short}, short},
		{[]time.Duration{long, short}, long},
		{[]time.Duration{short, 0}, Deadline},
		{[]time.Duration{time.Hour}, Deadline},
	} {
		const queries = 3 * maxUnsent // so that most wait in line
		r, ended := newReaders(), 0
		r.loop.Turn(0, 0, func() {
			for i := range queries {
				r.sendReads(r.destination(three)) // a full queue would go between a query's callers
				for _, wait := range c.waits {
					r.Do(three, mail.Request{Verb: mail.Read, Command: state.Command{Scope: strconv.Itoa(i)}, Wait: wait}, func(_ state.Outcome, err error) {
						if ended++; err != ErrTimeout || r.loop.Now() < c.want || r.loop.Now() > c.want+defaultLinger {
							t.Fatalf("with waits of %v, a read ends after %v with %v", c.waits, r.loop.Now(), err)
						}
					})
				}
			}
		})
		for at, ok := r.loop.Next(); ok && at <= c.want+defaultLinger; at, ok = r.loop.Next() {
			r.loop.Turn(at, 0)
		}
		before := len(r.sent)
		r.loop.Turn(r.loop.Now(), 0, func() {
			r.Deliver(mail.Encode(&mail.Reply{Group: three.ID, Verdict: mail.NotLeader, Leader: 2, Term: 5}))
		})
		if left := queries*len(c.waits) - ended; left > 0 || len(r.sent) > before {
			t.Errorf("with waits of %v, %d reads go on after %v, and %d go to a new leader", c.waits, left, c.want, len(r.sent)-before)
		}
	}
}
