package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A fleet is a group client and many groups, whose leaders take as long as delay says.
type fleet struct {
	*Core
	delay    func(group.ID) time.Duration
	searches map[group.ID]int // letters that asked who leads
}

const (
	fleetSize = 2000
	never     = time.Hour
)

// newFleet returns one in which every group has been called for some time.
func newFleet(delay time.Duration) *fleet {
	f := &fleet{delay: func(group.ID) time.Duration { return delay }, searches: map[group.ID]int{}}
	f.Core = New(loop.New(1), f)
	f.callEach()
	f.callEach()
	clear(f.searches)
	return f
}

func (f *fleet) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		r := m.(*mail.Request)
		if r.Verb == mail.FindLeader {
			f.searches[r.Group]++
			continue
		}
		reply := mail.Encode(&mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, Leader: 1, Term: 1, From: 1})
		f.loop.After(f.delay(r.Group), func() { f.Deliver(reply) })
	}
}

// callEach writes to each group once in a second, and then waits for two more.
func (f *fleet) callEach() {
	for i := range fleetSize {
		g := three
		g.ID, g.Crew = group.ID(i+1), group.Crew(i+1)
		f.loop.After(time.Duration(i)*time.Second/fleetSize, func() {
			f.Do(g, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		})
	}
	end := f.loop.Now() + 3*time.Second
	for at, ok := f.loop.Next(); ok && at <= end; at, ok = f.loop.Next() {
		f.loop.Turn(at, 0)
	}
}

func TestWhenAllGroupsAreSlowOnlyASilentOneIsSearched(t *testing.T) {
	const silent, usual = 7, 2 * firstRetry
	f := newFleet(usual)
	f.delay = func(g group.ID) time.Duration {
		if g == silent {
			return never
		}
		return usual
	}
	f.callEach()
	if len(f.searches) != 1 || f.searches[silent] == 0 {
		t.Errorf("%d groups were searched, and the silent one by %d letters", len(f.searches), f.searches[silent])
	}
}

func TestWhenAllGroupsAreSilentTheyAreSearchedInTurn(t *testing.T) {
	f := newFleet(time.Millisecond)
	f.delay = func(group.ID) time.Duration { return never }
	f.callEach()
	letters := 0
	for _, n := range f.searches {
		letters += n
	}
	most := three.Size() * int((3*time.Second+searchBurst)/searchPace)
	if len(f.searches) != fleetSize || letters > most {
		t.Errorf("%d groups were searched, by %d letters; want %d, by at most %d", len(f.searches), letters, fleetSize, most)
	}
}

// A lateMail is one group that names its leader a second late, and answers no call.
type lateMail struct {
	*Core
	searches int
}

func (m *lateMail) Send(to mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, message := range messages {
		if r := message.(*mail.Request); r.Verb == mail.FindLeader && to == three.Slot(1).Address() {
			m.searches++
			reply := mail.Encode(&mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.NotLeader, Leader: 1, Term: 1, From: 1})
			m.loop.After(time.Second, func() { m.Deliver(reply) })
		}
	}
}

// Bug O6. A busy group's searches were more mail than its calls, and so kept the mail late.
func TestAGroupWhoseRepliesAreLateIsSearchedSeldom(t *testing.T) {
	m := new(lateMail)
	m.Core = New(loop.New(1), m)
	for i := range 100 {
		m.loop.After(time.Duration(i)*50*time.Millisecond, func() {
			m.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		})
	}
	m.loop.After(2*time.Second, func() { m.searches = 0 })
	for at, _ := m.loop.Next(); at <= 5*time.Second; at, _ = m.loop.Next() {
		m.loop.Turn(at, 0)
	}
	if m.searches < 3 || m.searches > 6 {
		t.Errorf("%d searches in three seconds", m.searches)
	}
}

// Bug O6. While the mail stands still, all of them wait in its queue.
func TestASilentGroupIsSearchedLessAndLess(t *testing.T) {
	r := newRig()
	for i := range 40 {
		r.loop.After(time.Duration(i)*50*time.Millisecond, func() {
			r.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		})
	}
	for at, _ := r.loop.Next(); at <= 2*time.Second; at, _ = r.loop.Next() {
		r.loop.Turn(at, 0)
	}
	if searches := r.nudges / three.Size(); searches < 4 || searches > 8 {
		t.Errorf("%d searches in two seconds", searches)
	}
}

// A slowMail is one group whose letters take a while. It answers a search at once, and calls together at each commit.
type slowMail struct {
	*Core
	searches int
	dead     bool
}

const slowTrip, slowCommit = 200 * time.Millisecond, 350 * time.Millisecond

func (m *slowMail) Send(to mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, message := range messages {
		r := message.(*mail.Request)
		reply, wait := mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, Leader: 1, Term: 1, From: 1}, slowTrip
		switch {
		case to != three.Slot(1).Address():
			continue
		case r.Verb == mail.FindLeader:
			m.searches++
			reply.Verdict = mail.NotLeader
		default:
			wait += 2*slowCommit - m.loop.Now()%slowCommit
		}
		m.loop.After(wait, func() {
			if !m.dead {
				m.Deliver(mail.Encode(&reply))
			}
		})
	}
}

// Bug ZH3. Each silence between two commits began a search, and those kept the mail late.
func TestAGroupThatAnswersSlowlyIsSearchedOnlyOnceItStops(t *testing.T) {
	m := new(slowMail)
	m.Core = New(loop.New(1), m)
	for i := range 48 {
		m.loop.After(time.Duration(i)*250*time.Millisecond, func() {
			m.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		})
	}
	searchesUntil := func(end time.Duration) int {
		m.searches = 0
		for at, _ := m.loop.Next(); at <= end; at, _ = m.loop.Next() {
			m.loop.Turn(at, 0)
		}
		return m.searches
	}
	searchesUntil(3 * time.Second)
	if n := searchesUntil(10 * time.Second); n > 0 {
		t.Errorf("%d searches in seven seconds of answers", n)
	}
	if m.dead = true; searchesUntil(11500*time.Millisecond) == 0 {
		t.Error("no search once the answers have stopped")
	}
}
