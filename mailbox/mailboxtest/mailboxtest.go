// Package mailboxtest is the conformance suite for a [mailbox.Post].
//
// The contract lets any letter be lost or repeated, so the suite sends again
// until a letter arrives, and never counts them.
package mailboxtest

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/mailbox"
)

// Patience is how long a letter may take to get through, on a busy machine.
const Patience = 20 * time.Second

// A Dial returns a new post. All posts from one Dial share their mailboxes.
type Dial func() mailbox.Post

// Run runs the suite. Each test calls setup for mailboxes of its own.
func Run(t *testing.T, setup func(*testing.T) Dial) {
	for name, test := range map[string]func(*testing.T, Dial){
		"LettersArriveWhole":         lettersArriveWhole,
		"EveryListenerHears":         everyListenerHears,
		"AddressesAreApart":          addressesAreApart,
		"AnyLaneHearsEveryLane":      anyLaneHearsEveryLane,
		"SendDoesNotKeepTheLetter":   sendDoesNotKeepTheLetter,
		"StopEndsOnlyItsOwnListener": stopEndsOnlyItsOwnListener,
		"CloseWhileInUse":            closeWhileInUse,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dial := setup(t)
			test(t, func() mailbox.Post {
				p := dial()
				t.Cleanup(func() { p.Close() })
				return p
			})
		})
	}
}

// An Inbox records what one listener hears.
type Inbox struct {
	Stop func()

	mu    sync.Mutex
	heard map[string]int
}

// Listen returns an inbox that listens at an address.
func Listen(p mailbox.Post, at mailbox.Address) *Inbox {
	in := &Inbox{heard: map[string]int{}}
	in.Stop = p.Listen(at, func(letter []byte) {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.heard[string(letter)]++
		clear(letter) // it is ours, so no other listener may notice
	})
	return in
}

// Count returns how often a letter has arrived.
func (in *Inbox) Count(letter string) int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.heard[letter]
}

// Distinct returns how many different letters have arrived.
func (in *Inbox) Distinct() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.heard)
}

// Reach sends a letter again and again, until the inbox has it.
func (in *Inbox) Reach(t testing.TB, from mailbox.Sender, to mailbox.Address, letter string) {
	t.Helper()
	Until(t, fmt.Sprintf("a letter reaches %v", to), func() bool {
		if in.Count(letter) > 0 {
			return true
		}
		from.Send(to, []byte(letter))
		return false
	})
}

// Until calls done every few milliseconds, and ends the test if it has not
// returned true within Patience.
func Until(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > Patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

var box = mailbox.Address{Lane: 7, Name: "Box_7-a"}

func lettersArriveWhole(t *testing.T, dial Dial) {
	from, in := dial(), Listen(dial(), box)
	letters := []string{"", "x", "\r\nPUB x 0\r\n\r\n\x00\xff", string(bytes.Repeat([]byte("0123456789abcde\n"), mailbox.MaxLetter/16))}
	for _, letter := range letters {
		in.Reach(t, from, box, letter)
	}
	if n := in.Distinct(); n != len(letters) {
		t.Errorf("%d different letters were sent, and %d arrived", len(letters), n)
	}
}

// A zombie must not drain its successor's mail.
func everyListenerHears(t *testing.T, dial Dial) {
	from := dial()
	zombie, successor, self := Listen(dial(), box), Listen(dial(), box), Listen(from, box)
	serial := 0
	Until(t, "all three hear one and the same letter", func() bool {
		for i := range serial {
			if letter := fmt.Sprint(i); zombie.Count(letter) > 0 && successor.Count(letter) > 0 && self.Count(letter) > 0 {
				return true
			}
		}
		from.Send(box, fmt.Append(nil, serial))
		serial++
		return false
	})
}

func addressesAreApart(t *testing.T, dial Dial) {
	from, to := dial(), dial()
	inboxes := map[mailbox.Address]*Inbox{}
	for _, at := range []mailbox.Address{{Lane: 1, Name: "a"}, {Lane: 1, Name: "A"}, {Lane: 1, Name: "a1"}, {Lane: 11, Name: "a"}, {Lane: 0, Name: "a"}, {Lane: 61, Name: "a"}} {
		inboxes[at] = Listen(to, at)
	}
	for round := range 2 {
		for at, in := range inboxes {
			in.Reach(t, from, at, fmt.Sprint(at, round))
		}
	}
	for at, in := range inboxes {
		if n := in.Distinct(); n != 2 {
			t.Errorf("%v was sent 2 different letters, and heard %d", at, n)
		}
	}
}

func anyLaneHearsEveryLane(t *testing.T, dial Dial) {
	from, in := dial(), Listen(dial(), mailbox.Address{Lane: mailbox.AnyLane, Name: "all"})
	for _, lane := range []mailbox.Lane{0, 1, 2, 3, 4, 5, 1000, mailbox.AnyLane - 1} {
		from.Send(mailbox.Address{Lane: lane, Name: "other"}, []byte("stray"))
		in.Reach(t, from, mailbox.Address{Lane: lane, Name: "all"}, fmt.Sprint(lane))
	}
	if in.Count("stray") > 0 {
		t.Error("heard a letter for another name")
	}
}

func sendDoesNotKeepTheLetter(t *testing.T, dial Dial) {
	from, in := dial(), Listen(dial(), box)
	Until(t, "a letter arrives", func() bool {
		letter := []byte("before")
		from.Send(box, letter)
		copy(letter, "after!")
		return in.Distinct() > 0
	})
	if in.Count("before") == 0 || in.Distinct() != 1 {
		t.Error("the letter changed after it was sent")
	}
}

func stopEndsOnlyItsOwnListener(t *testing.T, dial Dial) {
	from, to := dial(), dial()
	leaves, stays := Listen(to, box), Listen(to, box)
	leaves.Reach(t, from, box, "first")
	leaves.Stop()
	leaves.Stop()
	stays.Reach(t, from, box, "second")
	stays.Reach(t, from, box, "third")
	if leaves.Count("second") > 0 {
		t.Error("heard a letter that was sent after stop")
	}
}

func closeWhileInUse(t *testing.T, dial Dial) {
	p := dial()
	var users sync.WaitGroup
	for lane := range mailbox.Lane(4) {
		users.Go(func() {
			at := mailbox.Address{Lane: lane, Name: "busy"}
			for i := range 500 {
				in := Listen(p, at)
				p.Send(at, []byte("letter"))
				if i == 250 {
					p.Close()
				}
				in.Stop()
			}
		})
	}
	users.Wait()
}
