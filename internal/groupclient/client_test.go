package groupclient

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A stage is a post with the group three behind it. Only its leader answers, if it has one.
type stage struct {
	mailbox.Post
	deliver func([]byte)

	mu     sync.Mutex
	leader group.Node
	last   time.Time // when a write or a read was last sent
}

func (s *stage) Listen(_ mailbox.Address, deliver func([]byte)) func() {
	s.deliver = deliver
	return func() {}
}

func (s *stage) Send(to mailbox.Address, letter []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if to.Echo {
		go s.deliver(bytes.Clone(letter))
	}
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		r, ok := m.(*mail.Request)
		if !ok {
			continue
		}
		if r.Verb == mail.Write || r.Verb == mail.Read {
			s.last = time.Now()
		}
		if s.leader != 0 && to == three.Slot(s.leader).Address() {
			reply := mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, Leader: s.leader, Term: uint64(s.leader), Outcome: state.Outcome{Status: state.Decided}}
			if r.Verb == mail.FindLeader {
				reply.Verdict = mail.NotLeader
			}
			go s.deliver(mail.Encode(&reply))
		}
	}
}

func (s *stage) elect(n group.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leader = n
}

func try(c *Client, verb mail.Verb, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, err := c.Do(ctx, three, mail.Request{Verb: verb})
	return err
}

func TestACallIsNotRepeatedOnceItsCallerHasGone(t *testing.T) {
	for _, verb := range []mail.Verb{mail.Write, mail.Read} {
		synctest.Test(t, func(t *testing.T) {
			s := new(stage)
			try(NewClient(t.Context(), s), verb, time.Second)
			gone := time.Now()
			time.Sleep(2 * Deadline)
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.last.After(gone) {
				t.Errorf("verb %v was sent %v after its caller had gone", verb, s.last.Sub(gone))
			}
		})
	}
}

func TestASharedReadGoesOnForTheCallerWhoIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(stage)
		c := NewClient(t.Context(), s)
		go try(c, mail.Read, time.Second) // the next two wait behind this one, and are sent as one
		time.Sleep(defaultLinger / 4)
		go try(c, mail.Read, time.Second)
		time.AfterFunc(2*time.Second, func() { s.elect(2) })
		if err := try(c, mail.Read, Deadline); err != nil {
			t.Error(err)
		}
	})
}

func TestCallersWhoGiveUpBeforeACallIsLateFindANewLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{leader: 1}
		c := NewClient(t.Context(), s)
		if err := try(c, mail.Write, time.Second); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		s.elect(2)
		for began := time.Now(); try(c, mail.Write, firstRetry/2) != nil; {
			if time.Since(began) > time.Second {
				t.Fatal("the calls still go to the old leader")
			}
		}
	})
}

// There is then always a call under way, and never one that is late.
func TestACrowdOfImpatientCallersFindsANewLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{leader: 1}
		c := NewClient(t.Context(), s)
		if err := try(c, mail.Write, time.Second); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		s.elect(2)
		for range time.Second / (firstRetry / 8) {
			go try(c, mail.Write, firstRetry/2)
			time.Sleep(firstRetry / 8)
		}
		if err := try(c, mail.Write, firstRetry/2); err != nil {
			t.Error("the calls still go to the old leader:", err)
		}
	})
}
