package groupclient

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A desk is a group client, and the writes and reads that it has sent.
type desk struct {
	*Core
	sent []*mail.Request
}

func newDesk() *desk {
	d := new(desk)
	d.Core = New(loop.New(1), d)
	d.Linger = 0
	return d
}

func (d *desk) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(slices.Clone(letter))
	for _, m := range messages {
		if r := m.(*mail.Request); r.Verb == mail.Read || r.Verb == mail.Write {
			d.sent = append(d.sent, r)
		}
	}
}

func (d *desk) turn(f func()) { d.loop.Turn(d.loop.Now(), 0, f) }

// call returns a customer's ticket, and what that customer has been told so far.
func (d *desk) call(verb mail.Verb, customer string) (t ticket, told *[]string) {
	told = new([]string)
	r := mail.Request{Verb: verb, Command: state.Command{ID: customer, Body: []byte(customer)}}
	d.turn(func() {
		t = d.do(three, r, func(o state.Outcome, err error) { *told = append(*told, fmt.Sprintf("%s %v", o.Answer, err)) })
	})
	return t, told
}

// echo answers a request with its body. It returns the letter.
func (d *desk) echo(r *mail.Request, committed mail.Place) []byte {
	letter := mail.Encode(&mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, Outcome: state.Outcome{Answer: r.Body}, Committed: committed})
	d.turn(func() { d.Deliver(letter) })
	return letter
}

func TestCallsThatUseOneRecordKeepTheirOwnAnswers(t *testing.T) {
	d, told := newDesk(), map[string]*[]string{}
	for answered := 0; len(told) < 1000; {
		for range 1 + d.loop.Rand().IntN(8) {
			customer := fmt.Sprint("customer-", len(told))
			_, told[customer] = d.call([]mail.Verb{mail.Read, mail.Write}[d.loop.Rand().IntN(2)], customer)
		}
		for ; answered < len(d.sent); answered++ {
			d.echo(d.sent[d.loop.Rand().IntN(len(d.sent))], mail.Place{}) // early, or else a duplicate
			d.echo(d.sent[answered], mail.Place{})
		}
	}
	for customer, got := range told {
		if !slices.Equal(*got, []string{customer + " <nil>"}) {
			t.Fatalf("%s is told %q", customer, *got)
		}
	}
	if len(d.spareCalls) == 0 || len(d.spareCalls) > 8 || len(d.spareReads) == 0 || len(d.spareReads) > 8 {
		t.Errorf("they took %d calls and %d reads", len(d.spareCalls), len(d.spareReads))
	}
}

func TestACallerWhoLeavesLateEndsNobodyElsesCall(t *testing.T) {
	for _, verb := range []mail.Verb{mail.Read, mail.Write} {
		d := newDesk()
		early, _ := d.call(verb, "early")
		d.echo(d.sent[0], mail.Place{})
		_, told := d.call(verb, "later")
		if d.turn(func() { d.giveUp(early) }); len(*told) > 0 {
			t.Errorf("another caller's call has ended: %q", *told)
		}
	}
}

// A place whose names were another write's would have a sound group take itself to have lost one.
func TestARequestNamesTheLatestPlaceWhole(t *testing.T) {
	d := newDesk()
	d.call(mail.Write, "first")
	var latest mail.Place
	for i := range 200 {
		p := mail.Place{Term: 1, LogIndex: uint64(1 + i - i%3*(i%2)), Scope: fmt.Sprintf("s%0*d", i%70, i), ID: fmt.Sprintf("k%0*d", 60-i%60, i)}
		if latest.Before(p) {
			latest = p
		}
		clear(d.echo(d.sent[i], p))
		if d.call(mail.Write, fmt.Sprint(i)); d.sent[i+1].Committed != latest {
			t.Fatalf("it names %+v, for %+v", d.sent[i+1].Committed, latest)
		}
	}
}
