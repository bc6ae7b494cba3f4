package courier

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A fleet is a courier and many groups, whose leaders take as long as delay says.
type fleet struct {
	*Courier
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
	f.Courier = New(loop.New(1), f)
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
		reply := mail.Encode(&mail.Reply{Group: r.Group, Serial: r.Serial, Verdict: mail.Answered, Leader: 1, Term: 1, From: 1})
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
